#include "host/runtime/host_network.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "plant/networks.h"

namespace fabric::runtime {
namespace {

// Calls visit(plane's index, interface) for each plane whose address the host has. The interface is the one
// that the plane names, since a routed host keeps its address on loopback, or else the one with the address.
// False if they are unknown.
bool visit_interfaces(const Process& process, const auto& visit) {
  ifaddrs* all = nullptr;
  if (getifaddrs(&all) != 0) return false;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> release(all, freeifaddrs);
  const auto find = [all](const auto& matches) {
    const ifaddrs* each = all;
    while (each != nullptr && !matches(*each)) each = each->ifa_next;
    return each;
  };
  for (const Plane plane : kPlanes) {
    const Interface own = interface_in(process, plane);
    const ifaddrs* found = find([&](const ifaddrs& each) {
      return each.ifa_addr != nullptr && each.ifa_addr->sa_family == AF_INET &&
             Address(*reinterpret_cast<const sockaddr_in*>(each.ifa_addr)).host_text() == own.address;
    });
    if (found != nullptr && !own.name.empty())
      found = find([&](const ifaddrs& each) { return each.ifa_name == own.name; });
    if (found != nullptr) visit(static_cast<std::size_t>(plane), *found);
  }
  return true;
}

}  // namespace

SocketOptions options_at(const Process& process, const std::string& address, std::uint32_t dscp) {
  const auto has_it = [&](const std::optional<Interface>& own) { return own && own->address == address; };
  return {.interface = interface_at(process, address).name,
          .dscp = dscp,
          .may_be_absent = address != process.address && std::ranges::any_of(process.interfaces, has_it)};
}

void warn_of_absent_addresses(const Process& process) {
  for (const std::optional<Interface>& own : process.interfaces) {
    try {
      if (own) const UdpSocket probe(Address(own->address, 0));
    } catch (const std::system_error&) {
      spdlog::warn("this host does not have the address {}, so that plane is down until it does",
                   own->address);
      continue;
    }
    // The address is on another interface, so the name is a mistake, and waiting would not mend it.
    if (own && !own->name.empty() && if_nametoindex(own->name.c_str()) == 0)
      throw std::system_error(ENODEV, std::generic_category(), "cannot use the interface " + own->name);
  }
}

std::optional<InterfaceNumbers> interface_numbers(const Process& process) {
  InterfaceNumbers numbers{};
  const auto note = [&](std::size_t plane, const ifaddrs& own) {
    numbers[plane] = if_nametoindex(own.ifa_name);
  };
  return reaches_afar(process) && visit_interfaces(process, note) ? std::optional(numbers) : std::nullopt;
}

unsigned interface_number(const Process& process, Plane plane) {
  const Interface own = interface_in(process, plane);
  // Loopback has all of 127/8, and lists only one.
  if (Address(own.address, 0).loopback()) return if_nametoindex(own.name.empty() ? "lo" : own.name.c_str());
  return interface_numbers(process).value_or(InterfaceNumbers{})[static_cast<std::size_t>(plane)];
}

Unplugged unplugged_planes(const Process& process) {
  Unplugged unplugged{};
  visit_interfaces(process, [&](std::size_t plane, const ifaddrs& own) {
    unplugged[plane] = (own.ifa_flags & IFF_RUNNING) == 0;
  });
  return unplugged;
}

bool reaches_afar(const Process& process) {
  return std::ranges::any_of(
      kPlanes, [&](Plane plane) { return !Address(interface_in(process, plane).address, 0).loopback(); });
}

std::size_t buffer_limit() {
  return UdpSocket(Address("127.0.0.1", 0), {.may_be_absent = true}).receive_limit();
}

std::string low_buffer_limit() {
  const std::size_t limit = buffer_limit();
  if (limit >= kWantedBufferBytes) return {};
  return fmt::format(
      "net.core.rmem_max lets a socket hold only {0} KiB: run `sysctl -w net.core.rmem_max={1} "
      "net.core.wmem_max={1}`, and restart",
      limit >> 10, kWantedBufferBytes);
}

void BufferWatch::note(TrueTime now, std::uint64_t overflows) {
  if (std::exchange(blamed_, overflows) == overflows || now < quiet_until_) return;
  quiet_until_ = now + 60s;
  spdlog::warn("packets are being lost because {}", cause_);
}

}  // namespace fabric::runtime
