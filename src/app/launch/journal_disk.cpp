#include "app/launch/journal_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "app/launch/disks.h"
#include "host/runtime/system.h"

namespace fabric::launch {
namespace {

constexpr char kStale = '\xff';  // in place of a journal's last zero: see journal_file.cpp

struct JournalOnDisk {
  std::filesystem::path path;
  std::function<void(const std::string&)> write_whole;
  ino_t inode = 0;
  bool has_failed = false;

  bool replace(std::string_view bytes, std::size_t room) try {
    write_whole(std::string(bytes).append(room, '\0'));
    struct stat status {};
    runtime::checked(stat(path.c_str(), &status), "cannot find " + path.string());
    inode = status.st_ino;
    has_failed = false;
    return true;
  } catch (const std::exception& error) {
    if (!std::exchange(has_failed, true)) spdlog::error("cannot note what it has aired: {}", error.what());
    if (!mark_stale()) unlink(path.c_str());
    return false;
  }

  // This needs no room, and keeps the cuts that the file has.
  bool mark_stale() const {
    const runtime::Descriptor file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
    const off_t last = lseek(file.get(), -1, SEEK_END);
    char byte = 0;
    return last >= 0 && pread(file.get(), &byte, 1, last) == 1 &&
           (byte != 0 || (pwrite(file.get(), &kStale, 1, last) == 1 && fdatasync(file.get()) == 0));
  }

  // Only to the file that it made, which the other process of a hand-over may have replaced.
  bool write(std::size_t offset, std::string_view bytes, bool sync) const {
    const runtime::Descriptor out(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
    struct stat status {};
    return fstat(out.get(), &status) == 0 && status.st_ino == inode &&
           pwrite(out.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes) &&
           (!sync || fdatasync(out.get()) == 0);
  }
};

}  // namespace

JournalDisk journal_disk(const std::filesystem::path& dir, const std::string& node, Io& io) {
  nmos_node::NodeFile found = node_file(dir, "aired", node);
  const auto file = std::make_shared<JournalOnDisk>(JournalOnDisk{dir / "aired" / node, found.write});
  std::string bytes = std::move(found.text).value_or("");
  // The last run could not have marked it on a read-only disk.
  if (bytes.ends_with('\0') && access(file->path.parent_path().c_str(), W_OK) != 0) bytes.back() = kStale;
  return {.bytes = std::move(bytes),
          .aside =
              [&io](std::function<void()> work, std::function<void()> done) {
                io.aside(std::move(work), [done = std::move(done)](LocalTime) { done(); });
              },
          .replace = std::bind_front(&JournalOnDisk::replace, file),
          .write = std::bind_front(&JournalOnDisk::write, file),
          .time = []() -> Nanos { return std::chrono::steady_clock::now().time_since_epoch(); }};
}

}  // namespace fabric::launch
