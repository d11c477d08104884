#include "app/launch/readiness.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <set>

#include "app/launch/timing.h"
#include "web/regions/envoy.h"

namespace fabric::launch {
namespace {

namespace json = boost::json;

json::value fetch_json(http::BlockingClient& client, const std::string& target, web::Headers headers = {}) {
  const http::Result result =
      client.send({.method = "GET", .target = target, .headers = std::move(headers)}, 3s);
  if (!result.response) throw std::runtime_error(result.error);
  if (result.response->status != 200) throw std::runtime_error(result.response->body);
  return json::parse(result.response->body);
}

json::array fetch_list(const Plant& plant, http::BlockingClient& client, const std::string& target) {
  web::Headers headers;
  if (plant.region) headers[regions::kRegionHeader] = plant.region->name();
  return std::move(fetch_json(client, target, std::move(headers)).as_array());
}

std::string_view text(const json::value& item, std::string_view key) { return item.at(key).as_string(); }

std::string state_of(const json::value& item) {
  const json::value* reason = item.as_object().if_contains("reason");
  return fmt::format("{} is {}{}", text(item, "name"), text(item, "status"),
                     reason != nullptr ? ": " + json::serialize(*reason) : "");
}

bool leads(const json::value& process) {
  const json::value* leader = process.as_object().if_contains("leader");
  return leader != nullptr && *leader == true;
}

// Or another region's, which need not have started.
bool is_foreign(const Plant& plant, const json::value& source) {
  const auto id = plant.source_ids.find(source.is_string() ? source.get_string().c_str() : "");
  return id != plant.source_ids.end() && std::ranges::any_of(plant.sources[id->second].flows, [&](FlowId id) {
           const Flow& flow = plant.flows[id];
           return flow.input || flow.spare || plant.processes[flow.node].remote;
         });
}

bool awaits_foreign(const Plant& plant, const json::value& destination) {
  const json::object& wanted = destination.at("wanted").as_object();
  return text(destination, "status") != "stale" &&
         std::any_of(wanted.begin(), wanted.end(),
                     [&](const json::key_value_pair& level) { return is_foreign(plant, level.value()); });
}

bool plays_anything(const json::value& destination) {
  const json::object& active = destination.at("active").as_object();
  return std::any_of(active.begin(), active.end(),
                     [](const json::key_value_pair& level) { return level.value().is_string(); });
}

}  // namespace

// A busy plant always has some take under way. Only one that was also awaited before is worth waiting for.
Readiness readiness_of(const Plant& plant, const json::array& unsettled, const Readiness& before) {
  Readiness found{Readiness::playing};
  for (const json::value& destination : unsettled) {
    const std::string name(text(destination, "name"));
    found.unsettled.insert(name);
    const bool is_new_take = before.stage == Readiness::running && !before.unsettled.contains(name) &&
                             text(destination, "status") == "pending" && plays_anything(destination);
    if (found.stage == Readiness::running || is_new_take || awaits_foreign(plant, destination)) continue;
    found.stage = Readiness::running;
    found.awaited = state_of(destination);
  }
  return found;
}

Readiness ask_readiness(const Plant& plant, const std::string& replica_url, const http::Access& access,
                        const Readiness& before) try {
  http::BlockingClient client(replica_url, access);
  const json::array processes = fetch_list(plant, client, "/api/v1/nodes");
  for (const json::value& process : processes) {
    // A venue comes and goes, and may need an invitation from this host first.
    const auto id = plant.process_ids.find(std::string(text(process, "name")));
    if (id != plant.process_ids.end() && plant.processes[id->second].dials) continue;
    if (text(process, "status") != "alive") return {Readiness::starting, state_of(process)};
  }
  if (std::ranges::none_of(processes, leads)) return {Readiness::starting, "no replica leads"};
  return readiness_of(
      plant, fetch_list(plant, client, "/api/v1/destinations?status=pending,fallback,marked,stale"), before);
} catch (const std::exception& error) {
  return {Readiness::starting, fmt::format("{}: {}", replica_url, error.what())};
}

Readiness ask_if_dialled_in(const Plant& plant, ProcessId id, const std::string& url) try {
  http::BlockingClient client(url);
  const json::value vitals = fetch_json(client, "/console/vitals");
  const Process& process = plant.processes[id];
  std::set<std::string> silent;
  bool heard = false;
  for (PortId port = 0; port < process.ports.size(); ++port) {
    const std::string& dial = plant.links[process.ports[port].link].dial;
    if (dial.empty()) continue;
    heard |= vitals.at("ports").at(port).at(0) == true;
    silent.insert(dial);
  }
  if (!heard && !silent.empty())
    return {Readiness::starting, fmt::format("no hub answers at {}", fmt::join(silent, " or "))};
  if (vitals.at("locked") != true) return {Readiness::starting, process.name + " does not know the time yet"};
  return {Readiness::playing};
} catch (const std::exception& error) {
  return {Readiness::starting, fmt::format("{}: {}", url, error.what())};
}

std::optional<std::string> ask_why_recovery_is_needed(const std::string& replica_url,
                                                      const http::Access& access) try {
  http::BlockingClient client(replica_url, access);
  return std::string(text(fetch_json(client, "/api/v1/admin/log"), "needs_recovery"));
} catch (const std::exception&) {
  return std::nullopt;
}

Patience::Patience(TrueTime start, bool spans_hosts)
    : spans_hosts_(spans_hosts), deadline_(spans_hosts ? TrueTime::max() : start + timing::kTimeToRun) {}

bool Patience::lasts(Readiness::Stage stage, TrueTime now) {
  if (stage == Readiness::running) deadline_ = std::min(deadline_, now + timing::kTimeToPlay);
  // Trouble on another host is no reason to stop this one's processes.
  return now < deadline_ || (spans_hosts_ && stage == Readiness::starting);
}

Nanos readiness_interval(const Plant& plant) {
  std::set<std::string_view> hosts;
  for (const Process& process : plant.processes) hosts.insert(process.host);
  return 100ms * std::max<std::int64_t>(std::ssize(hosts) / std::ssize(plant.replicas), 1);
}

}  // namespace fabric::launch
