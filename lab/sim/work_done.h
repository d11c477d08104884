// Counts of what a simulated plant has done. They show work that feeds on itself, and need no timing.
#pragma once

#include <cstdint>

namespace fabric::lab {

struct WorkDone {
  std::uint64_t report_bytes = 0;  // from nodes to replicas
  std::uint64_t control_messages = 0;
  std::uint64_t trunk_sends = 0;
  std::uint64_t trunk_bytes = 0;
  std::uint64_t wake_ups = 0;

  WorkDone since(const WorkDone& before) const {
    return {report_bytes - before.report_bytes, control_messages - before.control_messages,
            trunk_sends - before.trunk_sends, trunk_bytes - before.trunk_bytes, wake_ups - before.wake_ups};
  }
};

}  // namespace fabric::lab
