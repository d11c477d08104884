#include "host/runtime/layout.h"

#include <fmt/format.h>
#include <sys/un.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "host/runtime/address.h"
#include "host/runtime/system.h"
#include "plant/describe.h"
#include "plant/networks.h"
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

PortLayout::PortLayout(const Plant& plant, std::uint16_t base_port) : sets_(plant.processes.size()) {
  const auto give = [&](ProcessId process, std::size_t sets) {
    for (; sets_[process].size() < sets; port_count_ += kChannels)
      sets_[process].push_back(base_port + port_count_);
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
  for (LinkId id = first.links; id < plant.links.size(); ++id) {
    for (const ProcessId end : {plant.links[id].a, plant.links[id].b}) give(end, link_sets_[id] + 1);
  }
  for (ProcessId id = 0; id < sets_.size(); ++id) give(id, 1);
  if (base_port == 0 || base_port + port_count_ > 65'536) {
    throw std::invalid_argument(fmt::format("the plant needs {} ports, so its base port must be from 1 to {}",
                                            port_count(), 65'536 - static_cast<int>(port_count())));
  }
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
