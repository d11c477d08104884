#include "registry/admission/reach.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "clock/expected_leans.h"
#include "plant/change.h"
#include "plant/channel_map.h"
#include "plant/describe.h"
#include "plant/readiness.h"
#include "plant/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kMostPlacesNamed = 6;
constexpr std::size_t kMostWarnings = 20;

// The flows that taking the whole source would give it. Empty if the formats differ.
Route whole_take(const Plant& plant, SourceId source, const Destination& destination) {
  Route route;
  for (const Level& level : destination.levels) {
    const FlowId flow = flow_on_level(plant, source, level.name);
    if (flow == kNoFlow) continue;
    if (!can_play(plant, flow, level)) return {};
    route.push_back(flow);
  }
  return route;
}

// Groups the rows that are present. Only those of one node are compared.
template <class Table>
std::vector<std::vector<std::uint32_t>> group_alike(const Table& table, const auto& alike) {
  std::vector<std::vector<std::uint32_t>> groups;
  std::map<ProcessId, std::vector<std::size_t>> groups_of_node;
  for (const std::uint32_t id : present(table)) {
    std::vector<std::size_t>& known = groups_of_node[table[id].node];
    auto group =
        std::ranges::find_if(known, [&](std::size_t at) { return alike(table[groups[at][0]], table[id]); });
    if (group == known.end()) {
      group = known.insert(group, groups.size());
      groups.emplace_back();
    }
    groups[*group].push_back(id);
  }
  return groups;
}

bool take_alike(const Destination& a, const Destination& b) {
  const auto same = [](const Level& x, const Level& y) {
    return x.name == y.name && x.format == y.format && x.pick == y.pick;
  };
  return a.rate == b.rate &&
         (a.levels.data() == b.levels.data() || std::ranges::equal(a.levels, b.levels, same));
}

// Sources of a kind differ only in which of several equal paths their flows take. So most kinds are settled
// at once, by the slowest or the fastest of those.
class ReachSurvey {
 public:
  explicit ReachSurvey(const Plant& plant)
      : plant_(plant),
        paths_(clock::paths_with_expected_leans(plant)),
        hop_times_(4 * plant.processes.size()) {
    kinds_ = group_alike(plant.sources, [&](const Source& a, const Source& b) {
      return std::ranges::equal(a.flows, b.flows, [&](FlowId x, FlowId y) {
        return &plant.flows[x] == &plant.flows[y] || plant.flows[x] == plant.flows[y];
      });
    });
  }

  const Paths& paths() const { return paths_; }

  const std::vector<std::vector<SourceId>>& kinds() const { return kinds_; }

  // `only` says which kinds to look at, if not all.
  ShortReach of(std::vector<DestinationId> destinations, const std::vector<bool>* only = nullptr) {
    const Destination& destination = plant_.destinations[destinations.front()];
    ShortReach reach{std::move(destinations)};
    for (const auto& [sources, route] : kinds_that_fit(destination)) {
      if (only != nullptr && !(*only)[sources - kinds_.data()]) continue;
      reach.fitting += sources->size();
      const std::optional<Readiness> at_worst = on_paths(Pick::slowest, destination, route);
      if (at_worst && !at_worst->late.red && !at_worst->late.blue) continue;
      if (at_worst && on_paths(Pick::fastest, destination, route).value_or(Readiness{}).unmet) {
        reach.beyond.insert(reach.beyond.end(), sources->begin(), sources->end());
        continue;
      }
      for (const SourceId source : *sources) examine(destination, source, reach);
    }
    std::ranges::sort(reach.beyond);
    return reach;
  }

 private:
  enum class Pick : std::uint8_t { slowest, fastest };
  using Fitting = std::vector<std::pair<const std::vector<SourceId>*, Route>>;  // with the first one's flows

  const Fitting& kinds_that_fit(const Destination& destination) {
    for (const auto& [model, known] : fitting_) {
      if (take_alike(*model, destination)) return known;
    }
    Fitting& found = fitting_.emplace_back(&destination, Fitting{}).second;
    for (const std::vector<SourceId>& kind : kinds_) {
      if (Route route = whole_take(plant_, kind.front(), destination); !route.empty())
        found.emplace_back(&kind, std::move(route));
    }
    return found;
  }

  // Nothing if a flow has no path, or a way of its own.
  std::optional<Readiness> on_paths(Pick pick, const Destination& destination, const Route& route) {
    flows_.clear();
    for (const FlowId flow : route) {
      Transits& ways = flows_.emplace_back(Transits{flow});
      for (const Plane plane : kPlanes) {
        const std::optional<Nanos> hops = hop_times(pick, flow, plane)[destination.node];
        if (hops && destination.planes.has(plane))
          ways.in_plane[static_cast<int>(plane)] = live_transit(plant_, flow, {}) + abs(*hops);
      }
      const bool leans_at_home =
          paths_.origin(flow) == destination.node && paths_.lean(destination.node) != Lean{};
      if (!ways.fastest() || !plant_.flows[flow].via.empty() || leans_at_home) return std::nullopt;
    }
    return readiness(plant_, destination, flows_);
  }

  // The fastest path is the slowest when every time is negated.
  const std::vector<std::optional<Nanos>>& hop_times(Pick pick, FlowId flow, Plane plane) {
    const ProcessId origin = plant_.flows[flow].node;
    auto& known = hop_times_[4 * origin + 2 * static_cast<unsigned>(pick) + static_cast<unsigned>(plane)];
    if (!known.empty()) return known;
    return known = paths_.slowest_from(origin, plane, [&](const Port& port) {
      const Nanos time = live_transit(plant_, flow, {&port, 1}) - live_transit(plant_, flow, {});
      return pick == Pick::slowest ? time : -time;
    });
  }

  void examine(const Destination& destination, SourceId source, ShortReach& reach) const {
    std::vector<Transits> flows;
    for (const FlowId flow : whole_take(plant_, source, destination))
      flows.push_back(transits(plant_, paths_, destination, flow));
    const Readiness found = readiness(plant_, destination, flows);
    if (found.unmet || std::ranges::any_of(flows, [](const Transits& each) { return !each.fastest(); })) {
      reach.beyond.push_back(source);
    } else if (found.late.red || found.late.blue) {
      reach.one_plane.push_back(source);
    }
  }

  const Plant& plant_;
  Paths paths_;
  std::vector<std::vector<SourceId>> kinds_;
  std::vector<std::pair<const Destination*, Fitting>> fitting_;
  std::vector<std::vector<std::optional<Nanos>>>
      hop_times_;                // by origin, pick and plane, and then by process
  std::vector<Transits> flows_;  // within on_paths()
};

// A node's site, or its own name if it has none.
const std::string& site_of(const Plant& plant, ProcessId node) {
  const Process& process = plant.processes[node];
  return process.site.empty() ? process.name : process.site;
}

std::string list_places(const std::set<std::string_view>& places) {
  const std::size_t named = std::min(places.size(), kMostPlacesNamed);
  return fmt::format("\"{}\"{}", fmt::join(places.begin(), std::next(places.begin(), named), "\", \""),
                     places.size() > named ? fmt::format(" and {} more", places.size() - named) : "");
}

std::string describe_reach(const Plant& plant, const Paths& paths, const ShortReach& reach,
                           std::size_t alike) {
  const Destination& first = plant.destinations[reach.destinations.front()];
  std::set<std::string_view> places;
  for (const SourceId source : present(plant.sources)) {
    if (!std::ranges::binary_search(reach.beyond, source) && !whole_take(plant, source, first).empty())
      places.insert(site_of(plant, plant.sources[source].node));
  }
  return fmt::format("\"{}\"{} can play {} of the {} sources that fit, in {}; for example, {}", first.name,
                     alike > 1 ? fmt::format(" and {} like it", alike - 1) : "",
                     reach.fitting - reach.beyond.size(), reach.fitting, list_places(places),
                     why_beyond(plant, paths, reach.destinations.front(), reach.beyond.front()));
}

std::vector<std::vector<DestinationId>> destinations_alike(const Plant& plant) {
  return group_alike(plant.destinations, [](const Destination& a, const Destination& b) {
    return a.link_offset == b.link_offset && a.planes == b.planes && take_alike(a, b);
  });
}

// Of the pairs that an edition could have parted: those that it adds, and those whose way or timing it
// alters.
std::vector<ShortReach> find_new_short_reaches(const Plant& running, const Plant& next) {
  Footprint changed = footprint(running, next);
  ReachSurvey survey(next);
  const Paths before = clock::paths_with_expected_leans(running);
  for (ProcessId id = 0; id < running.processes.size(); ++id)
    changed.relinked[id] = changed.relinked[id] || before.lean(id) != survey.paths().lean(id);
  const auto is_changed = [&](SourceId source) {
    return std::ranges::any_of(next.sources[source].flows, [&](FlowId flow) {
      return changed.flows[flow] || changed.relinked[next.flows[flow].node];
    });
  };
  std::vector<bool> kinds;
  for (const std::vector<SourceId>& kind : survey.kinds())
    kinds.push_back(std::ranges::any_of(kind, is_changed));
  std::vector<ShortReach> reaches;
  for (std::vector<DestinationId>& group : destinations_alike(next)) {
    const DestinationId first = group.front();
    const bool is_new = changed.has_trunks || changed.relinked[next.destinations[first].node] ||
                        first >= running.destinations.size() ||
                        next.destinations[first].link_offset != running.destinations[first].link_offset;
    ShortReach reach = survey.of(std::move(group), is_new ? nullptr : &kinds);
    if (!reach.beyond.empty()) reaches.push_back(std::move(reach));
  }
  return reaches;
}

}  // namespace

std::string why_beyond(const Plant& plant, const Paths& paths, DestinationId id, SourceId source) {
  const Destination& destination = plant.destinations[id];
  const auto unmet = readiness(plant, paths, destination, whole_take(plant, source, destination)).unmet;
  return unmet
             ? describe_late(plant, *unmet, destination)
             : fmt::format("no path carries \"{}\" to \"{}\"", plant.sources[source].name, destination.name);
}

std::vector<ShortReach> find_short_reaches(const Plant& plant) {
  ReachSurvey survey(plant);
  std::vector<ShortReach> reaches;
  for (std::vector<DestinationId>& group : destinations_alike(plant)) {
    ShortReach reach = survey.of(std::move(group));
    if (!reach.beyond.empty() || !reach.one_plane.empty()) reaches.push_back(std::move(reach));
  }
  return reaches;
}

std::vector<std::string> describe_reaches(const Plant& plant, const std::vector<ShortReach>& reaches) {
  std::map<std::tuple<Nanos, std::size_t, std::vector<SourceId>>, std::size_t> lines;
  std::vector<std::pair<const ShortReach*, std::size_t>> sets;  // the first of each, and its destinations
  for (const ShortReach& reach : reaches) {
    if (reach.beyond.empty() || reach.beyond.size() == reach.fitting) continue;
    const Nanos offset = plant.destinations[reach.destinations.front()].link_offset;
    const auto [line, added] = lines.try_emplace({offset, reach.fitting, reach.beyond}, sets.size());
    if (added) sets.emplace_back(&reach, 0);
    sets[line->second].second += reach.destinations.size();
  }
  const Paths paths = clock::paths_with_expected_leans(plant);
  std::vector<std::string> described;
  described.reserve(sets.size());
  for (const auto& [reach, alike] : sets) described.push_back(describe_reach(plant, paths, *reach, alike));
  return described;
}

std::vector<std::string> warn_of_reach(const Plant& running, const Plant& next) {
  std::optional<ReachSurvey> before;
  struct Gap {
    std::set<SourceId> sources;
    std::set<DestinationId> destinations;
    std::pair<DestinationId, SourceId> example;
  };
  std::map<std::pair<std::string_view, std::string_view>, Gap> gaps;
  for (const ShortReach& reach : find_new_short_reaches(running, next)) {
    // Added destinations come last. They are no news where one like them was as short before.
    const DestinationId first = reach.destinations.front();
    if (!before) before.emplace(running);
    const ShortReach was = first < running.destinations.size() ? before->of({first}) : ShortReach{};
    for (const SourceId source : reach.beyond) {
      if (std::ranges::binary_search(was.beyond, source)) continue;
      Gap& gap =
          gaps[{site_of(next, next.sources[source].node), site_of(next, next.destinations[first].node)}];
      if (gap.sources.empty()) gap.example = {first, source};
      gap.sources.insert(source);
      if (!gap.destinations.contains(first))
        gap.destinations.insert(reach.destinations.begin(), reach.destinations.end());
    }
  }

  const Paths paths = clock::paths_with_expected_leans(next);
  const auto plural = [](const auto& set) { return set.size() == 1 ? "" : "s"; };
  std::vector<std::string> warnings;
  for (const auto& [places, gap] : gaps) {
    if (warnings.size() == kMostWarnings) {
      warnings.push_back(fmt::format("so are {} more pairs of sites; `fabric check` lists every reach",
                                     gaps.size() - kMostWarnings));
      break;
    }
    warnings.push_back(fmt::format(
        "\"{}\" has {} source{} out of reach of {} destination{} in \"{}\"; for example, {}", places.first,
        gap.sources.size(), plural(gap.sources), gap.destinations.size(), plural(gap.destinations),
        places.second, why_beyond(next, paths, gap.example.first, gap.example.second)));
  }
  return warnings;
}

}  // namespace fabric
