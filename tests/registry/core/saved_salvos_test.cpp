// A saved salvo meets a lock. Whether it passes is decided once, and its take there then changes nothing.
#include <random>

#include "tests/registry/core/life.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;
using enum TakeState;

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
};

TEST_F(RestatedOverride, ThatIsScheduledLetsNoSalvoPass) {
  override_in(1s, "cam4");
  for (const Nanos in : {980ms, 1000ms, 1020ms, 3000ms}) {
    SalvoRequest salvo = fire("cam4");
    salvo.frame = frame_in(in);
    const Answer answer = submit(salvo);
    EXPECT_EQ(answer->outcome, Outcome::rejected);
    EXPECT_THAT(answer->routes.at(0).reason, HasSubstr("locked by bob"));
  }
  run(4s);
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(RestatedOverride, ThatIsScheduledIsWarnedOfAndStopsOnlyItsOwnRoute) {
  const std::string override = override_in(1s, "cam4");
  const Answer salvo = submit(later(fire("cam1")));
  EXPECT_THAT(salvo->routes.at(0).reason,
              HasSubstr(override + "\" of bob will put other sources there first"));
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
  EXPECT_EQ(state(salvo->id), cancelled);
  EXPECT_THAT(lookup(salvo->id)->routes.at(0).reason, HasSubstr("other sources"));
}

TEST_F(RestatedOverride, ThatIsUnderWayLetsTheSalvoPassUnlessItHasMissed) {
  for (const bool misses : {false, true}) {
    const std::string source = misses ? "cam3" : "cam4";
    SalvoRequest salvo = fire(source);
    salvo.frame = frame_in(2s);
    if (misses) lose(source, 3s);
    submit(overriding(by("bob", {route("mon1", source)})));
    if (misses) run(100ms);
    const Answer answer = submit(salvo);
    EXPECT_EQ(answer->routes.at(0).state, misses ? rejected : accepted);
    EXPECT_THAT(answer->routes.at(0).reason, HasSubstr("locked by bob"));
    run(4s);
    EXPECT_EQ(state(salvo.id), misses ? rejected : kept);
  }
}

TEST_F(RestatedOverride, ThatMissesAfterAllLetsNothingThroughTheLock) {
  SalvoRequest override = overriding(by("bob", {route("mon1", "cam4")}));
  override.routes[0].flows[1] = route("mon1", "cam3").flows[1];
  SalvoRequest salvo = fire("cam4");
  salvo.require_all = false;
  salvo.routes[0].flows[1] = kKeepFlow;
  lose("cam3", 4s);
  salvo.frame = frame_in(500ms);
  post(override);
  ASSERT_EQ(submit(leader(), salvo)->outcome, Outcome::accepted);
  for (int i = 0; i < 50; ++i, run(100ms)) ASSERT_EQ(playing("mon1"), "cam1 cam1") << i;
  EXPECT_EQ(state(override.id), failed);
  EXPECT_EQ(state(salvo.id), cancelled);
  EXPECT_EQ(state(salvo.id, 1), cut);
}

TEST_F(RestatedOverride, ThatMissesStillCutsAfterTheSalvosFrame) {
  const std::string salvo = fire_in(600ms, "cam1");
  const std::string override = override_in(500ms, "cam4");
  lose("cam4", 900ms);
  run(3s);
  EXPECT_EQ(state(override), cut);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(state(salvo), cancelled);
}

TEST_F(RestatedOverride, ThatCutsOnlyAfterTheSalvosFrameDoesNotMakeItsTakeNeedless) {
  SalvoRequest salvo = fire("cam4");
  salvo.require_all = false;
  lose("cam4", 800ms);
  salvo.frame = frame_in(400ms);
  post(overriding(by("bob", {route("mon1", "cam4")})));
  ASSERT_EQ(submit(leader(), salvo)->outcome, Outcome::accepted);
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(state(salvo.id), cancelled);
}

TEST_F(RestatedOverride, ThatGoesBackLeavesTheSalvoWholeHoweverCloseBehind) {
  for (const Nanos gap : {0ms, 20ms, 100ms, 1000ms}) {
    override_in(500ms, "cam4");
    const std::string back = override_in(1s, "cam1");
    SalvoRequest salvo = fire("cam1");
    salvo.frame = lookup(back)->frame + gap / 20ms;
    submit(salvo);
    run(3s);
    EXPECT_EQ(playing("mon1"), "cam1 cam1");
    EXPECT_EQ(state(back), cut) << gap.count();
    EXPECT_EQ(state(salvo.id, 0), kept) << gap.count();
    EXPECT_EQ(state(salvo.id, 1), cut) << gap.count();
  }
}

TEST_F(RestatedOverride, ThatALaterOneReplacesJamsNothing) {
  const std::string salvo = fire_in(1100ms, "cam1");
  const std::string first = override_in(1s, "cam4");
  const std::string second = override_in(1300ms, "cam3");
  lose("cam4", 1800ms);
  run(4s);
  EXPECT_EQ(state(first), replaced);
  EXPECT_EQ(state(salvo), cancelled);
  EXPECT_EQ(state(second), cut);
}

TEST_F(RestatedOverride, OfOneLevelKeepsTheRestThoughTheReturnOfAnotherIsCancelled) {
  const auto override_level = [&](Nanos time, std::size_t level, const std::string& source) {
    SalvoRequest request = overriding(by("bob", {route("mon1", source)}));
    request.routes[0].flows[1 - level] = kKeepFlow;
    if (time > 0s) request.frame = frame_in(time);
    submit(request);
    return request.id;
  };
  SalvoRequest salvo = fire("cam4");
  salvo.routes[0].flows[1] = route("mon1", "cam1").flows[1];
  salvo.frame = frame_in(5s);
  override_level(0s, 0, "cam4");
  submit(salvo);
  override_level(1s, 1, "cam3");
  const std::string back = override_level(4s, 1, "cam1");
  run(2s);
  cancel(back);
  run(4s);
  EXPECT_EQ(playing("mon1"), "cam4 cam3");
  EXPECT_EQ(state(salvo.id, 0), cancelled);
  EXPECT_EQ(state(salvo.id, 1), cut);
}

TEST_F(RestatedOverride, DoesNotLetTheSameLockJudgeTheSalvoAgain) {
  const std::string salvo = fire_in(3s, "cam1");
  override_in(500ms, "cam4");
  run(1s);
  EXPECT_TRUE(submit(lock("bob", "mon1"))->stopped.empty());
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(state(salvo, 1), cut);
}

TEST_F(RestatedOverride, IsFollowedByTheSalvoIfTheLockGoesJustBeforeItsFrame) {
  for (const bool heard : {true, false}) {
    submit(lock("bob", "mon1"));
    const std::string salvo = fire_in(2s, "cam1");
    override_in(500ms, "cam4");
    run(1900ms);
    if (!heard) cut_off("out1");
    submit(lock("bob", "mon1", Verb::unlock));
    run(500ms);
    heal();
    EXPECT_EQ(playing("mon1"), "cam1 cam1") << heard;
    EXPECT_EQ(state(salvo), cut) << heard;
    EXPECT_EQ(lookup(salvo)->routes.at(0).rescheduled, !heard);
  }
}

TEST_F(RestatedOverride, IsFollowedByTheSalvoOnItsFrameOrNotAtAllHoweverLateTheUnlock) {
  for (Nanos notice = 40ms; notice >= 0ms; notice -= 2ms) {
    submit(overriding(by("bob", {route("mon1", "cam1")})));
    run(500ms);
    submit(lock("bob", "mon1"));
    const std::string salvo = fire_in(1s, "cam1");
    override_in(500ms, "cam4");
    sim.run_until(TrueTime{lookup(salvo)->time.time_since_epoch()} - notice);
    submit(leader(), lock("bob", "mon1", Verb::unlock));
    run(1s);
    EXPECT_FALSE(lookup(salvo)->routes.at(0).rescheduled) << notice.count();
    EXPECT_EQ(state(salvo), playing("mon1") == "cam1 cam1" ? cut : cancelled) << notice.count();
    EXPECT_TRUE(notice < 30ms || state(salvo) == cut) << notice.count();
  }
}

TEST_F(RestatedOverride, OutlastsANodeThatIsDownOverTheSalvosFrameAndTheUnlock) {
  const std::string salvo = fire_in(2s, "cam1");
  override_in(500ms, "cam4");
  run(1500ms);
  sim.kill(process("out1"), false);
  run(2s);
  submit(lock("bob", "mon1", Verb::unlock));
  sim.start(process("out1"));
  run(4s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_TRUE(is_called_off(state(salvo)));
}

TEST_F(RestatedOverride, NeedsNoQuorumToHoldTheSalvosTakeBack) {
  fire_in(2s, "cam1");
  override_in(1s, "cam4");
  run(100ms);
  for (const ProcessId id : plant.replicas) sim.kill(id, false);
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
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
  }

  std::map<int, Override> standing;

 private:
  std::mt19937 dice_{GetParam()};
  decltype(sim.now()) start_;
};

TEST_P(OverrideStory, TheSalvoChangesNothingThereAndCutsElsewhere) {
  start();
  for (int second = 2; second < kSalvoSecond; ++second) {
    if (draw(3) == 0) schedule(second);
  }
  const std::string salvo = fire_in(until(kSalvoSecond), "cam1");
  for (int now = 0; now < kSalvoSecond - 2; run(until(++now) + 300ms)) {
    for (int step = draw(5); step > 0; --step) {
      const int second = now + 2 + draw(kSalvoSecond - now - 2);
      if (!standing.contains(second)) {
        schedule(second);
        continue;
      }
      cancel(standing.extract(second).mapped().id);
    }
  }
  run(4s);
  EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", last_source()));
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
  EXPECT_EQ(state(salvo, 0), last_source() == "cam1" ? kept : cancelled);
  EXPECT_EQ(state(salvo, 1), cut);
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
  EXPECT_THAT(submit(picture)->routes.at(0).reason, HasSubstr(salvo));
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

class PassedByATake : public SavedSalvo, public testing::WithParamInterface<bool> {};

TEST_P(PassedByATake, IsPutBackWhereANodeThatHeardOfNoLockFiredIt) {
  SalvoRequest salvo = fire("cam4");
  salvo.require_all = GetParam();
  salvo.frame = frame_in(5s);
  salvo.routes[1] = route("far1", "cam2");
  submit(salvo);
  run(20ms);
  cut_off("out1");
  const std::string before = take("cam4");
  post(lock("bob", "mon1"));
  run(6s);
  ASSERT_EQ(playing("mon1"), "cam4 cam4");
  heal();
  run(3s);
  EXPECT_EQ(state(before), cancelled);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(state(salvo.id, 0), reverted);
  EXPECT_EQ(state(salvo.id, 1), salvo.require_all ? cancelled : cut);
}

TEST_F(SavedSalvo, FarOffOutlastsALockWhoseTakeOnlyASilentNodeKnowsToHaveCut) {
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

TEST_F(SavedSalvo, IsStoppedWholeIfTheQuorumGoesBeforeTheTakeThatALockMetIsDecided) {
  SalvoRequest salvo = fire("cam1");
  salvo.frame = frame_in(5s);
  submit(salvo);
  tap = [node = process("out1")](ProcessId from, ProcessId, std::string_view) { return from != node; };
  take("cam4");
  post(lock("bob", "mon1"));
  run(300ms);
  for (const ProcessId id : plant.replicas) sim.kill(id, false);
  run(6s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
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

TEST_F(SavedSalvo, KeepsItsTakeIfAnUnscheduledOverrideFails) {
  SalvoRequest salvo = fire("cam1");
  salvo.frame = frame_in(5s);
  submit(salvo);
  submit(lock("bob", "mon1"));
  lose("cam4", 3s);
  submit(overriding(by("bob", {route("mon1", "cam4")})));
  run(3s);
  EXPECT_EQ(state(salvo.id), accepted);
  submit(lock("bob", "mon1", Verb::unlock));
  take("cam3");
  run(3s);
  EXPECT_EQ(state(salvo.id), cut);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(SavedSalvo, ThatRequiresAnyLosesOnlyTheRoutesThatALockStops) {
  SalvoRequest salvo = later(fire("cam1"));
  salvo.require_all = false;
  salvo.routes.push_back(route("far1", "cam2"));
  submit(salvo);
  SalvoRequest both = lock("bob", "mon1");
  both.routes.push_back(lock("bob", "mon2").routes.at(0));
  EXPECT_EQ(submit(both)->stopped.size(), 1);
  run(3s);
  EXPECT_EQ(state(salvo.id, 0), kept);
  EXPECT_EQ(state(salvo.id, 1), cancelled);
  EXPECT_EQ(state(salvo.id, 2), cut);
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
  const auto warning = [&](const std::string& source) {
    return submit(overriding(by("bob", {route("mon1", source)})))->routes.at(0).reason;
  };
  EXPECT_THAT(warning("cam4"), HasSubstr(salvo.id + "\" of ada will go ahead without it"));
  EXPECT_THAT(warning("cam1"), testing::Not(HasSubstr("go ahead")));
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

TEST_P(PassedByATake, ThatTheLockThenWithdrawsASalvoGoesAheadOnlyIfItRequiresAny) {
  const bool whole = GetParam();
  SalvoRequest salvo = fire("cam3");
  salvo.frame = frame_in(5s);
  salvo.require_all = whole;
  submit(salvo);
  take("cam3");
  cut_off("out1");
  const Answer answer = submit(lock("bob", "mon1"));
  EXPECT_EQ(std::ranges::count(answer->stopped, salvo.id, &Stoppage::salvo), whole ? 1 : 0);
  heal();
  run(4s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(state(salvo.id, 0), cancelled);
  EXPECT_EQ(state(salvo.id, 1), whole ? cancelled : cut);
}

INSTANTIATE_TEST_SUITE_P(SavedSalvo, PassedByATake, testing::Bool());

TEST_F(SavedSalvo, IsPutBackIfItCutsBeforeTheTakeThatItPassedByIsWithdrawn) {
  SalvoRequest salvo = fire("cam3");
  salvo.routes[1] = route("far1", "cam2");
  salvo.frame = frame_in(400ms);
  ASSERT_EQ(submit(salvo)->outcome, Outcome::accepted);
  take("cam3");
  cut_off("out1");
  submit(lock("bob", "mon1"));
  heal();
  EXPECT_EQ(playing("mon1") == "cam3 cam3", playing("far1") == "cam2 cam2") << "the salvo is split";
}

TEST_F(RestatedOverride, ThatMissesAfterAllLetsNoWholeSalvoPass) {
  SalvoRequest override = overriding(by("bob", {route("mon1", "cam4")}));
  override.routes[0].flows[1] = route("mon1", "cam3").flows[1];
  SalvoRequest salvo = fire("cam4");
  salvo.routes[0].flows[1] = kKeepFlow;
  lose("cam3", 4s);
  salvo.frame = frame_in(500ms);
  post(override);
  EXPECT_EQ(submit(leader(), salvo)->outcome, Outcome::rejected);
  for (int i = 0; i < 50; ++i, run(100ms)) ASSERT_EQ(playing("mon1"), "cam1 cam1") << i;
  EXPECT_EQ(state(override.id), failed);
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(RestatedOverride, ThatCutsOnlyAfterTheSalvosFrameLetsNoWholeSalvoPass) {
  SalvoRequest salvo = fire("cam4");
  lose("cam4", 800ms);
  salvo.frame = frame_in(400ms);
  post(overriding(by("bob", {route("mon1", "cam4")})));
  EXPECT_EQ(submit(leader(), salvo)->outcome, Outcome::rejected);
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(SavedSalvo, DoesNotPassALockWhoseNodeMayHaveFiredAWithdrawnTake) {
  SalvoRequest salvo = fire("cam1");
  salvo.routes[1] = route("far1", "cam2");
  take("cam3", 2s);
  run(200ms);
  cut_off("out1");
  submit(lock("bob", "mon1"));
  run(2s);
  ASSERT_EQ(playing("mon1"), "cam3 cam3");
  EXPECT_EQ(submit(salvo)->outcome, Outcome::rejected);
  heal();
  EXPECT_EQ(submit(fire("cam1"))->routes.at(0).state, kept);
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

}  // namespace
}  // namespace fabric::test
