// When a client asks another replica as well, and how a replica keeps it from doing so needlessly. A frozen
// replica says nothing, and a busy one says that the request is queued. See journal/hedging.md.
#pragma once

#include <algorithm>

#include "base/time/instant.h"

namespace fabric::hedging {

// A calm replica has answered by then, and the others have begun to replace a leader that has frozen.
inline constexpr Nanos kSilence = 25ms;

// Ages count from the sending. A client that last heard of its request at that age asks the next replica at
// this one.
constexpr Nanos next_ask(Nanos heard) { return 2 * heard + kSilence; }

// A replica that last spoke of it at that age does so again at this one, which leaves the word 20 ms and more
// to arrive. So a request that waits for all of its life costs a dozen words, and most cost none.
constexpr Nanos next_word(Nanos spoke) { return spoke * 3 / 2 + 5ms; }

// After so many rounds of the replicas that gave no verdict, a client rests for this long. The first outlasts
// an election, and the last still leaves several rounds in a command's time.
constexpr Nanos rest_after(int rounds) { return 50ms * (1 << std::clamp(rounds - 1, 0, 3)); }

}  // namespace fabric::hedging
