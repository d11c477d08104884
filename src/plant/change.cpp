#include "plant/change.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "plant/panels.h"
#include "plant/region_change.h"
#include "plant/renumber.h"
#include "plant/timetable.h"

namespace fabric {
namespace {

using Ids = Numbering::Ids;

// Most things follow the one that they followed before, which spares the look-up.
template <class Table, class Same>
void number(Ids& ids, const Table& table, const NameIds& known, const std::string& name, Same same) {
  std::uint32_t id = ids.of.empty() ? 0 : ids.of.back() + 1;
  if (id >= table.size() || table[id].removed || table[id].name != name) {
    const NameIds::Entry* found = known.find(name);
    id = found != known.end() ? found->second : table.size();
  }
  ids.of.push_back(id < table.size() && same(id) ? id : ids.rows++);
}

// What a node cannot change in place, but for the levels. The fields are all named here, so that a new one
// cannot be overlooked.
auto fixed_fields(const Destination& destination) {
  const auto& [name, label, node, rate, link_offset, planes, removed, levels, first_route, pruned_of_several,
               stated_offset, offset_changes, tolerance, unaligned_levels, priority, fallbacks, fallback_rule,
               twin] = destination;
  return std::tie(rate, planes, tolerance);
}

// Compares rows of two tables. Rows are shared, so the same pair comes again and again.
template <class Row>
class RowMatches {
 public:
  RowMatches(const Rows<Row>& ones, const Rows<Row>& others) : ones_(ones), others_(others) {}

  bool holds(std::uint32_t one, std::uint32_t other, const auto& match) {
    const Row*& matched = matched_[ones_.place(one)];
    if (matched != &others_[other] && match(ones_[one], others_[other])) matched = &others_[other];
    return matched == &others_[other];
  }

 private:
  const Rows<Row>& ones_;
  const Rows<Row>& others_;
  std::vector<const Row*> matched_ = std::vector<const Row*>(ones_.stored().size());
};

// Whether a link is metered steers only standby flows, which are planned anew with each edition.
bool is_same_line(Link one, const Link& other) {
  one.metered = other.metered;
  return one == other;
}

Link without_asymmetry(Link link) {
  const Nanos even = std::min(link.injected.a_to_b.delay, link.injected.b_to_a.delay);
  link.a_to_b.steady -= std::exchange(link.injected.a_to_b.delay, even) - even;
  link.b_to_a.steady -= std::exchange(link.injected.b_to_a.delay, even) - even;
  return link;
}

// A node takes up a foreign stream's address, payload type and input buffer in place.
Flow without_tuning(Flow flow) {
  if (flow.locked_within) flow.lag -= flow.input_buffer;
  flow.input_buffer = 0ns;
  if (flow.input) flow.input.emplace();
  flow.second_input.reset();
  flow.sync_by_arrival = true;
  flow.colour = {};
  return flow;
}

class Numberer {
 public:
  explicit Numberer(const Plant& running) : running_(running) {
    ids_.processes.rows = running.processes.size();
    ids_.links.rows = running.links.size();
    ids_.sources.rows = running.sources.size();
    ids_.flows.rows = running.flows.size();
    ids_.destinations.rows = running.destinations.size();
  }

  const Numbering& ids() const { return ids_; }

  // Values are drawn by id, so it is read again whenever the ids turn out to be others.
  Plant number_topology(const TopologyReader& read) {
    Plant file = read({});
    number_rest_of_topology(file);
    if (!are_positions(ids_.processes) || !are_positions(ids_.links))
      file = read({ids_.processes.of, ids_.links.of});
    const std::uint32_t links = ids_.links.rows;
    replace_altered_links(file);
    if (ids_.links.rows > links) file = read({ids_.processes.of, ids_.links.of});
    return file;
  }

  // By itself, for other regions' processes and links, which are read after this one's.
  void number_rest_of_topology(const Plant& file) {
    for (const Process& process : std::span(file.processes).subspan(ids_.processes.of.size()))
      number(ids_.processes, running_.processes, running_.process_ids, process.name,
             [](ProcessId) { return true; });
    match_links(file);
  }

  void number_sources(const Plant& file) {
    RowMatches flows(file.flows, running_.flows);
    for (const Source& source : file.sources) {
      number(ids_.sources, running_.sources, running_.source_ids, source.name,
             [&](SourceId id) { return same(source, running_.sources[id], flows); });
      const SourceId id = ids_.sources.of.back();
      for (std::size_t level = 0; level < source.flows.size(); ++level)
        ids_.flows.of.push_back(id < running_.sources.size() ? running_.sources[id].flows[level]
                                                             : ids_.flows.rows++);
    }
  }

  void number_destinations(const Plant& file) {
    std::pair<const Level*, const Level*> alike;  // an entry's destinations share their levels
    for (const Destination& given : file.destinations) {
      number(ids_.destinations, running_.destinations, running_.destination_ids, given.name,
             [&](DestinationId id) {
               const Destination& known = running_.destinations[id];
               const std::pair levels(given.levels.data(), known.levels.data());
               if (levels != alike && given.levels == known.levels) alike = levels;
               const auto numbered = [&](ProcessId node) { return ids_.processes.of[node]; };
               return levels == alike && std::ranges::equal(given.nodes(), known.nodes(), {}, numbered) &&
                      fixed_fields(given) == fixed_fields(known);
             });
    }
  }

 private:
  // A link has no name. An asymmetry may be drawn by the id that is sought, so it is compared afterwards.
  void match_links(const Plant& file) {
    std::vector<bool> taken(running_.links.size());
    for (const Link& given : std::span(file.links).subspan(ids_.links.of.size())) {
      const Link link = without_asymmetry(with_ids(given));
      std::span<const Port> ports;
      if (link.a < running_.processes.size()) ports = running_.processes[link.a].ports;
      const auto match = std::ranges::find_if(ports, [&](const Port& port) {
        return !taken[port.link] && is_same_line(without_asymmetry(running_.links[port.link]), link);
      });
      if (match != ports.end()) taken[match->link] = true;
      ids_.links.of.push_back(match != ports.end() ? match->link : ids_.links.rows++);
    }
  }

  void replace_altered_links(const Plant& file) {
    for (std::size_t at = 0; at < file.links.size(); ++at) {
      LinkId& id = ids_.links.of[at];
      if (id < running_.links.size() && !is_same_line(running_.links[id], with_ids(file.links[at])))
        id = ids_.links.rows++;
    }
  }

  Link with_ids(Link link) const {
    link.a = ids_.processes.of[link.a];
    link.b = ids_.processes.of[link.b];
    return link;
  }

  bool same(Source source, const Source& known, RowMatches<Flow>& flows) const {
    const auto same_flow = [&](Flow flow, const Flow& kept) {
      flow.node = ids_.processes.of[flow.node];
      for (ProcessId& router : flow.via) router = ids_.processes.of[router];
      return without_tuning(std::move(flow)) == without_tuning(kept);
    };
    const bool same_flows = std::ranges::equal(source.flows, known.flows, [&](FlowId given, FlowId kept) {
      return flows.holds(given, kept, same_flow);
    });
    source.node = ids_.processes.of[source.node];
    source.label = known.label;
    source.flows = known.flows;
    source.standby = known.standby;
    source.alarms = known.alarms;
    return same_flows && source == known;
  }

  const Plant& running_;
  Numbering ids_;
};

void check_limits(const Numbering& ids) {
  if (ids.processes.rows > kMaxProcesses || std::max(ids.flows.rows, ids.destinations.rows) > kMaxFlows) {
    throw PlantError(
        fmt::format("a plant has {} processes, and {} flows or destinations, at most, counting "
                    "those that were removed",
                    kMaxProcesses, kMaxFlows));
  }
}

void compare_settings(const Plant& running, const Plant& next, std::vector<std::string>& causes) {
  // These may be left to a default in one file, and spelt out in the other.
  const auto settings_of = [](const Plant& plant) {
    std::map<std::string, std::uint64_t> settings = plant.edition.settings;
    settings["name"] = std::hash<std::string>()(plant.name);
    settings["time_zone"] = std::hash<std::string>()(plant.time_zone.name());
    settings["tick"] = plant.tick == choose_tick(plant) ? 0 : plant.tick.count();
    settings["house_rate"] = frame_period(plant.house_rate).count();
    settings["allow_faults"] = plant.allow_faults ? 1 : 0;
    settings["pick_frames"] = plant.pick_frames ? 1 : 0;
    const PanelSpec panels = plant.panels ? *plant.panels : PanelSpec{};
    // With no port to tell it by, this shows whether the replicas run their thread for panels.
    if (plant.panels && !panels.swp08_port && !panels.videohub_port && !panels.tally_port)
      settings["tally"] = 1;
    if (panels.swp08_port) settings["panels.swp08"] = *panels.swp08_port;
    if (panels.videohub_port) settings["panels.videohub"] = *panels.videohub_port;
    if (panels.tally_port) settings["tally.port"] = *panels.tally_port;
    return settings;
  };
  std::map<std::string, std::uint64_t> differing;
  std::ranges::set_symmetric_difference(settings_of(running), settings_of(next),
                                        std::inserter(differing, differing.end()));
  for (const auto& [key, digest] : differing) causes.push_back(fmt::format("`{}` differs", key));
  // A lone replica trusts its own disk, and so would an old copy of that disk after others had joined.
  if (running.replicas != next.replicas && std::min(running.replicas.size(), next.replicas.size()) == 1)
    causes.emplace_back("the replicas go to or from being only one");
}

void compare_processes(const Plant& running, const Plant& next, std::vector<std::string>& causes) {
  for (ProcessId id = 0; id < running.processes.size(); ++id) {
    const Process& was = running.processes[id];
    const Process& is = next.processes[id];
    if (is.removed || was.remote || is.remote) continue;
    const char* what = was.role != is.role                                            ? "role"
                       : was.host != is.host                                          ? "host"
                       : was.address != is.address || was.interfaces != is.interfaces ? "address"
                       : was.dials != is.dials                                        ? "way of joining"
                       : was.first_port != is.first_port                              ? "port"
                       : was.ring_layout != is.ring_layout                            ? "ring_layout"
                       : was.clock != is.clock                                        ? "clock"
                                                                                      : nullptr;
    if (what != nullptr) causes.push_back(fmt::format("the {} of \"{}\" differs", what, was.name));
  }
}

}  // namespace

std::shared_ptr<Plant> next_edition(const Plant& running, std::uint64_t first_catalog, const PlantText& text,
                                    PlantTime now, const AskedOffsets& asked) {
  Numberer numberer(running);
  Plant file = parse_plant(for_same_region(running, text), running.edition.seed,
                           {running.name, std::bind_front(&Numberer::number_topology, &numberer)});
  check_offsets_for_imports(file, asked);
  numberer.number_rest_of_topology(file);
  numberer.number_sources(file);
  numberer.number_destinations(file);
  check_limits(numberer.ids());
  return make_edition(running, first_catalog, std::move(file), numberer.ids(), now, asked);
}

Footprint footprint(const Plant& running, const Plant& next) {
  Footprint found{std::vector<bool>(next.flows.size(), true), std::vector<bool>(next.processes.size())};
  RowMatches flows(next.flows, running.flows);
  for (FlowId id = 0; id < running.flows.size(); ++id)
    found.flows[id] = !next.flows[id].removed && !flows.holds(id, id, std::equal_to());
  const auto add_link = [&](const Plant& plant, LinkId id) {
    const Link& link = plant.links[id];
    const auto is_router = [&](ProcessId end) { return plant.processes[end].role == Role::router; };
    for (const ProcessId end : {link.a, link.b}) found.relinked[end] = !is_router(end);
    found.has_links = true;
    found.has_trunks = found.has_trunks || (link.media && is_router(link.a) && is_router(link.b));
  };
  const Delta links = delta(running.links, next.links);
  for (const LinkId id : links.removed) add_link(running, id);
  for (const LinkId id : links.added) add_link(next, id);
  if (lends_more(running, next)) found.has_links = found.has_trunks = true;
  return found;
}

std::vector<std::string> needs_restart(const Plant& running, const Plant& next) {
  std::vector<std::string> causes;
  compare_settings(running, next, causes);
  compare_processes(running, next, causes);
  if (running.region) compare_regions(running, next, causes);
  return causes;
}

}  // namespace fabric
