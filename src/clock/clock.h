// One process's view of plant time: PTP on every port, the election, and the error bound.
#pragma once

#include "clock/stamp.h"
#include "io/counters.h"
#include "io/io.h"

namespace fabric {

class Clock {
 public:
  Clock(const Plant& plant, ProcessId self, Io& io, LocalTime now);

  void on_message(LocalTime now, PortId port, Bytes message, LocalTime arrived);
  void on_sent(PortId port, std::uint32_t token, LocalTime left);

  // With `insist`, this clock as leader moves the plant to its own time and rate, by an announced slew.
  void set_rank(LocalTime now, std::uint8_t priority, bool insist);

  // Called at every wake-up, which is at least once a tick. The clock asks for no wake-ups of its own.
  void poll(LocalTime now);

  // Whether plant time is known. Once true it stays true, and the bound tells how good the time is.
  bool locked() const;
  PlantTime plant_time(LocalTime local) const;
  LocalTime local_time(PlantTime time) const;
  Nanos bound(LocalTime now) const;

  // For the packets sent now.
  ClockStamp stamp(LocalTime now) const;

  void count(const CounterSink& sink) const;
};

}  // namespace fabric
