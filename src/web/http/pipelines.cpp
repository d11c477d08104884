#include "web/http/pipelines.h"

#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <vector>

namespace fabric::http {

bool kernel_holds_input(int descriptor) {
  int bytes = 0;
  return ::ioctl(descriptor, FIONREAD, &bytes) == 0 && bytes > 0;
}

void Pipelines::pause(int descriptor, bool holds_input) {
  const std::lock_guard lock(mutex_);
  paused_[descriptor] = holds_input;
}

void Pipelines::resume(int descriptor) {
  const std::lock_guard lock(mutex_);
  paused_.erase(descriptor);
}

// A thread that carries media asks this, so it never waits for the lock. A needless yes only delays a 404.
bool Pipelines::hold_requests() const {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return true;
  std::vector<pollfd> sockets;
  for (const auto& [descriptor, holds_input] : paused_) {
    if (holds_input) return true;
    sockets.push_back({descriptor, POLLIN});
  }
  return !sockets.empty() && ::poll(sockets.data(), sockets.size(), 0) > 0 &&
         std::ranges::any_of(
             sockets, [](const pollfd& each) { return each.revents != 0 && kernel_holds_input(each.fd); });
}

}  // namespace fabric::http
