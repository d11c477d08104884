// An edited plant file, judged against the plant as it runs now. Too slow for a replica's own thread.
#pragma once

#include "plant/record.h"
#include "registry/core/registry.h"
#include "web/editions/editions.h"
#include "web/editions/summary.h"

namespace fabric::editions {

// What one replica knew at one moment.
struct Situation {
  std::shared_ptr<const StatusSnapshot> status;
  std::vector<std::int64_t> links_up;
  std::vector<SettingsByKey> settings;  // by process
  std::shared_ptr<const registry::Catalog> catalog;
  std::int64_t room = 0;  // as for judge_change
};

std::int64_t room_on_links(registry::Context& context);

// From inside the callback that is given the status.
Situation situation(Registry& registry, registry::Context& context,
                    std::shared_ptr<const StatusSnapshot> status);

struct Proposal {
  std::uint32_t edition = 0;  // that the plant would then run
  std::vector<Difference> differences;
  std::vector<std::string> objections;
  std::vector<std::string> warnings;  // of sources out of reach, and cues that cannot be stopped
  bool settling = false;              // the only objection will pass in a moment
  std::size_t unprotected = 0;        // destinations that would be left on one plane

  std::vector<Destination> retimed;  // as they would be
  PlantTime made;

  std::uint64_t running_catalog = 0;
  std::string catalog;  // its change, for the log; empty if the file says nothing new, or is objected to
};

// `force` is as for removals_in_use, and stops IS-05 senders too.
Proposal propose(const Situation& now, const Plant& next, bool force, const Hooks& hooks);

}  // namespace fabric::editions
