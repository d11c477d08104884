#include "plant/read_ties.h"

#include <fmt/format.h>

#include "plant/describe.h"
#include "plant/paths.h"
#include "plant/timetable.h"
#include "plant/timing.h"
#include "plant/units.h"

namespace fabric::plant_file {
namespace {

using Tie = Division::Tie;

constexpr ProcessId kLeftOut = ~ProcessId{0};

// The end of a tie line, in one region.
struct Border {
  ProcessId router = 0;
  PlaneSet planes;
  std::int64_t capacity = 0;
};

ProcessId border_named(const Tie& tie, const std::string& name, const Plant& part) {
  const ProcessId id = part.process_ids.at(name);
  if (part.processes[id].role != Role::router)
    tie.entry.fail("link", fmt::format("a tie line joins two routers, and \"{}\" is not one", name));
  return id;
}

// Calls visit(at, port) for each inlet on any of the shortest paths from `origin` to the borders.
void for_each_inlet(const Plant& part, const Paths& paths, ProcessId origin, Plane plane,
                    std::span<const Border> borders, const auto& visit) {
  const Paths::Hops& hops = paths.hops_to(origin, plane);
  std::vector<bool> reached(part.processes.size());
  std::vector<ProcessId> open;
  for (const Border& border : borders) {
    if (border.planes.has(plane)) open.push_back(border.router);
  }
  while (!open.empty()) {
    const ProcessId at = open.back();
    open.pop_back();
    if (reached[at]) continue;
    reached[at] = true;
    for (const Port& port : part.processes[at].ports) {
      if (!paths.leads_closer(at, port, plane, hops)) continue;
      visit(at, port);
      open.push_back(port.peer);
    }
  }
}

std::map<ProcessId, std::int64_t> bit_rates_by_node(const Plant& part, const auto& flows) {
  std::vector<std::int64_t> of_row;
  for (const Flow& flow : part.flows.stored()) of_row.push_back(trunk_bit_rate(flow.format));
  std::map<ProcessId, std::int64_t> rates;
  for (const FlowId flow : flows) rates[part.flows[flow].node] += of_row[part.flows.place(flow)];
  return rates;
}

// What a spare input carries is decided in its own region's log, which no other can read.
bool may_cross(const Plant& part, const Source& source) {
  return std::ranges::none_of(source.flows, [&](FlowId flow) { return part.flows[flow].spare; });
}

// The flows of `part` that the region of this entry imports, rising.
std::vector<FlowId> flows_imported_by(const Fields& region, const Plant& part) {
  const bool all = !region.has("imports") || (region.is_flag("imports") && region.is_on("imports"));
  std::vector<bool> taken(part.sources.size(), all);
  if (region.has("imports") && !region.is_flag("imports")) {
    for (const std::string& name : region.names("imports")) {
      if (const auto* found = part.source_ids.find(name); found != part.source_ids.end())
        taken[found->second] = true;
    }
  }
  std::vector<FlowId> flows;
  for (SourceId id = 0; id < part.sources.size(); ++id) {
    const Source& source = part.sources[id];
    if (taken[id] && may_cross(part, source))
      flows.insert(flows.end(), source.flows.begin(), source.flows.end());
  }
  return flows;
}

// A key is of all that the two ends must agree on, for a label to mean the same media at both.
std::vector<Crossing> with_keys(const Plant& part, const std::string& region, std::span<const FlowId> flows) {
  std::vector<std::uint64_t> of_row;
  for (const Flow& flow : part.flows.stored()) {
    const std::uint64_t packing = mix(packets_per_frame(flow.format), trunk_bit_rate(flow.format));
    of_row.push_back(digest_of_text(
        packing, fmt::format("{} {} {}", flow.level, describe(flow.format), part.processes[flow.node].name)));
  }
  const std::uint64_t home = digest_of_text(part.tick.count(), region);
  std::vector<Crossing> keyed;
  keyed.reserve(flows.size());
  for (const FlowId flow : flows)
    keyed.push_back({flow, digest_of_text(home + of_row[part.flows.place(flow)], part.source_of(flow).name)});
  return keyed;
}

class TieReader {
 public:
  TieReader(const Division& division, std::uint16_t number, const Plant& blank, std::uint64_t seed,
            const Attachments& attached, Plant& plant)
      : division_(division),
        blank_(blank),
        seed_(seed),
        attached_(attached),
        plant_(plant),
        own_(with_topology_and_sources(plant)),
        own_paths_(own_),
        region_{.number = number,
                .all = division.addresses(),
                .port_count = division.port_count(),
                .lent = std::vector<std::int64_t>(2 * plant.links.size())},
        flows_(plant.flows.stored().begin(), plant.flows.stored().end()) {
    for (FlowId id = 0; id < plant.flows.size(); ++id) flow_places_.push_back(plant.flows.place(id));
    for (ProcessId id = 0; id < plant.processes.size(); ++id) {
      plant.processes[id].region = number;
      plant.processes[id].id_at_home = id;
    }
    if (plant.sources.size() > kMaxRegionSources)
      entry().fail("name", fmt::format("a region has {} sources at most", kMaxRegionSources));
    for (SourceId id = 0; id < plant.sources.size(); ++id)
      region_.source_numbers.push_back(number * kMaxRegionSources + id);
  }

  void run() && {
    std::map<std::uint16_t, std::vector<const Tie*>> by_region;
    for (const Tie& tie : division_.ties_of(region_.number)) by_region[tie.far_region].push_back(&tie);
    for (const auto& [number, ties] : by_region) add_region(number, ties);
    plant_.flows = Rows(std::move(flows_), std::move(flow_places_));
    plant_.source_levels = SourceLevels(plant_);
    check_imports();
    settle_loans();
    plant_.region = std::make_shared<const Region>(std::move(region_));
  }

 private:
  static Plant with_topology_and_sources(const Plant& plant) {
    Plant part = plant;
    part.destinations = {};
    part.destination_ids = {};
    return part;
  }

  const Fields& entry() const { return division_.entry_of(region_.number); }

  // Returns how much of the past its destinations may ask for. Only their number is kept, for the timetable.
  Nanos read_far_region(std::uint16_t number, Plant& far) const {
    const Fields root = division_.root_of(number);
    const std::uint64_t seed = seed_of_region(seed_, number);
    read_processes(root, {seed}, far);
    read_links(root, {~seed}, far);
    read_sources(root, attached_, far);
    Nanos backlog{0};
    for (const Fields& destinations : root.entries("destination", "destination")) {
      for (const Hosted& each : read_hosted(destinations, far))
        far.processes[each.node].destinations.push_back(0);
      const Rate rate = destinations.has("rate") ? destinations.parsed("rate", parse_rate) : far.house_rate;
      backlog = std::max(backlog, read_link_offset(destinations) +
                                      2 * std::max(frame_period(rate), frame_period(far.house_rate)));
    }
    set_slot_phases(far, borders_of(division_, number, far));
    return backlog;
  }

  void add_region(std::uint16_t number, const std::vector<const Tie*>& ties) {
    Plant far = blank_;
    const Nanos backlog = read_far_region(number, far);
    std::vector<Border> near_ends;
    std::vector<Border> far_ends;
    std::vector<Link> lines;
    for (const Tie* tie : ties) {
      const std::uint64_t draw =
          digest_of_text(seed_, tie->own_is_a ? tie->own + tie->far : tie->far + tie->own);
      const Link& line = lines.emplace_back(read_tie_line(tie->entry, plant_, SeededDraws(draw)));
      const PlaneSet planes = line.media ? line.planes : PlaneSet{false, false};
      near_ends.push_back({border_named(*tie, tie->own, own_), planes, line.capacity});
      far_ends.push_back({border_named(*tie, tie->far, far), planes, line.capacity});
    }
    const std::vector<FlowId> imports = flows_imported_by(entry(), far);
    const std::vector<FlowId> exports = flows_imported_by(division_.entry_of(number), own_);
    TiedRegion tied{number, with_keys(far, region_.all[number].name, imports),
                    with_keys(own_, region_.name(), exports)};
    for (FlowId id = flow_places_.size(); Crossing & each : tied.imports) each.id = id++;
    if (!exports.empty()) region_.backlog = std::max(region_.backlog, backlog);
    lend(exports, near_ends);

    const std::vector<ProcessId> ids = add_ways(number, far, imports, far_ends);
    add_sources(number, far, imports, ids);
    for (std::size_t i = 0; i < ties.size(); ++i)
      add_line(*ties[i], lines[i], near_ends[i].router, ids[far_ends[i].router]);
    region_.tied.push_back(std::move(tied));
  }

  // Returns the id that each of that region's processes has here, or kLeftOut.
  std::vector<ProcessId> add_ways(std::uint16_t number, const Plant& far, std::span<const FlowId> imports,
                                  std::span<const Border> ends) {
    std::vector<bool> kept(far.processes.size());
    for (const Border& end : ends) kept[end.router] = true;
    for (const FlowId flow : imports) kept[far.flows[flow].node] = true;
    // Not only those on the shortest ways, or a flow that had gone round a fault would seem to have none.
    for (ProcessId id = 0; id < kept.size() && !imports.empty(); ++id)
      kept[id] = kept[id] || far.processes[id].role == Role::router;
    std::vector<ProcessId> ids(far.processes.size(), kLeftOut);
    for (ProcessId id = 0; id < far.processes.size(); ++id) {
      if (!kept[id]) continue;
      if (plant_.processes.size() == kMaxProcesses) fail_for_size("processes", kMaxProcesses);
      ids[id] = plant_.processes.size();
      Process& process = plant_.processes.emplace_back(far.processes[id]);
      process.ports = {};
      process.flows = {};
      process.destinations = {};
      process.remote = true;
      process.region = number;
      process.id_at_home = id;
      plant_.process_ids.emplace(process.name, ids[id]);
    }
    for (Link link : far.links) {
      if (!link.media || !kept[link.a] || !kept[link.b]) continue;
      link.a = ids[link.a];
      link.b = ids[link.b];
      plant_.links.push_back(link);
      add_ports(plant_, plant_.links.size() - 1);
    }
    return ids;
  }

  void add_sources(std::uint16_t number, const Plant& far, std::span<const FlowId> imports,
                   std::span<const ProcessId> ids) {
    if (flow_places_.size() + imports.size() >= kMaxFlows) fail_for_size("flows", kMaxFlows);
    std::map<std::size_t, std::uint32_t> places;
    for (const FlowId home : imports) {
      const Source& source = far.source_of(home);
      const ProcessId node = ids[far.flows[home].node];
      if (home == source.flows.front()) {
        if (!plant_.source_ids.emplace(source.name, plant_.sources.size()).second)
          entry().fail("name", fmt::format("two sources are called \"{}\"", source.name));
        plant_.sources.push_back({source.name, source.label,
                                  ids[source.node] == kLeftOut ? node : ids[source.node], source.signal});
        region_.source_numbers.push_back(number * kMaxRegionSources + far.flow_sources[home]);
      }
      const auto [place, is_new] = places.try_emplace(far.flows.place(home), flows_.size());
      if (is_new) {
        Flow& flow = flows_.emplace_back(far.flows[home]);
        flow.node = node;
        flow.via = {};
      }
      plant_.sources.back().flows.push_back(flow_places_.size());
      plant_.processes[node].flows.push_back(flow_places_.size());
      plant_.flow_sources.push_back(plant_.sources.size() - 1);
      flow_places_.push_back(place->second);
    }
  }

  // A second link between two processes would use ports that only their own regions can work out.
  void add_line(const Tie& tie, Link line, ProcessId own, ProcessId far) {
    if (tie.entry.integer("count", 1, kMaxPorts, 1) > 1 ||
        std::ranges::count(plant_.processes[own].ports, far, &Port::peer) > 0) {
      tie.entry.fail("link", fmt::format(R"(only one tie line may join "{}" and "{}")", tie.own, tie.far));
    }
    line.a = tie.own_is_a ? own : far;
    line.b = tie.own_is_a ? far : own;
    add_link(tie.entry, line, plant_);
  }

  [[noreturn]] void fail_for_size(std::string_view what, std::size_t most) const {
    entry().fail("imports", fmt::format("with those that it imports, \"{}\" would have over {} {}",
                                        region_.name(), most, what));
  }

  // No link is asked for more than all that the other region imports over it, nor than its tie lines carry.
  void lend(std::span<const FlowId> exports, std::span<const Border> ends) {
    const auto rates = bit_rates_by_node(own_, exports);
    for (const Plane plane : kPlanes) {
      std::int64_t lines = 0;
      for (const Border& end : ends) lines += end.planes.has(plane) ? end.capacity : 0;
      std::map<std::size_t, std::int64_t> demands;
      for (const auto& each : rates) {
        for_each_inlet(own_, own_paths_, each.first, plane, ends, [&](ProcessId, const Port& port) {
          demands[own_paths_.way_in(port)] += each.second;
          origins_[own_paths_.way_in(port)].emplace(each.first, plane);
        });
      }
      for (const auto& [way, demand] : demands) region_.lent[way] += std::min(demand, lines);
    }
    exported_.insert(exports.begin(), exports.end());
  }

  // A flow crosses a link once, however many regions take it.
  void settle_loans() {
    const auto rates = bit_rates_by_node(own_, exported_);
    for (const auto& [way, origins] : origins_) {
      std::int64_t all = 0;
      for (const auto& [origin, plane] : origins) all += rates.at(origin);
      region_.lent[way] = std::min(region_.lent[way], all);
      const Link& link = own_.links[way / 2];
      if (region_.lent[way] <= link.capacity) continue;
      entry().fail("name",
                   fmt::format("other regions could ask the link from \"{}\" to \"{}\" for {:.1f} Mbit/s, "
                               "which is more than it carries: narrow their `imports` or tie lines",
                               own_.processes[way % 2 == 0 ? link.a : link.b].name,
                               own_.processes[way % 2 == 0 ? link.b : link.a].name,
                               static_cast<double>(region_.lent[way]) / 1e6));
    }
  }

  // One list may serve every region, so its own sources are allowed in it.
  void check_imports() const {
    if (!entry().has("imports") || entry().is_flag("imports")) return;
    for (const std::string& name : entry().names("imports")) {
      if (plant_.source_ids.contains(name)) continue;
      entry().fail("imports",
                   fmt::format("no region with a tie line to \"{}\" has a source \"{}\" that is not spare",
                               region_.name(), name));
    }
  }

  const Division& division_;
  const Plant& blank_;
  std::uint64_t seed_;
  const Attachments& attached_;
  Plant& plant_;
  const Plant own_;  // as it was before any other region's things were added
  const Paths own_paths_;
  Region region_;
  std::vector<Flow> flows_;
  std::vector<std::uint32_t> flow_places_;
  std::set<FlowId> exported_;
  std::map<std::size_t, std::set<std::pair<ProcessId, Plane>>> origins_;  // of the exports on each way
};

}  // namespace

std::vector<ProcessId> borders_of(const Division& division, std::uint16_t region, const Plant& part) {
  std::vector<ProcessId> borders;
  for (const Tie& tie : division.ties_of(region)) borders.push_back(border_named(tie, tie.own, part));
  return borders;
}

void read_ties(const Division& division, std::uint16_t region, const Plant& blank, std::uint64_t seed,
               const Attachments& attached, Plant& plant) {
  TieReader(division, region, blank, seed, attached, plant).run();
}

}  // namespace fabric::plant_file
