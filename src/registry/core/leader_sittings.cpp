// Opening a sitting; see sittings.h. A failover among replicas that have been running needs none, so it costs
// no commit.
#include "control/timing.h"
#include "registry/core/leader.h"

namespace fabric::registry {

bool Leader::in_sitting() const {
  return unbroken_since_ && (opened_ || context_.sittings.last_active() > *unbroken_since_);
}

void Leader::follow_quorum() {
  if (!context_.log->has_quorum(context_.now, timing::kLease)) {
    unbroken_since_.reset();
    opened_ = false;
  } else if (!unbroken_since_ && context_.knows_time()) {
    unbroken_since_ = context_.time();
  }
  if (in_sitting()) opened_ = true;
  if (opened_ && !holding_ && !deferred_.empty()) end_hold();
  if (opened_ || opening_ || !unbroken_since_ || !context_.log->leading() || !context_.in_service()) return;
  pb::Entry entry;
  entry.mutable_settle();  // of nothing
  entry.set_opens_sitting(true);
  opening_ = propose(entry, [this, before = context_.sittings.of(context_.state.revision())] {
    opening_ = false;
    opened_ = context_.sittings.of(context_.state.revision()) != before;
  });
}

}  // namespace fabric::registry
