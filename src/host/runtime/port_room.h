// How much a trunk's port holds unread (socket_bank.h). The simulator goes by these too.
#pragma once

#include "base/time/instant.h"

namespace fabric::runtime {

// A port gets more sockets once this much of its traffic would fill one: a host's pause of 30 ms, which may
// follow a rest of 15.
inline constexpr Nanos kPauseRiddenOut = 50ms;

// What they then hold between them, as net.core.rmem_max counts. The kernel allows as much again for its own
// overheads, of which whole batches need little.
inline constexpr std::size_t kDeepPortBytes = 32 << 20;

}  // namespace fabric::runtime
