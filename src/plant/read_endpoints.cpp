// Sources and destinations.
#include <fmt/format.h>

#include <set>
#include <utility>

#include "plant/describe.h"
#include "plant/networks.h"
#include "plant/sections.h"
#include "plant/timing.h"

namespace fabric::plant_file {
namespace {

void allow_with_levels(const Fields& entry, Keys keys) {
  keys.insert(keys.end(), std::begin(kLevelNames), std::end(kLevelNames));
  entry.allow_only(keys);
}

// Deals `count` things to the hosts in equal runs.
std::size_t host_index(std::size_t index, std::size_t count, std::size_t hosts) {
  return index * hosts / count;
}

// Whether `index` is among an evenly spaced share of all.
bool in_share(std::size_t index, double share) {
  const auto reached = [&](std::size_t n) {
    return static_cast<std::size_t>(static_cast<double>(n) * share + 1e-9);
  };
  return reached(index + 1) > reached(index);
}

ContentRule read_content_rule(const Fields& entry) {
  ContentRule rule{.after = entry.duration("alarm_after", 1s, 600s, ContentRule{}.after)};
  if (!entry.has("alarms") || (entry.is_flag("alarms") && entry.is_on("alarms"))) return rule;
  rule.faults = 0;
  for (const std::string& word : entry.is_on("alarms") ? entry.names("alarms") : std::vector<std::string>()) {
    const auto* fault = std::find(std::begin(kContentWords) + 1, std::end(kContentWords), word);
    if (fault == std::end(kContentWords))
      entry.fail("alarms", fmt::format(R"("{}" is not "silent", "black" or "frozen")", word));
    rule.faults |= 1U << (fault - std::begin(kContentWords));
  }
  return rule;
}

class EndpointReader {
 public:
  EndpointReader(const Attachments& attached, Plant& plant) : attached_(attached), plant_(plant) {}

  void add_destinations(const Fields& entry) {
    allow_with_levels(entry,
                      {"each", "name", "label", "node", "rate", "link_offset", "plane", "route", "tolerance",
                       "priority", "fallback", "fallback_after", "fallback_return", "fallback_on", "twin"});
    std::vector<std::string> names = entry.names("name");
    const std::vector<ProcessId> nodes = read_process_ids(entry, "node", plant_, Role::node);
    const std::vector<LevelSpec> levels = read_levels(
        entry, {"output", "payload_type", "burst", "pick", "into", "unaligned"}, "output", attached_, plant_);
    std::vector<Level> taken;
    taken.reserve(levels.size());
    for (const LevelSpec& level : levels)
      taken.push_back({level.name, level.format, level.edge, level.second_edge, level.black_frame});
    const Nanos offset = read_link_offset(entry);
    read_channel_maps(levels, taken);
    const Destination model{.label = entry.text("label", ""),
                            .rate = levels.front().format.rate,
                            .link_offset = offset,  // see start_auto_offsets
                            .planes = read_planes(entry),
                            .levels = SharedList(std::move(taken)),
                            .first_route = Route(levels.size(), kNoFlow),
                            .stated_offset = offset,
                            .tolerance = entry.duration("tolerance", 21us, 10ms, 0ns),
                            .unaligned_levels = read_unaligned(levels),
                            .priority = static_cast<std::uint8_t>(entry.integer(
                                "priority", 1, Destination::kHighestPriority, Destination::kUsualPriority))};
    const std::vector<ProcessId> twins = read_twins(entry, levels);
    for (std::size_t i = 0; i < names.size(); ++i) {
      const ProcessId node = nodes[host_index(i, names.size(), nodes.size())];
      if (!twins.empty()) {
        const ProcessId twin = twins[host_index(i, names.size(), twins.size())];
        if (twin == node) {
          entry.fail("twin", fmt::format(R"("{}" would play twice on "{}": its twin must be another node)",
                                         names[i], plant_.processes[node].name));
        }
        plant_.processes[twin].destinations.push_back(plant_.destination_ids.size());
      }
      plant_.processes[node].destinations.push_back(plant_.destination_ids.size());
      add_name(entry, std::move(names[i]), plant_.destination_ids);
      for (const LevelSpec& level : levels) claim_ports(level, "output", node);
    }
    runs_.push_back({model, names.size(), nodes, twins});
  }

  // The rows are made once their number is known, since a large plant's are megabytes to move. Returns how
  // many destinations each entry has.
  std::vector<std::size_t> finish() {
    plant_.flows = Rows(std::move(flows_), std::move(flow_places_));
    plant_.source_levels = SourceLevels(plant_);
    std::vector<Destination>& rows = plant_.destinations.edit();
    rows.reserve(plant_.destination_ids.size() + 1);  // a later edition adds a blank one
    const NameIds::Entry* named = plant_.destination_ids.begin();
    std::vector<std::size_t> counts;
    for (const auto& [model, count, nodes, twins] : runs_) {
      counts.push_back(count);
      for (std::size_t i = 0; i < count; ++i, ++named) {
        Destination& destination = rows.emplace_back(model);
        destination.name = named->first;
        if (destination.label.empty()) destination.label = named->first;
        destination.node = nodes[host_index(i, count, nodes.size())];
        if (!twins.empty()) destination.twin = twins[host_index(i, count, twins.size())];
      }
    }
    return counts;
  }

  void add_sources(const Fields& entry) {
    allow_with_levels(
        entry, {"each", "name", "label", "node", "rate", "signal", "lag", "input_buffer", "split_audio",
                "spare", "sender", "standby", "locked_within", "sync_by_arrival", "alarms", "alarm_after"});
    const std::vector<std::string> names = entry.names("name");
    const std::vector<ProcessId> nodes = read_process_ids(entry, "node", plant_, Role::node);
    const std::vector<LevelSpec> levels =
        read_levels(entry, {"node", "lag", "via", "input", "sdp", "payload_type", "bytes_per_frame"}, "input",
                    attached_, plant_);
    // A plant that has run on such a file plays on.
    if (std::ranges::any_of(levels, &LevelSpec::filters_by_name))
      plant_.edition.objections.push_back(fmt::format(
          R"(the SDP of the source "{}" has a source filter that cannot be obeyed: give its hosts as IPv4 addresses)",
          entry.names("name").front()));
    const double split = entry.number("split_audio", 0, 1, 0);
    if (split > 0 && nodes.size() < 2) entry.fail("split_audio", "it needs two or more nodes in `node`");
    const std::string label = entry.text("label", "");
    const auto signal = static_cast<Signal>(entry.choice("signal", {"test", "bars", "slate"}));
    const ContentRule alarms = read_content_rule(entry);
    if (entry.has("sender")) check_sender(entry, nodes);
    std::vector<ProcessId> standby;
    if (entry.has("standby")) standby = read_process_ids(entry, "standby", plant_, Role::router);
    const std::string sender = entry.text("sender", "");
    std::vector<FlowModel> models;
    models.reserve(levels.size());
    for (const LevelSpec& level : levels) models.push_back({read_flow(entry, level), read_own_node(level)});
    for (std::size_t i = 0; i < names.size(); ++i) {
      add_name(entry, names[i], plant_.source_ids);
      const std::size_t host = host_index(i, names.size(), nodes.size());
      plant_.sources.push_back({names[i],
                                label.empty() ? names[i] : label,
                                nodes[host],
                                signal,
                                {},
                                sender,
                                standby,
                                false,
                                alarms});
      plant_.sources.back().flows.reserve(levels.size());
      for (std::size_t l = 0; l < levels.size(); ++l) {
        const bool moved = levels[l].format.essence == Essence::audio && in_share(i, split);
        add_flow(levels[l], models[l],
                 models[l].own_node.value_or(nodes[(host + (moved ? 1 : 0)) % nodes.size()]));
      }
    }
  }

 private:
  // The destinations of one entry.
  struct DestinationRun {
    Destination model;
    std::size_t count = 0;
    std::vector<ProcessId> nodes;
    std::vector<ProcessId> twins;
  };

  // One level of an entry's sources.
  struct FlowModel {
    Flow flow;
    std::optional<ProcessId> own_node;
    std::optional<std::uint32_t> place = {};  // of the row that equals `flow`
  };

  // Twins number their packets by the time, which they cannot where frames differ in their count of packets.
  std::vector<ProcessId> read_twins(const Fields& entry, const std::vector<LevelSpec>& levels) const {
    if (!entry.has("twin")) return {};
    if (entry.has("fallback"))
      entry.fail("twin", "twins cannot have a fallback: each would change over by itself");
    for (const LevelSpec& level : levels) {
      if (level.edge && level.format.compressed())
        entry.fail("twin", "twins cannot send a compressed picture as RTP: their numbers would not agree");
    }
    return read_process_ids(entry, "twin", plant_, Role::node);
  }

  static std::uint32_t read_unaligned(const std::vector<LevelSpec>& levels) {
    std::uint32_t bits = 0;
    for (std::size_t i = 0; i < levels.size(); ++i) {
      if (!levels[i].fields.flag("unaligned", false)) continue;
      if (levels[i].format.essence == Essence::video)
        levels[i].fields.fail("unaligned", "it is for sound and data, which are aligned with the picture");
      bits |= 1U << i;
    }
    return bits;
  }

  // Two nodes would both take the same sender, and send it opposite orders.
  void check_sender(const Fields& entry, const std::vector<ProcessId>& nodes) const {
    const std::string sender = entry.text("sender");
    if (sender.empty()) entry.fail("sender", "it is empty");
    const auto elsewhere = [&](const Source& other) {
      return other.sender == sender && other.node != nodes[0];
    };
    if (nodes.size() > 1 || std::ranges::any_of(plant_.sources, elsewhere))
      entry.fail("sender", fmt::format("all sources that take \"{}\" must be on one node", sender));
  }

  // A foreign stream that declares nothing may be as large as any.
  static void read_data_size(const Fields& level, Flow& flow) {
    constexpr std::int64_t kOneTimecode = 40;
    const bool foreign = flow.input || flow.spare;
    const bool data = flow.format.essence == Essence::data;
    if (level.has("bytes_per_frame") && !(data && foreign))
      level.fail("bytes_per_frame", "it is for foreign data streams only");
    if (!data) return;
    flow.format.data_bytes =
        foreign ? level.integer("bytes_per_frame", kOneTimecode, kMaxDataBytes, kMaxDataBytes)
                : kGeneratedDataBytes;
  }

  Flow read_flow(const Fields& entry, const LevelSpec& level) const {
    const Nanos lag = entry.duration("lag", 0s, 1s, 0s);
    Flow flow{.level = level.name,
              .format = level.format,
              .lag = level.fields.duration("lag", 0s, 1s, lag),
              .input = level.edge,
              .second_input = level.second_edge,
              .colour = level.colour};
    const Nanos frame = frame_period(flow.format.rate);
    const bool locked = entry.has("locked_within");
    const Nanos buffer = entry.duration("input_buffer", 1ms, 2s, locked ? 2 * frame : 100ms);
    flow.input_buffer = frame * scale_ceil(buffer.count(), 1, frame.count());
    flow.spare = entry.flag("spare", false) || entry.has("sender");
    if (flow.spare && flow.input) entry.fail(level.name, "a spare input is given its address later");
    if (entry.has("sender") && level.fields.has("node"))
      level.fields.fail("node", "the levels of a source with a sender share its node");
    flow.sync_by_arrival = entry.flag("sync_by_arrival", false);
    if (locked) {
      if (!flow.spare && !flow.input) entry.fail("locked_within", "it is for foreign streams only");
      flow.locked_within = entry.duration("locked_within", 1ns, 1ms, 0s);
      flow.lag += flow.input_buffer;  // its timestamps stay, so the wait comes out of the link offset
    }
    if (flow.format.compressed() && !flow.input && !flow.spare && entry.text("signal", "test") != "test")
      entry.fail("signal", "a node has no encoder, so a compressed picture can only be the test signal");
    read_data_size(level.fields, flow);
    if (level.fields.has("via")) flow.via = read_process_ids(level.fields, "via", plant_, Role::router);
    return flow;
  }

  std::optional<ProcessId> read_own_node(const LevelSpec& level) const {
    if (!level.fields.has("node")) return std::nullopt;
    const std::vector<ProcessId> named = read_process_ids(level.fields, "node", plant_, Role::node);
    if (named.size() != 1) level.fields.fail("node", "a level has one node");
    return named.front();
  }

  void add_flow(const LevelSpec& level, FlowModel& model, ProcessId node) {
    const auto id = static_cast<FlowId>(flow_places_.size());
    if (id == kMaxFlows)
      level.fields.fail(level.name, fmt::format("a plant has {} flows at most", kMaxFlows));
    plant_.flow_sources.push_back(plant_.sources.size() - 1);
    claim_ports(level, "input", node);
    plant_.sources.back().flows.push_back(id);
    plant_.processes[node].flows.push_back(id);
    if (std::exchange(model.flow.node, node) != node || !model.place) model.place = place_of(model.flow);
    flow_places_.push_back(*model.place);
  }

  // Flows that are alike share a row, so a large plant's are few enough to stay in the cache.
  std::uint32_t place_of(const Flow& flow) {
    constexpr std::ptrdiff_t kMostCompared = 32;  // like rows come together, and this keeps the time linear
    std::vector<std::uint32_t>& places = places_by_node_[flow.node];
    const auto like = std::find_if(places.end() - std::min(kMostCompared, std::ssize(places)), places.end(),
                                   [&](std::uint32_t at) { return flow == flows_[at]; });
    if (like != places.end()) return *like;
    flows_.push_back(flow);
    return places.emplace_back(flows_.size() - 1);
  }

  // An output may feed an input, but two of a kind may not share a port.
  void claim_ports(const LevelSpec& level, std::string_view key, ProcessId node) {
    const Process& process = plant_.processes[node];
    for (const std::optional<EdgeAddress>& leg : {level.edge, level.second_edge}) {
      if (!leg) continue;
      const int plane = static_cast<int>(plane_of_port(process, leg->address, leg->plane));
      for (const int port : {int{leg->port}, leg->port + 1}) {
        if (!ports_.insert(fmt::format("{} {} {} {} {}", key, process.host, leg->address, port, plane))
                 .second)
          level.fields.fail(key,
                            fmt::format("port {} is used twice (RTCP takes the port after RTP's)", port));
      }
      if (level.sent_twice && level.second_edge == level.edge) break;
    }
  }

  const Attachments& attached_;
  Plant& plant_;
  std::set<std::string> ports_;
  std::vector<DestinationRun> runs_;
  std::vector<Flow> flows_;
  std::vector<std::uint32_t> flow_places_;
  std::map<ProcessId, std::vector<std::uint32_t>> places_by_node_;
};

}  // namespace

Nanos read_link_offset(const Fields& destination) {
  if (destination.text("link_offset", "") == "auto") return Destination::kAutoOffset;
  return destination.duration("link_offset", kShortestLinkOffset, kLongestLinkOffset, 40ms);
}

std::vector<Hosted> read_hosted(const Fields& entry, const Plant& plant) {
  std::vector<std::string> names = entry.names("name");
  const std::vector<ProcessId> nodes = read_process_ids(entry, "node", plant, Role::node);
  std::vector<Hosted> hosted;
  hosted.reserve(names.size());
  for (std::size_t i = 0; i < names.size(); ++i)
    hosted.push_back({std::move(names[i]), nodes[host_index(i, names.size(), nodes.size())]});
  return hosted;
}

void read_sources(const Fields& root, const Attachments& attached, Plant& plant) {
  EndpointReader reader(attached, plant);
  for (const Fields& entry : root.entries("source", "source")) reader.add_sources(entry);
  reader.finish();
}

std::vector<std::size_t> read_endpoints(const Fields& root, const Attachments& attached, Plant& plant) {
  EndpointReader reader(attached, plant);
  for (const Fields& entry : root.entries("destination", "destination")) reader.add_destinations(entry);
  for (const Fields& entry : root.entries("source", "source")) reader.add_sources(entry);
  return reader.finish();
}

}  // namespace fabric::plant_file
