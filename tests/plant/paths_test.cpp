#include "plant/paths.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "plant/seeded.h"
#include "plant/timing.h"
#include "tests/plant/small_plant.h"

namespace fabric {
namespace {

std::string walk(const Plant& plant, const Paths& paths, FlowId flow, Plane plane = Plane::red) {
  std::string names;
  for (const Port& port : paths.path(plant.process_ids.at("out"), flow, plane))
    names += plant.processes[port.peer].name + " ";
  return names;
}

TEST(Paths, GoRoundAFailureAndComeBack) {
  const Plant plant = small_plant(R"(source = [{ name = "a" }]
link = [{ a = "r1", b = "{in,out}" }, { a = "r2", b = "{in,r3}", plane = "red" }, { a = "r3", b = "out" },
        { a = "in2", b = "{in,out}" }, { a = "in", b = "out", media = false }])");
  Paths paths(plant);
  EXPECT_EQ(walk(plant, paths, 0), "r1 in ");
  paths.set_link_up(0, false);
  paths.set_link_up(0, false);
  EXPECT_EQ(paths.version(), 1);
  EXPECT_EQ(walk(plant, paths, 0), "r3 r2 in ");
  EXPECT_EQ(walk(plant, paths, 0, Plane::blue), "");
  paths.set_link_up(0, true);
  EXPECT_EQ(walk(plant, paths, 0), "r1 in ");
}

TEST(Paths, LosingAReplicaMakesNobodyGoOverItsFlows) {
  const Plant plant = small_plant(R"(source = [{ name = "a" }]
link = [{ a = "r1", b = "reg" }, { a = "r1", b = "r2", media = false }, { a = "r1", b = "{in,out}" }])");
  Paths paths(plant);
  for (const LinkId link : {0, 1}) {
    paths.set_figures(2 * std::size_t{link}, {.deviation = 5ms});
    paths.set_link_up(link, false);
  }
  paths.set_lean(plant.replicas.front(), {.outputs_early = 5ms});
  EXPECT_EQ(paths.version(), 0);
  EXPECT_EQ(paths.control_version(), 5);
  paths.set_link_up(2, false);
  EXPECT_EQ(paths.version(), 1);
  EXPECT_EQ(paths.control_version(), 6);
}

TEST(Paths, KeepOffASlowRouterUnlessThereIsNoChoiceOrOthersAreSlowToo) {
  const Plant plant = small_plant(R"(source = [{ name = "a{1..50}" }]
link = [{ a = "in", b = "r{1..2}" }, { a = "r{1..2}", b = "r3" }, { a = "r3", b = "out" }])");
  Paths paths(plant);
  const auto ways_when_slow = [&](std::initializer_list<const char*> names) {
    std::vector<Strain> strains(plant.processes.size());
    for (const char* name : names) strains[plant.process_ids.at(name)] = Strain::slow;
    paths.set_strains(strains);
    std::map<std::string, int> ways;
    for (FlowId flow = 0; flow < plant.flows.size(); ++flow) ++ways[walk(plant, paths, flow)];
    return ways;
  };
  const auto usual = ways_when_slow({});
  EXPECT_EQ(usual.size(), 2);
  EXPECT_EQ(ways_when_slow({"r1"}).at("r3 r2 in "), plant.flows.size());
  EXPECT_EQ(ways_when_slow({"r3"}), usual);
  EXPECT_EQ(ways_when_slow({"r1", "r3"}), usual);
  EXPECT_EQ(ways_when_slow({"r1"}), usual) << "it is only the last to recover";
  EXPECT_EQ(ways_when_slow({}), usual);
}

TEST(Paths, ARealLinksLatencyCountsInTransitAndIsNotInjected) {
  const Plant plant = small_plant(R"(source = [{ name = "a" }]
link = [{ a = "in", b = "out", latency = "7ms", delay = "1ms" }])");
  const auto path = Paths(plant).path(plant.process_ids.at("out"), 0, Plane::red);
  EXPECT_EQ(live_transit(plant, 0, path), 8ms + 2 * hop_time(plant));
  EXPECT_EQ(plant.links[0].injected.a_to_b.delay, 1ms);
}

TEST(Paths, PlanesShareNothingWhereLinksBelongToBoth) {
  const Plant plant = small_plant(R"(source = [{ name = "a{1..200}" }]
link = [{ a = "in", b = "r{1..3}" }, { a = "r{1..3}", b = "r{4..5}" }, { a = "r{4..5}", b = "out" }])");
  const Paths paths(plant);
  for (FlowId flow = 0; flow < plant.flows.size(); ++flow) {
    const auto red = paths.path(plant.process_ids.at("out"), flow, Plane::red);
    const auto blue = paths.path(plant.process_ids.at("out"), flow, Plane::blue);
    ASSERT_EQ(red.size(), 3);
    EXPECT_NE(red[0].peer, blue[0].peer);
    EXPECT_NE(red[1].peer, blue[1].peer);
  }
}

TEST(Paths, ParallelLinksShareTheFlowsAndEssencesHashSeparately) {
  const Plant plant =
      small_plant("source = [{ name = 'a{1..2000}' }]\nlink = [{ a = 'in', b = 'out', count = 4 }]");
  const Paths paths(plant);
  const auto link = [&](FlowId flow) {
    return paths.path(plant.process_ids.at("out"), flow, Plane::red).at(0).link;
  };
  std::map<LinkId, int> flows;
  int together = 0;
  for (FlowId flow = 0; flow < plant.flows.size(); ++flow) {
    ++flows[link(flow)];
    together += flow % 2 == 1 && link(flow) == link(flow - 1);
  }
  for (LinkId id = 0; id < 4; ++id) EXPECT_NEAR(flows[id], 1000, 100);
  EXPECT_NEAR(together, 500, 70);
}

TEST(Paths, ViaIsFollowedWhileItCanBe) {
  const Plant plant = small_plant(R"(source = [{ name = "a", audio.via = "r3" }]
link = [{ a = "r3", b = "r4" }, { a = "r1", b = "{in,r2,r3}" }, { a = "r2", b = "{r4,out}" }])");
  Paths paths(plant);
  EXPECT_EQ(walk(plant, paths, 0), "r2 r1 in ");
  EXPECT_EQ(walk(plant, paths, 1), "r2 r4 r3 r1 in ");
  paths.set_link_up(0, false);
  EXPECT_EQ(walk(plant, paths, 1), "r2 r1 in ");
}

TEST(Paths, NeverLoopOrMissAPathWhateverIsDown) {
  const Plant plant = small_plant(R"(source = [{ name = "a{1..4}", audio.via = "r{3..4}" }]
link = [{ mesh = ["r{1..6}", "in", "out"] }])");
  Paths paths(plant);
  SeededDraws draws(1);
  const ProcessId in = plant.process_ids.at("in");
  for (int round = 0; round < 2000; ++round) {
    for (LinkId link = 0; link < plant.links.size(); ++link) paths.set_link_up(link, draws.next() % 3 == 0);
    const FlowId flow = round % plant.flows.size();
    ProcessId at = plant.process_ids.at("out");
    const bool reachable = paths.hops_to(in, Plane::blue)[at] != Paths::kUnreachable;
    for (int hops = 0; const auto port = paths.upstream(at, flow, Plane::blue); ++hops) {
      ASSERT_LT(hops, 7);
      ASSERT_TRUE(paths.link_up(plant.processes[at].ports[*port].link));
      at = plant.processes[at].ports[*port].peer;
    }
    EXPECT_EQ(at == in, reachable);
  }
}

}  // namespace
}  // namespace fabric
