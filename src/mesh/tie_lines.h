// A border router's links to other regions, whose tables are not this one's.
//
// Each end sends by its own ids, as on any link, and the receiver translates. So a flow that fans out to a
// tie line is not copied, and nothing else in the mesh knows of regions. Both ends list the flows that may
// cross (plant/region.h), and each control message says where those lie in its sender's table.
#pragma once

#include "base/wire/trunk.pb.h"
#include "mesh/streams.h"

namespace fabric {

struct TiedRegion;

class TieLines {
 public:
  static constexpr std::size_t kBytes = 20;  // the most that `sign` adds

  TieLines(const Plant& plant, ProcessId self);

  bool has(PortId port) const { return (ports_ & port_bit(port)) != 0; }

  void sign(PortId port, wire::TrunkMessage& message) const;

  // Whether the two ends agree on what may cross. Nothing else here is for a port that has not.
  bool hear(PortId port, const wire::TrunkMessage& message);

  // These drop whatever may not cross. `joined` is what the neighbour has joined here so far.
  void translate(PortId port, wire::TrunkMessage& message, Bytes joined) const;
  void relabel(PortId port, Datagrams datagrams);  // in place

 private:
  static constexpr StreamId kNoStream = (1U << (32 - wire::kStreamShift)) - 1;

  struct Line {
    const TiedRegion* region = nullptr;
    std::vector<FlowId> imports;  // by their ids there; kNoFlow for the others
    std::uint32_t far_flows = 0;
    FlowId far_first_import = 0;
  };

  // From the neighbour's id for a stream.
  StreamId imported(const Line& line, StreamId far) const;
  StreamId exported(const Line& line, StreamId far) const;
  void translate_joined(const Line& line, wire::Hello& hello, Bytes joined) const;

  std::shared_ptr<const Region> region_;
  Streams streams_;
  PortMask ports_ = 0;
  std::vector<Line> lines_;  // by port
  std::vector<Run> runs_;
};

}  // namespace fabric
