#include "host/runtime/tenure.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>

namespace fabric::runtime::tenure {
namespace {

struct Bound {
  std::string name;
  int number = -1;
  ino_t inode = 0;  // tells it from whatever has that number after it is closed
  bool copied = false;
};

std::atomic<bool> is_on_air = true;
std::recursive_mutex lists_mutex;
std::vector<Bound> bound_sockets;
std::vector<NamedSocket> handed_over;

ino_t inode_of(int file) {
  struct stat status {};
  return fstat(file, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

}  // namespace

bool on_air() { return is_on_air.load(std::memory_order_relaxed); }
void set_on_air(bool on) { is_on_air = on; }

void note_bound(std::string name, int socket) {
  const std::lock_guard lock(lists_mutex);
  std::erase_if(bound_sockets, [&](const Bound& each) { return each.number == socket; });
  bound_sockets.push_back({std::move(name), socket, inode_of(socket)});
}

std::vector<NamedSocket> copy_new() {
  const std::lock_guard lock(lists_mutex);
  std::vector<NamedSocket> copies;
  for (Bound& each : bound_sockets) {
    if (std::exchange(each.copied, true)) continue;
    Descriptor copy(fcntl(each.number, F_DUPFD_CLOEXEC, 0));
    if (inode_of(copy.get()) != each.inode) continue;
    handed_over.push_back({each.name, Descriptor(fcntl(copy.get(), F_DUPFD_CLOEXEC, 0))});
    copies.push_back({each.name, std::move(copy)});
  }
  return copies;
}

void add_to_bequest(NamedSocket socket) {
  const std::lock_guard lock(lists_mutex);
  handed_over.push_back(std::move(socket));
}

void end_bequest() {
  const std::lock_guard lock(lists_mutex);
  handed_over.clear();
  for (Bound& each : bound_sockets) each.copied = false;
}

Descriptor claim(const std::string& name) {
  const std::lock_guard lock(lists_mutex);
  for (const NamedSocket& each : handed_over) {
    if (each.name != name) continue;
    const ino_t inode = inode_of(each.socket.get());
    const auto uses_it = [inode](const Bound& user) {
      return user.inode == inode && inode_of(user.number) == inode;
    };
    if (std::ranges::none_of(bound_sockets, uses_it))
      return Descriptor(fcntl(each.socket.get(), F_DUPFD_CLOEXEC, 0));
  }
  return Descriptor();
}

void open_together(const std::string& first_name, const std::function<void()>& open) {
  const std::lock_guard lock(lists_mutex);
  if (handed_over.empty() || std::ranges::count(handed_over, first_name, &NamedSocket::name) != 0) open();
}

}  // namespace fabric::runtime::tenure
