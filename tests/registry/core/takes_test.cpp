// The life of a take: withdrawals, the as-run record and undo, while nodes are cut off and restarted.
#include <fstream>
#include <regex>

#include "tests/registry/core/life.h"

namespace fabric::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using enum TakeState;

TEST_F(Life, ACancelOrALockStopsATakeThatItsNodeNeverGot) {
  for (const bool locks : {false, true}) {
    for (const Nanos wait : {0ms, 30ms, 300ms, 3000ms}) {
      SCOPED_TRACE(testing::Message() << locks << " " << wait.count());
      cut_off("out1");
      const std::string id = take("cam3");
      run(wait);
      const Answer answer = locks ? submit(lock("bob", "mon1")) : cancel(id);
      EXPECT_EQ(locks ? answer->stopped.at(0).state : answer->routes.at(0).state, withdrawn);
      EXPECT_EQ(answer->outcome, locks ? Outcome::accepted : Outcome::unknown);
      EXPECT_EQ(progress(id), Progress::unconfirmed);
      heal();
      EXPECT_EQ(fired(), 0);
      EXPECT_EQ(state(id), cancelled);
      if (!locks) continue;
      EXPECT_EQ(lookup(answer->id)->stopped.at(0).state, cancelled);
      submit(lock("bob", "mon1", Verb::unlock));
    }
  }
}

TEST_F(Life, ANodeThatComesBackAtAnyMomentGivesAStoppedTakeNoNewFrame) {
  for (Nanos back = 0ms; back < 400ms; back += 23ms) {
    cut_off("out1");
    const std::string id = take("cam3");
    run(100ms);
    sim.at(sim.now() + back, [&] { tap = {}; });
    EXPECT_EQ(cancel(id)->outcome, Outcome::accepted) << back.count();
    heal();
    EXPECT_EQ(fired(), 0) << back.count();
  }
}

TEST_F(Life, ANodeThatRestartsJustAfterALockDoesNotStartOnTheTakeThatItStopped) {
  const ProcessId node = process("out1");
  sim.kill(node, true);
  const std::string id = take("cam3");
  sim.at(sim.now() + 50ms, [&] { sim.start(node); });
  const Answer answer = submit(lock("bob", "mon1"));
  EXPECT_TRUE(is_called_off(answer->stopped.at(0).state));
  for (int look = 0; look < 100; ++look, run(20ms)) ASSERT_NE(playing("mon1"), "cam3 cam3");
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(state(id), lost);
}

TEST_F(Life, ButItDoesOnOneThatItHadCutWhileTheDisksAreTooSlowToRecordThat) {
  post(by("ada", {route("mon1", "cam3")}));
  post(lock("bob", "mon1"));
  run(8ms);
  sim.inject({.kind = FaultKind::disk_slow,
              .start = sim.now(),
              .end = sim.now() + 2s,
              .targets = plant.replicas,
              .amount = 900ms});
  run(250ms);
  ASSERT_EQ(playing("mon1"), "cam3 cam3");
  sim.kill(process("out1"), true);
  sim.start(process("out1"));
  for (int look = 0; look < 250; ++look, run(20ms)) ASSERT_NE(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
}

TEST_F(Life, ALockStopsATakeForADeadNodeThoughTheLeaderHasRestartedSince) {
  const ProcessId node = process("out1");
  sim.kill(node, false);
  take("cam3");
  run(1s);
  for (const ProcessId replica : plant.replicas) {  // in turn, so that there is always a quorum
    sim.kill(replica, false);
    run(1s);
    sim.start(replica);
    run(1s);
  }
  const SalvoRequest request = lock("bob", "mon1");
  post(request);
  run(3s);
  sim.start(node);
  run(3s);
  ASSERT_EQ(lookup(request.id)->outcome, Outcome::accepted);
  EXPECT_NE(playing("mon1"), "cam3 cam3") << "it aired through the lock";
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(Life, AStoppedTakeOutlastsTheLeader) {
  cut_off("out1");
  const std::string id = take("cam3");
  run(5ms);  // a cancel that follows at once may or may not be in time to withdraw it
  on(leader(), [&, via = leader()](LocalTime now) { registry(via).cancel(now, id, "ada", [](auto) {}); });
  run(50ms);
  ASSERT_EQ(state(id), closing);
  const ProcessId old = leader();
  sim.kill(old, true);
  heal();
  sim.start(old);
  run(3s);
  EXPECT_EQ(state(id), cancelled);
  EXPECT_EQ(fired(), 0);
}

TEST_F(Life, SoDoesOneThatIsStoppedAtOnce) {
  cut_off("out1");
  const std::string id = take("cam3");
  on(leader(), [&, via = leader()](LocalTime now) { registry(via).cancel(now, id, "ada", [](auto) {}); });
  run(50ms);
  ASSERT_THAT(state(id), testing::AnyOf(closing, withdrawn));
  const ProcessId old = leader();
  sim.kill(old, true);
  heal();
  sim.start(old);
  run(3s);
  EXPECT_EQ(state(id), cancelled);
  EXPECT_EQ(fired(), 0);
}

TEST_F(Life, ACancelStopsATakeThatKeepsMissingForWantOfMedia) {
  lose("cam2");
  const std::string id = take("cam2");
  run(200ms);
  EXPECT_EQ(cancel(id)->outcome, Outcome::accepted);
  run(2s);
  EXPECT_EQ(fired(), 0);
  EXPECT_THAT(as_run(id), ElementsAre("(cam1>cam2)", "(cam1>cam2)"));
}

TEST_F(Life, ALockJustAfterATakeKeepsIt) {
  for (Nanos wait = 0ms; wait < 330ms; wait += 30ms) {
    const std::string source = playing("mon1") == "cam1 cam1" ? "cam2" : "cam1";
    const std::string id = take(source);
    run(wait);
    const TrueTime asked = sim.now();
    submit(lock("ada", "mon1"));
    EXPECT_LT(sim.now() - asked, 70ms);
    EXPECT_EQ(state(id), cut);
    run(500ms);
    EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", source));
    submit(lock("ada", "mon1", Verb::unlock));
  }
}

TEST_F(Life, ACancelIsRefusedAtOnceIfItsTakeHasCutBehindOneThatKeepsMissing) {
  lose("cam2");
  const std::string missing = take("cam2");
  RouteRequest sound = route("mon1", "cam3");
  sound.flows[0] = kKeepFlow;
  run(30ms);
  const SalvoRequest breakaway = by("ada", {sound});
  submit(breakaway);
  run(100ms);
  ASSERT_EQ(playing("mon1"), "cam1 cam3");
  const TrueTime asked = sim.now();
  EXPECT_EQ(cancel(breakaway.id)->refusal, Refusal::too_late);
  EXPECT_LT(sim.now() - asked, 70ms);
  run(2s);
  EXPECT_EQ(playing("mon1"), "cam2 cam3");
  EXPECT_EQ(state(breakaway.id), cut);
}

TEST_F(Life, ACancelOfASalvoThatHasPartlyCutStopsTheRestAndSaysSo) {
  cut_off("out2");
  const SalvoRequest salvo = by("ada", {route("mon1", "cam2"), route("far1", "cam2")});
  submit(salvo);
  run(2s);
  const Answer answer = cancel(salvo.id);
  EXPECT_EQ(answer->refusal, Refusal::too_late);
  EXPECT_EQ(answer->routes.at(0).state, cut);
  EXPECT_EQ(answer->routes.at(1).state, withdrawn);
  heal();
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(playing("far1"), "cam1 cam1");
}

// One route's source is absent on the frame. Whichever route is locked, and whenever, all cut or none stays.
TEST_F(Life, ALockOrCancelNeverSplitsAnAllOrNothingSalvo) {
  std::set<std::string> endings;
  for (const std::string stopped : {"mon1", "far1", "cancel"}) {
    for (const Nanos before : {100ms, 12ms, 4ms, -10ms}) {
      SCOPED_TRACE(testing::Message() << stopped << " " << before.count());
      SalvoRequest salvo = by("ada", {route("mon1", "cam2"), route("far1", "cam3")});
      salvo.require_all = true;
      salvo.frame = frame_in(300ms);
      const TrueTime cut{submit(salvo)->time.time_since_epoch()};
      lose("cam2");
      sim.run_until(cut - before);
      const Answer answer = stopped == "cancel" ? cancel(salvo.id) : submit(lock("bob", stopped));
      run(2s);
      const bool stands = playing("mon1") == "cam2 cam2";
      EXPECT_EQ(playing("far1"), stands ? "cam3 cam3" : "cam1 cam1");
      endings.insert(stands ? "cut" : state(salvo.id, 1) == reverted ? "put back" : "cancelled");
      if (stopped != "cancel") {
        for (const Stoppage& each : answer->stopped) {
          EXPECT_EQ(is_called_off(each.state), !stands);
          EXPECT_EQ(each.state == reverted, state(salvo.id, 1) == reverted);
        }
        submit(lock("bob", stopped, Verb::unlock));
      }
      submit(by("ada", {route("mon1", "cam1"), route("far1", "cam1")}));
      run(1s);
    }
  }
  EXPECT_THAT(endings, ElementsAre("cancelled", "cut", "put back"));
}

TEST_F(Life, ALockStopsOnlyItsOwnTakeOfAnAllOrNothingSalvoThatIsOnAir) {
  cut_off_but_for_arming("out2");
  SalvoRequest salvo = by("ada", {route("mon1", "cam2"), route("far1", "cam2"), route("far2", "cam2")});
  salvo.require_all = true;
  submit(salvo);
  run(2s);
  const Answer answer = submit(lock("bob", "far1"));
  EXPECT_FALSE(answer->stopped.at(0).whole);
  heal();
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(playing("far1"), "cam1 cam1");
  EXPECT_EQ(playing("far2"), "cam2 cam2");
}

TEST_F(Life, ALockThatIsSentAgainWaitsForTheNodesToo) {
  cut_off("out1");
  const std::string id = take("cam3");
  const SalvoRequest request = lock("bob", "mon1");
  on(leader(), [&, via = leader()](LocalTime now) { registry(via).submit(now, request, [](auto) {}); });
  run(50ms);
  ASSERT_EQ(state(id), closing);
  const Answer again = submit(request);
  EXPECT_TRUE(again->resent);
  EXPECT_EQ(again->stopped.at(0).state, withdrawn);
}

TEST_F(Life, ATakeThatACutOffNodeFiredIsPutBackAndBothAreOnRecord) {
  const std::string id = take("cam2", 300ms);
  run(20ms);
  cut_off("out1");
  run(2s);
  const Answer answer = submit(lock("bob", "mon1"));
  heal();
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(lookup(answer->id)->stopped.at(0).state, reverted);
  EXPECT_THAT(as_run(id), ElementsAre("cam1>cam2", "cam1>cam2"));
  const auto now = status(leader());
  const auto& records = now->contents().records;
  EXPECT_THAT(as_run(records[records.end() - 1]->result.id), ElementsAre("cam2>cam1", "cam2>cam1"));
}

// The later has one level, which the earlier has lost to it.
TEST_F(Life, APutBackGivesALevelToTheOtherSalvoOfItsFrameOnlyIfThatStands) {
  for (const bool both : {true, false}) {
    std::vector salvos{by("ada", {route("mon1", "cam2")}), by("ada", {route("mon1", "cam3")})};
    salvos[1].routes[0].flows[0] = kKeepFlow;
    const FrameNumber frame = frame_in(500ms);
    for (SalvoRequest& each : salvos) {
      each.frame = frame;
      submit(each);
    }
    run(20ms);
    cut_off("out1");
    cancel(salvos[1].id);
    if (both) cancel(salvos[0].id);
    run(1s);
    ASSERT_EQ(playing("mon1"), "cam2 cam3");
    tap = {};
    std::set<std::string> played;
    for (int look = 0; look < 400; ++look, run(5ms)) played.insert(playing("mon1"));
    EXPECT_THAT(played, testing::UnorderedElementsAre("cam2 cam3", both ? "cam1 cam1" : "cam2 cam2"));
  }
}

TEST_F(Life, UndoGoesBackToWhatPlayedHoweverSoonItIsAsked) {
  for (const Nanos wait : {0ms, 20ms, 60ms, 150ms, 1000ms}) {
    lose("cam3");
    const std::string never = take("cam3");
    take("cam4");
    run(wait);
    EXPECT_EQ(undo("ada")->outcome, Outcome::accepted) << wait.count();
    run(2s);
    EXPECT_EQ(playing("mon1"), "cam1 cam1") << wait.count();
    EXPECT_EQ(state(never), replaced);
  }
}

TEST_F(Life, ATakeThatIsBeatenOnItsOwnFrameNeverPlayedThere) {
  const FrameNumber frame = frame_in(300ms);
  std::vector<SalvoRequest> salvos;
  for (const char* source : {"cam2", "cam3", "cam4"}) salvos.push_back(by("ada", {route("mon1", source)}));
  salvos[2].routes[0].flows[1] = kKeepFlow;
  for (SalvoRequest& each : salvos) {
    each.frame = frame;
    submit(each);
  }
  run(1s);
  EXPECT_EQ(progress(salvos[0].id), Progress::replaced);
  EXPECT_THAT(as_run(salvos[1].id), ElementsAre("(cam1>cam3)", "cam1>cam3"));
  EXPECT_THAT(as_run(salvos[2].id), ElementsAre("cam1>cam4"));
  undo("ada");
  run(200ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam3");
}

TEST_F(Life, AWaitingTakeShowsWhatItWillReplaceAsThatChanges) {
  const std::string id = take("cam2", 2s);
  EXPECT_THAT(as_run(id), ElementsAre("(cam1>cam2)", "(cam1>cam2)"));
  take("cam3");
  EXPECT_THAT(as_run(id), ElementsAre("(cam3>cam2)", "(cam3>cam2)"));
  run(3s);
  EXPECT_THAT(as_run(id), ElementsAre("cam3>cam2", "cam3>cam2"));
  EXPECT_EQ(lookup(id)->routes.at(0).aired_from, lookup(id)->routes.at(0).frame);
}

TEST_F(Life, ANodeThatWasDownForTwoTakesCutsNeither) {
  const std::string first = take("cam2", 500ms);
  const std::string second = take("cam3", 1s);
  sim.kill(process("out1"), false);
  run(2s);
  const FrameNumber back = frame_in(0s);
  sim.start(process("out1"));
  for (int i = 0; i < 300; ++i, run(10ms)) ASSERT_NE(progress(first), Progress::cut);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
  EXPECT_EQ(state(first), unknown);
  EXPECT_EQ(progress(second), Progress::resumed);
  EXPECT_THAT(as_run(second), ElementsAre("?>cam3", "?>cam3"));
  EXPECT_GT(lookup(second)->routes.at(0).aired_from, back);
  EXPECT_THAT(undo("ada")->routes.at(0).reason, HasSubstr("nobody can say what played before"));
  run(200ms);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
}

TEST_F(Life, UndoAfterARestartGoesBackIfOnlyOneSourceCanHavePlayedBefore) {
  take("cam2", 500ms);
  sim.kill(process("out1"), false);
  run(1s);
  sim.start(process("out1"));
  run(3s);
  undo("ada");
  run(200ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(SavedSalvo, PassesALockedDestinationOnlyIfItLeavesItAsItIs) {
  submit(lock("bob", "mon1"));
  EXPECT_EQ(submit(fire("cam3"))->outcome, Outcome::rejected);
  const Answer answer = submit(later(fire("cam1")));
  EXPECT_EQ(answer->outcome, Outcome::accepted);
  EXPECT_THAT(answer->routes.at(0).reason, HasSubstr("unchanged"));
  submit(overriding(by("bob", {route("mon1", "cam4")})));
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

TEST_F(SavedSalvo, GoesOnWithoutADestinationThatIsLockedAsItWouldLeaveIt) {
  submit(later(fire("cam1")));
  EXPECT_TRUE(submit(lock("bob", "mon1"))->stopped.empty());
  submit(overriding(by("bob", {route("mon1", "cam4")})));
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
}

using Steps = std::set<std::string>;

std::string text_of(const char* path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

// Each match of `row` gives a state, and then the states that it may become.
Steps steps_in(const std::string& text, const std::string& row, const std::string& state) {
  Steps steps;
  const std::regex rows(row);
  const std::regex states(state);
  for (std::sregex_iterator from(text.begin(), text.end(), rows), end; from != end; ++from) {
    for (std::sregex_iterator to((*from)[2].first, (*from)[2].second, states); to != end; ++to)
      steps.insert(from->str(1) + ">" + to->str(1));
  }
  return steps;
}

TEST(TakeStates, TheManualAndTheModelHaveTheSameTablesAsTheCode) {
  const std::vector<std::string> names{"accepted",  "rejected", "cancelled", "failed",   "relayed",
                                       "kept",      "closing",  "withdrawn", "reverted", "lost",
                                       "cut",       "resumed",  "replaced",  "unknown",  "missed",
                                       "overtaken", "skipped"};
  ASSERT_EQ(names.size(), static_cast<std::size_t>(kLastTakeState) + 1);
  for (const Holder holder : {Holder::log, Holder::node}) {
    Steps code;
    for (std::size_t from = 0; from < names.size(); ++from) {
      for (std::size_t to = 0; to < names.size(); ++to) {
        if (may_become(holder, TakeState(from), TakeState(to))) code.insert(names[from] + ">" + names[to]);
      }
    }
    const bool log = holder == Holder::log;
    EXPECT_EQ(steps_in(text_of(FABRIC_SOURCE_DIR "/models/take.pml"),
                       fmt::format(R"(#define {}_(\w+)\(s\)(.*))", log ? "log" : "node"), R"(== (\w+))"),
              code);
    EXPECT_EQ(steps_in(text_of(FABRIC_SOURCE_DIR "/docs/salvos.md"),
                       fmt::format(R"(\| \*(\w+)\* (?:\|[^|]*){{{}}}\|([^|]*))", log ? 1 : 2), R"((\w+))"),
              code);
  }
}

}  // namespace
}  // namespace fabric::test
