#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "plant/load.h"
#include "plant/paths.h"
#include "plant/timing.h"

namespace fabric {
namespace {

Plant shipped(const std::string& name, std::uint64_t seed = 0) {
  return load_plant(FABRIC_SOURCE_DIR "/plants/" + name + ".toml", seed);
}

auto count_role(const Plant& plant, Role role) {
  return std::ranges::count(plant.processes, role, &Process::role);
}

std::map<SourceId, int> watchers(const Plant& plant) {
  std::map<SourceId, int> counts;
  for (const Destination& destination : plant.destinations)
    ++counts[plant.flow_sources.at(destination.first_route[0])];
  return counts;
}

TEST(Larkspur, HasTheStatedSize) {
  const Plant plant = shipped("larkspur");
  EXPECT_EQ(count_role(plant, Role::router), 48);
  EXPECT_EQ(count_role(plant, Role::node), 60);
  EXPECT_EQ(plant.replicas.size(), 3);
  EXPECT_EQ(plant.sources.size(), 2400);
  EXPECT_EQ(plant.tick, 10ms);
  EXPECT_EQ(backlog_time(plant), 80ms);
  std::int64_t deliveries = 0;
  for (const Destination& destination : plant.destinations) {
    for (const FlowId flow : destination.first_route)
      deliveries += 50 * packets_per_frame(plant.flows.at(flow).format);
  }
  EXPECT_EQ(deliveries, 12'150'000);
}

TEST(Larkspur, ATenthTakeAudioFromAnotherNodeInTheVenue) {
  const Plant plant = shipped("larkspur");
  int moved = 0;
  for (FlowId id = 0; id < plant.flows.size(); ++id) {
    const Flow& flow = plant.flows[id];
    const ProcessId home = plant.source_of(id).node;
    if (flow.node == home) continue;
    ++moved;
    EXPECT_EQ(flow.level, "audio");
    EXPECT_EQ(plant.processes[flow.node].site, plant.processes[home].site);
  }
  EXPECT_EQ(moved, 240);
}

TEST(Larkspur, FirstRoutesFollowZipfAndLeaveATenthCold) {
  const std::map<SourceId, int> counts = watchers(shipped("larkspur"));
  EXPECT_EQ(counts.size(), 2160);
  std::vector<double> ranked;
  ranked.reserve(counts.size());
  for (const auto& [source, count] : counts) ranked.push_back(count);
  std::ranges::sort(ranked, std::greater{});
  EXPECT_NEAR(ranked[0] / ranked[9], 6.31, 0.1);  // 10 to the power 0.8
  EXPECT_EQ(counts, watchers(shipped("larkspur")));
  EXPECT_NE(counts, watchers(shipped("larkspur", 1)));
}

TEST(Larkspur, ClocksAndLinksKeepToTheirLimits) {
  const Plant plant = shipped("larkspur");
  std::set<double> drifts;
  for (const Process& process : plant.processes) {
    drifts.insert(process.clock.drift_ppm);
    EXPECT_LE(process.clock.wander_ppb_per_s, 10);
  }
  EXPECT_NEAR(*drifts.begin(), -19, 1);
  EXPECT_NEAR(*drifts.rbegin(), 19, 1);
  for (const Link& link : plant.links) EXPECT_LE(abs(link.a_to_b.steady - link.b_to_a.steady), 1us);
}

TEST(Larkspur, PathsPassFiveRoutersAndSpreadOverTheCore) {
  const Plant plant = shipped("larkspur");
  const Paths paths(plant);
  std::map<ProcessId, int> flows_by_core;
  Nanos worst{0};
  for (FlowId flow = 0; flow < plant.flows.size(); ++flow) {
    for (const Plane plane : kPlanes) {
      const std::vector<Port> path = paths.path(plant.destinations.front().node, flow, plane);
      ASSERT_EQ(path.size(), 6);
      ++flows_by_core[path[2].peer];
      worst = std::max(worst, live_transit(plant, flow, path));
    }
  }
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(worst), 19ms);
  ASSERT_EQ(flows_by_core.size(), 6);
  for (const auto& [core, flows] : flows_by_core) EXPECT_NEAR(flows, 2400, 120);
}

TEST(TenLarkspurs, AFifthOfRoutesCrossRegions) {
  const Plant plant = shipped("ten-larkspurs");
  EXPECT_EQ(count_role(plant, Role::router), 480);
  EXPECT_EQ(plant.destinations.size(), 90'000);
  EXPECT_EQ(watchers(plant).size(), 21'600);
  const auto crosses = [&](const Destination& destination) {
    return !plant.source_of(destination.first_route[0]).name.starts_with(destination.name.substr(0, 3));
  };
  EXPECT_EQ(std::ranges::count_if(plant.destinations, crosses), 18'000);
}

TEST(Demo, IsRoutedOverThreeRoutersOnBothPlanes) {
  const Plant plant = shipped("demo");
  EXPECT_EQ(plant.destinations.size(), 8);
  EXPECT_EQ(watchers(plant).size(), 4);
  for (const Plane plane : kPlanes)
    EXPECT_EQ(Paths(plant).path(plant.destinations[0].node, 0, plane).size(), 4);
}

}  // namespace
}  // namespace fabric
