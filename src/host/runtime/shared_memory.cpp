#include "host/runtime/shared_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/mman.h>
#include <sys/stat.h>

#include <tuple>
#include <utility>

#include "host/runtime/layout.h"

namespace fabric::runtime {
namespace {

namespace fs = std::filesystem;

std::string memory_name(const fs::path& key) {
  return fmt::format("/fabric-{:016x}",
                     fs::hash_value(fs::weakly_canonical(key.parent_path()) / key.filename()));
}

// Root acts for the folder's owner, who could neither use nor remove what root had kept for itself.
std::pair<uid_t, gid_t> rightful_owner(const fs::path& key) {
  struct stat folder {};
  if (geteuid() != 0 || stat(key.parent_path().c_str(), &folder) != 0 || folder.st_uid == 0)
    return {geteuid(), getegid()};
  return {folder.st_uid, folder.st_gid};
}

// The kernel may refuse O_CREAT on another user's file, even to root.
Descriptor open_memory(const fs::path& key, int flags) {
  const std::string name = memory_name(key);
  int file = flags == 0 ? shm_open(name.c_str(), O_RDWR, 0) : -1;
  if (file < 0) file = shm_open(name.c_str(), O_RDWR | O_CREAT | flags, 0640);
  const int error = errno;
  if (file >= 0) return Descriptor(file);
  throw std::system_error(
      error, std::generic_category(),
      fmt::format(
          "cannot open shared memory for {}{}", key.string(),
          error == EACCES || error == EEXIST ? fmt::format(", as another user has /dev/shm{}", name) : ""));
}

// Shared memory is open to all users, so another may have taken the name first.
bool is_ours(const Descriptor& file, std::size_t size, uid_t owner) {
  struct stat status {};
  checked(fstat(file.get(), &status), "cannot examine shared memory");
  return (status.st_uid == geteuid() || status.st_uid == owner) &&
         (status.st_size == 0 || std::cmp_equal(status.st_size, size));
}

}  // namespace

// Each frame of a ring lies on other small pages than the last, and in a virtual machine finding a page takes
// as long as copying it. A kernel that cannot make huge ones leaves them as they are. One small page is
// enough to make a huge one of, and that is over ten times as fast as filling them all first.
std::unique_ptr<Mapping> map_shared(int file, std::size_t size) {
  std::uint8_t* free =
      Mapping(size + kHugePage, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1).bytes().data();
  auto mapping = std::make_unique<Mapping>(size, MAP_SHARED, file,
                                           free + -reinterpret_cast<std::uintptr_t>(free) % kHugePage);
  std::uint8_t* const start = mapping->bytes().data();
  for (std::size_t at = 0; at < size; at += kHugePage) madvise(start + at, 1, MADV_POPULATE_WRITE);
  madvise(start, size, MADV_COLLAPSE);
  madvise(start, size, MADV_POPULATE_WRITE);
  return mapping;
}

std::unique_ptr<Mapping> open_shared(const fs::path& key, std::size_t size) {
  const auto [user, group] = rightful_owner(key);
  Descriptor file = open_memory(key, 0);
  if (!is_ours(file, size, user)) {
    remove_shared(key);
    file = open_memory(key, O_EXCL);
  }
  if (user != geteuid()) std::ignore = fchown(file.get(), user, group);  // a container may forbid it
  checked(ftruncate(file.get(), static_cast<off_t>(size)), "cannot size shared memory for " + key.string());
  auto mapping = map_shared(file.get(), size);
  // Taking every page now turns a full /dev/shm into an error here, and not a crash while playing.
  checked(fallocate(file.get(), 0, 0, static_cast<off_t>(size)),
          fmt::format("cannot take {} bytes of /dev/shm for {}", size, key.string()));
  return mapping;
}

void remove_shared(const fs::path& key) { shm_unlink(memory_name(key).c_str()); }

std::unique_ptr<Mapping> open_ring(const fs::path& dir, const std::string& node, std::size_t size) {
  const fs::path link = ring_path(dir, node);
  fs::create_directories(link.parent_path());
  fs::remove(link);
  auto ring = open_shared(link, size);
  fs::create_symlink("/dev/shm" + memory_name(link), link);
  return ring;
}

std::unique_ptr<Mapping> share_ring(const fs::path& dir, const std::string& node, std::size_t size) {
  const fs::path link = ring_path(dir, node);
  if (fs::file_size(link) != size)
    throw std::runtime_error(fmt::format("cannot take over: {} would have another size", link.string()));
  return open_shared(link, size);
}

void remove_ring(const fs::path& dir, const std::string& node) {
  remove_shared(ring_path(dir, node));
  std::error_code already_gone;
  fs::remove(ring_path(dir, node), already_gone);
}

}  // namespace fabric::runtime
