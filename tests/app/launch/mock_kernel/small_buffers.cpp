// Preloaded, this gives a process the socket buffers of an ordinary user on a Debian host, whatever this host
// allows.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int setsockopt(int socket, int level, int name, const void* value, socklen_t size) noexcept {
  int bytes = 212'992;
  if (level == SOL_SOCKET && (name == SO_RCVBUFFORCE || name == SO_SNDBUFFORCE)) {
    errno = EPERM;
    return -1;
  }
  if (level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF)) {
    bytes = std::min(bytes, *static_cast<const int*>(value));
    value = &bytes;
  }
  return static_cast<int>(syscall(SYS_setsockopt, socket, level, name, value, size));
}
