#include "registry/log/memory_storage.h"

#include <cassert>

namespace fabric::log {

Stored MemoryStorage::load() {
  if (corrupt_) {
    disk_ = {.damage = "a checksum does not match"};
    corrupt_ = false;
  }
  return contents();
}

Stored MemoryStorage::contents() const {
  Stored stored{.ballot = disk_.ballot, .snapshot = disk_.snapshot, .damage = disk_.damage};
  for (const auto& [index, entry] : disk_.entries) {
    assert(index == stored.snapshot.index + stored.entries.size() + 1);
    stored.entries.push_back(entry);
  }
  return stored;
}

void MemoryStorage::write(const Batch& batch) {
  if (full_) throw StorageError("the disk is full");
  if (batch.set_aside) set_aside_.push_back(contents());
  if (batch.mended) disk_.damage.clear();
  if (batch.ballot) disk_.ballot = *batch.ballot;
  for (const auto& piece : batch.staged) {
    disk_.staged.resize(piece.number);
    disk_.staged.push_back(piece.data);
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
  Index index = batch.first;
  for (const Entry& entry : batch.entries) disk_.entries.emplace(index++, entry);
}

}  // namespace fabric::log
