// Rough costs in CPU seconds, from profiles of Larkspur.
#pragma once

namespace fabric::cpu_cost {

inline constexpr double kPerBit = 0.045e-9;  // sent or received on a trunk
inline constexpr double kPerTick = 40e-6;
inline constexpr double kPerBitCaptured = 0.15e-9;
inline constexpr double kPerBitPlayed = 0.1e-9;

}  // namespace fabric::cpu_cost
