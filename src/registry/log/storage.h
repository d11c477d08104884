// What a replica keeps on disk. Calls block, so all but `load` are made through Io::offload.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

namespace fabric::log {

using Index = std::uint64_t;  // from 1
using Term = std::uint64_t;
using Epoch = std::uint64_t;  // 0 until a forced recovery or a restore

struct Entry {
  Term term = 0;
  std::shared_ptr<const std::string> data;  // never null; empty in the log's own entries
};

// No vote is kept: a replica never votes in a term that it read from its disk.
struct Ballot {
  Epoch epoch = 0;
  Term term = 0;

  bool operator==(const Ballot&) const = default;
};

struct Snapshot {
  Index index = 0;
  Term term = 0;
  std::vector<std::string> pieces;
};

struct Stored {
  Ballot ballot;
  Snapshot snapshot;
  std::vector<Entry> entries;  // from snapshot.index + 1
  std::string damage;          // why the disk was emptied, if it was corrupt; told until a write has `mended`
};

// One atomic change, in the order of the fields.
struct Batch {
  // Part of a snapshot to come. Number 0 drops any pieces staged before.
  struct Piece {
    std::size_t number = 0;
    std::string data;
  };
  // Makes the first `pieces` staged pieces the snapshot, and drops the entries through `index`.
  struct Seal {
    Index index = 0;
    Term term = 0;
    std::size_t pieces = 0;
  };

  bool set_aside = false;  // what is stored is about to be replaced by another history, so a copy is kept
  std::optional<Ballot> ballot;
  std::vector<Piece> staged;
  std::optional<Seal> seal;
  Index first = 0;  // unless 0, the entries from here on are replaced by `entries`
  std::vector<Entry> entries;
  bool mended = false;     // the replica has caught up since its disk was emptied
  bool only_copy = false;  // no other disk need hold it, so its loss must show even after a power cut
};

class StorageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class Storage {
 public:
  virtual ~Storage() = default;

  virtual Stored load() = 0;

  // Durable on return. Throws StorageError, as on a full disk, having made all of the change or none.
  virtual void write(const Batch& batch) = 0;
};

}  // namespace fabric::log
