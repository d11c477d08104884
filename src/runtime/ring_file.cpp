#include "runtime/ring_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "runtime/layout.h"

namespace fabric::runtime {
namespace {

namespace fs = std::filesystem;

std::string memory_name(const fs::path& dir, const std::string& node) {
  return fmt::format("/fabric-{:016x}", fs::hash_value(ring_path(fs::weakly_canonical(dir), node)));
}

Descriptor open_memory(const std::string& name, int flags) {
  return Descriptor(
      checked(shm_open(name.c_str(), O_RDWR | O_CREAT | flags, 0640), "cannot open the ring " + name));
}

// Shared memory is open to all users, so another may have taken the name first.
bool is_ours(const Descriptor& file, std::size_t size) {
  struct stat status {};
  checked(fstat(file.get(), &status), "cannot examine the ring");
  return status.st_uid == geteuid() && static_cast<std::size_t>(status.st_size) == size;
}

}  // namespace

std::unique_ptr<Mapping> open_ring(const fs::path& dir, const std::string& node, std::size_t size) {
  const std::string name = memory_name(dir, node);
  Descriptor file = open_memory(name, 0);
  if (!is_ours(file, size)) {
    remove_ring(dir, node);
    file = open_memory(name, O_EXCL);
  }
  // Taking every page now turns a full /dev/shm into an error here, and not a crash while playing.
  checked(fallocate(file.get(), 0, 0, static_cast<off_t>(size)),
          fmt::format("cannot take {} bytes of /dev/shm for the ring", size));

  const fs::path link = ring_path(dir, node);
  fs::create_directories(link.parent_path());
  fs::remove(link);
  fs::create_symlink("/dev/shm" + name, link);
  return std::make_unique<Mapping>(size, MAP_SHARED | MAP_POPULATE, file.get());
}

void remove_ring(const fs::path& dir, const std::string& node) {
  shm_unlink(memory_name(dir, node).c_str());
  std::error_code already_gone;
  fs::remove(ring_path(dir, node), already_gone);
}

}  // namespace fabric::runtime
