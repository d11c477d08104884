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
  if (!gone && !evidence.is_absent(flow)) return {};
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

bool is_expected(Context& context, DestinationId destination, FlowId flow) {
  return absence(context, flow).empty() && context.reservations.admission().fetch_time(destination, flow);
}

}  // namespace fabric::registry
