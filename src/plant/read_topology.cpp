// Processes and links.
#include <fmt/format.h>

#include <cmath>

#include "plant/describe.h"
#include "plant/networks.h"
#include "plant/sections.h"
#include "plant/seeded.h"
#include "plant/units.h"

namespace fabric::plant_file {
namespace {

constexpr std::size_t kMaxNameBytes = 100;

Nanos draw_within(SeededDraws& draws, Nanos limit) {
  return Nanos{std::llround(draws.within(static_cast<double>(limit.count())))};
}

ClockSpec read_clock(const Fields& clock, SeededDraws draws) {
  clock.allow_only({"offset", "drift_ppm", "wander_ppb_per_s", "priority", "max_offset", "max_drift_ppm",
                    "max_wander_ppb_per_s", "host_within", "host_updated_every", "ptp4l", "ptp_domain",
                    "chrony_port"});
  const auto priority = static_cast<std::uint8_t>(clock.integer("priority", 0, 255, 128));
  if (clock.has("host_within")) {
    return {
        .priority = priority,
        .host = HostClockSpec{
            clock.duration("host_within", 1ns, 100ms, 0s),
            clock.duration("host_updated_every", 2s, 3600s, HostClockSpec{}.updated_every),
            clock.text("ptp4l", HostClockSpec{}.ptp4l),
            static_cast<std::uint8_t>(clock.integer("ptp_domain", 0, 255, HostClockSpec{}.ptp_domain)),
            static_cast<std::uint16_t>(clock.integer("chrony_port", 0, 65535, HostClockSpec{}.chrony_port))}};
  }
  for (const char* key : {"host_updated_every", "ptp4l", "ptp_domain", "chrony_port"}) {
    if (clock.has(key)) clock.fail(key, "it needs clock.host_within");
  }
  const Nanos offset = draw_within(draws, clock.duration("max_offset", 0s, 3600s, 0s));
  const double drift = draws.within(clock.number("max_drift_ppm", 0, 1000, 0));
  const double wander = std::abs(draws.within(clock.number("max_wander_ppb_per_s", 0, 1000, 0)));
  return {.offset = clock.duration("offset", -3600s, 3600s, offset),
          .drift_ppm = clock.number("drift_ppm", -1000, 1000, drift),
          .wander_ppb_per_s = clock.number("wander_ppb_per_s", 0, 1000, wander),
          .priority = priority};
}

std::string read_own_address(const Fields& fields) {
  std::string address = fields.parsed("address", checked_address);
  if (is_multicast(address)) fields.fail("address", "a process cannot have a multicast address");
  return address;
}

std::optional<Interface> read_interface(const Fields& entry, std::string_view plane) {
  constexpr std::size_t kLongestName = 15;  // that Linux allows
  if (!entry.has(plane)) return std::nullopt;
  if (!entry.is_table(plane))
    entry.fail(plane, R"(expected a table such as { address = "10.1.0.5", interface = "eth1" })");
  const Fields fields = entry.table(plane);
  fields.allow_only({"address", "interface"});
  Interface interface { read_own_address(fields), fields.text("interface", "") };
  if (interface.name.size() > kLongestName)
    fields.fail("interface", fmt::format("an interface's name has {} bytes at most", kLongestName));
  return interface;
}

void add_processes(const Fields& entry, Role role, const Draws& draws, Plant& plant) {
  entry.allow_only(
      {"each", "name", "region", "site", "host", "address", "port", "red", "blue", "clock", "ring_layout"});
  for (const std::string& name : entry.names("name")) {
    const auto id = static_cast<ProcessId>(plant.processes.size());
    if (id == kMaxProcesses)
      entry.fail("name", fmt::format("a plant has {} processes at most", kMaxProcesses));
    check_folder_name(entry, name);
    add_name(entry, name, plant.process_ids);
    Process process{
        .name = name, .role = role, .site = entry.text("site", ""), .host = entry.text("host", "")};
    if (entry.has("address")) process.address = read_own_address(entry);
    if (entry.has("port")) process.first_port = entry.integer("port", 1, 65'533);
    if (entry.has("ring_layout") && role != Role::node) entry.fail("ring_layout", "only a node has a ring");
    process.ring_layout = entry.integer("ring_layout", 1, 2, 1);
    process.interfaces = {read_interface(entry, "red"), read_interface(entry, "blue")};
    if (const auto& [red, blue] = process.interfaces;
        red && blue && red->address == blue->address && red != blue)
      entry.fail("blue", "one address cannot be on two interfaces");
    process.clock = read_clock(entry.table("clock"), draws.of(id));
    plant.processes.push_back(std::move(process));
    if (role == Role::registry) plant.replicas.push_back(id);
  }
}

// What the file says of one direction of a link.
struct Direction {
  Impairment injected;
  Nanos latency{0};

  LinkTiming timing() const { return {latency + injected.delay, injected.jitter + injected.clump}; }
};

Direction read_direction_keys(const Fields& fields, const Direction& base) {
  return {.injected = {.delay = fields.duration("delay", 0s, 1s, base.injected.delay),
                       .jitter = fields.duration("jitter", 0s, 1s, base.injected.jitter),
                       .loss = fields.number("loss", 0, 1, base.injected.loss),
                       .reorder = fields.number("reorder", 0, 1, base.injected.reorder),
                       .clump = fields.duration("clump", 0s, 1s, base.injected.clump)},
          .latency = fields.duration("latency", 0s, 1s, base.latency)};
}

Direction read_direction(const Fields& entry, std::string_view key) {
  const Fields direction = entry.table(key);
  direction.allow_only({"delay", "jitter", "loss", "reorder", "clump", "latency"});
  return read_direction_keys(direction, read_direction_keys(entry, {}));
}

Link read_link(const Fields& entry, const Plant& plant, SeededDraws draws) {
  Link link{.planes = read_planes(entry),
            .media = entry.flag("media", true),
            .capacity = entry.has("capacity") ? entry.parsed("capacity", parse_bit_rate) : 10'000'000'000,
            .mtu = entry.integer("mtu", kLeastMtu, 60'000, 1500),
            .max_asymmetry = entry.duration("max_asymmetry", 0s, 1s, 1us),
            .asymmetry_stated = entry.has("max_asymmetry"),
            .ptp_aware = entry.flag("ptp_aware", true)};
  link.metered = entry.flag("metered", entry.has("dial"));
  Direction a_to_b = read_direction(entry, "a_to_b");
  Direction b_to_a = read_direction(entry, "b_to_a");
  const Nanos asymmetry = entry.text("asymmetry", "") == "random" ? draw_within(draws, link.max_asymmetry)
                                                                  : entry.duration("asymmetry", -1s, 1s, 0s);
  (asymmetry > 0s ? a_to_b : b_to_a).injected.delay += abs(asymmetry);
  link.a_to_b = a_to_b.timing();
  link.b_to_a = b_to_a.timing();
  link.injected = {a_to_b.injected, b_to_a.injected, entry.duration("hidden_delay", 0s, 1s, 0s)};
  const Nanos difference = abs(a_to_b.injected.delay - b_to_a.injected.delay);
  if (difference > link.max_asymmetry && !plant.allow_faults) {
    entry.fail("max_asymmetry", fmt::format("the link's two delays differ by {}, more than it declares",
                                            describe_ms(difference)));
  }
  return link;
}

void connect(const Fields& entry, Link link, Plant& plant) {
  const Process& a = plant.processes[link.a];
  const Process& b = plant.processes[link.b];
  for (const Process* end : {&a, &b}) {
    if (end->ports.size() == kMaxPorts) {
      entry.fail("link", fmt::format("\"{}\" would have more than {} links", end->name, kMaxPorts));
    }
    if (end->role == Role::registry) link.media = false;
  }
  plant.links.push_back(link);
  add_ports(plant, plant.links.size() - 1);
}

bool is_loopback(const std::string& address) { return address.starts_with("127."); }

bool is_between_hosts(const Link& link, const Plant& plant) {
  const Process& a = plant.processes[link.a];
  const Process& b = plant.processes[link.b];
  const std::string a_address = interface_on(a, link).address;
  const std::string b_address = interface_on(b, link).address;
  if (is_loopback(a_address) && is_loopback(b_address)) return false;
  return a.host != b.host || (a.host.empty() && a_address != b_address);
}

void read_dial(const Fields& entry, Link& link, Plant& plant) {
  const Process& caller = plant.processes[link.a];
  const Process& hub = plant.processes[link.b];
  const std::uint16_t port = entry.parsed("dial", parse_dial).port;
  if (hub.role != Role::router)
    entry.fail("dial", fmt::format(R"(a dials b, and "{}" is no router)", hub.name));
  if (caller.host.empty() || caller.host == hub.host)
    entry.fail("dial", fmt::format(R"("{}" needs a `host` of its own to dial from)", caller.name));
  if (!entry.flag("encrypt", true)) entry.fail("encrypt", "a dialled link is always encrypted");
  for (const Link& other : plant.links) {
    if (other.dial.empty() || other.b == link.b || parse_dial(other.dial).port != port) continue;
    const Process& rival = plant.processes[other.b];
    if (rival.host == hub.host && interface_on(rival, other).address == interface_on(hub, link).address)
      entry.fail("dial",
                 fmt::format(R"("{}" answers on that port: give "{}" another)", rival.name, hub.name));
  }
  link.dial = entry.text("dial");
  link.encrypted = true;
  for (Process& process : plant.processes) process.dials |= process.host == caller.host;
}

// Nothing reaches such a host but by the links that it dials, and it has no tokens to guard a web port with.
void check_dialling_hosts(const Fields& root, const Plant& plant) {
  for (const Process& process : plant.processes) {
    if (!process.dials) continue;
    const auto fail = [&](std::string_view cause) {
      root.fail("link", fmt::format(R"(the host "{}" dials, so "{}" {})", process.host, process.name, cause));
    };
    if (process.role == Role::registry) fail("cannot run there: it is a replica");
    if (!is_loopback(process.address))
      fail("takes no `address`: give the host's own networks, for plain RTP, as `red` and `blue`");
    for (const Port& port : process.ports) {
      const Link& link = plant.links[port.link];
      const Process& peer = plant.processes[port.peer];
      if (peer.host != process.host && (link.dial.empty() || link.b != port.peer))
        fail(fmt::format(R"(must be the `a` of its link to "{}", with a `dial`)", peer.name));
    }
  }
}

// Earlier releases accepted both of these, so they are no error in a file that is stored.
void object_if_unfit_for_hosts(const Fields& entry, const Link& link, Plant& plant) {
  constexpr std::size_t kMostObjections = 20;
  const Process& a = plant.processes[link.a];
  const Process& b = plant.processes[link.b];
  const std::string a_address = interface_on(a, link).address;
  const std::string b_address = interface_on(b, link).address;
  const bool over_a_network = a_address != b_address && !(is_loopback(a_address) && is_loopback(b_address));
  const auto object = [&](std::string_view what) {
    if (plant.edition.objections.size() == kMostObjections) return;
    plant.edition.objections.push_back(
        fmt::format(R"(the link from "{}" to "{}" is between hosts, and {})", a.name, b.name, what));
  };
  if ((over_a_network || a.host != b.host) && !plant.allow_faults && link.injected != Link::Injected{}) {
    object(
        "has delay, jitter, loss or the like injected: state its real delay as `latency`, or set "
        "`allow_faults = true`");
  }
  if (over_a_network && link.media && !entry.has("capacity")) object("states no `capacity`");
}

void allow_link_keys(const Fields& entry) {
  entry.allow_only({"each",         "a",         "b",        "mesh",   "count",
                    "plane",        "media",     "capacity", "mtu",    "max_asymmetry",
                    "asymmetry",    "ptp_aware", "delay",    "jitter", "loss",
                    "reorder",      "clump",     "latency",  "a_to_b", "b_to_a",
                    "hidden_delay", "dial",      "encrypt",  "metered"});
  if (entry.has("mesh") && (entry.has("a") || entry.has("b")))
    entry.fail("mesh", "give either mesh, or a and b");
}

void add_links(const Fields& entry, const Draws& draws, Plant& plant) {
  allow_link_keys(entry);
  const bool mesh = entry.has("mesh");
  const std::vector<ProcessId> as = read_process_ids(entry, mesh ? "mesh" : "a", plant);
  const std::vector<ProcessId> bs = mesh ? as : read_process_ids(entry, "b", plant);
  for (std::size_t i = 0; i < as.size(); ++i) {
    for (std::size_t j = mesh ? i + 1 : 0; j < bs.size(); ++j) {
      if (as[i] == bs[j])
        entry.fail("link", fmt::format("it joins \"{}\" to itself", plant.processes[as[i]].name));
      for (std::uint32_t count = entry.integer("count", 1, kMaxPorts, 1); count > 0; --count) {
        Link link = read_link(entry, plant, draws.of(plant.links.size()));
        link.a = as[i];
        link.b = bs[j];
        if (entry.has("dial")) read_dial(entry, link, plant);
        add_link(entry, link, plant);
      }
    }
  }
}

}  // namespace

Link read_tie_line(const Fields& entry, const Plant& plant, SeededDraws draws) {
  allow_link_keys(entry);
  if (entry.has("dial"))
    entry.fail("dial", "a tie line cannot dial, since each region's replicas must reach the other's");
  return read_link(entry, plant, draws);
}

void add_link(const Fields& entry, Link link, Plant& plant) {
  link.encrypted |= entry.flag("encrypt", true) && is_between_hosts(link, plant);
  connect(entry, link, plant);
  object_if_unfit_for_hosts(entry, plant.links.back(), plant);
}

void check_folder_name(const Fields& entry, const std::string& name) {
  if (name.find_first_of(" /:") != std::string::npos || name.starts_with('.') || name.starts_with('-'))
    entry.fail("name", fmt::format("\"{}\" names a folder: use no space, / or :, and no . or - first", name));
}

void add_name(const Fields& entry, std::string name, NameIds& ids) {
  const bool control = std::ranges::any_of(name, [](unsigned char c) { return c < ' ' || c == 0x7F; });
  if (name.empty() || name.size() > kMaxNameBytes || control) {
    entry.fail("name", fmt::format("a name has 1 to {} bytes and no control characters", kMaxNameBytes));
  }
  if (ids.size() == kMaxFlows) entry.fail("name", fmt::format("a plant has {} of these at most", kMaxFlows));
  const auto [named, is_new] = ids.emplace(std::move(name), ids.size());
  if (!is_new) entry.fail("name", fmt::format("\"{}\" is used twice", named->first));
}

std::vector<ProcessId> read_process_ids(const Fields& entry, std::string_view key, const Plant& plant,
                                        std::optional<Role> role) {
  const std::string_view kind = role ? kRoleNames[static_cast<std::size_t>(*role)] : "process";
  std::vector<ProcessId> ids;
  for (const std::string& name : entry.names(key)) {
    ids.push_back(entry.id_of(key, kind, name, plant.process_ids));
    if (role && plant.processes[ids.back()].role != role)
      entry.fail(key, fmt::format("\"{}\" is not a {}", name, kind));
  }
  return ids;
}

PlaneSet read_planes(const Fields& entry) {
  const std::size_t choice = entry.choice("plane", {"both", "red", "blue"});
  return {.red = choice != 2, .blue = choice != 1};
}

std::string checked_address(const std::string& address) {
  if (!is_ipv4(address)) throw std::invalid_argument(fmt::format("\"{}\" is not an IPv4 address", address));
  return address;
}

void read_processes(const Fields& root, const Draws& draws, Plant& plant) {
  for (const Role role : {Role::registry, Role::router, Role::node}) {
    for (const Fields& entry : root.entries(kRoleNames[static_cast<std::size_t>(role)], "process")) {
      if (entry.has("region") && !root.has("region")) entry.fail("region", "the file has no [[region]]");
      add_processes(entry, role, draws, plant);
    }
  }
  if (plant.replicas.size() % 2 == 0 || plant.replicas.size() > 5) {
    root.fail("registry",
              fmt::format("a plant has one, three or five replicas, not {}", plant.replicas.size()));
  }
}

void read_links(const Fields& root, const Draws& draws, Plant& plant) {
  for (const Fields& entry : root.entries("link", "link")) add_links(entry, draws, plant);
  check_dialling_hosts(root, plant);
}

}  // namespace fabric::plant_file
