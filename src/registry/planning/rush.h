// How fast small salvos are coming. Every replica applies the same entries, so all judge it alike.
#pragma once

#include <cmath>

#include "control/steady.h"

namespace fabric::registry {

// A head start saves a small salvo a few milliseconds, and costs several messages for each of its routes. In
// a rush it is the first work to be shed. The leader stops counting on head starts before any replica stops
// sending them.
class Rush {
 public:
  void note(SteadyTime now, std::size_t routes) {
    recent_ = recent(now) + static_cast<double>(routes);
    noted_ = now;
  }

  bool is_near(SteadyTime now) const { return recent(now) > kMostRoutes * 3 / 4; }
  bool is_on(SteadyTime now) const { return recent(now) > kMostRoutes; }

 private:
  // By then head starts take about a tenth of a replica's thread, whatever the plant.
  static constexpr double kMostRoutes = 400;
  static constexpr std::chrono::duration<double> kMemory = 100ms;

  double recent(SteadyTime now) const { return recent_ * std::exp(-((now - noted_) / kMemory)); }

  double recent_ = 0;
  SteadyTime noted_;
};

}  // namespace fabric::registry
