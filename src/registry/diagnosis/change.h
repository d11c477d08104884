// Whether the plant's routes could go on over the processes and links of a later edition.
#pragma once

#include "registry/diagnosis/drain.h"

namespace fabric::diagnosis {

// They must play both before and after what is added has come up, since it may never do so. Routes to or from
// what is removed are left out. `links_up` is by link of `running`.
Harm judge_change(const Plant& running, const Plant& next, const StatusSnapshot& status,
                  std::span<const std::int64_t> links_up);

}  // namespace fabric::diagnosis
