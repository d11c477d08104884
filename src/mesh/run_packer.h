// Packs runs into the equal datagrams that segmentation offload needs.
#pragma once

#include <functional>

#include "base/wire/trunk.h"

namespace fabric {

struct Packaging {
  std::size_t room = 0;  // the largest datagram
  wire::TrunkKind kind = wire::TrunkKind::live;
  std::optional<wire::Cue> cue;  // for the last datagram, which is then sent even with no run to carry
};

using SendBatch = std::function<void(Datagrams)>;

// Sends the runs, in order, in as few batches as may be. A run is cut where a datagram ends, and the parts
// that an earlier hop cut share a label again. `scratch` has kMaxBatchBytes. Returns how many packets fitted
// no datagram.
std::size_t pack_runs(std::span<const wire::Run> runs, const Packaging& packaging, MutableBytes scratch,
                      const SendBatch& send);

}  // namespace fabric
