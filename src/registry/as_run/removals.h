// The routed destinations that an entry takes off their nodes, as items. They follow from the log alone, so
// a replica that applies the entry late enters the same. They stand in for the word of a node that is dead,
// cut off or removed too. After a restart with another file, no node has any word of them.
#pragma once

#include <set>

#include "registry/as_run/items.h"
#include "registry/state/state.h"

namespace fabric::as_run {

inline constexpr const char* kWhyRemoved = "a change to the plant removed or replaced it";

// An output is a destination on one node, so one that moves is removed and added.
struct Moves {
  PlantTime made;
  std::map<DestinationId, Item> removed;  // by their ids before
  std::set<std::string> added;            // by a restart
  Items unheard;                          // those of them that are routed, in case their nodes are dead
  std::optional<Item> roll;
};

class Removals {
 public:
  static bool may_come_of(const pb::Entry& entry);

  Removals(const pb::Entry& entry, registry::State& before);

  Moves moves(const registry::State& after) const;

 private:
  std::vector<bool> ended_in(const registry::State& after) const;  // by their ids before

  bool is_restart_;  // with another file
  bool has_roll_;    // earlier releases made none
  PlantTime made_;
  std::shared_ptr<const registry::Catalog> catalog_;
  registry::Timelines timelines_;
};

}  // namespace fabric::as_run
