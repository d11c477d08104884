// The as-run log of a whole plant, through restarts, lost disks and outages.
#include "control/codec.h"
#include "registry/as_run/outages.h"
#include "tests/registry/as_run/kept_log.h"

namespace fabric::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::Not;

TEST_F(KeptLog, SaysWhatAnOutputStartedOnAndThatNothingCameBefore) {
  for (const char* replica : kReplicas) {
    EXPECT_THAT(lines("all=true", replica), Contains("started cam1"));
    EXPECT_THAT(lines("all=true", replica), Not(Contains("horizon")));
    EXPECT_THAT(lines("since=1600000000", replica), ElementsAre("horizon"));
  }
}

TEST_F(KeptLog, OutlastsTheHistoryAndARestartOfEveryReplica) {
  take("old", "cam2");
  push_out_of_history("old");
  EXPECT_THAT(all(), ElementsAre("old cut cam2"));
  for (const char* replica : kReplicas) kill(replica);
  wait(10s);
  for (const char* replica : kReplicas) start(replica);
  wait(10s);
  take("new", "cam3");
  for (const char* replica : kReplicas)
    EXPECT_THAT(all(replica), ElementsAre("old cut cam2", "missing", "new cut cam3"));
}

TEST_F(KeptLog, AReplicaThatWasAwayOrLostItsDiskSaysSoUntilItHasFilledItsGap) {
  for (const bool empty : {false, true}) {
    const std::string id = empty ? "second" : "first";
    kill("reg3");
    if (empty) lose_disk("reg3");
    wait(1s);
    lose_signal(500ms);
    take(id, "cam2");
    take(id + "-back", "cam1");
    push_out_of_history(id + "-back");
    const Lines whole = all();
    ASSERT_THAT(whole, IsSupersetOf(Lines{"marked cam1", "clear cam1", id + " cut cam2"}));
    start("reg3");
    for (int look = 0; look < 60; ++look) {
      wait(200ms);
      const Lines so_far = all("reg3");
      if (so_far != whole) {
        EXPECT_THAT(so_far, Contains(testing::AnyOf("missing", "horizon")));
      }
    }
    EXPECT_EQ(all("reg3"), whole);
    EXPECT_EQ(get("/api/v1/as-run?all=true&since=" + began_, "reg3"),
              get("/api/v1/as-run?all=true&since=" + began_));
  }
}

// Its line is of a time for which the replica had already vouched.
TEST_F(KeptLog, AReplicaFetchesATakeThatWasConfirmedOnlyWhileItWasAway) {
  const std::int64_t frame = get("/api/v1/plant").at("frame").as_int64() + 50;
  request("reg1", "POST", "/api/v1/salvos",
          fmt::format(
              R"({{"id": "unheard", "frame": {}, "routes": [{{"destination": "pgm", "source": "cam2"}}]}})",
              frame));
  wait(300ms);
  cut_off("out", 12s);
  wait(10s);
  kill("reg3");
  wait(5s);
  push_out_of_history("unheard");
  start("reg3");
  wait(15s);
  EXPECT_THAT(lines("since=" + began_, "reg3"), ElementsAre("unheard cut cam2"));
}

TEST_F(KeptLog, HasTheFirstAndLastFrameOfAMarkedRun) {
  lose_signal(1s);
  const json::value log = get("/api/v1/as-run?all=true&since=" + began_);
  ASSERT_THAT(all(), ElementsAre("marked cam1", "clear cam1"));
  const std::int64_t frames = log.at(0).at("frame").as_int64() - log.at(1).at("frame").as_int64();
  EXPECT_NEAR(frames, 50, 2);
  EXPECT_EQ(log.at(0).at("reason").as_string(), fmt::format("after {} marked frames", frames));
  EXPECT_THAT(lines("since=" + began_), IsEmpty());
}

TEST_F(KeptLog, IsNotClearWhileARunGoesOnUnreported) {
  begin_loss("cam1", 0, 300ms);
  wait(650ms);
  cut_off("out", 1500ms);
  lose_signal(1500ms);
  EXPECT_THAT(all(), ElementsAre("marked cam1", "clear cam1"));
}

TEST_F(KeptLog, HasTheRunsOfALongCut) {
  cut_off("out", 30s);
  wait(1s);
  lose_signal(1s);
  wait(12s);
  lose_signal(1s);
  wait(20s);
  EXPECT_THAT(all(),
              ElementsAre("unheard", "marked cam1", "clear cam1", "marked cam1", "clear cam1", "heard cam1"));
}

TEST_F(KeptLog, APeriodThatBeginsInAnOutageHasItsFirstLine) {
  begin_loss("cam1", 0, 10s);
  wait(2s);
  const std::string since = now();
  wait(2s);
  ASSERT_THAT(all(), Contains("marked cam1"));
  EXPECT_THAT(lines("all=true&since=" + since), Contains("marked cam1"));
}

TEST_F(KeptLog, SoHasOneThatBeginsMinutesIntoIt) {
  begin_loss("cam1", 0, 220s);
  std::vector<std::pair<std::string, Lines>> periods;
  wait(130s);
  periods.push_back({now(), {"marked cam1", "unheard", "clear cam1", "heard cam1"}});
  wait(1s);
  cut_off("out", 170s);
  wait(80s);
  periods.push_back({now(), periods.back().second});
  wait(85s);
  periods.push_back({now(), {"unheard", "heard cam1"}});
  wait(10s);
  periods.push_back({now(), {}});
  kill("reg3");
  lose_disk("reg3");
  start("reg3");
  wait(15s);
  EXPECT_EQ(get("/api/v1/as-run?all=true&since=" + periods[0].first),
            get("/api/v1/as-run?all=true&since=" + began_));
  for (const auto& [since, expected] : periods) {
    for (const char* replica : kReplicas) {
      EXPECT_EQ(lines("all=true&since=" + since, replica), expected);
      EXPECT_EQ(lines("all=true&destination=pgm&since=" + since, replica), expected);
    }
  }
}

TEST_F(KeptLog, AnOutageThatEndedWithItsRouteIsInNoLaterPeriod) {
  begin_loss("cam1", 0, 20s);
  wait(2s);
  request("reg1", "POST", "/api/v1/salvos",
          R"({"id": "off", "routes": [{"destination": "pgm", "source": null}]})");
  wait(2s);
  ASSERT_THAT(all(), ElementsAre("marked cam1", "clear", "off cut"));
  EXPECT_THAT(lines("all=true&since=" + now()), IsEmpty());
}

TEST_F(KeptLog, HasTheStartAndEndOfALostPictureWithinLostSound) {
  take("on", "talk", "both");
  wait(1s);
  const std::string since = now();
  begin_loss("talk", 1, 6s);
  wait(2s);
  begin_loss("talk", 0, 1s);
  wait(6s);
  const json::array log = get("/api/v1/as-run?all=true&since=" + since).as_array();
  Lines said;
  for (const json::value& line : log)
    said.insert(said.begin(), fmt::format("{} {}", line.at("level").as_string().c_str(),
                                          line.at("result").as_string().c_str()));
  ASSERT_THAT(said, ElementsAre("audio marked", "video marked", "audio marked", "audio clear"));
  EXPECT_NEAR(log[1].at("frame").as_int64() - log[2].at("frame").as_int64(), 50, 2);
}

// No salvo is on record, so its history is as empty as that of a new plant.
TEST_F(KeptLog, AReplicaThatJoinsWithAnEmptyDiskDoesNotTakeThePlantForNew) {
  lose_signal(500ms);
  const Lines whole = lines("all=true");
  ASSERT_THAT(whole, Not(Contains("horizon")));
  kill("reg3");
  lose_disk("reg3");
  wait(10s);
  start("reg3");
  for (int look = 0; look < 1'000; ++look) {
    wait(10ms);
    if (request("reg3", "GET", "/api/v1/as-run").status != 200) continue;
    if (const Lines so_far = lines("all=true", "reg3"); so_far != whole) {
      ASSERT_THAT(so_far, Contains(testing::AnyOf("missing", "horizon")));
    }
  }
  EXPECT_EQ(lines("all=true", "reg3"), whole);
}

class NewPlantsLog : public KeptLog {
 protected:
  void SetUp() override {
    for (ProcessId id = 0; id < three_replicas().processes.size(); ++id) world_.start(id);
    wait(1500ms);
  }
};

// No replica is in service to hear of the output's stop, and its node forgets that it ever played.
TEST_F(NewPlantsLog, HasAHorizonIfTheQuorumIsLostBeforeItsFirstWatchSettles) {
  for (const char* process : {"reg2", "reg3", "out"}) kill(process);
  wait(10s);
  for (const char* process : {"reg2", "reg3", "out"}) start(process);
  wait(15s);
  for (const char* replica : kReplicas) EXPECT_THAT(lines("all=true", replica), Contains("horizon"));
}

TEST_F(KeptLog, HasAHorizonOnceEveryDiskIsLostUnderNodesThatPlayOn) {
  take("lost", "cam2");
  for (const char* replica : kReplicas) {
    kill(replica);
    lose_disk(replica);
  }
  for (const char* replica : kReplicas) start(replica);
  wait(15s);
  for (const char* replica : kReplicas) EXPECT_THAT(lines("all=true", replica), Contains("horizon"));
}

TEST_F(KeptLog, HasANodeThatDiesAndWhatItComesBackOn) {
  take("on", "cam2");
  kill("out");
  wait(3s);
  EXPECT_THAT(all(), ElementsAre("on cut cam2", "unheard"));
  start("out");
  wait(6s);
  EXPECT_THAT(all(), Contains("started cam2"));
  EXPECT_THAT(all().back(), testing::AnyOf("started cam2", "clear cam2"));
}

TEST_F(KeptLog, HasARestartThatIsTooQuickForSilenceToShow) {
  kill("out");
  start("out");
  wait(6s);
  EXPECT_EQ(all().front(), "unheard");
  EXPECT_THAT(all(), Contains("started cam1"));
}

// A node's first report may fall between its routes and its first frame.
TEST(Outages, AnOutputIsNotHeardBeforeItHasStarted) {
  const Plant& plant = three_replicas();
  const ProcessId node = plant.process_ids.at("out");
  for (const bool yet_to_start : {false, true}) {
    registry::Evidence evidence(plant, 1, LocalTime{1h});
    pb::Report report;
    report.mutable_sent()->set_run(2);
    evidence.clock().issue(*report.mutable_echo());
    report.set_told_through(epoch_ns(PlantTime{1'700'000'000s}));
    append_flows(*report.add_observations()->mutable_active(), Flows{plant.sources[0].flows[0]});
    if (yet_to_start) report.add_starts();
    pb::Grant grant;
    ASSERT_TRUE(evidence.hear(node, report, grant));
    const registry::State state;
    as_run::Items items;
    as_run::Accounts heard;
    as_run::Outages(plant, evidence, state, items, heard).on_report(node, report);
    EXPECT_EQ(items.empty(), yet_to_start);
  }
}

TEST_F(KeptLog, SaysWhenANodeWasCutOffAndWhatItThenPlayed) {
  cut_off("out", 8s);
  cut_off("aux", 8s);  // which plays nothing
  wait(12s);
  EXPECT_THAT(all(), ElementsAre("unheard", "heard cam1"));
}

TEST_F(KeptLog, ANodeWhoseClockAloneStepsIsNotUnheard) {
  wait(10s);
  for (const Nanos step : {-9s, 9s}) {
    world_.inject(
        {.kind = FaultKind::clock_step, .start = world_.now(), .targets = {id_of("out")}, .amount = step});
    wait(30s);
    EXPECT_THAT(all(), Not(Contains(testing::AnyOf("unheard", "heard"))));
  }
}

TEST_F(KeptLog, AFullDiskHoldsUpNoTakeAndLosesNoLine) {
  for (const char* replica : kReplicas) disk(replica).set_full(true);
  take("meanwhile", "cam1", "mon");
  lose_signal(200ms);
  wait(10s);
  const Lines whole = all();
  EXPECT_THAT(whole, IsSupersetOf({"meanwhile cut cam1", "marked cam1"}));
  EXPECT_THAT(request("reg1", "GET", "/metrics").body, testing::ContainsRegex("as_run_failing[^\n]*\\} 1"));
  for (const char* replica : kReplicas) disk(replica).set_full(false);
  wait(7s);
  for (const char* replica : kReplicas) kill(replica);
  for (const char* replica : kReplicas) start(replica);
  wait(5s);
  EXPECT_THAT(all(), IsSupersetOf(whole));
}

TEST_F(KeptLog, WhatCannotWaitForAFullDiskBecomesAGapUntilThereIsRoom) {
  disk("reg3").set_full(true);
  for (const char* id : {"first", "second"}) {
    take(id, "cam2");
    push_out_of_history(id);
  }
  wait(6s);
  EXPECT_THAT(all("reg3"), Contains("missing"));
  EXPECT_THAT(all("reg3"), Not(Contains("first cut cam2")));
  disk("reg3").set_full(false);
  wait(20s);
  EXPECT_THAT(all("reg3"), ElementsAre("first cut cam2", "second cut cam2"));
}

TEST_F(KeptLog, WhatHasExpiredIsPastTheHorizonAndIsNotFetchedAgain) {
  take("expired", "cam2");
  kill("reg1");
  retention_ = 20s;
  start("reg1");
  wait(25s);
  take("kept", "cam3");
  EXPECT_THAT(all(), ElementsAre("horizon", "kept cut cam3"));
  EXPECT_THAT(all("reg2"), ElementsAre("expired cut cam2", "kept cut cam3"));

  kill("reg1");
  retention_.reset();  // which leaves it as it was
  start("reg1");
  wait(35s);
  EXPECT_THAT(lines("all=true"), ElementsAre("horizon"));
  EXPECT_EQ(request("reg1", "GET", "/api/v1/as-run").headers.at("fabric-gaps"), "1");
}

TEST_F(KeptLog, ACueThatFailedIsFoundAtTheTimeThatItBears) {
  begin_loss("cam2", 0, 20s);
  request(
      "reg1", "POST", "/api/v1/salvos",
      fmt::format(R"({{"id": "cue", "frame": {}, "routes": [{{"destination": "pgm", "source": "cam2"}}]}})",
                  get("/api/v1/plant").at("frame").as_int64() + 50));
  wait(15s);
  ASSERT_THAT(all(), ElementsAre("cue failed cam2"));
  const std::string time = get("/api/v1/as-run").at(0).at("time").as_string().c_str();
  EXPECT_THAT(lines("since=" + time), ElementsAre("cue failed cam2"));
}

TEST_F(KeptLog, PagesJoinUpWithNothingLostOrRepeated) {
  for (int salvo = 0; salvo < 9; ++salvo) {
    request(
        "reg1", "POST", "/api/v1/salvos",
        fmt::format(
            R"({{"routes": [{{"destination": "pgm", "source": "cam{0}"}}, {{"destination": "mon", "source": "cam{0}"}}], "id": "s{1}"}})",
            1 + salvo % 3, salvo));
    wait(400ms);
  }
  const json::value whole = get("/api/v1/as-run?since=" + began_);
  ASSERT_EQ(whole.as_array().size(), 18U);
  json::array joined;
  for (std::string until = now(); !until.empty();) {
    const json::value page =
        get(fmt::format("/api/v1/as-run?limit=3&since={}&until={}", began_, std::exchange(until, {})));
    ASSERT_LE(page.as_array().size(), 5U);
    for (const json::value& line : page.as_array())
      line.at("result") == "more" ? void(until = line.at("time").as_string()) : joined.push_back(line);
  }
  EXPECT_EQ(json::serialize(joined), json::serialize(whole));
}

TEST_F(KeptLog, AFileThatIsSetAsideTakesNoLinesWithIt) {
  begin_loss("cam1", 0, 200ms);
  wait(500ms);
  take("late", "cam2");
  wait(1500ms);
  const Lines whole = all();
  ASSERT_THAT(whole, IsSupersetOf({"marked cam1", "late cut cam2"}));
  disk("reg3") = {};
  for (int look = 0; look < 100; ++look, wait(100ms))
    EXPECT_THAT(all("reg3"), testing::AnyOf(whole, Contains(testing::AnyOf("missing", "horizon"))));
  EXPECT_EQ(all("reg3"), whole);
}

TEST_F(KeptLog, AReplicaWhoseDiskStallsVouchesForNothingThatItHasNotApplied) {
  const char* slow = get("/api/v1/admin/log").at("leader") == "reg3" ? "reg2" : "reg3";
  world_.inject({.kind = FaultKind::disk_slow,
                 .start = world_.now(),
                 .end = world_.now() + 2s,
                 .targets = {id_of(slow)},
                 .amount = 60s});
  // The leader sends no more once 4 MiB are unacknowledged.
  const std::vector<std::string> routes(10'000, fmt::format(R"({{"destination": "{:0100}"}})", 0));
  for (int salvo = 0; salvo < 6; ++salvo)
    request("reg1", "POST", "/api/v1/salvos",
            fmt::format(R"({{"id": "s{}", "routes": [{}]}})", salvo, fmt::join(routes, ",")));
  take("unsent", "cam2");
  wait(6s);
  kill(slow);
  push_out_of_history("unsent");
  take("later", "cam2");
  push_out_of_history("later");
  start(slow);
  wait(15s);
  EXPECT_THAT(all(slow), ElementsAre("unsent cut cam2", "later cut cam2"));
}

TEST_F(KeptLog, ACueThatWasCancelledWhileAReplicaWasAwayIsCopiedToIt) {
  kill("reg3");
  request(
      "reg1", "POST", "/api/v1/salvos",
      fmt::format(R"({{"id": "cue", "frame": {}, "routes": [{{"destination": "pgm", "source": "cam2"}}]}})",
                  get("/api/v1/plant").at("frame").as_int64() + 3000));
  ASSERT_EQ(request("reg1", "DELETE", "/api/v1/salvos/cue").status, 200);
  for (const char* id : {"first", "second"}) {
    take(id, "cam2");
    push_out_of_history(id);
  }
  start("reg3");
  wait(30s);
  ASSERT_THAT(all(), Contains("cue cancelled cam2"));
  EXPECT_EQ(all("reg3"), all());
}

TEST_F(KeptLog, HasAHorizonOnceNodesThatWereOutOfReachShowThatEveryDiskWasLost) {
  take("lost", "cam2");
  for (const char* node : {"in", "out", "aux"}) cut_off(node, 10s);
  for (const char* replica : kReplicas) {
    kill(replica);
    lose_disk(replica);
  }
  for (const char* replica : kReplicas) start(replica);
  wait(15s);
  for (const char* replica : kReplicas) EXPECT_THAT(lines("all=false", replica), Contains("horizon"));
}

TEST_F(KeptLog, AReplayThatCannotWaitForTheDiskDisownsNothing) {
  take("old", "cam2");
  wait(5s);
  const std::string period = fmt::format("since={}&until={}", began_, now());
  wait(5s);
  for (const char* replica : kReplicas) {
    kill(replica);
    disk(replica).set_full(true);
    start(replica);
  }
  wait(5s);
  const std::vector<std::string_view> routes(10'000, R"({"destination": "x"})");
  for (int salvo = 0; salvo < 51; ++salvo)
    request("reg1", "POST", "/api/v1/salvos",
            fmt::format(R"({{"id": "s{}", "routes": [{}]}})", salvo, fmt::join(routes, ",")));
  wait(10s);
  for (const char* replica : kReplicas) disk(replica).set_full(false);
  wait(10s);
  ASSERT_THAT(all(), Contains("missing"));
  EXPECT_THAT(lines(period), ElementsAre("old cut cam2"));
}

TEST_F(KeptLog, AQuickRestartOnALogThatHasGoneBackLeavesAGap) {
  kill("reg3");
  take("lost", "cam2");
  for (const char* replica : {"reg1", "reg2"}) {
    kill(replica);
    lose_disk(replica);
  }
  for (const char* replica : kReplicas) start(replica);
  wait(10s);
  EXPECT_THAT(all("reg3"), Contains("missing"));
}

TEST_F(KeptLog, AQuickRestartOfEveryReplicaLeavesNoGap) {
  take("before", "cam1");
  for (const char* replica : kReplicas) kill(replica);
  begin_loss("cam1", 0, 200ms);
  wait(300ms);
  for (const char* replica : kReplicas) start(replica);
  wait(10s);
  for (const char* replica : kReplicas)
    EXPECT_THAT(all(replica), ElementsAre("before cut cam1", "marked cam1", "clear cam1"));
}

TEST_F(KeptLog, HasAShortPowerCutToANodeAndTwoReplicas) {
  for (Nanos off = 2400ms; off < 4s; off += 200ms) {
    const std::string since = now();
    wait(500ms);  // the line bears the time of the node's last report
    for (const char* process : {"out", "reg1", "reg2"}) kill(process);
    wait(off);
    for (const char* process : {"out", "reg1", "reg2"}) start(process);
    wait(10s);
    for (const char* replica : kReplicas)
      EXPECT_THAT(lines("all=true&since=" + since, replica), Contains("unheard"));
  }
}

TEST_F(KeptLog, AReplicaThatStartsEntersNoDeadNodeAgain) {
  kill("out");
  wait(8s);
  kill("reg3");
  start("reg3");
  wait(10s);
  ASSERT_THAT(all(), ElementsAre("unheard"));
  EXPECT_THAT(all("reg3"), ElementsAre("unheard"));
}

TEST_F(KeptLog, ADamagedBlockIsFetchedAgain) {
  wait(5s);
  disk("reg3").write({{as_run::Block{std::stoll(began_) + 1, {}, "not a block"}}}, disk("reg3").ledger(), 0);
  EXPECT_THAT(all("reg3"), Contains("missing"));
  wait(25s);
  EXPECT_THAT(all("reg3"), Not(Contains("missing")));
}

TEST_F(KeptLog, ARestoreLeavesNoGap) {
  const std::string backup = request("reg1", "GET", "/api/v1/admin/backup").body;
  ASSERT_EQ(request("reg1", "POST", "/api/v1/admin/restore?confirm=0", backup).status, 201);
  wait(20s);
  for (const char* replica : kReplicas) EXPECT_THAT(all(replica), Not(Contains("missing")));
}

}  // namespace
}  // namespace fabric::lab
