// How far a log has reached, noted outside it. What is left of a log that has lost its end is sound in
// itself.
#pragma once

#include <filesystem>

#include "registry/log/storage.h"

namespace fabric::store {

struct Reach {
  log::Epoch epoch = 0;
  log::Term term = 0;
  log::Index last = 0;

  auto operator<=>(const Reach&) const = default;
};

// Whether that note is whole, and says that the log has no entry or snapshot.
bool says_nothing_is_stored(const std::filesystem::path& note);

// It never says more than the log has synced. It may say less, so raising it needs no sync, and may fail.
class ReachNote {
 public:
  explicit ReachNote(std::filesystem::path file);  // throws log::StorageError if it cannot be read
  ReachNote(const ReachNote&) = delete;
  ReachNote& operator=(const ReachNote&) = delete;
  ~ReachNote();

  Reach reach() const { return reach_; }

  void create() { write(reach_); }  // unless it is there

  // Before a commit, in case that shortens the log. Throws log::StorageError.
  void lower_to(Reach reach);

  // After a commit.
  void raise_to(Reach reach);
  bool sync() const;  // so that it outlasts a power cut

 private:
  bool write(Reach reach);

  std::filesystem::path file_;
  int descriptor_ = -1;
  Reach reach_;  // the most that the file may say
};

}  // namespace fabric::store
