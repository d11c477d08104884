// Preloaded, this makes a large piece of shared memory as slow to get as on a host that is short of it.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fallocate(int file, int mode, off_t offset, off_t length) {
  if (length >= 32 << 20) sleep(3);
  return static_cast<int>(syscall(SYS_fallocate, file, mode, offset, length));
}
