// A spare input is only a place, so what remembers one must not air another stream that it has been given.
#include <gmock/gmock.h>

#include "tests/known_issue.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

class SpareStreams : public testing::Test, protected Rig {
 protected:
  SpareStreams()
      : Rig(R"(
    source = [{ name = "cam1" }, { name = "spare", node = "out1", spare = true }]
    destination = [{ name = "mon{1..2}", node = "out1", route = "cam1" },
                   { name = "slow", node = "out1", route = "cam1", link_offset = "1s" },
                   { name = "far", node = "out2", route = "cam1" }]
  )") {
    start();
    connect("mon1", "one");
  }

  RouteResult connect(const std::string& destination, const std::string& stream, Nanos then = 2s) {
    const RouteRequest to = route(destination, "spare");
    const Answer answer = submit({.id = stream,
                                  .force = true,
                                  .routes = {to},
                                  .settings = {{"out1", input_key(plant, to.flows[0]), stream, 0}}});
    run(then);
    return answer->routes.at(0);
  }

  void cut_off(ProcessId node) {
    tap = [node](ProcessId from, ProcessId to, std::string_view) { return from != node && to != node; };
  }

  // The destination's node is left cut off.
  void cancel_unheard(const RouteRequest& to) {
    submit({.id = "cancelled", .frame = frame_in(3s), .force = true, .routes = {to}});
    run(500ms);
    cut_off(plant.destinations[to.destination].node);
    run(1500ms);
    cancel("cancelled");
  }

  // In an all-or-nothing salvo, whose other take is for a node that has just been cut off.
  void leave_beside_an_unheard_take() {
    cut_off(process("out2"));
    RouteRequest other = route("far", "cam1");
    std::ranges::fill(other.flows, kNoFlow);
    submit({.id = "both", .require_all = true, .routes = {route("mon1", "cam1"), other}});
  }

  void lock_far() {
    on(leader(), [this, id = leader()](LocalTime now) {
      const SalvoRequest lock{
          .id = "lock", .routes = {{plant.destination_ids.at("far")}}, .intent = ask::Lock{}};
      registry(id).submit(now, lock, [](const Answer&) {});
    });
  }

  void run_until_playing(const std::string& destination, const std::string& sources) {
    for (int waited = 0; waited < 3000 && playing(destination) != sources; ++waited) run(1ms);
    EXPECT_EQ(playing(destination), sources);
  }

  SettingPtr spare_input() {
    return agent(process("out1")).settings().at(input_key(plant, route("mon1", "spare").flows[0]));
  }

  RouteResult try_to(const Intent& intent, std::vector<RouteRequest> routes = {}) {
    return submit(
               {.force = true, .dry_run = true, .who = "ada", .routes = std::move(routes), .intent = intent})
        ->routes.at(0);
  }
};

TEST_F(SpareStreams, AnUndoSkipsOneThatHasAnotherStream) {
  submit({.id = "mistake", .who = "ada", .routes = {route("mon1", "cam1")}});
  run(2s);
  EXPECT_EQ(try_to(ask::Undo{"mistake"}).state, TakeState::accepted);
  connect("mon2", "two");
  const RouteResult undone = try_to(ask::Undo{"mistake"});
  EXPECT_EQ(undone.state, TakeState::rejected);
  EXPECT_THAT(undone.reason, testing::HasSubstr("another stream"));
}

TEST_F(SpareStreams, ASavedSalvoIsRefusedOneThatHasAnotherStream) {
  submit({.id = "save", .intent = ask::Save{.name = "show", .routes = "[]", .count = 1}});
  const ask::Fire fire{.name = "show", .revision = registry(follower()).library()->find("show")->revision()};
  EXPECT_EQ(try_to(fire, {route("mon1", "spare")}).state, TakeState::accepted);
  connect("mon2", "two");
  const RouteResult fired = try_to(fire, {route("mon1", "spare")});
  EXPECT_EQ(fired.state, TakeState::rejected);
  EXPECT_THAT(fired.reason, testing::HasSubstr("another stream"));
}

TEST_F(SpareStreams, ATakeCutsOnNothingThatWasCapturedBeforeItsNewStream) {
  const FrameNumber captured_before = frame_in(1s);
  connect("mon1", "two", 200ms);
  const auto soon = submit({.id = "soon",
                            .frame = frame_in(500ms),
                            .force = true,
                            .routes = {route("slow", "spare"), route("mon2", "cam1")}});
  EXPECT_THAT(soon->routes.at(0).reason, testing::HasSubstr("only just"));
  EXPECT_NE(soon->routes.at(1).state, TakeState::rejected);
  const auto taken = submit({.id = "second", .force = true, .routes = {route("slow", "spare")}});
  EXPECT_EQ(taken->outcome, Outcome::accepted);
  EXPECT_GT(taken->frame, captured_before);
}

TEST_F(SpareStreams, OneKeepsItsStreamWhileAnotherNodeMayFireACancelledTakeOfIt) {
  cancel_unheard(route("far", "spare"));
  EXPECT_THAT(connect("mon2", "two").reason, testing::HasSubstr("another node"));
  EXPECT_THAT(agent(process("out1")).lent(), testing::Not(testing::IsEmpty()));
  tap = {};
  run(3s);
  EXPECT_EQ(connect("mon2", "three").state, TakeState::accepted);
}

TEST_F(SpareStreams, OneKeepsItsStreamUntilADestinationHasBeenPutBackOnIt) {
  cancel_unheard(route("mon1", "cam1"));
  run(2s);
  tap = {};
  for (int tries = 0; playing("mon1") == "cam1 cam1"; ++tries) {
    ASSERT_LT(tries, 1000);
    const RouteResult tried = connect("mon2", "next" + std::to_string(tries), 0s);
    ASSERT_TRUE(tried.state != TakeState::accepted || playing("mon1") == "spare spare");
    run(20ms);
  }
  EXPECT_EQ(playing("mon1"), "spare spare");
}

TEST_F(SpareStreams, OneKeepsItsStreamWhileTheSalvoThatLeftItMayBeWithdrawnWhole) {
  leave_beside_an_unheard_take();
  lock_far();
  run_until_playing("mon1", "cam1 cam1");
  run(200ms);
  EXPECT_THAT(connect("mon2", "two", 4s).reason, testing::HasSubstr("put back"));
  EXPECT_EQ(playing("mon1"), "spare spare");
  EXPECT_EQ(spare_input()->values(0).content(), "one");
  submit({.id = "leave", .routes = {route("mon1", "cam1")}});
  run(1s);
  EXPECT_EQ(connect("mon2", "three").state, TakeState::accepted);
}

TEST_F(SpareStreams, KnownIssueOneKeepsItsStreamIfALockComesJustAfterTheSalvoThatLeftItHasCut) {
  const test::KnownIssue issue(
      R"(playing("mon1") == "spare spare" && spare_input()->values(0).content() == "two")");
  leave_beside_an_unheard_take();
  run_until_playing("mon1", "cam1 cam1");
  connect("mon2", "two", 0s);
  lock_far();
  run(4s);
  EXPECT_FALSE(playing("mon1") == "spare spare" && spare_input()->values(0).content() == "two");
}

TEST_F(SpareStreams, KnownIssueOneKeepsItsStreamUntilAnotherNodeHasBeenPutBackOffIt) {
  const test::KnownIssue issue(R"(tried.state == TakeState::accepted && playing("far") == "spare spare")");
  cancel_unheard(route("far", "spare"));
  run(2s);
  tap = {};
  for (int tries = 0; tries < 1000 && playing("far") == "spare spare"; ++tries) {
    const RouteResult tried = connect("mon2", "next" + std::to_string(tries), 0s);
    ASSERT_FALSE(tried.state == TakeState::accepted && playing("far") == "spare spare");
    run(20ms);
  }
}

TEST_F(SpareStreams, KnownIssueARestoreCutsToOneOnlyOnceItsNodeHasHeardOfItsStream) {
  const test::KnownIssue issue(
      R"(playing("far") == "spare spare" && spare_input()->values(0).content() == "two")");
  submit({.id = "there", .force = true, .routes = {route("far", "spare")}});
  run(2s);
  registry::Restored backup{.settings = std::vector{*spare_input()}};
  on(leader(), [&, id = leader()](LocalTime now) { backup.routes = registry(id).held_routes(now).routes; });
  submit({.id = "back", .routes = {route("far", "cam1")}});
  run(2s);
  connect("mon1", "two");
  cut_off(process("out1"));
  on(leader(), [&, id = leader()](LocalTime now) { registry(id).start_epoch(now, &backup, [](bool) {}); });
  run(4s);
  EXPECT_FALSE(playing("far") == "spare spare" && spare_input()->values(0).content() == "two");
}

TEST_F(SpareStreams, ATakeJustAfterARestoreWaitsForTheLastStreamToPass) {
  const pb::Setting first = *spare_input();
  connect("mon1", "two");
  on(leader(), [&, id = leader()](LocalTime now) {
    const registry::Restored backup{.routes = registry(id).held_routes(now).routes,
                                    .settings = std::vector{first}};
    registry(id).start_epoch(now, &backup, [](bool) {});
  });
  const FrameNumber captured_before = frame_in(1s);
  run(500ms);
  const auto taken = submit({.id = "soon", .force = true, .routes = {route("slow", "spare")}});
  EXPECT_EQ(taken->outcome, Outcome::accepted) << taken->reason;
  EXPECT_GT(taken->frame, captured_before);
}

TEST_F(SpareStreams, ATakeThatWakesOneWaitsForItsAudioDelayToo) {
  submit({.id = "leave", .routes = {route("mon1", "cam1")}});
  SalvoRequest delay{.id = "delay", .settings = {{"out1", setting_key::delay("spare"), "24000"}}};
  const RouteRequest to = route("mon1", "spare");
  for (const FlowId flow : to.flows) {
    if (is_flow(flow)) delay.settings.push_back({"out1", input_key(plant, flow), "two"});
  }
  submit(delay);
  run(2s);
  const FrameNumber too_soon = frame_in(900ms);
  const auto taken = submit({.id = "wake", .routes = {route("mon1", "spare")}});
  EXPECT_EQ(taken->outcome, Outcome::accepted) << taken->routes.at(0).reason;
  EXPECT_GT(taken->frame, too_soon);
}

}  // namespace
}  // namespace fabric::test
