#include "app/launch/occupants.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "control/digest.h"

namespace fabric::launch {
namespace {

namespace fs = std::filesystem;
using runtime::checked;
using runtime::Descriptor;

Descriptor open_folder(const fs::path& dir) {
  fs::create_directories(dir);
  return Descriptor(checked(open(dir.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + dir.string()));
}

// Each process locks the byte that stands for its name. They are shared locks, so that any user may take one.
Descriptor open_names(const fs::path& dir) {
  fs::create_directories(dir);
  const fs::path file = dir / "running.lock";
  return Descriptor(
      checked(open(file.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644), "cannot open " + file.string()));
}

off_t byte_of(const std::string& name) { return static_cast<off_t>(digest(name) >> 2); }

// A length of 0 is the whole file.
bool is_held_by_another(const Descriptor& names, off_t start, off_t length) {
  struct flock bytes {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = length
  };
  checked(fcntl(names.get(), F_OFD_GETLK, &bytes), "cannot tell what runs from the folder");
  return bytes.l_type != F_UNLCK;
}

}  // namespace

Descriptor occupy_folder(const fs::path& dir) {
  Descriptor folder = open_folder(dir);
  if (flock(folder.get(), LOCK_EX | LOCK_NB) != 0)
    throw std::runtime_error(fmt::format("a plant is already running from {}", dir.string()));
  if (is_held_by_another(open_names(dir), 0, 0))
    throw std::runtime_error(
        fmt::format("processes are already running from {}; stop them first", dir.string()));
  return folder;
}

bool is_occupied_by_up(const fs::path& dir) { return flock(open_folder(dir).get(), LOCK_SH | LOCK_NB) != 0; }

bool is_name_occupied(const fs::path& dir, const std::string& name) {
  return is_held_by_another(open_names(dir), byte_of(name), 1);
}

Descriptor occupy_name(const fs::path& dir, const std::string& name, bool successor) {
  Descriptor names = open_names(dir);
  struct flock byte {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte_of(name), .l_len = 1
  };
  checked(fcntl(names.get(), F_OFD_SETLK, &byte), "cannot lock running.lock in " + dir.string());
  if (!successor && is_held_by_another(names, byte.l_start, 1))
    throw std::runtime_error(fmt::format("\"{}\" is already running from {}", name, dir.string()));
  return names;
}

}  // namespace fabric::launch
