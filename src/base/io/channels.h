// Which channels of a flow a route takes. They ride in the bits of its FlowId that no flow's number needs, so
// whatever stores, compares, locks or undoes a route keeps its channel map too.
//
//   bits:  1  6                6     19
//          0  63 minus first   last  flow
//
// Whatever fetches media, or books room for it, asks for the whole flow.
#pragma once

#include <algorithm>
#include <optional>

#include "base/io/ids.h"

namespace fabric {

// Counted from 0. It may run backward, which swaps a pair.
struct ChannelRange {
  std::uint8_t first = 0;
  std::uint8_t last = 0;

  constexpr unsigned highest() const { return std::max(first, last); }
  constexpr unsigned count() const { return highest() - std::min(first, last) + 1; }

  // The one for a level's `channel`. A single one fills the level.
  constexpr unsigned at(unsigned channel) const {
    return first == last ? first : first < last ? first + channel : first - channel;
  }

  constexpr bool operator==(const ChannelRange&) const = default;
};

// kNoFlow, and the other values that are no flow, have the top bit, and stay as they are.
constexpr FlowId whole_flow(FlowId routed) { return routed >> 31U != 0 ? routed : routed % kMaxFlows; }

constexpr std::optional<ChannelRange> channels_of(FlowId routed) {
  if (routed == whole_flow(routed)) return std::nullopt;
  const unsigned code = routed / kMaxFlows;
  return ChannelRange{static_cast<std::uint8_t>(63 - code / 64), static_cast<std::uint8_t>(code % 64)};
}

// All 64 backward cannot be named: its code stands for none.
constexpr FlowId with_channels(FlowId flow, std::optional<ChannelRange> channels) {
  if (!channels || flow >> 31U != 0) return whole_flow(flow);
  return whole_flow(flow) + ((63U - channels->first) * 64 + channels->last) * FlowId{kMaxFlows};
}
static_assert(kMaxFlows * 64 * 64 == 1U << 31U);

template <class Flows>
Flows whole_flows(Flows route) {
  for (FlowId& flow : route) flow = whole_flow(flow);
  return route;
}

// Whether a route takes any channels of that flow.
bool uses_flow(const auto& route, FlowId flow) {
  return std::ranges::find(route, whole_flow(flow), whole_flow) != std::ranges::end(route);
}

// A table by flow, in which a route's flow finds its row whichever channels it takes.
template <class Table>
struct ByFlow : Table {
  using Table::Table;
  ByFlow() = default;
  ByFlow(Table table) : Table(std::move(table)) {}

  decltype(auto) operator[](FlowId flow) { return Table::operator[](whole_flow(flow)); }
  decltype(auto) operator[](FlowId flow) const { return Table::operator[](whole_flow(flow)); }
};

}  // namespace fabric
