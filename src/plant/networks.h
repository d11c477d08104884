// The networks that a process is on, and where it may call or stream at a device's request.
#pragma once

#include "plant/plant.h"

namespace fabric {

// "10.1.0.0/16", or one address. Throws std::invalid_argument.
Network parse_network(const std::string& text);

bool is_within(const std::vector<Network>& networks, std::uint32_t address);

// Whether `address` is an IPv4 number within `allowed_networks`. A name never is: it could resolve anywhere.
bool may_reach(const Plant& plant, const std::string& address);

// An address is on one interface, whichever plane names it.
Interface interface_at(const Process& process, const std::string& address);

// The plane's own, or else the process's `address`.
Interface interface_in(const Process& process, Plane plane);

// A plain RTP stream's first leg is red, and its second blue.
constexpr Plane plane_of_leg(std::size_t leg) { return leg == 0 ? Plane::red : Plane::blue; }
inline std::string address_of_leg(const Process& node, std::size_t leg) {
  return interface_in(node, plane_of_leg(leg)).address;
}

// The plane that tells a port from others of the same address. It is red unless the node has two networks
// and the address is a group's, since each network has its own groups.
Plane plane_of_port(const Process& node, const std::string& address, Plane plane);

struct DialAddress {
  std::string name;  // or an IPv4 address
  std::uint16_t port = 0;
};

// As in Link::dial. Throws std::invalid_argument.
DialAddress parse_dial(const std::string& text);

// Which of its host's two lines a dialled link takes.
inline std::uint32_t line_of(const Link& link) { return link.planes.red ? 0 : 1; }

// Whether the two can have a control connection. If not, their messages go by the plant's links.
bool has_direct_way(const Plant& plant, ProcessId a, ProcessId b);

// Which end makes it. Everyone dials the replicas, and of two replicas the later dials the earlier.
bool connects_to(const Plant& plant, ProcessId from, ProcessId to);

// A link in one plane uses that plane's. One in both uses the process's `address`.
Interface interface_on(const Process& process, const Link& link);

}  // namespace fabric
