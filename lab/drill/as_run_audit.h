// Reads every replica's as-run log after a simulated drill, and holds them to each other and to the outputs.
#pragma once

#include "lab/harness/harness.h"

namespace fabric::lab {

// After the judge has finished. With `wipe`, one replica then loses its disk, and must get the same log back.
std::vector<Violation> audit_as_run(const Plant& plant, Harness& harness, Judge& judge, TrueTime end,
                                    bool wipe);

}  // namespace fabric::lab
