// The times on which stored entries' effects depended.
#pragma once

#include "base/time/instant.h"

namespace fabric::frozen::timing {

inline constexpr Nanos kRelayLead = 1s;        // a third party's device got a take this long before its frame
inline constexpr Nanos kRequestLife = 2500ms;  // no leader took up an older request
inline constexpr Nanos kFarAhead = 10s;        // a time that fell back by more had been set back
inline constexpr Nanos kContact = 1s;          // a node that was silent for longer was cut off

}  // namespace fabric::frozen::timing
