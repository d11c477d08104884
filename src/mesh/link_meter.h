// What a process measures for the plant's plans: how long its links are, and how far its clock leans.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "plant/paths.h"

namespace fabric {

// Anything more is told as this. No link offset is as long.
inline constexpr Nanos kLongestMeasured = 4s;

// Turns noisy samples into a figure that seldom changes, since every process plans again when one does.
// Delays only add, so it follows the least sample of each window. A clock's step spoils two windows at most,
// and a burst soon passes, so it moves only as far as three in a row agree.
class SettledFigure {
 public:
  void add(LocalTime now, Nanos value, Nanos window, Nanos tilt = 0ns);
  std::optional<Nanos> value() const { return value_; }
  std::optional<Nanos> least() const { return least_value_; }

  // How far the samples' tilt has moved along with the figure, since that was least. What it does by itself
  // is an oscillator's drift or step.
  Nanos tilt() const { return tilt_; }

 private:
  struct Sample {
    Nanos value{0};
    Nanos tilt{0};

    auto operator<=>(const Sample&) const = default;
  };

  void settle_on(const Sample& sample);

  std::optional<Nanos> value_;
  std::optional<Nanos> least_value_;
  Nanos tilt_{0};
  Nanos last_tilt_{0};             // of the latest window that agreed with the figure
  std::array<Sample, 3> least_{};  // of the latest windows, the open one first
  std::size_t windows_ = 0;
  LocalTime opened_;
};

class LinkMeter {
 public:
  LinkMeter(const Plant& plant, ProcessId self) : self_(self) { take_edition(plant); }

  void take_edition(const Plant& plant);

  // As in clock::Exchange.
  void note_round_trip(LocalTime now, PortId port, Nanos round_trip, Nanos tilt, Nanos seeming_tilt = 0ns);
  void note_lean(LocalTime now, Lean lean);

  // As in Port. A round trip cannot tell the two ways apart, so each is given half.
  std::optional<Nanos> deviation(PortId port) const { return links_[port].deviation.value(); }
  std::optional<Nanos> spared(PortId port) const;  // as in Measurements, of the way in
  std::optional<Lean> lean() const;

  // The least that its deviation has been. That much is the link's own length, and no queue.
  std::optional<Nanos> least_deviation(PortId port) const { return links_[port].deviation.least(); }

 private:
  struct Metered {
    Nanos stated{0};  // its round trip
    SettledFigure deviation;
    SettledFigure seeming_tilt;
  };

  ProcessId self_;
  bool captures_ = false;
  bool outputs_ = false;
  std::vector<Metered> links_;  // by port
  SettledFigure captures_late_;
  SettledFigure outputs_early_;
};

}  // namespace fabric
