// Restarting the whole plant with another file, in virtual time.
#include <list>

#include "tests/known_issue.h"
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class OtherFile : public Apply {
 protected:
  void restart_with(const Edits& edits) {
    stop_for(edits);
    start(4s);
  }

  void stop_for(const Edits& edits) {
    std::string toml = plant.edition.text.toml;
    for (const auto& [from, to] : edits) toml.replace(toml.find(from), from.size(), to);
    files_.push_back(parse_plant(toml));
    stop();
    for (ProcessId id = 0; id < plant.processes.size(); ++id) other_files[id] = &files_.back();
  }

  void start_without(const char* node) {
    run(5s);
    for (ProcessId id = 0; id < plant.processes.size(); ++id) {
      if (id != process(node)) sim.start(id);
    }
    run(15s);
  }

  std::string now() { return get("/api/v1/plant").at("time").as_string().c_str(); }

  // The results of the picture's as-run lines, the earliest first. Every replica must say the same.
  std::vector<std::string> logged(const std::string& destination, const std::string& since) {
    const auto target = "/api/v1/as-run?all=true&since=" + since;
    const json::value log = get(target);
    for (const ProcessId replica : plant.replicas) EXPECT_EQ(await(send(replica, "GET", target)), log);
    std::vector<std::string> results;
    for (const json::value& line : log.as_array()) {
      if (line.at("destination") == destination.c_str() && line.at("level") != "audio")
        results.insert(results.begin(), line.at("result").as_string().c_str());
    }
    return results;
  }

  void keep_as_run() {
    keeps_as_run = true;
    restart_with({});
    run(5s);
  }

  // Returns a time in its silence.
  std::string lose(const char* node) {
    sim.kill(process(node), false);
    run(6s);
    std::string time = now();
    run(5s);
    return time;
  }

  void stop() {
    for (ProcessId id = 0; id < plant.processes.size(); ++id) sim.kill(id, false);
    sim.forget_rings();
  }

  void TearDown() override { stop(); }

 private:
  std::list<Plant> files_;
};

TEST_F(OtherFile, AReplicaThatHasItUnderAnotherNameConfirmsThePlants) {
  const Plant renamed = parse_plant(plant.edition.text.toml, "monday.toml");
  const ProcessId odd = follower();
  sim.kill(odd, false);
  other_files[odd] = &renamed;
  sim.start(odd);
  run(4s);
  const json::value lineage = await(send(odd, "GET", "/api/v1/admin/plant/lineage"));
  sim.kill(odd, false);
  ASSERT_NE(renamed.name, plant.name);
  EXPECT_FALSE(lineage.at("confirmed_ns").is_null());
  EXPECT_EQ(lineage.at("name"), json::string(plant.name));
}

TEST_F(OtherFile, AScheduledSalvoKeepsItsTimecodeAtAnotherHouseRate) {
  submit({.id = "news", .frame = frame_in(600s), .routes = {route("mon1", "cam2")}});
  const json::value before = get("/api/v1/salvos/news");
  restart_with({{"house_rate = 50", "house_rate = 100"}});
  const json::value after = get("/api/v1/salvos/news");
  EXPECT_EQ(after.at("timecode").as_string().subview(0, 8), before.at("timecode").as_string().subview(0, 8));
  EXPECT_EQ(after.at("frame"), 2 * before.at("frame").as_int64());
}

TEST_F(OtherFile, TheAsRunLogHasTheEndOfWhatItDrops) {
  keeps_as_run = true;
  restart_with({});
  await(take(leader(), "mon2", "cam4"));
  run(3s);
  const std::string since = get("/api/v1/plant").at("time").as_string().c_str();
  run(2s);
  restart_with({kFewerCameras, kFewerMonitors});
  run(2s);
  for (const auto& [output, source] : {std::pair{"mon1", "cam1"}, {"mon2", "cam4"}}) {
    const json::value log = get("/api/v1/as-run?all=true&since=" + since + "&destination=" + output);
    ASSERT_EQ(log.as_array().size(), 3U) << log;
    EXPECT_EQ(log.at(0).at("result"), "removed");
    EXPECT_EQ(log.at(0).at("from"), source);
    EXPECT_EQ(log.at(2).at("result"), "unheard");
  }
  EXPECT_THAT(serialize(get("/api/v1/as-run?all=true&destination=mon3")), testing::Not(HasSubstr("removed")));
}

TEST_F(OtherFile, AnOutputThatItMovesOffADeadNodeIsInNoLaterOutage) {
  keeps_as_run = true;
  restart_with({});
  for (const char* node : {"in", "out1"}) {
    sim.kill(process(node), false);
    run(4s);
  }
  restart_with({{"out1", "out0"}, {"out1", "out0"}, {"out1", "out0"}});
  for (const Nanos time : {3s, 70s}) {
    run(time);
    const std::string since = get("/api/v1/plant").at("time").as_string().c_str();
    EXPECT_EQ(serialize(get("/api/v1/as-run?all=true&destination=mon1&since=" + since)), "[]");
  }
}

TEST_F(OtherFile, AnOutputThatItMovesIsUnheardDuringTheStop) {
  keep_as_run();
  const std::string since = now();
  run(2s);
  restart_with({{"out1", "out0"}, {"out1", "out0"}, {"out1", "out0"}});
  run(10s);
  std::vector<std::string> results = logged("mon1", since);
  results.resize(3);
  EXPECT_THAT(results, ElementsAre("unheard", "removed", "started"));
}

TEST_F(OtherFile, AnOutputThatItAddsIsNotUnheardBeforehand) {
  keep_as_run();
  const std::string since = now();
  run(2s);
  restart_with({kMoreMonitors});
  run(10s);
  EXPECT_THAT(logged("mon0", since), testing::Not(Contains("unheard")));
  EXPECT_THAT(logged("mon1", since), Contains("unheard"));
}

TEST_F(OtherFile, AnOutputThatItPutsOnADeadNodeIsUnheard) {
  keep_as_run();
  lose("out1");
  stop_for({kMoreMonitors});
  start_without("out1");
  ASSERT_THAT(logged("mon1", now()), ElementsAre("unheard"));
  EXPECT_THAT(logged("mon0", now()), ElementsAre("unheard"));
}

TEST_F(OtherFile, FromItsOwnTimeIfThatNodeDiedInTheStop) {
  keep_as_run();
  const std::string since = now();
  run(2s);
  stop_for({kMoreMonitors});
  start_without("out1");
  const json::value added = get("/api/v1/as-run?all=true&destination=mon0&since=" + since);
  EXPECT_THAT(serialize(added), HasSubstr("was started with a file"));
  sim.start(process("out1"));
  run(10s);
  std::vector<std::string> results = logged("mon0", since);
  results.resize(2);
  EXPECT_THAT(results, ElementsAre("unheard", "started"));
  EXPECT_THAT(logged("mon0", now()), IsEmpty());
}

TEST_F(OtherFile, AnOutputThatItDropsTwiceIsRemovedTwice) {
  keep_as_run();
  for (int round = 0; round < 2; ++round) {
    restart_with({kFewerMonitors});
    run(5s);
    restart_with({});
    run(5s);
  }
  EXPECT_EQ(std::ranges::count(logged("mon1", "0:0"), "removed"), 2);
}

TEST_F(OtherFile, AnIdleOutputThatItMovesOffADeadNodeIsInNoLaterOutage) {
  keep_as_run();
  submit({.id = "off",
          .frame = frame_in(2s),
          .routes = {{route("mon1", "cam1").destination, {kNoFlow, kNoFlow}}}});
  const std::string silent = lose("out1");
  restart_with({{"out1", "out0"}, {"out1", "out0"}, {"out1", "out0"}});
  run(10s);
  EXPECT_THAT(logged("mon1", now()), IsEmpty());
  EXPECT_THAT(logged("mon1", silent), ElementsAre("unheard", "removed", "resumed"));
}

TEST_F(OtherFile, ARecoveryLogsWhatItDrops) {
  keep_as_run();
  const std::string silent = lose("out1");
  stop_for({kFewerMonitors});
  for (const char* name : {"reg1", "hub", "in", "out2"}) sim.start(process(name));
  run(10s);
  ASSERT_EQ(verdict(await(send(process("reg1"), "POST", "/api/v1/admin/recover?confirm=0"))), "\"accepted\"");
  for (const char* name : {"reg2", "reg3"}) sim.start(process(name));
  run(20s);
  EXPECT_THAT(logged("mon1", silent), ElementsAre("unheard", "removed"));
  EXPECT_THAT(logged("mon1", now()), IsEmpty());
  EXPECT_THAT(logged("mon2", now()), ElementsAre("unheard"));
}

TEST_F(OtherFile, NoSurvivorOfARecoveryHasOutagesOfOutputsToCome) {
  keep_as_run();
  const std::string since = now();
  run(2s);
  stop_for({kMoreMonitors});
  sim.disk(process("reg3")) = {};
  start_without("reg3");
  ASSERT_EQ(verdict(await(send(process("reg1"), "POST", "/api/v1/admin/recover?confirm=0"))), "\"accepted\"");
  run(10s);
  sim.start(process("reg3"));
  run(20s);
  EXPECT_THAT(logged("mon0", since), testing::Not(Contains("unheard")));
  EXPECT_THAT(logged("mon1", since), Contains("unheard"));
}

TEST_F(OtherFile, KnownIssueARestartJustAfterARecoveryHasOutagesOfOutputsToCome) {
  const KnownIssue issue("Value of: of_the_added_output");
  keep_as_run();
  const std::string since = now();
  run(2s);
  stop_for({kMoreMonitors});
  sim.disk(process("reg3")) = {};
  start_without("reg3");
  ASSERT_EQ(verdict(await(send(process("reg1"), "POST", "/api/v1/admin/recover?confirm=0"))), "\"accepted\"");
  sim.kill(process("reg1"), false);
  for (const char* name : {"reg1", "reg3"}) sim.start(process(name));
  run(30s);
  ASSERT_THAT(logged("mon1", since), Contains("unheard"));
  const std::vector<std::string> of_the_added_output = logged("mon0", since);
  EXPECT_THAT(of_the_added_output, testing::Not(Contains("unheard")));
}

// reg3 misses a change. The others then fail, and it is recovered.
class MissedChange : public OtherFile {
 protected:
  MissedChange() {
    keep_as_run();
    sim.kill(process("reg3"), false);
    run(3s);
  }

  // Returns a time just before the recovery.
  std::string recover_alone() {
    run(8s);
    std::string time = await(send(process("reg1"), "GET", "/api/v1/plant")).at("time").as_string().c_str();
    for (const char* name : {"reg1", "reg2"}) sim.kill(process(name), false);
    sim.start(process("reg3"));
    run(10s);
    EXPECT_EQ(verdict(await(send(process("reg3"), "POST", "/api/v1/admin/recover?confirm=0"))),
              "\"accepted\"");
    for (const char* name : {"reg1", "reg2"}) sim.start(process(name));
    run(20s);
    return time;
  }
};

TEST_F(MissedChange, ARecoveryDoesNotLogAnApplyAgain) {
  ASSERT_EQ(verdict(await(order(process("reg1"), {kFewerMonitors}, {{"force", true}}))), "\"accepted\"");
  EXPECT_THAT(logged("mon1", recover_alone()), IsEmpty());
  EXPECT_EQ(std::ranges::count(logged("mon1", "0:0"), "removed"), 1);
}

TEST_F(MissedChange, NorARestart) {
  stop_for({kFewerMonitors});
  start_without("reg3");
  ASSERT_EQ(verdict(await(send(process("reg1"), "POST", "/api/v1/admin/recover?confirm=0"))), "\"accepted\"");
  EXPECT_THAT(logged("mon1", recover_alone()), IsEmpty());
  EXPECT_EQ(std::ranges::count(logged("mon1", "0:0"), "removed"), 1);
}

// reg3 sees an outage begin, and misses the change that ends it. The others then lose their disks.
class LostChange : public OtherFile {
 protected:
  LostChange() { keep_as_run(); }

  void recover(const char* replica) {
    run(10s);
    EXPECT_EQ(verdict(await(send(process(replica), "POST", "/api/v1/admin/recover?confirm=0"))),
              "\"accepted\"");
  }

  void lose_the_others() {
    run(8s);
    for (const char* name : {"reg1", "reg2"}) {
      sim.kill(process(name), false);
      sim.disk(process(name)) = {};
    }
    sim.start(process("reg3"));
    recover("reg3");
    keeps_as_run = false;
    for (const char* name : {"reg1", "reg2"}) sim.start(process(name));
    run(20s);
  }
};

TEST_F(LostChange, AnIdleOutputDoesNotStayUnheard) {
  await(take(leader(), "mon2", "cam4"));
  run(3s);
  lose("out1");
  stop_for({kFewerCameras});
  for (const char* name : {"reg1", "reg2", "hub", "in", "out2"}) sim.start(process(name));
  recover("reg1");
  lose_the_others();
  run(70s);
  const std::vector<std::string> of_the_idle_output = logged("mon2", now());
  EXPECT_THAT(of_the_idle_output, testing::Not(Contains("unheard")));
}

TEST_F(LostChange, ADroppedOutputDoesNotStayMarked) {
  lose("in");
  sim.kill(process("reg3"), false);
  run(3s);
  ASSERT_EQ(verdict(await(order(process("reg1"), {kFewerMonitors}, {{"force", true}}))), "\"accepted\"");
  lose_the_others();
  const std::vector<std::string> of_the_dropped_output = logged("mon1", now());
  EXPECT_THAT(of_the_dropped_output, testing::Not(Contains("marked")));
}

TEST_F(OtherFile, ReplicasFromOlderDisksDoNotLogItsRemovalsAgain) {
  keep_as_run();
  stop_for({kFewerMonitors});
  std::map<ProcessId, std::remove_cvref_t<decltype(sim.disk(0))>> old;
  for (const ProcessId replica : plant.replicas) old[replica] = sim.disk(replica);
  start(15s);
  const std::string since = now();
  for (const ProcessId replica : plant.replicas) {
    sim.kill(replica, false);
    sim.disk(replica) = old.at(replica);
    sim.start(replica);
  }
  run(20s);
  const std::vector<std::string> after_their_return = logged("mon1", since);
  EXPECT_THAT(after_their_return, IsEmpty());
}

// No entry drops it, since the registry begins afresh.
class DroppedUnseen : public OtherFile {
 protected:
  DroppedUnseen() {
    keep_as_run();
    silent_ = lose("out1");
    stop_for({kFewerMonitors});
    for (const ProcessId replica : plant.replicas) sim.disk(replica) = {};
    start_without("out1");
  }

  std::string silent_;
};

TEST_F(DroppedUnseen, ItIsInNoLaterOutage) {
  EXPECT_THAT(logged("mon1", now()), IsEmpty());
  EXPECT_THAT(logged("mon1", silent_), ElementsAre("unheard"));
  EXPECT_THAT(logged("mon2", now()), ElementsAre("unheard"));
}

TEST_F(DroppedUnseen, NorInOneThatALaterGapFollows) {
  const std::string since = now();
  run(5s);
  stop();
  start_without("out1");
  const std::vector<std::string> after_the_next_gap = logged("mon1", since);
  EXPECT_THAT(after_the_next_gap, IsEmpty());
}

TEST_F(OtherFile, AnOutputWhoseFirstCueCameDueMeanwhileIsNotLoggedAsRemoved) {
  keeps_as_run = true;
  restart_with({});
  const json::object off{{"destination", "mon1"}, {"source", nullptr}};
  await(send(leader(), "POST", "/api/v1/salvos", json::object{{"id", "off"}, {"routes", json::array{off}}}));
  run(10s);
  submit({.id = "cue", .frame = frame_in(3s), .routes = {route("mon1", "cam2")}});
  stop();
  run(6s);
  restart_with({kMoreCameras});
  run(2s);
  EXPECT_EQ(shown("mon1"), R"(live "cam2")");
  EXPECT_THAT(serialize(get("/api/v1/as-run?all=true&destination=mon1")), testing::Not(HasSubstr("removed")));
}

TEST_F(OtherFile, ATakeThatNeverPlayedKeepsItsFrame) {
  const FrameNumber frame = frame_in(1s);
  for (const char* source : {"cam2", "cam3"})
    submit({.id = source, .frame = frame, .routes = {route("mon1", source)}});
  run(3s);
  const auto replaced = [&] { return get("/api/v1/history/cam2").at("routes").at(0); };
  const json::value before = replaced();
  ASSERT_THAT(serialize(before), HasSubstr("replaced"));
  restart_with({{"40ms", "200ms"}});
  EXPECT_EQ(replaced(), before);
}

TEST_F(OtherFile, AnAllOrNothingCueThatLosesADestinationIsCancelledWhole) {
  submit({.id = "whole",
          .frame = frame_in(60s),
          .require_all = true,
          .routes = {route("mon1", "cam2"), route("mon2", "cam2")}});
  submit({.id = "loose", .frame = frame_in(70s), .routes = {route("mon1", "cam3"), route("mon3", "cam3")}});
  restart_with({kFewerMonitors});
  EXPECT_EQ(lookup("whole")->routes.at(1).state, TakeState::cancelled);
  EXPECT_THAT(lookup("whole")->routes.at(1).reason, HasSubstr("\"mon1\" was removed"));
  EXPECT_EQ(lookup("loose")->routes.at(1).state, TakeState::accepted);
}

TEST_F(OtherFile, TheAsRunLogKeepsTheFramesAndTimesOfWhatHasPlayed) {
  await(take(leader(), "mon1", "cam2"));
  run(2s);
  const json::value before = get("/api/v1/as-run").at(0);
  for (const char* offset : {"200ms", "100ms"}) {
    restart_with({{"40ms", offset}});
    EXPECT_EQ(get("/api/v1/as-run").at(0), before);
  }
}

TEST_F(OtherFile, AnUndoCannotBringBackASourceThatIsGone) {
  await(take(leader(), "mon1", "cam4"));
  run(1s);
  await(take(leader(), "mon1", "cam2"));
  run(2s);
  restart_with({kFewerCameras});
  EXPECT_THAT(serialize(await(send(leader(), "POST", "/api/v1/undo", json::object{{"id", "undo"}}))),
              HasSubstr("has left the plant"));
  run(1s);
  EXPECT_EQ(shown("mon1"), "live \"cam2\"");
}

TEST_F(OtherFile, WhatComesBackHasNeitherItsDrainNorItsSettings) {
  const std::string delay = setting_key::delay("cam4");
  submit({.id = "delay", .settings = {{"in", delay, "480"}, {"in", setting_key::delay("cam1"), "480"}}});
  ASSERT_EQ(
      await(send(leader(), "POST", "/api/v1/nodes/reg3/drain", json::object{{"id", "drain"}})).at("outcome"),
      "accepted");
  run(1s);
  restart_with({kFewerCameras, {"reg{1..3}", "reg{1,2,4}"}, {"reg3", "reg4"}});
  restart_with({});
  EXPECT_FALSE(status(follower())->is_drained(process("reg3")));
  const SettingsByKey& held = agent(process("in")).settings();
  EXPECT_EQ(held.at(delay)->values_size(), 0);
  EXPECT_EQ(held.at(setting_key::delay("cam1"))->values_size(), 1);
}

}  // namespace
}  // namespace fabric::test
