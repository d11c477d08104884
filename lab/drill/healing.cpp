#include "lab/drill/healing.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "host/faults/json_fields.h"
#include "lab/drill/steps.h"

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

std::string Healing::ailment() {
  for (const ProcessId replica : plant_.replicas) {
    const auto list = destinations(replica);
    if (!list) return plant_.processes[replica].name + " lists no destinations";
    for (const boost::json::value& shown : *list) {
      const bool is_protected =
          shown.at("protection") == "both" || single_.contains(serialize(shown.at("name")));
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

std::vector<Violation> Healing::await() {
  for (const TrueTime deadline = harness_.now() + kTimeToHeal;;
       harness_.run_until(harness_.now() + kHealthPoll)) {
    const std::string what = ailment();
    if (what.empty()) return {};
    if (harness_.now() >= deadline) return {{"drill", "not_healed", plant_.name, 0, what}};
  }
}

}  // namespace fabric::lab
