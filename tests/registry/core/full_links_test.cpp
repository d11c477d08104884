// Every flow that will cross a link is counted, and no one replica's failure splits a salvo.
#include <gmock/gmock.h>

#include <cstring>

#include "registry/diagnosis/change.h"
#include "tests/known_issue.h"
#include "tests/registry/core/narrow.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

TEST(FullLinks, ADeadNodesRoutesKeepTheirCapacity) {
  for (const char* dead : {"in1", "out1"}) {
    Narrow rig(kRoomForTwo);
    rig.sim.kill(rig.process(dead), true);
    rig.run(2s);
    EXPECT_EQ(rig.submit(rig.cameras(1, 1))->outcome, Outcome::accepted);
    EXPECT_THAT(rig.submit(rig.cameras(2, 2))->routes[0].reason, HasSubstr("lacks capacity")) << dead;
  }
}

TEST(FullLinks, ACancelledTakeKeepsItsCapacityUntilItsNodeHasLetGo) {
  Narrow rig(kRoomForTwo);
  ASSERT_EQ(
      rig.submit({.id = "cue", .frame = rig.frame_in(3s), .routes = {rig.route("mon1", "cam1")}})->outcome,
      Outcome::accepted);
  rig.run(100ms);
  rig.tap = [node = rig.process("out2")](ProcessId from, ProcessId to, std::string_view) {
    return from != node && to != node;
  };
  rig.run(1500ms);
  rig.cancel("cue");
  int accepted = 0;
  for (int tries = 0; accepted == 0 && tries < 400; ++tries) {
    if (tries == 150) rig.tap = {};
    const SalvoRequest other{.id = fmt::format("other{}", tries), .routes = {rig.route("aux1", "cam2")}};
    accepted = rig.submit(other)->outcome == Outcome::accepted ? tries + 1 : 0;
    rig.run(10ms);
  }
  EXPECT_GT(accepted, 150);
  EXPECT_EQ(rig.playing("mon1"), "-");
}

TEST(FullLinks, AFirstRouteMustFitBesideADeadNodes) {
  Narrow rig(kRoomForTwo);
  ASSERT_EQ(rig.submit(rig.cameras(1, 1))->outcome, Outcome::accepted);
  rig.sim.kill(rig.process("in1"), true);
  rig.run(5s);
  std::string ends(kNarrowEnds);
  ends.insert(ends.rfind(']'), R"(, { name = "added", node = "out2", route = "cam2" })");
  const Plant next = parse_plant(narrow_hall(kRoomForTwo, kRoomForTwo) + ends);
  const auto links = rig.registry(rig.follower()).annals().values_at(registry::Topic::link, PlantTime::max());
  EXPECT_THAT(diagnosis::judge_change(rig.plant, next, *rig.status(rig.follower()), links, 0).objection,
              HasSubstr("lacks capacity"));
}

TEST(FullLinks, TakesKeepTheirOrderBehindBackfill) {
  Narrow rig("8Mbit/s");
  const ProcessId via = rig.follower();
  for (const SalvoRequest& request : {rig.cameras(1, 3), rig.cameras(4, 5)}) {
    rig.send(via, request);
    rig.run(10ms);
  }
  ASSERT_EQ(rig.submit({.id = "last", .routes = {rig.route("mon5", "first")}})->outcome, Outcome::accepted);
  rig.run(3s);
  EXPECT_EQ(rig.playing("mon4"), "cam4");
  EXPECT_EQ(rig.playing("mon5"), "first");
}

TEST(FullLinks, AForcedTakeOfADeadNodesSourceMustFit) {
  Narrow rig(kRoomForTwo);
  rig.sim.kill(rig.process("in2"), true);
  rig.run(2s);
  for (const int camera : {1, 2}) {
    SalvoRequest request = rig.cameras(camera, camera);
    request.force = true;
    EXPECT_EQ(rig.submit(request)->outcome, camera == 1 ? Outcome::accepted : Outcome::rejected);
  }
}

TEST(FullLinks, ATakeMustFitTheRouterThatIsDrainedOrDead) {
  for (const bool drained : {true, false}) {
    Narrow rig(kRoomForTwo, "1Gbit/s");
    if (drained) {
      ASSERT_EQ(rig.submit({.id = "drain", .intent = ask::Drain{"red1", {1'000'000}}})->outcome,
                Outcome::accepted);
    } else {
      rig.sim.kill(rig.process("red1"), true);
    }
    rig.run(2s);
    EXPECT_EQ(rig.submit(rig.cameras(1, 1))->outcome, Outcome::accepted);
    EXPECT_THAT(rig.submit(rig.cameras(2, 2))->routes[0].reason, HasSubstr("has come back"));
  }
}

TEST(FullLinks, NothingIsFetchedForASalvoThatDoesNotFit) {
  Narrow rig("8Mbit/s");
  const std::uint64_t before = rig.counter(rig.process("out2"), "packets_received");
  ASSERT_EQ(rig.submit(rig.cameras(1, 12))->outcome, Outcome::rejected);
  rig.run(1s);
  EXPECT_EQ(rig.counter(rig.process("out2"), "packets_received"), before);
}

// Only the leader looks at the evidence, so a follower hints this one.
TEST(FullLinks, FetchingStopsWhenTheLeaderRejectsASalvo) {
  Narrow rig("1Gbit/s");
  rig.sim.inject({.kind = FaultKind::essence_loss,
                  .start = rig.sim.now(),
                  .targets = {rig.process("in2")},
                  .flows = rig.route("mon3", "cam3").flows});
  rig.run(3s);
  const SalvoRequest request = rig.cameras(1, 3);
  ASSERT_EQ(rig.submit(request)->outcome, Outcome::rejected);
  rig.run(50ms);
  EXPECT_EQ(rig.packets_to("out2", 400ms), 0);
}

TEST(FullLinks, SalvosThatAreSentTogetherAllowForEachOthersBackfill) {
  for (const auto& [by_one, capacity] :
       {std::pair(true, "30Mbit/s"), {false, "30Mbit/s"}, {false, "17Mbit/s"}}) {
    Narrow rig(capacity);
    std::vector<std::string> ids;
    for (int i = 1; i <= 6; ++i) {
      SalvoRequest request = rig.cameras(2 * i - 1, 2 * i);
      request.routes.push_back(rig.route(fmt::format("aux{}", i), "first"));
      ids.push_back(request.id);
      const ProcessId via = by_one ? rig.follower() : rig.plant.replicas[i % 3];
      rig.send(via, request);
    }
    rig.run(2s);
    for (const std::string& id : ids) {
      const Answer answer = rig.lookup(id);
      EXPECT_EQ(answer->outcome, Outcome::accepted);
      EXPECT_EQ(std::ranges::count(answer->routes, true, &RouteResult::rescheduled), 0) << id;
    }
  }
}

// The narrow way is longer than the best, and shorter than the last. The idle routers have links to `beside`.
std::string three_ways(std::string_view beside) {
  constexpr std::string_view kThreeWays = R"(
    house_rate = 25
    formats.picture = { width = 64, height = 40 }
    defaults.source = { video = "picture" }
    defaults.destination = { video = "picture", link_offset = "200ms" }
    registry = [{ name = "reg{1..3}" }]
    router = [{ name = "idle{1..16}" }, { name = "{best,narrow1,narrow2,last1,last2,last3}" }]
    node = [{ name = "{in,out}" }]
    link = [{ a = "in", b = "{best,narrow1,last1}", plane = "red" },
            { a = "out", b = "{best,narrow2,last3}", plane = "red" },
            { a = "narrow1", b = "narrow2", plane = "red", capacity = "2.8Mbit/s" },
            { a = "BESIDE", b = "idle{1..16}", plane = "red" },
            { a = "last2", b = "{last1,last3,reg1,reg2,reg3}", plane = "red" }]
    source = [{ name = "cam{1..4}", node = "in" }]
    destination = [{ name = "mon{1..4}", node = "out" }]
  )";
  std::string hall(kThreeWays);
  return hall.replace(hall.find("BESIDE"), std::strlen("BESIDE"), beside);
}

void take_four(Rig& rig) {
  for (const std::string number : {"1", "2", "3", "4"})
    rig.submit({.id = number, .routes = {rig.route("mon" + number, "cam" + number)}});
}

// Its packets in a second, once things have settled. A picture is 100, and there is room for two and a half.
std::uint64_t narrow_load(Rig& rig) {
  rig.run(10s);
  const std::uint64_t before = rig.counter(rig.process("narrow2"), "packets_received");
  rig.run(1s);
  return rig.counter(rig.process("narrow2"), "packets_received") - before;
}

std::string alarm_of(Rig& rig, const std::string& destination) {
  return std::string(
      rig.status(rig.leader())->destination(rig.plant.destination_ids.at(destination)).overbooked);
}

constexpr std::string_view kNarrowAlarm =
    R"(the link from "narrow1" to "narrow2" is overbooked: it has 2.80 Mbit/s, and the routes of "mon1", )"
    R"("mon2", "mon3", "mon4" need 4.)";

void take_while_down_and_mend_the_narrow_way(Rig& rig, int idle_routers_dead) {
  rig.start(4s);
  for (const char* dead : {"best", "narrow1"}) rig.sim.kill(rig.process(dead), true);
  for (int i = 1; i <= idle_routers_dead; ++i) rig.sim.kill(rig.process(fmt::format("idle{}", i)), true);
  rig.run(3s);
  take_four(rig);
  rig.sim.start(rig.process("narrow1"));
}

std::uint64_t on_the_narrow_way(int idle_routers_dead, std::string_view beside = "last2") {
  Rig rig("", three_ways(beside));
  take_while_down_and_mend_the_narrow_way(rig, idle_routers_dead);
  const std::uint64_t load = narrow_load(rig);
  EXPECT_EQ(alarm_of(rig, "mon1"), "");
  return load;
}

TEST(FullLinks, ADetourThatIsOverbookedHasAnAlarmUntilTheRouterIsBack) {
  Rig rig("", three_ways("last2"));
  rig.start(4s);
  take_four(rig);
  rig.run(1s);
  EXPECT_EQ(alarm_of(rig, "mon1"), "");
  rig.sim.kill(rig.process("best"), true);
  rig.run(2s);
  for (const char* destination : {"mon1", "mon2", "mon3", "mon4"})
    EXPECT_THAT(alarm_of(rig, destination), testing::StartsWith(kNarrowAlarm));
  EXPECT_GT(narrow_load(rig), 250);
  rig.sim.start(rig.process("best"));
  rig.run(3s);
  EXPECT_EQ(alarm_of(rig, "mon1"), "");
}

TEST(FullLinks, RoutesFitWhicheverDeadRouterComesBackFirst) { EXPECT_LE(on_the_narrow_way(0), 250); }

TEST(FullLinks, RoutesFitWhicheverOfManyDeadRoutersComesBackFirst) {
  for (const char* beside : {"last2", "{last1,last2}"})
    EXPECT_LE(on_the_narrow_way(16, beside), 250) << beside;
}

// Each of the idle routers is as good a way as the best.
TEST(FullLinks, TheFirstOfManyDeadRoutersToComeBackHasAnAlarmIfItIsOverbooked) {
  Rig rig("", three_ways("{in,out}"));
  take_while_down_and_mend_the_narrow_way(rig, 16);
  EXPECT_GT(narrow_load(rig), 250);
  EXPECT_THAT(alarm_of(rig, "mon1"), testing::StartsWith(kNarrowAlarm));
}

TEST(FullLinks, KnownIssueADetourIsOverbooked) {
  const KnownIssue issue("the link is overbooked");
  Rig rig("", three_ways("last2"));
  rig.start(4s);
  take_four(rig);
  ASSERT_LE(narrow_load(rig), 250);
  rig.sim.kill(rig.process("best"), true);
  EXPECT_LE(narrow_load(rig), 250) << "the link is overbooked";
}

TEST(FullLinks, KnownIssueTheFirstOfManyDeadRoutersToComeBackIsOverbooked) {
  const KnownIssue issue("the link is overbooked");
  Rig rig("", three_ways("{in,out}"));
  take_while_down_and_mend_the_narrow_way(rig, 16);
  EXPECT_LE(narrow_load(rig), 250) << "the link is overbooked";
}

// The second salvo's live media would leave the first's backfill almost nothing. The third follows it on one
// destination.
TEST(FullLinks, ASalvoCutsWholeThoughTheNextFillsItsLink) {
  for (int variant = 0; variant < 12; ++variant) {
    SCOPED_TRACE(variant);
    Narrow rig("14.2Mbit/s");
    rig.run(variant / 6 * 20ms);
    SalvoRequest first = rig.cameras(1, 2);
    first.routes.push_back(rig.route("aux1", "first"));
    SalvoRequest second = rig.cameras(3, 12);
    second.routes.push_back(rig.route("aux2", "first"));
    const bool scheduled = variant / 3 % 2 == 1;
    if (scheduled) second.frame = rig.frame_in(650ms);
    const ProcessId via = variant % 3 == 0 ? rig.leader() : rig.follower();
    for (const SalvoRequest& request : {first, second}) {
      rig.send(via, request);
      if (variant % 3 == 2) rig.run(15ms);
    }
    rig.run(5ms);
    rig.submit({.id = "third", .routes = {rig.route("mon12", "first")}});
    rig.run(3s);
    for (const std::string& id : {first.id, second.id}) {
      EXPECT_EQ(rig.lookup(id)->outcome, Outcome::accepted) << rig.lookup(id)->reason;
      EXPECT_EQ(std::ranges::count(rig.lookup(id)->routes, true, &RouteResult::rescheduled), 0) << id;
    }
    EXPECT_EQ(rig.playing("mon12"), scheduled ? "cam12" : "first");
  }
}

TEST(FullLinks, ASalvoCutsWholeThoughTheNextSharesNoSourceWithIt) {
  Narrow rig("14.2Mbit/s");
  SalvoRequest first = rig.cameras(1, 2);
  first.routes.push_back(rig.route("aux1", "first"));
  for (const SalvoRequest& request : {first, rig.cameras(3, 12)})
    rig.on(rig.leader(), [&rig, via = rig.leader(), request](LocalTime now) {
      rig.registry(via).submit(now, request, [](const Answer&) {});
    });
  rig.run(3s);
  EXPECT_EQ(std::ranges::count(rig.lookup(first.id)->routes, true, &RouteResult::rescheduled), 0);
}

// The third's flows are reserved already, so it adds no load, but it would start them.
TEST(FullLinks, ASalvoCutsWholeThoughAThirdTakesTheFlowsOfOneThatWaits) {
  constexpr std::string_view kTwoWalls = R"(
    source = [{ name = "first", node = "in1" }, { name = "cam{1..12}", node = "in2" }]
    destination = [{ name = "pgm", node = "out1", route = "first" }, { name = "aux{1..12}", node = "out1" },
                   { name = "mon{1..12}", node = "out2" }]
  )";
  for (int variant = 0; variant < 6; ++variant) {
    Narrow rig("14.2Mbit/s", "", kTwoWalls);
    SalvoRequest first = rig.cameras(1, 2);
    first.routes.push_back(rig.route("aux1", "first"));
    SalvoRequest third{.id = "third"};
    for (int i = 3; i <= 12; ++i)
      third.routes.push_back(rig.route(fmt::format("aux{}", i), fmt::format("cam{}", i)));
    const ProcessId via = variant % 2 == 0 ? rig.leader() : rig.follower();
    for (const SalvoRequest& request : {first, rig.cameras(3, 12), third}) {
      rig.send(via, request);
      rig.run(variant / 2 * 10ms);
    }
    rig.run(3s);
    EXPECT_EQ(rig.playing("aux12"), "cam12");
    EXPECT_EQ(std::ranges::count(rig.lookup(first.id)->routes, true, &RouteResult::rescheduled), 0)
        << variant;
  }
}

TEST(FullLinks, ASalvoCutsWholeThoughANewLeaderFillsItsLink) {
  Narrow rig("14.2Mbit/s");
  SalvoRequest first = rig.cameras(1, 2);
  first.routes.push_back(rig.route("aux1", "first"));
  rig.submit(first);
  rig.change_leader();
  rig.submit(rig.cameras(3, 12));
  rig.run(3s);
  EXPECT_EQ(std::ranges::count(rig.lookup(first.id)->routes, true, &RouteResult::rescheduled), 0);
}

TEST(FullLinks, AScheduledSalvoThatNeedsNoBackfillHoldsNoOtherUp) {
  Narrow rig("14.2Mbit/s");
  SalvoRequest first = rig.cameras(1, 2);
  first.frame = rig.frame_in(490ms);
  ASSERT_EQ(rig.submit(first)->outcome, Outcome::accepted);
  SalvoRequest second = rig.cameras(3, 12);
  second.frame = rig.frame_in(400ms);
  EXPECT_EQ(rig.submit(second)->outcome, Outcome::accepted);
  rig.run(2s);
  for (const std::string& id : {first.id, second.id})
    EXPECT_EQ(std::ranges::count(rig.lookup(id)->routes, true, &RouteResult::rescheduled), 0) << id;
}

// A big salvo that every link has room for is hinted before anyone has looked at its backfill.
TEST(FullLinks, ASalvoCutsWholeThoughABigOneFillsItsLink) {
  constexpr std::string_view kMany = R"(
    source = [{ name = "first", node = "in1" }, { name = "cam{1..40}", node = "in2" }]
    destination = [{ name = "pgm", node = "out1", route = "first" }, { name = "aux1", node = "out1" },
                   { name = "mon{1..40}", node = "out2" }]
  )";
  for (int variant = 0; variant < 4; ++variant) {
    Narrow rig("45Mbit/s", "", kMany);
    SalvoRequest first = rig.cameras(1, 9);
    first.routes.push_back(rig.route("aux1", "first"));
    const ProcessId via = variant % 2 == 0 ? rig.leader() : rig.follower();
    rig.run(variant / 2 * 20ms);
    for (const SalvoRequest& request : {first, rig.cameras(10, 40)}) {
      rig.send(via, request);
      rig.run(1ms);
    }
    rig.run(3s);
    EXPECT_EQ(rig.playing("mon40"), "cam40");
    EXPECT_EQ(std::ranges::count(rig.lookup(first.id)->routes, true, &RouteResult::rescheduled), 0)
        << variant;
  }
}

// The far source is 25 ms away.
constexpr std::string_view kFarHall = R"(
    house_rate = 50
    formats.small = { width = 32, height = 18 }
    defaults.source = { video = "small" }
    defaults.destination = { video = "small", link_offset = "80ms" }
    registry = [{ name = "reg{1..3}" }]
    router = [{ name = "hub" }]
    node = [{ name = "{near,far,out1,out2}" }]
    link = [{ a = "hub", b = "{reg1,reg2,reg3}", delay = "8ms" }, { a = "hub", b = "{near,out1,out2}" },
            { a = "hub", b = "far", delay = "25ms" }]
    source = [{ name = "warm", node = "near" }, { name = "cold", node = "far" }]
    destination = [{ name = "pgm", node = "out1", route = "warm" }, { name = "aux", node = "out1" },
                   { name = "mon", node = "out2" }]
  )";

TEST(LostHints, ASalvoCutsWholeThoughTheReplicaThatWasAskedReachesNoNode) {
  for (const bool at_leader : {false, true}) {
    for (Nanos phase = 0ms; phase < 20ms; phase += 5ms) {
      Rig rig("", kFarHall);
      rig.start(5s + phase);
      const ProcessId asked = at_leader ? rig.leader() : rig.follower();
      rig.tap = [&](ProcessId from, ProcessId to, std::string_view) {
        return from != asked || rig.plant.processes[to].role == Role::registry;
      };
      rig.submit(
          asked,
          {.id = "s", .require_all = true, .routes = {rig.route("aux", "warm"), rig.route("mon", "cold")}});
      rig.run(500ms);
      const Answer answer = rig.lookup("s");
      EXPECT_EQ(rig.playing("mon"), "cold");
      EXPECT_EQ(answer->routes[0].frame, answer->routes[1].frame) << at_leader;
    }
  }
}

TEST(LostHints, ASalvoCutsWholeThoughTheLeaderReachesOnlyOneFollower) {
  std::string hall(kFarHall);
  constexpr std::string_view kReplicas = R"("{reg1,reg2,reg3}", delay = "8ms" })";
  hall.replace(hall.find(kReplicas), kReplicas.size(),
               R"("{reg1,reg2}", delay = "1ms" }, { a = "hub", b = "reg3", delay = "15ms" })");
  for (int variant = 0; variant < 12; ++variant) {
    Rig rig("", hall);
    rig.start(5s + variant / 3 * 5ms);
    const ProcessId leader = rig.leader();
    const ProcessId reached = rig.plant.replicas[variant % 3];
    if (reached == leader) continue;
    rig.tap = [&](ProcessId from, ProcessId to, std::string_view) { return from != leader || to == reached; };
    rig.submit(leader, {.id = "s", .routes = {rig.route("aux", "warm"), rig.route("mon", "cold")}});
    rig.run(200ms);
    rig.tap = {};
    rig.run(1s);
    const Answer answer = rig.lookup("s");
    EXPECT_EQ(answer->routes[0].frame, answer->routes[1].frame) << variant;
  }
}

}  // namespace
}  // namespace fabric::test
