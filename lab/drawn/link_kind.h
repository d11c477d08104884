// How a drawn plant's long links come by their delay, and what its file says of that.
#pragma once

#include <fmt/format.h>

#include "host/faults/dice.h"

namespace fabric::lab {

enum class LinkKind : std::uint8_t {
  unstated,  // real, and left for the plant to measure
  stated,    // real, with a `latency` to match
  injected,  // the product is told that it is the same both ways
};

// With dice of its own, so that the rest of a seed's draws do not depend on it.
inline LinkKind draw_link_kind(std::uint64_t seed) {
  constexpr std::uint64_t kLinkDice = 31;
  const double draw = Dice(seed, kLinkDice).fraction();
  return draw < 0.6 ? LinkKind::unstated : draw < 0.8 ? LinkKind::stated : LinkKind::injected;
}

// The keys of a link that takes `delay` each way.
inline std::string delay_keys(LinkKind kind, std::string_view delay, std::string_view between = ", ") {
  if (kind == LinkKind::injected) return fmt::format(R"(delay = "{}")", delay);
  if (kind == LinkKind::unstated) return fmt::format(R"(hidden_delay = "{}")", delay);
  return fmt::format(R"(hidden_delay = "{0}"{1}latency = "{0}")", delay, between);
}

inline std::string delay_keys(LinkKind kind, Nanos delay) {
  return delay_keys(kind, fmt::format("{}us", delay / 1us));
}

}  // namespace fabric::lab
