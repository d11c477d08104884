// Terms, pre-votes and votes.
#include <algorithm>

#include "registry/log/raft.h"

namespace fabric::log {

void Raft::enter_term(Ballot ballot) {
  forget_early();
  step_down();
  history_.set_ballot(ballot);
  may_vote_ = true;
  vote_to_send_.reset();
  following_ = {};
  for (Peer& other : peers_) other.voted = false;
}

void Raft::step_down() {
  role_ = Role::follower;
  leader_.reset();
  alone_ = false;
  successor_.reset();
  deadline_ = now_ + timing_.election + jitter(timing_.retry);
}

// The two followers stand one after the other, so the vote is not split.
void Raft::await_leader(Replica last_leader) {
  const bool first_in_line = (last_leader + 1) % options_.replicas == options_.self;
  deadline_ = now_ + timing_.election + (first_in_line ? 0ns : timing_.retry);
  graced_ = false;
}

LocalTime Raft::poll_election() {
  // Nothing is promised before the term is on disk, and a slow disk does not use up the election's time.
  if (!history_.ballot_synced()) {
    deadline_ = std::max(deadline_, now_ + timing_.election);
    return deadline_;
  }
  if (vote_to_send_) {
    Peer& candidate = peer(*vote_to_send_);
    pb::Message message = message_to(candidate);
    message.mutable_vote();
    send(candidate, message);
    vote_to_send_.reset();
    await_leader(candidate.id);
  }
  if (role_ == Role::candidate && !canvassed_) {
    canvass();
  } else if (leader_ && now_ > deadline_ + timing_.heartbeat && !std::exchange(graced_, true)) {
    // This process was stalled, so the leader's may have been too.
    deadline_ = now_ + timing_.retry;
  } else if (now_ >= deadline_) {
    // Pre-votes for the rounds just before count too, or a round trip that has grown would outlast them all.
    const auto first_round = role_ == Role::pre_candidate ? canvassed_ : std::nullopt;
    start_round(Role::pre_candidate);
    canvass();
    if (first_round) canvassed_ = first_round;
  }
  return deadline_;
}

void Raft::start_round(Role role) {
  forget_early();
  role_ = role;
  leader_.reset();
  canvassed_.reset();
  for (Peer& other : peers_) other.voted = false;
}

void Raft::stand() {
  enter_term({history_.ballot().epoch, term() + 1});
  may_vote_ = false;
  start_round(Role::candidate);
  ++elections_;
}

// Sent once a round, to the nonces known now, so every vote is cast after every voter's start. A vote from
// before another's disk was lost would make a false unanimity: see ANY_NONCE in models/startup.pml.
void Raft::canvass() {
  const bool trial = role_ == Role::pre_candidate;
  canvassed_ = stamp_;
  for (Peer& to : peers_) {
    pb::Message message = message_to(to);
    message.mutable_canvass()->set_trial(trial);
    message.mutable_canvass()->set_last_index(history_.last());
    message.mutable_canvass()->set_last_term(history_.last_term());
    send(to, message);
  }
  Nanos patience = timing_.retry;
  if (!trial) {
    // Each lost election doubles the wait, in case the voters' disks are slow.
    const Nanos doubled = timing_.election * (1U << std::min(lost_elections_++, 8U));
    patience = std::max(timing_.election, std::min(doubled, timing_.longest_election));
  }
  deadline_ = now_ + patience + jitter(timing_.retry);
  count_votes();
}

void Raft::on_canvass(Peer& from, const pb::Canvass& canvass) {
  const bool loyal =
      role_ == Role::leader || (leader_ && following_.heard && now_ - *following_.heard < timing_.loyalty);
  if (!loyal) forget_early();
  const std::pair theirs{canvass.last_term(), canvass.last_index()};
  const std::pair ours{history_.last_term(), history_.last()};
  if (!canvass.trial()) {
    if (theirs < ours || !std::exchange(may_vote_, false)) return;
    step_down();
    vote_to_send_ = from.id;
    return;
  }
  const bool mid_election = !history_.ballot_synced() || role_ == Role::candidate;
  if (loyal || mid_election) return;
  if (theirs < ours) {
    // It cannot win, so waiting for our turn would only lose time.
    if (leader_) deadline_ = now_;
    return;
  }
  // When two stand at once, one gives way.
  if (role_ == Role::pre_candidate && (theirs > ours || from.id < options_.self)) role_ = Role::follower;
  pb::Message message = message_to(from);
  message.mutable_vote()->set_trial(true);
  send(from, message);
}

void Raft::on_vote(Peer& from, const pb::Message& message) {
  const Role asked_as = message.vote().trial() ? Role::pre_candidate : Role::candidate;
  if (role_ != asked_as || !canvassed_ || message.echo() <= *canvassed_) return;
  from.voted = true;
  from.voted_proven = !message.unproven();
  count_votes();
}

// A committed entry is on two disks. With every replica voting, one old or lost disk cannot hide it.
bool Raft::unanimous() const {
  const bool damaged = unproven_ && !history_.damage().empty();
  const auto lost_disks = std::ranges::count_if(peers_, &Peer::damaged) + (damaged ? 1 : 0);
  return std::ranges::all_of(peers_, &Peer::voted) && 2 * lost_disks < options_.replicas;
}

void Raft::count_votes() {
  const auto proven_vote = [](const Peer& other) { return other.voted && other.voted_proven; };
  const bool majority = !unproven_ && std::ranges::any_of(peers_, proven_vote);
  if (!majority && !unanimous()) return;
  // A recovered epoch begins with entries. If nobody holds them, starting empty would hide the loss.
  if (history_.ballot().epoch != 0 && history_.last() == 0) return;
  if (role_ == Role::pre_candidate) {
    stand();
  } else {
    lead();
  }
}

}  // namespace fabric::log
