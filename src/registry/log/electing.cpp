// Terms, pre-votes and votes.
#include <algorithm>

#include "registry/log/raft.h"

namespace fabric::log {

void Raft::enter_term(Ballot ballot) {
  forget_early();
  step_down();
  local_.set_ballot(ballot);
  may_vote_ = true;
  vote_to_send_.reset();
  following_ = {};
  term_began_ = now_;
  for (auto& [id, other] : peers_) {
    other.voted = other.will_vote = false;
    other.canvass.reset();
  }
}

void Raft::step_down() {
  role_ = Role::follower;
  leader_.reset();
  alone_ = founding_ = false;
  successor_.reset();
  deadline_ = now_ + timing_.election + jitter(timing_.retry);
}

// Followers stand one after the other, so the vote is not split.
void Raft::await_leader(Replica last_leader, Nanos patience) {
  const auto is_ahead = [&](Replica id) {
    return id != last_leader && id - last_leader < self_ - last_leader && !peer(id).hung_up;
  };
  deadline_ = now_ + patience + timing_.retry * std::ranges::count_if(seats().voters, is_ahead);
  graced_ = false;
}

// If it is only the connection that broke, the other followers are loyal and refuse their pre-votes.
void Raft::on_hang_up(LocalTime now, Replica from) {
  tick(now);
  if (from == self_) return;
  peer(from).hung_up = true;
  if (role_ != Role::follower || !leader_ || !peer(*leader_).hung_up) return;
  following_.heard.reset();
  await_leader(*leader_, 0ns);
  graced_ = true;
}

LocalTime Raft::poll_election() {
  // Nothing is promised before the term is on disk, and a slow disk does not use up the election's time.
  if (!local_.ballot_synced()) {
    if (vote_to_send_ && peer(*vote_to_send_).unproven) {
      LocalTime& greet_at = peer(*vote_to_send_).greet_at;
      greet_at = std::min(greet_at, now_ + timing_.heartbeat);
    }
    deadline_ = std::max(deadline_, now_ + timing_.election);
    return deadline_;
  }
  if (vote_to_send_) {
    Peer& candidate = peer(*vote_to_send_);
    pb::Message message = message_to(candidate);
    message.mutable_vote();
    send(candidate, message);
    vote_to_send_.reset();
    await_leader(candidate.id, timing_.election);
  }
  answer_waiting_canvasses();
  if (!seats().has(self_) || are_voters_left_out() || (is_stuck() && role_ == Role::follower)) {
    if (!is_loyal()) leader_.reset();
    return now_ + timing_.election;
  }
  if (role_ == Role::candidate && !canvassed_) {
    canvass();
  } else if ((leader_ && now_ > deadline_ + timing_.heartbeat && !std::exchange(graced_, true)) ||
             (now_ >= deadline_ && awaits_slow_voter())) {
    // In the first case this process was stalled, so the leader's may have been too.
    deadline_ = now_ + timing_.retry;
  } else if (now_ >= deadline_ || (awaited_ && now_ >= suspected_from())) {
    hurried_ = now_ < deadline_;
    // Pre-votes for the rounds just before count too, or a round trip that has grown would outlast them all.
    const auto first_round = role_ == Role::pre_candidate ? canvassed_ : std::nullopt;
    start_round(Role::pre_candidate);
    canvass();
    if (first_round) canvassed_ = first_round;
  }
  if (!is_loyal() || !following_.heard) return deadline_;
  const LocalTime suspected = suspected_from();
  return std::min(
      {deadline_, *following_.heard + timing_.election, suspected > now_ ? suspected : deadline_});
}

void Raft::start_round(Role role) {
  forget_early();
  role_ = role;
  leader_.reset();
  canvassed_.reset();
  for (auto& [id, other] : peers_) other.voted = false;
}

void Raft::stand() {
  enter_term({local_.ballot().epoch, term() + 1});
  may_vote_ = false;
  start_round(Role::candidate);
  ++elections_;
}

// Sent once a round, to the nonces known now, so every vote is cast after every voter's start. A vote from
// before another's disk was lost would make a false unanimity: see ANY_NONCE in models/startup.pml.
void Raft::canvass() {
  const bool trial = role_ == Role::pre_candidate;
  canvassed_ = stamp_;
  for (auto& [id, to] : peers_) {
    if (!seats().has(id)) continue;
    pb::Message message = message_to(to);
    message.mutable_canvass()->set_trial(trial);
    message.mutable_canvass()->set_hurried(trial && hurried_);
    message.mutable_canvass()->set_last_index(local_.last());
    message.mutable_canvass()->set_last_term(local_.last_term());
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

bool Raft::is_loyal() const {
  return role_ == Role::leader ||
         (leader_ && following_.heard && now_ - *following_.heard < timing_.election);
}

// From when a request need not wait for the leader any longer. Never while a large message of its is on the
// way, or this replica is catching up after a stall. Nor soon after an election, since the leader then has
// extra work, and one election must not bring on the next.
LocalTime Raft::suspected_from() const {
  if (role_ != Role::follower || !leader_ || following_.awaits_until || graced_ || unproven_ ||
      now_ - term_began_ < kLeastReign)
    return LocalTime::max();
  const Peer& leader = peers_.at(*leader_);
  // What held this replica up may have held up the leader too, so only the time that it listened counts.
  const Nanos missed = pulse_.time_missed() - leader.missed_by_then;
  return leader.heard ? *leader.heard + missed + timing_.hurried : LocalTime::max();
}

bool Raft::is_loyal_against(const pb::Canvass& canvass) const {
  return is_loyal() && !(canvass.hurried() && now_ >= suspected_from());
}

// Followers notice a failure a moment apart, and the first should not have to ask again.
void Raft::answer_waiting_canvasses() {
  for (auto& [id, other] : peers_) {
    if (!other.canvass || is_loyal_against(other.canvass->first)) continue;
    const auto waiting = std::exchange(other.canvass, std::nullopt);
    if (now_ - waiting->second < timing_.retry) on_canvass(other, waiting->first);
  }
}

void Raft::on_canvass(Peer& from, const pb::Canvass& canvass) {
  const bool loyal = is_loyal_against(canvass);
  if (!loyal) forget_early();
  const std::pair theirs{canvass.last_term(), canvass.last_index()};
  const std::pair ours{local_.last_term(), local_.last()};
  if (!canvass.trial()) {
    if (theirs < ours || !std::exchange(may_vote_, false)) return;
    step_down();
    vote_to_send_ = from.id;
    local_.stop_deferring();
    return;
  }
  const bool mid_election = (!local_.ballot_synced() && !local_.is_deferring()) || role_ == Role::candidate;
  if (loyal) from.canvass = {canvass, now_};
  if (loyal || mid_election) return;
  if (theirs < ours) {
    // It cannot win, so waiting for our turn would only lose time.
    if (leader_) deadline_ = now_;
    return;
  }
  // When two stand at once, one gives way.
  if (role_ == Role::pre_candidate && (theirs > ours || from.id < self_)) role_ = Role::follower;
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

// An unproven candidate needs every vote, and a new term would only give that voter another write to make.
bool Raft::awaits_slow_voter() const {
  return role_ == Role::candidate && unproven_ && std::ranges::any_of(peers_, [&](const auto& each) {
           const Peer& other = each.second;
           return other.will_vote && !other.voted && now_ - *other.heard < timing_.absent;
         });
}

// A committed entry is on a majority of disks. With every replica voting, fewer than that cannot hide it.
bool Raft::unanimous() {
  const auto is_lost = [&](Replica id) {
    return id == self_ ? unproven_ && !local_.damage().empty() : peer(id).damaged;
  };
  const auto hides_entries = [&](const Roster& roster) {
    return 2 * std::ranges::count_if(roster, is_lost) > std::ssize(roster);
  };
  return seats().all([&](Replica id) { return id == self_ || peer(id).voted; }) &&
         !hides_entries(seats().voters) && !hides_entries(seats().before);
}

void Raft::count_votes() {
  const auto proven_vote = [&](Replica id) {
    return id == self_ || (peer(id).voted && peer(id).voted_proven);
  };
  const bool majority = !unproven_ && seats().most(proven_vote);
  if (!majority && !unanimous()) return;
  // A recovered epoch begins with entries. If nobody holds them, starting empty would hide the loss.
  if (local_.ballot().epoch != 0 && local_.last() == 0) return;
  if (role_ == Role::pre_candidate) {
    stand();
  } else {
    lead(majority ? Mandate::proven_majority : Mandate::everyone);
  }
}

}  // namespace fabric::log
