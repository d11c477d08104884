#include "registry/admission/admission.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <set>

#include "plant/seeded.h"
#include "plant/timing.h"
#include "registry/admission/check_plant.h"
#include "registry/admission/reach.h"
#include "tests/base/io/silent_io.h"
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

TEST(Admission, OnePlaneMustFitTheLinkOffset) {
  EXPECT_THAT(Bench{two_planes("1Gbit/s", "9ms")}.refusal(0, {0, 1}),
              HasSubstr("takes up to 10 ms on the red plane, but"));
  Bench bench{two_planes("1Gbit/s", "11ms")};
  EXPECT_EQ(bench.refusal(0, {0, 3}), "");
  EXPECT_EQ(bench.refusal(2, {0, 1}), "");
  bench.paths.set_link_up(0, false);
  EXPECT_THAT(bench.refusal(0, {0, 1}), HasSubstr("takes up to 12 ms on the blue plane"));
}

TEST(Admission, ARoughCheckAdmitsNothingMoreAndIsNeverMoreHopeful) {
  std::size_t admitted = 0;
  for (const char* link_offset : {"9ms", "11ms", "13ms", "40ms"}) {
    for (const char* capacity : {"1Mbit/s", "1Gbit/s"}) {
      Bench bench{two_planes(capacity, link_offset)};
      for (const bool red_is_up : {true, false}) {
        bench.paths.set_link_up(0, red_is_up);
        for (const Route& route : {Route{0, 1}, Route{0, 5}, Route{6, 7}, Route{kNoFlow, 3}}) {
          for (DestinationId destination = 0; destination < 3; ++destination) {
            const auto rough = bench.admission.check_roughly(destination, route, 2);
            if (!rough) continue;
            ++admitted;
            const Admitted exact = bench.admission.check(destination, route);
            EXPECT_EQ(exact.refusal, "");
            EXPECT_EQ(rough->two_clocks, exact.two_clocks);
            EXPECT_GE(rough->fetch.round_trip, exact.fetch.round_trip);
          }
        }
      }
    }
  }
  EXPECT_GT(admitted, 10U);
}

TEST(Admission, BooksKeptOnAnotherThreadAgree) {
  struct ForkingIo : test::SilentIo {
    std::function<void()> fork(std::function<void()> work) override {
      ++forks;
      return [done = std::async(std::launch::async, std::move(work)).share()] { done.wait(); };
    }
    int forks = 0;
  } io;
  Bench direct{two_planes("1Gbit/s", "40ms")};
  Bench handed{two_planes("1Gbit/s", "40ms")};
  for (FlowId turn = 0; turn < 3000; ++turn) {
    for (Bench* bench : {&direct, &handed}) {
      bench->admission.reserve(turn % 3, turn % 5, Use::planned);
      if (turn >= 4) bench->admission.release((turn - 4) % 3, (turn - 4) % 5, Use::planned);
    }
    handed.admission.hand_over(io);
    const std::int64_t load = direct.admission.load(0);
    if (turn % 1000 != 999) continue;
    ASSERT_EQ(handed.admission.load(0), load);
  }
  EXPECT_GT(io.forks, 5);
}

TEST(Admission, TwoClocksNeedTheTimeToConfirmThem) {
  const Plant plant = two_planes("1Gbit/s", "40ms");
  const Nanos need =
      10ms + std::chrono::ceil<std::chrono::milliseconds>(confirmation_time(plant, plant.flows[5].node));
  Bench tight{two_planes("1Gbit/s", fmt::format("{}ms", need / 1ms - 1))};
  tight.reserve(1, {0, 5}, Use::playing);
  EXPECT_THAT(tight.refusal(0, {0, 5}),
              testing::ContainsRegex(
                  R"(audio of "c" takes up to 10 ms on the red plane and . ms to confirm two clocks)"));
  EXPECT_EQ(Bench{two_planes("1Gbit/s", fmt::format("{}ms", need / 1ms))}.refusal(0, {0, 5}), "");
}

TEST(Admission, AudioWaitsForThePacketThatStraddlesTheFramesEnd) {
  const auto after_end = [](std::uint32_t samples, Rate rate) {
    return sent_after_end({.essence = Essence::audio, .samples_per_packet = samples}, rate);
  };
  EXPECT_EQ(after_end(192, {50, 1}), 0ms);
  EXPECT_EQ(after_end(144, {50, 1}), 2ms);
  EXPECT_EQ(after_end(192, {60'000, 1'001}) / 10us, 398);
}

TEST(Admission, AFetchIgnoresAPlaneThatIsTooLate) {
  const auto fetch = [](const std::string& link_offset) {
    Bench bench{small_plant(R"(link = [{ a = "r1", b = "{in,out,out2}", plane = "red", delay = "2ms" },
        { a = "r2", b = "in", plane = "blue", delay = "30ms" }, { a = "r2", b = "{out,out2}", plane = "blue" }]
source = [{ name = "a" }]
destination = [{ name = "blue", node = "out2", plane = "blue" }, { name = "d", link_offset = ")" +
                            link_offset + "\" }]")};
    bench.reserve(0, {0, 1}, Use::playing);
    return bench.admission.check(1, {0, 1}).fetch.round_trip;
  };
  EXPECT_EQ(fetch("60ms"), 0ms);
  EXPECT_EQ(fetch("20ms"), 8ms);
}

TEST(Admission, ADataFlowCountsAsWhatItDeclares) {
  const auto refusal = [](const std::string& data) {
    return Bench{small_plant(R"(link = [{ a = "r1", b = "{in,out}", capacity = "500kbit/s", plane = "red" }]
destination = [{ name = "d", video = false, audio = false, data = true }]
source = [{ name = "s", video = false, audio = false, data = )" +
                             data + " }]")}
        .refusal(0, {0});
  };
  EXPECT_EQ(refusal("true"), "");
  EXPECT_THAT(refusal("{ input = 5000 }"), HasSubstr("lacks capacity"));
  EXPECT_EQ(refusal("{ input = 5000, bytes_per_frame = 1000 }"), "");
  EXPECT_THROW(refusal("{ bytes_per_frame = 1000 }"), PlantError);
}

TEST(Admission, CountsAFlowOnceALinkAndOldAndNewTogether) {
  Bench bench{two_planes("2.7Mbit/s", "40ms")};
  bench.reserve(0, {0, 1}, Use::playing);
  EXPECT_EQ(bench.refusal(1, {0, 1}), "");
  EXPECT_THAT(
      bench.refusal(0, {2, 3}),
      HasSubstr(R"(from "r3" to "r4" lacks capacity: "d0" needs 1.47 Mbit/s more, and 1.23 of 2.70)"));
  EXPECT_EQ(bench.refusal(2, {2, 3}), "");
  EXPECT_EQ(bench.refusal(0, {0, 3}), "");
  bench.reserve(0, {3}, Use::planned);
  EXPECT_THAT(bench.refusal(1, {2, 3}), HasSubstr("lacks capacity"));
  bench.admission.release(0, 1, Use::playing);
  EXPECT_EQ(bench.refusal(1, {2, 3}), "");
}

TEST(Admission, LeavesRoomForTheCipherOnAnEncryptedLink) {
  const auto refusal = [](bool encrypted, double room) {
    Plant plant = two_planes("1Gbit/s", "40ms");
    const std::int64_t flows = trunk_bit_rate(plant.flows[0].format) + trunk_bit_rate(plant.flows[1].format);
    plant.links[1].capacity = static_cast<std::int64_t>(room * static_cast<double>(flows));
    plant.links[1].encrypted = encrypted;
    return Bench{std::move(plant)}.refusal(0, {0, 1});
  };
  EXPECT_EQ(refusal(false, 1), "");
  EXPECT_THAT(refusal(true, 1.017), HasSubstr("lacks capacity"));
  EXPECT_EQ(refusal(true, 1.019), "");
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

TEST(Admission, TurningAReservationIsTheSameAsReplacingIt) {
  Bench bench{small_plant(R"(source = [{ name = "s{1..3}", node = "in" }]
destination = [{ name = "d{1..6}", node = "{out,out2}" }]
link = [{ a = "r1", b = ["in", "r2"] }, { a = "r2", b = "r{3,4}" }, { a = "r3", b = "out" }, { a = "r4", b = "out2" }])")};
  Admission replacing(bench.plant, bench.paths);
  SeededDraws draws(1);
  std::vector<Held> held;
  for (DestinationId id = 0; id < 6; ++id) {
    held.push_back({id, id % 2 == 0 ? 0 : id / 4, Use::planned});
    for (Admission* each : {&bench.admission, &replacing}) each->reserve(id, held.back().flow, Use::planned);
  }
  for (int step = 0; step < 500; ++step) {
    auto& [id, flow, use] = held[draws.next() % held.size()];
    replacing.release(id, flow, std::exchange(use, use == Use::planned ? Use::playing : Use::planned));
    replacing.reserve(id, flow, use);
    bench.admission.turn(id, flow, use);
    for (const Held& each : held) {
      ASSERT_EQ(bench.admission.fetch_time(each.destination, flow).value().hops,
                replacing.fetch_time(each.destination, flow).value().hops)
          << step;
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

TEST(Admission, ASalvoOfBigPicturesStillGetsBackfill) {
  Bench bench{parse_plant(R"(
    formats.hd = { width = 1920, height = 1080, depth = 10 }
    defaults.link.capacity = "100Gbit/s"
    registry = [{ name = "registry" }]
    router = [{ name = "hub" }]
    node = [{ name = "{in,out}" }]
    link = [{ a = "hub", b = ["registry", "in", "out"] }]
    source = [{ name = "cam{1..8}", node = "in", video = "hd" }]
    destination = [{ name = "mon{1..8}", node = "out", video = "hd", link_offset = "40ms", plane = "red" }])")};
  bench.admission.begin_salvo();
  Backfill last;
  for (DestinationId id = 0; id < 8; ++id) {
    const Route& route = bench.plant.sources[id].flows;
    last = bench.admission.add_backfill(id, bench.admission.check(id, route).fetch);
    bench.reserve(id, route, Use::planned);
  }
  EXPECT_GT(bench.admission.time_for(last), 25ms);
  EXPECT_LT(bench.admission.time_for(last), 50ms);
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

Plant with_talent(const std::string& more_sources) {
  return small_plant(
      R"(link = [{ a = "r1", b = ["{in,out,out2,reg}", "r{2..6}"] }, { a = "r1", b = "in2", delay = "20ms" }]
destination = [{ name = "talent{1,2}", node = "{out,out2}", link_offset = "12ms" }, { name = "wall", link_offset = "60ms" }]
source = [{ name = "near" }, { name = "other", rate = 25 })" +
      more_sources + "]");
}

TEST(CheckPlant, ListsATightMonitorsReachAsNoError) {
  std::vector<std::string> reaches;
  for (const Finding& finding : check_plant(with_talent(R"(, { name = "far{1..3}", node = "in2" })"))) {
    if (finding.kind != Finding::Kind::single_point) reaches.push_back(finding.message);
    EXPECT_THAT(finding.kind, testing::AnyOf(Finding::Kind::reach, Finding::Kind::single_point));
  }
  EXPECT_THAT(
      reaches,
      testing::ElementsAre(HasSubstr(
          R"("talent1" and 1 like it can play 1 of the 4 sources that fit, in "in"; for example, the video of "far1" takes)")));
}

TEST(Reach, AnEditionWarnsOnlyOfWhatItNewlyLeavesOut) {
  const Plant far = with_talent(R"(, { name = "far{1..3}", node = "in2" })");
  EXPECT_THAT(warn_of_reach(with_talent(""), far),
              testing::ElementsAre(HasSubstr(R"("in2" has 3 sources out of reach of 1 destination in "out")"),
                                   HasSubstr(R"(in "out2")")));
  EXPECT_THAT(
      warn_of_reach(far, with_talent(R"(, { name = "far{1..3}", node = "in2" }, { name = "close" })")),
      testing::IsEmpty());
}

TEST(CheckPlant, NamesSlowPathsAndSinglePoints) {
  const std::string found = findings(small_plant(R"(tick = "1ms"
link = [{ a = "r1", b = "{in,out,reg}", delay = "30ms" }]
source = [{ name = "a" }]
destination = [{ name = "d", route = "a" }, { name = "island", node = "out2" }])"));
  for (const char* expected :
       {R"(no links lead from "out2")", R"(first route: the video of "a" takes up to 63 ms)",
        R"(no path leads from "in" to "island")", R"(losing router "r1")",
        R"("d" can play no source that fits it)", R"(losing the link between "r1" and "in")",
        "the only replica"}) {
    EXPECT_THAT(found, HasSubstr(expected));
  }
}

TEST(CheckPlant, NamesASiteThatHasMostOfFiveReplicas) {
  const auto with_north = [](int count) {
    return findings(parse_plant(
        fmt::format(R"(registry = [{{ name = "n{{1..{}}}", site = "north" }}, {{ name = "r{{{}..5}}" }}])",
                    count, count + 1)));
  };
  EXPECT_THAT(with_north(3), HasSubstr(R"(the site "north" has most)"));
  EXPECT_THAT(with_north(2), testing::Not(HasSubstr(R"("north")")));
}

}  // namespace
}  // namespace fabric
