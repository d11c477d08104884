// The plant as its file describes it, with ranges expanded and names resolved.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/io/channels.h"
#include "base/io/edge_address.h"
#include "base/media/content.h"
#include "base/time/output_times.h"
#include "plant/edition.h"
#include "plant/name_ids.h"
#include "plant/rows.h"
#include "plant/source_levels.h"
#include "plant/time_zone.h"

namespace fabric {

enum class Role : std::uint8_t { registry, router, node };
inline constexpr std::string_view kRoleNames[] = {"registry", "router", "node"};
constexpr std::string_view name_of(Role role) { return kRoleNames[static_cast<std::size_t>(role)]; }

// A host's own clock, which ptp4l or chrony keeps on TAI.
struct HostClockSpec {
  Nanos within{0};            // of TAI, as stated
  Nanos updated_every = 10s;  // at the longest, by the daemon

  // The management socket of the ptp4l behind it, which alone knows of the grandmaster. Empty: there is none.
  std::string ptp4l = "/var/run/ptp4lro";
  std::uint8_t ptp_domain = 127;

  // Where chronyd answers on this host's loopback. Zero: it is not asked.
  std::uint16_t chrony_port = 323;

  bool operator==(const HostClockSpec&) const = default;
};

// A simulated oscillator's errors, and its rank in the election of the clock leader.
struct ClockSpec {
  Nanos offset{0};  // from true time, when the plant starts
  double drift_ppm = 0;
  double wander_ppb_per_s = 0;
  std::uint8_t priority = 128;        // lowest wins
  std::optional<HostClockSpec> host;  // in place of the errors

  bool operator==(const ClockSpec&) const = default;
};

// What the runtime does to traffic going one way over a link.
struct Impairment {
  Nanos delay{0};
  Nanos jitter{0};     // uniform, from zero up to this
  double loss = 0;     // share of datagrams
  double reorder = 0;  // share of datagrams that later ones overtake
  Nanos clump{0};      // traffic is held, and released once in each such period

  bool operator==(const Impairment&) const = default;
};

// How long traffic takes one way over a link, whether the link is real or its delay is injected.
struct LinkTiming {
  Nanos steady{0};
  Nanos spread{0};  // the most that jitter and clumping add

  bool operator==(const LinkTiming&) const = default;
};

inline constexpr std::uint32_t kLeastMtu = 576;  // which every IPv4 host takes

struct Link {
  ProcessId a = 0;
  ProcessId b = 0;
  PlaneSet planes;
  bool media = true;  // false: clocks and control only
  bool removed = false;
  std::int64_t capacity = 0;  // bits a second, each way
  std::uint32_t mtu = 1500;
  Nanos max_asymmetry{0};  // declared; the real difference is in the two delays
  bool asymmetry_stated = true;
  bool ptp_aware = true;  // injected jitter and queueing are reported in correctionField
  LinkTiming a_to_b;      // as the file states it: see timing.h for what is measured
  LinkTiming b_to_a;

  // For the runtime to act out. No plan may rest on it, or drills would pass where real links fail.
  struct Injected {
    Impairment a_to_b;
    Impairment b_to_a;
    Nanos hidden_delay{0};  // each way; it stands in for a real link's own, so it is in no LinkTiming

    bool operator==(const Injected&) const = default;
  } injected;

  bool encrypted = false;  // it is between hosts, and the file does not call it private

  // Where `a` reaches `b`, as "NAME:PORT", if `a` has no address that `b` could send to first.
  std::string dial = {};

  bool metered = false;  // its traffic is paid for, so it carries no flow that nobody has asked for

  bool operator==(const Link&) const = default;
};

// One end of a link. Two processes may share several links.
struct Port {
  LinkId link = 0;
  ProcessId peer = 0;
  PortId peer_port = 0;

  // What is measured, in a port that Paths gives out. Both are zero in the plant's own.
  Nanos deviation{0};  // by which each way is longer than the file states; negative if it is shorter
  Nanos skew{0};       // by which media seems later still, since a node's clock leans
};

// Where a process meets one network.
struct Interface {
  std::string address;
  std::string name;  // such as "eth1"; if empty, the host's routes choose

  bool operator==(const Interface&) const = default;
};

struct Process {
  std::string name;
  Role role = Role::router;
  std::string site;
  std::string host;  // the machine that runs it; empty in a plant on one machine
  std::string address = "127.0.0.1";
  ClockSpec clock;
  std::vector<Port> ports;
  std::vector<FlowId> flows;                // captured here
  std::vector<DestinationId> destinations;  // output here
  bool removed = false;
  std::array<std::optional<Interface>, 2> interfaces;  // by plane, in place of `address`: see networks.h
  Nanos slot_phase{0};           // when it sends, from the start of a slot: see timetable.h
  std::uint16_t first_port = 0;  // if the file states it: see runtime/layout.h
  std::uint8_t ring_layout = 1;  // of a node: see media/ring_layout.h
  bool dials = false;            // its host reaches the rest of the plant only by links that it dials

  // In a plant with regions: see region.h.
  bool remote = false;  // it is another region's, and reports to no replica here
  std::uint16_t region = 0;
  ProcessId id_at_home = 0;
};

// Its source is in Plant::flow_sources, so that the flows of many sources can share one row.
// What a picture's numbers mean, in the words of ST 2110-20. They are only passed on.
struct Colorimetry {
  std::string colorimetry = "BT709";
  std::string transfer = "SDR";
  std::string range = "NARROW";
  bool segmented = false;  // an interlaced format's two fields are of one instant (PsF)

  // Likewise, what a sender declares of its coding: JPEG XS's profile, level and sublevel, and H.264's
  // sprop-parameter-sets. They are by those names.
  std::map<std::string, std::string> coding = {};

  bool operator==(const Colorimetry&) const = default;
};

struct Flow {
  std::string level;   // "video", "audio", "audio2" to "audio16", or "data"
  ProcessId node = 0;  // may differ from its source's node, and then so does its clock
  Format format;
  Nanos lag{0};                      // from capture to sending
  std::optional<EdgeAddress> input;  // a foreign stream, in place of a generated signal
  Nanos input_buffer{0};  // whole frames: a foreign stream counts as captured this long after it comes
  bool spare = false;     // a foreign stream whose address comes later, through the log
  bool removed = false;
  std::optional<Nanos> locked_within;  // of plant time: a foreign stream that keeps its timestamps
  std::vector<ProcessId> via;          // routers to pass through: in each plane, the first that it can reach
  std::optional<EdgeAddress> second_input;  // the blue leg of `input` (ST 2022-7)
  Colorimetry colour = {};
  bool sync_by_arrival = false;  // or else it is marked beside a picture that nothing else relates it to

  bool operator==(const Flow&) const = default;
};

// `test` is for the judge to decode; `bars` is for people to watch and hear; `slate` is a silent caption.
enum class Signal : std::uint8_t { test, bars, slate };

// When a source's pictures or sound raise an alarm.
struct ContentRule {
  Nanos after = 5s;
  std::uint8_t faults = 0b1110;  // a bit for each ContentFault

  bool raises(ContentFault fault) const { return (faults >> static_cast<int>(fault) & 1) != 0; }
  bool operator==(const ContentRule&) const = default;
};

struct Source {
  std::string name;
  std::string label;
  ProcessId node = 0;
  Signal signal = Signal::test;
  std::vector<FlowId> flows;
  std::string sender;  // the registered NMOS senders that feed it: a group, a label, an id or kAnySender
  std::vector<ProcessId> standby;  // routers that it is kept flowing to
  bool removed = false;
  ContentRule alarms = {};

  bool operator==(const Source&) const = default;
};

inline constexpr std::string_view kAnySender = "*";

// Where a level that is only an input goes: over some channels of another, for as long as it is routed.
struct Insert {
  std::uint8_t level = 0;
  ChannelRange channels;

  bool operator==(const Insert&) const = default;
};

struct Level {
  std::string name;  // as Flow::level
  Format format;
  std::optional<EdgeAddress> output;         // also sent out as plain RTP
  std::optional<EdgeAddress> second_output;  // its blue leg (ST 2022-7)
  SharedList<std::uint8_t> black_frame =
      {};                                 // what a compressed picture shows when it is marked, if anything
  std::optional<ChannelRange> pick = {};  // of a flow whose route names no channels
  std::optional<Insert> into = {};

  bool operator==(const Level&) const = default;
};

// The flow on each level of a destination, with any channels that are named of it (channels.h), or kNoFlow.
using Route = std::vector<FlowId>;

// When a destination takes a fallback, and when it returns.
struct FallbackRule {
  Nanos wait = 2s;           // for which a better source must have been well
  std::uint32_t levels = 0;  // a bit for each whose loss counts; with none, the first that is routed
  std::uint8_t after = 3;    // frames lost in a row

  bool operator==(const FallbackRule&) const = default;
};

// The one or two nodes that play a destination.
struct PlayingNodes {
  std::array<ProcessId, 2> ids;
  std::size_t count;

  const ProcessId* begin() const { return ids.data(); }
  const ProcessId* end() const { return ids.data() + count; }
};

struct Destination {
  std::string name;
  std::string label;
  ProcessId node = 0;
  Rate rate;
  Nanos link_offset{0};  // once `offset_changes` are over
  PlaneSet planes;
  bool removed = false;
  SharedList<Level> levels;                      // video first, then audio, then data
  Route first_route;                             // used when the registry has nothing stored
  bool pruned_of_several = false;                // see prune.h: it stands for one with several levels
  Nanos stated_offset{0};                        // in the plant file, where it may be kAutoOffset
  SharedList<OffsetChange> offset_changes = {};  // made on air
  Nanos tolerance{0};  // if stated, its essences may be this far apart, and not just one sample
  std::uint32_t unaligned_levels =
      0;  // a bit for each that plays whatever its clock, as far-off commentary may
  std::uint8_t priority = kUsualPriority;  // the lowest are shed first, when a host cannot play them all
  SharedList<Route> fallbacks = {};        // the best first; black has no flows
  FallbackRule fallback_rule = {};
  std::optional<ProcessId> twin = {};  // a second node, which plays it too: see docs/twins.md

  static constexpr Nanos kAutoOffset{-1};
  static constexpr std::uint8_t kUsualPriority = 3;
  static constexpr std::uint8_t kHighestPriority = 5;

  OutputTimes times() const { return {rate, link_offset, offset_changes}; }
  PlayingNodes nodes() const { return {{node, twin.value_or(node)}, twin ? 2U : 1U}; }
  bool plays_on(ProcessId process) const { return process == node || process == twin; }
  ProcessId other_than(ProcessId one) const { return one == node ? twin.value_or(node) : node; }

  // As if that one of its nodes played it alone.
  Destination alone_on(ProcessId one) const {
    Destination alone = *this;
    alone.node = one;
    alone.twin.reset();
    return alone;
  }
  bool is_unaligned(std::size_t level) const { return (unaligned_levels >> level & 1U) != 0; }
  bool has_auto_offset() const { return stated_offset == kAutoOffset; }
  bool has_several_levels() const { return levels.size() > 1 || pruned_of_several; }
  bool operator==(const Destination&) const = default;
};

// An IPv4 network, in host byte order.
struct Network {
  std::uint32_t address = 0x7F00'0000;
  std::uint32_t mask = 0xFF00'0000;
};

struct DnsSd {
  bool advertise = false;  // the replicas, as NMOS registries
  bool browse = false;     // nodes look for outside ones
  std::uint32_t priority = 10;
};

// The defaults are AES67's.
struct Dscp {
  std::uint32_t media = 34;  // AF41
  std::uint32_t clock = 46;  // EF
};

// By name: see gateways.h.
struct GatewayPlace {
  std::string name, node, source, destination;
};

struct PanelSpec;
struct Region;

struct Plant {
  std::string name;
  Rate house_rate;
  TimeZone time_zone;
  bool allow_faults = false;
  // Every salvo that can be is open, so none rests on a forecast. That costs a calm plant a round trip, and
  // is for hosts that stall with no warning, and for tests (journal/picking.md).
  bool pick_frames = false;
  std::vector<std::string> allowed_origins;  // web pages that may call the API from elsewhere
  std::vector<std::string> nmos_registries;  // outside ones, which nodes register with
  DnsSd dns_sd;
  Dscp dscp;
  std::vector<Network> allowed_networks{Network{}};  // where devices may have it call or stream; loopback
  Nanos tick = 1ms;                                  // the length of a slot: see timetable.h
  std::shared_ptr<const PanelSpec> panels;           // null in a plant with neither panels nor tally
  std::vector<GatewayPlace> gateways;
  std::shared_ptr<const Region> region;  // null in a plant that names none

  std::vector<Process> processes;
  std::vector<ProcessId> replicas;
  std::vector<Link> links;
  std::vector<Source> sources;
  ByFlow<Rows<Flow>> flows;
  Rows<Destination> destinations;  // a router or node keeps less of these: see prune.h
  std::optional<std::vector<EdgeAddress>> pruned_outputs;  // see outputs_of
  ByFlow<std::vector<SourceId>> flow_sources;
  SourceLevels source_levels;

  NameIds process_ids;
  NameIds source_ids;
  NameIds destination_ids;

  Edition edition;

  bool has_flow(FlowId flow) const { return whole_flow(flow) < flows.size(); }
  const Source& source_of(FlowId flow) const { return sources[flow_sources[flow]]; }

  // One that IS-05 gives its streams, and not a source that takes a registered sender.
  bool is_open_spare(FlowId flow) const { return flows[flow].spare && source_of(flow).sender.empty(); }
};

// For whatever may outlast the plant's edition. Null for a plant that outlives its process.
inline std::shared_ptr<const Plant> keep_alive(const Plant& plant) { return plant.edition.owner.lock(); }

// A copy that is its own owner, if the plant has one.
inline std::shared_ptr<Plant> copy_of(const Plant& plant) {
  auto copy = std::make_shared<Plant>(plant);
  if (keep_alive(plant)) copy->edition.owner = copy;
  return copy;
}

// The ids of a table's rows that are not removed, nor another region's processes.
std::vector<std::uint32_t> present(const auto& table) {
  std::vector<std::uint32_t> ids;
  for (std::uint32_t id = 0; id < table.size(); ++id) {
    if constexpr (requires { table[id].remote; }) {
      if (table[id].remote) continue;
    }
    if (!table[id].removed) ids.push_back(id);
  }
  return ids;
}

// Gives each end of a link its next port.
inline void add_ports(Plant& plant, LinkId id) {
  const Link& link = plant.links[id];
  std::vector<Port>& a = plant.processes[link.a].ports;
  std::vector<Port>& b = plant.processes[link.b].ports;
  a.push_back({id, link.b, static_cast<PortId>(b.size())});
  b.push_back({id, link.a, static_cast<PortId>(a.size() - 1)});
}

}  // namespace fabric
