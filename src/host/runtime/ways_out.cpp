#include "host/runtime/ways_out.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "host/runtime/system.h"

namespace fabric::runtime {
namespace {

struct RouteQuestion {
  struct Host {
    rtattr header;
    std::uint32_t address;
  };
  nlmsghdr header;
  rtmsg route;
  Host from;
  Host to;
};

// The interface's number, or 0. The kernel has answered by the time that `send` returns.
int interface_of(const Descriptor& kernel, WayOut way) {
  const RouteQuestion question{
      .header = {.nlmsg_len = sizeof question, .nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST},
      .route = {.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32},
      .from = {{sizeof question.from, RTA_SRC}, way.from},
      .to = {{sizeof question.to, RTA_DST}, way.to}};
  alignas(nlmsghdr) std::array<char, 1024> buffer{};
  if (send(kernel.get(), &question, sizeof question, 0) < 0) return 0;
  const ssize_t size = recv(kernel.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  auto* answer = reinterpret_cast<nlmsghdr*>(buffer.data());
  if (!NLMSG_OK(answer, size) || answer->nlmsg_type != RTM_NEWROUTE) return 0;
  int left = static_cast<int>(RTM_PAYLOAD(answer));
  int number = 0;
  for (rtattr* each = RTM_RTA(NLMSG_DATA(answer)); RTA_OK(each, left); each = RTA_NEXT(each, left)) {
    if (each->rta_type == RTA_OIF) std::memcpy(&number, RTA_DATA(each), sizeof number);
  }
  return number;
}

bool lacks_carrier(const Descriptor& kernel, int number) {
  ifreq interface {};
  interface.ifr_ifindex = number;
  return ioctl(kernel.get(), SIOCGIFNAME, &interface) == 0 &&
         ioctl(kernel.get(), SIOCGIFFLAGS, &interface) == 0 && (interface.ifr_flags & IFF_RUNNING) == 0;
}

}  // namespace

std::set<WayOut> those_with_no_carrier(const std::set<WayOut>& ways) {
  const Descriptor kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  std::set<WayOut> found;
  for (const WayOut way : ways) {
    if (lacks_carrier(kernel, interface_of(kernel, way))) found.insert(way);
  }
  return found;
}

}  // namespace fabric::runtime
