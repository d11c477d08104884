// Beginning an epoch, joining one, and giving one up that nobody was told of in time.
//
// News of an epoch makes the others give up their history. They carry on until they hear of it, so it must
// reach them while the operator still waits for the answer, or else only if they have done nothing meanwhile.
#include "registry/log/raft.h"

namespace fabric::log {

void Raft::start_empty() {
  local_.start_over({});
  new_epoch_.reset();
  commit_ = 0;
  restore_due_ = true;
  unproven_ = true;
}

// Histories of different epochs cannot be compared, so ours is set aside.
void Raft::join_epoch(Ballot ballot) {
  enter_term(ballot);
  start_empty();
  for (auto& [id, other] : peers_) other.unproven = true;
}

// It may be on one disk alone, and that may be lost before it is copied. Then this log is the best there is.
void Raft::await_epoch(Ballot ballot) {
  forget_early();
  if (!local_.is_deferring()) commit_before_epoch_ = commit_;
  local_.defer_writes();
  highest_epoch_ = std::max(highest_epoch_, ballot.epoch);
  join_epoch(ballot);
}

// It stays unproven, as if it had restarted, so the old epoch does not carry on by its help.
void Raft::give_up_awaited_epoch() {
  const LocalTime due = std::max(epoch_offered_, following_.awaits_until.value_or(epoch_offered_));
  if (!local_.is_deferring() || now_ < due + timing_.absent) return;
  local_.go_back_instead();
  resume_old_epoch();
  recall_new_epoch();
  nonce_ += 2;
}

void Raft::note_joined(Peer& other) {
  other.has_joined = true;
  const auto has_joined = [&](Replica id) { return id == self_ || peer(id).has_joined; };
  if (new_epoch_ && (!new_epoch_->quorum_of || new_epoch_->quorum_of->most(has_joined))) establish_epoch();
}

// An epoch that has yet to be used adds nothing to the history that it would replace.
LogEnd Raft::history_end() const {
  return new_epoch_ ? new_epoch_->replaced : LogEnd{local_.ballot().epoch, local_.last_term(), local_.last()};
}

void Raft::hold_others(bool hold) {
  holding_others_ = hold;
  for (auto& [id, other] : peers_) other.greet_at = now_;
}

bool Raft::is_held() const {
  return std::ranges::any_of(
      peers_, [&](const auto& each) { return each.second.holds_until > now_ && !each.second.hung_up; });
}

Epoch Raft::start_epoch(LocalTime now, Epoch at_least, std::optional<std::vector<std::string>> state,
                        Beginning beginning) {
  tick(now);
  // Each replica has numbers of its own, so two recoveries at once cannot share an epoch.
  Epoch epoch = std::max({local_.ballot().epoch + 1, highest_epoch_ + 1, at_least});
  const Roster& roster = roster_.voters;
  const Epoch place = std::ranges::find(roster, self_) - roster.begin();
  while (epoch % roster.size() != place % roster.size()) ++epoch;
  unearned_ = roster;
  std::erase_if(unearned_,
                [&](Replica id) { return seats().has(id) && std::ranges::count(seats().unearned, id) == 0; });
  forget_early();
  new_epoch_ = {.replaced = history_end(), .announce_by = now_ + kTimeToWriteEpoch};
  if (beginning == Beginning::with_quorum && !alone_) new_epoch_->quorum_of = seats();
  if (local_.keep_way_back()) commit_before_epoch_ = commit_;
  highest_epoch_ = epoch;
  nonce_ += 2;  // so that what the others say of their logs is known to be said after the write
  enter_term({epoch, term() + 1});
  if (state) local_.start_over({local_.last() + 1, term(), std::move(*state)});
  // The application starts over from the snapshot, which must not move ahead of it meanwhile.
  local_.abandon_snapshot();
  commit_ = local_.snapshot()->index;
  restore_due_ = true;
  for (auto& [id, other] : peers_) {
    other.unproven = true;
    other.gave_standing = other.has_joined = false;
    other.greet_at = now_;
    other.consent.reset();
    other.holds_until.reset();
  }
  lead(Mandate::forced);
  return epoch;
}

// After a start. An epoch gets its second entry only once it has been announced.
void Raft::recall_new_epoch() {
  if (local_.last() == local_.base() || local_.seats_index() != local_.last()) return;
  if (const auto& replaced = local_.seats_at(local_.last())->replaced) new_epoch_ = {.replaced = *replaced};
}

// The local log has gone back to the history that its disk still holds.
void Raft::resume_old_epoch() {
  new_epoch_.reset();
  enter_term(local_.ballot());
  may_vote_ = false;
  quorum_stamp_ = 0;
  commit_ = commit_before_epoch_;
  restore_due_ = true;
}

// The others have carried on, so the epoch would undo what they have confirmed. A replica with a quorum or a
// fuller log has all that this one had committed, so this one may catch up as if its disk were new.
void Raft::hear_standing(Peer& from, const pb::Message& message) {
  if (!new_epoch_ || new_epoch_->announced) return;
  from.gave_standing = true;
  if (new_epoch_->quorum_of && now_ < new_epoch_->announce_by) return;  // they are held
  const LogEnd replaced = new_epoch_->replaced;
  if (!message.standing().has_quorum() && decode(message.standing().end()) <= replaced) {
    from.consent = {now_, !message.unproven()};
    return;
  }
  join_epoch({replaced.epoch, replaced.term});
  may_vote_ = false;
  quorum_stamp_ = 0;
}

// As in an election, the word of a replica whose disk may be old counts only if all agree.
bool Raft::nobody_carried_on(LocalTime asking_since) {
  const auto consents = [&](Replica id, bool must_be_proven) {
    if (id == self_) return true;
    const auto& consent = peer(id).consent;
    return consent && now_ - consent->came < timing_.absent && (consent->proven || !must_be_proven);
  };
  const auto is_gone = [&](Replica id) {
    return !peer(id).gave_standing && now_ - asking_since > timing_.absent && options_.is_gone(id);
  };
  // Only the start that began the epoch goes on alone.
  return seats().most([&](Replica id) { return consents(id, true); }) ||
         seats().all([&](Replica id) { return consents(id, false) || (alone_ && is_gone(id)); });
}

// If its quorum was cut off during the write, that may carry on, and a minority must not hear of the epoch.
bool Raft::may_announce(NewEpoch& epoch) {
  if (!epoch.written) epoch.written = now_;
  if (now_ >= epoch.announce_by) return nobody_carried_on(*epoch.written);
  return !epoch.quorum_of ||
         epoch.quorum_of->most([&](Replica id) { return id == self_ || peer(id).gave_standing; });
}

// Once the epoch is on the disk. Its second entry follows the announcement by a round trip, so that no crash
// leaves that entry on the disk while the others have heard nothing.
LocalTime Raft::poll_new_epoch() {
  if (!new_epoch_) return LocalTime::max();
  std::optional<LocalTime>& announced = new_epoch_->announced;
  if (new_epoch_->quorum_of && now_ >= new_epoch_->announce_by) {
    new_epoch_->quorum_of.reset();
    announced.reset();
  }
  if (!announced) {
    if (!may_announce(*new_epoch_)) return LocalTime::max();
    announced = now_;
    for (auto& [id, other] : peers_) other.greet_at = now_;
  }
  if (new_epoch_->quorum_of) return new_epoch_->announce_by;  // it waits for an answer
  const LocalTime heard_by = *announced + (roster_.voters.size() > 1 ? timing_.retry : 0ns);
  if (now_ < heard_by) return heard_by;
  establish_epoch();
  return LocalTime::max();
}

void Raft::establish_epoch() {
  new_epoch_.reset();
  if (role_ != Role::leader) return;
  serve_at_ = ready_at_ = local_.append(term(), {});
  unproven_ = false;
}

}  // namespace fabric::log
