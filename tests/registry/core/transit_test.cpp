#include "registry/evidence/transit.h"

#include <gtest/gtest.h>

#include "plant/load.h"

namespace fabric::registry {
namespace {

// As when an edition has just removed the leader that a follower still knows.
TEST(Transit, ALeaderThatReachesNoReplicaStillHasAnEntryTime) {
  Plant plant = load_plant(FABRIC_SOURCE_DIR "/drills/plants/two-planes.toml", 1);
  const ProcessId leader = plant.replicas.back();
  plant.replicas.pop_back();
  Paths paths(plant);
  for (const Port& port : plant.processes[leader].ports) paths.set_link_up(port.link, false);
  const ProcessId node = plant.process_ids.at("room1");
  EXPECT_GT(Transit(plant, paths).entry(leader, std::span(&node, 1)).soonest, 0ns);
}

TEST(Transit, BothOfTheSoonestPushesRestOnTheOneNearFollower) {
  const Plant plant = parse_plant(R"(
    registry = [{ name = "{leader,near,far}" }]
    router = [{ name = "hub" }]
    node = [{ name = "out{1,2}" }]
    link = [{ a = "hub", b = "{leader,near,out1,out2}" }, { a = "hub", b = "far", delay = "4ms" }])");
  const Paths paths(plant);
  const std::vector nodes{plant.process_ids.at("out1"), plant.process_ids.at("out2")};
  const Transit::Entry entry = Transit(plant, paths).entry(plant.process_ids.at("leader"), nodes);
  EXPECT_LT(entry.soonest, 4ms);
  EXPECT_GE(entry.assured, 8ms);
}

}  // namespace
}  // namespace fabric::registry
