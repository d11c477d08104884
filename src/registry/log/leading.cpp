// The leader: replication, commitment, vouching for restarted replicas, and handing over.
#include <algorithm>

#include "registry/log/raft.h"

namespace fabric::log {

void Raft::lead() {
  const bool all_voted = std::ranges::all_of(peers_, &Peer::voted);
  role_ = Role::leader;
  leader_ = options_.self;
  may_vote_ = false;
  alone_ = peers_.empty();
  lost_elections_ = 0;
  deadline_ = now_ + timing_.resign;
  ready_at_ = history_.append(term(), {});
  if (std::exchange(unproven_, false)) serve_at_ = ready_at_;
  for (Peer& follower : peers_) {
    follower.feed = Feed(ready_at_);
    follower.heartbeat_at = now_;
    // After a unanimous vote this log holds everything committed, so a copy of it is proof enough.
    follower.vouched = all_voted;
    follower.witness = all_voted ? ready_at_ : 0;
  }
}

void Raft::on_ack(Peer& from, const pb::Message& message) {
  const pb::Ack& ack = message.ack();
  if (role_ != Role::leader) return;
  if (ack.synced() > ack.matched() || ack.matched() > history_.last()) {
    ++malformed_;
    return;
  }
  from.feed.on_ack(ack, message.echo());
  if (ack.reading()) from.heartbeat_at = now_;
  if (message.echo() > from.echo && (!message.unproven() || from.vouched)) deadline_ = now_ + timing_.resign;
  from.echo = std::max(from.echo, message.echo());
  if (message.unproven()) return;
  confirm(message.echo(), read_index());
  // With three replicas, one proven follower makes a majority, and it has drawn the same conclusion.
  if (ack.synced() > commit_ && history_.term_at(ack.synced()) == term()) commit_ = ack.synced();
}

void Raft::commit_alone() {
  if (alone_ && history_.synced() >= ready_at_) commit_ = std::max(commit_, history_.synced());
}

// A restarted replica is proven by an entry that was appended after its start and committed without it.
void Raft::vouch_for_peers() {
  for (Peer& follower : peers_) {
    if (!follower.unproven || follower.stamp == 0 || follower.vouched) continue;
    if (follower.witness == 0) follower.witness = history_.append(term(), {});
    if (commit_ < follower.witness) continue;
    if (alone_) {
      // Keep going alone until the follower is close behind, then have it hold all that was committed so.
      if (follower.feed.synced() < follower.witness) continue;
      alone_ = false;
      deadline_ = now_ + timing_.resign;
      for (Peer& other : peers_) other.witness = other.witness == 0 ? 0 : history_.last();
    }
    follower.vouched = true;
    follower.heartbeat_at = now_;
  }
}

bool Raft::transfer(LocalTime now, std::optional<Replica> to) {
  tick(now);
  if (!leading() || alone_ || (to && (*to == options_.self || *to >= options_.replicas))) return false;
  const auto rank = [](const Peer& other) {
    return std::tuple(!other.unproven, other.feed.synced(), other.echo);
  };
  Peer& successor = to ? peer(*to) : *std::ranges::max_element(peers_, {}, rank);
  successor_ = successor.id;
  successor.heartbeat_at = now_;
  transfer_ends_ = now_ + timing_.resign;
  return true;
}

// Entries leave as their write begins, so the disks work together. Not the term's first: read_index() would
// then cover it too soon.
Index Raft::sendable() const {
  return history_.synced() >= ready_at_ ? history_.syncing() : history_.synced();
}

void Raft::feed(Peer& to) {
  pb::Message message = message_to(to);
  to.feed.fill(history_, sendable(), message);
  if (message.has_append()) {
    pb::Append& append = *message.mutable_append();
    append.set_commit(commit_);
    append.set_read_index(read_index());
    if (to.vouched && to.unproven) append.set_proven_at(to.witness);
    append.set_take_over(successor_ == to.id && to.feed.synced() == history_.last());
  }
  send(to, message);
  to.heartbeat_at = now_ + timing_.heartbeat;
}

LocalTime Raft::poll_leader() {
  const bool stuck = (leading() || successor_) && history_.writing_for(now_) > timing_.stuck_disk;
  if (!alone_ && (now_ >= deadline_ || stuck)) {
    step_down();
    return deadline_;
  }
  // Followers take read_index() for what this disk holds, so `ready_at_` must not move beyond that.
  if (successor_ && now_ >= transfer_ends_ && history_.synced() == history_.last()) {
    successor_.reset();
    ready_at_ = history_.last();
  }
  vouch_for_peers();
  history_.flush(now_);
  LocalTime wake = now_ + timing_.absent;
  const bool reading = std::exchange(reading_, false);
  for (Peer& to : peers_) {
    if (reading || now_ >= to.heartbeat_at) feed(to);
    while (to.feed.has_more(history_, sendable())) feed(to);
    wake = std::min(wake, to.heartbeat_at);
  }
  return reading && alone_ ? now_ : wake;
}

}  // namespace fabric::log
