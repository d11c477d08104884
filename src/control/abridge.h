// A long timeline is pushed without the takes and withdrawals that its node holds already, so that an entry
// costs what it changes, and not all that waits.
#pragma once

#include "control/control.pb.h"
#include "control/timeline.h"

namespace fabric {

using IsLate = std::function<bool(const Take&)>;

// For a node that has every entry through `since`. With 0, nothing is left out.
void abridge(DestinationId destination, const Timeline& timeline, Revision since, const IsLate& is_late,
             pb::Timeline& out);

// Nothing, unless `held` has all that was left out.
std::optional<Timeline> fill_out(const pb::Timeline& message, const Timeline& held);

// Of a push that is no news: takes the word `late` off each of `held`'s takes that this has as timely.
void accept_vouching(const pb::Timeline& message, Timeline& held);

}  // namespace fabric
