// Which CPU each process of a heavy plant should run on.
//
// On one host, most of a hop's cost is moving its bytes from one core's cache to another's. So processes that
// exchange the most media share a CPU, for as long as it keeps plenty of time in hand.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "app/launch/estimate.h"

namespace fabric::launch {

// Places the processes `here` on `cpus`. Empty if the plant is too light
// to gain from it, or too heavy to fit. Replicas are left free.
std::map<ProcessId, int> place(const Plant& plant, const Estimate& estimate, std::span<const ProcessId> here,
                               std::span<const int> cpus);

// The cores that the processes `here` need for media, by the estimate.
double media_load(const Plant& plant, const Estimate& estimate, std::span<const ProcessId> here);

// Whether that load may fill the CPUs.
bool may_fill(double load, std::size_t cpus);

// One that media never uses, if a replica is here and the host can spare it. Threads in real time would
// otherwise starve the kernel's own, on which every write to the log waits.
std::optional<int> cpu_to_leave_free(const Plant& plant, std::span<const ProcessId> here,
                                     std::span<const int> cpus);

// The CPUs for everything else, which would hold up media if it ran beside it. None if nothing is placed.
std::vector<int> left_over(const std::map<ProcessId, int>& placed, std::vector<int> cpus);

}  // namespace fabric::launch
