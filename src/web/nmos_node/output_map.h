// An audio output channel by channel, as IS-08 shows it, and the route that gives it.
#pragma once

#include <bitset>

#include "plant/plant.h"

namespace fabric::nmos_node {

// One channel of a whole flow, or silence.
struct InputChannel {
  FlowId flow = kNoFlow;
  unsigned index = 0;

  bool operator==(const InputChannel&) const = default;
};

using OutputMap = std::vector<InputChannel>;  // by the output's channel
using ChannelSet = std::bitset<kMaxChannels>;

// A level with `into` is no output, but a part of another's.
inline bool is_output(const Level& level) { return level.format.essence == Essence::audio && !level.into; }
std::size_t output_of(const Destination& destination, std::size_t level);

struct AudioOutput {
  const Plant& plant;
  const Destination& destination;
  std::size_t level = 0;

  OutputMap map_of(std::span<const FlowId> route) const;

  // The take that turns `route` into `wanted` with the fewest levels changed, if any does. It also sets each
  // level that decides a `named` channel, so those come out right whatever else is taken first.
  std::optional<Route> take_for(const Route& route, const OutputMap& wanted, ChannelSet named) const;
};

}  // namespace fabric::nmos_node
