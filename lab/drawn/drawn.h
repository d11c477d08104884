// A plant and a day's traffic, drawn from a seed. docs/drills.md says what varies, and how widely.
#pragma once

#include <string>

#include "lab/workload/workload.h"

namespace fabric::lab {

// Larkspur's sources, destinations and route changes are multiplied by the scale.
inline constexpr double kSmallestScale = 0.005;
inline constexpr double kLargestScale = 10;

// The text of a plant file.
std::string draw_plant(std::uint64_t seed, double scale);

WorkloadSpec draw_traffic(std::uint64_t seed, double scale);

}  // namespace fabric::lab
