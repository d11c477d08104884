// The two ends of a hurried route: the destination that cannot wait for slots, and the source that sends for
// it after each frame ends.
#pragma once

#include <map>
#include <set>

#include "mesh/hurries.h"
#include "node/core/capture.h"
#include "plant/schedule.h"

namespace fabric {

// At a source node.
class FrameEnds {
 public:
  FrameEnds(const Plant& plant, const Clock& clock, const Capture& capture)
      : plant_(&plant), clock_(clock), capture_(capture) {}

  void take_edition(const Plant& plant);

  // With no `ports`, it is for a destination of this node.
  void on_hurry(LocalTime now, PortMask ports, FlowId flow, const wire::Hurry& hurry);

  // Whether some hurried flow should be captured now, and not at the wake-up at `anyway`.
  bool due(LocalTime now, LocalTime anyway) const;

  // After any capture. Hurries the ports whose appointments that has kept.
  void send(LocalTime now, Slots& slots);
  LocalTime next(LocalTime now) const;
  bool any() const { return !orders_.empty(); }

 private:
  struct Order {
    FlowId flow = 0;
    Rate rate;
    PortMask ports = 0;
    Nanos closes_after{0};  // each frame's end
    bool confirms = false;
    Packing packing;
    LocalTime asked_at;
    FrameNumber frame;  // the first that it has not been kept for
    PlantTime closes;
    PlantTime ready;  // when there is next something to send for that

    // When it closes, the cue must say that it is owed, or other orders' media would wait for it at the
    // routers.
    PlantTime wakes(PlantTime time) const {
      return closes <= time ? ready : is_eager() ? std::min(ready, closes) : closes;
    }

    // Confirmation of its clock is tried for at once, to leave time for a second exchange if noise spoiled
    // the first.
    bool is_eager() const {
      return confirms && packing.format().essence == Essence::audio && closes_after < 3 * kLinksChecked;
    }
  };

  void move_to(Order& order, FrameNumber frame) const;
  void start(Order& order, PlantTime time) const;
  void advance(Order& order, PlantTime time) const;
  PlantTime to_confirm(const Order& order) const;
  PlantTime next_packet(const Order& order, PlantTime after) const;

  const Plant* plant_;
  const Clock& clock_;
  const Capture& capture_;
  std::vector<Order> orders_;
  PlantTime next_ = PlantTime::max();
  std::vector<Rate> asks_after_;   // as their frames end it wakes, so that its clock asks its parents at once
  std::optional<PortMask> fresh_;  // ports that are to be sent all that there is
};

// At a destination's node.
class TightRoutes {
 public:
  TightRoutes(const Plant& plant, ProcessId self, const Paths& paths, Hurries& hurries, FrameEnds& own);

  void take_edition(const Plant& plant);
  void hold(DestinationId destination, FlowId flow);
  void release(DestinationId destination, FlowId flow);
  std::span<const FlowId> flows_of(DestinationId destination) const;  // one for each hold

  // Hurries what needs it. Returns when to restate that.
  LocalTime poll(LocalTime now, PlantTime time);

  // Is told how long after a frame's end a destination's flows should all have come, each by its sooner
  // plane.
  std::function<void(DestinationId, Nanos)> on_timing;

 private:
  struct Held {
    std::vector<FlowId> flows;
    std::vector<wire::Hurry> hurries;
    std::size_t links = 0;         // a hash of those that the hurries pass
    bool hangs_on_strain = false;  // whether one of its flows is hurried
  };

  bool is_worth_hurrying(const Destination& destination, FlowId flow, bool confirms,
                         const std::vector<Port>& path, Held& held) const;
  void judge(DestinationId id, const Destination& destination, Held& held) const;
  void judge_at(PlantTime time, DestinationId id, Held& held);
  void ask(LocalTime now, const wire::Hurry& hurry);

  const Plant* plant_;
  ProcessId self_;
  const Paths& paths_;
  Hurries& hurries_;
  FrameEnds& own_;
  std::map<DestinationId, Held> held_;
  std::set<std::pair<PlantTime, DestinationId>> growing_;  // link offsets, by when each will have settled
  std::vector<DestinationId> changed_;
  std::uint64_t paths_version_ = 0;
  std::vector<Strain> strains_;  // as last judged by
  std::vector<wire::Hurry> to_repeat_;
  LocalTime asked_at_;
  LocalTime restated_at_;
};

}  // namespace fabric
