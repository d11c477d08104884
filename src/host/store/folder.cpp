#include "host/store/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

#include "registry/log/storage.h"

namespace fabric::store {
namespace {

namespace fs = std::filesystem;
using log::StorageError;

// What this user cannot read was not made by it, and a file system that cannot sync holds none of its data.
void sync_one(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int cause = descriptor >= 0 && ::fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) ::close(descriptor);
  if (cause == 0 || cause == EACCES || cause == EINVAL || cause == EROFS) return;
  throw StorageError("cannot sync " + path.string() + ": " + std::generic_category().message(cause));
}

}  // namespace

Folder::Folder(const fs::path& path) : path_(path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) throw StorageError(error.message());
  descriptor_ = ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor_ >= 0 && ::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return;
  const int cause = errno;
  if (descriptor_ >= 0) ::close(descriptor_);
  throw StorageError(cause == EWOULDBLOCK ? "another process is using it"
                                          : std::generic_category().message(cause));
}

Folder::~Folder() { ::close(descriptor_); }

void Folder::sync() const {
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    if (entry.is_regular_file()) sync_one(entry.path());
  }
  sync_names();
}

void Folder::sync_names() const {
  for (fs::path folder = fs::canonical(path_);; folder = folder.parent_path()) {
    sync_one(folder);
    if (!folder.has_relative_path()) return;
  }
}

std::string contents_of(const fs::path& file) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(file, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  std::string bytes(error ? 0 : size, '\0');
  if (error || !std::ifstream(file).read(bytes.data(), std::ssize(bytes)))
    throw StorageError("cannot read " + file.string() + ": " + std::generic_category().message(errno));
  return bytes;
}

}  // namespace fabric::store
