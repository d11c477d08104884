#include "registry/admission/admission.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "plant/seeded.h"
#include "plant/timing.h"
#include "registry/admission/check_plant.h"
#include "tests/plant/small_plant.h"

namespace fabric {
namespace {

using testing::HasSubstr;

// Each source has the flows 2n and 2n + 1, of 1.65 Mbit/s together. Links 0 and 1 are the wide-area ones.
Plant two_planes(const std::string& blue_capacity, const std::string& link_offset) {
  return small_plant(R"(tick = "1ms"
link = [{ a = "r1", b = "r2", plane = "red", delay = "5ms", jitter = "1ms" },
        { a = "r3", b = "r4", plane = "blue", delay = "8ms", capacity = ")" +
                     blue_capacity + R"(" },
        { a = "r1", b = "{in,in2}", plane = "red" }, { a = "r2", b = "{out,out2}", plane = "red" },
        { a = "r3", b = "{in,in2}", plane = "blue" }, { a = "r4", b = "{out,out2}", plane = "blue" }]
source = [{ name = "{a,b}" }, { name = "c", node = "in2" }, { name = "slow", rate = 25 }]
destination = [{ name = "d{0,1}", node = "{out,out2}", link_offset = ")" +
                     link_offset + R"(" },
               { name = "red", plane = "red", link_offset = "10ms" }])");
}

struct Bench {
  Plant plant;
  Paths paths{plant};
  Admission admission{plant, paths};

  std::string refusal(DestinationId destination, const Route& route) {
    return admission.check(destination, route).refusal;
  }
  void reserve(DestinationId destination, const Route& route, Use use) {
    for (const FlowId flow : route) admission.reserve(destination, flow, use);
  }
};

TEST(Admission, RefusesOtherFormats) {
  Bench bench{two_planes("1Gbit/s", "40ms")};
  EXPECT_THAT(bench.refusal(0, {6, 7}),
              HasSubstr(R"(the video of "slow" is 32x18p25 8-bit, but "d0" takes 32x18p50 8-bit)"));
  EXPECT_EQ(bench.refusal(0, {0, 7}), "");
  EXPECT_EQ(bench.refusal(0, {kNoFlow, kNoFlow}), "");
}

TEST(Admission, TheSlowerPlaneAndTwoClocksMustFitTheLinkOffset) {
  EXPECT_THAT(Bench{two_planes("1Gbit/s", "11ms")}.refusal(0, {0, 1}),
              HasSubstr("takes up to 12 ms on the blue plane"));
  Bench bench{two_planes("1Gbit/s", "19ms")};
  EXPECT_EQ(bench.refusal(0, {0, 3}), "");
  EXPECT_EQ(bench.refusal(2, {0, 1}), "");
  bench.reserve(1, {0, 5}, Use::playing);
  EXPECT_THAT(bench.refusal(0, {0, 5}), HasSubstr("12 ms on the blue plane and 8 ms to confirm two clocks"));
  EXPECT_EQ(Bench{two_planes("1Gbit/s", "20ms")}.refusal(0, {0, 5}), "");
}

TEST(Admission, CountsAFlowOnceALinkAndOldAndNewTogether) {
  Bench bench{two_planes("3Mbit/s", "40ms")};
  bench.reserve(0, {0, 1}, Use::playing);
  EXPECT_EQ(bench.refusal(1, {0, 1}), "");
  EXPECT_THAT(
      bench.refusal(0, {2, 3}),
      HasSubstr(R"(from "r3" to "r4" lacks capacity: "d0" needs 1.65 Mbit/s more, and 1.35 of 3.00)"));
  EXPECT_EQ(bench.refusal(2, {2, 3}), "");
  EXPECT_EQ(bench.refusal(0, {0, 3}), "");
  bench.reserve(0, {3}, Use::planned);
  EXPECT_THAT(bench.refusal(1, {2, 3}), HasSubstr("lacks capacity"));
  bench.admission.release(0, 1, Use::playing);
  EXPECT_EQ(bench.refusal(1, {2, 3}), "");
}

TEST(Admission, AFetchGoesToWhereTheFlowPlaysOnTheFasterSurvivingPlane) {
  Bench bench{two_planes("1Gbit/s", "40ms")};
  const auto fetch = [&](DestinationId destination) {
    const Fetch found = bench.admission.fetch_time(destination, 0).value_or(Fetch{-1ms});
    return std::pair<int, int>(found.round_trip / 1ms, found.hops);
  };
  bench.reserve(1, {0}, Use::planned);
  EXPECT_EQ(fetch(0), std::pair(12, 3));
  bench.paths.set_link_up(0, false);
  EXPECT_EQ(fetch(0), std::pair(16, 3));
  bench.reserve(1, {0}, Use::playing);
  EXPECT_EQ(fetch(0), std::pair(0, 1));
  EXPECT_EQ(fetch(1), std::pair(0, 0));
  bench.paths.set_link_up(1, false);
  EXPECT_EQ(fetch(1), std::pair(-1, 0));
  EXPECT_TRUE(bench.admission.check(0, {0, 1}).unreachable);
}

struct Held {
  DestinationId destination;
  FlowId flow;
  Use use;
};

std::vector<std::int64_t> recount(const Bench& bench, const std::vector<Held>& held) {
  std::set<std::tuple<LinkId, bool, FlowId, Plane>> crossings;
  for (const Held& each : held) {
    for (const Plane plane : kPlanes) {
      for (const Port& port :
           bench.paths.path(bench.plant.destinations[each.destination].node, each.flow, plane)) {
        crossings.emplace(port.link, port.peer == bench.plant.links[port.link].a, each.flow, plane);
      }
    }
  }
  std::vector<std::int64_t> ways(2 * bench.plant.links.size());
  for (const auto& [link, forward, flow, plane] : crossings)
    ways[2 * link + forward] += trunk_bit_rate(bench.plant.flows[flow].format);
  return ways;
}

TEST(Admission, LoadsMatchARecountThroughChangesAndFailures) {
  Bench bench{small_plant(R"(source = [{ name = "s{1..6}", node = "{in,in2,out}", audio.via = "r5" }]
destination = [{ name = "d{1..6}", node = "{out,out2,in}" }]
link = [{ mesh = "r{1..6}" }, { a = "r{1,2}", b = "{in,in2}" }, { a = "r{3,4}", b = "{out,out2}" }])")};
  SeededDraws draws(1);
  std::vector<Held> held;
  for (int step = 0; step < 3000; ++step) {
    if (step % 7 == 0)
      bench.paths.set_link_up(draws.next() % bench.plant.links.size(), draws.next() % 3 != 0);
    if (draws.next() % 40 < held.size()) {
      draws.shuffle(held);
      bench.admission.release(held.back().destination, held.back().flow, held.back().use);
      held.pop_back();
    } else {
      held.push_back({static_cast<DestinationId>(draws.next() % 6), static_cast<FlowId>(draws.next() % 12),
                      static_cast<Use>(draws.next() % 2)});
      bench.admission.reserve(held.back().destination, held.back().flow, held.back().use);
    }
    const std::vector<std::int64_t> ways = recount(bench, held);
    for (LinkId link = 0; link < bench.plant.links.size(); ++link) {
      ASSERT_EQ(bench.admission.load(link), std::max(ways[2 * link], ways[2 * link + 1])) << step;
    }
  }
}

std::string findings(const Plant& plant) {
  std::string all;
  for (const Finding& finding : check_plant(plant)) all += finding.message + "\n";
  return all;
}

TEST(Admission, LarkspursColdSalvoNeedsNoTimeForItsProcessesButOneOfEveryDestinationDoes) {
  Bench bench{load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml")};
  bench.admission.begin_salvo();
  const auto add = [&](DestinationId destination, SourceId source) {
    const Route& route = bench.plant.sources[source].flows;
    const Backfill backfill =
        bench.admission.add_backfill(destination, bench.admission.check(destination, route).fetch);
    bench.reserve(destination, route, Use::planned);
    return bench.admission.time_for(backfill) - backfill.on_links;
  };
  for (DestinationId id = 0; id < 9000; id += 18) ASSERT_EQ(add(id, mix(1, id) % 240 * 10), 0ns);
  Nanos longest{0};
  for (DestinationId id = 0; id < 9000; ++id) longest = std::max(longest, add(id, mix(2, id) % 2400));
  EXPECT_GT(longest, 30ms);
  EXPECT_LT(longest, 60ms) << "by then it needs no backfill";
}

TEST(CheckPlant, FindsNothingInTheShippedPlants) {
  EXPECT_EQ(findings(load_plant(FABRIC_SOURCE_DIR "/plants/demo.toml")), "");
  EXPECT_EQ(findings(load_plant(FABRIC_SOURCE_DIR "/plants/larkspur.toml")), "");
}

TEST(CheckPlant, ANodeIsNoWayToTheRegistry) {
  EXPECT_THAT(
      findings(small_plant(R"(link = [{ a = "r1", b = "{in,out,reg}" }, { a = "out", b = "out2" }])")),
      HasSubstr(R"(no links lead from "out2")"));
}

TEST(CheckPlant, NamesSlowPathsAndSinglePoints) {
  const std::string found = findings(small_plant(R"(tick = "1ms"
link = [{ a = "r1", b = "{in,out,reg}", delay = "30ms" }]
source = [{ name = "a" }]
destination = [{ name = "d", route = "a" }, { name = "island", node = "out2" }])"));
  for (const char* expected :
       {R"(no links lead from "out2")", R"(first route: the video of "a" takes up to 63 ms)",
        R"(no path leads from "in" to "island")", R"(losing router "r1")",
        R"(losing the link between "r1" and "in")", "the only replica"}) {
    EXPECT_THAT(found, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace fabric
