#include "app/launch/placement.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "plant/load.h"

namespace fabric::launch {
namespace {

std::map<ProcessId, int> place_all(const Plant& plant, int cpu_count) {
  std::vector<ProcessId> here(plant.processes.size());
  std::vector<int> cpus(cpu_count);
  std::iota(here.begin(), here.end(), 0);
  std::iota(cpus.begin(), cpus.end(), 100);
  return place(plant, estimate(plant), here, cpus);
}

TEST(Placement, KeepsNeighboursTogetherAndLeavesReplicasAndSomeCpusFree) {
  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml");
  const std::map<ProcessId, int> cpus = place_all(plant, 32);
  ASSERT_EQ(cpus.size(), plant.processes.size() - plant.replicas.size());
  const auto cpu_of = [&](const char* name) { return cpus.at(plant.process_ids.at(name)); };
  EXPECT_EQ(cpu_of("venue1-red-border"), cpu_of("venue1-red-access"));
  EXPECT_NE(cpu_of("venue1-red-access"), cpu_of("venue2-red-access"));
  std::set<int> used;
  for (const auto& [process, cpu] : cpus) used.insert(cpu);
  EXPECT_GE(*used.begin(), 100);
  EXPECT_LE(used.size(), 26);
}

TEST(Placement, SpreadsTheLoadEvenly) {
  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml");
  const Estimate estimated = estimate(plant);
  std::map<int, double> loads;
  double total = 0;
  for (const auto& [process, cpu] : place_all(plant, 32)) {
    loads[cpu] += estimated.load[process];
    total += estimated.load[process];
  }
  ASSERT_EQ(loads.size(), 25);
  for (const auto& [cpu, load] : loads) EXPECT_LT(load, 1.15 * total / 25) << cpu;
}

TEST(Estimate, MakesMemoryReadyForASalvoToUnwatchedSourcesButCountsNoLoadForIt) {
  Plant plant = load_plant(FABRIC_SOURCE_DIR "/drills/plants/one-hub.toml");
  for (Destination& destination : plant.destinations.edit())
    std::ranges::fill(destination.first_route, kNoFlow);
  const Estimate estimated = estimate(plant);
  EXPECT_GT(estimated.memory[plant.process_ids.at("hub")], 16 << 20);
  EXPECT_GT(estimated.memory[plant.process_ids.at("room1")], 4 << 20);
  EXPECT_EQ(std::ranges::max(estimated.link_bits), 0);
}

TEST(Placement, CountsPlainRtp) {
  std::string text = R"(registry = [{ name = "r" }]
node = [{ name = "n{0..7}" }]
)";
  for (int i = 0; i < 8 * 100; ++i) {
    text += fmt::format(
        "[[source]]\nname = 's{0}'\nnode = 'n{1}'\naudio.input = {2}\n"
        "[[destination]]\nname = 'd{0}'\nnode = 'n{1}'\naudio.output = {3}\n",
        i, i % 8, 2'000 + 2 * i, 8'000 + 2 * i);
  }
  const Plant plant = parse_plant(text);
  EXPECT_GT(estimate(plant).load[1], 0.5);  // 200,000 packets a second
  EXPECT_TRUE(place_all(plant, 8).empty());
}

TEST(Placement, LeavesOverTheCpusThatMoveNoMedia) {
  EXPECT_EQ(left_over({{0, 4}, {1, 4}, {2, 6}}, {4, 5, 6, 7}), (std::vector{5, 7}));
  EXPECT_TRUE(left_over({}, {4, 5}).empty());
}

TEST(Placement, LarkspurMayFillSixteenCpusButTheDemoNotEvenOne) {
  const auto fills = [](const char* file, std::size_t cpus) {
    const Plant plant = load_plant(file);
    return may_fill(media_load(plant, estimate(plant), present(plant.processes)), cpus);
  };
  EXPECT_TRUE(fills(FABRIC_SOURCE_DIR "/plants/larkspur.toml", 16));
  EXPECT_FALSE(fills(FABRIC_SOURCE_DIR "/plants/larkspur.toml", 32));
  EXPECT_FALSE(fills(FABRIC_SOURCE_DIR "/plants/demo.toml", 1));
}

TEST(Estimate, MakesLessReadyInARouterWhoseMediaStaysInPipes) {
  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml");
  const Estimate piped = estimate(plant, true);
  const Estimate sent = estimate(plant, false);
  const ProcessId router = plant.process_ids.at("core-red1");
  const ProcessId node = plant.process_ids.at("room1-node01");
  EXPECT_LT(piped.memory[router], sent.memory[router] / 2);
  EXPECT_EQ(piped.memory[node], sent.memory[node]);
}

TEST(Placement, PinsNothingThatIsLightOrDoesNotFit) {
  EXPECT_TRUE(place_all(load_plant(FABRIC_SOURCE_DIR "/plants/demo.toml"), 32).empty());
  const Plant larkspur = load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml");
  EXPECT_TRUE(place_all(larkspur, 8).empty());
  EXPECT_TRUE(place_all(larkspur, 1).empty());
}

TEST(Placement, LeavesACpuFreeOnlyForAReplicaOnAHostThatCanSpareOne) {
  const Plant plant = load_plant(FABRIC_SOURCE_DIR "/plants/demo.toml");
  std::vector<ProcessId> here = present(plant.processes);
  const std::vector cpus{2, 3, 4, 5, 6, 7};
  EXPECT_EQ(cpu_to_leave_free(plant, here, cpus), 7);
  EXPECT_EQ(cpu_to_leave_free(plant, here, std::span(cpus).first(4)), std::nullopt);
  std::erase_if(here, [&](ProcessId id) { return plant.processes[id].role == Role::registry; });
  EXPECT_EQ(cpu_to_leave_free(plant, here, cpus), std::nullopt);
}

}  // namespace
}  // namespace fabric::launch
