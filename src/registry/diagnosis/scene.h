// How the plant stood at one moment, and what that does to a flow on its way to one destination.
#pragma once

#include "base/media/input_trouble.h"
#include "plant/readiness.h"
#include "registry/diagnosis/why.h"

namespace fabric::diagnosis {

constexpr std::string_view name_of(Plane plane) { return plane == Plane::red ? "red" : "blue"; }

class Scene {
 public:
  Scene(const Plant& plant, const registry::Annals& annals, const Destination& destination, PlantTime time);

  bool heard(ProcessId process) const { return heard_[process] != 0; }

  Finding silent(ProcessId node) const;

  // What stops the flow from being sent, or from arriving in time in any plane.
  std::vector<Finding> obstacles(FlowId flow) const;

  InputTrouble input_trouble(FlowId flow) const;

  // For media that went missing although nothing stood in its way.
  Finding losses(FlowId flow) const;
  std::optional<Finding> worst_link(
      FlowId flow) const;  // of those on its paths that are full, lose or jitter

  // For a level that was muted because its clock is not that of another in `route`.
  Finding clocks(FlowId flow, std::span<const FlowId> route, Mark mark) const;

  // Why the flow is not delivered over two separate paths.
  std::vector<Finding> weaknesses(FlowId flow) const;

  // The links that the route would use with every link up, and those that it does use.
  std::set<LinkId> links_of(std::span<const FlowId> route) const;

 private:
  const std::string& name(ProcessId process) const { return plant_.processes[process].name; }
  std::optional<Finding> break_in(FlowId flow, Plane plane) const;
  Finding too_late(const Need& need) const;
  bool is_cut_off(ProcessId process) const;

  const Plant& plant_;
  const Destination& destination_;
  Paths whole_;  // with every link up
  Paths paths_;
  std::vector<std::int64_t> heard_, drained_, bounds_, sent_, inputs_;
};

std::string describe_bound(std::int64_t nanoseconds);
std::string describe_length(const Plant& plant, std::size_t way, Nanos excess);

// The chronicle's events that concern the destination, its route or their paths, in the time around `time`.
std::vector<Happening> happenings(const Plant& plant, const registry::Annals& annals, const Scene& scene,
                                  DestinationId destination, std::span<const FlowId> route, PlantTime time);

}  // namespace fabric::diagnosis
