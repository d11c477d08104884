#include "host/runtime/layout.h"

#include <fmt/format.h>
#include <sys/un.h>

#include <algorithm>
#include <cassert>
#include <map>
#include <random>
#include <set>

#include "host/runtime/address.h"
#include "host/runtime/system.h"
#include "plant/describe.h"
#include "plant/networks.h"
#include "plant/panels.h"
#include "plant/record.h"
#include "plant/units.h"

namespace fabric::runtime {
namespace {

// Above the well-known services, and below the ports that the kernel hands to outgoing connections.
constexpr int kLowestTrialPort = 20'000;
constexpr int kHighestTrialPort = 32'767;
constexpr int kPassingPorts = 28'232;  // that many follow, on Linux
constexpr int kTrials = 100;
constexpr int kPortsPerClaim = 32;

void try_port(int type, const Address& address, const std::string& user, int may_be_absent = 0) {
  const Descriptor probe(checked(socket(AF_INET, type | SOCK_CLOEXEC, 0), "cannot open a socket"));
  const int on = type == SOCK_STREAM;  // as the listeners do, so that closed connections are no obstacle
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(probe.get(), IPPROTO_IP, IP_FREEBIND, &may_be_absent, sizeof may_be_absent);
  const auto what = fmt::format("{} cannot listen on {} port {}", user, on ? "TCP" : "UDP", address.text());
  checked(bind(probe.get(), address.generic(), sizeof(sockaddr_in)), what);
}

bool all_free(const Plant& plant, const PortLayout& layout) try {
  for (ProcessId process = 0; process < plant.processes.size(); ++process)
    check_ports_free(plant, layout, process);
  return true;
} catch (const std::system_error&) {
  return false;
}

struct InputPort {
  std::string host;
  std::uint16_t port = 0;
  std::string address;

  auto operator<=>(const InputPort&) const = default;
};

// With RTCP's. A group's port is shared.
std::map<InputPort, FlowId> input_ports(const Plant& plant) {
  std::map<InputPort, FlowId> ports;
  for (const FlowId id : present(plant.flows)) {
    const Flow& flow = plant.flows[id];
    for (const std::optional<EdgeAddress>& leg : {flow.input, flow.second_input}) {
      if (!leg || is_multicast(leg->address)) continue;
      for (const std::uint16_t port : {leg->port, static_cast<std::uint16_t>(leg->port + 1)})
        ports[{plant.processes[flow.node].host, port, leg->address}] = id;
    }
  }
  return ports;
}

// On any host.
std::set<std::uint32_t> stated_ports(const Plant& plant, const PortLayout& layout) {
  std::set<std::uint32_t> ports;
  const auto add = [&](std::uint32_t first, std::size_t count) {
    for (std::uint32_t port = first; first != 0 && port < first + count; ++port) ports.insert(port);
  };
  for (const auto& [input, flow] : input_ports(plant)) add(input.port, 1);
  for (const ProcessId id : present(plant.processes))
    add(plant.processes[id].first_port, layout.set_count(id) * kChannels);
  if (const PanelSpec* spec = plant.panels.get()) {
    for (const auto& port : {spec->swp08_port, spec->videohub_port, spec->tally_port})
      add(port.value_or(0), plant.replicas.size());
  }
  return ports;
}

std::set<std::string> addresses_of(const Process& process) {
  std::set<std::string> addresses{process.address};
  for (const Plane plane : kPlanes) addresses.insert(interface_in(process, plane).address);
  return addresses;
}

bool overlap(const std::string& address, const std::string& other) {
  return address == other || address == "0.0.0.0" || other == "0.0.0.0";
}

// A claim is a socket with an abstract name, which only one process can hold and which goes when it ends.
// Empty if any of the ports is claimed already.
std::vector<Descriptor> claim_ports(int base, int count) {
  std::vector<Descriptor> claims;
  for (int port = base; port < base + count; port += kPortsPerClaim) {
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(name.sun_path + 1, "fabric-ports-{}", port);
    claims.emplace_back(checked(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
    if (bind(claims.back().get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return {};
  }
  return claims;
}

}  // namespace

PortLayout::PortLayout(const Plant& plant, std::uint16_t base_port, bool only_stated)
    : sets_(plant.processes.size()) {
  const auto deal = [&](ProcessId process, std::size_t set) {
    const std::vector<std::uint32_t>& kept = plant.edition.port_offsets;
    const std::uint32_t offset = lots_.size() < kept.size() ? kept[lots_.size()] : port_count_;
    lots_.push_back({process, set, offset});
    port_count_ = std::max<std::size_t>(port_count_, offset + lots_.back().size());
    return base_port + offset;
  };
  // A region has a block of its own, and begins it with each process's first set, so that other regions can
  // tell where that is.
  if (plant.region) {
    port_count_ = plant.region->all[plant.region->number].first_port;
    for (ProcessId id = 0; id < sets_.size(); ++id) {
      const Process& process = plant.processes[id];
      if (process.remote) {
        sets_[id] = {port_in_region(plant.region->all[process.region], process.id_at_home, process.first_port,
                                    base_port)};
      } else if (id < plant.edition.first.processes) {
        sets_[id] = {deal(id, 0)};
      }
    }
  }
  const auto give = [&](ProcessId process, std::size_t sets) {
    if (plant.processes[process].remote) return;
    while (sets_[process].size() < sets) sets_[process].push_back(deal(process, sets_[process].size()));
  };
  // Only replicas use theirs. But a removed process has no role, and the ports after its own must stay put.
  const PanelSpec* spec = plant.panels.get();
  if (spec != nullptr && (spec->swp08_port || spec->videohub_port || spec->tally_port))
    panel_pairs_.resize(sets_.size());
  const auto give_pair = [&](ProcessId process) {
    if (!panel_pairs_.empty() && panel_pairs_[process] == 0 && !plant.processes[process].remote)
      panel_pairs_[process] = deal(process, Lot::kPair);
  };
  std::map<std::pair<ProcessId, ProcessId>, std::size_t> links_between;
  for (const Link& link : plant.links) link_sets_.push_back(links_between[std::minmax(link.a, link.b)]++);

  const Edition::Sizes first = first_sizes(plant);
  for (ProcessId id = 0; id < first.processes; ++id) {
    give(id, 1);
    for (const Port& port : plant.processes[id].ports) {
      if (port.link < first.links) give(id, link_sets_[port.link] + 1);
    }
  }
  for (ProcessId id = 0; id < first.processes; ++id) give_pair(id);
  for (LinkId id = first.links; id < plant.links.size(); ++id) {
    for (const ProcessId end : {plant.links[id].a, plant.links[id].b}) {
      give(end, link_sets_[id] + 1);
      give_pair(end);
    }
  }
  for (ProcessId id = 0; id < sets_.size(); ++id) {
    give(id, 1);
    give_pair(id);
  }
  if (plant.region) {
    const RegionAddress& own = plant.region->all[plant.region->number];
    if (const std::size_t needed = std::exchange(port_count_, plant.region->port_count) - own.first_port;
        needed > own.ports)
      throw std::invalid_argument(
          fmt::format("the region \"{}\" needs `ports = {}` at least", own.name, needed));
  }
  if (base_port == 0 || base_port + port_count_ > 65'536) {
    throw std::invalid_argument(fmt::format("the plant needs {} ports, so its base port must be from 1 to {}",
                                            port_count(), 65'536 - static_cast<int>(port_count())));
  }
  if (std::ranges::any_of(plant.processes, &Process::first_port)) move_stated_blocks(plant, only_stated);
}

std::uint32_t port_in_region(const RegionAddress& region, ProcessId id_at_home, std::uint16_t stated,
                             std::uint16_t base_port) {
  return stated != 0 ? stated : base_port + region.first_port + id_at_home * kChannels;
}

std::vector<std::uint32_t> PortLayout::inherit(const Plant& former, const Plant& file,
                                               std::uint16_t base_port) {
  assert(file.edition.number() == 0 && file.edition.port_offsets.empty());
  if (former.region || file.region) return {};  // other regions could not know of it
  std::map<std::pair<std::string_view, std::size_t>, std::uint32_t> had;
  for (const PortLayout was(former, 1, true); const Lot& lot : was.lots_)
    had[{former.processes[lot.process].name, lot.set}] = lot.offset;

  const PortLayout in_order(file, base_port);
  std::vector<Lot> lots = in_order.lots_;
  std::set<std::uint32_t> taken = stated_ports(file, in_order);
  const auto take = [&](const Lot& lot) {
    for (std::uint32_t i = 0; i < lot.size(); ++i) taken.insert(base_port + lot.offset + i);
  };
  const auto is_free = [&](const Lot& lot) {
    return taken.lower_bound(base_port + lot.offset) ==
           taken.lower_bound(base_port + lot.offset + lot.size());
  };
  std::vector<Lot*> added;
  for (Lot& lot : lots) {
    if (const auto old = had.find({file.processes[lot.process].name, lot.set}); old != had.end()) {
      lot.offset = old->second;
      take(lot);
    } else {
      added.push_back(&lot);
    }
  }
  if (std::ranges::equal(lots, in_order.lots_, {}, &Lot::offset, &Lot::offset)) return {};

  for (Lot* lot : added) {
    if (!is_free(*lot)) lot->offset = 0;
    while (!is_free(*lot)) ++lot->offset;
    take(*lot);
  }
  std::vector<std::uint32_t> offsets(lots.size());
  std::ranges::transform(lots, offsets.begin(), &Lot::offset);
  return offsets;
}

void PortLayout::move_stated_blocks(const Plant& plant, bool only_stated) {
  std::map<std::pair<std::string_view, std::uint32_t>, ProcessId> owners;  // by host and port
  for (const ProcessId id : present(plant.processes)) {
    const Process& process = plant.processes[id];
    if (only_stated && process.first_port == 0) continue;
    const auto claim = [&](std::uint32_t first, std::size_t count) {
      if (first + count > 65'536)
        throw std::invalid_argument(fmt::format("the ports of \"{}\" would go past 65535", process.name));
      for (std::uint32_t port = first; port < first + count; ++port) {
        if (const auto [owner, free] = owners.try_emplace({process.host, port}, id); !free) {
          throw std::invalid_argument(
              fmt::format(R"("{}" and "{}" would both have port {}: give one another `port`)",
                          plant.processes[owner->second].name, process.name, port));
        }
      }
    };
    for (std::size_t set = 0; set < sets_[id].size(); ++set) {
      if (process.first_port != 0) sets_[id][set] = process.first_port + set * kChannels;
      claim(sets_[id][set], kChannels);
    }
    if (!panel_pairs_.empty() && process.role == Role::registry) claim(panel_pairs_[id], 2);
  }
}

PanelPorts PortLayout::panel_ports(const Plant& plant, ProcessId process) const {
  if (panel_pairs_.empty() || plant.processes[process].role != Role::registry) return {};
  const auto neighbours = std::ranges::count_if(plant.replicas, [&](ProcessId other) {
    return other < process && share_host(plant.processes[other], plant.processes[process]);
  });
  const auto choose = [&](std::optional<std::uint16_t> stated,
                          std::uint32_t own) -> std::optional<std::uint16_t> {
    if (!stated) return std::nullopt;
    return *stated == kPortByLayout ? own : *stated + neighbours;
  };
  return {choose(plant.panels->swp08_port, sets_[process][0] + 2),
          choose(plant.panels->videohub_port, panel_pairs_[process]),
          choose(plant.panels->tally_port, panel_pairs_[process] + 1)};
}

std::string PortLayout::url(const Plant& plant, ProcessId process, bool tls) const {
  return url_at(plant.processes[process].address, http_port(process), tls);
}

std::uint16_t rtp_source_port(const Plant& plant, const PortLayout& layout, ProcessId node) {
  std::set<int> named;  // others may be about to listen on these, and on RTCP's
  const auto note = [&](const std::optional<EdgeAddress>& leg) {
    if (leg) named.insert({leg->port, leg->port + 1});
  };
  for (const Flow& flow : plant.flows) std::ranges::for_each(std::array{flow.input, flow.second_input}, note);
  for (const Destination& destination : plant.destinations) {
    for (const Level& level : destination.levels)
      std::ranges::for_each(std::array{level.output, level.second_output}, note);
  }
  int port = kHighestTrialPort + 1 + layout.http_port(node) % kPassingPorts;
  while (named.contains(port)) ++port;
  return static_cast<std::uint16_t>(port);
}

std::string url_at(const std::string& address, std::uint16_t port, bool tls) {
  return fmt::format("{}://{}:{}", tls ? "https" : "http", address, port);
}

void check_ports_free(const Plant& plant, const PortLayout& layout, ProcessId process,
                      std::size_t sets_held) {
  const Process& user = plant.processes[process];
  for (const std::uint16_t port : {layout.http_port(process), layout.control_port(process)}) {
    if (sets_held == 0) try_port(SOCK_STREAM, {user.address, port}, user.name);
  }
  const PanelPorts panels = sets_held == 0 ? layout.panel_ports(plant, process) : PanelPorts{};
  for (const std::optional<std::uint16_t>& port : {panels.swp08, panels.videohub, panels.tally}) {
    if (port) try_port(SOCK_STREAM, {user.address, *port}, user.name);
  }
  if (panels.tally) try_port(SOCK_DGRAM, {user.address, *panels.tally}, user.name);
  for (const std::string& address : addresses_of(user)) {
    for (std::size_t i = sets_held * kChannels; i < layout.set_count(process) * kChannels; ++i) {
      const std::uint16_t port = layout.udp_port(process, i / kChannels, static_cast<Traffic>(i % kChannels));
      try_port(SOCK_DGRAM, {address, port}, user.name, address != user.address);
    }
  }
}

void check_input_ports(const Plant& running, const Plant& next, const PortLayout& layout, ProcessId self) {
  std::map<std::uint16_t, ProcessId> owners;
  for (const ProcessId id : present(next.processes)) {
    for (std::size_t i = 0; i < layout.set_count(id) * kChannels; ++i)
      owners[layout.udp_port(id, i / kChannels, static_cast<Traffic>(i % kChannels))] = id;
  }
  const std::map<InputPort, FlowId> held = input_ports(running);
  for (const auto& [input, flow] : input_ports(next)) {
    const auto overlaps = std::bind_front(overlap, input.address);
    if (const auto owner = owners.find(input.port); owner != owners.end()) {
      const Process& process = next.processes[owner->second];
      if (process.host == input.host && std::ranges::any_of(addresses_of(process), overlaps)) {
        throw std::invalid_argument(
            fmt::format("{} cannot listen on UDP port {}, which is for the links of \"{}\"",
                        describe_flow(next, flow), input.port, process.name));
      }
    }
    const auto before = held.lower_bound({input.host, input.port});
    const bool is_held =
        before != held.end() && before->first.host == input.host && before->first.port == input.port;
    if (!is_held && share_host(next.processes[next.flows[flow].node], next.processes[self]))
      try_port(SOCK_DGRAM, {input.address, input.port}, describe_flow(next, flow), 1);
  }
}

std::uint16_t find_base_port(const Plant& plant) {
  const int count = static_cast<int>(PortLayout(plant, 1).port_count());
  static std::vector<std::vector<Descriptor>> held;
  std::random_device random;
  for (int trial = 0; trial < kTrials && count <= kHighestTrialPort - kLowestTrialPort; ++trial) {
    const int drawn = std::uniform_int_distribution(kLowestTrialPort, kHighestTrialPort - count)(random);
    const int base = drawn - drawn % kPortsPerClaim;
    std::vector<Descriptor> claims = claim_ports(base, count);
    if (claims.empty() || !all_free(plant, PortLayout(plant, base))) continue;
    held.push_back(std::move(claims));
    return base;
  }
  throw std::runtime_error(fmt::format("found no {} free ports in a row", count));
}

}  // namespace fabric::runtime
