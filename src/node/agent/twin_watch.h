// Twins tell each other what they hold, by the links that carry their media, since control can be held up
// where media is not. The one that is behind follows the other, and sends nothing where it cannot tell what
// that one sends. Neither waits for the other or for the registry (journal/twins-word.md).
#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "node/agent/crosspoint.h"

namespace fabric {

class TwinWatch {
 public:
  using Outlook = Crosspoint::Outlook;

  explicit TwinWatch(ProcessId self) : self_(self) {}

  void take_edition(const Plant& plant);

  std::function<void(ProcessId to, std::string word)> send;
  void hear(ProcessId from, std::string_view word);
  void note(std::uint64_t epoch, const Crosspoint& crosspoint);  // whenever it may have changed

  // Before playout. The question is of the media that comes from other nodes.
  void look(PlantTime now, const std::function<bool(Nanos span)>& has_stood_still);

  // The other's word, if there may be something new in it to follow before this frame.
  const Outlook* take_lead(DestinationId id, FrameNumber frame);

  // As the crosspoint chooses, or nothing if the other twin may send another route on that frame. Unless it
  // `may_cut`, the crosspoint is not asked.
  RouteChoice choose(Crosspoint& crosspoint, FrameNumber frame, bool may_cut, bool last_chance);

  Nanos poll(PlantTime now);  // returns how long it can rest

 private:
  struct Sibling {
    std::vector<DestinationId> shared;
    std::set<DestinationId> untold;
    bool has_news = false;  // some of that cannot wait for the next repeats
    bool asks = false;      // for repeats
    PlantTime heard;        // when its latest word was sent, so that one read after a stall is not fresh
    PlantTime briefed;      // likewise, the last of a round of repeats
    PlantTime told;
    PlantTime repeated;
    bool was_alive = false;              // when this node's media last moved
    bool is_awaited = false;             // its words may have been lost, so its repeats are asked for
    bool is_awaited_near_a_cut = false;  // or only held up
  };
  struct Output {
    Sibling* sibling = nullptr;
    bool may_lead = false;  // the other
    PlantTime said;         // by the other
    Outlook own;
    Outlook other;
  };

  bool may_differ(const Output& output, const Crosspoint& crosspoint, FrameNumber frame, bool may_cut,
                  const Route& route) const;
  void tell(PlantTime now, ProcessId to, const std::vector<DestinationId>& outputs, bool repeats);

  ProcessId self_;
  std::map<ProcessId, Sibling> siblings_;
  std::unordered_map<DestinationId, Output> outputs_;
  PlantTime now_;
  std::optional<Nanos> still_for_;  // its media, at least
  PlantTime moved_;                 // when that was last seen to move
  PlantTime resumed_;               // and first, after a long gap
  PlantTime stirred_;               // or after a short one
};

}  // namespace fabric
