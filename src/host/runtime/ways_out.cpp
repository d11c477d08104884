#include "host/runtime/ways_out.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <fstream>
#include <limits>

#include "host/runtime/address.h"
#include "host/runtime/system.h"

namespace fabric::runtime {
namespace {

struct RouteQuestion {
  template <class Value>
  struct alignas(RTA_ALIGNTO) Attribute {
    Attribute(unsigned short type, Value given) : header{RTA_LENGTH(sizeof(Value)), type}, value(given) {}

    rtattr header;
    Value value;
  };
  nlmsghdr header;
  rtmsg route;
  Attribute<std::uint32_t> from;
  Attribute<std::uint32_t> to;
  Attribute<std::uint32_t> interface;  // 0 for any
  Attribute<std::uint8_t> protocol;
  Attribute<std::uint16_t> from_port;
  Attribute<std::uint16_t> to_port;
};

struct NextHop {
  unsigned interface = 0;
  std::uint32_t host = 0;

  auto operator<=>(const NextHop&) const = default;
};

// It has no interface if there is no route. The kernel has answered by the time that `send` returns.
NextHop next_hop(const Descriptor& kernel, const WayOut& way) {
  const RouteQuestion question{
      .header = {.nlmsg_len = sizeof question, .nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST},
      .route = {.rtm_family = AF_INET,
                .rtm_dst_len = 32,
                .rtm_src_len = 32,
                .rtm_tos = static_cast<std::uint8_t>(way.dscp << 2)},
      .from = {RTA_SRC, way.from},
      .to = {RTA_DST, way.to},
      .interface = {RTA_OIF, way.interface.empty() ? 0 : if_nametoindex(way.interface.c_str())},
      .protocol = {RTA_IP_PROTO, IPPROTO_UDP},
      .from_port = {RTA_SPORT, htons(way.from_port)},
      .to_port = {RTA_DPORT, htons(way.to_port)}};
  alignas(nlmsghdr) std::array<char, 1024> buffer{};
  if (send(kernel.get(), &question, sizeof question, 0) < 0) return {};
  const ssize_t size = recv(kernel.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  auto* answer = reinterpret_cast<nlmsghdr*>(buffer.data());
  if (!NLMSG_OK(answer, size) || answer->nlmsg_type != RTM_NEWROUTE) return {};
  int left = static_cast<int>(RTM_PAYLOAD(answer));
  NextHop hop{.host = way.to};
  for (rtattr* each = RTM_RTA(NLMSG_DATA(answer)); RTA_OK(each, left); each = RTA_NEXT(each, left)) {
    if (each->rta_type == RTA_OIF) std::memcpy(&hop.interface, RTA_DATA(each), sizeof hop.interface);
    if (each->rta_type == RTA_GATEWAY) std::memcpy(&hop.host, RTA_DATA(each), sizeof hop.host);
  }
  return hop;
}

// A host may have been sought on an interface that it is not on, so an entry speaks only for its own.
std::set<NextHop> unresolved_hops() {
  std::set<NextHop> hops;
  std::ifstream table("/proc/thread-self/net/arp");
  std::string address;
  std::string unused;
  unsigned flags = 0;
  std::string interface;
  // The first line names the columns.
  while (table.ignore(std::numeric_limits<std::streamsize>::max(), '\n') >> address >> unused >> std::hex >>
         flags >> unused >> unused >> interface) {
    if ((flags & ATF_COM) == 0) hops.insert({if_nametoindex(interface.c_str()), Address(address, 0).host()});
  }
  return hops;
}

bool lacks_carrier(const Descriptor& kernel, unsigned number) {
  ifreq interface {};
  interface.ifr_ifindex = static_cast<int>(number);
  return ioctl(kernel.get(), SIOCGIFNAME, &interface) == 0 &&
         ioctl(kernel.get(), SIOCGIFFLAGS, &interface) == 0 && (interface.ifr_flags & IFF_RUNNING) == 0;
}

}  // namespace

BlockedWays find_blocked(const std::set<WayOut>& ways) {
  const Descriptor kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  const std::set<NextHop> unresolved = unresolved_hops();
  BlockedWays blocked;
  for (const WayOut& way : ways) {
    const NextHop hop = next_hop(kernel, way);
    if (lacks_carrier(kernel, hop.interface)) blocked.unplugged.insert(way);
    if (unresolved.contains(hop)) blocked.unanswered.insert(way);
  }
  return blocked;
}

}  // namespace fabric::runtime
