// Forced recoveries on a replica that lacks some of what the nodes hold, in virtual time.
#include "tests/web/editions/forced_recovery.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

TEST_F(ForcedRecovery, KeepsASourceThatMissedChangesAdded) {
  lose_survivor();
  change(first, {kMoreMonitors});
  change(first, {kMoreMonitors, kMoreCameras});
  cut(first, "mon1", "cam0");
  lose_the_others();
  recover();
  EXPECT_EQ(seen_by(survivor, "mon1"), "cam0");
  cut(survivor, "mon0", "cam0");
}

TEST_F(ForcedRecovery, TakesCutAfterAMissedRemoval) {
  lose_survivor();
  EXPECT_EQ(change(first, {kFewerMonitors}, {{"force", true}}), "\"accepted\"");
  lose_the_others();
  recover();
  cut(survivor, "mon2", "cam2");
}

TEST_F(ForcedRecovery, TheNextChangeFollowsTheMissedOne) {
  lose_survivor();
  change(first, {kMoreCameras});
  lose_the_others();
  recover();
  start(4s);
  EXPECT_EQ(change(survivor, {kMoreCameras, kMoreMonitors}), "\"accepted\"");
  cut(survivor, "mon0", "cam2");
}

TEST_F(ForcedRecovery, KeepsWhatPlaysThoughTheSurvivorHoldsMoreEntriesThanTheNode) {
  const ProcessId leads = leader();
  on(leads, [&](LocalTime now) { registry(leads).log().transfer(now, survivor); });
  run(1s);
  ASSERT_EQ(leader(), survivor);
  tap = [&](ProcessId from, ProcessId to, std::string_view) {
    return (from != survivor || to > survivor) && (to != survivor || from > survivor);
  };
  for (int i = 0; i < 12; ++i) take(survivor, "far1", "cam1");  // which never commit
  run(2s);
  cut(first, "mon1", "cam2");
  lose_the_others();
  recover();
  EXPECT_EQ(seen_by(survivor, "mon1"), "cam2");
}

TEST_F(ForcedRecovery, KeepsAnAcknowledgedTakeThatHasFallenDueUnreceived) {
  tap = [&](ProcessId, ProcessId to, std::string_view bytes) {
    Pooled<pb::Control> message;
    return to != process("out1") || !message.parse(bytes) || !message->has_push();
  };
  submit({.id = "soon", .frame = frame_in(4s), .routes = {route("mon1", "cam2")}});
  run(100ms);
  lose_survivor();
  lose_the_others();
  ASSERT_EQ(playing("mon1"), "cam1 cam1");
  tap = {};
  ASSERT_EQ(verdict(await(send(survivor, "POST", "/api/v1/admin/recover?confirm=0"))), "\"accepted\"");
  run(5s);
  EXPECT_EQ(seen_by(survivor, "mon1"), "cam2");
}

TEST_F(ForcedRecovery, KeepsAnAcknowledgedTakeThatItsNodeHasNotReceived) {
  tap = [&](ProcessId, ProcessId to, std::string_view bytes) {
    Pooled<pb::Control> message;
    return to != process("out1") || !message.parse(bytes) || !message->has_push();
  };
  submit({.id = "later", .frame = frame_in(12s), .routes = {route("mon1", "cam2")}});
  run(100ms);
  lose_survivor();
  lose_the_others();
  tap = {};
  recover();
  run(5s);
  EXPECT_EQ(seen_by(survivor, "mon1"), "cam2");
}

TEST_F(ForcedRecovery, KeepsTakesThatHaveCutSinceTheirNodesLastReport) {
  const FrameNumber frame = frame_in(10s);
  submit({.id = "cue", .frame = frame, .routes = {route("mon1", "cam2")}});
  lose_survivor();
  cut(first, "mon2", "cam3");
  lose_the_others();
  while (frame_in(100ms) < frame) run(1ms);
  tap = [&](ProcessId from, ProcessId, std::string_view) { return from != process("out1"); };
  run(250ms);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  on(survivor, [this](LocalTime now) { registry(survivor).start_epoch(now, nullptr, [](bool) {}); });
  run(1ms);
  tap = nullptr;
  run(3s);
  EXPECT_EQ(seen_by(survivor, "mon1"), "cam2");
  EXPECT_EQ(seen_by(survivor, "mon2"), "cam3");
}

TEST_F(ForcedRecovery, KeepsASavedSalvosTakeThatALockHoldsBack) {
  const auto accept = [&](ProcessId via, const char* method, const std::string& path,
                          const std::string& body) {
    const json::value reply = await(send(via, method, "/api/v1/" + path, json::parse(body)));
    ASSERT_EQ(verdict(reply), "\"accepted\"") << reply;
  };
  const auto in = [&](Nanos time) { return std::to_string(frame_in(time).value); };
  accept(first, "POST", "locks", R"({"id": "lock", "destinations": ["mon1"], "reason": "on air"})");
  accept(first, "PUT", "saved/back",
         R"({"id": "save", "routes": [{"destination": "mon1", "source": "cam1"}]})");
  accept(first, "POST", "saved/back/fire", R"({"id": "fire", "frame": )" + in(16s) + "}");
  accept(
      first, "POST", "salvos",
      R"({"id": "over", "override": true, "routes": [{"destination": "mon1", "source": "cam4"}], "frame": )" +
          in(15s) + "}");
  run(1s);
  tap = [&](ProcessId from, ProcessId to, std::string_view) {
    return (from != survivor || to > survivor) && (to != survivor || from > survivor);
  };
  run(2s);
  cut(first, "mon2", "cam3");
  lose_the_others(false);
  recover();
  accept(survivor, "POST", "unlock", R"({"id": "unlock", "destinations": ["mon1"]})");
  run(8s);
  EXPECT_EQ(seen_by(survivor, "mon1"), "cam1");
}

TEST_F(ForcedRecovery, KeepsTheSettingsThatNodesHold) {
  submit({.id = "old", .settings = {{"out1", "changed", "old"}, {"out1", "kept", "old"}}});
  lose_survivor();
  submit(first, {.id = "new", .settings = {{"out1", "changed", "new"}, {"out1", "added", "new"}}});
  submit(first, {.id = "lost", .frame = frame_in(60s), .settings = {{"out1", "kept", "later"}}});
  run(1s);
  lose_the_others();
  recover();
  EXPECT_EQ(setting("changed"), "new");
  EXPECT_EQ(setting("added"), "new");
  EXPECT_EQ(setting("kept"), "later");
  EXPECT_EQ(verdict(await(send(survivor, "DELETE", "/api/v1/salvos/lost"))), "\"accepted\"");
  run(1s);
  EXPECT_EQ(setting("kept"), "old");
}

TEST_F(ForcedRecovery, IsRefusedByAReplicaThatHearsOfAFullerLog) {
  lose_survivor();
  cut(first, "mon1", "cam2");
  sim.kill(first, true);
  sim.start(survivor);
  run(4s);
  EXPECT_THAT(verdict(preview(survivor)), HasSubstr("reg2\\\" has a fuller log"));
  EXPECT_EQ(verdict(preview(second)), "\"preview\"");
}

TEST_F(ForcedRecovery, AnEmptyRegistryJudgesAndCopiesNothingUntilThen) {
  change(first, {kMoreMonitors});
  cut(first, "mon1", "cam4");
  lose_every_disk();
  EXPECT_THAT(change(first, {kMoreMonitors, kFewerCameras}), HasSubstr("fabric recover"));
  for (const char* target : {"/api/v1/admin/backup", "/api/v1/nodes/in/drain"})
    EXPECT_THAT(serialize(await(send(first, "GET", target))), HasSubstr("fabric recover")) << target;
  const json::object save{{"id", "save"}, {"current", true}};
  EXPECT_THAT(serialize(await(send(first, "PUT", "/api/v1/saved/now", save))), HasSubstr("fabric recover"));
  recover();
  EXPECT_EQ(seen_by(survivor, "mon1"), "cam4");
  cut(survivor, "mon0", "cam2");
}

TEST_F(ForcedRecovery, APreviewListsNoRemovedDestination) {
  change(first, {kFewerMonitors}, {{"force", true}});
  lose_the_others();
  run(2s);
  EXPECT_EQ(preview(survivor).at("differences"), json::array());
}

// A large node takes its routes in over several turns, and acts on its settings between them.
TEST_F(ForcedRecovery, ANodeIsNeverWithoutASettingThatStays) {
  struct Watcher : AgentWatcher {
    void on_setting(const std::string&) override {}
    void on_takes(DestinationId) override { look(); }
    void on_loans() override {}
    std::function<void()> look;
  } watcher;
  submit({.id = "set", .settings = {{"out1", "stream", "A"}}});
  run(1s);
  std::set<std::string> seen;
  watcher.look = [&] { seen.insert(setting("stream")); };
  agent(process("out1")).watch(watcher);
  lose_the_others();
  recover();
  sim.kill(process("out1"), true);
  EXPECT_THAT(seen, testing::ElementsAre("A"));
}

TEST_F(RecoveryWithoutANode, ItIsNotSwitchedBack) {
  miss_a_take();
  confirm();
  expect_on_return("cam2");
  cut(survivor, "mon1", "cam1");
}

TEST_F(RecoveryWithoutANode, NorAfterAPowerCutAndASecondRecovery) {
  miss_a_take();
  confirm();
  sim.kill(survivor, true);
  sim.start(survivor);
  run(4s);
  confirm();
  start(4s);
  expect_on_return("cam2");
}

TEST_F(RecoveryWithoutANode, NorIfEveryDiskWasLost) {
  cut(first, "mon1", "cam2");
  cut_node_off();
  lose_every_disk();
  confirm();
  expect_on_return("cam2");
}

TEST_F(RecoveryWithoutANode, NorIfItPlaysWhatIsScheduledForLater) {
  schedule(60s, route("mon1", "cam2"));
  lose_survivor();
  recover_after_missing("cam2");
  expect_on_return("cam2");
}

TEST_F(RecoveryWithoutANode, NorIfItPlaysWhatWasCancelledBefore) {
  schedule(5s, route("mon1", "cam2"));
  lose_survivor_unconfirmed([&] { call_off(first); });
  recover_after_missing("cam2");
  expect_on_return("cam2");
}

TEST_F(RecoveryWithoutANode, NorIfItPlaysWhatIsCancelledMeanwhile) {
  schedule(60s, route("mon1", "cam2"));
  lose_survivor();
  recover_after_missing("cam2");
  call_off(survivor);
  run(1s);
  expect_on_return("cam2");
}

TEST_F(RecoveryWithoutANode, NorIfALostCancelIsRepeated) {
  schedule(20s, route("mon1", "cam2"));
  lose_survivor();
  call_off(first);
  recover_after_missing("cam2");
  call_off(survivor);
  run(12s);
  expect_on_return("cam2");
}

TEST_F(RecoveryWithoutANode, NorIfWhatALostLockHadStoppedIsCancelled) {
  submit({.id = "away", .frame = frame_in(6s), .routes = {route("mon1", "cam2")}});
  schedule(20s, route("mon1", "cam1"));
  lose_survivor();
  accept(first, "locks", R"({"id": "lock", "destinations": ["mon1"], "reason": "on air"})");
  run(1s);
  cut_node_off();
  lose_the_others();
  confirm();
  call_off(survivor);
  run(12s);
  expect_on_return("cam1");
}

TEST_F(RecoveryWithoutANode, NorIfItHasGoneBackToAnEarlierSource) {
  lose_survivor_unconfirmed([&] { take(first, "mon1", "cam2"); });
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  recover_after_missing("cam1");
  expect_on_return("cam1");
}

TEST_F(RecoveryWithoutANode, NorIfItDidSoInAnEpochThatWasLostToo) {
  lose_survivor_unconfirmed([&] { take(first, "mon1", "cam2"); });
  on(first, [this](LocalTime now) { registry(first).start_epoch(now, nullptr, [](bool) {}); });
  run(3s);
  recover_after_missing("cam1");
  expect_on_return("cam1");
}

TEST_F(RecoveryWithoutANode, NorIfTheLogEndsWithAPutBack) {
  schedule(2s, route("mon1", "cam2"));
  run(500ms);
  cut_node_off();
  call_off(first);
  run(3s);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  tap = nullptr;
  for (int i = 0; i < 3000 && playing("mon1") != "cam1 cam1"; ++i) run(1ms);
  ASSERT_EQ(playing("mon1"), "cam1 cam1");
  lose_survivor();
  recover_after_missing("cam3");
  expect_on_return("cam3");
}

TEST_F(RecoveryWithoutANode, NorIfOldDisksHaveGivenItsRevisionOutAgain) {
  std::map<ProcessId, log::MemoryStorage> copies;
  for (const ProcessId id : plant.replicas) copies[id] = sim.disk(id);
  cut(first, "mon1", "cam2");
  cut_node_off();
  for (const ProcessId id : plant.replicas) sim.kill(id, true);
  for (const ProcessId id : plant.replicas) sim.disk(id) = copies.at(id);
  start(4s);
  for (const char* source : {"cam2", "cam1", "cam2"}) cut(first, "far1", source);
  lose_the_others(false);
  confirm();
  expect_on_return("cam2");
}

TEST_F(RecoveryWithoutANode, OnlyTheLevelsOfATakeThatWasCancelledMeanwhileArePutBack) {
  RouteRequest sound = route("mon1", "cam2");
  sound.flows[0] = kKeepFlow;
  schedule(20s, sound);
  lose_survivor();
  recover_after_missing("cam3");
  call_off(survivor);
  run(12s);
  ASSERT_EQ(playing("mon1"), "cam3 cam2");
  tap = nullptr;
  run(5s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
  EXPECT_THAT(serialize(await(send(survivor, "GET", "/api/v1/salvos/later"))), HasSubstr("had cut"));
}

TEST_F(RecoveryWithoutANode, ItCutsAMissedTakeBesideALostOneOfAnotherLevel) {
  RouteRequest picture = route("mon1", "cam2");
  picture.flows[1] = kKeepFlow;
  RouteRequest sound = route("mon1", "cam3");
  sound.flows[0] = kKeepFlow;
  schedule(5s, picture);
  lose_survivor();
  submit(first, {.id = "lost", .routes = {sound}});
  run(1s);
  cut_node_off();
  lose_source("cam2", 3s);
  lose_the_others();
  confirm();
  ASSERT_EQ(playing("mon1"), "cam1 cam3");
  tap = nullptr;
  run(5s);
  EXPECT_EQ(playing("mon1"), "cam2 cam3");
}

TEST_F(RecoveryWithoutANode, ItKeepsItsSettings) {
  submit({.id = "old", .settings = {{"out1", "changed", "old"}, {"out1", "kept", "old"}}});
  lose_survivor();
  submit(first, {.id = "new", .settings = {{"out1", "changed", "new"}, {"out1", "added", "new"}}});
  run(1s);
  cut_node_off();
  lose_the_others();
  confirm();
  expect_on_return("cam1");
  EXPECT_EQ(setting("changed"), "new");
  EXPECT_EQ(setting("added"), "new");
  EXPECT_EQ(setting("kept"), "old");
}

TEST_F(RecoveryWithoutANode, ItCutsAnAcknowledgedTakeThatItHadNotReceived) {
  cut_node_off();
  submit({.id = "soon", .frame = frame_in(2s), .routes = {route("mon1", "cam2")}});
  run(100ms);
  lose_survivor();
  lose_the_others();
  confirm();
  expect_on_return("cam2");
}

TEST_F(RecoveryWithoutANode, ItCutsTheFirstTakeThatIsAcceptedOnItsReturn) {
  miss_a_take();
  confirm();
  ASSERT_NE(await(take(survivor, "mon1", "cam1")).at("outcome"), "accepted");
  tap = nullptr;
  for (int i = 0; i < 1000 && await(take(survivor, "mon1", "cam1")).at("outcome") != "accepted"; ++i)
    run(1ms);
  expect_on_return("cam1");
}

TEST_F(RecoveryWithoutANode, ItFollowsARestore) {
  const json::value backup = await(send(first, "GET", "/api/v1/admin/backup"));
  miss_a_take();
  confirm();
  confirm("restore", backup.as_object());
  expect_on_return("cam1");
}

TEST_F(RecoveryWithoutANode, ButForWhatIsLockedOrNotInTheBackup) {
  json::object backup = await(send(first, "GET", "/api/v1/admin/backup")).as_object();
  json::array& routes = backup.at("routes").as_array();
  routes.erase(
      std::ranges::find(routes, "mon4", [](const json::value& row) { return row.at("destination"); }));
  cut(first, "mon1", "cam2");
  const json::object lock{
      {"id", "lock"}, {"destinations", json::array{"mon1", "mon2"}}, {"reason", "on air"}};
  ASSERT_EQ(verdict(await(send(first, "POST", "/api/v1/locks", lock))), "\"accepted\"");
  lose_survivor();
  SalvoRequest lost{.id = "lost"};
  for (const char* name : {"mon1", "mon2", "mon3", "mon4"}) lost.routes.push_back(route(name, "cam3"));
  lost.override_locks = true;
  submit(first, lost);
  run(1s);
  cut_node_off();
  lose_the_others();
  confirm("restore", backup);
  expect_on_return("cam3");
  EXPECT_EQ(playing("mon2"), "cam3 cam3");
  EXPECT_EQ(playing("mon3"), "cam1 cam1");
  EXPECT_EQ(playing("mon4"), "cam3 cam3");
}

TEST_F(RecoveryWithoutANode, ItGetsNoSettingBackThatALostRestoreRemoved) {
  const json::value backup = await(send(first, "GET", "/api/v1/admin/backup"));
  submit({.id = "set", .settings = {{"out1", "key", "value"}}});
  lose_survivor();
  ASSERT_EQ(verdict(await(send(first, "POST", "/api/v1/admin/restore?confirm=0", backup))), "\"accepted\"");
  run(3s);
  ASSERT_EQ(setting("key"), "");
  recover_after_missing("cam2");
  expect_on_return("cam2");
  EXPECT_EQ(setting("key"), "");
}

TEST_F(RecoveryWithoutANode, ItKeepsItsOwnRouteThoughItHasRestarted) {
  miss_a_take();
  confirm();
  sim.kill(process("out1"), true);
  sim.start(process("out1"));
  expect_on_return("cam2");
}

TEST_F(RecoveryWithoutANode, ItGetsTheRecoveredRouteIfItHasRestartedOnAnEmptyDisk) {
  miss_a_take();
  confirm();
  sim.kill(process("out1"), true);
  sim.aired(process("out1")).clear();
  sim.start(process("out1"));
  expect_on_return("cam1");
}

// The node is heard, but was not always.
class RecoveryAfterAFault : public RecoveryWithoutANode {
 protected:
  // The node has heard of the lock too late, and nothing has been stored since.
  void fire_a_stopped_take() {
    schedule(3s, route("mon1", "cam2"));
    run(500ms);
    cut_node_off();
    accept(first, "locks", R"({"id": "lock", "destinations": ["mon1"], "reason": "on air"})");
    run(3s);
    ASSERT_EQ(playing("mon1"), "cam2 cam2");
  }

  void let_node_only_listen() {
    const ProcessId node = process("out1");
    bool pushed = false;
    tap = [&](ProcessId, ProcessId to, std::string_view bytes) {
      Pooled<pb::Control> message;
      pushed = pushed || (to == node && message.parse(bytes) && message->push().timelines_size() > 0);
      return true;
    };
    for (int i = 0; i < 30'000 && !pushed; ++i) run(100us);
    tap = [node](ProcessId from, ProcessId, std::string_view) { return from != node; };
    ASSERT_TRUE(pushed);
  }

  // An override of a lock misses its frame while there is no quorum.
  void restore_after_a_missed_cue(bool lagging) {
    const json::value backup = await(send(first, "GET", "/api/v1/admin/backup"));
    cut(first, "mon1", "cam4");
    accept(first, "locks", R"({"id": "lock", "destinations": ["mon1"], "reason": "on air"})");
    const std::string cue =
        R"({"id": "cue", "override": true, "routes": [{"destination": "mon1", "source": "cam2"}], "frame": )" +
        std::to_string(frame_in(5s).value) + "}";
    accept(first, "salvos", cue.c_str());
    run(100ms);
    lose_survivor();
    lagging ? cut(first, "mon2", "cam3") : run(1s);
    lose_source("cam2", 3s);
    lose_the_others();
    ASSERT_EQ(playing("mon1"), "cam4 cam4");
    confirm("restore", backup.as_object());
  }
};

TEST_F(RecoveryAfterAFault, ATakeThatMissedWithNoQuorumGetsANewFrame) {
  schedule(5s, route("mon1", "cam2"));
  lose_survivor();
  cut(first, "mon2", "cam3");
  lose_source("cam2", 3s);
  lose_the_others();
  ASSERT_EQ(playing("mon1"), "cam1 cam1");
  confirm();
  expect_on_return("cam2");
  EXPECT_EQ(playing("mon2"), "cam3 cam3");
}

TEST_F(RecoveryAfterAFault, AMissedTakeLeavesTheLevelOfALaterOneThatWasLost) {
  RouteRequest picture = route("mon1", "cam3");
  picture.flows[1] = kKeepFlow;
  schedule(5s, route("mon1", "cam2"));
  lose_survivor();
  submit(first, {.id = "lost", .frame = frame_in(4s), .routes = {picture}});
  run(1s);
  lose_source("cam2", 3s);
  lose_the_others();
  ASSERT_EQ(playing("mon1"), "cam3 cam1");
  confirm();
  run(5s);
  EXPECT_EQ(playing("mon1"), "cam3 cam2");
}

TEST_F(RecoveryAfterAFault, ARestoreDoesNotCutALockedOutputToAMissedTake) {
  restore_after_a_missed_cue(true);
  expect_on_return("cam4");
}

TEST_F(RecoveryAfterAFault, NorDoesOneOnAReplicaThatLacksNoEntry) {
  restore_after_a_missed_cue(false);
  expect_on_return("cam4");
}

TEST_F(RecoveryAfterAFault, ATakeThatALockStoppedIsPutBack) {
  fire_a_stopped_take();
  let_node_only_listen();
  lose_the_others(false);
  tap = nullptr;
  run(2s);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  confirm();
  expect_on_return("cam1");
}

TEST_F(RecoveryAfterAFault, AndSoItIsOnANodeThatIsAhead) {
  fire_a_stopped_take();
  lose_survivor();
  cut(first, "far1", "cam3");
  let_node_only_listen();
  lose_the_others();
  tap = nullptr;
  run(2s);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  confirm();
  expect_on_return("cam1");
}

TEST_F(RecoveryAfterAFault, ALostTakeThatHasCutSinceTheLastReportStays) {
  lose_survivor();
  const FrameNumber frame = frame_in(6s);
  submit(first, {.id = "cue", .frame = frame, .routes = {route("mon1", "cam2")}});
  run(500ms);
  lose_the_others();
  while (frame_in(100ms) < frame) run(1ms);
  tap = [&](ProcessId from, ProcessId, std::string_view) { return from != process("out1"); };
  run(250ms);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  on(survivor, [this](LocalTime now) { registry(survivor).start_epoch(now, nullptr, [](bool) {}); });
  run(1ms);
  expect_on_return("cam2");
}

TEST_F(RecoveryAfterAFault, AndSoDoesOneThatCutsAsItsNodeIsAdopted) {
  lose_survivor();
  const FrameNumber frame = frame_in(10s);
  submit(first, {.id = "cue", .frame = frame, .routes = {route("mon1", "cam2")}});
  run(500ms);
  cut_node_off();
  lose_the_others();
  confirm();
  tap = [&](ProcessId, ProcessId to, std::string_view bytes) {
    Pooled<pb::Control> message;
    return to != process("out1") || !message.parse(bytes) || !message->has_push();
  };
  run(4s);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  expect_on_return("cam2");
}

class RecoveryFromAnEmptyDisk : public ForcedRecovery {
 protected:
  void recover_with_one_other() {
    sim.kill(survivor, true);
    sim.disk(survivor).erase();
    lose_the_others();
    on(survivor, [this](LocalTime now) { registry(survivor).start_epoch(now, nullptr, [](bool) {}); });
    run(3s);
    sim.start(first);
    run(4s);
    ASSERT_FALSE(registry(survivor).log().status().alone);
  }

  // The whole plant has been off, and one replica restarts before the last is back.
  void rebuild_and_wait_for_the_last(const std::string& verb, const json::value& body) {
    for (ProcessId id = 0; id < plant.processes.size(); ++id) sim.kill(id, true);
    sim.disk(survivor).erase();
    for (const ProcessId id : present(plant.processes)) {
      if (id != first && id != second) sim.start(id);
    }
    run(7s);
    ASSERT_EQ(verdict(await(send(survivor, "POST", "/api/v1/admin/" + verb + "?confirm=0", body))),
              "\"accepted\"");
    sim.start(first);
    run(4s);
    sim.kill(first, true);
    sim.start(first);
    run(3s);
    sim.start(second);
    run(5s);
  }
};

TEST_F(RecoveryFromAnEmptyDisk, TheLastReplicaJoinsThoughNoNodeRememberedThePlant) {
  for (ProcessId id = 0; id < plant.processes.size(); ++id) sim.kill(id, true);
  for (const ProcessId id : present(plant.processes)) {
    if (plant.processes[id].role != Role::registry) sim.start(id);
  }
  recover_with_one_other();
  sim.start(second);
  run(4s);
  sim.kill(first, true);
  run(2s);
  cut(second, "mon1", "cam2");
}

TEST_F(RecoveryFromAnEmptyDisk, TheLastReplicaEndsTheWaitAfterARestoreThatHeardNoNode) {
  cut(first, "mon1", "cam2");
  const json::value backup = await(send(first, "GET", "/api/v1/admin/backup"));
  cut(first, "mon1", "cam3");
  rebuild_and_wait_for_the_last("restore", backup);
  EXPECT_EQ(seen_by(second, "mon1"), "cam2");
  cut(second, "mon1", "cam4");
}

TEST_F(RecoveryFromAnEmptyDisk, TheLastReplicaEndsTheWaitAfterARecoveryThatHeardNoNode) {
  rebuild_and_wait_for_the_last("recover", {});
  cut(second, "mon1", "cam4");
}

TEST_F(RecoveryFromAnEmptyDisk, TheLastReplicaJoinsAfterAPowerCut) {
  recover_with_one_other();
  for (const ProcessId id : {survivor, first}) sim.kill(id, true);
  for (const ProcessId id : plant.replicas) sim.start(id);
  run(5s);
  cut(second, "mon1", "cam2");
}

}  // namespace
}  // namespace fabric::test
