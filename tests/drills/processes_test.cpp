#include "lab/harness/processes.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "plant/load.h"

namespace fabric::lab {
namespace {

int cpus_of(pid_t process) {
  cpu_set_t set{};
  sched_getaffinity(process, sizeof set, &set);
  return CPU_COUNT(&set);
}

TEST(PlantProcesses, ThoseThatTheLabStartsHaveEveryCpuThatUpHad) {
  const std::vector<int> cpus = runtime::allowed_cpus();
  const Plant plant = parse_plant("registry = [{ name = 'reg' }]");
  PlantProcesses processes(plant, {});
  const std::filesystem::path up = processes.dir() / "up";
  std::ofstream(up) << "#!/bin/sh\nexec sleep 60\n";
  std::filesystem::permissions(up, std::filesystem::perms::owner_all);
  std::ofstream(processes.dir() / "plant.json") << fmt::format(
      R"({{"processes": [{{"name": "reg", "pid": 0, "argv": ["{}"], "url": ""}}], "spare_cpus": [{}]}})",
      up.string(), cpus.back());
  processes.launch({.fabric = up, .base_port = 1}, 0);
  ASSERT_TRUE(processes.found());

  processes.start(0);
  EXPECT_EQ(cpus_of(processes.pid(0)), cpus.size());
  EXPECT_EQ(cpus_of(processes.start_successor(0)), cpus.size());
  EXPECT_EQ(cpus_of(0), 1);
  runtime::keep_to(cpus);
}

}  // namespace
}  // namespace fabric::lab
