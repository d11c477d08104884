// Telling the application, one event at a time, since it may call the log from inside each.
#include <cassert>

#include "registry/log/raft.h"

namespace fabric::log {

bool Raft::may_serve() const {
  return !unproven_ && !new_epoch_ && !restore_due_ && applied_ >= serve_at_ && local_.error().empty();
}

bool Raft::may_lead() const {
  return role_ == Role::leader && !successor_ && applied_ >= ready_at_ && may_serve();
}

// Returns whether there was anything to tell.
bool Raft::deliver(LocalTime now) {
  if (!started_ || std::exchange(delivering_, true)) return false;
  bool told = false;
  while (deliver_one(now)) told = true;
  if (serving()) told |= waiters_.answer_reads(now, applied_);
  if (serving()) told |= thorough_.answer_reads(now, applied_);
  snapshot_if_due();
  delivering_ = false;
  return told;
}

bool Raft::deliver_one(LocalTime now) {
  if (told_leading_ && !leading()) {
    told_leading_.reset();
    application_.on_leading(now, false);
  } else if (told_serving_ && !may_serve()) {
    told_serving_ = false;
    application_.on_serving(now, false);
  } else if (std::exchange(restore_due_, false)) {
    const auto snapshot = local_.snapshot();
    applied_ = snapshot->index;
    applied_term_ = snapshot->term;
    applied_epoch_ = local_.ballot().epoch;
    parts_ = {};
    waiters_.unconfirm_reads();
    thorough_.unconfirm_reads();
    application_.restore(now, applied_, state_in(*snapshot));
    waiters_.forget_proposals(now);
  } else if (applied_ < commit_) {
    assert(commit_ <= local_.last());
    const Entry entry = local_.at(++applied_);
    applied_term_ = entry.term;
    if (const auto data = parts_.add(*entry.data)) application_.apply(now, {applied_, *data});
    waiters_.on_applied(now, entry.term, applied_);
  } else if (!told_serving_ && may_serve()) {
    told_serving_ = true;
    application_.on_serving(now, true);
  } else if (!told_leading_ && may_lead()) {
    told_leading_ = local_.ballot();
    application_.on_leading(now, true);
  } else {
    return false;
  }
  return true;
}

std::vector<std::shared_ptr<const std::string>> Raft::unapplied() const {
  std::vector<std::shared_ptr<const std::string>> entries;
  Parts parts = parts_;
  for (Index index = applied_ + 1; !restore_due_ && index <= local_.last(); ++index) {
    if (const auto data = parts.add(*local_.at(index).data))
      entries.push_back(std::make_shared<const std::string>(*data));
  }
  return entries;
}

void Raft::snapshot_if_due() {
  if (restore_due_ || new_epoch_ || local_.building_snapshot() || parts_.is_midway()) return;
  const Index since = local_.snapshot()->index;
  const std::size_t times = now_ < paused_until_ ? 5 : 1;
  if (applied_ - since >= times * options_.snapshot_entries ||
      local_.bytes_between(since, applied_) >= times * options_.snapshot_bytes) {
    paused_until_ = now_ + options_.snapshot_pause;
    local_.build_snapshot(applied_, application_.snapshot());
  }
}

}  // namespace fabric::log
