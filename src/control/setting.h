// What a node keeps to besides its routes, such as where a flow is sent as plain RTP. A setting changes with
// a salvo, so it is as durable, lands on the same frame, and is withdrawn by the same cancel.
#pragma once

#include <charconv>
#include <map>
#include <memory>
#include <string>

#include "control/control.pb.h"
#include "plant/plant.h"

namespace fabric {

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

// Why these flows of one node must not stop, by its settings, or nothing.
using SenderOnAir = std::string (*)(const Plant&, std::span<const FlowId>, const SettingsByKey&,
                                    PlantTime now);

// The setting that gives a spare input its stream holds at once and outlasts a cancel: from then on any
// destination may be routed to that spare, and must not find its earlier stream there.
inline bool is_input(std::string_view key) { return key.starts_with("input "); }
inline bool is_input(const pb::Setting& setting) { return is_input(setting.key()); }

inline bool is_sender(const pb::Setting& setting) { return setting.key().starts_with("sender "); }

inline bool is_receiver(const pb::Setting& setting) { return setting.key().starts_with("receiver "); }

// What a spare input's picture is said to be, where an activation says other than the one that gave it its
// stream.
inline bool is_colour(std::string_view key) { return key.starts_with("colour "); }
inline bool is_colour(const pb::Setting& setting) { return is_colour(setting.key()); }

// An IS-04 resource takes its version from the time of such a setting, so an empty value stands for none.
inline bool gives_version(const pb::Setting& setting) { return is_sender(setting) || is_colour(setting); }

inline bool is_delay(const pb::Setting& setting) { return setting.key().starts_with("delay "); }

// Of a receiver's activations that have had their time, the last and the one that an undo goes back to count.
template <class Activation>
std::span<const Activation> those_that_count(const std::vector<Activation>& past) {
  return std::span(past).last(std::min<std::size_t>(past.size(), 2));
}

// What a backup or a restore keeps of a setting, oldest first.
template <class InForce>
std::vector<const pb::Setting::Value*> standing_values(const pb::Setting& setting, InForce in_force) {
  std::vector<const pb::Setting::Value*> past;
  for (const pb::Setting::Value& value : setting.values()) {
    if (is_input(setting) || in_force(value)) past.push_back(&value);
  }
  const std::size_t kept = is_receiver(setting) ? those_that_count(past).size() : 1;
  if (past.size() > kept) past.erase(past.begin(), past.end() - static_cast<std::ptrdiff_t>(kept));
  return past;
}

// In samples.
inline std::int64_t delay_of(const pb::Setting::Value& value) {
  std::uint16_t samples = 0;
  std::from_chars(value.content().data(), value.content().data() + value.content().size(), samples);
  return samples;
}

// The keys of the settings that a source, one of its levels, or a destination's level may have.
namespace setting_key {

inline std::string delay(const std::string& source) { return "delay " + source; }
inline std::string input(const std::string& source, const std::string& level) {
  return "input " + level + ' ' + source;
}
inline std::string colour(const std::string& source, const std::string& level) {
  return "colour " + level + ' ' + source;
}
inline std::string sender(const std::string& source, const std::string& level) {
  return "sender " + level + ' ' + source;
}
inline std::string receiver(const std::string& destination, const std::string& level) {
  return "receiver " + level + ' ' + destination;
}

// The source or destination, of a key that names a level too.
inline std::string_view owner(std::string_view key) {
  return key.substr(key.find(' ', key.find(' ') + 1) + 1);
}

}  // namespace setting_key

inline std::string input_key(const Plant& plant, FlowId flow) {
  return setting_key::input(plant.source_of(flow).name, plant.flows[flow].level);
}

// How much longer a new stream takes to come out of that flow, by its node's settings.
inline Nanos audio_delay(const Plant& plant, FlowId flow, const SettingsByKey& settings) {
  const SettingPtr delay = find_setting(settings, setting_key::delay(plant.source_of(flow).name));
  if (!delay || delay->values().empty() || plant.flows[flow].format.essence != Essence::audio) return 0ns;
  return sample_time(SampleNumber{delay_of(*delay->values().rbegin())}).time_since_epoch();
}

}  // namespace fabric
