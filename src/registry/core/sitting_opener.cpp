#include "registry/core/sitting_opener.h"

#include "control/timing.h"

namespace fabric::registry {

bool SittingOpener::in_sitting() const {
  return unbroken_since_ && (opened_ || context_.sittings.last_active() > *unbroken_since_);
}

void SittingOpener::poll() {
  if (!context_.log->has_quorum(context_.now, timing::kLease)) {
    unbroken_since_.reset();
    opened_ = false;
  } else if (!unbroken_since_ && context_.knows_time()) {
    unbroken_since_ = context_.time();
  }
  if (in_sitting()) opened_ = true;
  if (opened_ || opening_ || !unbroken_since_ || !context_.log->leading() || !context_.in_service()) return;
  pb::Entry entry;
  entry.mutable_settle();  // of nothing
  entry.set_opens_sitting(true);
  opening_ = proposals_.propose(entry, [this, before = context_.sittings.of(context_.state.revision())] {
    opening_ = false;
    opened_ = context_.sittings.of(context_.state.revision()) != before;
  });
}

}  // namespace fabric::registry
