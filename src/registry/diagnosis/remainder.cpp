#include "registry/diagnosis/remainder.h"

#include <fmt/format.h>

#include "clock/least_bound.h"
#include "clock/stamp.h"
#include "control/timing.h"
#include "plant/in_step.h"

namespace fabric::diagnosis {
namespace {

std::string loss_of(const Destination& destination, const Route& route, const std::string& cause) {
  const bool is_fallback = std::ranges::count(destination.fallbacks, route) != 0;
  return fmt::format("\"{}\" would lose {}: {}", destination.name, is_fallback ? "a fallback" : "its output",
                     cause);
}

// Links that are up may still lose or delay packets, which only the destination's node can tell.
std::string left_on_failing_plane(const Observation& seen, const Route& route, PlaneSet before,
                                  PlaneSet after) {
  if (before != PlaneSet{} || after.red == after.blue || !std::ranges::equal(seen.active, route)) return {};
  if (seen.carriers.has(after.red ? Plane::red : Plane::blue)) return {};
  return fmt::format("it would have only the {} plane, which is losing or delaying its packets",
                     after.red ? "red" : "blue");
}

// Sound that is muted already loses nothing more.
std::optional<std::string> unless_muted(std::optional<std::string> cause, const Remainder& before,
                                        const Remainder& after, DestinationId id, const Route& route) {
  if (!cause || !cause->empty() || !after.mutes(id, route) || before.mutes(id, route)) return cause;
  return "its sound would be muted, since the max_asymmetry of the links that are left cannot prove two "
         "clocks";
}

// The replica that judges may be one that a node is cut off from.
bool is_running(const StatusSnapshot& status, ProcessId id) {
  const auto hears_it = [&](ProcessId replica) {
    const registry::LatestReport& said = status.contents().latest[replica];
    return status.process(replica).alive && replica != status.contents().self &&
           said.edition >= status.plant().edition.number() && !std::ranges::binary_search(said.silent, id);
  };
  const Process& process = status.plant().processes[id];
  return status.process(id).alive || (process.role == Role::node && !process.removed &&
                                      std::ranges::any_of(status.plant().replicas, hears_it));
}

}  // namespace

std::vector<bool> drained(const Plant& plant, const StatusSnapshot& status) {
  std::vector<bool> off(plant.processes.size());
  for (ProcessId id = 0; id < off.size(); ++id)
    off[id] = status.is_drained(id) && plant.processes[id].role != Role::node;
  return off;
}

std::vector<bool> out_of_service(const Plant& plant, const StatusSnapshot& status) {
  std::vector<bool> off = drained(plant, status);
  for (ProcessId id = 0; id < off.size(); ++id) off[id] = off[id] || !is_running(status, id);
  for (const ProcessId id : plant.replicas) off[id] = off[id] || !status.can_store(id);
  return off;
}

Apart apart(const StatusSnapshot& status) {
  Apart pairs;
  for (const ProcessId id : present(status.plant().processes)) {
    if (!status.process(id).alive) continue;
    for (const ProcessId replica : status.contents().latest[id].unanswering)
      pairs.insert(std::minmax(id, replica));
    for (const ProcessId node : status.contents().latest[id].silent) {
      // The node's own word is fresher, if there is any.
      if (node < status.plant().processes.size() && status.age(node) > timing::kContact)
        pairs.insert(std::minmax(id, node));
    }
  }
  return pairs;
}

Remainder::Remainder(const Plant& plant, const Measurements& measured, std::vector<bool> off,
                     std::span<const std::int64_t> links_up, const Apart& apart, std::size_t first_newcomer)
    : plant_(plant), paths_(plant), off_(std::move(off)) {
  off_.resize(plant.processes.size());
  for (LinkId id = 0; id < plant.links.size(); ++id) {
    const bool up = id >= links_up.size() || links_up[id] != 0;
    paths_.set_link_up(id, up && !off_[plant.links[id].a] && !off_[plant.links[id].b]);
  }
  paths_.set_measurements(measured);
  find_quorum(apart, first_newcomer);
}

std::string Remainder::admit(DestinationId destination, const Route& route) {
  const auto lost = [&](ProcessId node) { return !is_in_touch(node); };
  const auto name = [&](ProcessId node) { return plant_.processes[node].name; };
  if (const ProcessId node = plant_.destinations[destination].node; lost(node))
    return off_[node] ? fmt::format("it is an output of \"{}\"", name(node))
                      : fmt::format("its node, \"{}\", would be cut off", name(node));
  for (FlowId flow : route) {
    if (!is_flow(flow) || !lost(plant_.flows[flow].node)) continue;
    return fmt::format(R"(its source "{}" comes from "{}")", plant_.source_of(flow).name,
                       name(plant_.flows[flow].node));
  }
  if (!admission_) admission_.emplace(plant_, paths_);
  std::string refusal = admission_->check(destination, route).refusal;
  for (FlowId flow : route) {
    if (refusal.empty()) admission_->reserve(destination, flow, Use::playing);
  }
  return refusal;
}

PlaneSet Remainder::planes(DestinationId destination, const Route& route) const {
  const PlaneSet late = readiness(plant_, paths_, plant_.destinations[destination], route).late;
  const auto brings = [&](Plane plane) {
    return !late.has(plane) && std::ranges::all_of(route, [&](FlowId flow) {
      return !is_flow(flow) ||
             paths_.hops_to(plant_.flows[flow].node, plane)[plant_.destinations[destination].node] !=
                 Paths::kUnreachable;
    });
  };
  return {brings(Plane::red), brings(Plane::blue)};
}

bool Remainder::mutes(DestinationId destination, const Route& route) const {
  const AlignedFlows aligned = aligned_flows(plant_.destinations[destination], route);
  return has_clocks_too_wide(plant_, {aligned.data(), aligned.size()},
                             plant_.destinations[destination].tolerance, [this](ProcessId node) {
                               if (!ranking_) ranking_.emplace(plant_);
                               const auto [bound, added] = bounds_.try_emplace(node);
                               if (added)
                                 bound->second = clock::least_bound(plant_, paths_, *ranking_, node,
                                                                    std::mem_fn(&Link::max_asymmetry));
                               return bound->second;
                             });
}

void Remainder::find_quorum(const Apart& apart, std::size_t first_newcomer) {
  std::vector<ProcessId> voters = plant_.replicas;
  std::erase_if(voters, [&](ProcessId id) { return id >= first_newcomer; });
  const auto hears = [&](ProcessId a, ProcessId b) { return !apart.contains(std::minmax(a, b)); };
  for (ProcessId leader : voters) {
    if (off_[leader]) continue;
    const std::vector<bool> reached = reach(leader);
    std::vector<ProcessId> quorum = voters;
    std::erase_if(quorum, [&](ProcessId id) { return !reached[id] || !hears(leader, id); });
    if (2 * quorum.size() <= voters.size()) continue;
    in_touch_.resize(reached.size());
    for (ProcessId id = 0; id < reached.size(); ++id)
      in_touch_[id] =
          in_touch_[id] || (reached[id] && std::ranges::any_of(quorum, std::bind_front(hears, id)));
  }
}

std::vector<bool> Remainder::reach(ProcessId from) const {
  std::vector<bool> reached(plant_.processes.size());
  reached[from] = true;
  for (std::vector<ProcessId> queue{from}; !queue.empty();) {
    const ProcessId at = queue.back();
    queue.pop_back();
    for (const Port& port : plant_.processes[at].ports) {
      if (!paths_.link_up(port.link) || reached[port.peer]) continue;
      reached[port.peer] = true;
      if (plant_.processes[port.peer].role == Role::router) queue.push_back(port.peer);
    }
  }
  return reached;
}

Harm judge_routes(const Plant& plant, const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                  const Remainder& after, const Admit& admit, const Remainder& after_mended,
                  const Admit& admit_mended, const Concerns& concerns) {
  const auto mended = std::make_shared<Remainder>(plant, status.contents().measured, drained(plant, status));
  const auto if_mended = [mended, admit_mended, &after_mended](DestinationId id, const Route& route) {
    return mended->admit(id, route).empty()
               ? unless_muted(admit_mended(id, route), *mended, after_mended, id, route)
               : std::nullopt;
  };
  Remainder before(plant, status.contents().measured, out_of_service(plant, status), links_up, apart(status));
  Harm harm;
  std::size_t lost = 0;
  const registry::Timelines& timelines = status.contents().timelines;
  for (DestinationId id = 0; id < timelines.size(); ++id) {
    if (concerns && !concerns(id, *timelines[id])) continue;
    bool loses = false;
    bool weakens = false;
    for (const Route& route : status.possible_routes(id).all()) {
      const bool plays = before.admit(id, route).empty();
      // Every route counts once faults are mended, for then they share the links again.
      const std::optional<std::string> once_mended = if_mended(id, route);
      std::optional<std::string> judged =
          plays ? unless_muted(admit(id, route), before, after, id, route) : once_mended;
      if (judged && judged->empty() && once_mended) judged = once_mended;
      if (!judged) continue;
      const PlaneSet had = before.planes(id, route);
      const PlaneSet left = after.planes(id, route);
      const std::string cause = judged->empty() && plays
                                    ? left_on_failing_plane(status.observation(id), route, had, left)
                                    : *judged;
      if (!cause.empty() && harm.objection.empty())
        harm.objection = loss_of(plant.destinations[id], route, cause);
      loses = loses || !cause.empty();
      weakens = weakens || (had == PlaneSet{} && left != PlaneSet{});
    }
    lost += loses ? 1 : 0;
    harm.unprotected += weakens && !loses ? 1 : 0;
  }
  if (lost > 1) harm.objection += fmt::format("; so would {} more", lost - 1);

  // Routes that have gone since still hold their capacity. That may refuse a route, but must not excuse one.
  const auto empty = std::make_shared<Remainder>(plant, status.contents().measured,
                                                 out_of_service(plant, status), links_up, apart(status));
  harm.judge_later = [&plant, &after, &status, empty, admit, if_mended, concerns](DestinationId id,
                                                                                  const Timeline& timeline) {
    if (concerns && !concerns(id, timeline)) return std::string();
    const std::vector<Route> judged = status.possible_routes(id).all();
    for (const Route& route : status.possible_routes(id, timeline).all()) {
      if (std::ranges::count(judged, route) != 0) continue;
      const auto cause = empty->admit(id, route).empty()
                             ? unless_muted(admit(id, route), *empty, after, id, route)
                             : if_mended(id, route);
      if (cause && !cause->empty()) return loss_of(plant.destinations[id], route, *cause);
    }
    return std::string();
  };
  return harm;
}

}  // namespace fabric::diagnosis
