// A replica's ballot, snapshot and entries in memory, written behind to its disk one batch at a time.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include "registry/log/seats.h"

namespace fabric::log {

class LocalLog {
 public:
  // `on_written` runs after every write, failed ones too, and must call `finish`.
  LocalLog(Io& io, Storage& storage, std::function<void(LocalTime)> on_written);

  const Ballot& ballot() const { return ballot_; }
  bool ballot_synced() const { return synced_ballot_ == ballot_; }
  bool epoch_synced() const { return is_deferring() || synced_ballot_.epoch == ballot_.epoch; }
  void set_ballot(Ballot ballot) { ballot_ = ballot; }

  // Entries after `base` are held, and terms are known from `base` on.
  Index base() const { return base_; }
  Index last() const { return base_ + entries_.size(); }
  Index synced() const { return synced_; }
  Index syncing() const { return syncing_; }
  const Entry& at(Index index) const { return entries_.at(index - base_ - 1).entry; }
  Term term_at(Index index) const { return index == base_ ? base_term_ : at(index).term; }
  Term last_term() const { return term_at(last()); }
  std::uint64_t bytes_between(Index after, Index through) const { return offset(through) - offset(after); }

  // The last that are stored at or before an index, which is `base` or later. Null if there are none.
  const Seats* seats_at(Index index) const;
  Index seats_index() const { return seats_.empty() ? 0 : seats_.rbegin()->first; }

  Index append(Term term, std::string data);
  void drop_from(Index index);
  void give_up_from(Index index);  // the same, after a failed write: the error lasts until no disk has them
  void spare_after(std::optional<Index> index) { spared_after_ = index; }  // though a snapshot covers them

  const std::shared_ptr<const Snapshot>& snapshot() const { return snapshot_; }
  void replace_all(Snapshot snapshot);  // by a later state of the same history
  void start_over(Snapshot snapshot);   // on another history: the disk sets this one aside
  void build_snapshot(Index index, SnapshotPieces pieces);
  void abandon_snapshot() { build_.reset(); }
  bool building_snapshot() const { return build_ != nullptr; }

  // Starts the next write, if one is wanted and none is running. Returns when to call again at the latest.
  LocalTime flush(LocalTime now, bool only_copy);
  enum class Written : std::uint8_t { as_asked_or_retried, went_back };
  Written finish(LocalTime now);

  // Before the ballot of a new epoch is set. If a write fails before that is on the disk, the log goes back
  // to what it is now. False if it already has a way back, which it keeps.
  bool keep_way_back();

  // Before it starts empty in another's epoch. The disk keeps the old history until there is something of the
  // new one to write, or the ballot is needed there.
  void defer_writes();
  bool is_deferring() const { return defers_ && last() == 0; }
  void stop_deferring();
  void go_back_instead();

  Nanos writing_for(LocalTime now) const { return job_ ? now - job_started_ : 0ns; }
  const std::string& error() const { return error_; }
  const std::string& epoch_error() const { return epoch_error_; }  // why it last went back
  const std::string& damage() const { return damage_; }
  void mend();  // forgets the damage, on disk too
  void report(const CounterSink& sink) const;

 private:
  struct Held {
    Entry entry;
    std::uint64_t end_offset = 0;  // in the bytes of all entries laid end to end
  };
  struct Build {
    Snapshot snapshot;  // another thread's, until it is made
    bool made = false;
    std::size_t staged = 0;  // pieces

    bool complete() const { return made && staged == snapshot.pieces.size(); }
  };
  // Shared with the disk's thread, which alone touches it while it runs.
  struct Job {
    Batch batch;
    std::shared_ptr<Build> build;  // if the job is to stage this build's next piece
    std::string error;
  };

  // The members of the same names, as they were.
  struct WayBack {
    Ballot ballot;
    std::shared_ptr<const Snapshot> snapshot;
    std::vector<Entry> entries;  // after the snapshot
    Index synced = 0;
    Index syncing = 0;
    std::optional<Index> dirty_from;
    bool replaced = false;
    bool set_aside = false;
    bool mended = false;
    std::shared_ptr<Job> job;
  };

  void go_back(WayBack to);
  std::uint64_t offset(Index index) const;
  void hold(Entry entry);
  void note_seats(Index index, std::string_view data);
  void start_from(Snapshot snapshot);
  bool changed() const;
  Batch gather();
  void trim();
  void seal(Batch& batch);
  void run(LocalTime now);

  Io& io_;
  Storage& storage_;
  std::function<void(LocalTime)> on_written_;
  std::shared_ptr<bool> token_ = std::make_shared<bool>();

  Ballot ballot_;
  Ballot synced_ballot_;
  std::shared_ptr<const Snapshot> snapshot_;
  std::deque<Held> entries_;
  std::map<Index, Seats> seats_;
  Index keep_after_ = 0;  // where the base is moving to
  std::optional<Index> spared_after_;
  Index base_ = 0;
  Term base_term_ = 0;
  std::uint64_t base_offset_ = 0;

  Index synced_ = 0;
  Index syncing_ = 0;                // what `synced_` becomes when the running job ends
  std::optional<Index> dirty_from_;  // the first entry changed since the last batch was gathered
  bool replaced_ = false;            // the whole snapshot must be written
  bool set_aside_ = false;           // after a copy of what it replaces
  std::shared_ptr<Build> build_;
  bool pieces_turn_ = false;
  std::optional<WayBack> way_back_;
  bool defers_ = false;

  std::shared_ptr<Job> job_;
  LocalTime job_started_;
  std::optional<LocalTime> retry_at_;
  std::string error_;
  std::string epoch_error_;
  bool giving_up_ = false;  // entries of the job that is being tried again
  std::string damage_;
  bool mended_ = false;  // since the last batch was gathered
  std::uint64_t writes_ = 0;
  std::uint64_t failed_writes_ = 0;
  std::uint64_t snapshots_ = 0;
};

}  // namespace fabric::log
