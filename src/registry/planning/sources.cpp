#include "registry/planning/sources.h"

#include <fmt/format.h>

#include "control/timing.h"
#include "plant/describe.h"
#include "registry/planning/warnings.h"

namespace fabric::registry {

std::string absence(const Context& context, FlowId flow) {
  const Evidence& evidence = context.evidence;
  const ProcessId sender = context.plant.flows[flow].node;
  const bool gone = evidence.silent_for(sender, timing::kProcessAge);
  const bool reported =
      evidence.age(sender) <= timing::kEvidenceAge && evidence.of(sender).reports_absent(flow);
  if (!gone && !reported) return {};
  return fmt::format("{} is absent{}", describe_flow(context.plant, flow), gone ? ": its node is stale" : "");
}

std::string check_source(const Context& context, FlowId flow, bool force, std::string& warning) {
  const Plant& plant = context.plant;
  const ProcessId sender = plant.flows[flow].node;
  if (!force && context.is_drained(sender))
    return fmt::format("{} comes from \"{}\", which is drained", describe_flow(plant, flow),
                       plant.processes[sender].name);
  std::string cause = absence(context, flow);
  if (!force || cause.empty()) return cause;
  add_warning(warning, cause);
  return {};
}

bool has_new_stream(const Context& context, FlowId flow, Revision entry, PlantTime asked, PlantTime time) {
  const Plant& plant = context.plant;
  if (!is_flow(flow) || !plant.flows[flow].spare) return false;
  const SettingPtr input =
      find_setting(context.state.settings().of(plant.processes[plant.flows[flow].node].name).by_key,
                   input_key(plant, flow));
  if (!input || input->revision() <= entry || input->values().empty()) return false;
  const pb::Setting::Value& value = input->values(0);
  return value.time() > epoch_ns(time) ||
         (value.entry() == input->revision() && value.asked() < epoch_ns(asked - timing::kRequestLife));
}

// A source that takes a registered sender is known by its name, whichever device it has.
std::string check_saved_spares(const Context& context, const Intent& intent, const RouteRequest& route) {
  const auto* fire = std::get_if<ask::Fire>(&intent);
  const auto saved = fire != nullptr ? context.state.library()->find(fire->name) : nullptr;
  if (!saved) return {};
  const PlantTime time{Nanos{saved->time()}};
  for (const FlowId flow : route.flows) {
    if (has_new_stream(context, flow, saved->revision(), time, time) &&
        context.plant.source_of(flow).sender.empty())
      return fmt::format("{} has been given another stream since the salvo was saved; save it again",
                         describe_flow(context.plant, flow));
  }
  return {};
}

}  // namespace fabric::registry
