// How much later than the plant file says one step of a take may be. Pure functions of what was measured.
//
// A take waits for the next frame, which adds anything up to a frame to its margin. So a step that is later
// than the margin by a tenth of a frame misses once in ten times, and every chance here is of a miss.
#pragma once

#include <span>
#include <vector>

#include "base/time/instant.h"

namespace fabric::registry {

inline constexpr double kChanceOfMissing = 0.001;  // for each step of a salvo

// How late the step was in one earlier salvo, at its last node. Negative if it was early.
struct Observed {
  Nanos late{0};
  Nanos age{0};
};

struct Margin {
  Nanos typical{0};
  Nanos safe{0};
};

// From earlier salvos of about this size, the newest first. `prior` stands in while there are too few. The
// worst may have met a one-off fault, so it counts for no more than `one_off` beyond the next.
Margin margin_from(std::vector<Observed> salvos, Nanos prior, Nanos one_off, Nanos frame);

// One process's stalls, each cut down to what it does by habit: one or two long ones foretell nothing.
std::vector<Nanos> habitual(std::vector<Nanos> stalls);

// For a step that waits for every one of some processes, from all their stalls in Stalls::kWindow.
Nanos margin_for_stalls(std::span<const Nanos> stalls, Nanos frame);

// For a step that crosses the network to some nodes, from the hold-ups of all their round trips.
Nanos margin_for_hold_ups(std::vector<Nanos> hold_ups);

// Salvos and stalls together. Stalls are known before the first salvo, and on the processes of this one.
Margin margin_for(Margin earlier, std::span<const Nanos> stalls, Nanos frame);

}  // namespace fabric::registry
