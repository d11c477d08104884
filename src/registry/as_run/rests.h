// A rest is a time for which the whole registry was told to stop. No take was made, and each node's account
// says what is known of its outputs, so it is no gap. Nor is it covered, since it must not count toward the
// retention.
#pragma once

#include "registry/as_run/archive.h"

namespace fabric::as_run {

// Adds each gap that is a rest. A gap that merely lies in one is not, since that may have ended at a wrong
// date.
Spans with_rests(Spans covered, const Spans& rests);

}  // namespace fabric::as_run
