// A replica's as-run log on disk.
#pragma once

#include <filesystem>

#include "registry/as_run/storage.h"

namespace fabric::store {

// In a data folder that this process has locked. It touches the disk only when it is used, so a replica
// starts whatever the state of the file.
std::shared_ptr<as_run::Storage> open_as_run(const std::filesystem::path& folder);

}  // namespace fabric::store
