// The one path function, for routers, nodes and the registry.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "plant/plant.h"
#include "plant/strain.h"
#include "plant/way_figures.h"

namespace fabric {

// A node that is unsure of the time captures by the earliest that it may be, and outputs by the latest. Both
// come out of its routes' link offsets.
struct Lean {
  Nanos captures_late{0};
  Nanos outputs_early{0};

  auto operator<=>(const Lean&) const = default;
};

// What the running plant measures. It changes no path, only how long each takes.
struct Measurements {
  std::vector<WayFigures> ways;  // by Paths::way_in
  std::vector<Lean> leans;       // by process
};

// A flow takes a path with the fewest hops over media links that are up in its plane, and only routers
// carry it onward. Among equal paths its id decides, so that all its receivers share one tree, and the two
// planes choose differently. A flow with `via` passes that router wherever a path without a loop does.
// Answers are cached, so one thread only.
class Paths {
 public:
  static constexpr std::uint16_t kUnreachable = 0xFFFF;
  using Hops = std::vector<std::uint16_t>;  // by process

  explicit Paths(const Plant& plant);  // every link starts up, unless it is removed

  // Moves on to a later edition, and changes no path: an added link starts down, and a removed one stays as
  // it was until it is set down.
  void take_edition(const Plant& plant);

  bool link_up(LinkId link) const { return up_[link]; }
  void set_link_up(LinkId link, bool up);

  // Such a link drops full-size packets, so it is down. But control crosses it in packets of kLeastMtu.
  bool is_narrow(LinkId link) const { return narrow_.contains(link); }
  void set_narrow(LinkId link, bool narrow);

  // A drained router keeps its links, for clocks and control, but no path passes through it.
  void set_drained(ProcessId process, bool drained);
  bool carries_media(LinkId link) const;   // it is up, and no router at either end is drained
  bool is_for_control(LinkId link) const;  // no flow ever crosses it

  // By process. Among equal paths, flows keep off routers that fall behind, if those are few.
  void set_strains(std::vector<Strain> strains);
  Strain strain(ProcessId process) const {
    return process < strains_.size() ? strains_[process] : Strain::none;
  }
  const std::vector<Strain>& strains() const { return strains_; }
  const std::vector<ProcessId>& crowded() const { return crowded_; }       // those that are full, or worse
  Strain worst_strain(ProcessId at, const std::vector<Port>& path) const;  // either end counts

  void set_figures(std::size_t way, const WayFigures& figures);
  void set_lean(ProcessId node, Lean lean);
  void set_measurements(const Measurements& all);  // which may be of an earlier edition, or a later one
  const Measurements& measurements() const { return measured_; }
  const WayFigures& figures_in(const Port& port) const { return measured_.ways[way_in(port)]; }
  const WayFigures& figures_out(const Port& port) const { return measured_.ways[way_in(port) ^ 1U]; }
  Nanos deviation(LinkId link) const;  // as in Port
  Lean lean(ProcessId process) const { return measured_.leans[process]; }

  // A link's two directions are numbered side by side, that from its `a` first.
  std::size_t way_in(const Port& port) const {
    return 2 * std::size_t{port.link} + (port.peer == plant_->links[port.link].a ? 0 : 1);
  }

  // The port with its link as measured, for messages: neither way is ever shorter than the file states.
  Port measured(const Port& port) const;

  // The same for media that `at` receives by it, timed by the clocks at its ends as they lean.
  Port inlet(ProcessId at, const Port& port) const;

  // Grows whenever a flow's path or timing may have changed, and every process then goes over all its flows.
  // So it leaves out replicas and links for control alone: losing a replica must cost the media nothing.
  std::uint64_t version() const { return version_; }
  std::uint64_t control_version() const { return version_ + control_changes_; }  // which counts those too
  std::uint64_t shape_version() const { return version_ - timing_changes_; }     // which leaves out timing

  ProcessId origin(FlowId flow) const { return origins_[whole_flow(flow)].node; }

  // The port of `at` that leads toward the flow's node. None at that node, or with no path.
  std::optional<PortId> upstream(ProcessId at, FlowId flow, Plane plane) const;

  // Whether a port of `at` is as short a way to the flow as upstream() is.
  bool is_a_way_to(ProcessId at, PortId port, FlowId flow, Plane plane) const;

  // The inlets that a join passes on its way from `at` to the flow's node. Empty where upstream() is none.
  std::vector<Port> path(ProcessId at, FlowId flow, Plane plane) const;

  // No flow leaves this region by a tie line and comes back, nor passes through it to a third.
  bool may_pass(ProcessId from, ProcessId to) const { return remote_[to] <= remote_[from]; }

  // Every process's distance from `node`. Valid until a link changes.
  const Hops& hops_to(ProcessId node, Plane plane) const;

  // Whether a port of `at` is on one of the shortest paths that `hops` describes.
  bool leads_closer(ProcessId at, const Port& port, Plane plane, const Hops& hops) const;

  // To each process, the most that `cost` sums to over any of the shortest paths from `node`. It is asked
  // about the inlet by which each hop receives. Nothing where there is no path.
  std::vector<std::optional<Nanos>> slowest_from(ProcessId node, Plane plane,
                                                 const std::function<Nanos(const Port&)>& cost) const;

 private:
  // What is known of the way to one node in one plane.
  struct Toward {
    Hops hops;
    std::vector<std::uint8_t> only_port;  // by process, where there is no choice to make
  };

  // Kept apart from Flow, so that a look-up touches little memory.
  struct Origin {
    ProcessId node : 31;
    bool via : 1;
  };

  void note_timing(bool is_for_control);
  Toward& toward(ProcessId node, Plane plane) const;
  bool usable(LinkId link, Plane plane) const { return usable_[link].has(plane); }
  Hops search(ProcessId origin, Plane plane, const std::vector<ProcessId>& avoided) const;
  std::optional<PortId> descend(ProcessId at, FlowId flow, Plane plane, const Hops& hops) const;
  const Hops& hops_to_via(FlowId flow, Plane plane) const;
  bool heads_for_via(ProcessId at, FlowId flow, Plane plane) const;

  const Plant* plant_ = nullptr;
  std::vector<bool> up_;
  std::set<LinkId> narrow_;
  std::vector<PlaneSet> usable_;        // by link
  std::vector<std::uint8_t> forwards_;  // by process
  std::vector<std::uint8_t> remote_;    // likewise
  Measurements measured_;
  std::vector<Strain> strains_;
  std::vector<ProcessId> crowded_;
  std::vector<ProcessId> shunned_;
  std::uint64_t version_ = 0;
  std::uint64_t control_changes_ = 0;
  std::uint64_t timing_changes_ = 0;
  std::vector<Origin> origins_;                               // by flow
  mutable std::vector<Toward> toward_;                        // by node and plane
  mutable std::unordered_map<std::uint64_t, Hops> via_hops_;  // by flow and plane
};

}  // namespace fabric
