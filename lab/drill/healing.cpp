#include "lab/drill/healing.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "host/faults/json_fields.h"
#include "lab/drill/steps.h"
#include "lab/judge/needs.h"
#include "plant/source_levels.h"

namespace fabric::lab {
namespace {

constexpr Nanos kTimeToHeal = 30s;
constexpr Nanos kHealthPoll = 500ms;
constexpr Nanos kBoundNoise = 2us;

bool is_reroute(const EventLine& event) {
  const auto has = [&](std::string_view time) {
    return std::ranges::any_of(event.json.as_object(),
                               [&](const auto& field) { return field.key().starts_with(time); });
  };
  return has("delay_") && !has("duration_");
}

// Whether a take or a lasting reroute has left one plane too slow for the link offset. `both` would be false.
bool has_outgrown_a_plane(const Plant& rerouted, const boost::json::value& shown) {
  const auto id = rerouted.destination_ids.find(std::string(shown.at("name").as_string()));
  if (id == rerouted.destination_ids.end()) return false;
  Destination destination = rerouted.destinations[id->second];
  if (const boost::json::value* offset = shown.as_object().if_contains("link_offset_ms"))
    destination.link_offset = Nanos{std::llround(offset->to_number<double>() * 1e6)};
  Route route;
  for (const auto& [level, name] : shown.at("wanted").as_object()) {
    const std::string flow(name.is_string() ? name.get_string() : "");
    const auto source = rerouted.source_ids.find(flow.substr(0, flow.find_first_of("@:")));
    if (source != rerouted.source_ids.end()) route.push_back(flow_on_level(rerouted, source->second, level));
  }
  const PlaneSet late = late_planes(rerouted, Paths(rerouted), destination, route);
  return late.red != late.blue;
}

}  // namespace

Healing::Healing(const Plant& plant, const Drill& drill, Harness& harness)
    : plant_(plant), harness_(harness), reroutes_(std::ranges::any_of(drill.events, is_reroute)) {
  for (const boost::json::value& shown :
       destinations(plant.replicas.front()).value_or(boost::json::array())) {
    if (shown.at("protection") == "single") single_.insert(serialize(shown.at("name")));
  }
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    if (const auto bound = bound_of(id)) bounds_[id] = *bound;
  }
}

std::optional<Nanos> Healing::bound_of(ProcessId process) {
  const auto metrics = await_reply(harness_, process, {"GET", "/metrics"});
  const std::size_t at = metrics ? metrics->body.find("\nfabric_clock_bound_ns") : std::string::npos;
  if (!metrics || at == std::string::npos) return std::nullopt;
  return Nanos{std::stoll(metrics->body.substr(metrics->body.find(' ', at)))};
}

std::optional<boost::json::array> Healing::destinations(ProcessId replica) {
  const auto reply = await_reply(harness_, replica, {"GET", "/api/v1/destinations"});
  if (!reply || reply->status != 200) return std::nullopt;
  return parse_json(reply->body).as_array();
}

std::string Healing::ailment(const Plant& rerouted) {
  for (const ProcessId replica : plant_.replicas) {
    const auto list = destinations(replica);
    if (!list) return plant_.processes[replica].name + " lists no destinations";
    for (const boost::json::value& shown : *list) {
      const bool is_protected = shown.at("protection") == "both" ||
                                single_.contains(serialize(shown.at("name"))) ||
                                (shown.at("protection") == "single" && has_outgrown_a_plane(rerouted, shown));
      // `failed` stays until it is acknowledged, and `both` is never said of an output that is muted.
      const bool plays = is_protected && (shown.at("status") == "live" || shown.at("status") == "failed");
      if (!plays && shown.at("status") != "idle")
        return fmt::format("{} shows {}", plant_.processes[replica].name, serialize(shown));
    }
  }
  if (reroutes_) return {};
  if (bounds_.empty()) return "no clock gave its bound";
  // The root may have moved, and be twice as far from a clock as any was.
  const Nanos widest =
      std::ranges::max_element(bounds_, {}, [](const auto& each) { return each.second; })->second;
  for (const auto& [id, before] : bounds_) {
    if (const Nanos bound = bound_of(id).value_or(Nanos::max()); bound > 2 * widest + kBoundNoise)
      return fmt::format("the bound of {} is {} ns, and was {}", plant_.processes[id].name, bound.count(),
                         before.count());
  }
  return {};
}

std::vector<Violation> Healing::await(const Plant& rerouted) {
  for (const TrueTime deadline = harness_.now() + kTimeToHeal;;
       harness_.run_until(harness_.now() + kHealthPoll)) {
    const std::string what = ailment(rerouted);
    if (what.empty()) return {};
    if (harness_.now() >= deadline) return {{"drill", "not_healed", plant_.name, 0, what}};
  }
}

}  // namespace fabric::lab
