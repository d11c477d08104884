// Every node's settings. They go by name, so they outlast an edit of the plant file.
#pragma once

#include <set>

#include "control/setting.h"
#include "control/timeline.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

class Settings {
 public:
  struct OfNode {
    Revision revision = 0;  // of the last entry that changed one
    SettingsByKey by_key;
  };

  void change(const pb::SettingChange& change, SalvoKey salvo, const SalvoResult& result, Revision revision,
              bool at_once = false);
  bool cancel(SalvoKey salvo, Revision revision, const SettingPtr& old);  // whether it had such a value
  void put(pb::Setting setting);

  // Of values that were in force, or were about to be, and are far ahead since the time has gone back.
  bool has_stranded(const pb::SetBack& jump) const;
  void set_back(const pb::SetBack& jump, Revision revision);

  bool has_come_due(PlantTime since, PlantTime now) const;  // any value that was scheduled

  const std::map<std::string, OfNode>& nodes() const { return nodes_; }
  const OfNode& of(const std::string& node) const;
  std::vector<SettingPtr> all() const;

  using BySalvo = std::multimap<SalvoKey, SettingPtr>;
  BySalvo by_salvo() const;  // those that hold a value from it, each once

 private:
  std::map<std::string, OfNode> nodes_;
  std::set<PlantTime> scheduled_;  // their times, and some that are over
};

}  // namespace fabric::registry
