#include "web/editions/senders.h"

#include "plant/describe.h"
#include "web/nmos_node/keys.h"

namespace fabric::editions {

std::string sender_on_air(const Plant& plant, std::span<const FlowId> flows, const SettingsByKey& settings,
                          PlantTime now) {
  // A sender that was switched off at once is acknowledged a little before its instant.
  constexpr Nanos kAtOnce = 500ms;
  for (const FlowId flow : flows) {
    if (nmos_node::is_or_will_be_enabled(find_setting(settings, nmos_node::sender_key(plant, flow)),
                                         now + kAtOnce))
      return describe_flow(plant, flow) + " is in use: its IS-05 sender is enabled";
  }
  return {};
}

}  // namespace fabric::editions
