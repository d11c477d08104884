#include "registry/admission/check_plant.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>

#include "clock/expected_leans.h"
#include "plant/describe.h"
#include "plant/fallbacks.h"
#include "plant/in_step.h"
#include "registry/admission/admission.h"
#include "registry/admission/reach.h"

namespace fabric {
namespace {

constexpr std::size_t kSampledFlows = 16;
constexpr std::size_t kMaxFindingsOfAKind = 100;

class Checker {
 public:
  explicit Checker(const Plant& plant) : plant_(plant), paths_(clock::paths_with_expected_leans(plant)) {}

  std::vector<Finding> run() && {
    for (const std::string& objection : plant_.edition.objections)
      findings_.push_back({Kind::real_link, objection});
    check_replicas();
    // Each takes tenths of a second on a large plant. They find different kinds, and so need no common
    // causes.
    auto first_routes = std::async(std::launch::async, [&plant = plant_] {
      Checker checker(plant);
      checker.check_first_routes();
      return std::move(checker.findings_);
    });
    check_all_paths();
    check_reaches();
    check_lip_sync();
    std::ranges::move(first_routes.get(), std::back_inserter(findings_));
    std::ranges::stable_sort(findings_, {}, &Finding::kind);
    return std::move(findings_);
  }

 private:
  using Kind = Finding::Kind;

  // Whether a finding about `cause` is still wanted.
  bool fresh(Kind kind, std::uint64_t cause) {
    std::set<std::uint64_t>& causes = causes_[kind];
    return causes.size() < kMaxFindingsOfAKind && causes.insert(cause).second;
  }

  const std::string& name(ProcessId process) const { return plant_.processes[process].name; }

  void check_replicas() {
    if (plant_.replicas.size() == 1) {
      findings_.push_back(
          {Kind::single_point, fmt::format("\"{}\" is the only replica", name(plant_.replicas[0]))});
    }
    std::map<std::string, int> by_site;
    for (const ProcessId id : plant_.replicas) {
      const std::string& site = plant_.processes[id].site;
      if (plant_.replicas.size() == 5 && !site.empty() && ++by_site[site] == 3)
        findings_.push_back(
            {Kind::single_point, fmt::format("the site \"{}\" has most of the five replicas", site)});
    }
    std::vector<bool> reached(plant_.processes.size());
    for (std::vector<ProcessId> open{plant_.replicas[0]}; !open.empty();) {
      const ProcessId at = open.back();
      open.pop_back();
      if (reached[at] || plant_.processes[at].remote) continue;
      reached[at] = true;
      if (at != plant_.replicas[0] && plant_.processes[at].role != Role::router) continue;
      for (const Port& port : plant_.processes[at].ports) open.push_back(port.peer);
    }
    for (const ProcessId id : present(plant_.processes)) {
      if (reached[id] || !fresh(Kind::cut_off, id)) continue;
      findings_.push_back(
          {Kind::cut_off, fmt::format("no links lead from \"{}\" to \"{}\"; only routers pass messages on",
                                      name(id), name(plant_.replicas[0]))});
    }
  }

  // Routes that all fit do so in any order, and in that of their flows each tree is fetched from memory only
  // once. If some do not, it is the later ones in the file that are to be blamed.
  void check_first_routes() {
    std::vector<std::pair<FlowId, DestinationId>> order;
    for (const Destination& destination : plant_.destinations)
      order.emplace_back(destination.first_route.empty() ? kNoFlow : destination.first_route.front(),
                         order.size());
    const auto as_in_file = order;
    std::ranges::sort(order);
    check_first_routes(order);
    if (findings_.empty()) return;
    findings_.clear();
    causes_.clear();
    check_first_routes(as_in_file);
  }

  void check_first_routes(std::span<const std::pair<FlowId, DestinationId>> order) {
    Admission admission(plant_, paths_);
    for (const auto& [first_flow, id] : order) {
      const Route& route = plant_.destinations[id].first_route;
      const std::string refusal = admission.check(id, route).refusal;
      if (!refusal.empty() && fresh(Kind::first_route, id))
        findings_.push_back({Kind::first_route, "first route: " + refusal});
      for (const FlowId flow : route) admission.reserve(id, flow, Use::playing);
    }
    for (const auto& [first_flow, id] : order) {
      for (const Route& route : plant_.destinations[id].fallbacks) {
        const std::string refusal = admission.check(id, route).refusal;
        if (!refusal.empty() && fresh(Kind::first_route, id))
          findings_.push_back({Kind::first_route, fmt::format("the fallback \"{}\": {}",
                                                              fallback_name(plant_, route), refusal)});
        for (const FlowId flow : route) admission.reserve(id, flow, Use::playing);
      }
    }
  }

  void check_reaches() {
    const std::vector<ShortReach> reaches = find_short_reaches(plant_);
    for (std::string& line : describe_reaches(plant_, reaches))
      findings_.push_back({Kind::reach, std::move(line)});
    std::map<Nanos, std::pair<const ShortReach*, std::size_t>> on_one_plane;
    for (const ShortReach& reach : reaches) {
      const DestinationId id = reach.destinations.front();
      const Destination& destination = plant_.destinations[id];
      if (reach.beyond.size() == reach.fitting && fresh(Kind::link_offset, id)) {
        findings_.push_back(
            {Kind::link_offset, fmt::format("\"{}\" can play no source that fits it: {}", destination.name,
                                            why_beyond(plant_, paths_, id, reach.beyond.front()))});
      }
      if (!reach.one_plane.empty()) {
        auto& [example, count] = on_one_plane.try_emplace(destination.link_offset, &reach, 0).first->second;
        count += reach.destinations.size();
      }
    }
    for (const auto& [offset, found] : on_one_plane) {
      const auto& [example, count] = found;
      findings_.push_back(
          {Kind::single_point,
           fmt::format("some sources are in time on one plane only for {} of the destinations with a link "
                       "offset of {}, such as \"{}\" for \"{}\"",
                       count, describe_ms(offset), plant_.sources[example->one_plane.front()].name,
                       plant_.destinations[example->destinations.front()].name)});
    }
  }

  std::vector<FlowId> sample_flows(const Process& node) const {
    std::vector<FlowId> sample;
    std::map<std::vector<ProcessId>, std::size_t> taken;
    for (const FlowId flow : node.flows) {
      if (taken[plant_.flows[flow].via]++ < kSampledFlows) sample.push_back(flow);
    }
    return sample;
  }

  // If so, a red path and a blue one can share no link or router, and need not be followed to see.
  bool are_planes_apart() const {
    return std::ranges::all_of(plant_.processes, [&](const Process& process) {
      PlaneSet carried{false, false};
      for (const Port& port : process.ports) {
        const Link& link = plant_.links[port.link];
        if (!link.media) continue;
        if (link.planes.red && link.planes.blue) return false;
        carried = {carried.red || link.planes.red, carried.blue || link.planes.blue};
      }
      return process.role != Role::router || !carried.red || !carried.blue;
    });
  }

  void check_all_paths() {
    const bool apart = are_planes_apart();
    std::map<ProcessId, std::vector<FlowId>> flows;
    for (ProcessId id = 0; id < plant_.processes.size(); ++id) {
      if (!plant_.processes[id].flows.empty()) flows[id] = sample_flows(plant_.processes[id]);
    }
    const auto has_two_ways = [&](ProcessId origin, const Destination& destination) {
      return std::ranges::all_of(kPlanes, [&](Plane plane) {
        return destination.planes.has(plane) &&
               paths_.hops_to(origin, plane)[destination.node] != Paths::kUnreachable;
      });
    };
    for (const Process& node : plant_.processes) {
      for (const Destination* destination : sample_destinations(node)) {
        for (const auto& [origin, sample] : flows) {
          if (apart && has_two_ways(origin, *destination)) continue;
          for (const FlowId flow : sample) check_paths(*destination, flow);
        }
      }
    }
  }

  // One for each choice of planes.
  std::vector<const Destination*> sample_destinations(const Process& node) const {
    std::vector<const Destination*> sample(4);
    for (const DestinationId id : node.destinations) {
      const Destination& destination = plant_.destinations[id];
      const Destination*& first = sample[destination.planes.red * 2 + destination.planes.blue];
      if (first == nullptr) first = &destination;
    }
    std::erase(sample, nullptr);
    return sample;
  }

  // A plant file cannot say what its senders will give, so these are notes.
  void check_lip_sync() {
    for (const Source& source : plant_.sources) {
      for (const FlowId flow : source.flows) {
        const Flow& spec = plant_.flows[flow];
        if (!floats(spec) || spec.sync_by_arrival || spec.format.essence == Essence::video) continue;
        const FlowId first = source.flows.front();
        const bool paired =
            plant_.is_open_spare(flow) || (flow != first && are_placed_together(plant_, first, flow));
        if (!fresh(Kind::lip_sync, paired ? 1 : 0)) continue;
        findings_.push_back(
            {Kind::lip_sync, fmt::format("a foreign stream such as {} is muted beside a picture unless the "
                                         "two are shown to be in step: {}",
                                         describe_flow(plant_, flow), lip_sync_remedy(paired))});
      }
    }
  }

  void check_paths(const Destination& destination, FlowId flow) {
    const ProcessId origin = plant_.flows[flow].node;
    if (origin == destination.node) return;
    const std::uint64_t pair = std::uint64_t{origin} << 32 | destination.node;
    std::vector<std::vector<Port>> paths;
    for (const Plane plane : kPlanes) {
      std::vector<Port> path = paths_.path(destination.node, flow, plane);
      if (destination.planes.has(plane) && !path.empty()) paths.push_back(std::move(path));
    }
    if (!paths.empty()) return check_shared(destination, flow, paths.front(), paths.back());
    if (fresh(Kind::no_path, pair)) {
      findings_.push_back({Kind::no_path, fmt::format("no path leads from \"{}\" to \"{}\"", name(origin),
                                                      destination.name)});
    }
  }

  void check_shared(const Destination& destination, FlowId flow, const std::vector<Port>& one,
                    const std::vector<Port>& other) {
    const auto report = [&](const std::string& what) {
      findings_.push_back(
          {Kind::single_point, fmt::format("losing {} interrupts routes such as {} to \"{}\"", what,
                                           describe_flow(plant_, flow), destination.name)});
    };
    for (const Port& port : one) {
      const bool router = plant_.processes[port.peer].role == Role::router;
      if (router && std::ranges::count(other, port.peer, &Port::peer) > 0 &&
          fresh(Kind::single_point, port.peer)) {
        report(fmt::format("router \"{}\"", name(port.peer)));
      }
      if (std::ranges::count(other, port.link, &Port::link) > 0 &&
          fresh(Kind::single_point, plant_.processes.size() + port.link)) {
        const Link& link = plant_.links[port.link];
        report(fmt::format("the link between \"{}\" and \"{}\"", name(link.a), name(link.b)));
      }
    }
  }

  const Plant& plant_;
  Paths paths_;
  std::map<Kind, std::set<std::uint64_t>> causes_;
  std::vector<Finding> findings_;
};

}  // namespace

std::vector<Finding> check_plant(const Plant& plant) { return Checker(plant).run(); }

}  // namespace fabric
