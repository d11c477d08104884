// SQLite ends its write-ahead file at the first frame that fails its checksum, and says nothing. That is
// right for a write that a power cut tore, but not for one that was damaged after it was synced.
#pragma once

#include <filesystem>

namespace fabric::store {

// Whether SQLite would drop a commit that is known to have been synced. Throws log::StorageError if the file
// is there and cannot be read.
bool hides_commits(const std::filesystem::path& wal);

}  // namespace fabric::store
