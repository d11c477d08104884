// A replica's data folder.
#pragma once

#include <filesystem>
#include <memory>

#include "registry/log/storage.h"

namespace fabric::store {

// Creates the folder if need be, and locks it. Throws log::StorageError if another process has it, a later
// version wrote it, or it cannot be read. Corrupt files are set aside, and the replica then catches up.
std::unique_ptr<log::Storage> open(const std::filesystem::path& folder);

bool has_log(const std::filesystem::path& folder);

// Not so after a start that only waited for other replicas.
bool has_used_log(const std::filesystem::path& folder);

}  // namespace fabric::store
