// What an edited plant file would change in a running plant.
#pragma once

#include "plant/record.h"

namespace fabric {

// The rows of one table that differ between an edition and a later one.
struct Delta {
  std::vector<std::uint32_t> added;
  std::vector<std::uint32_t> removed;

  bool empty() const { return added.empty() && removed.empty(); }
};

template <class Table>
Delta delta(const Table& before, const Table& after) {
  Delta delta;
  for (std::uint32_t id = 0; id < after.size(); ++id) {
    const bool was = id < before.size() && !before[id].removed;
    if (was == after[id].removed) (was ? delta.removed : delta.added).push_back(id);
  }
  return delta;
}

// The edition that the file makes of `running`. A source, destination or link keeps its id if no more than
// its label, first route, link offset or foreign inputs' settings differ, and is otherwise replaced. Throws
// PlantError for a mistake in the file.
std::shared_ptr<Plant> next_edition(const Plant& running, std::uint64_t first_catalog, const PlantText& text,
                                    PlantTime now, const AskedOffsets& asked = {});

// What may travel differently in the next edition. Whatever this leaves out need not be judged again.
struct Footprint {
  std::vector<bool> flows;     // that are added or retuned
  std::vector<bool> relinked;  // by process: nodes and replicas that gain or lose a link. No path passes them
  bool has_links = false;      // any is added or removed
  bool has_trunks = false;     // one for media between two routers is, so any path may move
};
Footprint footprint(const Plant& running, const Plant& next);

// The differences that running processes cannot take up, whatever is routed.
std::vector<std::string> needs_restart(const Plant& running, const Plant& next);

}  // namespace fabric
