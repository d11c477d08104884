#include "log/memory_storage.h"

#include <cassert>

namespace fabric::log {

Stored MemoryStorage::load() {
  if (corrupt_) {
    disk_ = {.damage = "a checksum does not match"};
    last_write_.reset();
    corrupt_ = false;
  }
  settle();
  Stored stored{.ballot = disk_.ballot, .snapshot = disk_.snapshot, .damage = disk_.damage};
  for (const auto& [index, entry] : disk_.entries) {
    assert(index == stored.snapshot.index + stored.entries.size() + 1);
    stored.entries.push_back(entry);
  }
  return stored;
}

void MemoryStorage::write(const Batch& batch) {
  settle();
  if (full_) throw StorageError("the disk is full");
  last_write_ = batch;
}

void MemoryStorage::lose_last_write() { last_write_.reset(); }

void MemoryStorage::settle() {
  if (!last_write_) return;
  Batch batch = std::move(*last_write_);
  last_write_.reset();
  disk_.damage.clear();
  if (batch.ballot) disk_.ballot = *batch.ballot;
  for (auto& piece : batch.staged) {
    disk_.staged.resize(piece.number);
    disk_.staged.push_back(std::move(piece.data));
  }
  if (batch.seal) {
    assert(batch.seal->pieces <= disk_.staged.size());
    disk_.staged.resize(batch.seal->pieces);
    disk_.snapshot = {batch.seal->index, batch.seal->term, std::move(disk_.staged)};
    disk_.staged.clear();
    disk_.entries.erase(disk_.entries.begin(), disk_.entries.upper_bound(batch.seal->index));
  }
  if (batch.first == 0) return;
  disk_.entries.erase(disk_.entries.lower_bound(batch.first), disk_.entries.end());
  for (auto& entry : batch.entries) disk_.entries.emplace(batch.first++, std::move(entry));
}

}  // namespace fabric::log
