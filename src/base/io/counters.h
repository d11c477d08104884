// Named counts, for metrics. Every dropped packet has one.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace fabric {

// A part reports its counts by calling this once for each, with a name such as "packets_late".
using CounterSink = std::function<void(std::string_view name, std::uint64_t count)>;

// Likewise for a count that it keeps for each flow or destination. The name must be a literal.
using EachCounterSink = std::function<void(std::string_view name, std::uint32_t id, std::uint64_t count)>;

}  // namespace fabric
