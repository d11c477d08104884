// An acknowledged take cuts, or ends with its true cause, and the right source plays in the end.
#include <random>

#include "tests/known_issue.h"
#include "tests/registry/core/life.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;
using enum TakeState;

class Ending : public Life {};

TEST_F(Ending, ATakeWhoseNodeWasPartitionedOverItsFrameCutsAfterwards) {
  for (const Nanos length : {1500ms, 2500ms, 6000ms}) {
    const std::string source = playing("mon1") == "cam1 cam1" ? "cam2" : "cam1";
    const std::string id = take(source, 500ms);
    run(50ms);
    sim.inject({.kind = FaultKind::partition,
                .start = sim.now(),
                .end = sim.now() + length,
                .targets = {process("out1")}});
    run(length + 3s);
    EXPECT_EQ(state(id), cut) << length.count();
    EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", source));
  }
}

TEST(LongLinkOffset, ATakeOfASourceThatHasJustComeBackCuts) {
  Rig rig(R"(source = [{ name = "cam{1,2}" }]
             destination = [{ name = "mon", node = "out1", route = "cam1", link_offset = "2s" }])");
  rig.start(6s);
  Fault loss{.kind = FaultKind::essence_loss,
             .start = rig.sim.now(),
             .end = rig.sim.now() + 3s,
             .targets = {rig.process("in")}};
  loss.flows = rig.route("mon", "cam2").flows;
  rig.sim.inject(loss);
  rig.run(3400ms);
  ASSERT_EQ(rig.submit({.id = "back", .routes = {rig.route("mon", "cam2")}})->outcome, Outcome::accepted);
  rig.run(4s);
  EXPECT_EQ(rig.playing("mon"), "cam2 cam2");
}

TEST(LostMedia, ATakeThatFailsDoesNotBlameASourceThatIsPresent) {
  Rig rig;
  rig.start();
  rig.submit({.id = "take", .frame = rig.frame_in(500ms), .routes = {rig.route("mon1", "cam2")}});
  rig.run(50ms);
  Fault loss{.kind = FaultKind::link_impair,
             .start = rig.sim.now(),
             .targets = {rig.process("hub")},
             .peers = {rig.process("out1")},
             .one_way = true};
  loss.impairment.delay = 80ms;
  rig.sim.inject(loss);
  rig.run(8s);
  const RouteResult route = rig.lookup("take")->routes.at(0);
  EXPECT_EQ(route.state, failed);
  EXPECT_THAT(route.reason, HasSubstr("its source was present"));
}

TEST(SlowerDestination, EndsOnTheLaterCueWhicheverWasSentFirst) {
  Rig rig(R"(source = [{ name = "cam{1..3}", rate = 25 }]
             destination = [{ name = "mon", node = "out1", route = "cam1", rate = 25, link_offset = "80ms" }])");
  rig.start();
  for (int phase = 0; phase < 2; ++phase) {
    const FrameNumber frame{rig.frame_in(500ms).value / 2 * 2 + phase};
    rig.submit(
        {.id = fmt::format("later{}", phase), .frame = frame + 1, .routes = {rig.route("mon", "cam3")}});
    rig.submit({.id = fmt::format("sooner{}", phase), .frame = frame, .routes = {rig.route("mon", "cam2")}});
    rig.run(1s);
    EXPECT_EQ(rig.playing("mon"), "cam3 cam3") << phase;
  }
}

TEST(SlowerDestination, ASavedSalvoDoesNotPassALockByALaterOverrideOfTheSameFrame) {
  Rig rig(R"(source = [{ name = "cam{1..3}", rate = 25 }]
             destination = [{ name = "mon", node = "out1", route = "cam1", rate = 25, link_offset = "80ms" }])");
  rig.start();
  rig.submit(
      {.id = "lock", .routes = {{rig.plant.destination_ids.at("mon")}}, .intent = ask::Lock{"on air"}});
  rig.submit({.id = "save", .intent = ask::Save{.name = "wall", .routes = "[]"}});
  rig.run(20ms);
  const ask::Fire fire{"wall", rig.registry(rig.leader()).library()->find("wall")->revision()};
  for (int phase = 0; phase < 2; ++phase) {
    const FrameNumber frame{rig.frame_in(1s).value / 2 * 2 + phase};
    const std::vector routes{rig.route("mon", phase == 0 ? "cam2" : "cam3")};
    SalvoRequest override{.id = fmt::format("override{}", phase), .frame = frame + 1, .routes = routes};
    override.override_locks = true;
    rig.submit(override);
    for (const int after : {0, 1}) {
      const Answer answer = rig.submit({.id = fmt::format("cue{}{}", phase, after),
                                        .frame = frame + after,
                                        .routes = routes,
                                        .intent = fire});
      EXPECT_EQ(answer->outcome, after == 0 ? Outcome::rejected : Outcome::accepted) << phase;
    }
    rig.run(2s);
  }
}

TEST_F(Ending, AFailureIsClearedByAScheduledTakeThatCutsAfterIt) {
  const std::string first = take("cam2", 500ms);
  take("cam3", 3s);
  lose("cam2", 3s);
  run(2s);
  ASSERT_EQ(state(first), failed);
  EXPECT_EQ(status(leader())->destination(0).status, Liveness::failed);
  run(2s);
  EXPECT_EQ(status(leader())->destination(0).status, Liveness::live);
}

TEST_F(Ending, UndoAfterATakeThatFailedLeavesOlderSalvosAlone) {
  submit(by("ada", {route("mon2", "cam2")}));
  const std::string last = take("cam3", 500ms);
  lose("cam3", 3s);
  run(3s);
  ASSERT_EQ(state(last), failed);
  const Answer answer = undo("ada");
  EXPECT_EQ(answer->outcome, Outcome::rejected);
  EXPECT_EQ(answer->subject, last);
  run(500ms);
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

Rig with_a_far_node() {
  std::string hall(kHall);
  hall.replace(hall.find("capacity = \"4Mbit/s\""), 20, "delay = \"180ms\"");
  return Rig(R"(source = [{ name = "cam{1..4}" }]
                destination = [{ name = "mon", node = "out1", route = "cam1" },
                               { name = "far{1,2}", node = "out2", route = "cam1", link_offset = "700ms" }])",
             hall);
}

TEST(EarlyUndo, LetsNoTakeBeScheduledAheadOfItsSalvo) {
  for (const bool stored : {true, false}) {
    Rig rig = with_a_far_node();
    rig.start(6s);
    const Answer take = rig.submit({.id = "take",
                                    .require_all = true,
                                    .who = "ada",
                                    .routes = {rig.route("mon", "cam3"), rig.route("far1", "cam3")}});
    const SalvoRequest undo{.id = "undo", .who = "ada", .intent = ask::Undo{}};
    if (stored) rig.submit(undo);
    const ProcessId leader = rig.leader();
    rig.on(leader, [&](LocalTime now) { rig.registry(leader).submit(now, undo, [](const Answer&) {}); });
    const Answer cue = rig.submit(
        leader, {.id = "cue", .frame = take->frame - 2, .who = "bob", .routes = {rig.route("mon", "cam2")}});
    EXPECT_THAT(cue->routes.at(0).reason, HasSubstr("ahead of salvo \"take\", whose undo is waiting"))
        << stored;
    EXPECT_EQ(
        rig.submit({.id = "after", .frame = rig.frame_in(4s), .routes = {rig.route("mon", "cam4")}})->outcome,
        Outcome::accepted);
    rig.run(3s);
    EXPECT_EQ(rig.lookup("undo")->routes.at(0).levels.at(0).to,
              rig.lookup("take")->routes.at(0).levels.at(0).from);
    EXPECT_EQ(rig.playing("mon"), "cam1 cam1");
  }
}

TEST(EarlyUndo, LetsATakeOfOtherLevelsBeScheduledAheadOfItsSalvo) {
  Rig rig = with_a_far_node();
  rig.start(6s);
  RouteRequest picture = rig.route("mon", "cam3");
  RouteRequest sound = rig.route("mon", "cam2");
  picture.flows[1] = sound.flows[0] = kKeepFlow;
  rig.submit(
      {.id = "take", .require_all = true, .who = "ada", .routes = {picture, rig.route("far1", "cam3")}});
  rig.submit({.id = "undo", .who = "ada", .intent = ask::Undo{}});
  rig.submit({.id = "cue", .frame = rig.frame_in(100ms), .who = "bob", .routes = {sound}});
  rig.run(3s);
  EXPECT_EQ(rig.playing("mon"), "cam1 cam2");
}

// The far node holds up the new frame of the first salvo, and puts the second's frame later still.
TEST(EarlyUndo, GoesBackToATakeThatHadMissedAndThenCutFirst) {
  Rig rig = with_a_far_node();
  rig.start(6s);
  const TrueTime frame{rig.submit({.id = "first",
                                   .frame = rig.frame_in(2s),
                                   .who = "bob",
                                   .routes = {rig.route("mon", "cam2"), rig.route("far1", "cam4")}})
                           ->time.time_since_epoch()};
  Fault loss{.kind = FaultKind::essence_loss,
             .start = frame - 100ms,
             .end = frame + 20ms,
             .targets = {rig.process("in")}};
  loss.flows = rig.route("mon", "cam2").flows;
  rig.sim.inject(loss);
  rig.sim.run_until(frame + 30ms);
  rig.submit({.id = "second",
              .require_all = true,
              .who = "ada",
              .routes = {rig.route("mon", "cam3"), rig.route("far2", "cam3")}});
  rig.submit({.id = "undo", .who = "ada", .intent = ask::Undo{}});
  rig.run(3s);
  ASSERT_EQ(rig.lookup("second")->routes.at(0).levels.at(0).from, rig.route("mon", "cam2").flows[0]);
  EXPECT_EQ(rig.playing("mon"), "cam2 cam2");
}

class LeaderCutOff : public Life {
 protected:
  // Returns a take that has cut since.
  std::string take_unheard(Nanos then) {
    std::string id = take("cam2", 300ms);
    run(20ms);
    tap = [node = process("out1"), deaf = leader()](ProcessId from, ProcessId to, std::string_view) {
      return std::minmax(from, to) != std::minmax(node, deaf);
    };
    run(300ms + then);
    return id;
  }
};

TEST_F(LeaderCutOff, ALockKeepsATakeThatAFollowerHasShownAsCut) {
  for (const Nanos then : {250ms, 800ms, 3000ms}) {
    const std::string id = take_unheard(then);
    ASSERT_EQ(progress(id), Progress::cut);
    submit(lock("bob", "mon1"));
    heal();
    EXPECT_EQ(state(id), cut) << then.count();
    EXPECT_EQ(playing("mon1"), "cam2 cam2");
    submit(lock("bob", "mon1", Verb::unlock));
    take("cam1");
    run(1s);
  }
}

TEST_F(LeaderCutOff, ALockKeepsACutThatOnlyADeadReplicaHeardOf) {
  const ProcessId witness = follower();
  const std::string id = take("cam2", 300ms);
  run(20ms);
  tap = [this, node = process("out1"), witness](ProcessId from, ProcessId to, std::string_view) {
    return from != node || to == witness || std::ranges::count(plant.replicas, to) == 0;
  };
  run(550ms);
  EXPECT_EQ(progress(id), Progress::cut);
  sim.kill(witness, false);
  submit(leader(), lock("bob", "mon1"));
  heal();
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

TEST_F(Ending, ALockAtADeadNodeLeavesNoneOfAWholeSalvoThoughAReplicaHasJustDiedToo) {
  SalvoRequest salvo = later(by("ada", {route("mon1", "cam2"), route("far1", "cam2")}));
  salvo.require_all = true;
  const TrueTime due{submit(salvo)->time.time_since_epoch()};
  const ProcessId survivor = leader();
  sim.run_until(due - 300ms);
  sim.kill(follower(), false);
  sim.kill(process("out1"), false);
  sim.run_until(due - 5ms);
  submit(survivor, lock("bob", "mon1"));
  run(2s);
  sim.start(process("out1"));
  run(4s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("far1"), "cam1 cam1");
}

TEST_F(LeaderCutOff, ACutThatOnlyFollowersHeardOfIsRecorded) { EXPECT_EQ(state(take_unheard(2s)), cut); }

TEST_F(Ending, SteadyLocksElsewhereKeepNoSalvoFromBeingRecorded) {
  sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = plant.replicas, .amount = 20ms});
  SalvoRequest salvo = later(by("ada", {route("mon1", "cam2"), route("mon2", "cam2")}));
  salvo.require_all = true;
  submit(salvo);
  TakeState seen = accepted;
  sim.at(sim.now() + 2800ms, [&] {
    on(leader(), [&](LocalTime now) {
      registry(leader()).lookup(now, salvo.id,
                                [&](const Answer& answer) { seen = answer->routes.at(0).state; });
    });
  });
  keep_sending(3s, [&] { return lock("bob", "far1"); });
  EXPECT_EQ(seen, cut);
}

TEST_F(SavedSalvo, IsNotSplitByALockJustAfterItIsFired) {
  const SalvoRequest salvo = fire("cam3");
  lose("cam3", 3s);
  submit(salvo);
  submit(lock("bob", "mon1"));
  run(2s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(SavedSalvo, PassesALockOnlyOnceTheOverrideThatItRestatesHasCut) {
  submit(lock("bob", "mon1"));
  for (const bool fails : {true, false}) {
    const SalvoRequest salvo = fire("cam3");
    if (fails) lose("cam3", 3s);
    submit(overriding(by("bob", {route("mon1", "cam3")})));
    const TrueTime sent = sim.now();
    EXPECT_EQ(submit(salvo)->outcome, fails ? Outcome::rejected : Outcome::accepted);
    EXPECT_LT(sim.now() - sent, 300ms);
    run(5s);
    EXPECT_EQ(playing("mon2"), fails ? "cam1 cam1" : "cam2 cam2");
  }
}

TEST_F(SavedSalvo, KeepsNoListOfTheLocksThatLetItPass) {
  SalvoRequest salvo = fire("cam1");
  salvo.frame = frame_in(1h);
  submit(salvo);
  for (int i = 0; i < 5; ++i) {
    submit(lock("bob", "mon1"));
    submit(lock("bob", "mon1", Verb::unlock));
  }
  const auto now = status(follower());
  const auto& records = now->contents().records;
  for (std::size_t at = records.first(); at < records.end(); ++at) EXPECT_TRUE(records[at]->locks.empty());
  EXPECT_EQ(state(salvo.id), TakeState::accepted);
}

TEST_F(SavedSalvo, SetsADestinationThatWasLockedWhenItWasScheduled) {
  submit(lock("bob", "mon1"));
  EXPECT_EQ(submit(later(fire("cam1")))->outcome, Outcome::accepted);
  submit(lock("bob", "mon1", Verb::unlock));
  take("cam3");
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(SavedSalvo, SetsADestinationThatWasLockedForAWhileSinceItWasScheduled) {
  submit(later(fire("cam1")));
  submit(lock("bob", "mon1"));
  submit(lock("bob", "mon1", Verb::unlock));
  take("cam3");
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(SavedSalvo, IsNotSplitIfTheOverrideThatItRestatesIsCancelled) {
  submit(lock("bob", "mon1"));
  SalvoRequest override = overriding(by("bob", {route("mon1", "cam4")}));
  override.frame = frame_in(1s);
  submit(override);
  submit(later(fire("cam4")));
  cancel(override.id);
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

class RestatedOverride : public SavedSalvo {
 protected:
  void SetUp() override {
    SavedSalvo::SetUp();
    submit(lock("bob", "mon1"));
  }

  std::string override_in(Nanos time, const std::string& source) {
    SalvoRequest request = overriding(by("bob", {route("mon1", source)}));
    request.frame = frame_in(time);
    EXPECT_EQ(submit(request)->outcome, Outcome::accepted);
    return request.id;
  }
  std::string fire_in(Nanos time, const std::string& source, bool require_all = true) {
    SalvoRequest request = fire(source);
    request.frame = frame_in(time);
    request.require_all = require_all;
    EXPECT_EQ(submit(request)->outcome, Outcome::accepted);
    return request.id;
  }
  void expect_stopped_whole(const std::string& id) {
    run(6s);
    EXPECT_EQ(playing("mon1"), "cam1 cam1");
    EXPECT_EQ(playing("mon2"), "cam1 cam1");
    const Answer salvo = lookup(id);
    EXPECT_EQ(std::ranges::count(salvo->routes, cancelled, &RouteResult::state), 2);
    EXPECT_THAT(salvo->routes.at(0).reason, testing::Not(HasSubstr("other sources")));
    EXPECT_THAT(salvo->routes.at(1).reason, HasSubstr("locked by bob"));
  }
};

TEST_F(RestatedOverride, ThatIsCancelledAfterItMissedStopsTheSalvoWhole) {
  const std::string override = override_in(500ms, "cam4");
  const std::string salvo = fire_in(3s, "cam4");
  lose("cam4", 1200ms);
  run(600ms);
  cancel(override);
  expect_stopped_whole(salvo);
}

TEST_F(RestatedOverride, ThatFailsStopsTheSalvoWhole) {
  override_in(500ms, "cam4");
  const std::string salvo = fire_in(5s, "cam4");
  lose("cam4", 3s);
  expect_stopped_whole(salvo);
}

TEST_F(RestatedOverride, ThatIsCancelledWithALaterOneStopsTheSalvoWhole) {
  const std::string first = override_in(1s, "cam4");
  const std::string salvo = fire_in(3s, "cam4");
  const std::string second = override_in(2s, "cam3");
  cancel(first);
  cancel(second);
  expect_stopped_whole(salvo);
}

TEST_F(RestatedOverride, ThatHasCutLeavesTheRestThoughALaterOneIsCancelled) {
  fire_in(3s, "cam1");
  override_in(500ms, "cam4");
  const std::string second = override_in(2s, "cam3");
  run(1200ms);
  cancel(second);
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(RestatedOverride, ThatMissesLetsNothingThroughTheLock) {
  SalvoRequest override = overriding(by("bob", {route("mon1", "cam4")}));
  override.routes[0].flows[1] = route("mon1", "cam3").flows[1];
  SalvoRequest salvo = fire("cam4");
  salvo.routes[0].flows[1] = kKeepFlow;
  override.frame = frame_in(1s);
  salvo.frame = *override.frame + 5;
  submit(override);
  ASSERT_EQ(submit(salvo)->outcome, Outcome::accepted);
  lose("cam3", 4s);
  for (int i = 0; i < 50; ++i, run(100ms)) ASSERT_EQ(playing("mon1"), "cam1 cam1") << i;
  EXPECT_EQ(state(override.id), failed);
  EXPECT_EQ(state(salvo.id), cancelled);
}

TEST_F(RestatedOverride, ThatCutsLetsTheSalvoCutHoweverCloseBehind) {
  for (const Nanos gap : {0ms, 20ms, 100ms, 1000ms}) {
    const std::string source = playing("mon1") == "cam4 cam4" ? "cam3" : "cam4";
    const std::string override = override_in(1s, source);
    SalvoRequest salvo = fire(source);
    salvo.frame = lookup(override)->frame + gap / 20ms;
    submit(salvo);
    run(3s);
    EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", source));
    EXPECT_EQ(state(override), cut) << gap.count();
    EXPECT_EQ(state(salvo.id, 0), cut) << gap.count();
    EXPECT_EQ(state(salvo.id, 1), cut) << gap.count();
  }
}

TEST_F(RestatedOverride, ThatALaterOneReplacesJamsNothing) {
  for (const bool restates_it : {false, true}) {
    const std::string before = restates_it ? "" : fire_in(1100ms, "cam1");
    const std::string first = override_in(1s, "cam4");
    const std::string salvo = restates_it ? fire_in(1100ms, "cam4") : before;
    const std::string second = override_in(1300ms, restates_it ? "cam2" : "cam3");
    lose("cam4", 1800ms);
    run(4s);
    EXPECT_EQ(state(first), replaced) << restates_it;
    EXPECT_EQ(state(salvo), cancelled) << restates_it;
    EXPECT_EQ(state(second), cut) << restates_it;
  }
}

TEST_F(RestatedOverride, ThatIsCancelledAfterAHarmlessCutStopsTheSalvoWhole) {
  SalvoRequest harmless = fire("cam1");
  harmless.routes.pop_back();
  harmless.frame = frame_in(500ms);
  submit(harmless);
  const std::string override = override_in(3s, "cam4");
  const std::string salvo = fire_in(4s, "cam4");
  run(1500ms);
  cancel(override);
  expect_stopped_whole(salvo);
}

TEST_F(RestatedOverride, ThatIsCancelledBehindAnotherStopsTheSalvoWhole) {
  override_in(2s, "cam3");
  const std::string override = override_in(3s, "cam4");
  fire_in(4s, "cam4");
  cancel(override);
  run(5s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(RestatedOverride, ThatWouldHaveGoneBackStopsTheSalvoWholeIfItIsCancelled) {
  for (const Nanos wait : {0ms, 1500ms}) {
    override_in(1s, "cam3");
    const std::string back = override_in(3s, "cam1");
    const std::string salvo = fire_in(4s, "cam1");
    run(wait);
    cancel(back);
    run(5s);
    EXPECT_EQ(playing("mon2"), "cam1 cam1") << wait.count();
    EXPECT_EQ(state(salvo, 1), cancelled) << wait.count();
    override_in(500ms, "cam1");
    run(1s);
  }
}

TEST_F(RestatedOverride, ThatTheSalvoNeverNeededLeavesTheRestIfItIsCancelled) {
  const std::string salvo = fire_in(4s, "cam1");
  override_in(1s, "cam3");
  const std::string back = override_in(3s, "cam1");
  run(1500ms);
  cancel(back);
  run(4s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
  EXPECT_EQ(state(salvo, 0), cancelled);
}

TEST_F(RestatedOverride, ThatIsCancelledAfterItsTwinStopsTheSalvoWhole) {
  const std::string first = override_in(2s, "cam4");
  const std::string salvo = fire_in(4s, "cam4");
  const std::string twin = override_in(3s, "cam4");
  cancel(first);
  EXPECT_EQ(state(salvo, 1), accepted);
  cancel(twin);
  expect_stopped_whole(salvo);
}

TEST_F(RestatedOverride, ThatStandsKeepsTheSalvoThoughADetourIsCancelled) {
  override_in(1s, "cam4");
  const std::string salvo = fire_in(4s, "cam4");
  const std::string away = override_in(2s, "cam3");
  cancel(override_in(3s, "cam4"));
  cancel(away);
  run(5s);
  EXPECT_EQ(state(salvo, 0), cut);
  EXPECT_EQ(state(salvo, 1), cut);
}

TEST_F(RestatedOverride, ThatStandsKeepsTheRestThoughOneThatSharesALevelIsCancelled) {
  override_in(1s, "cam4");
  const std::string salvo = fire_in(4s, "cam4");
  SalvoRequest other = overriding(by("bob", {route("mon1", "cam3")}));
  other.routes[0].flows[1] = route("mon1", "cam4").flows[1];
  other.frame = frame_in(2s);
  submit(other);
  override_in(3s, "cam3");
  cancel(other.id);
  run(5s);
  EXPECT_EQ(state(salvo, 0), cancelled);
  EXPECT_EQ(state(salvo, 1), cut);
}

TEST_F(RestatedOverride, ThatALockElsewhereStopsStopsTheSalvoWhole) {
  override_in(2s, "cam3");
  SalvoRequest back = overriding(by("bob", {route("mon1", "cam1"), route("far1", "cam2")}));
  back.frame = frame_in(3s);
  back.require_all = true;
  submit(back);
  const std::string salvo = fire_in(4s, "cam1");
  submit(lock("bob", "far1"));
  run(5s);
  EXPECT_EQ(state(salvo, 0), cancelled);
  EXPECT_EQ(state(salvo, 1), cancelled);
}

TEST_F(RestatedOverride, KnownIssueOfOneLevelKeepsTheRestThoughTheReturnOfAnotherIsCancelled) {
  const test::KnownIssue issue("state(salvo.id, 1)");
  const auto override_level = [&](Nanos time, std::size_t level, const std::string& source) {
    SalvoRequest request = overriding(by("bob", {route("mon1", source)}));
    request.routes[0].flows[1 - level] = kKeepFlow;
    request.frame = frame_in(time);
    submit(request);
    return request.id;
  };
  override_level(3s, 0, "cam4");
  SalvoRequest salvo = fire("cam4");
  salvo.routes[0].flows[1] = route("mon1", "cam1").flows[1];
  salvo.frame = frame_in(5s);
  submit(salvo);
  override_level(1s, 1, "cam3");
  const std::string back = override_level(4s, 1, "cam1");
  run(2s);
  cancel(back);
  run(4s);
  EXPECT_EQ(state(salvo.id, 1), cut);
}

// Overrides are scheduled and cancelled at random, each in a second of its own, around one saved salvo.
class OverrideStory : public RestatedOverride, public testing::WithParamInterface<unsigned> {
 protected:
  static constexpr int kSalvoSecond = 8;
  struct Override {
    std::string id;
    std::string source;
  };

  int draw(int below) { return static_cast<int>(dice_() % static_cast<unsigned>(below)); }
  Nanos until(int second) { return start_ + second * 1s - sim.now(); }
  std::string last_source() const { return standing.empty() ? "cam1" : standing.rbegin()->second.source; }

  void start() { start_ = sim.now(); }
  void schedule(int second) {
    const std::string source = std::array{"cam1", "cam3", "cam4"}.at(draw(3));
    standing[second] = {override_in(until(second), source), source};
    ++asked_for[source];
  }

  std::map<int, Override> standing;
  std::map<std::string, int> asked_for{{"cam1", 1}};

 private:
  std::mt19937 dice_{GetParam()};
  decltype(sim.now()) start_;
};

TEST_P(OverrideStory, TheSalvoIsStoppedWholeOnlyForTheOverrideThatItPassedBy) {
  start();
  for (int second = 2; second < kSalvoSecond; ++second) {
    if (draw(3) == 0) schedule(second);
  }
  const std::string wanted = last_source();
  const std::string support = standing.empty() ? "" : standing.rbegin()->second.id;
  const std::string salvo = fire_in(until(kSalvoSecond), wanted);
  bool support_stands = true;
  for (int now = 0; now < kSalvoSecond - 2; run(until(++now) + 300ms)) {
    for (int step = draw(5); step > 0; --step) {
      const int second = now + 2 + draw(kSalvoSecond - now - 2);
      if (!standing.contains(second)) {
        schedule(second);
        continue;
      }
      support_stands = support_stands && standing[second].id != support;
      cancel(standing.extract(second).mapped().id);
    }
  }
  run(4s);
  EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", last_source()));
  EXPECT_EQ(playing("mon2"), state(salvo, 1) == cut ? "cam2 cam2" : "cam1 cam1");
  EXPECT_TRUE(state(salvo, 0) == cancelled || (last_source() == wanted && state(salvo, 1) == cut));
  if (support_stands || asked_for[wanted] == 1) {
    EXPECT_EQ(state(salvo, 1), support_stands ? cut : cancelled);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverrideStory, testing::Range(0U, 60U));

TEST_F(RestatedOverride, OfAnotherLevelDoesNotKeepAnUnscheduledOneFromNamingTheSalvo) {
  const std::string salvo = fire_in(600s, "cam1");
  SalvoRequest sound = overriding(by("bob", {route("mon1", "cam1")}));
  sound.routes[0].flows[0] = kKeepFlow;
  sound.frame = frame_in(300s);
  submit(sound);
  SalvoRequest picture = overriding(by("bob", {route("mon1", "cam4")}));
  picture.routes[0].flows[1] = kKeepFlow;
  EXPECT_EQ(std::ranges::count(submit(picture)->stopped, salvo, &Stoppage::salvo), 1);
}

TEST_F(RestatedOverride, ThatIsCancelledLeavesALongRundownEasyToPush) {
  for (int cue = 0; cue < 16; ++cue) fire_in(2s + cue * 1s, "cam1");
  cancel(override_in(1s, "cam4"));
  int asked = 0;
  tap = [&](ProcessId, ProcessId, std::string_view bytes) {
    pb::Control message;
    asked += message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
             message.report().wants_whole();
    return true;
  };
  run(2s);
  for (int cue = 0; cue < 4; ++cue, run(1s)) submit(overriding(by("bob", {route("mon1", "cam1")})));
  tap = {};
  EXPECT_EQ(asked, 0);
}

TEST_F(RestatedOverride, LeavesTheSalvoItsFrameAfterASlowUnlock) {
  SalvoRequest both = lock("bob", "mon1");
  both.routes.push_back(lock("bob", "mon2").routes.at(0));
  submit(by("ada", {route("mon2", "cam2")}));
  run(500ms);
  submit(both);
  const std::string salvo = fire_in(6s, "cam1");
  submit(later(overriding(by("bob", {route("mon1", "cam4"), route("mon2", "cam4")}))));
  sim.inject({.kind = FaultKind::disk_slow,
              .start = sim.now(),
              .end = sim.now() + 500ms,
              .targets = plant.replicas,
              .amount = 100ms});
  submit(by("bob", both.routes, ask::Unlock{}));
  run(7s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(std::ranges::count(lookup(salvo)->routes, true, &RouteResult::rescheduled), 0);
}

class SlowLock : public SavedSalvo {
 protected:
  // A take and a lock that commits only after the frame of a saved salvo, whose id this returns.
  std::string lock_too_late(const std::string& saved, const std::string& taken) {
    SalvoRequest salvo = fire(saved);
    salvo.frame = frame_in(3200ms);
    submit(salvo);
    submit(leader(), by("ada", {route("mon1", taken)}));
    Fault stall{.kind = FaultKind::disk_slow, .start = sim.now(), .end = sim.now() + 500ms, .amount = 4s};
    std::ranges::remove_copy(plant.replicas, std::back_inserter(stall.targets), leader());
    sim.inject(stall);
    post(lock("bob", "mon1"));
    run(8s);
    return salvo.id;
  }
};

TEST_F(SlowLock, RecordsThatTheSavedSalvoWhichItStoppedHadAired) {
  EXPECT_EQ(state(lock_too_late("cam1", "cam4")), reverted);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
}

TEST_F(SlowLock, LeavesASavedSalvoThatPassesItOnTheFrameThatItCutOn) {
  const RouteResult route = lookup(lock_too_late("cam4", "cam4"))->routes.at(0);
  EXPECT_EQ(route.state, cut);
  EXPECT_FALSE(route.rescheduled);
}

TEST_F(SavedSalvo, IsStoppedWholeIfOnlyASilentNodeCanTellWhetherTheTakeThatALockMetCut) {
  SalvoRequest salvo = fire("cam1");
  salvo.frame = frame_in(5s);
  submit(salvo);
  tap = [node = process("out1")](ProcessId from, ProcessId, std::string_view) { return from != node; };
  take("cam4");
  const SalvoRequest locking = lock("bob", "mon1");
  post(locking);
  run(300ms);
  sim.kill(follower(), false);
  sim.at(sim.now() + 7s, [this] { sim.start(follower()); });
  run(6s);
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
  heal();
  run(3s);
  EXPECT_EQ(std::ranges::count(lookup(locking.id)->stopped, salvo.id, &Stoppage::salvo), 1);
}

TEST_F(SavedSalvo, IsStoppedWholeIfOnlyASilentNodeCanTellWhetherTheTakeThatItRestatesCut) {
  SalvoRequest salvo = fire("cam4");
  salvo.frame = frame_in(5s);
  salvo.routes[1] = route("far1", "cam2");
  submit(salvo);
  cut_off("out1");
  take("cam4");
  post(lock("bob", "mon1"));
  run(300ms);
  sim.kill(follower(), false);
  sim.at(sim.now() + 7s, [this] { sim.start(follower()); });
  run(6s);
  heal();
  run(3s);
  EXPECT_EQ(playing("mon1") == "cam4 cam4", playing("far1") == "cam2 cam2");
}

TEST_F(SavedSalvo, KnownIssueFarOffOutlastsALockWhoseTakeOnlyASilentNodeKnowsToHaveCut) {
  const test::KnownIssue issue("state(salvo.id, 1)");
  SalvoRequest salvo = fire("cam4");
  salvo.frame = frame_in(600s);
  submit(salvo);
  tap = [node = process("out1")](ProcessId from, ProcessId, std::string_view) { return from != node; };
  take("cam4");
  post(lock("bob", "mon1"));
  run(300ms);
  sim.kill(follower(), false);
  sim.at(sim.now() + 4s, [this] { sim.start(follower()); });
  run(3s);
  heal();
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(state(salvo.id, 1), accepted);
}

TEST_F(SavedSalvo, KnownIssueIsStoppedWholeIfTheQuorumGoesBeforeTheTakeThatALockMetIsDecided) {
  const test::KnownIssue issue(R"(playing("mon1") == "cam1 cam1")");
  SalvoRequest salvo = fire("cam1");
  salvo.frame = frame_in(5s);
  submit(salvo);
  tap = [node = process("out1")](ProcessId from, ProcessId, std::string_view) { return from != node; };
  take("cam4");
  post(lock("bob", "mon1"));
  run(300ms);
  for (const ProcessId id : plant.replicas) sim.kill(id, false);
  run(6s);
  EXPECT_EQ(playing("mon1") == "cam1 cam1", playing("mon2") == "cam2 cam2");
}

TEST_F(SavedSalvo, OutlastsALockThatStopsAMissingTakeBeforeIt) {
  SalvoRequest salvo = fire("cam1");
  salvo.frame = frame_in(5s);
  submit(salvo);
  take("cam4", 500ms);
  lose("cam4", 3s);
  run(800ms);
  EXPECT_EQ(submit(lock("bob", "mon1"))->stopped.size(), 1);
  run(5s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(SavedSalvo, FarOffIsStoppedWholeAndNamedIfTheTakeThatALockMetCuts) {
  SalvoRequest salvo = fire("cam1");
  salvo.frame = frame_in(5s);
  submit(salvo);
  take("cam4");
  const Answer locked = submit(lock("bob", "mon1"));
  EXPECT_EQ(std::ranges::count_if(locked->stopped,
                                  [&](const Stoppage& each) {
                                    return each.salvo == salvo.id && each.whole && each.state == cancelled;
                                  }),
            1);
  run(6s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(SavedSalvo, KnownIssueKeepsItsTakeIfAnUnscheduledOverrideFails) {
  const test::KnownIssue issue("state(salvo.id)");
  SalvoRequest salvo = fire("cam1");
  salvo.frame = frame_in(5s);
  submit(salvo);
  submit(lock("bob", "mon1"));
  lose("cam4", 3s);
  submit(overriding(by("bob", {route("mon1", "cam4")})));
  run(6s);
  EXPECT_EQ(state(salvo.id), cut);
}

TEST_F(RestatedOverride, ThatIsCancelledLeavesTheRestOfASalvoThatRequiresAny) {
  const std::string override = override_in(1s, "cam4");
  fire_in(2s, "cam4", false);
  cancel(override);
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(SavedSalvo, DoesNotCutThroughALockIfTheOverrideThatItRestatesIsCancelled) {
  submit(lock("bob", "mon1"));
  SalvoRequest override = overriding(by("bob", {route("mon1", "cam4")}));
  override.frame = frame_in(1s);
  submit(override);
  EXPECT_EQ(submit(later(fire("cam1")))->outcome, Outcome::rejected);
  EXPECT_EQ(submit(later(fire("cam4")))->outcome, Outcome::accepted);
  cancel(override.id);
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(SavedSalvo, SetsADestinationWhoseScheduledOverrideWasCancelled) {
  SalvoRequest salvo = fire("cam1");
  salvo.frame = frame_in(2s);
  submit(salvo);
  submit(lock("bob", "mon1"));
  SalvoRequest through = overriding(by("bob", {route("mon1", "cam4")}));
  through.frame = frame_in(1s);
  EXPECT_EQ(submit(through)->outcome, Outcome::accepted);
  cancel(through.id);
  submit(lock("bob", "mon1", Verb::unlock));
  take("cam3");
  run(3s);
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

// Whether the node hears of what follows or not, and however close behind the override the salvo is.
TEST_F(SavedSalvo, DoesNotUndoAScheduledOverrideThroughTheLock) {
  for (const bool heard : {true, false}) {
    for (const int frames : {1, 40}) {
      SalvoRequest through = overriding(by("bob", {route("mon1", "cam4")}));
      SalvoRequest salvo = fire("cam1");
      through.frame = frame_in(1s);
      salvo.frame = *through.frame + frames;
      submit(salvo);
      submit(lock("bob", "mon1"));
      submit(through);
      run(20ms);
      if (!heard) cut_off("out1");
      run(2500ms);
      EXPECT_EQ(playing("mon1"), "cam4 cam4");
      EXPECT_EQ(playing("mon2"), "cam2 cam2");
      heal();
      EXPECT_EQ(playing("mon1"), "cam4 cam4");
      EXPECT_EQ(state(salvo.id), cancelled);
      submit(lock("bob", "mon1", Verb::unlock));
      submit(by("ada", {route("mon1", "cam1"), route("mon2", "cam1")}));
      run(500ms);
    }
  }
}

TEST_F(SavedSalvo, FollowsAScheduledOverrideOnceTheLockHasGone) {
  const SalvoRequest salvo = later(fire("cam1"));
  submit(salvo);
  submit(lock("bob", "mon1"));
  SalvoRequest through = overriding(by("bob", {route("mon1", "cam4")}));
  through.frame = frame_in(1s);
  submit(through);
  submit(lock("bob", "mon1", Verb::unlock));
  run(3s);
  EXPECT_THAT(as_run(salvo.id), testing::ElementsAre("cam4>cam1", "cam4>cam1"));
}

TEST_F(SavedSalvo, DoesNotFollowItIfTheLockWentOnlyAfterItsFrame) {
  const SalvoRequest salvo = later(fire("cam1"));
  submit(salvo);
  submit(lock("bob", "mon1"));
  SalvoRequest through = overriding(by("bob", {route("mon1", "cam4")}));
  through.frame = frame_in(1s);
  submit(through);
  run(20ms);
  cut_off("out1");
  run(4s);
  submit(lock("bob", "mon1", Verb::unlock));
  heal();
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(state(salvo.id), cancelled);
}

TEST_F(SavedSalvo, IsNamedByTheOverrideThatTakesADestinationOutOfIt) {
  const SalvoRequest salvo = later(fire("cam1"));
  submit(salvo);
  submit(lock("bob", "mon1"));
  EXPECT_EQ(submit(overriding(by("bob", {route("mon1", "cam4")})))->stopped.at(0).salvo, salvo.id);
}

TEST_F(SavedSalvo, IsStoppedWholeByALockJustBehindATakeThatSpoilsIt) {
  const SalvoRequest salvo = later(fire("cam1"));
  submit(salvo);
  sim.run_until(TrueTime{lookup(take("cam3", 500ms))->time.time_since_epoch()} - 3ms);
  const Answer answer = submit(leader(), lock("bob", "mon1"));
  const auto named = std::ranges::find(answer->stopped, salvo.id, &Stoppage::salvo);
  EXPECT_TRUE(named != answer->stopped.end() && named->whole);
  run(3s);
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(SavedSalvo, IsNamedForEachDestinationOfTheLockThatStopsIt) {
  submit(later(fire("cam3")));
  SalvoRequest both = lock("bob", "mon1");
  both.routes.push_back(lock("bob", "mon2").routes.at(0));
  EXPECT_THAT(submit(both)->stopped,
              testing::ElementsAre(testing::Field(&Stoppage::route, 0), testing::Field(&Stoppage::route, 1)));
}

TEST_F(SavedSalvo, IsNamedByALockThatWithdrawsTheTakeWhichItRestates) {
  SalvoRequest salvo = fire("cam3");
  salvo.frame = frame_in(1h);
  submit(salvo);
  take("cam3");
  cut_off("out1");
  const Answer answer = submit(lock("bob", "mon1"));
  EXPECT_EQ(std::ranges::count(answer->stopped, salvo.id, &Stoppage::salvo), 1);
  EXPECT_TRUE(is_called_off(state(salvo.id, 1)));
}

TEST_F(SavedSalvo, StandsUnderALockJustAfterItHasCutThoughItOncePassedAnother) {
  const Answer salvo = submit(later(fire("cam1")));
  submit(lock("bob", "mon1"));
  submit(lock("bob", "mon1", Verb::unlock));
  take("cam3");
  take("cam4", 1h);
  sim.run_until(TrueTime{salvo->time.time_since_epoch()} + 5ms);
  submit(lock("bob", "mon1"));
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(SavedSalvo, DoesNotPassALockOnTheStrengthOfATakeThatTheLockThenWithdraws) {
  for (const bool heard : {false, true}) {
    const SalvoRequest salvo = fire("cam3");
    take("cam3");
    if (!heard) cut_off("out1");
    post(lock("bob", "mon1"));
    run(10ms);
    EXPECT_EQ(submit(salvo)->outcome, heard ? Outcome::accepted : Outcome::rejected);
    heal();
    EXPECT_EQ(playing("mon1"), heard ? "cam3 cam3" : "cam1 cam1");
    submit(lock("bob", "mon1", Verb::unlock));
  }
}

TEST_F(SavedSalvo, PassesAHarmlessLockThatComesJustBehindIt) {
  post(later(fire("cam1")));
  EXPECT_TRUE(submit(leader(), lock("bob", "mon1"))->stopped.empty());
  run(3s);
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(SavedSalvo, IsNotStoppedByThePartOfALockThatIsRefused) {
  submit(lock("ada", "mon2"));
  submit(later(overriding(fire("cam1"))));
  SalvoRequest both = lock("bob", "mon1");
  both.routes.push_back(lock("bob", "mon2").routes.at(0));
  EXPECT_TRUE(submit(both)->stopped.empty());
  run(3s);
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(SavedSalvo, PassesAHarmlessLockThatItsOverrideDoesNotName) {
  submit(lock("bob", "mon1"));
  const PlantTime since = submit(lock("bob", "mon2"))->asked;
  SalvoRequest request = overriding(fire("cam1"));
  request.seen_locks = {epoch_ns(since)};
  EXPECT_EQ(submit(request)->outcome, Outcome::accepted);
  run(500ms);
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

class SlowDisksOnce : public Life {
 protected:
  // Returns as they recover, with every commit that the leader remembers a slow one.
  void suffer() {
    sim.inject({.kind = FaultKind::disk_slow,
                .start = sim.now(),
                .end = sim.now() + 6s,
                .targets = plant.replicas,
                .amount = 400ms});
    keep_sending(5s, [&] { return lock("bob", "far1"); });
    run(1500ms);
  }
};

TEST_F(SlowDisksOnce, ACancelOrLockJustAfterStillStopsATakeThatIsFarEnoughOff) {
  for (const bool locks : {false, true}) {
    const std::string id = take("cam2", 6800ms);
    suffer();
    EXPECT_EQ((locks ? submit(lock("bob", "mon1")) : cancel(id))->outcome, Outcome::accepted);
    run(5s);
    EXPECT_EQ(fired(), 0) << locks;
  }
}

TEST_F(SlowDisksOnce, ACancelStopsSuchATakeHoweverManyQuickCommitsCameBefore) {
  for (int quick = 0; quick < 6; ++quick) {
    const std::string id = take("cam2", 6900ms);
    suffer();
    for (int i = 0; i < quick; ++i) submit(lock("bob", "far1"));
    EXPECT_EQ(cancel(id)->outcome, Outcome::accepted) << quick;
    run(5s);
    ASSERT_EQ(fired(), 0) << quick;
  }
}

TEST_F(SlowDisksOnce, TakesAreQuickAgainAfterARest) {
  suffer();
  run(5s);
  const Answer answer = submit(by("ada", {route("mon1", "cam2")}));
  EXPECT_LT(answer->time - answer->asked, 100ms);
}

TEST_F(Ending, UndoDoesNotOverrideAScheduledTakeThatFallsDueOnItsWay) {
  for (Nanos before = 2ms; before < 40ms; before += 4ms) {
    take("cam2");
    SalvoRequest cue = by("bob", {route("mon1", "cam3")});
    cue.frame = frame_in(1s);
    sim.run_until(TrueTime{submit(cue)->time.time_since_epoch()} - before);
    undo("ada");
    run(1s);
    EXPECT_EQ(playing("mon1"), "cam3 cam3") << before.count();
    take("cam1");
  }
}

TEST_F(Ending, AnEarlyUndoGoesBackToAWithdrawnTakeIfThatIsWhatPlayed) {
  const std::string stray = take("cam2", 500ms, "bob");
  run(20ms);
  cut_off("out1");
  cancel(stray);
  run(1s);
  tap = {};
  for (int tries = 0; tries < 500 && submit(by("ada", {route("mon1", "cam3")}))->outcome != Outcome::accepted;
       ++tries)
    run(1ms);
  const Answer answer = undo("ada");
  run(1s);
  ASSERT_EQ(as_run(answer->subject).at(0), "cam2>cam3");
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

}  // namespace
}  // namespace fabric::test
