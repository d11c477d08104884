#include "lab/sim/weather.h"

#include <cmath>

namespace fabric::lab {
namespace {

constexpr double kPerShortest = 1.0 / kShortestStall.count();

double per(Nanos length) { return 1 / static_cast<double>(length.count()); }

}  // namespace

// The density falls with the square of the length, so the length's inverse is uniform.
Nanos Stalls::draw_length(Dice& dice) const {
  return Nanos{std::llround(1 / std::lerp(kPerShortest, per(longest), dice.fraction()))};
}

Nanos Stalls::draw_gap(Dice& dice) const {
  const double mean_length = std::log(kPerShortest / per(longest)) / (kPerShortest - per(longest));
  return Nanos{std::llround(-std::log(1 - dice.fraction()) * mean_length * (1 - share) / share)};
}

std::vector<std::vector<ProcessId>> stalled_sets(const Weather& weather) {
  if (std::get<Stalls>(weather.trouble).together) return {weather.targets};
  std::vector<std::vector<ProcessId>> sets;
  sets.reserve(weather.targets.size());
  for (const ProcessId id : weather.targets) sets.push_back({id});
  return sets;
}

}  // namespace fabric::lab
