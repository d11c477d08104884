#include "host/runtime/occupancy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

#include "host/runtime/kernel_load.h"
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

// What passes between two reviews, in hundredths of each CPU's time.
struct Spent {
  int user = 0;
  int softirq = 0;
};

double kernel_share(const std::vector<Spent>& cpus, const std::set<unsigned>& forwarding, int own_cpus,
                    double own_share) {
  KernelLoad load;
  for (const int periods : {7, 8}) {
    std::stringstream stat;
    stat << "cpu  1 2 3 4 5 6 7 8 0 0\n";
    for (int number = 0; const auto [user, softirq] : cpus) {
      stat << fmt::format("cpu{} {} 0 0 {} 0 0 {} 0 0 0\n", number++, periods * user,
                          periods * (100 - user - softirq), periods * softirq);
    }
    stat << "intr 5 0 5\n";
    load.review(stat, forwarding, first_cpus(own_cpus), own_share);
  }
  return load.share();
}

TEST(KernelLoad, IsThatOfTheFullestCpuThatForwards) {
  const std::vector<Spent> cpus{{0, 20}, {0, 98}, {0, 60}};
  EXPECT_DOUBLE_EQ(kernel_share(cpus, {0, 1}, 1, 0), 0.98);
  EXPECT_DOUBLE_EQ(kernel_share(cpus, {0, 2, 9}, 3, 0), 0.6);
}

TEST(KernelLoad, AddsThePlantsOwnUseOnceAndNoOtherPrograms) {
  EXPECT_DOUBLE_EQ(kernel_share({{50, 50}}, {0}, 1, 0.25), 0.75);
  EXPECT_DOUBLE_EQ(kernel_share({{10, 50}}, {0}, 1, 0.25), 0.6);
}

}  // namespace
}  // namespace fabric::runtime
