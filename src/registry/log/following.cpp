// The follower: taking in entries and snapshots, and acknowledging them.
#include "registry/log/raft.h"

namespace fabric::log {
namespace {

constexpr std::size_t kMaxSnapshotBytes = 1U << 30U;
constexpr std::size_t kPieceOverhead = 32;

}  // namespace

bool Raft::follow(Peer& from, const pb::Message& message) {
  if (role_ == Role::leader) {
    ++malformed_;
    return false;
  }
  const bool was_awaited = !from.notice && std::exchange(following_.awaits_until, std::nullopt);
  // Only a leader that hears us is any use: one that can only send is replaced as fast as a dead one.
  if (message.echo() > from.echo || !following_.heard || was_awaited) {
    if (message.echo() > from.echo) pulse_.note_answer(age_of(message.echo()));
    from.echo = was_awaited ? std::max(from.echo, message.echo()) : message.echo();
    following_.heard = now_;
    role_ = Role::follower;
    leader_ = from.id;
    lost_elections_ = 0;
    await_leader(from.id, timing_.election);
  }
  may_vote_ = false;
  following_.leader = from.id;
  const pb::Append& append = message.append();
  const bool syncing = following_.leader_synced < std::min(append.read_index(), following_.matched);
  const bool ack_after_sync = syncing || !entries_of(append).empty();
  if (!ack_after_sync || now_ - following_.acked_at >= timing_.heartbeat) following_.ack_due = true;
  return true;
}

// On a slow link the leader seems silent until the message is through. This replica does not stand meanwhile,
// and goes on answering. But it is no more loyal for that, in case the leader has failed.
void Raft::on_notice(Peer& from, const pb::Message& message) {
  if (message.stamp() != from.stamp) return;
  from.notice = {message.stamp(), now_};
  following_.awaits_until = now_ + pulse_.time_for(message.notice());
  deadline_ = std::max(deadline_, *following_.awaits_until + timing_.election);
}

// Whatever the term is by now, so that the next notice gets patience enough.
void Raft::time_noticed(Peer& from, Stamp stamp, std::size_t bytes) {
  if (!from.notice || stamp <= from.notice->stamp) return;
  pulse_.note_transfer(bytes, now_ - from.notice->came);
  from.notice.reset();
}

void Raft::note_committed(Index index) {
  following_.committed = std::max(following_.committed, index);
  if (!following_.owed || following_.owed->first <= commit_) following_.owed = {index, now_};
}

// Whether the entry before these is ours too. If not, asks for an earlier start.
bool Raft::fits(const pb::Append& append) {
  const Index previous = append.previous_index();
  if (previous <= commit_) return true;
  if (previous <= local_.last() && local_.term_at(previous) == append.previous_term()) return true;
  Index from = std::min(previous, local_.last() + 1);
  if (from == previous && previous <= local_.last()) {
    const Index agreed = std::max(commit_, following_.matched);
    while (from - 1 > agreed && local_.term_at(from - 1) == local_.term_at(previous)) --from;
  }
  // One answer may serve several messages, and those that follow the first misfit cannot fit either.
  if (following_.resend_from == 0 || from < following_.resend_from) following_.resend_from = from;
  following_.ack_due = true;
  return false;
}

void Raft::on_append(const pb::Message& message) {
  const pb::Append& append = message.append();
  if (!unproven_) confirm(std::min(append.confirmed(), message.echo()), append.read_index(), append.last());
  note_committed(append.commit());
  if (append.paired()) following_.paired = std::max(following_.paired, append.read_index());
  if (append.tallied()) following_.tallied = std::max(following_.tallied, append.read_index());
  following_.leader_synced = std::max(following_.leader_synced, append.read_index());
  if (!fits(append)) return;
  Index index = append.previous_index();
  for (const pb::Entry& entry : entries_of(append)) {
    if (++index <= std::max(commit_, following_.matched)) continue;
    if (index <= local_.last() && local_.term_at(index) != entry.term()) local_.drop_from(index);
    if (index <= local_.last()) continue;
    local_.append(entry.term(), entry.data());
    if (!following_.first_added) following_.first_added = index;
  }
  // Only what has been checked counts: a deposed leader's own tail is no copy of the new leader's entries.
  following_.matched = std::max(following_.matched, index);
  following_.proven_at = std::max(following_.proven_at, append.proven_at());
  commit_ = std::max(commit_, std::min(append.commit(), following_.matched));
  learn_commit();
  if (append.take_over() && !unproven_ && seats().has(self_)) stand();
}

void Raft::on_install(const pb::Install& install) {
  const Index index = install.index();
  note_committed(index);
  following_.leader_synced = std::max(following_.leader_synced, index);
  if (index <= std::max(commit_, following_.matched) ||
      (index <= local_.last() && local_.term_at(index) == install.term())) {
    following_.matched = std::max(following_.matched, index);
    return;
  }
  Snapshot& incoming = following_.incoming;
  if (incoming.index != index) {
    incoming = {index, install.term(), {}};
    following_.incoming_bytes = 0;
  }
  if (install.first_piece() != incoming.pieces.size()) return;
  for (const std::string& piece : install.pieces()) {
    following_.incoming_bytes += piece.size() + kPieceOverhead;
    if (following_.incoming_bytes > kMaxSnapshotBytes) return;
    incoming.pieces.push_back(piece);
  }
  if (incoming.pieces.size() != install.total_pieces()) return;
  local_.replace_all(std::exchange(incoming, {}));
  following_.matched = commit_ = index;
  restore_due_ = true;
  ++installed_;
}

// Before an election. This replica never acknowledged these, and the next leader would commit them too late
// for the frames that they name.
void Raft::forget_early() {
  if (!following_.first_added) return;
  const Index from = std::max(*following_.first_added, following_.leader_synced + 1);
  if (from > local_.last()) return;
  local_.drop_from(from);
  following_.matched = std::min(following_.matched, from - 1);
}

Index Raft::on_both_disks() const {
  return std::min({following_.matched, local_.synced(), following_.leader_synced});
}

void Raft::learn_commit() {
  const Index synced = on_both_disks();
  if (unproven_ && following_.proven_at != 0 && synced >= following_.proven_at && local_.ballot_synced()) {
    unproven_ = false;
    serve_at_ = following_.proven_at;
    following_.ack_due = true;
  }
  // With the leader's copy, ours and those that others have told of, a majority holds an entry of this term.
  const Index tally = seats().agreed(
      [&](Replica id) { return id == self_ || id == following_.leader ? synced : following_.held_by[id]; });
  const Index held = std::min(synced, std::max(following_.paired, std::min(tally, following_.tallied)));
  if (!unproven_ && held > commit_ && local_.term_at(held) == term()) commit_ = held;
}

// Or only the leader would know of a commit, and if it were lost, the entry would wait for an election.
void Raft::tell_followers() {
  const Index held = std::min(on_both_disks(), following_.tallied);
  if (unproven_ || held <= following_.told) return;
  following_.told = held;
  for (auto& [id, other] : peers_) {
    if (id == following_.leader || !takes_part(id)) continue;
    pb::Message message = message_to(other);
    message.set_holds(held);
    send(other, message);
  }
}

void Raft::on_holds(const Peer& from, Index index) {
  if (!following_.leader) return;
  Index& held = following_.held_by[from.id];
  held = std::max(held, index);
  learn_commit();
}

void Raft::acknowledge() {
  if (!following_.leader) return;
  const Index synced = on_both_disks();
  const bool awaiting = following_.awaits_until && now_ < *following_.awaits_until;
  if (awaiting && now_ - following_.acked_at >= timing_.heartbeat) following_.ack_due = true;
  if (!following_.ack_due && !reading_ && synced <= following_.acked) return;
  Peer& leader = peer(*following_.leader);
  pb::Message message = message_to(leader);
  pb::Ack& ack = *message.mutable_ack();
  ack.set_matched(following_.matched);
  ack.set_synced(synced);
  ack.set_resend_from(std::exchange(following_.resend_from, 0));
  ack.set_snapshot_index(following_.incoming.index);
  ack.set_snapshot_pieces(following_.incoming.pieces.size());
  ack.set_reading(std::exchange(reading_, false));
  ack.set_drag_us(pulse_.drag(now_) / 1us);
  ack.set_stuck(is_stuck());
  ack.set_awaiting(awaiting);
  send(leader, message);
  following_.acked = synced;
  following_.acked_at = now_;
  following_.ack_due = false;
  tell_followers();
}

}  // namespace fabric::log
