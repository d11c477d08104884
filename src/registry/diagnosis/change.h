// Whether the plant's routes could go on over the processes and links of a later edition.
#pragma once

#include "registry/diagnosis/drain.h"

namespace fabric::diagnosis {

inline constexpr std::int64_t kTryEveryRoute = std::numeric_limits<std::int64_t>::min();  // as `room`

// They must play both before and after what is added has come up, since it may never do so. Routes to or from
// what is removed are left out. `links_up` is by link of `running`.
//
// No link has less than `room` to spare, in bits a second, now or once what is down has come back. If that is
// ample for all the routes that the change affects, only those are tried.
Harm judge_change(const Plant& running, const Plant& next, const StatusSnapshot& status,
                  std::span<const std::int64_t> links_up, std::int64_t room);

}  // namespace fabric::diagnosis
