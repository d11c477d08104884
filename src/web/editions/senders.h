// IS-05 senders, whose streams leave the fabric without passing any destination.
#pragma once

#include "control/setting.h"

namespace fabric::editions {

// Why these flows of one node must not stop, or nothing.
std::string sender_on_air(const Plant& plant, std::span<const FlowId> flows, const SettingsByKey& settings,
                          PlantTime now);

}  // namespace fabric::editions
