// An output can leave a dead source on a full link, and that overbooks nothing once the source is back.
#include <gmock/gmock.h>

#include <random>

#include "plant/timing.h"
#include "tests/known_issue.h"
#include "tests/registry/core/narrow.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

TEST(FullLinks, AnOutputCanLeaveItsDeadSource) {
  Narrow rig(kRoomForTwo);
  ASSERT_EQ(rig.submit(rig.cameras(1, 1))->outcome, Outcome::accepted);
  rig.sim.kill(rig.process("in1"), true);
  rig.run(2s);
  EXPECT_EQ(rig.submit({.id = "rescue", .routes = {rig.route("pgm", "cam2")}})->outcome, Outcome::accepted);
  EXPECT_EQ(rig.submit(rig.cameras(3, 3))->outcome, Outcome::rejected);
}

// The link carries "first" to pgm and `second` to aux1, and has room for no more.
class FullWithADeadSource : public Narrow {
 public:
  explicit FullWithADeadSource(const std::string& second) : Narrow(kRoomForTwo) {
    submit({.id = "fill", .routes = {route("aux1", second), route("mon1", "cam1")}});
    run(1s);
    lose_first_node();
  }
};

TEST(FullLinks, ADeadSourceThatOneOutputLeavesIsNotParkedOnAnother) {
  for (const bool together : {true, false}) {
    FullWithADeadSource rig("cam1");
    SalvoRequest request{.id = "swap", .force = true, .routes = {rig.route("pgm", "cam2")}};
    if (!together) {
      ASSERT_EQ(rig.submit(std::exchange(request, {.id = "park", .force = true}))->outcome,
                Outcome::accepted);
    }
    request.routes.push_back(rig.route("aux2", "first"));
    EXPECT_THAT(rig.submit(request)->routes.back().reason, HasSubstr("lacks capacity")) << together;
    rig.run(1s);
    EXPECT_EQ(rig.playing("pgm"), "cam2");
  }
}

TEST(FullLinks, NoTakeSharesTheRoomOfASwapThatMayYetBeCancelled) {
  FullWithADeadSource rig("cam1");
  rig.tap = [node = rig.process("out1")](ProcessId, ProcessId to, std::string_view) { return to != node; };
  ASSERT_EQ(rig.submit({.id = "swap", .routes = {rig.route("pgm", "cam2")}})->outcome, Outcome::accepted);
  EXPECT_THAT(rig.submit(rig.cameras(2, 2))->routes[0].reason, HasSubstr("lacks capacity"));
  rig.tap = {};
  rig.run(2s);
  EXPECT_EQ(rig.submit(rig.cameras(2, 2))->outcome, Outcome::accepted);
}

TEST(FullLinks, NorOfOneThatIsStillBeingStored) {
  FullWithADeadSource rig("cam1");
  const ProcessId leader = rig.leader();
  rig.sim.inject(
      {.kind = FaultKind::disk_slow, .start = rig.sim.now(), .targets = rig.plant.replicas, .amount = 15ms});
  const SalvoRequest swap{.id = "swap", .routes = {rig.route("pgm", "cam2")}};
  rig.on(leader, [&](LocalTime now) { rig.registry(leader).submit(now, swap, [](const auto&) {}); });
  EXPECT_THAT(rig.submit(leader, rig.cameras(2, 2))->routes[0].reason, HasSubstr("lacks capacity"));
}

TEST(FullLinks, NorOfOneWhoseCancelIsNotYetConfirmed) {
  FullWithADeadSource rig("cam1");
  rig.tap = [node = rig.process("out1")](ProcessId, ProcessId to, std::string_view) { return to != node; };
  ASSERT_EQ(rig.submit({.id = "swap", .routes = {rig.route("pgm", "cam2")}})->outcome, Outcome::accepted);
  rig.cancel("swap");
  EXPECT_THAT(rig.submit(rig.cameras(2, 2))->routes[0].reason, HasSubstr("lacks capacity"));
}

TEST(FullLinks, NorOfOneThatAnEarlierLeaderAdmitted) {
  FullWithADeadSource rig("cam1");
  rig.swap_unheard({rig.route("pgm", "cam2")});
  rig.change_leader();
  EXPECT_THAT(rig.submit(rig.cameras(2, 2))->routes[0].reason, HasSubstr("lacks capacity"));
}

TEST(FullLinks, NorOnceItsDeadSourceIsBack) {
  FullWithADeadSource rig("cam1");
  rig.swap_unheard({rig.route("pgm", "cam2")});
  rig.sim.start(rig.process("in1"));
  rig.run(3s);
  EXPECT_THAT(rig.submit(rig.cameras(2, 2))->routes[0].reason, HasSubstr("lacks capacity"));
}

TEST(FullLinks, ASwapCanBeAskedForTwice) {
  FullWithADeadSource rig("cam1");
  rig.swap_unheard({rig.route("pgm", "cam2")});
  EXPECT_EQ(rig.submit({.id = "again", .routes = {rig.route("pgm", "cam2")}})->outcome, Outcome::accepted);
}

// The dead node has two pictures on the link. The swap leaves room for one, but only if it cuts.
TEST(FullLinks, NoTakeGetsTheRoomThatASwapHasYetToFree) {
  Narrow rig(kRoomForTwo, "", R"(
    source = [{ name = "{first,second}", node = "in1" }, { name = "cam{1,2}", node = "in2" }]
    destination = [{ name = "pgm", node = "out1", route = "first" }, { name = "aux", node = "out1", route = "second" },
                   { name = "mon1", node = "out1" }, { name = "mon2", node = "out2" }]
  )");
  rig.lose_first_node();
  const auto cleared = [&](const char* name) {
    return RouteRequest{rig.plant.destination_ids.at(name), {kNoFlow}};
  };
  rig.swap_unheard({cleared("pgm"), cleared("aux"), rig.route("mon1", "cam1")});
  EXPECT_THAT(rig.submit(rig.cameras(2, 2))->routes[0].reason, HasSubstr("lacks capacity"));
  rig.tap = {};
  rig.run(2s);
  EXPECT_EQ(rig.submit(rig.cameras(2, 2))->outcome, Outcome::accepted);
}

// The link has room for three, and a swap of two needs the room of both that it replaces.
TEST(FullLinks, ATakeThatFitsWhateverBecomesOfASwapIsAccepted) {
  for (const bool new_leader : {false, true}) {
    Narrow rig("3.9Mbit/s", "", R"(
      source = [{ name = "{first,second}", node = "in1" }, { name = "cam{1..4}", node = "in2" }]
      destination = [{ name = "pgm{1,2}", node = "out1", route = "first" }, { name = "aux", node = "out1", route = "second" },
                     { name = "mon{3,4}", node = "out2" }]
    )");
    rig.lose_first_node();
    rig.swap_unheard({rig.route("aux", "cam1"), rig.route("pgm1", "cam2"), rig.route("pgm2", "cam2")});
    if (new_leader) rig.change_leader();
    rig.sim.kill(rig.process("in2"), true);  // so that only the mended plant is short of room
    rig.run(300ms);
    for (const int camera : {3, 4}) {
      SalvoRequest request = rig.cameras(camera, camera);
      request.force = true;
      EXPECT_EQ(rig.submit(request)->outcome, camera == 3 ? Outcome::accepted : Outcome::rejected);
    }
  }
}

// Two groups of outputs fill the link, each with the sound and `pictures` pictures of a dead node. Returns
// the changes to the leader's accounts for each route of the second group's rescue, while the first's has yet
// to cut. Both go to the same backups.
std::uint64_t work_of_second_rescue(int outputs, int pictures) {
  const std::string ends = fmt::format(R"(
    formats.mono = {{ channels = 1, encoding = "L16", packet_time = "1ms" }}
    source = [{{ name = "dead{{1..{0}}}", node = "in1", audio = "mono" }},
              {{ name = "cam{{1..{0}}}", node = "in2", audio = "mono" }}]
    destination = [{{ name = "mon{{1..{1}}}", node = "out1", audio = "mono" }}]
  )",
                                       2 * pictures, 2 * outputs);
  const Plant sized = parse_plant(narrow_hall(kRoomForTwo, kRoomForTwo) + ends);
  const std::int64_t group =
      pictures * trunk_bit_rate(sized.flows[0].format) + trunk_bit_rate(sized.flows[1].format);
  Narrow rig(fmt::format("{}kbit/s", 2 * group / 1000 + 100), "", ends);
  rig.lose_first_node();
  const auto route = [&](int output, const char* source, int first) {
    const std::string name = fmt::format("mon{}", output + 1);
    RouteRequest made = rig.route(name, fmt::format("{}{}", source, first + output % pictures));
    made.flows[1] = rig.route(name, fmt::format("{}{}", source, first)).flows[1];
    return made;
  };
  SalvoRequest fill{.id = "fill", .require_all = true, .force = true};
  std::array<std::vector<RouteRequest>, 2> rescues;
  for (int output = 0; output < 2 * outputs; ++output) {
    fill.routes.push_back(route(output, "dead", 1 + output / outputs * pictures));
    rescues[output / outputs].push_back(route(output, "cam", 1));
  }
  EXPECT_EQ(rig.submit(fill)->outcome, Outcome::accepted);
  rig.run(2s);
  rig.swap_unheard(rescues[0]);
  const std::uint64_t before = rig.counter(rig.leader(), "reservation_changes");
  EXPECT_EQ(rig.submit({.id = "second", .require_all = true, .routes = rescues[1]})->outcome,
            Outcome::accepted);
  return (rig.counter(rig.leader(), "reservation_changes") - before) / outputs;
}

TEST(FullLinks, ARescueBehindAnotherCostsLittleForEachRoute) {
  for (const int pictures : {1, 60}) EXPECT_LE(work_of_second_rescue(60, pictures), 30) << pictures;
}

TEST(FullLinks, ARouteGetsTheRoomThatAnEarlierOneOfItsSalvoFrees) {
  Narrow rig(kRoomForTwo);
  rig.sim.kill(rig.process("in1"), true);
  rig.run(2s);
  const SalvoRequest request{
      .id = "rescue", .require_all = true, .routes = {rig.route("pgm", "cam1"), rig.route("mon2", "cam2")}};
  EXPECT_EQ(rig.submit(request)->outcome, Outcome::accepted);
}

TEST(FullLinks, OutputsThatShareADeadSourceLeaveItTogetherOrNotAtAll) {
  FullWithADeadSource rig("first");
  SalvoRequest request{.id = "one", .routes = {rig.route("pgm", "cam2")}};
  EXPECT_EQ(rig.submit(request)->outcome, Outcome::rejected);

  request.id = "both, but one is refused";
  request.routes.push_back(rig.route("aux1", "cam2"));
  request.routes.back().refusal = "no";
  EXPECT_EQ(rig.submit(request)->outcome, Outcome::rejected);

  request.id = "both";
  request.routes.back().refusal.clear();
  request.require_all = request.dry_run = true;
  EXPECT_EQ(rig.submit(rig.leader(), request)->outcome, Outcome::accepted);
  EXPECT_EQ(rig.submit(rig.cameras(3, 3))->outcome, Outcome::rejected) << "a dry run frees nothing";
  request.dry_run = false;
  EXPECT_EQ(rig.submit(request)->outcome, Outcome::accepted);
}

TEST(FullLinks, SeveralOutputsLeaveTheirOwnDeadSources) {
  for (const bool together : {true, false}) {
    Narrow rig(kRoomForTwo);
    rig.submit({.id = "clear", .routes = {{rig.plant.destination_ids.at("pgm"), {kNoFlow}}}});
    rig.run(1s);
    ASSERT_EQ(rig.submit(rig.cameras(1, 2))->outcome, Outcome::accepted);
    rig.run(1s);
    rig.sim.kill(rig.process("in2"), true);
    rig.run(2s);
    SalvoRequest request{
        .id = "rescue", .require_all = true, .force = true, .routes = {rig.route("mon1", "first")}};
    if (!together) {
      EXPECT_EQ(rig.submit(std::exchange(request, {.id = "next", .force = true}))->outcome,
                Outcome::accepted);
    }
    request.routes.push_back(rig.route("mon2", "cam3"));
    EXPECT_EQ(rig.submit(request)->outcome, Outcome::accepted) << together;
  }
}

// Takes of one route each, so that none can cut in part.
TEST(FullLinks, NoMixOfSwapsCancelsAndDeafNodesOverbooksALink) {
  for (int seed = 0; seed < 36; ++seed) {
    Narrow rig("3.9Mbit/s", "", R"(
      source = [{ name = "cam{1..3}", node = "in1" }, { name = "cam{4,5}", node = "in2" }]
      destination = [{ name = "mon1", node = "out1", route = "cam1" }, { name = "mon2", node = "out2", route = "cam2" },
                     { name = "mon3", node = "out1", route = "cam3" }, { name = "mon4", node = "out2" },
                     { name = "mon5", node = "out1" }]
    )");
    rig.lose_first_node();
    std::mt19937 random(seed);
    const auto pick = [&](int count) { return static_cast<int>(random() % count); };
    const auto ignore = [](const Answer&) {};
    for (int step = 0; step < 8; ++step) {
      if (step % 4 == 0) rig.withhold_pushes(std::array{"out1", "out2", "in1"}[pick(3)]);
      const ProcessId via = rig.plant.replicas[pick(3)];
      SalvoRequest request{.id = fmt::format("take{}", step), .force = true};
      request.routes = {rig.route(fmt::format("mon{}", 1 + pick(5)), fmt::format("cam{}", 3 + pick(3)))};
      if (pick(10) == 0) request.routes[0].flows = {kNoFlow};
      if (pick(10) == 0) request.frame = rig.frame_in(700ms);
      rig.on(via,
             [&rig, via, request, ignore](LocalTime now) { rig.registry(via).submit(now, request, ignore); });
      rig.run(1ms * pick(1 << pick(9)));
      if (pick(2) == 0) {
        rig.on(via, [&rig, via, ignore, id = fmt::format("take{}", step - pick(3))](LocalTime now) {
          rig.registry(via).cancel(now, id, "ada", ignore);
        });
      }
      if (step == 4) rig.change_leader();
    }
    rig.tap = {};
    rig.run(5s);
    std::set<std::string> sources;
    for (int i = 1; i <= 5; ++i) sources.insert(rig.playing(fmt::format("mon{}", i)));
    sources.erase("-");
    EXPECT_LE(sources.size(), 3) << seed;
  }
}

// Two outputs leave one dead source together. One's node hears nothing, and the salvo is cancelled.
void rescue_in_part(Narrow& rig) {
  rig.submit({.id = "fill", .routes = {rig.route("mon2", "first"), rig.route("mon1", "cam1")}});
  rig.run(1s);
  rig.sim.kill(rig.process("in1"), true);
  rig.run(2s);
  rig.tap = [node = rig.process("out2")](ProcessId, ProcessId to, std::string_view) { return to != node; };
  rig.submit({.id = "rescue", .routes = {rig.route("pgm", "cam2"), rig.route("mon2", "cam2")}});
  rig.run(1s);
  rig.cancel("rescue");
  rig.tap = {};
  rig.sim.start(rig.process("in1"));
  rig.run(5s);
}

TEST(FullLinks, KnownIssueARescueThatCutsInPartOverbooksALink) {
  const KnownIssue issue("the link is overbooked");
  Narrow rig(kRoomForTwo);
  rescue_in_part(rig);
  EXPECT_LE(rig.packets_to("red2", 1s), 250) << "the link is overbooked";
}

TEST(FullLinks, ARescueThatCutsInPartHasAnAlarmIfItOverbooksALink) {
  Narrow rig(kRoomForTwo);
  rescue_in_part(rig);
  EXPECT_GT(rig.packets_to("red2", 1s), 250);
  const auto status = rig.status(rig.leader());
  for (const char* name : {"pgm", "mon1", "mon2"}) {
    EXPECT_THAT(status->destination(rig.plant.destination_ids.at(name)).overbooked,
                testing::AllOf(testing::HasSubstr("is overbooked"), testing::HasSubstr(name)));
  }
}

}  // namespace
}  // namespace fabric::test
