#include "registry/core/sitting_opener.h"

#include "control/timing.h"

namespace fabric::registry {

bool SittingOpener::in_sitting() const {
  if (!unbroken_since_ || greatest_heard_ > context_.sittings.last()) return false;
  const PlantTime active = context_.sittings.last_active();
  return opened_ || (active > *unbroken_since_ && active <= context_.time() + timing::kLeastJump);
}

// A lost history shows only beside a greater id.
void SittingOpener::hear_of(SittingId sitting) {
  if (std::in_range<std::int64_t>(sitting)) greatest_heard_ = std::max(greatest_heard_, sitting);
}

// Where the date cannot tell this sitting from that of a lost history, chance does.
void SittingOpener::open_with(pb::Entry& entry) {
  constexpr SittingId kStep = 1U << 27U;  // outweighs lost revisions, and is little as a time
  entry.set_opens_sitting(true);
  const SittingId used = std::max(context_.sittings.last(), greatest_heard_);
  if (std::cmp_greater_equal(used, epoch_ns(context_.time())))
    entry.set_least_sitting(used + kStep + context_.io.random() % kStep);
}

void SittingOpener::poll() {
  if (!context_.log->has_quorum(context_.now, timing::kLease)) {
    unbroken_since_.reset();
    opened_ = false;
  } else if (!unbroken_since_ && context_.knows_time()) {
    unbroken_since_ = context_.time();
  }
  if (in_sitting()) opened_ = true;
  if (context_.log->leading() && greatest_heard_ > context_.sittings.last()) opened_ = false;
  if (opened_ || opening_ || !unbroken_since_ || !context_.log->leading() || !context_.in_service()) return;
  pb::Entry entry;
  entry.mutable_settle();  // of nothing
  open_with(entry);
  opening_ = proposals_.propose(entry, [this, before = context_.sittings.of(context_.state.revision())] {
    opening_ = false;
    opened_ = context_.sittings.of(context_.state.revision()) != before;
  });
}

}  // namespace fabric::registry
