// The leader: replication, commitment, and handing over.
#include <algorithm>
#include <cassert>

#include "registry/log/raft.h"
#include "registry/log/timing.h"

namespace fabric::log {
namespace {

constexpr std::size_t kMostQuestions = 256;
constexpr std::size_t kNoticedBytes = 16U << 10U;
constexpr std::size_t kMostSparedBytes = 128U << 20U;

constexpr int kSwifterBy = 3;  // the gain must be clear: see kHarmlessDrag

}  // namespace

void Raft::lead(Mandate mandate) {
  role_ = Role::leader;
  leader_ = self_;
  may_vote_ = false;
  alone_ = mandate == Mandate::forced || seats().all([&](Replica id) { return id == self_; });
  founding_ = mandate == Mandate::everyone && !alone_;
  if (mandate != Mandate::forced) unearned_.clear();
  lost_elections_ = 0;
  led_since_ = now_;
  deadline_ = now_ + timing_.resign;
  ready_at_ = local_.append(term(), first_entry(mandate));
  if (!founding_ && !new_epoch_) prove_self();
  for (auto& [id, follower] : peers_) {
    static_cast<Pupil&>(follower) = {.progress = Progress(ready_at_), .heartbeat_at = now_};
  }
}

bool Raft::hears(Replica id) const {
  if (role_ != Role::leader || id == self_) return role_ == Role::leader;
  const auto found = peers_.find(id);
  return found != peers_.end() && found->second.proven_synced != 0 && !found->second.stuck &&
         now_ - found->second.answered < timing_.election;
}

// Whether this leader and that follower are a majority, so that the follower need not wait for anyone else.
bool Raft::pairs_with(const Peer& other) const {
  return !founding_ && seats().most([&](Replica id) { return id == self_ || id == other.id; });
}

void Raft::on_ack(Peer& from, const pb::Message& message) {
  const pb::Ack& ack = message.ack();
  if (role_ != Role::leader) return;
  if (ack.synced() > ack.matched() || ack.matched() > local_.last()) {
    ++malformed_;
    return;
  }
  from.progress.on_ack(ack, message.echo());
  from.drag = std::chrono::microseconds(ack.drag_us());
  if (pairs_with(from)) {
    if (ack.reading()) from.heartbeat_at = now_;
  } else if (from.questions.size() < kMostQuestions) {
    from.questions.push_back({message.stamp(), stamp_, ack.reading()});
    reading_ = reading_ || ack.reading();
  }
  const bool latest = message.stamp() == from.stamp;
  const bool answers = message.echo() > from.echo || (latest && ack.awaiting());
  if (latest) from.stuck = ack.stuck();
  if (message.echo() > from.echo) {
    from.echo = message.echo();
    pulse_.note_answer(age_of(from.echo));
  }
  if (answers && (!message.unproven() || from.vouched || (founding_ && from.voted))) from.answered = now_;
  if (!message.unproven()) {
    from.proven_echo = std::max(from.proven_echo, message.echo());
    from.proven_synced = std::max(from.proven_synced, ack.synced());
  }
  advance();
}

// Draws the conclusions from what the followers have said.
void Raft::advance() {
  assert(role_ == Role::leader);
  const Seats& voting = seats();
  const auto agreed = [&](auto Pupil::*said, auto own) {
    return voting.agreed([&](Replica id) { return id == self_ ? own : peer(id).*said; });
  };
  if (founding_) {
    const auto is_there = [&](Replica id) {
      return id == self_ || now_ - peer(id).answered < timing_.election;
    };
    if (voting.all(is_there)) deadline_ = now_ + timing_.resign;
    return;
  }
  deadline_ = std::max(deadline_, agreed(&Pupil::answered, now_) + timing_.resign);
  confirm(agreed(&Pupil::proven_echo, stamp_), read_index(), local_.last());
  const Index held = agreed(&Pupil::proven_synced, local_.synced());
  // An earlier term's entry that a majority holds can still be overwritten, until one of this term follows
  // it.
  if (held > commit_ && local_.term_at(held) == term()) commit_ = held;
}

void Raft::commit_alone() {
  if (alone_ && local_.synced() >= ready_at_) commit_ = std::max(commit_, local_.synced());
}

// No follower acknowledges what its leader's disk lacks, so these entries are not committed. If they were
// tried again they would act whenever the disk mends, long after their senders had given up.
void Raft::give_up_unwritten(LocalTime now) {
  const Index kept = std::max({local_.synced(), commit_, ready_at_});
  if (following_.leader || kept >= local_.last()) return;
  local_.give_up_from(kept + 1);
  waiters_.forget_proposals(now);
}

std::optional<Replica> Raft::swifter() const {
  if (!leading() || now_ - led_since_ < kLeastReign) return std::nullopt;
  std::optional<Replica> best;
  Nanos to_beat = (pulse_.drag(now_) - kHarmlessDrag) / kSwifterBy;
  for (const auto& [id, other] : peers_) {
    if (other.drag >= to_beat || !hears(id) || !seats().has(id)) continue;
    best = id;
    to_beat = other.drag;
  }
  return best;
}

bool Raft::transfer(LocalTime now, std::optional<Replica> to) {
  tick(now);
  if (!leading() || alone_ || to == self_ || (to && !seats().has(*to))) return false;
  const auto rank = [&](Replica id) {
    return id == self_ ? std::tuple(0, Index{0}, Stamp{0})
                       : std::tuple(peer(id).unproven ? 1 : 2, peer(id).progress.synced(), peer(id).echo);
  };
  hand_over(peer(to ? *to : std::ranges::max(seats().voters, {}, rank)));
  return true;
}

void Raft::hand_over(Peer& successor) {
  successor_ = successor.id;
  successor.heartbeat_at = now_;
  transfer_ends_ = now_ + timing_.resign;
  pulse_.remember_drag(now_);
}

// Entries leave as their write begins, so the disks work together. Not the term's first: read_index() would
// then cover it too soon. Nor those of a leader that is alone, which keeps its term if it gives them up.
Index Raft::sendable() const {
  return local_.synced() >= ready_at_ && !alone_ ? local_.syncing() : local_.synced();
}

// Returns whether the follower waits for something that only the leader can know.
bool Raft::has_news(Peer& to) {
  bool awaited = false;
  for (; !to.questions.empty() && to.questions.front().after < quorum_stamp_; to.questions.pop_front()) {
    to.confirmed = std::max(to.confirmed, to.questions.front().stamp);
    awaited = awaited || to.questions.front().reading;
  }
  return awaited || (to.told_commit < commit_ && !pairs_with(to));
}

void Raft::replicate(Peer& to) {
  pb::Message notice = message_to(to);
  pb::Message message = message_to(to);
  to.progress.fill(local_, sendable(), message);
  if (message.has_append()) {
    pb::Append& append = *message.mutable_append();
    append.set_commit(commit_);
    append.set_read_index(read_index());
    append.set_last(local_.last());
    append.set_paired(pairs_with(to));
    append.set_tallied(!append.paired() && !founding_ && !alone_);
    append.set_confirmed(append.paired() ? to.stamp : to.confirmed);
    if (to.vouched && to.unproven) append.set_proven_at(to.witness);
    append.set_take_over(successor_ == to.id && to.progress.synced() == local_.last());
  }
  notice.set_notice(message.ByteSizeLong());
  if (notice.notice() > kNoticedBytes) send(to, notice);
  send(to, message);
  to.told_commit = commit_;
  to.heartbeat_at = now_ + timing_.heartbeat;
}

// A follower that is being sent a snapshot needs the entries after it, or it would need another, for ever.
void Raft::spare_entries() {
  Index after = local_.last();
  for (const auto& [id, to] : peers_) {
    const Index sent = to.progress.sent_through();
    if (role_ == Role::leader && takes_part(id) && to.heard && now_ - *to.heard < timing_.absent &&
        !to.stuck && sent >= local_.base() && sent < after &&
        local_.bytes_between(sent, local_.last()) < kMostSparedBytes)
      after = sent;
  }
  local_.spare_after(after < local_.last() ? std::optional(after) : std::nullopt);
}

LocalTime Raft::poll_leader() {
  const bool stuck = (leading() || successor_) && is_stuck();
  const bool lost_voter =
      founding_ && !seats().all([&](Replica id) { return id == self_ || peer(id).voted; });
  if (!alone_ && (now_ >= deadline_ || stuck || lost_voter)) {
    step_down();
    return deadline_;
  }
  // Followers take read_index() for what this disk holds, so `ready_at_` must not move beyond that.
  if (successor_ && now_ >= transfer_ends_ && local_.synced() == local_.last()) {
    successor_.reset();
    ready_at_ = local_.last();
  }
  vouch_for_peers();
  reseat();
  local_.flush(now_, alone_);
  LocalTime wake = now_ + timing_.absent;
  const bool reading = std::exchange(reading_, false);
  for (auto& [id, to] : peers_) {
    if (!takes_part(id)) continue;
    if (has_news(to) || reading || now_ >= to.heartbeat_at) replicate(to);
    while (to.progress.has_more(local_, sendable())) replicate(to);
    wake = std::min(wake, to.heartbeat_at);
  }
  return reading && alone_ ? now_ : wake;
}

}  // namespace fabric::log
