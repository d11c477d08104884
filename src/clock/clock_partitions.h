// The testimonies that a clock has heard, and which clocks they show to have parted.
#pragma once

#include <span>
#include <vector>

#include "clock/neighbour.h"
#include "clock/testimony.h"

namespace fabric::clock {

// Confirmation in a stamp reaches from its source to the last router between sources on its way. A step that
// takes that router along shows only on the links around them all, and it is those that testify.
class ClockPartitions {
 public:
  ClockPartitions(const Plant& plant, ProcessId self, const Ranking& ranking)
      : ranking_(ranking), self_(self) {
    take_edition(plant);
  }

  void take_edition(const Plant& plant);

  // `port` is the one that it came by, if any.
  void hear(LocalTime now, PlantTime time, const Testimony& testimony, std::optional<PortId> port);

  // Whether one that waited this long to be read would pass for news with clocks that have forgotten it. No
  // frame that it speaks of can still play, and it has been repeated if it still holds.
  bool is_stale(Nanos waited) const { return waited > memory_ - kTestimonyPeriod; }

  // Sends on what is new, and again what a neighbour may have lost. Says whether any was new.
  bool relay(LocalTime now, std::span<Neighbour> neighbours);

  // Closes testimonies that are no longer repeated, and forgets those that no frame can still need.
  void expire(LocalTime now, PlantTime time);

  // How long confirmation from beside that clock takes to come here, by the slower plane.
  Nanos way_from(ProcessId clock) const { return clock < ways_.size() ? ways_[clock] : 0ns; }

  bool empty() const { return records_.empty(); }

  // Whether another clock says that one of its links is silent.
  bool hears_of_silence() const;

  // The smallest slip whose testimony is open, or only just closed.
  std::optional<Nanos> least_open(LocalTime now) const;

  // Whether slips cut that clock off from most of the plant's at any time from `start` to `end`.
  bool astray(ProcessId clock, PlantTime start, PlantTime end) const;

  // Whether links that have stepped after `since` lead from that clock's part to parts that hold most of the
  // plant's clocks.
  bool has_stepped(ProcessId clock, PlantTime since, PlantTime time) const;

  // Whether silent links cut that clock off from the plant's middle in that frame, and the last of them fell
  // silent no more than `lately` before it. Not if the loss of one router or link would do that.
  bool fell_silent_around(ProcessId clock, PlantTime start, PlantTime end, Nanos lately) const;

  // Whether a slip from before `end` was first heard of after `since`.
  bool heard_lately(LocalTime since, PlantTime end) const;

  // The smallest that was, from any time.
  std::optional<Nanos> least_slip_heard(LocalTime since) const;

  // Like heard_lately(), but on a link by which that clock's media may come here.
  bool heard_lately_from(ProcessId clock, LocalTime since, PlantTime end) const;

 private:
  struct Record {
    Testimony testimony;
    LocalTime heard;
    PlantTime until = PlantTime::max();
    std::optional<PortId> port;
    std::uint64_t once_blind = 0;  // ports, until `cleared` at the latest
    PlantTime cleared;
    bool unsent = true;

    bool is_news(LocalTime since, PlantTime end) const {
      return testimony.slipped != 0 && heard - testimony.age > since && testimony.from <= end;
    }
    bool names(ProcessId witness, PortId blind) const {
      return testimony.witness == witness && (testimony.blind >> blind & 1) != 0;
    }
    bool shows_step() const { return testimony.stepped && until == PlantTime::max(); }
    bool covers(PlantTime start, PlantTime end) const { return testimony.from <= end && start <= until; }
  };

  bool may_repeat(LocalTime now, const Record& record) const;
  template <class Counts>
  std::optional<Nanos> least_slip(Counts counts) const;
  void find_strays(PlantTime start, PlantTime end) const;

  const Ranking& ranking_;
  ProcessId self_;
  const Plant* plant_ = nullptr;
  std::vector<Nanos> ways_;               // by process, at a node with destinations
  std::array<std::vector<int>, 2> hops_;  // likewise, in each plane
  Nanos memory_{0};
  std::vector<Record> records_;  // by witness and episode

  // Every wake-up asks, and hundreds of links can fall silent at once.
  bool any_unsent_ = false;
  bool any_slipped_ = false;

  // The frame last asked about, and by process whether it was then astray.
  mutable std::optional<std::pair<PlantTime, PlantTime>> asked_;
  mutable std::vector<bool> strays_;
  mutable std::vector<bool> stepped_;
};

}  // namespace fabric::clock
