// Migrates entries and snapshots of format 1, whose records kept a take's state in three fields and never
// said that one had cut.
#pragma once

#include <span>

#include "registry/migration/frozen/stored.pb.h"

namespace fabric::frozen {

pb::Entry from_format1(pb::Entry entry);
std::vector<std::string> from_format1(std::span<const std::string> pieces);  // throws FormatError

}  // namespace fabric::frozen
