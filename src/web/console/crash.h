// A crash that the process comes back from, since nothing else restarts the processes of a demo.
#pragma once

#include <csignal>

#include "base/time/instant.h"

namespace fabric::console {

inline constexpr Nanos kFaultLife = 10s;

// Replaces the process with a new start of itself. As in a kill, every thread stops where it is, sockets
// close and memory is lost. Call it on the main thread, which keeps the process tied to its parent.
void crash();

// At the start of a process: after such a crash, stays dead for kFaultLife. False if told to stop meanwhile.
bool outlast_crash(const sigset_t& stop_signals);

}  // namespace fabric::console
