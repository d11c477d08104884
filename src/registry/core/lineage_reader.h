// Where the registry's entries and snapshots state their lineage.
#pragma once

#include "control/channel.h"
#include "registry/log/log.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {

// What cannot be read is reported when it is applied.
inline log::LineageReader lineage_reader() {
  const auto in_snapshot = [](std::span<const std::string> pieces) {
    pb::Piece head;
    return !pieces.empty() && head.ParseFromString(pieces.front()) ? head.lineage() : 0;
  };
  const auto in_entry = [](std::string_view data) {
    Pooled<pb::Entry> entry;
    return entry.parse(data) ? entry->catalog().lineage() : 0;
  };
  return {in_snapshot, in_entry};
}

}  // namespace fabric::registry
