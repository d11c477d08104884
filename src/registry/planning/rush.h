// How fast small salvos are coming. Every replica applies the same entries, so all judge it alike.
#pragma once

#include <cmath>

#include "control/steady.h"

namespace fabric::registry {

inline constexpr std::size_t kSmallSalvo = 24;  // routes, at most
constexpr bool is_small(std::size_t routes) { return routes <= kSmallSalvo; }

// A head start saves a small salvo a few milliseconds, and costs several messages for each of its routes. In
// a rush it is the first work to be shed. The leader stops counting on head starts before any replica stops
// sending them.
class Rush {
 public:
  void note(SteadyTime now, std::size_t routes) {
    if (!is_small(routes)) return;
    recent_ = recent(now) + static_cast<double>(routes);
    noted_ = now;
    if (recent_ > kFloodRoutes * 3 / 4) near_flood_until_ = now + 2 * kEbb;
    if (recent_ > kFloodRoutes) flood_until_ = now + kEbb;
  }

  bool is_near(SteadyTime now) const { return is_near_flood(now) || recent(now) > kMostRoutes * 3 / 4; }
  bool is_on(SteadyTime now) const { return is_flood(now) || recent(now) > kMostRoutes; }

  // By then exact admission and a push for each entry would take a third of the leader's thread. Small salvos
  // are then checked roughly, their pushes gather, and big ones lose their head starts too.
  bool is_near_flood(SteadyTime now) const { return now < near_flood_until_; }
  bool is_flood(SteadyTime now) const { return now < flood_until_; }

  // Nor do they then get hints, which costs each about half a frame.
  bool is_deluge(SteadyTime now) const { return recent(now) > 3 * kFloodRoutes; }

 private:
  static constexpr double kFloodRoutes = 1600;
  static constexpr Nanos kEbb = 1s;  // a stall of the log must not end a flood, just as its requests pile up

  // By then head starts take about a tenth of a replica's thread, whatever the plant.
  static constexpr double kMostRoutes = 400;
  static constexpr std::chrono::duration<double> kMemory = 100ms;

  double recent(SteadyTime now) const { return recent_ * std::exp(-((now - noted_) / kMemory)); }

  double recent_ = 0;
  SteadyTime noted_;
  SteadyTime near_flood_until_ = SteadyTime::min();
  SteadyTime flood_until_ = SteadyTime::min();
};

}  // namespace fabric::registry
