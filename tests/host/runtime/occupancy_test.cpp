#include "host/runtime/occupancy.h"

#include <gtest/gtest.h>

#include "host/runtime/layout.h"
#include "host/runtime/shared_memory.h"

namespace fabric::runtime {
namespace {

cpu_set_t first_cpus(int count) {
  cpu_set_t cpus{};
  for (int cpu = 0; cpu < count; ++cpu) CPU_SET(cpu, &cpus);
  return cpus;
}

TEST(Occupancy, AddsUpTheLivingProcessesThatShareItsCpus) {
  const auto dir = std::filesystem::temp_directory_path() / ("occupancy-" + std::to_string(getpid()));
  Occupancy own(dir, 0, 3);
  Occupancy neighbour(dir, 1, 3);
  Occupancy elsewhere(dir, 2, 3);
  remove_shared(load_board_path(dir));
  const TrueTime start{1000h};
  for (const int step : {0, 1}) {
    neighbour.review(start + step * 100ms, step * 80ms, first_cpus(2));
    elsewhere.review(start + step * 100ms, step * 100ms, first_cpus(3));
    own.review(start + step * 100ms, step * 40ms, first_cpus(2));
  }
  EXPECT_DOUBLE_EQ(own.share(), 0.6);
  own.review(start + 1100ms, 440ms, first_cpus(2));
  EXPECT_DOUBLE_EQ(own.share(), 0.2);
}

}  // namespace
}  // namespace fabric::runtime
