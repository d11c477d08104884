// What a process has cost, from /proc.
#pragma once

#include <sys/types.h>

#include "lab/harness/harness.h"

namespace fabric::lab {

Usage usage_of(pid_t pid);  // zeros if it is gone

// Zero once it has ended.
Nanos cpu_time_of(pid_t pid);

}  // namespace fabric::lab
