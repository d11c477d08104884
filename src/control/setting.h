// What a node keeps to besides its routes, such as where a flow is sent as plain RTP. A setting changes with
// a salvo, so it is as durable, lands on the same frame, and is withdrawn by the same cancel.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "control/control.pb.h"

namespace fabric {

// Shared and never changed, so any thread may read one.
using SettingPtr = std::shared_ptr<const pb::Setting>;
using SettingsByKey = std::map<std::string, SettingPtr, std::less<>>;

inline SettingPtr find_setting(const SettingsByKey& settings, std::string_view key) {
  const auto found = settings.find(key);
  return found == settings.end() ? nullptr : found->second;
}

}  // namespace fabric
