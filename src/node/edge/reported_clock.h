// What one stream's sender reports say of its clock, and whether they agree with each other.
#pragma once

#include <array>
#include <optional>

#include "base/time/instant.h"

namespace fabric::edge {

inline constexpr Nanos kReportTolerance = 3ms;  // reports are good to about a millisecond

class ReportedClock {
 public:
  // `origin` is the stream's first timestamp on the sender's wall clock.
  bool agrees(PlantTime arrived, Nanos origin) const {
    const auto with = [&](const std::optional<Said>& said) {
      const Nanos drift = said ? abs(arrived - said->arrived) / 1000 : 0ns;
      return said && abs(origin - said->origin) <= kReportTolerance + drift;
    };
    return with(said_[0]) || with(said_[1]);
  }
  void add(PlantTime arrived, Nanos origin) {
    dissents_ = !said_[0] || agrees(arrived, origin) ? 0 : dissents_ + 1;
    said_ = {Said{arrived, origin}, said_[0]};
  }

  // The same reports, for a stream that now counts from that much later.
  ReportedClock from(Nanos later) const {
    ReportedClock moved = *this;
    for (std::optional<Said>& said : moved.said_) {
      if (said) said->origin += later;
    }
    return moved;
  }

  // One wild report, or a step of the wall clock, gives two answers. Three show that the sender has none.
  bool erratic() const { return dissents_ >= 2; }

  std::optional<Nanos> origin() const {
    return said_[0] && !erratic() ? std::optional(said_[0]->origin) : std::nullopt;
  }
  bool reported_after(PlantTime time) const { return said_[0] && said_[0]->arrived > time; }
  PlantTime last_arrival() const { return said_[0].value_or(Said{}).arrived; }

 private:
  struct Said {
    PlantTime arrived;
    Nanos origin{0};
  };

  std::array<std::optional<Said>, 2> said_;  // the latest first
  std::int64_t dissents_ = 0;
};

}  // namespace fabric::edge
