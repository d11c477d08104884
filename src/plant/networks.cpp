#include "plant/networks.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/url/authority_view.hpp>

#include "plant/units.h"

namespace fabric {

namespace ip = boost::asio::ip;

Network parse_network(const std::string& text) {
  boost::system::error_code error;
  const auto network = ip::make_network_v4(text.find('/') == std::string::npos ? text + "/32" : text, error);
  if (error) throw std::invalid_argument(fmt::format(R"("{}" is not a network such as "10.1.0.0/16")", text));
  return {network.network().to_uint(), network.netmask().to_uint()};
}

bool is_within(const std::vector<Network>& networks, std::uint32_t address) {
  return std::ranges::any_of(
      networks, [address](const Network& network) { return (address & network.mask) == network.address; });
}

bool may_reach(const Plant& plant, const std::string& address) {
  boost::system::error_code error;
  const std::uint32_t number = ip::make_address_v4(address, error).to_uint();
  return !error && is_within(plant.allowed_networks, number);
}

Interface interface_at(const Process& process, const std::string& address) {
  for (const std::optional<Interface>& own : process.interfaces) {
    if (own && own->address == address) return *own;
  }
  return {address};
}

Interface interface_in(const Process& process, Plane plane) {
  return process.interfaces[static_cast<int>(plane)].value_or(interface_at(process, process.address));
}

Plane plane_of_port(const Process& node, const std::string& address, Plane plane) {
  return is_multicast(address) && interface_in(node, plane) != interface_in(node, Plane::red) ? plane
                                                                                              : Plane::red;
}

DialAddress parse_dial(const std::string& text) {
  const auto parts = boost::urls::parse_authority(text);
  if (!parts || parts->has_userinfo() || parts->port_number() == 0 || parts->encoded_host().empty() ||
      text.find_first_of("[%") != std::string::npos) {
    throw std::invalid_argument(
        fmt::format(R"("{}" is not a name and a UDP port, such as "hub.example.net:7800")", text));
  }
  return {parts->host(), parts->port_number()};
}

bool has_direct_way(const Plant& plant, ProcessId a, ProcessId b) {
  return !plant.processes[a].dials && !plant.processes[b].dials;
}

bool connects_to(const Plant& plant, ProcessId from, ProcessId to) {
  return plant.processes[to].role == Role::registry && has_direct_way(plant, from, to) &&
         (plant.processes[from].role != Role::registry || from > to);
}

Interface interface_on(const Process& process, const Link& link) {
  if (link.planes.red == link.planes.blue) return interface_at(process, process.address);
  return interface_in(process, link.planes.red ? Plane::red : Plane::blue);
}

}  // namespace fabric
