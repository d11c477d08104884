// The two ends of a hurried route: the destination that cannot wait for slots, and the source that sends for
// it as each frame ends.
#pragma once

#include <map>

#include "mesh/hurries.h"
#include "node/core/capture.h"

namespace fabric {

// At a source node.
class FrameEnds {
 public:
  FrameEnds(const Plant& plant, const Clock& clock, const Capture& capture)
      : plant_(&plant), clock_(clock), capture_(capture) {}

  void take_edition(const Plant& plant);

  // With no `ports`, it is for a destination of this node.
  void on_hurry(LocalTime now, PortMask ports, FlowId flow, const wire::Hurry& hurry);

  // Whether some hurried flow should be captured now. Once it has been, take() gives the ports to send on.
  bool due(LocalTime now) const;
  PortMask take(LocalTime now);
  LocalTime next(LocalTime now) const;

 private:
  struct Order {
    FlowId flow = 0;
    Rate rate;
    PortMask ports = 0;
    Packing packing;
    LocalTime asked_at;
    std::optional<LocalTime> confirm_asked_at;
    PlantTime due;
    std::optional<PlantTime> to_confirm;  // the frame has gone, and word of the clock through this has not
    FrameNumber frame;
  };

  PlantTime last_packet(const Order& order, FrameNumber frame) const;
  void advance(Order& order, LocalTime now, PlantTime time) const;

  const Plant* plant_;
  const Clock& clock_;
  const Capture& capture_;
  std::vector<Order> orders_;
  PlantTime next_ = PlantTime::max();
};

// At a destination's node.
class TightRoutes {
 public:
  TightRoutes(const Plant& plant, ProcessId self, const Paths& paths, Hurries& hurries, FrameEnds& own);

  void take_edition(const Plant& plant);
  void hold(DestinationId destination, FlowId flow);
  void release(DestinationId destination, FlowId flow);

  // Hurries what needs it. Returns when to restate that.
  LocalTime poll(LocalTime now);

 private:
  struct Held {
    std::vector<FlowId> flows;
    std::vector<wire::Hurry> hurries;
  };

  void judge(DestinationId id, Held& held) const;
  void ask(LocalTime now, Held& held, bool fresh);

  const Plant* plant_;
  ProcessId self_;
  const Paths& paths_;
  Hurries& hurries_;
  FrameEnds& own_;
  std::map<DestinationId, Held> held_;
  std::vector<DestinationId> changed_;
  std::uint64_t paths_version_ = 0;
  std::vector<DestinationId> to_repeat_;
  LocalTime asked_at_;
  LocalTime restated_at_;
};

}  // namespace fabric
