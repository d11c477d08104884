// The testimonies that a clock has heard, and which clocks they show to have parted.
#pragma once

#include <span>
#include <vector>

#include "clock/neighbour.h"
#include "clock/testimony.h"

namespace fabric::clock {

// Clocks that step together still agree with each other, so only the links around them can tell. Two clocks
// are in step if some path between them has no link that slipped, and none that could not have shown it.
class Rifts {
 public:
  Rifts(const Plant& plant, ProcessId self, const Ranking& ranking) : ranking_(ranking), self_(self) {
    take_plant(plant);
  }

  void take_edition(const Plant& plant, PlantTime time);

  // `port` is the one that it came by, if any.
  void hear(LocalTime now, PlantTime time, const Testimony& testimony, std::optional<PortId> port);

  // Sends on what is new, and says whether there was any.
  bool relay(std::span<Neighbour> neighbours);

  // Closes testimonies that are no longer repeated, and forgets those that no frame can still need.
  void expire(LocalTime now, PlantTime time);

  // How long word from beside that clock takes to come here, by the slower plane.
  Nanos way_from(ProcessId clock) const { return clock < ways_.size() ? ways_[clock] : 0ns; }

  bool empty() const { return records_.empty(); }
  bool any_open(LocalTime now) const;  // or only just closed

  // Whether the two may have been out of step at any time from `start` to `end`.
  bool parted(ProcessId a, ProcessId b, PlantTime start, PlantTime end) const;

  // Whether a slip from before `end` was first heard of after `since`: on any link, or on one of that
  // clock's.
  bool heard_lately(LocalTime since, PlantTime end, std::optional<ProcessId> clock = {}) const;

 private:
  struct Record {
    Testimony testimony;
    LocalTime heard;
    PlantTime until = PlantTime::max();
    std::optional<PortId> port;
    LocalTime slip_heard;
    std::uint64_t once_blind = 0;  // ports, until `cleared` at the latest
    PlantTime cleared;
    bool unsent = true;

    bool covers(PlantTime start, PlantTime end) const { return testimony.from <= end && start <= until; }
  };

  void take_plant(const Plant& plant);
  void find_parts(PlantTime start, PlantTime end) const;
  void join_parts(const std::vector<bool>& broken, const std::vector<bool>& missing) const;

  const Ranking& ranking_;
  ProcessId self_;
  const Plant* plant_ = nullptr;
  std::vector<Nanos> ways_;  // by process, at a node with destinations
  Nanos memory_{0};
  std::vector<Record> records_;

  // A link that has just been added has measured nothing, and so joins no parts.
  std::size_t known_links_ = 0;
  std::size_t settled_links_ = 0;
  PlantTime added_until_ = PlantTime::min();

  // The frame last asked about, and for each process the part of the plant that it was then in step with.
  mutable std::optional<std::pair<PlantTime, PlantTime>> asked_;
  mutable std::vector<ProcessId> parts_;
};

}  // namespace fabric::clock
