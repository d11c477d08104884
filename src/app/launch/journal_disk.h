// The file of a node's journal.
#pragma once

#include <filesystem>

#include "base/io/io.h"
#include "node/agent/journal_disk.h"

namespace fabric::launch {

// A failure is logged once, and stops nothing: the node must play.
JournalDisk journal_disk(const std::filesystem::path& dir, const std::string& node, Io& io);

}  // namespace fabric::launch
