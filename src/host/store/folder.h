// A replica's data folder: made if need be, and locked against other processes.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace fabric::store {

class Folder {
 public:
  explicit Folder(const std::filesystem::path& path);
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder();

  std::filesystem::path operator/(std::string_view file) const { return path_ / file; }

  // Makes all that can be read in it, and the way to it, outlast a power cut. SQLite syncs neither the
  // folders above its own, nor a commit that it finds from a process which was killed before syncing it. Not
  // while a database is open here: closing any descriptor of a file drops SQLite's locks on it.
  void sync() const;
  void sync_names() const;  // but not what the files hold

 private:
  std::filesystem::path path_;
  int descriptor_ = -1;
};

// Empty if there is no such file. Throws log::StorageError if it cannot be read.
std::string contents_of(const std::filesystem::path& file);

}  // namespace fabric::store
