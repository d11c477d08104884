// Cuts are held against what clients asked for and were told.
#include <fmt/format.h>

#include <boost/json.hpp>
#include <cmath>

#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::IsEmpty;
using Kind = FaultNote::Kind;

constexpr std::int64_t kEnd = 350;  // long enough for any reschedule to be overdue
const std::vector<RouteAnswer> kOne = {{"mon1", "cam2"}};
const std::vector<RouteAnswer> kTwo = {{"mon1", "cam2"}, {"mon2", "cam2"}};

struct CutAt {
  std::int64_t frame;
  std::string destination;
  std::string source;
};

Verdict play(Stage& stage, const std::vector<CutAt>& cuts, const std::function<void(Shot&)>& also = {}) {
  stage.play(kEnd, [&](Shot& shot) {
    for (const CutAt& cut : cuts) {
      if (cut.frame == shot.number && cut.destination == shot.destination) shot.show(cut.source);
    }
    if (also) also(shot);
  });
  return stage.finish();
}

auto takes(double ms) { return ElementsAre(DoubleNear(ms, 0.01)); }
auto failed() { return ElementsAre(INFINITY); }

TEST(Takes, AGoodSalvoIsTimedFromWhenItWasDueToItsFrame) {
  Stage stage({.strict = true, .big_salvo = 2});
  stage.post("a", 10, "accepted", 11, kTwo);
  stage.post("b", 20, "accepted", 20, {{"mon3", "cam2"}});
  stage.post("c", 30, "accepted", 32, {{"mon3", "cam3"}});
  stage.post("d", 40, "accepted", 40, {{"mon1", "cam3"}, {"mon2", "cam3"}});
  Verdict verdict = play(stage, {{11, "mon1", "cam2"},
                                 {11, "mon2", "cam2"},
                                 {20, "mon3", "cam2"},
                                 {32, "mon3", "cam3"},
                                 {40, "mon1", "cam3"},
                                 {40, "mon2", "cam3"}});
  EXPECT_THAT(kinds(verdict), IsEmpty());
  EXPECT_THAT(verdict.take_ms["salvo"], ElementsAre(70, 50));
  EXPECT_THAT(verdict.take_ms["cold_salvo"], takes(70));
  EXPECT_THAT(verdict.take_ms["single"], ElementsAre(50, 90));
  EXPECT_THAT(verdict.take_ms["single_in_room"], takes(50));
  EXPECT_EQ(verdict.route_changes, 6U);
}

TEST(Takes, ALateFirstFrameLengthensTheTakeAndABlackOneFailsIt) {
  for (const bool black : {false, true}) {
    Stage stage({.strict = false});
    stage.post("a", 10, "accepted", 10, kOne);
    Verdict verdict = play(stage, {{10, "mon1", "cam2"}}, [&](Shot& shot) {
      if (shot.number != 10) return;
      shot.written_after_due = 6ms;
      if (black) shot.marks[0] = Mark::incomplete;
    });
    EXPECT_THAT(verdict.take_ms["single"], ElementsAre(black ? INFINITY : 70));
  }
}

TEST(Takes, ARejectedTakeFailsAndShowsInThePercentiles) {
  Stage stage;
  stage.post("a", 10, "rejected", 0,
             {{.destination = "mon1", .source = "cam9", .state = "rejected", .reason = "unknown source"}});
  stage.post("b", 10, "accepted", 10, {{"mon2", "cam2"}});
  const Verdict verdict = play(stage, {{10, "mon2", "cam2"}});
  EXPECT_THAT(kinds(verdict), IsEmpty());
  EXPECT_EQ(serialize(to_json(verdict)["take_ms"].at("single")),
            R"({"count":2,"failed":1,"failed_share":5E-1,"p50_of_rest":5E1,"p99_of_rest":5E1,)"
            R"("p50":5E1,"p99":null,"max":null,"samples":[5E1,null]})");
}

// Without an answer since, the registry may have rescheduled the take or ended it. The drill fails either
// way.
TEST(Takes, TheProductIsBlamedOnlyOnALookupThatIsLateEnough) {
  const auto judged = [](std::int64_t looked_up, const std::vector<CutAt>& cuts) {
    Stage stage;
    stage.post("a", 10, "accepted", 10, kOne);
    stage.ask("GET", "a", looked_up, "accepted", 10, kOne);
    return kinds(play(stage, cuts));
  };
  EXPECT_THAT(judged(20, {{30, "mon1", "cam2"}}), ElementsAre("unasked"));
  EXPECT_THAT(judged(40, {{30, "mon1", "cam2"}}), ElementsAre("unnamed_cut"));
  EXPECT_THAT(judged(5, {{9, "mon1", "cam2"}}), ElementsAre("unnamed_cut"));
}

TEST(Takes, ATakeThatWasBeingRescheduledIsLostOnlyIfALookupAtTheEndStillExpectsIt) {
  const auto judged = [](std::int64_t looked_up) {
    Stage stage;
    stage.post("a", 10, "accepted", 10, kOne);
    stage.ask("GET", "a", looked_up, "accepted", 10, {{"mon1", "cam2", "accepted", 30}});
    return kinds(play(stage, {}));
  };
  EXPECT_THAT(judged(20), ElementsAre("unasked"));
  EXPECT_THAT(judged(kEnd - 1), ElementsAre("lost_change"));
}

TEST(Takes, ACutAFrameLateOrEarlyIsCaught) {
  for (const std::int64_t frame : {9, 11}) {
    Stage stage;
    stage.post("a", 10, "accepted", 10, kOne);
    EXPECT_THAT(kinds(play(stage, {{frame, "mon1", "cam2"}})), ElementsAre("unnamed_cut"));
  }
}

TEST(Takes, TheWrongSourceIsCaughtAndIsNotClean) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, kOne);
  Verdict verdict = play(stage, {{10, "mon1", "cam3"}});
  EXPECT_THAT(kinds(verdict), ElementsAre("lost_change", "wrong_source"));
  EXPECT_EQ(verdict.clean, 2 * kEnd + 10);
  EXPECT_THAT(verdict.take_ms["single"], failed());
}

TEST(Takes, ATornCutIsCaught) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, kOne);
  const auto audio_follows_later = [](Shot& shot) {
    if (shot.destination == "mon1") shot.sources[1] = shot.number > 10 ? "cam2" : "cam1";
  };
  EXPECT_THAT(kinds(play(stage, {{10, "mon1", "cam2"}}, audio_follows_later)), testing::Contains("torn"));
}

TEST(Takes, ALostChangeIsCaughtEvenIfALaterTakeCoversIt) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, kOne);
  stage.post("b", 200, "accepted", 200, {{"mon1", "cam3"}});
  EXPECT_THAT(kinds(play(stage, {{200, "mon1", "cam3"}})), ElementsAre("lost_change"));
}

TEST(Takes, ARejectedSalvoForTheOldSourceHidesNoLostChange) {
  Stage stage;
  stage.post("a", 5, "rejected", 5, {{"mon1", "cam1", "rejected"}});
  stage.post("b", 10, "accepted", 10, kOne);
  stage.play(130);
  stage.ask("GET", "b", 125, "accepted", 10, kOne);
  EXPECT_THAT(stage.judge().lookups(stage.due(130)), ElementsAre("b"));
  EXPECT_THAT(kinds(play(stage, {})), ElementsAre("lost_change", "unfounded_refusal"));
}

TEST(Takes, ATakeThatIsReplacedTooLateIsLostAndTheVerdictSaysHow) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, kOne);
  stage.post("b", 200, "accepted", 200, {{"mon1", "cam3"}});
  stage.ask("GET", "a", 220, "accepted", 10, {{.destination = "mon1", .source = "cam2", .replaced = true}});
  const Verdict verdict = play(stage, {{200, "mon1", "cam3"}});
  ASSERT_THAT(kinds(verdict), ElementsAre("lost_change"));
  EXPECT_THAT(verdict.violations[0].what, testing::EndsWith("on record as replaced"));
}

TEST(Takes, OneThatAStarvedHostReplacesLateFailsTheDrillButIsNotCalledLost) {
  const auto judged = [](std::int64_t stall, bool later_take) {
    Stage stage;
    stage.judge().note_host_stalls({{stage.due(stall), stage.due(stall + 1)}});
    stage.post("a", 10, "accepted", 10, kOne);
    if (later_take) stage.post("b", 200, "accepted", 200, {{"mon1", "cam3"}});
    stage.ask("GET", "a", 220, "accepted", 10, {{.destination = "mon1", .source = "cam2", .replaced = true}});
    return kinds(play(stage, std::vector<CutAt>(later_take ? 1 : 0, {200, "mon1", "cam3"})));
  };
  EXPECT_THAT(judged(50, true), ElementsAre("replaced_late"));
  EXPECT_THAT(judged(210, true), ElementsAre("lost_change"));
  EXPECT_THAT(judged(50, false), ElementsAre("lost_change"));
}

TEST(Takes, OneThatIsReplacedLateAtAStarvedOutputFailsTheDrillButIsNotCalledLost) {
  const auto judged = [](const std::string& starved) {
    Stage stage({.strict = false});
    stage.post("a", 10, "accepted", 10, kOne);
    stage.post("b", 200, "accepted", 200, {{"mon1", "cam3"}});
    stage.ask("GET", "a", 220, "accepted", 10, {{.destination = "mon1", .source = "cam2", .replaced = true}});
    stage.play(400, [&](Shot& shot) {
      if (shot.destination == starved && shot.number == 50) lose(shot);
      if (shot.destination == "mon1" && shot.number == 200) shot.show("cam3");
    });
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged("mon1"), ElementsAre("replaced_late"));
  EXPECT_THAT(judged("mon2"), ElementsAre("lost_change"));
}

TEST(Takes, ATakeMayBeReplacedWhileTheRegistryAwaitsAForcedRecovery) {
  const auto judged = [](bool disks_are_lost, std::optional<std::int64_t> recovered) {
    Stage stage;
    for (const ProcessId replica : stage.plant().replicas) {
      if (disks_are_lost) stage.fault(Kind::disk, {stage.plant().processes[replica].name}, 12, 12);
    }
    stage.post("a", 10, "accepted", 10, kOne);
    stage.post("b", 11, "accepted", 200, {{"mon1", "cam3"}});
    if (recovered)
      stage.record("POST", "/api/v1/admin/recover?confirm=0", "", *recovered, 200,
                   R"({"outcome": "accepted"})");
    return kinds(play(stage, {{200, "mon1", "cam3"}}));
  };
  EXPECT_THAT(judged(true, 210), IsEmpty());
  EXPECT_THAT(judged(true, 50), ElementsAre("lost_change"));
  EXPECT_THAT(judged(true, std::nullopt), ElementsAre("lost_change"));
  EXPECT_THAT(judged(false, 210), ElementsAre("lost_change"));
}

TEST(Takes, ATakeMayBeReplacedWhileASlowDisksLastWriteLasts) {
  const auto judged = [](Nanos slower_by) {
    Stage stage;
    stage.judge().note({.kind = Kind::disk,
                        .from = stage.due(5),
                        .until = stage.due(50),
                        .processes = stage.plant().replicas,
                        .amount = slower_by});
    stage.post("a", 10, "accepted", 10, kOne);
    stage.post("b", 200, "accepted", 200, {{"mon1", "cam3"}});
    return kinds(play(stage, {{200, "mon1", "cam3"}}));
  };
  EXPECT_THAT(judged(1100ms), IsEmpty());
  EXPECT_THAT(judged(900ms), ElementsAre("lost_change"));
}

TEST(Takes, ATakeMayBeReplacedHoweverLateIfItsNodeHardlyPlayedInBetween) {
  const auto judged = [](std::int64_t wakes, std::string_view later) {
    Stage stage({.strict = false});
    stage.post("a", 10, "accepted", 10, kOne);
    stage.post("b", 200, later, 200, {{"mon1", "cam3", std::string(later)}});
    const std::vector<CutAt> cuts(later == "accepted" ? 1 : 0, {200, "mon1", "cam3"});
    const auto stall = [&](Shot& shot) { shot.skip = shot.number >= 8 && shot.number < wakes; };
    return play(stage, cuts, stall).violation_counts["lost_change"];
  };
  EXPECT_EQ(judged(195, "accepted"), 0U);
  EXPECT_EQ(judged(95, "accepted"), 1U);
  EXPECT_EQ(judged(195, "rejected"), 1U);
}

TEST(Takes, ARescheduledFrameIsFoundByLookupAndReportedApart) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, kOne);
  stage.post("b", 10, "accepted", 10, {{"mon2", "cam2"}});
  stage.play(50, [](Shot& shot) {
    if (shot.number == (shot.destination == "mon1" ? 15 : 10) && shot.destination != "mon3")
      shot.show("cam2");
  });
  EXPECT_THAT(stage.judge().lookups(stage.due(50)), ElementsAre("a"));
  stage.ask("GET", "a", 55, "accepted", 10, {{"mon1", "cam2", "accepted", 15}});
  EXPECT_THAT(stage.judge().lookups(stage.due(200)), IsEmpty());
  Verdict verdict = play(stage, {});
  EXPECT_THAT(kinds(verdict), IsEmpty());
  EXPECT_THAT(verdict.take_ms["single"], ElementsAre(INFINITY, 50));
  EXPECT_THAT(verdict.take_ms["renamed"], takes(150));
}

TEST(Takes, ATakeThatChangedNothingInSightIsLookedUp) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, {{"mon1", "cam1"}});
  stage.play(50);
  EXPECT_THAT(stage.judge().lookups(stage.due(50)), ElementsAre("a"));
}

TEST(Takes, OnlyASalvoThatHasAgedOutOfTheHistoryMayBeShownWithoutItsRoutes) {
  for (const int later : {10, 1'001}) {
    Stage stage;
    stage.post("a", 10, "accepted", 10, kOne);
    for (int i = 0; i < later; ++i) stage.post(std::to_string(i), 20, "rejected", 0, {{"mon2", "cam3"}});
    stage.ask("GET", "a", 50, "accepted", 10, {});
    EXPECT_EQ(play(stage, {{10, "mon1", "cam2"}}).violation_counts["misnamed"], later == 10 ? 1U : 0U);
  }
}

// "a" is for frame 30, and never plays, since "b" has cut on 20.
TEST(Takes, ATakeOverNeedsBothUnderWayTogetherAndARecordThatSaysSo) {
  const auto judged = [](std::int64_t b_sent, bool replaced) {
    Stage stage;
    stage.post("a", 10, "accepted", 30, {{.destination = "mon1", .source = "cam2", .replaced = replaced}});
    stage.post("b", b_sent, "accepted", 20, {{"mon1", "cam3"}});
    stage.status(60, "live", "cam3");
    return kinds(play(stage, {{20, "mon1", "cam3"}}));
  };
  EXPECT_THAT(judged(10, true), IsEmpty());
  for (const auto& forged : {judged(10, false), judged(12, true)})
    EXPECT_THAT(forged, testing::IsSupersetOf({"lost_change", "false_live"}));
}

TEST(Takes, ARouteIsNeverEarlierThanItsSalvo) {
  const auto judged = [](std::int64_t sent, std::int64_t bound, const std::string& reason) {
    Stage stage;
    stage.post("a", sent, "accepted", bound,
               {{.destination = "mon1", .source = "cam2", .rescheduled_to = 20, .reason = reason}});
    return kinds(play(stage, {{20, "mon1", "cam2"}}));
  };
  const std::string picked = "it cut on a frame that was picked while its node was out of touch";
  EXPECT_THAT(judged(10, 30, picked), testing::Contains("misnamed"));
  EXPECT_THAT(judged(10, 30, "it was late"), testing::Contains("misnamed"));
  EXPECT_THAT(judged(10, 100, picked), testing::Contains("misnamed"));
  EXPECT_THAT(judged(26, 30, picked), testing::Contains("wrong_source")) << "it cut before it was asked for";
}

TEST(Takes, ALookupDuringAStallSettlesNothing) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, {{"mon1", "cam1"}});
  stage.play(160, [](Shot& shot) { shot.skip = shot.number >= 8 && shot.number < 150; });
  stage.ask("GET", "a", 140, "accepted", 10, {{"mon1", "cam1"}});
  EXPECT_THAT(stage.judge().lookups(stage.due(160)), ElementsAre("a"));
  stage.ask("GET", "a", 260, "accepted", 10, {{"mon1", "cam1"}});
  EXPECT_THAT(stage.judge().lookups(stage.due(300)), IsEmpty());
}

TEST(Takes, ASplitSalvoIsAViolationUnlessMoreThanOneReplicaFailed) {
  for (const bool two : {false, true}) {
    Stage stage;
    stage.fault(Kind::down, {"reg1"}, 9, 20);
    if (two) stage.fault(Kind::down, {"reg2"}, 9, 20);
    stage.post("a", 10, "accepted", 10, kTwo);
    stage.ask("GET", "a", 50, "accepted", 10, {{"mon1", "cam2"}, {"mon2", "cam2", "accepted", 11}});
    Verdict verdict = play(stage, {{10, "mon1", "cam2"}, {11, "mon2", "cam2"}});
    EXPECT_EQ(verdict.split_salvos, 1U);
    EXPECT_EQ(verdict.violation_counts["split_salvo"], two ? 0U : 1U);
  }
}

TEST(Takes, InRealTimeASplitByOneReplicaIsAViolationUnlessTheHostStalledJustThen) {
  for (const std::int64_t stall : {9, 30}) {
    Stage stage({.hitless = true});
    stage.fault(Kind::down, {"reg1"}, 9, 20);
    stage.judge().note_host_stalls({{stage.due(stall), stage.due(stall) + 5ms}});
    stage.post("a", 10, "accepted", 10, kTwo);
    stage.ask("GET", "a", 50, "accepted", 10, {{"mon1", "cam2"}, {"mon2", "cam2", "accepted", 11}});
    Verdict verdict = play(stage, {{10, "mon1", "cam2"}, {11, "mon2", "cam2"}});
    EXPECT_EQ(verdict.violation_counts["split_salvo"], stall == 9 ? 0U : 1U);
    EXPECT_EQ(verdict.unproven_salvos, stall == 9 ? 1U : 0U);
  }
}

TEST(Takes, InRealTimeAFrameLostWithOneRouterIsAViolationUnlessTheHostStalledJustThen) {
  for (const std::int64_t stall : {10, 28}) {
    Stage stage({.hitless = true});
    stage.fault(Kind::down, {"red1"}, 25, 50);
    stage.judge().note_host_stalls({{stage.due(stall), stage.due(stall) + 5ms}});
    Verdict verdict = play(stage, {}, [](Shot& shot) {
      // The second is long after the fault, where a real run only counts it.
      if (shot.destination == "mon1" && (shot.number == 30 || shot.number == 300))
        shot.marks[0] = Mark::incomplete;
    });
    EXPECT_EQ(verdict.unexcused, 2U);
    EXPECT_EQ(verdict.violation_counts["lost_frames"], stall == 28 ? 0U : 1U);
    EXPECT_EQ(verdict.unproven_frames, stall == 28 ? 1U : 0U);
  }
}

TEST(Takes, OnOneFrameTheLaterEntryMustWin) {
  for (const std::string winner : {"cam2", "cam3"}) {
    Stage stage;
    stage.post("a", 8, "accepted", 10, kOne);
    stage.post("b", 10, "accepted", 10, {{"mon1", "cam3"}});
    const Verdict verdict = play(stage, {{10, "mon1", winner}});
    EXPECT_EQ(kinds(verdict),
              winner == "cam3" ? std::vector<std::string>{} : std::vector<std::string>{"lost_change"});
    EXPECT_EQ(verdict.superseded_takes, winner == "cam3" ? 1U : 0U);
  }
}

TEST(Takes, ARescheduledTakeMustNotUndoALaterOne) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, kOne);
  stage.post("b", 12, "accepted", 12, {{"mon1", "cam3"}});
  stage.ask("GET", "a", 50, "accepted", 10, {{"mon1", "cam2", "accepted", 20}});
  EXPECT_THAT(kinds(play(stage, {{12, "mon1", "cam3"}, {20, "mon1", "cam2"}})), ElementsAre("undid_later"));
}

TEST(Takes, ARejectedTakeMustNotFire) {
  Stage stage;
  stage.post("b", 10, "rejected", 0, kOne);
  EXPECT_THAT(kinds(play(stage, {{30, "mon1", "cam2"}})), ElementsAre("rejected_fired"));
}

TEST(Takes, ATakeWithNoReplyMayFireUnlessALaterLookupFindsNothing) {
  for (const bool looked_up : {false, true}) {
    Stage stage;
    stage.post("a", 10, "", 0, kOne);
    EXPECT_THAT(stage.judge().lookups(stage.due(50)), ElementsAre("a"));
    if (looked_up) stage.ask("GET", "a", 55, "not_found", 0, {});
    EXPECT_EQ(play(stage, {{30, "mon1", "cam2"}}).violations.empty(), !looked_up);
  }
}

TEST(Takes, ACancelledTakeMayFireOnlyWhenCutOffAndMustThenBePutBack) {
  const auto judged = [](bool cut_off, bool put_back) {
    Stage stage;
    if (cut_off) stage.fault(Kind::partition, {"out"}, 15, 60);
    stage.post("a", 10, "accepted", 30, kOne);
    stage.ask("DELETE", "a", 20, "accepted", 30, {{"mon1", "cam2", "cancelled"}});
    return kinds(play(stage, {{30, "mon1", "cam2"}, {70, "mon1", put_back ? "cam1" : "cam2"}}));
  };
  EXPECT_THAT(judged(false, true), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(judged(true, false), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(judged(true, true), IsEmpty());
}

// The cut-off node fires "b", though cancelled, over the audio of "a". That is put back on frame 70.
TEST(Takes, AnOverriddenTakeExcusesOnePutBackAndNoLaterCut) {
  for (const bool cuts_again : {false, true}) {
    Stage stage;
    stage.fault(Kind::partition, {"out"}, 15, 60);
    stage.post("a", 8, "accepted", 30, kOne);
    stage.post("b", 10, "accepted", 30, {{.destination = "mon1", .source = "cam1", .level = "audio"}});
    stage.ask("DELETE", "b", 20, "accepted", 30, {{"mon1", "cam1", "cancelled"}});
    stage.post("c", 100, "accepted", 100, {{"mon1", "cam1"}});
    const auto audio = [&](Shot& shot) {
      if (shot.destination != "mon1") return;
      if (shot.number == 30) shot.sources[1] = "cam1";
      if (shot.number == 70 || (cuts_again && shot.number == 200)) shot.sources[1] = "cam2";
    };
    const Verdict verdict = play(stage, {{30, "mon1", "cam2"}, {100, "mon1", "cam1"}}, audio);
    EXPECT_EQ(verdict.violations.size(), cuts_again ? 1U : 0U);
  }
}

// As above, but "a" is withdrawn too. Its node gives it the audio on frame 70, and is put back on frame 110.
TEST(Takes, APutBackMayRestoreAWithdrawnTakeOnlyWhileItsNodeMayStillHoldIt) {
  struct Case {
    std::int64_t cancel_answered = 105;
    std::int64_t named = 70;
    bool put_back_again = true;
  };
  const auto judged = [](Case run) {
    Stage stage;
    stage.fault(Kind::partition, {"out"}, 15, 100);
    stage.post("a", 8, "accepted", 30, kOne);
    stage.post("b", 10, "accepted", 30, {{.destination = "mon1", .source = "cam3", .level = "audio"}});
    stage.ask("DELETE", "b", 20, "accepted", 30, {{"mon1", "cam3", "cancelled"}});
    stage.ask("DELETE", "a", run.cancel_answered, "accepted", 30, {{"mon1", "cam2", "cancelled"}});
    stage.record("GET", std::string(kListPutBacks), "", 200, 200, R"([{"id": "back-1"}, {"id": "back-2"}])");
    stage.ask("GET", "back-1", 200, "accepted", run.named, {{"mon1"}});
    stage.ask("GET", "back-2", 200, "accepted", 110, {{"mon1"}});
    const auto audio = [](Shot& shot) {
      if (shot.destination == "mon1" && shot.number == 30) shot.sources[1] = "cam3";
      if (shot.destination == "mon1" && shot.number == 70) shot.sources[1] = "cam2";
    };
    std::vector<CutAt> cuts{{30, "mon1", "cam2"}};
    if (run.put_back_again) cuts.push_back({110, "mon1", "cam1"});
    return kinds(play(stage, cuts, audio));
  };
  EXPECT_THAT(judged({}), IsEmpty());
  EXPECT_THAT(judged({.cancel_answered = 50}), testing::Contains("wrong_source"));
  EXPECT_THAT(judged({.named = 69}), ElementsAre("unnamed_cut"));
  EXPECT_THAT(judged({.put_back_again = false}), testing::Contains("withdrawn_fired"));
}

TEST(Takes, ATakeOfWhatACancelledOnePlaysChangesWhatMustBePutBack) {
  const auto judged = [](bool second_cancelled_take, const std::vector<CutAt>& cuts) {
    Stage stage;
    stage.fault(Kind::partition, {"out"}, 15, 40);
    stage.fault(Kind::partition, {"out"}, 65, 90);
    stage.post("a", 10, "accepted", 30, kOne);
    stage.ask("DELETE", "a", 20, "accepted", 30, {{"mon1", "cam2", "cancelled"}});
    stage.post("b", 45, "accepted", 45, kOne);
    if (second_cancelled_take) {
      stage.post("c", 50, "accepted", 80, {{"mon1", "cam1"}});
      stage.ask("DELETE", "c", 70, "accepted", 80, {{"mon1", "cam1", "cancelled"}});
    }
    return kinds(play(stage, cuts));
  };
  const CutAt first{30, "mon1", "cam2"};
  const CutAt back{80, "mon1", "cam1"};
  EXPECT_THAT(judged(false, {first}), IsEmpty());
  EXPECT_THAT(judged(false, {first, back}), ElementsAre("wrong_source"));
  EXPECT_THAT(judged(true, {first, back}), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(judged(true, {first, back, {100, "mon1", "cam2"}}), IsEmpty());
}

TEST(Takes, ACancelledTakeThatFiresHidesNoLossOfAnotherOnItsFrame) {
  Stage stage;
  stage.fault(Kind::partition, {"out"}, 15, 60);
  stage.post("a", 8, "accepted", 30, {{.destination = "mon1", .source = "cam2", .level = "video"}});
  stage.post("b", 10, "accepted", 30, kOne);
  stage.ask("DELETE", "a", 20, "accepted", 30, {{"mon1", "cam2", "cancelled"}});
  const auto only_video = [](Shot& shot) {
    if (shot.destination == "mon1" && shot.number == 30) shot.sources[0] = "cam2";
  };
  EXPECT_THAT(kinds(play(stage, {}, only_video)), ElementsAre("lost_change"));
}

TEST(Takes, APutBackMustCutSoonAndOnAFrameThatIsOnRecord) {
  const auto judged = [](std::int64_t cut, std::optional<std::int64_t> named) {
    Stage stage;
    stage.fault(Kind::partition, {"out"}, 15, 60);
    stage.post("a", 10, "accepted", 30, kOne);
    stage.ask("DELETE", "a", 20, "accepted", 30, {{"mon1", "cam2", "cancelled"}});
    stage.put_back(named);
    return kinds(play(stage, {{30, "mon1", "cam2"}, {cut, "mon1", "cam1"}}));
  };
  EXPECT_THAT(judged(70, 70), IsEmpty());
  EXPECT_THAT(judged(70, 69), ElementsAre("unnamed_cut"));
  EXPECT_THAT(judged(70, std::nullopt), ElementsAre("unnamed_cut"));
  EXPECT_THAT(judged(250, 250), ElementsAre("withdrawn_fired"));
}

TEST(Takes, ATakeThatPlayedMustNotBeOnRecordAsReplaced) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, kOne);
  stage.ask("GET", "a", 50, "accepted", 10, {{.destination = "mon1", .source = "cam2", .replaced = true}});
  EXPECT_THAT(kinds(play(stage, {{10, "mon1", "cam2"}})), ElementsAre("replaced_fired"));
}

TEST(Takes, AResendMustNotCutTwice) {
  Stage stage;
  stage.post("a", 10, "accepted", 10, kOne);
  stage.post("b", 20, "accepted", 20, {{"mon1", "cam3"}});
  stage.post("a", 30, "accepted", 30, kOne);
  EXPECT_THAT(kinds(play(stage, {{10, "mon1", "cam2"}, {20, "mon1", "cam3"}, {30, "mon1", "cam2"}})),
              ElementsAre("cut_twice"));
}

TEST(Takes, AnAcknowledgedSalvoMustStayOnRecordWithItsOutcome) {
  for (const std::string outcome : {"not_found", "rejected"}) {
    Stage stage;
    stage.post("a", 10, "accepted", 10, kOne);
    stage.ask("GET", "a", 50, outcome, 0, {});
    EXPECT_THAT(kinds(play(stage, {{10, "mon1", "cam2"}})),
                ElementsAre(outcome == "rejected" ? "outcome_changed" : "forgotten"));
  }
}

TEST(Takes, ARouteToANodeCutOffForASecondMustBeRejected) {
  for (const std::int64_t sent : {55, 65}) {
    Stage stage;
    stage.fault(Kind::partition, {"out"}, 10, 100);
    stage.post("a", sent, "accepted", sent, kOne);
    EXPECT_EQ(play(stage, {{sent, "mon1", "cam2"}}).violation_counts["accepted_while_cut_off"],
              sent == 65 ? 1U : 0U);
  }
}

TEST(Takes, LossesAreCountedByNodeAndApartFromSlowNodes) {
  const auto judged = [](const std::string& slow) {
    Stage stage({.slow_nodes = {Stage().plant().process_ids.at(slow)}});
    stage.post("a", 10, "accepted", 10, {{"mon2", "cam2"}});
    stage.ask("GET", "a", 70, "accepted", 10, {{"mon2", "cam2", "failed"}});
    stage.play(100, [](Shot& shot) {
      if (shot.destination != "mon2" && shot.number == 50) lose(shot);
    });
    const Verdict verdict = stage.finish();
    EXPECT_EQ(verdict.by_node.at("out").frames, 2);
    EXPECT_EQ(verdict.by_node.at("out").takes, 1);
    return std::pair<int, int>(verdict.away.frames, verdict.away.takes);
  };
  EXPECT_EQ(judged("out"), std::pair(0, 0));
  EXPECT_EQ(judged("in2"), std::pair(1, 1));  // only mon3's audio comes from it
}

TEST(Takes, OneThatAnOverloadedPlantHasYetToCutFailsTheDrillButIsNotCalledLost) {
  const auto judged = [](bool full, std::int64_t lost_frame) {
    Stage stage({.strict = false});
    if (full) stage.judge().note_full_cpus({stage.due(0), stage.due(400)});
    stage.post("a", 10, "accepted", 10, {{"mon1", "cam2"}});
    stage.play(400, on("mon2", lost_frame, lost_frame + 1, lose));
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged(true, 390), ElementsAre("still_waiting"));
  EXPECT_THAT(judged(true, 200), ElementsAre("lost_change"));
  EXPECT_THAT(judged(false, 390), ElementsAre("lost_change"));
}

TEST(Takes, OneThatWaitsOnAStalledHostOrForAStarvedOutputFailsTheDrillButIsNotCalledLost) {
  const auto judged = [](std::int64_t stall, std::int64_t skip) {
    Stage stage({.strict = false});
    stage.judge().note_host_stalls({{stage.due(stall), stage.due(stall + 1)}});
    stage.post("a", 10, "accepted", 10, kOne);
    stage.play(400, on("mon1", skip, skip + 5, [](Shot& shot) { shot.skip = true; }));
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged(380, 200), ElementsAre("still_waiting"));
  EXPECT_THAT(judged(200, 380), ElementsAre("still_waiting"));
  EXPECT_THAT(judged(200, 200), ElementsAre("lost_change"));
}

TEST(Takes, OneThatWasLastLookedUpJustAfterItsOutputWasStarvedIsNotCalledLost) {
  const auto judged = [](std::int64_t lost_frame) {
    Stage stage({.strict = false});
    stage.post("a", 10, "accepted", 10, kOne);
    stage.ask("GET", "a", 250, "accepted", 10, kOne);
    stage.play(400, on("mon1", lost_frame, lost_frame + 1, lose));
    return kinds(stage.finish());
  };
  EXPECT_THAT(judged(240), ElementsAre("still_waiting"));
  EXPECT_THAT(judged(100), ElementsAre("lost_change"));
}

TEST(Takes, OneThatIsOnRecordAsCutIsLostHoweverOverloadedThePlant) {
  Stage stage({.strict = false});
  stage.judge().note_full_cpus({stage.due(0), stage.due(400)});
  stage.post("a", 10, "accepted", 10, kOne);
  boost::json::value reply = boost::json::parse(stage.reply("a", "accepted", 10, kOne));
  reply.at("routes").at(0).as_object()["levels"] = {{{"level", "video"}, {"frame", stage.absolute(10)}}};
  stage.record("GET", "/api/v1/salvos/a", "", 395, 200, serialize(reply));
  stage.play(400, on("mon1", 390, 391, lose));
  const Verdict verdict = stage.finish();
  ASSERT_THAT(kinds(verdict), ElementsAre("lost_change"));
  EXPECT_THAT(verdict.violations[0].what, testing::EndsWith("on record as cut"));
}

TEST(Takes, ACutThatCameAfterItsLastLookupFailsTheDrillButIsBlamedOnNoRejectedSalvoOrHistory) {
  const auto judged = [](std::int64_t looked_up) {
    Stage stage({.strict = false});
    stage.post("refused", 5, "rejected", 5, {{"mon1", "cam2", "rejected"}});
    stage.post("a", 10, "accepted", 10, kOne);
    stage.ask("GET", "a", looked_up, "accepted", 10, kOne);
    stage.record(
        "GET", std::string(kAsRun) + "a", "", 390, 200,
        fmt::format(
            R"({{"id": "a", "routes": [{{"result": "cut", "levels": [{{"level": "video", "frame": {}}}]}}]}})",
            stage.absolute(300)));
    stage.play(400, on("mon1", 300, 301, [](Shot& shot) { shot.show("cam2"); }));
    return kinds(stage.finish());
  };
  const auto blamed = testing::AnyOf("rejected_fired", "false_history");
  EXPECT_THAT(judged(250), testing::AllOf(testing::Contains("unasked"), testing::Each(testing::Not(blamed))));
  EXPECT_THAT(judged(350), testing::IsSupersetOf({"rejected_fired", "false_history"}));
}

TEST(Takes, ASalvoForTheOldSourceThatIsNotKnownToHaveCutEndsNoLookups) {
  for (const char* outcome : {"", "accepted"}) {
    Stage stage;
    stage.post("a", 10, "accepted", 10, kOne);
    stage.post("back", 11, outcome, 10, {{"mon1", "cam1"}});
    stage.play(160);
    stage.ask("GET", "a", 150, "accepted", 10, kOne);
    EXPECT_THAT(stage.judge().lookups(stage.due(160)), testing::Contains("a")) << outcome;
  }
}

}  // namespace
}  // namespace fabric::lab
