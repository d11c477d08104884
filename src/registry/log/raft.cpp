#include "registry/log/raft.h"

#include <cassert>

#include "base/io/sabotage.h"

namespace fabric::log {
namespace {

constexpr std::size_t kMaxWaitingEntries = 20'000;
constexpr std::size_t kMaxWaitingBytes = 64U << 20U;
constexpr std::size_t kMaxWaitingReads = 100'000;

// Far beyond any real count, and far from overflow.
constexpr std::uint64_t kMaxNumber = 1ULL << 62U;

bool well_formed(const pb::Message& message) {
  if (message.nonce() == 0 || message.epoch() > kMaxNumber || message.term() > kMaxNumber) return false;
  if (message.install().index() > kMaxNumber || message.install().term() > message.term()) return false;
  Term term = message.append().previous_term();
  for (const pb::Entry& entry : entries_of(message.append())) {
    if (entry.term() < term || entry.data().size() > kMaxEntryBytes) return false;
    term = entry.term();
  }
  return term <= message.term();
}

}  // namespace

std::unique_ptr<Log> make_raft(const Options& options, Io& io, Storage& storage, Application& application,
                               Send send) {
  return std::make_unique<Raft>(options, io, storage, application, std::move(send));
}

Raft::Raft(const Options& options, Io& io, Storage& storage, Application& application, Send send)
    : options_(options),
      self_(options.self),
      roster_{options.origin, options.roster},
      pulse_(options.round_trip),
      timing_(pulse_.timing({})),
      io_(io),
      application_(application),
      send_(std::move(send)),
      local_(io, storage, [this](LocalTime now) { on_written(now); }),
      lineage_(options.lineage),
      nonce_(io.random() | 1U),
      unproven_(!SABOTAGED("trust-disk")),
      commit_(local_.base()),
      applied_epoch_(local_.ballot().epoch) {
  assert(!options.roster.empty() && std::ranges::is_sorted(options.roster));
  commit_ = std::max(commit_, std::min(seats().committed, local_.seats_index()));
  if (&seats() == &roster_) former_ = last_tenure(storage.load(), options.stored_names);
  recall_new_epoch();
}

Raft::Peer& Raft::peer(Replica id) {
  assert(id != self_);
  const auto [at, added] = peers_.try_emplace(id);
  if (added) {
    at->second.id = id;
    at->second.progress = Progress(local_.synced() + 1);
  }
  return at->second;
}

void Raft::tick(LocalTime now) {
  steps_ = std::max(steps_, now_ - now);
  now_ = now + steps_;
  if (now_ > wake_by_) pulse_.note_late_wake(now_, now_ - std::exchange(wake_by_, LocalTime::max()));
}

void Raft::on_message(LocalTime now, Replica from, std::string_view bytes) {
  tick(now);
  pb::Message message;
  if (from == self_ || !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !well_formed(message)) {
    ++malformed_;
    return;
  }
  // A replica that cannot write keeps silent, as if it were down.
  if (!local_.error().empty() || !local_.epoch_synced()) return;
  time_noticed(peer(from), message.stamp(), bytes.size());
  if (admit(peer(from), message)) dispatch(peer(from), message);
  deliver(now);
}

// Takes in what the header says, and returns whether the body is for this start, epoch and term.
bool Raft::admit(Peer& from, const pb::Message& message) {
  const std::optional<LocalTime> held_until = from.holds_until;
  if (message.nonce() != from.nonce) {
    const Replica id = from.id;
    from = {};
    from.id = id;
    from.nonce = message.nonce();
    from.progress = Progress(local_.synced() + 1);
  }
  if (!is_kin(message)) {
    from.stranger = message.lineage() != 0;
    highest_epoch_ = std::max(highest_epoch_, message.epoch());
    return false;
  }
  from.stranger = false;
  from.renamed_from = message.renamed_from();
  if (message.has_standing() && message.to_nonce() == nonce_) hear_standing(from, message);
  from.unannounced = message.unannounced() && message.epoch() != local_.ballot().epoch;
  if (from.unannounced || (message.empty() && message.epoch() > local_.ballot().epoch)) {
    from.holds_until = message.hold() ? held_until : std::nullopt;
    highest_epoch_ = std::max(highest_epoch_, message.epoch());
    return false;
  }
  if (message.epoch() > local_.ballot().epoch) {
    await_epoch({message.epoch(), message.term()});
    // This need not wait for the disk: a replica that restarts is unproven, and no help to the old epoch.
    send(from, message_to(from));
  }
  const bool same_epoch = message.epoch() == local_.ballot().epoch;
  if (same_epoch && !message.empty() && !message.unannounced()) epoch_offered_ = now_;
  if (new_epoch_ && (!same_epoch || !new_epoch_->announced)) return false;
  note_joined(from);
  if (same_epoch && message.term() > term()) enter_term({message.epoch(), message.term()});
  if (from.led && from.heard)
    pulse_.note_silence(now_, now_ - *from.heard, pulse_.time_missed() - from.missed_by_then);
  from.heard = now_;
  from.missed_by_then = pulse_.time_missed();
  from.led = message.has_append();
  from.hung_up = false;
  if (same_epoch && message.stamp() > from.stamp) {
    from.stamp = message.stamp();
    from.unproven = message.unproven();
    from.damaged = message.damaged();
    from.holds_until =
        message.hold() ? std::optional(now_ + kTimeToWriteEpoch + timing_.absent) : std::nullopt;
    from.will_vote = message.will_vote() && message.term() == term();
  }
  const bool current = same_epoch && message.term() == term() && message.to_nonce() == nonce_;
  if (!current) from.greet_at = now_;
  return current && message.echo() <= stamp_;
}

void Raft::dispatch(Peer& from, const pb::Message& message) {
  switch (message.body_case()) {
    case pb::Message::kCanvass:
      return on_canvass(from, message.canvass());
    case pb::Message::kVote:
      return on_vote(from, message);
    case pb::Message::kAppend:
      if (follow(from, message)) on_append(message);
      return;
    case pb::Message::kInstall:
      if (follow(from, message)) on_install(message.install());
      return;
    case pb::Message::kNotice:
      if (follow(from, message)) on_notice(from, message);
      return;
    case pb::Message::kAck:
      return on_ack(from, message);
    case pb::Message::kHolds:
      return on_holds(from, message.holds());
    case pb::Message::BODY_NOT_SET:
      return;
  }
}

// Only a forced recovery may replace a log of another lineage, while it is under way or has a quorum, or once
// the plant follows it: its replicas may be waiting for this one's vote. An empty replica may have its epoch
// from a stranger.
bool Raft::is_kin(const pb::Message& message) {
  const Lineage own = lineage_.of(local_, commit_);
  const bool later = message.epoch() > local_.ballot().epoch;
  const auto prevails = [&] {
    return message.forced() || (options_.is_on_air && options_.is_on_air(message.lineage()));
  };
  if (own.firm) return message.lineage() == own.id || (later ? prevails() : message.lineage() == 0);
  // A log that ended before its lineage was firm holds nothing of worth, but its terms could mislead.
  if (message.lineage() != 0 && !std::exchange(lineage_compared_, true) && unproven_ &&
      role_ != Role::leader && !following_.leader && local_.last() != 0 && own.id != message.lineage())
    start_empty();
  return true;
}

pb::Message Raft::message_to(Peer& to) {
  to.greet_at = now_ + timing_.greeting;
  pb::Message message;
  message.set_epoch(local_.ballot().epoch);
  message.set_term(term());
  message.set_nonce(nonce_);
  message.set_to_nonce(to.nonce);
  message.set_stamp(next_stamp());
  message.set_echo(to.stamp);
  message.set_unproven(unproven_);
  message.set_damaged(unproven_ && !local_.damage().empty());
  message.set_will_vote(vote_to_send_ == to.id);
  if (const Lineage own = lineage_.of(local_, commit_); own.firm) message.set_lineage(own.id);
  const bool prevails = to.stranger && role_ == Role::leader && has_quorum(now_, timing_.election);
  message.set_forced((alone_ || prevails) && roster_.voters.size() > 1);
  message.set_unannounced(new_epoch_ && !new_epoch_->announced);
  message.set_hold(holding_others_ || (new_epoch_ && new_epoch_->quorum_of && message.unannounced()));
  message.set_empty(local_.last() == 0);
  message.set_renamed_from(renamed_from());
  if (to.unannounced) {
    encode(history_end(), *message.mutable_standing()->mutable_end());
    message.mutable_standing()->set_has_quorum(has_quorum(now_ - steps_, timing_.election));
  }
  return message;
}

// A proven majority was in this term after `echo`, so no later term had begun.
void Raft::confirm(Stamp echo, Index read_index, Index last) {
  quorum_stamp_ = std::max(quorum_stamp_, echo);
  waiters_.confirm_reads(echo, read_index);
  thorough_.confirm_reads(echo, last);
}

bool Raft::keeps_up() const {
  const auto& owed = following_.owed;
  const bool behind = owed && commit_ < owed->first && now_ - owed->second > timing_.absent;
  return local_.error().empty() && (role_ == Role::leader || (!is_stuck() && !behind));
}

bool Raft::has_quorum(LocalTime now, Nanos within) const {
  const LocalTime asked{Nanos{quorum_stamp_}};
  return serving() && (alone_ || (quorum_stamp_ != 0 && std::max(now_, now + steps_) - asked <= within));
}

bool Raft::is_prompt(LocalTime now) const {
  return has_quorum(now, timing_.election) && local_.writing_for(now_) < timing_.election;
}

std::optional<Index> Raft::propose(LocalTime now, std::string data, OnFate on_fate) {
  tick(now);
  if (!leading() || is_held() || is_own(data) || local_.last() - commit_ >= kMaxWaitingEntries ||
      local_.bytes_between(commit_, local_.last()) >= kMaxWaitingBytes) {
    return std::nullopt;
  }
  if (data.size() <= kMaxEntryBytes) {
    local_.append(term(), std::move(data));
  } else {
    for (std::string& part : cut_into_parts(data)) local_.append(term(), std::move(part));
  }
  const Index index = local_.last();
  if (on_fate) waiters_.add_proposal(term(), index, std::move(on_fate));
  return index;
}

void Raft::read(LocalTime now, OnRead on_read) { add_read(waiters_, now, std::move(on_read)); }
void Raft::read_thoroughly(LocalTime now, OnRead on_read) { add_read(thorough_, now, std::move(on_read)); }

void Raft::add_read(Waiters& to, LocalTime now, OnRead on_read) {
  tick(now);
  if (to.reads() >= kMaxWaitingReads) return on_read(now, false);
  to.add_read(stamp_, now_ + timing_.read, std::move(on_read));
  reading_ = true;
}

void Raft::on_written(LocalTime now) {
  tick(now);
  pulse_.note_delay(now_, local_.writing_for(now_));
  if (local_.finish(now_) == LocalLog::Written::went_back) {
    resume_old_epoch();
  } else if (!local_.error().empty()) {
    give_up_unwritten(now);
    if (!alone_) step_down();
  } else if (role_ == Role::leader) {
    commit_alone();
  } else {
    learn_commit();
    // First, so that the leader does not wait while a large entry is applied here.
    if (local_.epoch_synced()) acknowledge();
  }
  deliver(now);
}

LocalTime Raft::poll(LocalTime now) {
  tick(now);
  timing_ = pulse_.timing(now_);
  const bool single = roster_.voters.size() == 1;
  for (const Roster* roster : {&std::as_const(roster_.voters), &seats().voters, &seats().before}) {
    for (const Replica id : *roster) {
      if (id != self_) peer(id);
    }
  }
  if (!std::exchange(started_, true) && !leader_) {
    deadline_ = now_ + (single ? 0ns : timing_.retry + jitter(timing_.retry));
  }
  give_up_awaited_epoch();
  waiters_.expire(now, now_);
  thorough_.expire(now, now_);
  if (!unproven_) local_.mend();
  if (alone_) {
    reading_ = false;
    confirm(next_stamp(), read_index(), local_.last());
  }
  deliver(now);
  LocalTime wake = now_ + timing_.absent;
  // News of an epoch makes the others give up their history, so the epoch must first be safe here.
  if (local_.error().empty() && local_.epoch_synced()) {
    wake = std::min(wake, poll_new_epoch());
    if (!new_epoch_ && role_ != Role::leader) wake = poll_election();
    if (!new_epoch_ && role_ == Role::leader) wake = poll_leader();
    acknowledge();
    greet_peers();
  }
  // A heartbeat comes sooner, unless something is stalled. This tells whether it is this replica.
  if (!single) wake = std::min(wake, now_ + timing_.heartbeat * 5 / 4);
  // A change of role just now is told at once, and what the application does about it goes out next.
  if (deliver(now)) wake = now_;
  spare_entries();
  wake_by_ =
      std::min({wake, local_.flush(now_, alone_), waiters_.next_deadline(), thorough_.next_deadline()});
  return wake_by_ - steps_;
}

void Raft::greet_peers() {
  for (auto& [id, to] : peers_) {
    if (now_ < to.greet_at) continue;
    send(to, message_to(to));
    if (!takes_part(id)) to.greet_at = LocalTime::max();
  }
}

Status Raft::status() const {
  // One that has yet to speak may turn out to be a former voter, under a new name.
  const bool all_spoke = roster_.all(
      [&](Replica id) { return id == self_ || (peers_.contains(id) && peers_.at(id).nonce != 0); });
  Status status{
      .self = self_,
      .serving = serving(),
      .leading = leading(),
      .leader = leader_,
      .epoch = local_.ballot().epoch,
      .term = term(),
      .first = local_.base() + 1,
      .applied = applied_,
      .last = local_.last(),
      .last_term = local_.last_term(),
      .alone = alone_ && roster_.voters.size() > 1,
      .disk_error = local_.error(),
      .damage = unproven_ ? local_.damage() : "",
      .epoch_error = local_.epoch_error(),
      .voters_left_out = !leader_ && all_spoke && are_voters_left_out(),
      .epoch_waits = new_epoch_ && !new_epoch_->announced && new_epoch_->written &&
                     now_ >= std::max(new_epoch_->announce_by, *new_epoch_->written + timing_.absent)};
  std::ranges::set_union(seats().voters, seats().before, std::back_inserter(status.voters));
  for (const auto& [id, other] : peers_) {
    const bool silent = !other.heard || now_ - *other.heard > timing_.absent;
    if (!leader_ && silent && seats().has(id)) status.awaited.push_back(id);
    if (other.stranger && !other.hung_up) status.strangers.push_back(id);
  }
  if (const Lineage own = lineage_.of(local_, commit_); own.firm) status.lineage = own.id;
  return status;
}

void Raft::report(const CounterSink& sink) const {
  sink("log_elections", elections_);
  sink("log_messages_malformed", malformed_);
  sink("log_snapshots_installed", installed_);
  local_.report(sink);
}

}  // namespace fabric::log
