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

  // Those ports are asked as `other` asked them: their links are removed, and may still carry media.
  void carry_on(const Asker& other, std::uint64_t ports);
  void close(PortId port);

  // With `hurry`, this clock is waiting to hear that its oscillator has not stepped.
  void ask(LocalTime now, PlantTime time, std::span<Neighbour> neighbours, bool hurry);

  // The ports by which a two-clock route is hurried, so that confirmation of its clocks cannot wait either.
  void set_tight(std::uint64_t ports) { tight_ = (ports & watched_) | brisk_; }

  // At a source, while a hurried picture waits for confirmation of its middle, and not of the frame's end.
  void await_middles(bool on) { awaits_middles_ = on; }

  Nanos until_beat(PlantTime time) const { return beats_.next_after(time) - time; }

  Duty duty() const { return duty_; }
  bool has_brisk_link() const { return brisk_ != 0; }

  // Whether the end or the middle of a frame lies between the two.
  bool is_awaited(PlantTime before, PlantTime time) const;

  // Until the links should next be asked or read, to show a step as soon after a frame's end as they can.
  Nanos until_frame_end(PlantTime time) const;

  // The ports whose links join sources. They are crossed at every beat, so that the shortest blip meets two
  // messages each way, and a late wake-up leaves no gap that could hide one.
  std::uint64_t watched() const { return watched_; }

 private:
  bool due(LocalTime now, LocalTime last, Nanos period) const;
  Nanos since_part_end(PlantTime time, std::int64_t parts) const;  // of any frame, cut in so many
  void ask_parents(LocalTime now, Nanos since_end, std::span<Neighbour> neighbours, bool hurry);
  static bool is_before_end(LocalTime now, Nanos since_end, const Neighbour& neighbour);  // its last Sync
  Nanos outer_period(LocalTime now, const Neighbour& neighbour, bool hurry) const;

  Duty duty_;
  Nanos tick_;
  Grid beats_;
  bool several_sources_;  // with one source node, no route has two clocks
  std::uint64_t watched_ = 0;
  std::uint64_t gated_ = 0;  // of those, where the far end holds media's confirmation back
  std::uint64_t brisk_ = 0;  // of those, which are always tight
  std::uint64_t tight_ = 0;
  bool awaits_middles_ = false;
  std::vector<Rate> rates_;  // where two-clock routes depend on this clock: of all the plant's outputs
  LocalTime asked_;
  LocalTime polled_;
};

}  // namespace fabric::clock
