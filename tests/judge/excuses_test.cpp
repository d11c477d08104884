// A fault excuses what it can cause, for as long as it can, and nothing that merely happens at the same time.
#include "tests/judge/stage.h"

namespace fabric::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using Kind = FaultNote::Kind;

// A take for frame 130 is cancelled, fires all the same, and is put back.
std::vector<std::string> cancelled_take_fires(const std::function<void(Stage&)>& injure,
                                              std::int64_t cancelled = 110, bool strict = true,
                                              bool hitless = false) {
  Stage stage({.strict = strict, .hitless = hitless});
  injure(stage);
  stage.post("a", 10, "accepted", 130, {{"mon1", "cam2"}});
  stage.ask("DELETE", "a", cancelled, "accepted", 130, {{"mon1", "cam2", "cancelled"}});
  stage.play(350, [](Shot& shot) {
    if (shot.destination == "mon1") shot.show(shot.number >= 130 && shot.number < 170 ? "cam2" : "cam1");
  });
  return kinds(stage.finish());
}

std::vector<std::string> cancelled_take_fires(Kind kind, const std::vector<std::string>& processes) {
  return cancelled_take_fires([&](Stage& stage) { stage.fault(kind, processes, 105, 160); });
}

void step_clock(Stage& stage, const std::string& node, Nanos step) {
  stage.judge().note(
      {Kind::clock, stage.due(8), TrueTime::max(), {stage.plant().process_ids.at(node)}, {}, {}, step});
}

std::vector<std::string> spoil(Stage& stage, std::int64_t from, std::int64_t until, const Change& change) {
  stage.play(until + 10, on("mon1", from, until, change));
  return kinds(stage.finish());
}

void mute_for_clock(Shot& shot) { shot.marks[1] = Mark::clock_bound; }

TEST(Excuses, ACancelledTakeMayFireOnlyIfAFaultCanHoldUpTheCancel) {
  EXPECT_THAT(cancelled_take_fires(Kind::partition, {"out"}), IsEmpty());
  EXPECT_THAT(cancelled_take_fires(Kind::down, {"reg1"}), IsEmpty());
  EXPECT_THAT(cancelled_take_fires(Kind::down, {"red2", "blue1"}), IsEmpty());

  EXPECT_THAT(cancelled_take_fires(Kind::partition, {"in2"}), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires(Kind::down, {"red2"}), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires(Kind::essence, {}), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires([](Stage& stage) { stage.fault(Kind::partition, {"out"}, 15, 40); }),
              ElementsAre("withdrawn_fired"));
}

TEST(Excuses, ANodeThatDiesJustAfterItsCutExcusesOnlyACancelThatCameTooNear) {
  const auto dies = [](Stage& stage) { stage.fault(Kind::partition, {"out"}, 132, 160); };
  const auto denied = [&](Stage& stage) {
    stage.cancels_are_sure = true;
    dies(stage);
  };
  EXPECT_THAT(cancelled_take_fires(dies, 130), IsEmpty());

  EXPECT_THAT(cancelled_take_fires(dies, 128), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires(denied, 130), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires([](Stage&) {}, 130), ElementsAre("withdrawn_fired"));
}

TEST(Excuses, WhereTimesDoNotBindOnlyACancelThatWasSeenHeldUpAtTheCutMayBeTooLate) {
  const auto held = [](const std::string& process, std::int64_t from = 127, std::int64_t until = 135) {
    return [=](Stage& stage) {
      stage.judge().note_hold_ups(
          {{stage.plant().process_ids.at(process), {{stage.due(from), stage.due(until)}}}});
    };
  };
  EXPECT_THAT(cancelled_take_fires(held("out"), 130, false), IsEmpty());
  EXPECT_THAT(cancelled_take_fires(held("reg2"), 130, false), IsEmpty());

  EXPECT_THAT(cancelled_take_fires(held("out"), 129, false), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires(held("out"), 134, false), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires([](Stage&) {}, 130, false), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires(held("in2"), 130, false), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires(held("out", 110, 120), 130, false), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires(held("out", 131, 140), 130, false), ElementsAre("withdrawn_fired"));
}

TEST(Excuses, ARealRunThatBindsItsTimesExcusesALateCancelOnlyIfItsHostStalled) {
  const auto stalls = [](Stage& stage) {
    stage.judge().note_host_stalls({{stage.due(128), stage.due(129)}});
  };
  EXPECT_THAT(cancelled_take_fires(stalls, 130, false, true), IsEmpty());
  EXPECT_THAT(cancelled_take_fires([](Stage&) {}, 130, false, true), ElementsAre("withdrawn_fired"));
}

TEST(Excuses, LossOnTheWayOfControlExcusesOnlyACancelThatWasUnderWayAtTheCut) {
  const auto loses = [](const std::string& node) {
    return [node](Stage& stage) {
      const LinkId link = stage.plant().processes[stage.plant().process_ids.at(node)].ports[0].link;
      stage.judge().note(
          {.kind = Kind::loss, .from = stage.due(100), .until = stage.due(140), .links = {link}});
    };
  };
  EXPECT_THAT(cancelled_take_fires(loses("out"), 130), IsEmpty());
  EXPECT_THAT(cancelled_take_fires(loses("out"), 120), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(cancelled_take_fires(loses("in2"), 130), ElementsAre("withdrawn_fired"));
}

TEST(Excuses, NoFaultExcusesATakeThatAnAnswerSaidWasStopped) {
  const auto sure = [](Kind kind, const std::vector<std::string>& processes) {
    return cancelled_take_fires([&](Stage& stage) {
      stage.cancels_are_sure = true;
      stage.fault(kind, processes, 105, 160);
    });
  };
  EXPECT_THAT(sure(Kind::down, {"reg1"}), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(sure(Kind::down, {"reg1", "reg2"}), ElementsAre("withdrawn_fired"));
  EXPECT_THAT(sure(Kind::partition, {"out"}), ElementsAre("withdrawn_fired"));
}

TEST(Excuses, OnlyAFaultThatCanDelayATakeExcusesALateReplacementOrPutBack) {
  for (const std::string node : {"in1", "in2"}) {
    Stage stage;
    stage.fault(Kind::clock, {node}, 20, 260);
    stage.post("lost", 10, "accepted", 10, {{"mon2", "cam2"}});
    stage.post("later", 250, "accepted", 250, {{"mon2", "cam3"}});
    stage.fault(Kind::partition, {"out"}, 15, 40);
    stage.post("dropped", 10, "accepted", 30, {{"mon1", "cam2"}});
    stage.ask("DELETE", "dropped", 20, "accepted", 30, {{"mon1", "cam2", "cancelled"}});
    stage.play(450, [](Shot& shot) {
      if (shot.destination == "mon1") shot.show(shot.number >= 30 && shot.number < 250 ? "cam2" : "cam1");
      if (shot.destination == "mon2" && shot.number == 250) shot.show("cam3");
    });
    Verdict verdict = stage.finish();
    EXPECT_EQ(verdict.violation_counts["lost_change"] > 0, node == "in2");
    EXPECT_EQ(verdict.violation_counts["withdrawn_fired"] > 0, node == "in2");
  }
}

TEST(Excuses, APutBackMayWaitForASlowDisksLastWriteAndNoLonger) {
  for (const Nanos slower_by : {1300ms, 1100ms}) {
    Stage stage;
    stage.judge().note({.kind = Kind::disk,
                        .from = stage.due(15),
                        .until = stage.due(40),
                        .processes = stage.plant().replicas,
                        .amount = slower_by});
    stage.post("dropped", 10, "accepted", 30, {{"mon1", "cam2"}});
    stage.ask("DELETE", "dropped", 20, "accepted", 30, {{"mon1", "cam2", "cancelled"}});
    stage.play(450, [](Shot& shot) {
      if (shot.destination == "mon1") shot.show(shot.number >= 30 && shot.number < 250 ? "cam2" : "cam1");
    });
    EXPECT_EQ(stage.finish().violation_counts["withdrawn_fired"] > 0, slower_by == 1100ms);
  }
}

TEST(Excuses, ARequestExplainsNoCutThatWasOutputBeforeIt) {
  for (const Nanos written : {-4ms, 15ms}) {
    Stage stage({.strict = false});
    stage.post("a", 13, "accepted", 10, {{"mon1", "cam2"}});  // 10 ms after that frame is due
    const auto cut = [&](Shot& shot) {
      shot.show("cam2");
      shot.written_after_due = written;
    };
    EXPECT_EQ(spoil(stage, 10, 11, cut).empty(), written > 10ms);
  }
}

TEST(Excuses, AStepThatIsNeverTakenBackExcusesNothingAfterThreeSeconds) {
  for (const char* node : {"in1", "out"}) {
    for (const std::int64_t frame : {150, 170}) {
      Stage stage;
      step_clock(stage, node, 2ms);
      EXPECT_EQ(spoil(stage, frame, frame + 1, lose).empty(), frame == 150) << node;
    }
  }
}

TEST(Excuses, OneClockIsMutedOnlyByAJumpAndOnlyInTheFramesThatItParts) {
  const auto judged = [](Nanos step, std::int64_t frames) {
    Stage stage;
    step_clock(stage, "in1", step);
    return spoil(stage, 10, 10 + frames, mute_for_clock);
  };
  EXPECT_THAT(judged(15ms, 2), IsEmpty());
  EXPECT_THAT(judged(-2ms, 2), IsEmpty());
  EXPECT_THAT(judged(2ms, 2), ElementsAre("muted_one_clock"));
  EXPECT_THAT(judged(15ms, 50), ElementsAre("muted_one_clock"));
}

TEST(Excuses, AStepInASourceExcusesNoFrameThatIsWrittenLate) {
  Stage stage;
  step_clock(stage, "in1", 2ms);
  EXPECT_THAT(spoil(stage, 10, 11, [](Shot& shot) { shot.written_after_due = 15ms; }),
              ElementsAre("lost_frames"));
}

TEST(Excuses, AFrameMayBeLateByItsPayloadAloneAndOnlyIfItsSourceIsAhead) {
  // From frame 20 on the source is 20 ms ahead, and frames are written on time but for the one.
  const auto judged = [](Nanos step, std::int64_t late_frame) {
    Stage stage;
    step_clock(stage, "in1", step);
    return spoil(stage, 20, 30, [&](Shot& shot) {
      shot.clock_error.fill(-20ms);
      shot.written_after_due = shot.number == late_frame ? 6ms : -1ms;
    });
  };
  EXPECT_THAT(judged(20ms, 0), IsEmpty());
  EXPECT_THAT(judged(-20ms, 0), ElementsAre("lost_frames"));
  EXPECT_THAT(judged(30ms, 20), ElementsAre("lost_frames"));
  EXPECT_THAT(judged(30ms, 25), ElementsAre("lost_frames"));

  Stage unmoved;  // the payloads do not show the step
  step_clock(unmoved, "in1", 20ms);
  EXPECT_THAT(spoil(unmoved, 20, 21, [](Shot& shot) { shot.written_after_due = 15ms; }),
              ElementsAre("lost_frames"));
}

TEST(Excuses, AFaultElsewhereAtTheEndHidesNoLostChangeOrMissingPutBack) {
  for (const std::string node : {"in1", "in2"}) {
    Stage stage;
    stage.fault(Kind::down, {node}, 390, 500);
    stage.post("lost", 10, "accepted", 10, {{"mon2", "cam2"}});
    stage.fault(Kind::partition, {"out"}, 15, 40);
    stage.post("dropped", 10, "accepted", 30, {{"mon1", "cam2"}});
    stage.ask("DELETE", "dropped", 20, "accepted", 30, {{"mon1", "cam2", "cancelled"}});
    stage.play(400, on("mon1", 30, 31, [](Shot& shot) { shot.show("cam2"); }));
    Verdict verdict = stage.finish();
    EXPECT_EQ(verdict.violation_counts["lost_change"] > 0, node == "in2");
    EXPECT_EQ(verdict.violation_counts["withdrawn_fired"] > 0, node == "in2");
  }
}

TEST(Excuses, ASourceThatWasBackTwoSecondsBeforeTheEndHidesNoLostChange) {
  Stage stage;
  stage.fault(Kind::down, {"in1"}, 280, 290);
  stage.post("lost", 10, "accepted", 10, {{"mon2", "cam2"}});
  stage.play(400);
  EXPECT_THAT(kinds(stage.finish()), ElementsAre("lost_change"));
}

TEST(Excuses, AStallExcusesOnlyTheFramesThatWereOnTheirWay) {
  for (const std::int64_t frame : {19, 20, 33, 34}) {
    Stage stage({.hitless = true});
    stage.fault(Kind::down, {"red1"}, 5, 200);
    stage.judge().note_host_stalls({{stage.due(20), stage.due(30) + 1ms}});
    EXPECT_EQ(spoil(stage, frame, frame + 1, lose).empty(), frame == 20 || frame == 33) << frame;
  }
}

TEST(Excuses, StallsLeaveFramesUnprovenAndDoNotExcuseMostOfThem) {
  for (const std::int64_t lost_of_four : {1, 3}) {
    Stage stage({.hitless = true});
    stage.fault(Kind::down, {"red1"}, 0, 1'000);
    stage.judge().note_host_stalls({{stage.due(0), stage.due(1'000)}});
    stage.play(400, [&](Shot& shot) {
      if (shot.number % 4 >= 4 - lost_of_four) lose(shot);
    });
    const Verdict verdict = stage.finish();
    EXPECT_EQ(verdict.unproven_frames, 300 * lost_of_four);
    EXPECT_EQ(kinds(verdict),
              lost_of_four == 1 ? std::vector<std::string>{} : std::vector<std::string>{"unchecked"});
  }
}

TEST(Excuses, TheFiguresButForStallsSpareOnlyWhatAStallOverlapped) {
  Stage stage({.strict = false});
  stage.judge().note_host_stalls({{stage.due(20) - 10ms, stage.due(20)}});
  stage.post("spoiled", 20, "accepted", 30, {{"mon2", "cam2"}});
  stage.post("slow", 60, "accepted", 70, {{"mon2", "cam3"}});
  stage.play(100, [](Shot& shot) {
    if (shot.destination == "mon1" && (shot.number == 20 || shot.number == 50)) lose(shot);
    if (shot.destination == "mon2" && shot.number >= 30) shot.show(shot.number < 70 ? "cam2" : "cam3");
  });
  Verdict verdict = stage.finish();
  EXPECT_EQ(verdict.clean, 298U);
  EXPECT_EQ(verdict.spared.clean, 299U);
  EXPECT_EQ(verdict.spared.unexcused, 1U);
  EXPECT_THAT(verdict.spared.take_ms["single"], ElementsAre(0, 250));
}

TEST(Excuses, FramesAfterTheMeasuredTimeAreJudgedButNotCounted) {
  Stage stage;
  stage.play(100, on("mon1", 5, 100, lose));
  stage.judge().end(stage.due(10) - 1ms);
  const Verdict verdict = stage.judge().finish(stage.due(100));
  EXPECT_EQ(verdict.frames, 30U);
  EXPECT_EQ(verdict.unexcused, 5U);
  EXPECT_THAT(verdict.violations.at(0).what, testing::StartsWith("95 frames"));
}

// The queue outlasts the time that a node has for starting, and ends at frame 600.
bool excused_after_a_start_behind(std::size_t queues, std::int64_t frame, const Change& change) {
  Stage stage;
  stage.fault(Kind::down, {"in1"}, 2, 5);
  FaultNote queue{.kind = Kind::delay, .from = stage.due(0), .until = stage.due(600), .amount = 38ms};
  const auto& ports = stage.plant().processes[stage.plant().process_ids.at("in1")].ports;
  for (const Port& port : std::span(ports).first(queues)) queue.links.push_back(port.link);
  stage.judge().note(queue);
  return spoil(stage, frame, frame + 1, change).empty();
}

TEST(Excuses, ASourceThatStartsWithNoSoundLinkMayLoseFramesButNotCaptureEarly) {
  EXPECT_TRUE(excused_after_a_start_behind(2, 650, lose));
  EXPECT_FALSE(excused_after_a_start_behind(1, 650, lose));
  EXPECT_FALSE(excused_after_a_start_behind(2, 710, lose));
  for (const std::size_t queues : {1, 2})
    EXPECT_FALSE(excused_after_a_start_behind(queues, 20, [](Shot& shot) { shot.clock_error.fill(-15ms); }));
}

TEST(Excuses, ASourceThatStartsWhileAnotherNodeIsBehindAQueueMayLoseNoFrame) {
  Stage stage;
  stage.fault(Kind::down, {"in1"}, 2, 5);
  FaultNote queue{.kind = Kind::delay, .from = stage.due(0), .until = stage.due(600), .amount = 38ms};
  for (const Port& port : stage.plant().processes[stage.plant().process_ids.at("in2")].ports)
    queue.links.push_back(port.link);
  stage.judge().note(queue);
  EXPECT_THAT(spoil(stage, 550, 590, lose), testing::Not(IsEmpty()));
}

TEST(Excuses, ADelayThatTheLinkOffsetBearsExcusesNoCutToBlack) {
  Stage stage;
  FaultNote queue{.kind = Kind::delay, .from = stage.due(0), .until = stage.due(100), .amount = 1ms};
  for (const Port& port : stage.plant().processes[stage.plant().process_ids.at("out")].ports)
    queue.links.push_back(port.link);
  stage.judge().note(queue);
  stage.post("a", 10, "accepted", 20, {{"mon1", "cam2"}});
  stage.play(40, on("mon1", 20, 21, [](Shot& shot) {
               shot.show("cam2");
               lose(shot);
             }));
  EXPECT_THAT(kinds(stage.finish()), ElementsAre("lost_frames"));
}

// It is cut off for 12 s, so after a leap of a minute it has written nothing ahead.
TEST(Excuses, ANodeThatLeaptWhileCutOffWaitsOutOnlyFramesThatItWrote) {
  for (const Nanos leap : {8s, 60s}) {
    Stage stage;
    step_clock(stage, "out", leap);
    FaultNote cut{.kind = Kind::cut, .from = stage.due(5), .until = stage.due(605)};
    for (const Port& port : stage.plant().processes[stage.plant().process_ids.at("out")].ports)
      cut.links.push_back(port.link);
    stage.judge().note(cut);
    EXPECT_EQ(spoil(stage, 800, 900, lose).empty(), leap == 8s);
  }
}

TEST(Excuses, AFullDiskHoldsUpARestartedNodeOnlyIfAReplicaRestartedByThen) {
  for (const std::int64_t restart : {5, 590}) {
    Stage stage;
    stage.fault(Kind::down, {"out"}, 5, 15);
    stage.fault(Kind::disk, {"reg3"}, 4, 600);
    stage.fault(Kind::down, {"reg1"}, restart, restart + 5);
    EXPECT_EQ(spoil(stage, 5, 580, lose).empty(), restart == 5);
  }
}

TEST(Excuses, ASlowDiskHoldsUpARestartedNodeOnlyIfMostReplicasRestarted) {
  const auto judged = [](const std::vector<std::string>& restarted, std::int64_t until) {
    Stage stage;
    stage.fault(Kind::down, {"out"}, 5, 15);
    stage.judge().note({.kind = Kind::disk,
                        .from = stage.due(4),
                        .until = stage.due(200),
                        .processes = {stage.plant().process_ids.at("reg3")},
                        .amount = 4s});
    stage.fault(Kind::down, restarted, 5, 10);
    return spoil(stage, 5, until, lose);
  };
  EXPECT_THAT(judged({"reg1", "reg2"}, 580), IsEmpty());
  EXPECT_THAT(judged({"reg1", "reg2"}, 620), Not(IsEmpty()));
  EXPECT_THAT(judged({"reg1"}, 300), Not(IsEmpty()));
}

TEST(Excuses, AnAddedDestinationMustGoOnOnceItPlaysAndARemovedOneToTheEnd) {
  const auto judged = [](Stay stay, std::int64_t from, std::int64_t until, const Change& change) {
    Stage stage({.strict = true, .destination_stays = {{0, stay}}});
    return spoil(stage, from, until, change);
  };
  EXPECT_THAT(judged({.added = 0s}, 0, 240, lose), IsEmpty());
  EXPECT_THAT(judged({.added = 0s}, 0, 260, lose), ElementsAre("muted"));
  EXPECT_THAT(judged({.added = 0s}, 50, 240, lose), ElementsAre("muted"));
  EXPECT_THAT(judged({.removed = 1s}, 50, 60, lose), IsEmpty());
  EXPECT_THAT(judged({.removed = 1s}, 47, 60, lose), ElementsAre("muted"));
  EXPECT_THAT(judged({.added = 0s}, 0, 20, [](Shot& shot) { shot.clock_error[1] = 1ms; }),
              ElementsAre("misaligned"));
}

TEST(Excuses, AStalledHostExcusesNeitherMisalignmentNorALastingMute) {
  const auto judged = [](std::int64_t frames, const Change& change) {
    Stage stage({.hitless = true});
    stage.fault(Kind::down, {"red1"}, 5, 200);
    stage.judge().note_host_stalls({{stage.due(5), stage.due(200)}});
    return spoil(stage, 10, 10 + frames, change);
  };
  EXPECT_THAT(judged(50, lose), IsEmpty());
  EXPECT_THAT(judged(150, lose), ElementsAre("lost_frames"));
  EXPECT_THAT(judged(1, [](Shot& shot) { shot.clock_error[1] = 1ms; }), ElementsAre("misaligned"));
}

TEST(Excuses, AListThatComesAfterTheWatchIsStillReadAndHidesNoEarlierOne) {
  Stage stage({.strict = false});
  stage.play(300);
  stage.status(290, "pending", "cam1");
  stage.status(400, "", "cam1");
  EXPECT_THAT(kinds(stage.finish()), ElementsAre("not_live", "unlisted"));
}

// mon3 takes its picture from in1 and its sound from in2.
TEST(Excuses, ADelayExcusesAClockMuteOnlyOnALinkThatTheProofRestsOnAndOnlyForAWhile) {
  const auto excused = [](const std::string& process, std::int64_t frame) {
    Stage stage;
    const LinkId link = stage.plant().processes[stage.plant().process_ids.at(process)].ports[0].link;
    stage.judge().note({.kind = Kind::delay,
                        .from = stage.due(5),
                        .until = stage.due(20),
                        .links = {link},
                        .amount = 100us});
    stage.play(frame + 10, on("mon3", frame, frame + 1, mute_for_clock));
    return kinds(stage.finish()).empty();
  };
  EXPECT_TRUE(excused("in2", 10));
  EXPECT_TRUE(excused("in2", 160));
  EXPECT_FALSE(excused("in2", 180));
  EXPECT_FALSE(excused("red2", 10));
}

TEST(Excuses, AStepExcusesNoClockMuteOnRoutesThatDoNotUseThatClock) {
  for (const std::string process : {"in2", "red1", "red2"}) {
    Stage stage;
    step_clock(stage, process, 30us);
    stage.play(30, on("mon3", 10, 20, mute_for_clock));
    EXPECT_EQ(kinds(stage.finish()).empty(), process == "in2") << process;
  }
}

TEST(Excuses, NoFaultExcusesALastingClockMuteWhileOnePlaneIsSound) {
  for (const bool both : {false, true}) {
    Stage stage;
    const auto& ports = stage.plant().processes[stage.plant().process_ids.at("in2")].ports;
    stage.judge().note({.kind = Kind::delay,
                        .from = stage.due(5),
                        .links = {ports[0].link, ports[both ? 1 : 0].link},
                        .amount = 100us});
    stage.play(30, on("mon3", 10, 12, mute_for_clock));
    EXPECT_EQ(kinds(stage.finish()).empty(), both);
  }
}

TEST(Excuses, AnotherNodesOutageDoesNotProlongARestart) {
  for (const std::string other : {"reg1", "in2"}) {
    Stage stage;
    stage.fault(Kind::down, {"out"}, 5, 15);
    stage.fault(Kind::down, {other}, 10, 400);
    EXPECT_EQ(spoil(stage, 300, 310, lose).empty(), other == "reg1");
  }
}

TEST(Excuses, ALopsidedLinkExcusesOnlyClockMutesOfRoutesThatRestOnIt) {
  const auto excused = [](const std::string& process, Nanos delay, const Change& change) {
    Stage stage({.strict = true}, "50", [&](Plant& plant) {
      Link& link = plant.links[plant.processes[plant.process_ids.at(process)].ports[0].link];
      link.injected.a_to_b.delay = link.a_to_b.steady = delay;
    });
    stage.play(30, on("mon3", 10, 20, change));
    return kinds(stage.finish()).empty();
  };
  EXPECT_TRUE(excused("in2", 100us, mute_for_clock));
  EXPECT_FALSE(excused("in2", 1us, mute_for_clock));
  EXPECT_FALSE(excused("in2", 5us, mute_for_clock));
  EXPECT_FALSE(excused("red2", 100us, mute_for_clock));
  EXPECT_FALSE(excused("in2", 100us, lose));
}

TEST(Excuses, ATakeThatHasCutMayBeWithdrawnOnlyIfAFaultHeldUpItsReport) {
  for (const auto& [cut_off, healed] : {std::pair{25, 160}, {60, 160}, {25, 30}}) {
    Stage stage;
    stage.fault(Kind::partition, {"out"}, cut_off, healed);
    stage.post("a", 10, "accepted", 20, {{"mon1", "cam2"}});
    stage.ask("DELETE", "a", 110, "accepted", 20, {{"mon1", "cam2", "cancelled"}});
    stage.play(350, on("mon1", 20, 350, [](Shot& shot) { shot.show(shot.number < 170 ? "cam2" : "cam1"); }));
    EXPECT_EQ(kinds(stage.finish()).empty(), cut_off == 25 && healed == 160) << healed;
  }
}

}  // namespace
}  // namespace fabric::lab
