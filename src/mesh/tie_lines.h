// A border router's links to other regions, whose tables are not this one's.
//
// Each end sends by its own ids, as on any link, and the receiver translates. So a flow that fans out to a
// tie line is not copied, and nothing else in the mesh knows of regions. Each end's manifest gives its ids
// for the flows that may cross, by keys that both work out from their files. What only one end knows does not
// cross, so each region takes up a new file by itself. A manifest also says which of its region's links and
// flows are out.
#pragma once

#include "mesh/manifest.h"
#include "mesh/streams.h"
#include "plant/region.h"

namespace fabric {

class Paths;

class TieLines {
 public:
  static constexpr std::size_t kBytes = 40;  // the most that `sign` adds

  // `life` differs at each start, since ids may.
  TieLines(const Plant& plant, ProcessId self, std::uint64_t life);
  void take_edition(const Plant& plant);

  bool has(PortId port) const { return (ports_ & port_bit(port)) != 0; }
  bool any() const { return ports_ != 0; }

  void sign(PortId port, wire::TrunkMessage& message) const;

  // Takes in what the message says of the line, and drops whatever may not cross. `joined` is what the
  // neighbour has joined here so far.
  void translate(LocalTime now, PortId port, wire::TrunkMessage& message, Bytes joined);
  void relabel(PortId port, Datagrams datagrams);  // in place

  // What the manifests are to say of this region. `absent` is sorted.
  void follow(const Paths& paths);
  void set_absent(std::vector<FlowId> absent);

  // Fills in the next part of the manifest that is due. False if none is.
  bool tell(PortId port, wire::TrunkMessage& message, std::size_t bytes);

  // What the neighbours say of their regions, by ids here, sorted. As of the last `follow`.
  const std::vector<LinkId>& far_links_down() const { return far_links_down_; }
  const std::vector<FlowId>& absent_imports() const { return absent_imports_; }

 private:
  static constexpr StreamId kNoStream = (1U << (32 - wire::kStreamShift)) - 1;

  enum class Kind : std::uint8_t { link, exported, imported };

  // Of one life of the neighbour.
  struct Far {
    std::uint64_t life = 0;
    std::uint32_t first_flows = 0;
    ManifestCopy manifest = {};
    std::vector<FlowId> imports = {};  // by their ids there; kNoFlow for the others
    std::vector<FlowId> exports = {};  // likewise
    std::vector<FlowId> ids = {};      // there, by place in this end's manifest, or kNoFlow
    std::vector<LinkId> links_down = {};
    std::vector<FlowId> absent = {};
  };

  struct Line {
    std::uint16_t region = 0;
    LinkId link = 0;
    Manifest manifest = {};
    std::vector<Kind> kinds = {};  // by place in that
    std::vector<Crossing> far_links = {};
    Far far = {};
    std::uint64_t former_life = 0;
  };

  void list(Line& line) const;
  void match(Line& line);
  bool hear(LocalTime now, Line& line, const wire::TrunkMessage& message);
  void note_absent(Line& line) const;
  void gather_news(const Paths& paths);

  // From the neighbour's id for a stream.
  StreamId own_stream(const Line& line, const std::vector<FlowId>& flows, StreamId far) const;
  void translate_joined(const Line& line, wire::Hello& hello, Bytes joined) const;

  const Plant* plant_;
  ProcessId self_;
  std::uint64_t life_;
  Streams streams_;
  PortMask ports_ = 0;
  std::vector<Line> lines_;  // by port
  std::vector<FlowId> absent_;
  std::optional<std::uint64_t> followed_;  // the paths' version; nothing if a neighbour has had news since
  std::vector<LinkId> far_links_down_;
  std::vector<FlowId> absent_imports_;
  std::vector<Run> runs_;
};

}  // namespace fabric
