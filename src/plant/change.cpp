#include "plant/change.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "plant/timetable.h"

namespace fabric {
namespace {

using Ids = Numbering::Ids;
using IdsByName = std::unordered_map<std::string, std::uint32_t>;

template <class Same>
void number(Ids& ids, const IdsByName& known, const std::string& name, Same same) {
  const auto found = known.find(name);
  ids.of.push_back(found != known.end() && same(found->second) ? found->second : ids.rows++);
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
    ids_.sources.rows = running.sources.size();
    ids_.flows.rows = running.flows.size();
    ids_.destinations.rows = running.destinations.size();
  }

  const Numbering& ids() const { return ids_; }

  void number_processes(const Plant& file) {
    for (const Process& process : file.processes)
      number(ids_.processes, running_.process_ids, process.name, [](ProcessId) { return true; });
  }

  // A link has no name. An asymmetry may be drawn by the id that is sought, so it is compared afterwards.
  void match_links(const Plant& file) {
    ids_.links = {.rows = static_cast<std::uint32_t>(running_.links.size())};
    std::vector<bool> taken(running_.links.size());
    for (const Link& given : file.links) {
      const Link link = without_asymmetry(with_ids(given));
      std::span<const Port> ports;
      if (link.a < running_.processes.size()) ports = running_.processes[link.a].ports;
      const auto match = std::ranges::find_if(ports, [&](const Port& port) {
        return !taken[port.link] && without_asymmetry(running_.links[port.link]) == link;
      });
      if (match != ports.end()) taken[match->link] = true;
      ids_.links.of.push_back(match != ports.end() ? match->link : ids_.links.rows++);
    }
  }

  void replace_altered_links(const Plant& file) {
    for (std::size_t at = 0; at < file.links.size(); ++at) {
      LinkId& id = ids_.links.of[at];
      if (id < running_.links.size() && running_.links[id] != with_ids(file.links[at]))
        id = ids_.links.rows++;
    }
  }

  void number_sources(const Plant& file) {
    for (const Source& source : file.sources) {
      number(ids_.sources, running_.source_ids, source.name,
             [&](SourceId id) { return same(file, source, id); });
      const SourceId id = ids_.sources.of.back();
      for (std::size_t level = 0; level < source.flows.size(); ++level)
        ids_.flows.of.push_back(id < running_.sources.size() ? running_.sources[id].flows[level]
                                                             : ids_.flows.rows++);
    }
  }

  void number_destinations(const Plant& file) {
    for (Destination destination : file.destinations) {
      destination.node = ids_.processes.of[destination.node];
      number(ids_.destinations, running_.destination_ids, destination.name, [&](DestinationId id) {
        destination.label = running_.destinations[id].label;
        destination.first_route = running_.destinations[id].first_route;
        return destination == running_.destinations[id];
      });
    }
  }

 private:
  Link with_ids(Link link) const {
    link.a = ids_.processes.of[link.a];
    link.b = ids_.processes.of[link.b];
    return link;
  }

  bool same(const Plant& file, Source source, SourceId id) const {
    const Source& known = running_.sources[id];
    const bool same_flows = std::ranges::equal(source.flows, known.flows, [&](FlowId given, FlowId kept) {
      Flow flow = file.flows[given];
      flow.node = ids_.processes.of[flow.node];
      for (ProcessId& router : flow.via) router = ids_.processes.of[router];
      return without_tuning(flow) == without_tuning(running_.flows[kept]);
    });
    source.node = ids_.processes.of[source.node];
    source.label = known.label;
    source.flows = known.flows;
    source.standby = known.standby;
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
    if (is.removed) continue;
    const char* what = was.role != is.role                                            ? "role"
                       : was.host != is.host                                          ? "host"
                       : was.address != is.address || was.interfaces != is.interfaces ? "address"
                       : was.clock != is.clock                                        ? "clock"
                                                                                      : nullptr;
    if (what != nullptr) causes.push_back(fmt::format("the {} of \"{}\" differs", what, was.name));
  }
}

}  // namespace

std::shared_ptr<const Plant> next_edition(const Plant& running, std::uint64_t first_catalog,
                                          const PlantText& text, PlantTime now) {
  const std::uint64_t seed = running.edition.seed;
  Numberer numberer(running);
  const Numbering& ids = numberer.ids();
  const auto parse = [&] { return parse_plant(text, seed, {running.name, ids.processes.of, ids.links.of}); };
  Plant file = parse();
  numberer.number_processes(file);
  numberer.match_links(file);
  file = parse();
  numberer.replace_altered_links(file);
  numberer.number_sources(file);
  numberer.number_destinations(file);
  check_limits(ids);
  return read_record(write_record(running, first_catalog, file, ids, now), seed);
}

std::vector<std::string> needs_restart(const Plant& running, const Plant& next) {
  std::vector<std::string> causes;
  compare_settings(running, next, causes);
  compare_processes(running, next, causes);
  return causes;
}

}  // namespace fabric
