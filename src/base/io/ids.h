// Positions in the plant's tables. Every process derives the same ones from the same plant file.
#pragma once

#include <cstddef>
#include <cstdint>

namespace fabric {

using ProcessId = std::uint32_t;
using LinkId = std::uint32_t;
using SourceId = std::uint32_t;
using FlowId = std::uint32_t;
using DestinationId = std::uint32_t;
using PortId = std::uint32_t;  // an index into one process's ports

inline constexpr FlowId kNoFlow = ~FlowId{0};

inline constexpr std::size_t kMaxProcesses = 4096;
inline constexpr std::size_t kMaxPorts = 64;  // a router keeps a flow's subscribers in one word

using PortMask = std::uint64_t;
constexpr PortMask port_bit(PortId port) { return PortMask{1} << port; }

inline constexpr std::size_t kMaxFlows = 1 << 19;  // the width of a trunk label
inline constexpr std::size_t kMaxLevels = 18;      // video, 16 audio levels and data

enum class Plane : std::uint8_t { red, blue };
inline constexpr Plane kPlanes[] = {Plane::red, Plane::blue};

struct PlaneSet {
  bool red = true;
  bool blue = true;

  constexpr bool has(Plane plane) const { return plane == Plane::red ? red : blue; }
  constexpr bool operator==(const PlaneSet&) const = default;
};

}  // namespace fabric
