// IS-05 senders and takes to third parties, whose streams leave the fabric without passing any destination.
#pragma once

#include "control/setting.h"
#include "registry/planning/context.h"

namespace fabric::editions {

// Why these flows of one node must not stop, or nothing.
std::string sender_on_air(const Plant& plant, std::span<const FlowId> flows, const SettingsByKey& settings,
                          PlantTime now);

// Refuses to enable a sender on a node that is drained, unless a take to a third party was forced to it.
std::string check_sender(const registry::Context& context, const SettingChange& change);

// Why `next` must not remove the sources that it does, or nothing.
std::string removed_sender_on_air(const Plant& running, const Plant& next,
                                  const std::function<const SettingsByKey&(ProcessId)>& settings_of,
                                  PlantTime now);
std::string awaited_by_third_party(const Plant& running, const Plant& next,
                                   std::span<const ThirdParty> receivers);

}  // namespace fabric::editions
