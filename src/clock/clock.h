// One process's view of plant time: PTP on every port, the election, and the error bound.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "clock/stamp.h"
#include "io/counters.h"
#include "io/io.h"

namespace fabric {

// For status and the console. Until `locked`, nothing else is set.
struct ClockState {
  bool locked = false;
  ProcessId leader = 0;            // whose time and rate the plant keeps
  ProcessId root = 0;              // from which the bounds count
  std::vector<ProcessId> parents;  // the one that is followed, then the one that checks it
  Nanos bound{0};
  bool holdover = false;   // the root is not heard
  bool confirmed = false;  // recent exchanges show that the oscillator has not stepped
  double slew_ppm = 0;     // the change of rate that is announced and has not begun
};

class Clock {
 public:
  Clock(const Plant& plant, ProcessId self, Io& io, LocalTime now);
  ~Clock();

  void on_message(LocalTime now, PortId port, Bytes message, LocalTime arrived);
  void on_sent(PortId port, std::uint32_t token, LocalTime left);

  // With `insist`, this clock as leader moves the plant to its own time and rate, by an announced slew.
  void set_rank(LocalTime now, std::uint8_t priority, bool insist);

  // Called at every wake-up, which is at least once a tick. The clock asks for no wake-ups of its own.
  void poll(LocalTime now);

  // Whether plant time is known. Once true it stays true, and the bound tells how good the time is.
  bool locked() const;

  // These go back only if the oscillator does, or to undo a fault of more than 10 ms.
  PlantTime plant_time(LocalTime local) const;
  LocalTime local_time(PlantTime time) const;

  // From the root's time. It is 4 s where nothing is known, as after a step.
  Nanos bound(LocalTime now) const;

  // For the packets sent now.
  ClockStamp stamp(LocalTime now) const;

  ClockState state(LocalTime now) const;
  void count(const CounterSink& sink) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace fabric
