// A mixer may send its tally to any one replica, so the replicas tell each other what they have heard. The
// leader copies it to the log afterwards: no lamp waits for a disk or a quorum.
#pragma once

#include "registry/core/leader.h"
#include "registry/evidence/lamps.h"

namespace fabric::registry {

class SharedLamps {
 public:
  explicit SharedLamps(Context& context) : context_(context) {}

  // Each returns whether a lamp changed.
  bool hear_mixer(const SourceLamps& said);
  bool hear_replica(const pb::Lamps& message);

  void note_change();  // also of the log's lamps, or of the plant's sources

  void poll(const Leader& leader);
  std::shared_ptr<const SourceLamps> lit();
  // Until then, the log's lamps may be hours old, and are not shown.
  bool has_caught_up() const { return caught_up_; }

 private:
  bool keep(SourceId source, LampSaying saying);
  void catch_up();
  void store();
  void add(SourceId source, pb::Control& message) const;
  void tell_replicas(pb::Control& message) const;

  Context& context_;
  std::map<SourceId, LampSaying> heard_;    // from the mixer, by this replica or one that has told it
  std::set<SourceId> heard_early_;          // by this one, before it had caught up
  std::shared_ptr<const SourceLamps> lit_;  // null after a change
  SteadyTime next_repeat_;
  SteadyTime next_store_;
  bool caught_up_ = false;
  bool all_stored_ = true;
  bool storing_ = false;
};

}  // namespace fabric::registry
