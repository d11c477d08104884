// Twins tell each other what they hold, by the links that carry their media, since control can be held up
// where media is not. The one that is behind sends only what it knows the other to send. Each yields only to
// one that is ahead and still heard, so neither waits for the other or for the registry (journal/twins.md).
#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "node/agent/crosspoint.h"

namespace fabric {

class TwinWatch {
 public:
  explicit TwinWatch(ProcessId self) : self_(self) {}

  void take_edition(const Plant& plant);

  std::function<void(ProcessId to, std::string word)> send;
  void hear(ProcessId from, std::string_view word);
  void note(std::uint64_t epoch, const Crosspoint& crosspoint);  // whenever it may have changed

  // Before playout. `is_better_placed` says of a node whether it has the lease that this one lacks.
  void look(PlantTime now, const std::function<bool(ProcessId)>& is_better_placed);
  void watch_media(const std::function<bool(Nanos span)>& has_stood_still);  // likewise

  // As the crosspoint chooses, or nothing if the other twin may send another route on that frame. Unless it
  // `may_cut`, the crosspoint is not asked.
  RouteChoice choose(Crosspoint& crosspoint, FrameNumber frame, bool may_cut, bool last_chance);

  Nanos poll(PlantTime now);  // returns how long it can rest

 private:
  struct Standing {
    std::tuple<std::uint64_t, Revision, std::uint32_t> rank;  // the epoch, the revision and `sure`
    std::uint64_t route = 0;                                  // a digest of what it plays
    FrameNumber until;                                        // it may cut on this frame
    FrameNumber missed = Crosspoint::kNever;
    FrameNumber last_cut;

    bool operator==(const Standing&) const = default;
  };
  struct Sibling {
    std::vector<DestinationId> shared;
    std::set<DestinationId> untold;
    PlantTime heard;    // when its latest word was sent, so that one read after a stall is not fresh
    PlantTime briefed;  // likewise, the last of a round of repeats
    PlantTime told;
    PlantTime repeated;
    bool is_better_placed = false;
    bool has_news = false;  // some of what is untold cannot wait for the next repeats
  };
  struct Output {
    Sibling* sibling = nullptr;
    Standing own;
    Standing other;
    PlantTime said;  // by the other
  };

  bool may_differ(const Output& output, const Crosspoint& crosspoint, FrameNumber frame, bool may_cut,
                  const Route& route) const;
  void tell(PlantTime now, ProcessId to, const std::vector<DestinationId>& outputs, bool repeats);

  ProcessId self_;
  std::map<ProcessId, Sibling> siblings_;
  std::unordered_map<DestinationId, Output> outputs_;
  PlantTime now_;
  std::optional<Nanos> still_for_;  // its media, at least
};

}  // namespace fabric
