// Opens a sitting, before which the leader plans nothing; see sittings.h. A failover among replicas that have
// been running needs none, so it costs no commit.
#pragma once

#include "registry/core/proposals.h"

namespace fabric::registry {

class SittingOpener {
 public:
  SittingOpener(Context& context, Proposals& proposals) : context_(context), proposals_(proposals) {}

  bool in_sitting() const;
  void poll();                      // on every replica, since any may lead next
  void hear_of(SittingId sitting);  // from a node of this era
  void open_with(pb::Entry& entry);

 private:
  Context& context_;
  Proposals& proposals_;
  std::optional<PlantTime> unbroken_since_;  // since when this replica has had a quorum
  bool opening_ = false;
  bool opened_ = false;  // a sitting is known to have been open since then
  SittingId greatest_heard_ = 0;
};

}  // namespace fabric::registry
