// Runs several routers and nodes of a plant in one process. Each keeps its own clock, lease, ports and files.
#pragma once

#include "app/launch/process.h"

namespace fabric::launch {

inline constexpr const char* kChassis = "chassis";

struct ChassisOptions {
  PlantOptions plant;
  std::vector<std::string> names;
  bool real_time = true;
  std::optional<int> free_cpu;  // which media leaves to the disk
};

// Returns 0 after SIGINT or SIGTERM. Throws, with the cause, if any of them cannot start or fails.
int run_chassis(const ChassisOptions& options);

}  // namespace fabric::launch
