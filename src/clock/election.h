// Elects the leader, and turns the leader's time into announced slews at the root.
#pragma once

#include <optional>

#include "clock/advert.h"
#include "clock/ranking.h"

namespace fabric::clock {

class Election {
 public:
  Election(const Plant& plant, ProcessId self, const Ranking& ranking, const Assumptions& assumed);

  void take_edition(const Assumptions& assumed);
  void set_rank(std::uint8_t priority, bool insist);

  // Plant time began as this clock's own, so it has no need to insist.
  void on_founded(LocalTime now);

  // This clock's oscillator has stepped, or cannot be shown not to have.
  void forget_own_time() { own_time_.reset(); }

  void hear(const Bid& bid, BaseTime now);
  void update(LocalTime now, const Timescale& timescale, bool on_host);
  const Bid& leader() const { return leader_; }

  // For the root: the next step toward the leader's time, if one is due.
  std::optional<Slew> next_slew(const Timescale& timescale, BaseTime now) const;

 private:
  bool beats(const Bid& a, const Bid& b) const;
  bool fresh(const Bid& bid, BaseTime now) const { return abs(now - bid.at) < timeout_; }
  void steer(LocalTime now, const Timescale& timescale);

  const Ranking& ranking_;
  std::uint32_t self_;  // its number, as bids give it
  Nanos timeout_;
  std::uint8_t priority_;
  bool insist_ = false;

  Bid leader_;
  LocalTime leading_since_;
  bool leading_ = false;
  std::optional<Estimate<PlantTime>> own_time_;  // what this clock, as leader, holds the plant to
};

}  // namespace fabric::clock
