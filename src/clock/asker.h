// Decides when to start an exchange on each link.
#pragma once

#include <span>
#include <vector>

#include "clock/neighbour.h"
#include "plant/timetable.h"

namespace fabric::clock {

class Asker {
 public:
  Asker(const Plant& plant, ProcessId self, const Ranking& ranking, const Assumptions& assumed);

  // With `hurry`, this clock is waiting to hear that its oscillator has not stepped.
  void ask(LocalTime now, PlantTime time, std::span<Neighbour> neighbours, bool hurry);

  // The ports by which a two-clock route is hurried, so that word of its clocks cannot wait either.
  void set_tight(std::uint64_t ports) { tight_ = ports & watched_; }

  Duty duty() const { return duty_; }

  // Whether a source's stamps wait for an exchange: its first since the end or the middle of a frame.
  bool is_awaited(PlantTime before, PlantTime time) const;

  // Until the links should next be asked or read, to show a step as soon after a frame's end as they can.
  Nanos until_frame_end(PlantTime time) const;

  // The ports whose links join sources.
  std::uint64_t watched() const { return watched_; }

 private:
  bool due(LocalTime now, LocalTime last, Nanos period) const;
  Nanos since_part_end(PlantTime time, std::int64_t parts) const;  // of any frame, cut in so many
  bool due_on_inner_link(LocalTime now, PlantTime time, LocalTime last) const;
  void ask_next_parent(LocalTime now, std::span<Neighbour> neighbours);

  Duty duty_;
  Nanos tick_;
  Grid beats_;
  std::uint64_t watched_ = 0;
  std::uint64_t tight_ = 0;
  std::vector<Rate> rates_;  // where two-clock routes depend on this clock: of all the plant's outputs
  LocalTime asked_;
};

}  // namespace fabric::clock
