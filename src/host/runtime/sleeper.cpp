#include "host/runtime/sleeper.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>

namespace fabric::runtime {

Sleeper::Sleeper() : events_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot open an epoll set")) {}

void Sleeper::watch(int descriptor, Cause cause) {
  epoll_event event{.events = EPOLLIN, .data = {.u32 = cause}};
  checked(epoll_ctl(events_.get(), EPOLL_CTL_ADD, descriptor, &event), "cannot watch a socket");
}

void Sleeper::watch_sockets(std::vector<int> descriptors) {
  for (const int old : sockets_) {
    if (std::ranges::count(descriptors, old) == 0) epoll_ctl(events_.get(), EPOLL_CTL_DEL, old, nullptr);
  }
  for (const int wanted : descriptors) {
    if (std::ranges::count(sockets_, wanted) == 0) watch(wanted, sockets);
  }
  sockets_ = std::move(descriptors);
}

unsigned Sleeper::sleep(Nanos longest) const {
  std::array<epoll_event, 8> events;  // any more are reported by the next call
  const timespec timeout = to_timespec(longest);
  const int ready = epoll_pwait2(events_.get(), events.data(), events.size(), &timeout, nullptr);
  if (ready < 0 && errno != EINTR) checked(ready, "cannot sleep by epoll_pwait2, which needs Linux 5.11");
  unsigned causes = 0;
  for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) causes |= event.data.u32;
  return causes;
}

}  // namespace fabric::runtime
