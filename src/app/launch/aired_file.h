// The file in which a node notes the takes that it has aired.
#pragma once

#include <filesystem>

#include "base/io/io.h"
#include "node/agent/aired_disk.h"

namespace fabric::launch {

// A failure is logged once, and stops nothing: the node must play.
AiredDisk aired_disk(const std::filesystem::path& file, std::string found, Io& io);

}  // namespace fabric::launch
