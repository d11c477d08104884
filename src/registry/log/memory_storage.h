// A disk for simulations. It outlives its replica; a copy, assigned back later, is an old disk.
#pragma once

#include <map>

#include "registry/log/storage.h"

namespace fabric::log {

// A write is durable exactly when it runs. To lose unsynced writes at a power cut, drop the offloaded work
// that has not run.
class MemoryStorage final : public Storage {
 public:
  Stored load() override;
  void write(const Batch& batch) override;

  void erase() { *this = {}; }
  void corrupt() { corrupt_ = true; }  // found by the next load
  void set_full(bool full) { full_ = full; }

  std::size_t entry_count() const { return disk_.entries.size(); }
  const std::vector<Stored>& set_aside() const { return set_aside_; }

 private:
  struct Disk {
    Ballot ballot;
    Snapshot snapshot;
    std::vector<std::string> staged;
    std::map<Index, Entry> entries;
    std::string damage;
  };

  Stored contents() const;

  Disk disk_;
  std::vector<Stored> set_aside_;
  bool corrupt_ = false;
  bool full_ = false;
};

}  // namespace fabric::log
