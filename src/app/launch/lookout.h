// A host that was away may have started on an edition that the plant does not run, and then hears nothing
// from it. This asks the replicas' web servers, which answer whatever file the asker has.
#pragma once

#include "app/launch/access.h"
#include "app/launch/process.h"

namespace fabric::launch {

// What one replica says of the edition that it runs.
struct Lineage {
  std::vector<std::uint64_t> digests;
  PlantTime made;
  PlantTime recovered;                 // by force, or restored, when that last happened
  std::optional<PlantTime> confirmed;  // by a quorum
  std::string name;
};

// What this host runs, and knows.
struct Standing {
  const Edition& edition;
  std::uint64_t file = 0;  // the digest of the one that it was started with
  PlantTime last_restart;
  bool joined = false;  // a quorum has confirmed its edition since it started, so it may be on air
  std::string name;
};

// Whether the host must start again, on the replica's edition.
bool must_move(const Standing& own, const Lineage& theirs);

// When a quorum last confirmed, to this host, that the plant ran its first edition. Older editions have
// ended.
PlantTime last_restart(const std::filesystem::path& dir);

// Empty if the replica gives none.
std::string ask_for_record(const std::string& url, const http::Access& access,
                           std::chrono::milliseconds timeout);

class Lookout {
 public:
  Lookout(const Plant& plant, PlantOptions options, const Credentials& credentials);

  // The record of the edition to start again on, or nothing. It may block for a second or two.
  std::string look(const Plant& running);

  // Before starting on the file, it is also worth having a later edition of it.
  std::string look_ahead(const Plant& file) { return look(file, true); }

  Nanos pause() const { return joined_ ? 5s : Nanos{250ms}; }  // between looks

 private:
  std::string look(const Plant& running, bool starting);
  void note_joined(const Standing& own, const Lineage& theirs);

  PlantOptions options_;
  bool tls_;
  http::Access access_;
  std::uint64_t file_;
  bool joined_ = false;
};

}  // namespace fabric::launch
