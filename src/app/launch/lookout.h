// A host that was away may have started on an edition that the plant does not run, and then hears nothing
// from it. This finds that out.
#pragma once

#include "app/launch/access.h"
#include "app/launch/process.h"
#include "app/launch/visit.h"
#include "app/launch/witnesses.h"

namespace fabric::launch {

// What this host runs, and knows.
struct Standing {
  const Edition& edition;
  std::uint64_t file = 0;  // the digest of the one that it was started with
  PlantTime last_restart;
  bool joined = false;  // a quorum has confirmed its edition since it started, so it may be on air
  std::string name;
  PlantTime last_change;
};

// Whether the host must start again, on the other's edition.
bool must_move(const Standing& own, const Lineage& theirs);

// Otherwise processes that run the first have no way to learn of the second.
bool keeps_a_replica(const Plant& running, const Plant& later);

// When a quorum last confirmed, to this host, that the plant ran its first edition. Older editions have
// ended. Zero until the host has joined a plant.
PlantTime last_restart(const std::filesystem::path& dir);

// For a host that has joined a plant but knows of no restart, or that is told to found one.
void note_not_new(const std::filesystem::path& dir);

class Lookout {
 public:
  // Which later editions of its own the caller wants, beside any that it must move to.
  enum class Later : std::uint8_t { none, confirmed, any };

  struct Sighting {
    std::string record;      // of an edition that is wanted, or nothing
    bool must_move = false;  // to it
    bool confirmed = false;  // a quorum has answered
  };

  Lookout(const Plant& plant, PlantOptions options, const Credentials& credentials);

  // It may block for a second or two. `Later::any` is for a host that has yet to start.
  Sighting look(const Plant& running, Later later);

  bool has_joined() const { return joined_; }
  Nanos pause() const { return joined_ ? 5s : Nanos{250ms}; }  // between looks

 private:
  Sighting ask(std::span<const std::string> urls, const Standing& own, Later later);
  Sighting ask_hubs(const pb::HostIdentity& identity, const Plant& running, Later later);
  std::vector<std::string> next_others(const Plant& file);
  void note_joined(const Standing& own, const Lineage& theirs);

  PlantOptions options_;
  std::optional<pb::HostIdentity> identity_;  // of a host that dials, and so can ask only its hubs
  bool tls_;
  http::Access access_;
  std::uint64_t file_;
  PlantTime last_change_;
  bool joined_ = false;
  std::vector<std::string> others_;  // in the order in which they are next asked
  TrueTime ask_others_at_;
};

}  // namespace fabric::launch
