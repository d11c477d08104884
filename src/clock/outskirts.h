// Routes that stay on one side of the plant's middle. A step of that whole side takes along every router that
// confirms their clocks, and only the links that lead in to the middle can show it.
#pragma once

#include <vector>

#include "clock/assumptions.h"
#include "clock/ranking.h"

namespace fabric::clock {

// By process: whether it has sources whose media comes to `node` without passing the middle.
std::vector<bool> sources_beside(const Plant& plant, const Ranking& ranking, ProcessId node);

// Whether it leads out to two source nodes, and to a destination that cannot wait for the usual exchanges.
bool is_brisk(const Plant& plant, const Ranking& ranking, const Link& link);

// The same, whatever the destination's link offset.
bool borders_a_site(const Plant& plant, const Ranking& ranking, const Link& link);

// Whether that port leads toward the middle from such a side, or from one of its sources.
bool guards_a_site(const Plant& plant, const Ranking& ranking, ProcessId process, const Port& port);

// For so long such a link may bring no message on time. That allows for one late message, and leaves time to
// testify before showing_around() is over.
inline constexpr Nanos kBriskSilence = 5300us;
inline constexpr Nanos kUsualSilence = 26ms;

// And for so much longer, which is how far its stated jitter and clumps can hold a message up.
Nanos stated_spread(const Link& link);

// After a frame's end, until the links around `node` have shown a step within it, or been called silent.
Nanos showing_around(const Plant& plant, const Ranking& ranking, const Assumptions& assumed, ProcessId node);

}  // namespace fabric::clock
