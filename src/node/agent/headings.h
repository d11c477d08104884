// What the registry has on record of the salvos whose takes and settings a node holds. The node never reads
// it. It gives it back after a forced recovery, so that a salvo which the log has lost keeps its id.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "control/setting.h"
#include "node/agent/crosspoint.h"

namespace fabric {

class Headings {
 public:
  using List = google::protobuf::RepeatedPtrField<pb::Heading>;

  void note(const List& headings) {
    for (const pb::Heading& each : headings) records_.try_emplace(each.key(), each.record());
  }

  void replace(const pb::Heading& heading) { records_[heading.key()] = heading.record(); }

  // Only once their number has doubled, so that a long schedule is not searched at every push.
  void forget_unused(std::span<const Crosspoint> crosspoints, const SettingsByKey& settings) {
    constexpr std::size_t kSlack = 1024;
    if (records_.size() < 2 * in_use_ + kSlack) return;
    List used;
    write(crosspoints, settings, used);
    records_.clear();
    note(used);
    in_use_ = records_.size();
  }

  // Those that are in use.
  void write(std::span<const Crosspoint> crosspoints, const SettingsByKey& settings, List& out) const {
    std::vector<SalvoKey> keys;
    for (const Crosspoint& each : crosspoints) {
      for (const Take& take : each.timeline().takes) keys.push_back(take.key);
    }
    for (const auto& [name, setting] : settings) {
      for (const pb::Setting::Value& value : setting->values()) keys.push_back(value.salvo());
    }
    write(std::move(keys), out);
  }

  void write(std::vector<SalvoKey> keys, List& out) const {
    std::ranges::sort(keys);
    keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
    for (const SalvoKey key : keys) {
      const auto found = records_.find(key);
      if (found == records_.end()) continue;
      pb::Heading& heading = *out.Add();
      heading.set_key(key);
      heading.set_record(found->second);
    }
  }

 private:
  boost::unordered_flat_map<SalvoKey, std::string> records_;
  std::size_t in_use_ = 0;  // when they were last counted
};

}  // namespace fabric
