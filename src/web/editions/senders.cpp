#include "web/editions/senders.h"

#include <fmt/format.h>

#include "plant/change.h"
#include "plant/describe.h"
#include "web/editions/timing.h"
#include "web/nmos_node/keys.h"

namespace fabric::editions {

std::string sender_on_air(const Plant& plant, std::span<const FlowId> flows, const SettingsByKey& settings,
                          PlantTime now) {
  for (const FlowId flow : flows) {
    if (nmos_node::is_or_will_be_enabled(find_setting(settings, nmos_node::sender_key(plant, flow)),
                                         now + timing::kSenderOffAtOnce))
      return describe_flow(plant, flow) + " is in use: its IS-05 sender is enabled";
  }
  return {};
}

std::string check_sender(const registry::Context& context, const SettingChange& change) {
  const Plant& plant = context.plant;
  const auto node = plant.process_ids.find(change.node);
  if (node == plant.process_ids.end() || !context.is_drained(node->second)) return {};
  const std::vector<FlowId>& flows = plant.processes[node->second].flows;
  const auto flow =
      std::ranges::find(flows, change.key, std::bind_front(nmos_node::sender_key, std::cref(plant)));
  if (pb::Connection wanted;
      flow == flows.end() || !wanted.ParseFromString(change.value) || !wanted.enabled())
    return {};
  if (context.annex != nullptr && context.annex->borrows(*flow)) return {};
  return fmt::format("{} comes from \"{}\", which is drained", describe_flow(plant, *flow), change.node);
}

std::string removed_sender_on_air(const Plant& running, const Plant& next,
                                  const std::function<const SettingsByKey&(ProcessId)>& settings_of,
                                  PlantTime now) {
  for (const FlowId flow : delta(running.flows, next.flows).removed) {
    std::string cause = sender_on_air(running, {&flow, 1}, settings_of(running.flows[flow].node), now);
    if (!cause.empty()) return cause;
  }
  return {};
}

std::string awaited_by_third_party(const Plant& running, const Plant& next,
                                   std::span<const ThirdParty> receivers) {
  for (const ThirdParty& receiver : receivers) {
    for (const FlowId flow : receiver.awaited) {
      if (next.has_flow(flow) && next.flows[flow].removed)
        return fmt::format(R"("{}" is in a scheduled take for "{}")", running.source_of(flow).name,
                           receiver.name);
    }
  }
  return {};
}

}  // namespace fabric::editions
