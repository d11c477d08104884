// A replica's data folder.
#pragma once

#include <filesystem>
#include <memory>

#include "registry/log/storage.h"

namespace fabric::store {

// Creates the folder if need be, and locks it. Throws log::StorageError if another process has it, or a
// later version wrote it. Corrupt files are set aside, and the replica starts empty and catches up.
std::unique_ptr<log::Storage> open(const std::filesystem::path& folder);

bool has_log(const std::filesystem::path& folder);

}  // namespace fabric::store
