// Raft, which does not trust a disk after a restart. See docs/recovery.md.
#pragma once

#include "registry/log/lineage.h"
#include "registry/log/parts.h"
#include "registry/log/progress.h"
#include "registry/log/pulse.h"
#include "registry/log/tenure.h"
#include "registry/log/waiters.h"

namespace fabric::log {

class Raft final : public Log {
 public:
  Raft(const Options& options, Io& io, Storage& storage, Application& application, Send send);

  void on_message(LocalTime now, Replica from, std::string_view bytes) override;
  void on_hang_up(LocalTime now, Replica from) override;
  void set_roster(Roster roster, Nanos round_trip) override;
  void set_round_trip(Nanos round_trip) override { pulse_.declare(round_trip); }
  std::size_t voters() const override { return std::max(seats().voters.size(), seats().before.size()); }
  bool has_vote(Replica id) const override;
  LocalTime poll(LocalTime now) override;
  std::optional<Index> propose(LocalTime now, std::string data, OnFate on_fate) override;
  void read(LocalTime now, OnRead on_read) override;
  void read_thoroughly(LocalTime now, OnRead on_read) override;
  bool keeps_up() const override;
  bool is_up_to_date() const override { return applied_ >= std::max(commit_, following_.committed); }
  bool has_quorum(LocalTime now, Nanos within) const override;
  bool is_prompt(LocalTime now) const override;
  void set_awaited(bool awaited) override { awaited_ = awaited; }
  bool transfer(LocalTime now, std::optional<Replica> to) override;
  bool hears(Replica id) const override;
  std::optional<Replica> swifter() const override;
  void hold_others(bool hold) override;
  Epoch start_epoch(LocalTime now, Epoch at_least, std::optional<std::vector<std::string>> state,
                    Beginning beginning) override;

  std::vector<std::shared_ptr<const std::string>> unapplied() const override;
  bool serving() const override { return told_serving_ && may_serve(); }
  bool leading() const override { return told_leading_ == local_.ballot() && may_lead(); }
  std::optional<Replica> leader() const override { return leader_; }
  Epoch epoch() const override { return applied_epoch_; }
  bool may_give_up_epoch() const override { return new_epoch_ || local_.is_deferring(); }
  Index applied() const override { return applied_; }
  Term applied_term() const override { return applied_term_; }
  Index synced() const override { return local_.synced(); }
  Status status() const override;
  void report(const CounterSink& sink) const override;

 private:
  enum class Role : std::uint8_t { follower, pre_candidate, candidate, leader };

  enum class Mandate : std::uint8_t { proven_majority, everyone, forced };

  // An ack, whose sender has a quorum as of `stamp` once a majority has answered a stamp of ours past
  // `after`.
  struct Question {
    Stamp stamp = 0;
    Stamp after = 0;
    bool reading = false;
  };

  // What a leader keeps for each follower.
  struct Pupil {
    Progress progress;
    LocalTime heartbeat_at;
    LocalTime answered;
    Stamp proven_echo = 0;  // these two are what it has said while proven
    Index proven_synced = 0;
    Index witness = 0;     // an entry appended since its start
    bool vouched = false;  // holding `witness` is enough to prove it
    Nanos drag{};
    bool stuck = false;
    std::deque<Question> questions;
    Stamp confirmed = 0;
    Index told_commit = 0;
  };

  // Of a large message.
  struct Notice {
    Stamp stamp = 0;
    LocalTime came;
  };

  // A replica's word that it has done nothing that our unannounced epoch would undo.
  struct Consent {
    LocalTime came;
    bool proven = false;
  };

  // One that this replica has begun, and that has yet to be used.
  struct NewEpoch {
    LogEnd replaced;
    LocalTime announce_by;           // or else only with the others' consent
    std::optional<Seats> quorum_of;  // until then, unless it is forced
    std::optional<LocalTime> written;
    std::optional<LocalTime> announced;
  };

  // Another replica, since the start that `nonce` names.
  struct Peer : Pupil {
    Replica id = 0;
    std::uint64_t nonce = 0;
    Stamp stamp = 0;  // the latest that it sent
    Stamp echo = 0;   // the latest of ours that it answered, as our leader or follower
    std::optional<LocalTime> heard;
    Nanos missed_by_then{0};  // Pulse::time_missed
    bool led = false;         // as of then
    bool hung_up = false;
    bool unproven = true;
    bool damaged = false;
    bool stranger = false;
    bool unannounced = false;    // its epoch is, so it is told our standing
    bool gave_standing = false;  // since our own epoch was written
    bool has_joined = false;     // that epoch
    std::optional<Consent> consent;
    std::string renamed_from;
    std::optional<LocalTime> holds_until;  // it is starting an epoch
    std::optional<Notice> notice;
    bool will_vote = false;
    bool voted = false;
    bool voted_proven = false;
    std::optional<std::pair<pb::Canvass, LocalTime>> canvass;  // that came while we still trusted the leader
    LocalTime greet_at;
  };

  // raft.cpp
  void tick(LocalTime now);
  Term term() const { return local_.ballot().term; }
  Peer& peer(Replica id);
  bool takes_part(Replica id) const { return roster_.has(id) || seats().has(id); }
  Nanos age_of(Stamp stamp) const { return now_ - LocalTime{Nanos{stamp}}; }
  void greet_peers();
  bool admit(Peer& from, const pb::Message& message);
  void dispatch(Peer& from, const pb::Message& message);
  bool is_kin(const pb::Message& message);
  Stamp next_stamp() { return stamp_ = std::max(stamp_ + 1, static_cast<Stamp>(epoch_ns(now_))); }
  pb::Message message_to(Peer& to);
  void send(const Peer& to, const pb::Message& message) { send_(to.id, message.SerializeAsString()); }
  void add_read(Waiters& to, LocalTime now, OnRead on_read);
  void confirm(Stamp echo, Index read_index, Index last);
  bool is_stuck() const { return local_.writing_for(now_) > timing_.stuck_disk; }
  void on_written(LocalTime now);

  // epochs.cpp
  void start_empty();
  void join_epoch(Ballot ballot);
  void await_epoch(Ballot ballot);
  void give_up_awaited_epoch();
  void note_joined(Peer& other);
  LogEnd history_end() const;
  bool is_held() const;
  void recall_new_epoch();
  void resume_old_epoch();
  void hear_standing(Peer& from, const pb::Message& message);
  bool nobody_carried_on(LocalTime asking_since);
  bool may_announce(NewEpoch& epoch);
  LocalTime poll_new_epoch();
  void establish_epoch();

  // applying.cpp
  bool may_serve() const;
  bool may_lead() const;
  bool deliver(LocalTime now);
  bool deliver_one(LocalTime now);
  void snapshot_if_due();

  // electing.cpp
  Nanos jitter(Nanos up_to) { return Nanos{io_.random() % static_cast<std::uint64_t>(up_to.count())}; }
  void enter_term(Ballot ballot);
  void step_down();
  void await_leader(Replica last_leader, Nanos patience);
  bool is_loyal() const;
  LocalTime suspected_from() const;
  bool is_loyal_against(const pb::Canvass& canvass) const;
  void answer_waiting_canvasses();
  LocalTime poll_election();
  void start_round(Role role);
  void stand();
  void canvass();
  void on_canvass(Peer& from, const pb::Canvass& canvass);
  void on_vote(Peer& from, const pb::Message& message);
  bool awaits_slow_voter() const;
  bool unanimous();
  void count_votes();

  // leading.cpp
  void lead(Mandate mandate);
  bool pairs_with(const Peer& other) const;
  void on_ack(Peer& from, const pb::Message& message);
  void advance();
  void commit_alone();
  void give_up_unwritten(LocalTime now);
  void hand_over(Peer& successor);
  bool has_news(Peer& to);
  LocalTime poll_leader();
  Index sendable() const;
  void replicate(Peer& to);
  void spare_entries();
  Index read_index() const { return std::max(local_.synced(), ready_at_); }

  // seating.cpp
  const Seats& seats() const;  // the last in the log, committed or not
  std::string renamed_from() const;
  bool are_voters_left_out() const;
  Seats with_names(Seats next) const;
  std::string first_entry(Mandate mandate) const;
  void prove_self();
  void found();
  void seek_company();
  void vouch_for_peers();
  void reseat();

  // following.cpp
  bool follow(Peer& from, const pb::Message& message);
  void on_notice(Peer& from, const pb::Message& message);
  void time_noticed(Peer& from, Stamp stamp, std::size_t bytes);
  void note_committed(Index index);
  void on_append(const pb::Message& message);
  bool fits(const pb::Append& append);
  void on_install(const pb::Install& install);
  Index on_both_disks() const;
  void forget_early();
  void learn_commit();
  void acknowledge();
  void tell_followers();
  void on_holds(const Peer& from, Index index);

  Options options_;
  Replica self_;
  Seats roster_;
  Pulse pulse_;
  Timing timing_;
  Io& io_;
  Application& application_;
  Send send_;
  LocalLog local_;
  std::optional<Tenure> former_;  // if its disk was of another origin at its start
  mutable LineageWatch lineage_;
  bool lineage_compared_ = false;
  Epoch highest_epoch_ = 0;  // of those that it has heard of and not joined
  bool holding_others_ = false;
  std::optional<NewEpoch> new_epoch_;
  Index commit_before_epoch_ = 0;
  LocalTime epoch_offered_;  // when a replica that holds its entries was last heard
  Waiters waiters_;
  Waiters thorough_;  // reads alone, so that they hold up no others
  std::map<Replica, Peer> peers_;

  LocalTime now_;  // never goes back, though the oscillator may
  Nanos steps_{};  // now_, less the oscillator's reading
  LocalTime wake_by_ = LocalTime::max();
  bool started_ = false;
  std::uint64_t nonce_;
  Stamp stamp_ = 0;
  Stamp quorum_stamp_ = 0;  // the latest that a quorum answered

  // The start-up rule. An unproven replica's copies count for nothing, and its vote only if all agree.
  bool unproven_;
  Index serve_at_ = 0;

  Role role_ = Role::follower;
  std::optional<Replica> leader_;
  LocalTime deadline_;  // for the leader to resign, and for any other to stand
  bool graced_ = false;
  bool awaited_ = false;
  bool hurried_ = false;  // this round of pre-votes
  LocalTime term_began_;
  bool may_vote_ = false;
  std::optional<Replica> vote_to_send_;  // once the term is synced
  std::optional<Stamp> canvassed_;
  unsigned lost_elections_ = 0;

  // While leading.
  Index ready_at_ = 0;
  Index roster_at_ = 0;  // the last entry when the roster was set
  LocalTime led_since_;
  bool alone_ = false;
  Roster unearned_;  // newcomers that this leader's forced recovery seated, and that have yet to catch up
  bool founding_ = false;  // elected only by everyone's vote, and not all hold its first entry yet
  std::optional<Replica> successor_;
  LocalTime transfer_ends_;

  // While following.
  struct Following {
    std::optional<Replica> leader;
    std::optional<LocalTime> heard;
    Index matched = 0;
    Index leader_synced = 0;
    Index paired = 0;                  // through here, the leader's copy and ours are a majority
    Index tallied = 0;                 // and through here, the other followers' copies count too
    Index told = 0;                    // to those
    std::map<Replica, Index> held_by;  // and by them
    std::optional<Index> first_added;
    Index acked = 0;
    Index resend_from = 0;
    Index proven_at = 0;
    Index committed = 0;  // as the leader last said
    LocalTime acked_at;
    bool ack_due = false;
    std::optional<LocalTime> awaits_until;            // a message of which it had notice
    std::optional<std::pair<Index, LocalTime>> owed;  // an entry that was committed by then, and is not here
    Snapshot incoming;
    std::size_t incoming_bytes = 0;
  } following_;

  bool reading_ = false;
  Index commit_ = 0;
  Term applied_term_ = 0;
  Index applied_ = 0;
  LocalTime paused_until_;  // for snapshots
  Parts parts_;             // applied so far
  Epoch applied_epoch_ = 0;
  bool restore_due_ = true;
  bool delivering_ = false;
  bool told_serving_ = false;
  std::optional<Ballot> told_leading_;

  std::uint64_t elections_ = 0;
  std::uint64_t malformed_ = 0;
  std::uint64_t installed_ = 0;
};

}  // namespace fabric::log
