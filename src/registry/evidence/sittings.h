// Tells when the registry has gone back in time, as when every replica restarts from an old disk.
//
// Such a registry gives its revisions out a second time, so a number cannot show which of the two histories a
// node has followed. A leader that cannot vouch that the registry has run without a break therefore opens a
// *sitting* before anything else, with an entry that the lost history cannot hold. Nodes are told the sitting
// of their revision, and repeat it in their reports. See journal/gone-back.md.
#pragma once

#include <deque>

#include "control/timeline.h"
#include "registry/evidence/time_reached.h"
#include "registry/log/log.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

using SittingId = std::uint64_t;  // when it opened, or more, since later ones are greater; 0 before the first

class Sittings {
 public:
  // Every entry that counts as a revision. Returns whether it opened a sitting.
  bool apply(const pb::Entry& entry, Revision revision);

  SittingId of(Revision revision) const;
  SittingId last() const { return known_.back().id; }

  // Whether a node that holds `revision` of `sitting` got it from a history that this log has lost. A replica
  // that merely lags never says so.
  bool has_lost(Revision revision, SittingId sitting) const;

  bool has_opened_between(SittingId after, PlantTime until) const;

  // When the last entry was made that only a leader with an open sitting makes.
  PlantTime last_active() const { return last_active_; }

  const TimeReached& reached() const { return reached_; }

  std::string piece() const;  // of a snapshot
  void restore(std::span<const std::string> pieces);

 private:
  struct Sitting {
    Revision first = 0;
    SittingId id = 0;
  };

  std::deque<Sitting> known_{Sitting{}};
  PlantTime last_active_;
  TimeReached reached_;
};

}  // namespace fabric::registry
