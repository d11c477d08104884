// Making one replica the only voter while all are stopped, on the disks of a majority.
#pragma once

#include <map>

#include "registry/log/log.h"

namespace fabric::log {

// The names of the log's voters, if it has several and they were stored under another origin.
std::vector<std::string> former_voters(Storage& disk, std::uint64_t origin, const NamesReader& reader);

// Does what their leader would: the fullest log, and an entry that needs the heir's vote, go to each disk.
// So the heir has all that was committed, and no majority can carry on without it. Returns false, with
// nothing written, unless the sound disks of the heir's lineage are those of most voters.
bool bequeath(const std::map<std::string, Storage*>& disks, const std::string& heir,
              const LineageReader& reader, const NamesReader& names = {});

}  // namespace fabric::log
