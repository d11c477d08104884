#include "registry/log/local_log.h"

#include <cassert>

#include "registry/log/timing.h"

namespace fabric::log {

LocalLog::LocalLog(Io& io, Storage& storage, std::function<void(LocalTime)> on_written)
    : io_(io), storage_(storage), on_written_(std::move(on_written)) {
  Stored stored = storage.load();
  ballot_ = synced_ballot_ = stored.ballot;
  start_from(std::move(stored.snapshot));
  for (Entry& entry : stored.entries) hold(std::move(entry));
  synced_ = syncing_ = last();
  damage_ = std::move(stored.damage);
}

std::uint64_t LocalLog::offset(Index index) const {
  return index <= base_ ? base_offset_ : entries_.at(index - base_ - 1).end_offset;
}

void LocalLog::hold(Entry entry) {
  const std::uint64_t end = offset(last()) + entry.data->size();
  note_seats(last() + 1, *entry.data);
  entries_.push_back({std::move(entry), end});
}

void LocalLog::note_seats(Index index, std::string_view data) {
  if (auto seats = decode_seats(data)) seats_[index] = std::move(*seats);
}

const Seats* LocalLog::seats_at(Index index) const {
  const auto later = seats_.upper_bound(index);
  return later == seats_.begin() ? nullptr : &std::prev(later)->second;
}

Index LocalLog::append(Term term, std::string data) {
  hold({term, std::make_shared<const std::string>(std::move(data))});
  if (!dirty_from_) dirty_from_ = last();
  return last();
}

void LocalLog::drop_from(Index index) {
  assert(index > snapshot_->index && index <= last());
  entries_.resize(index - base_ - 1);
  seats_.erase(seats_.lower_bound(index), seats_.end());
  dirty_from_ = std::min(dirty_from_.value_or(index), index);
  synced_ = std::min(synced_, last());
  syncing_ = std::min(syncing_, last());
}

void LocalLog::give_up_from(Index index) {
  drop_from(index);
  giving_up_ = true;
}

void LocalLog::start_from(Snapshot snapshot) {
  entries_.clear();
  seats_.clear();
  if (!snapshot.pieces.empty()) note_seats(snapshot.index, snapshot.pieces.front());
  base_ = keep_after_ = snapshot.index;
  base_term_ = snapshot.term;
  snapshot_ = std::make_shared<const Snapshot>(std::move(snapshot));
}

void LocalLog::replace_all(Snapshot snapshot) {
  start_from(std::move(snapshot));
  build_.reset();
  replaced_ = true;
  dirty_from_ = base_ + 1;
  synced_ = syncing_ = 0;
}

void LocalLog::start_over(Snapshot snapshot) {
  set_aside_ = set_aside_ || last() != 0;
  replace_all(std::move(snapshot));
}

void LocalLog::build_snapshot(Index index, SnapshotPieces pieces) {
  assert(!build_ && index >= snapshot_->index && index <= last());
  build_ = std::make_shared<Build>(Build{{index, term_at(index), {}}});
  if (const Seats* seats = seats_at(index)) build_->snapshot.pieces.push_back(encode(*seats));
  auto make = [build = build_, next = std::move(pieces)] {
    while (auto piece = next()) build->snapshot.pieces.push_back(std::move(*piece));
  };
  io_.aside(std::move(make), [build = build_](LocalTime) { build->made = true; });
}

bool LocalLog::changed() const {
  return dirty_from_ || mended_ || !ballot_synced() || (build_ && build_->complete());
}

void LocalLog::mend() {
  if (!std::exchange(damage_, {}).empty()) mended_ = true;
}

// The entries since the snapshot before stay in memory, so a follower that lags a little needs none.
void LocalLog::seal(Batch& batch) {
  keep_after_ = snapshot_->index;
  snapshot_ = std::make_shared<const Snapshot>(std::move(build_->snapshot));
  build_.reset();
  batch.seal = {snapshot_->index, snapshot_->term, snapshot_->pieces.size()};
  ++snapshots_;
}

// A few at a time, since freeing them all would hold up a take.
void LocalLog::trim() {
  constexpr Index kAtOnce = 256;
  const Index base = std::min({keep_after_, spared_after_.value_or(keep_after_), base_ + kAtOnce});
  if (base <= base_) return;
  base_term_ = term_at(base);
  base_offset_ = offset(base);
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(base - base_));
  base_ = base;
}

Batch LocalLog::gather() {
  Batch batch{.set_aside = std::exchange(set_aside_, false), .mended = std::exchange(mended_, false)};
  if (!ballot_synced()) batch.ballot = ballot_;
  if (std::exchange(replaced_, false)) {
    for (const std::string& piece : snapshot_->pieces) batch.staged.push_back({batch.staged.size(), piece});
    batch.seal = {snapshot_->index, snapshot_->term, snapshot_->pieces.size()};
  } else if (build_ && build_->complete()) {
    seal(batch);
  }
  if (dirty_from_) {
    batch.first = std::max(*dirty_from_, snapshot_->index + 1);
    for (Index index = batch.first; index <= last(); ++index) batch.entries.push_back(at(index));
  }
  dirty_from_.reset();
  syncing_ = last();
  return batch;
}

LocalTime LocalLog::flush(LocalTime now, bool only_copy) {
  if (retry_at_) {
    if (now < *retry_at_) return *retry_at_;
    retry_at_.reset();
    run(now);
  }
  trim();
  if (!is_deferring()) stop_deferring();
  if (job_ || defers_) return LocalTime::max();
  // Entries and pieces take turns, so an entry waits for one piece at most and neither starves.
  const bool piece_wanted = build_ && build_->made && !build_->complete() && !replaced_;
  if (piece_wanted && (pieces_turn_ || !changed())) {
    job_ = std::make_shared<Job>(Job{.build = build_});
    job_->batch.staged.push_back({build_->staged, build_->snapshot.pieces[build_->staged]});
  } else if (changed()) {
    job_ = std::make_shared<Job>(Job{.batch = gather()});
    job_->batch.only_copy = only_copy;
  } else {
    return LocalTime::max();
  }
  pieces_turn_ = !job_->build;
  run(now);
  return LocalTime::max();
}

void LocalLog::run(LocalTime now) {
  job_started_ = now;
  auto work = [job = job_, &storage = storage_] {
    try {
      job->error.clear();
      storage.write(job->batch);
    } catch (const StorageError& error) {
      job->error = error.what();
    }
  };
  // The callback outlives this object if the replica stops with a write under way.
  io_.offload(std::move(work), [this, alive = std::weak_ptr(token_)](LocalTime done) {
    if (!alive.expired()) on_written_(done);
  });
}

LocalLog::Written LocalLog::finish(LocalTime now) {
  assert(job_);
  ++writes_;
  if (!job_->error.empty()) {
    error_ = job_->error;
    ++failed_writes_;
    retry_at_ = now + kRetryFailedWrite;
    if (!way_back_) return Written::as_asked_or_retried;
    epoch_error_ = error_;
    go_back(std::move(*way_back_));
    return Written::went_back;
  }
  if (!std::exchange(giving_up_, false)) error_.clear();
  const auto job = std::exchange(job_, nullptr);
  if (!job->build) {
    synced_ = syncing_;
    synced_ballot_ = job->batch.ballot.value_or(synced_ballot_);
  } else {
    ++job->build->staged;
  }
  if (way_back_ && job != way_back_->job) way_back_.reset();
  return Written::as_asked_or_retried;
}

bool LocalLog::keep_way_back() {
  epoch_error_.clear();
  if (way_back_) return false;
  WayBack way{ballot_, snapshot_, {}, synced_, syncing_, dirty_from_, replaced_, set_aside_, mended_, job_};
  for (Index index = snapshot_->index + 1; index <= last(); ++index) way.entries.push_back(at(index));
  way_back_ = std::move(way);
  return true;
}

void LocalLog::defer_writes() {
  keep_way_back();
  defers_ = true;
}

void LocalLog::stop_deferring() {
  if (std::exchange(defers_, false)) way_back_.reset();
}

void LocalLog::go_back_instead() {
  if (way_back_) go_back(std::move(*way_back_));
}

// From memory, since a disk that cannot be written may not be readable either.
void LocalLog::go_back(WayBack to) {
  way_back_.reset();
  defers_ = false;
  ballot_ = to.ballot;
  start_from(*to.snapshot);
  for (Entry& entry : to.entries) hold(std::move(entry));
  synced_ = to.synced;
  syncing_ = to.syncing;
  dirty_from_ = to.dirty_from;
  replaced_ = to.replaced;
  set_aside_ = to.set_aside;
  mended_ = to.mended;
  if (job_ == to.job) return;  // a write of the old history has failed, and is tried again
  // The disk may well have room for entries, though not for a second history.
  synced_ = syncing_;
  job_.reset();
  retry_at_.reset();
  error_.clear();
}

void LocalLog::report(const CounterSink& sink) const {
  sink("log_writes", writes_);
  sink("log_writes_failed", failed_writes_);
  sink("log_snapshots_built", snapshots_);
}

}  // namespace fabric::log
