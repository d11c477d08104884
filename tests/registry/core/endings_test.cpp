// An acknowledged take cuts, or ends with its true cause, and the right source plays in the end.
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
    const ProcessId leader = rig.leader();
    const Answer take = rig.submit(leader, {.id = "take",
                                            .require_all = true,
                                            .who = "ada",
                                            .routes = {rig.route("mon", "cam3"), rig.route("far1", "cam3")}});
    const SalvoRequest undo{.id = "undo", .who = "ada", .intent = ask::Undo{}};
    if (stored) rig.submit(undo);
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
