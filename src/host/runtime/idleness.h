// Whether some CPUs have time to spare, by the kernel's own count.
#pragma once

#include <vector>

#include "base/time/instant.h"

namespace fabric::runtime {

// Since the host started, in hundredths of a second.
struct CpuTicks {
  std::int64_t idle = 0;
  std::int64_t all = 0;
};

// Summed over `cpus`, which are in order.
CpuTicks ticks_of(const std::vector<int>& cpus);

class Idleness {
 public:
  explicit Idleness(std::vector<int> cpus) : cpus_(std::move(cpus)) {}

  // It looks only when asked, and says yes until it has been asked twice within a second.
  bool has_room(TrueTime now);

 private:
  std::vector<int> cpus_;  // in order
  CpuTicks ticks_;
  TrueTime read_at_;
  bool has_room_ = true;
};

}  // namespace fabric::runtime
