// The as-run log of a whole plant, through restarts, lost disks and outages.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "lab/sim/simulation.h"
#include "plant/load.h"
#include "tests/known_issue.h"

namespace fabric::lab {
namespace {

namespace json = boost::json;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::Not;

const Plant& three_replicas() {
  static const Plant plant = parse_plant(R"(
    name = "logged"
    house_rate = 50
    formats.small = { width = 32, height = 18 }
    registry = [{ name = "reg{1..3}" }]
    router = [{ name = "hub" }]
    node = [{ name = ["in", "out", "aux"] }]
    link = [{ a = "reg{1..3}", b = "hub", media = false }, { a = "hub", b = ["in", "out", "aux"], plane = "red" }]
    formats.mono = { channels = 1, packet_time = "4ms" }
    source = [{ name = "cam{1..3}", node = "in", video = "small" },
              { name = "talk", node = "in", video = "small", audio = "mono" }]
    destination = [{ name = "pgm", node = "out", video = "small", link_offset = "40ms", plane = "red", route = "cam1" },
                   { name = "mon", node = "aux", video = "small", link_offset = "40ms", plane = "red" },
                   { name = "both", node = "aux", video = "small", audio = "mono", link_offset = "40ms", plane = "red" }])");
  return plant;
}

class KeptLog : public testing::Test {
 protected:
  using Lines = std::vector<std::string>;
  static constexpr const char* kReplicas[] = {"reg1", "reg2", "reg3"};

  void SetUp() override {
    for (ProcessId id = 0; id < three_replicas().processes.size(); ++id) world_.start(id);
    wait(8s);
    began_ = now();
    wait(1s);
  }

  void wait(Nanos time) { world_.run_until(world_.now() + time); }
  static ProcessId id_of(const char* name) { return three_replicas().process_ids.at(name); }
  void kill(const char* name) { world_.kill(id_of(name), true); }
  void start(const char* name) { world_.start(id_of(name)); }

  as_run::MemoryStorage& disk(const char* replica) { return *disk_of(id_of(replica)); }
  void lose_disk(const char* replica) {
    disks_.erase(id_of(replica));
    world_.disk(id_of(replica)) = {};
  }

  web::Response request(const char* via, const char* method, const std::string& target,
                        const std::string& body = "") {
    std::optional<web::Response> reply;
    world_.request(id_of(via), {method, target, body, {{"content-type", "application/json"}}},
                   [&](const auto& response) { reply = response.value(); });
    while (!reply) wait(1ms);
    return *reply;
  }
  json::value get(const std::string& target, const char* via = "reg1") {
    return json::parse(request(via, "GET", target).body);
  }
  std::string now() { return get("/api/v1/plant").at("time").as_string().c_str(); }

  void take(const std::string& id, const char* source, const char* destination = "pgm") {
    const auto body = fmt::format(R"({{"id": "{}", "routes": [{{"destination": "{}", "source": "{}"}}]}})",
                                  id, destination, source);
    ASSERT_LE(request("reg1", "POST", "/api/v1/salvos", body).status, 201);
    wait(300ms);
  }

  // Rejected routes are on record too, and are the quickest way to fill the history and the log.
  void push_out_of_history(const std::string& id) {
    std::string routes = R"({"destination": "x"})";
    for (int route = 1; route < 10'000; ++route)
      routes += fmt::format(R"(, {{"destination": "{:0100}", "source": "cam1"}})", route);
    for (int salvo = 0; request("reg1", "GET", "/api/v1/history/" + id).status == 200; ++salvo) {
      ASSERT_LT(salvo, 40);
      request("reg1", "POST", "/api/v1/salvos",
              fmt::format(R"({{"id": "{}-{}", "routes": [{}]}})", id, salvo, routes));
      wait(500ms);
    }
  }

  // The earliest first, as "SALVO RESULT SOURCE".
  Lines lines(const std::string& query, const char* via = "reg1") {
    const json::value log = get("/api/v1/as-run?" + query, via);
    Lines found;
    for (const json::value& line : log.as_array()) {
      std::vector<std::string_view> words;
      for (const char* key : {"salvo", "result", "to"}) {
        if (line.at(key).is_string() && line.at(key) != "") words.push_back(line.at(key).as_string());
      }
      found.insert(found.begin(), fmt::to_string(fmt::join(words, " ")));
    }
    return found;
  }
  Lines all(const char* via = "reg1") { return lines("all=true&since=" + began_, via); }

  void begin_loss(const char* source, std::size_t level, Nanos time) {
    const FlowId flow = three_replicas().sources[three_replicas().source_ids.at(source)].flows[level];
    world_.inject({.kind = FaultKind::essence_loss,
                   .start = world_.now(),
                   .end = world_.now() + time,
                   .targets = {id_of("in")},
                   .flows = {flow}});
  }
  void lose_signal(Nanos time) {
    begin_loss("cam1", 0, time);
    wait(time + 2s);
  }

  void cut_off(const char* node, Nanos time) {
    world_.inject({.kind = FaultKind::partition,
                   .start = world_.now(),
                   .end = world_.now() + time,
                   .targets = {id_of(node)},
                   .peers = {id_of("reg1"), id_of("reg2"), id_of("reg3")},
                   .control_only = true});
  }

  const std::shared_ptr<as_run::MemoryStorage>& disk_of(ProcessId id) {
    return disks_.try_emplace(id, std::make_shared<as_run::MemoryStorage>()).first->second;
  }

  std::map<ProcessId, std::shared_ptr<as_run::MemoryStorage>> disks_;
  std::optional<Nanos> retention_;
  std::string began_;
  Simulation world_{three_replicas(), 1, TrueTime{} + 1'700'000'000s,
                    [this](const Plant& plant, ProcessId id, Io& io, LocalTime at, RoleOptions options) {
                      options.as_run = {disk_of(id), retention_};
                      return start_role(plant, id, io, at, options);
                    }};
};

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

TEST_F(KeptLog, SaysWhenANodeWasCutOffAndWhatItThenPlayed) {
  cut_off("out", 8s);
  cut_off("aux", 8s);  // which plays nothing
  wait(12s);
  EXPECT_THAT(all(), ElementsAre("unheard", "heard cam1"));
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
  for (const char* id : {"first", "second", "third"}) {
    take(id, "cam2");
    push_out_of_history(id);
  }
  wait(30s);
  EXPECT_THAT(all(slow), ElementsAre("first cut cam2", "second cut cam2", "third cut cam2"));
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

TEST_F(KeptLog, KnownIssueAShortPowerCutLeavesNoLine) {
  const test::KnownIssue issue("of_the_outage");
  for (Nanos off = 2400ms; off < 4s; off += 200ms) {
    const std::string since = now();
    for (const char* process : {"out", "reg1", "reg2"}) kill(process);
    wait(off);
    for (const char* process : {"out", "reg1", "reg2"}) start(process);
    wait(10s);
    const Lines of_the_outage = lines("all=true&since=" + since, "reg3");
    EXPECT_THAT(of_the_outage, Contains(testing::AnyOf("unheard", "missing")));
  }
}

TEST_F(KeptLog, KnownIssueAReplicaThatStartsEntersADeadNodeAgain) {
  const test::KnownIssue issue(R"(all("reg3"))");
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
