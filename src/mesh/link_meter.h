// What a process measures for the plant's plans: its links' ways in, and how far its clock leans.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/wire/trunk.pb.h"
#include "mesh/loss_meter.h"
#include "mesh/traffic_meter.h"
#include "plant/paths.h"

namespace fabric {

// Anything more is told as this. No link offset is as long.
inline constexpr Nanos kLongestMeasured = 4s;

// Turns noisy samples into a figure that seldom changes, since every process plans again when one does.
// Delays only add, so it follows the least sample of each window. A clock's step spoils two windows at most,
// and a burst soon passes, so it moves only as far as three in a row agree.
class SettledFigure {
 public:
  void add(LocalTime now, Nanos value, Nanos window);
  std::optional<Nanos> value() const { return value_; }
  std::optional<Nanos> least() const { return least_value_; }
  Nanos rise() const { return value_.value_or(0ns) - least_value_.value_or(0ns); }

 private:
  void settle_on(Nanos sample);

  std::optional<Nanos> value_;
  std::optional<Nanos> least_value_;
  std::array<Nanos, 3> least_{};  // of the latest windows, the open one first
  std::size_t windows_ = 0;
  LocalTime opened_;
};

// The span of the samples in a window, as most recent windows have it. A host's pause, a step or a reroute
// widens only one or two.
class JitterFigure {
 public:
  void add(LocalTime now, Nanos value);
  Nanos value() const { return value_; }

 private:
  Nanos value_{0};
  std::array<Nanos, 7> spans_{};
  std::size_t windows_ = 0;
  Nanos low_{0};
  Nanos high_{0};
  LocalTime opened_;
};

// It sends nothing of its own: the clocks cross every link 25 to 350 times a second anyway.
class LinkMeter {
 public:
  LinkMeter(const Plant& plant, ProcessId self) : self_(self) { take_edition(plant); }

  void take_edition(const Plant& plant);

  void note_exchange(LocalTime now, PortId port, const clock::Exchange& exchange);
  void note_sync(PortId port, const clock::SyncArrival& sync) { links_[port].loss.add(sync); }
  TrafficMeter::Tally& tally(PortId port) { return links_[port].traffic.tally(); }
  void note_course(clock::Bearing own) { course_ = own; }
  void note_lean(LocalTime now, Lean lean);

  void on_hello(LocalTime now, PortId port, const wire::Hello& hello);
  void fill(wire::Hello& hello) const;

  std::optional<WayFigures> way_in(PortId port) const;
  std::optional<Lean> lean() const;

  // The least that its deviation has been. That much is the link's own length, and no queue.
  std::optional<Nanos> least_deviation(PortId port) const { return links_[port].deviation.least(); }

 private:
  struct Metered {
    Nanos stated{0};  // its round trip
    LinkTiming stated_in;
    std::optional<clock::Bearing> course;  // of the far end
    SettledFigure deviation;
    SettledFigure excess;
    JitterFigure jitter;
    LossMeter loss;
    TrafficMeter traffic;
    Nanos sure_deviation{0};  // of the latest exchange in which neither clock was in doubt
    Nanos sure_excess{0};
  };

  Nanos excess_of(Metered& link, const clock::Exchange& exchange, Nanos deviation) const;

  ProcessId self_;
  bool captures_ = false;
  bool outputs_ = false;
  std::vector<Metered> links_;  // by port
  std::optional<clock::Bearing> course_;
  SettledFigure captures_late_;
  SettledFigure outputs_early_;
};

}  // namespace fabric
