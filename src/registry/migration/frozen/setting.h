// What a node keeps to besides its routes, such as where a flow is sent as plain RTP. A setting changes with
// a salvo, so it is as durable, lands on the same frame, and is withdrawn by the same cancel.
#pragma once

#include <charconv>
#include <map>
#include <memory>
#include <string>

#include "base/io/ids.h"
#include "registry/migration/frozen/stored.pb.h"

namespace fabric::frozen {

// Shared and never changed, so any thread may read one.
using SettingPtr = std::shared_ptr<const pb::Setting>;
using SettingsByKey = std::map<std::string, SettingPtr, std::less<>>;

inline SettingPtr find_setting(const SettingsByKey& settings, std::string_view key) {
  const auto found = settings.find(key);
  return found == settings.end() ? nullptr : found->second;
}

// For IS-04, whose versions must never go back.
inline std::int64_t version_of(const pb::Setting::Value& value) {
  return std::max(value.time(), value.version());
}

// The setting that gives a spare input its stream holds at once and outlasts a cancel: from then on any
// destination may be routed to that spare, and must not find its earlier stream there.
inline bool is_input(const pb::Setting& setting) { return setting.key().starts_with("input "); }

inline bool is_sender(const pb::Setting& setting) { return setting.key().starts_with("sender "); }

inline bool is_receiver(const pb::Setting& setting) { return setting.key().starts_with("receiver "); }

inline bool is_delay(const pb::Setting& setting) { return setting.key().starts_with("delay "); }

// The keys of the settings that a source, one of its levels, or a destination's level may have.
namespace setting_key {

inline std::string delay(const std::string& source) { return "delay " + source; }
inline std::string input(const std::string& source, const std::string& level) {
  return "input " + level + ' ' + source;
}
inline std::string sender(const std::string& source, const std::string& level) {
  return "sender " + level + ' ' + source;
}
inline std::string receiver(const std::string& destination, const std::string& level) {
  return "receiver " + level + ' ' + destination;
}

}  // namespace setting_key

}  // namespace fabric::frozen
