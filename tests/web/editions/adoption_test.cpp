// What survives a forced recovery because a node holds it, and what a restore then does, in virtual time.
#include "control/codec.h"
#include "tests/web/editions/forced_recovery.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class Adopted : public RecoveryWithoutANode {
 protected:
  void lock(ProcessId via, const std::string& destination) {
    const json::object body{
        {"id", std::to_string(++ids_)}, {"destinations", {destination}}, {"reason", "tx"}};
    ASSERT_EQ(verdict(await(send(via, "POST", "/api/v1/locks", body))), "\"accepted\"");
  }

  SalvoRequest cue(Nanos time, std::vector<RouteRequest> routes, bool require_all = false) {
    SalvoRequest request{.id = "cue", .frame = frame_in(time), .who = "ada", .routes = std::move(routes)};
    request.require_all = require_all;
    EXPECT_EQ(submit(first, request)->outcome, Outcome::accepted);
    run(500ms);
    return request;
  }

  // Every destination has the same link offset.
  std::int64_t cut_of(std::int64_t house_frame) const {
    return first_due(plant.destinations[0], frame_start(FrameNumber{house_frame}, plant.house_rate)).value;
  }

  json::value salvo(const std::string& id) { return await(send(survivor, "GET", "/api/v1/salvos/" + id)); }
  std::string state_of(const std::string& id, std::size_t route = 0) {
    const Answer answer = ask<SalvoResult>(
        survivor, [&](LocalTime now, auto done) { registry(survivor).lookup(now, id, done); });
    const std::map<TakeState, const char*> names{{TakeState::cut, "cut"},
                                                 {TakeState::cancelled, "cancelled"},
                                                 {TakeState::reverted, "reverted"},
                                                 {TakeState::resumed, "resumed"}};
    const auto name = names.find(answer->routes.at(route).state);
    return name == names.end() ? "other" : name->second;
  }

  // Every source that the destination plays from now on.
  std::vector<std::string> watch(const std::string& destination, Nanos time) {
    std::vector<std::string> seen{playing(destination)};
    for (const TrueTime end = sim.now() + time; sim.now() < end; run(10ms)) {
      if (playing(destination) != seen.back()) seen.push_back(playing(destination));
    }
    return seen;
  }

  json::value restore(const json::value& backup, const std::string& more = "") {
    const std::string epoch = std::to_string(registry(survivor).log().epoch());
    json::value plan = await(send(survivor, "POST", "/api/v1/admin/restore?confirm=" + epoch + more, backup));
    EXPECT_EQ(verdict(plan), "\"accepted\"");
    return plan;
  }

  const json::value backup = get("/api/v1/admin/backup");
};

TEST_F(Adopted, ALostLockAndCueAreListedAndKept) {
  lose_survivor();
  lock(first, "mon2");
  const SalvoRequest request = cue(12s, {route("mon1", "cam2"), route("far1", "cam2")});
  lose_the_others();
  EXPECT_THAT(serialize(preview(survivor).at("kept")),
              testing::AllOf(HasSubstr("the lock on mon2"), HasSubstr("salvo \\\"cue\\\"")));
  recover();
  EXPECT_THAT(serialize(await(take(survivor, "mon2", "cam3"))), HasSubstr("locked"));
  EXPECT_TRUE(submit(survivor, request)->resent);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  run(6s);
  EXPECT_EQ(playing("mon1") + playing("far1"), "cam2 cam2cam2 cam2");
  const json::value record = salvo("cue");
  EXPECT_EQ(record.at("who"), "ada");
  for (const json::value& route : record.at("routes").as_array())
    EXPECT_EQ(route.at("frame"), cut_of(request.frame->value));
  EXPECT_EQ(state_of("cue"), "cut");
}

// The other replicas' as-run logs outlast their replicated one. Of `far1`'s node, nothing is adopted.
TEST_F(Adopted, ALostTakeIsInTheAsRunLogOnce) {
  lose_survivor();
  for (const char* source : {"cam2", "cam3", "cam4"}) cut(first, "mon3", source);
  submit(first, {.id = "lost", .routes = {route("mon1", "cam2"), route("far1", "cam2")}});
  run(3s);
  sim.kill(process("out2"), true);
  lose_the_others();
  confirm();
  start(10s);
  for (const ProcessId replica : plant.replicas) {
    std::multiset<std::string> destinations;
    const json::value lines = await(send(replica, "GET", "/api/v1/as-run"));
    for (const json::value& line : lines.as_array()) {
      if (line.at("salvo") == "lost" && line.at("level") != "audio")
        destinations.emplace(line.at("destination").as_string());
    }
    EXPECT_EQ(destinations.count("mon1"), 1);
    EXPECT_EQ(destinations.count(""), 0);
  }
}

TEST_F(Adopted, ALostCancelStays) {
  schedule(12s, route("mon1", "cam2"));
  lose_survivor();
  call_off(first);
  run(1s);
  lose_the_others();
  recover();
  EXPECT_THAT(watch("mon1", 5s), testing::ElementsAre("cam1 cam1"));
  EXPECT_EQ(state_of("later"), "cancelled");
}

TEST_F(Adopted, ALostCancelIsOnRecordThoughItsFrameHasPassed) {
  schedule(4s, route("mon1", "cam2"));
  lose_survivor();
  call_off(first);
  run(1s);
  lose_the_others();
  confirm();
  EXPECT_EQ(state_of("later"), "cancelled");
}

TEST_F(Adopted, ACancelOfALostCueReachesANodeThatReturnsLater) {
  lose_survivor();
  cue(15s, {route("mon1", "cam2"), route("far1", "cam2")});
  cut_node_off();
  lose_the_others();
  confirm();
  ASSERT_EQ(await(send(survivor, "DELETE", "/api/v1/salvos/cue")).at("outcome"), "unknown");
  tap = nullptr;
  EXPECT_THAT(watch("mon1", 10s), testing::ElementsAre("cam1 cam1"));
  EXPECT_EQ(state_of("cue", 0), "cancelled");
}

TEST_F(Adopted, ALostSalvosRoutesKeepTheirPlaces) {
  lose_survivor();
  cue(15s, {route("mon1", "cam2"), route("far1", "wide"), route("far2", "cam2")});
  cut_node_off();
  lose_the_others();
  confirm();
  const auto routes = [&] {
    std::string all;
    const json::value record = salvo("cue");
    for (const json::value& route : record.at("routes").as_array())
      all += serialize(route.at("destination")) + serialize(route.at("state"));
    return all;
  };
  EXPECT_EQ(routes(), R"("""accepted""""rejected""far2""accepted")");
  expect_on_return("cam1");
  EXPECT_EQ(routes(), R"("mon1""accepted""""rejected""far2""accepted")");
  EXPECT_EQ(await(send(survivor, "DELETE", "/api/v1/salvos/cue")).at("outcome"), "accepted");
}

TEST_F(Adopted, ALockSinceTheRecoveryStopsALostCueOnItsNodesReturn) {
  lose_survivor();
  cue(15s, {route("mon1", "cam2"), route("mon2", "cam2")});
  cut_node_off();
  lose_the_others();
  confirm();
  lock(survivor, "mon1");
  tap = nullptr;
  EXPECT_THAT(watch("mon1", 10s), testing::ElementsAre("cam1 cam1"));
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
  EXPECT_THAT(serialize(await(send(survivor, "GET", "/api/v1/locks"))), HasSubstr("mon1"));
}

// The node of mon1 and mon2 is away over the recovery, and that of far1 and far2 is not.
class LostWholeCue : public Adopted, public testing::WithParamInterface<const char*> {};

TEST_P(LostWholeCue, IsStoppedWholeByALockSinceTheRecovery) {
  lose_survivor();
  cue(15s, {route("mon1", "cam2"), route("mon2", "cam2"), route("far1", "cam2"), route("far2", "cam2")},
      true);
  const std::string far = playing("far1") + playing("far2");
  cut_node_off();
  lose_the_others();
  confirm();
  run(6s);  // nearer to its frame than a third party's take could be stopped
  lock(survivor, GetParam());
  const std::string answer = "/api/v1/salvos/" + std::to_string(ids_);
  tap = nullptr;
  EXPECT_THAT(watch("mon2", 10s), testing::ElementsAre("cam1 cam1"));
  EXPECT_EQ(playing("far1") + playing("far2"), far);
  for (std::size_t place = 0; place < 4; ++place) EXPECT_EQ(state_of("cue", place), "cancelled");
  EXPECT_THAT(serialize(await(send(survivor, "GET", answer))), testing::Not(HasSubstr("its take in")));
}

INSTANTIATE_TEST_SUITE_P(Adopted, LostWholeCue, testing::Values("mon1", "far1"));

TEST_F(Adopted, ALockStopsALostWholeCueThoughItsNodeIsAwayUntilTheFrame) {
  lose_survivor();
  cue(10s, {route("mon1", "cam2"), route("far1", "cam2"), route("mon2", "cam2")}, true);
  cut_node_off();
  lose_the_others();
  confirm();
  lock(survivor, "mon1");
  EXPECT_THAT(serialize(salvo(std::to_string(ids_))), HasSubstr("cue"));
  EXPECT_THAT(watch("far1", 4s), testing::ElementsAre("cam1 cam1"));
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  expect_on_return("cam1");
  EXPECT_EQ(playing("far1") + playing("mon2"), "cam1 cam1cam1 cam1");
  EXPECT_EQ(state_of("cue", 0) + state_of("cue", 1) + state_of("cue", 2), "revertedcancelledreverted");
}

// No node has told of the salvo when the lock is made. The parameter is how long that of far1 then stays
// away.
class UnheardWholeCue : public Adopted, public testing::WithParamInterface<int> {};

TEST_P(UnheardWholeCue, IsStoppedWholeByALockThatCameFirst) {
  lose_survivor();
  cue(15s, {route("mon1", "cam2"), route("far1", "cam2"), route("mon2", "cam2")}, true);
  const auto is_replica = [&](ProcessId id) { return std::ranges::count(plant.replicas, id) != 0; };
  tap = [&](ProcessId from, ProcessId to, std::string_view) {
    return plant.processes[is_replica(from) ? to : from].destinations.empty();
  };
  lose_the_others();
  confirm();
  lock(survivor, "mon1");
  ASSERT_EQ(playing("far1"), "cam1 cam1");
  run(GetParam() * 1s);
  cut_node_off();
  run(10s);
  EXPECT_EQ(playing("far1"), "cam1 cam1");
  EXPECT_EQ(state_of("cue", 1), GetParam() == 0 ? "cancelled" : "reverted");
  expect_on_return("cam1");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

INSTANTIATE_TEST_SUITE_P(Adopted, UnheardWholeCue, testing::Values(0, 10));

// The parameter is what it names for mon1, which plays cam3.
class LostSavedSalvo : public Adopted, public testing::WithParamInterface<std::string> {};

TEST_P(LostSavedSalvo, IsStoppedByALockAtAnAbsentNodeUnlessItNamesWhatPlays) {
  lose_survivor();
  accept(first, "salvos", R"({"id": "first", "routes": [{"destination": "mon1", "source": "cam3"}]})");
  const json::array routes{json::object{{"destination", "mon1"}, {"source", GetParam()}},
                           json::object{{"destination", "far1"}, {"source", "cam2"}},
                           json::object{{"destination", "mon2"}, {"source", "cam2"}}};
  const json::object saved{{"id", "save"}, {"routes", routes}};
  ASSERT_EQ(verdict(await(send(first, "PUT", "/api/v1/saved/news", saved))), "\"accepted\"");
  const json::value fire{{"id", "cue"}, {"frame", frame_in(12s).value}, {"require", "all"}};
  accept(first, "saved/news/fire", serialize(fire).c_str());
  run(500ms);
  cut_node_off();
  lose_the_others();
  confirm();
  lock(survivor, "mon1");
  run(8s);
  expect_on_return("cam3");
  for (const char* name : {"far1", "mon2"})
    EXPECT_EQ(playing(name), GetParam() == "cam3" ? "cam2 cam2" : "cam1 cam1");
}

INSTANTIATE_TEST_SUITE_P(Adopted, LostSavedSalvo, testing::Values("cam3", "cam4"));

TEST_F(Adopted, ALostCancelOfAWholeCueReachesANodeThatHasRestarted) {
  cue(15s, {route("mon1", "cam2"), route("far1", "cam2")}, true);
  lose_survivor();
  ASSERT_EQ(await(send(first, "DELETE", "/api/v1/salvos/cue")).at("outcome"), "accepted");
  run(1s);
  sim.kill(process("out1"), true);
  lose_the_others();
  confirm();
  sim.start(process("out1"));
  run(10s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(state_of("cue", 0), "cancelled");
}

TEST_F(Adopted, ALostSavedSalvoYieldsToALockOnWhatItNames) {
  accept(first, "salvos", R"({"id": "first", "routes": [{"destination": "mon1", "source": "cam3"}]})");
  const json::value saved = json::parse(R"({"id": "save", "routes": [
      {"destination": "mon1", "source": "cam3"}, {"destination": "mon2", "source": "cam2"}]})");
  ASSERT_EQ(verdict(await(send(first, "PUT", "/api/v1/saved/news", saved))), "\"accepted\"");
  lose_survivor();
  const json::value fire{{"id", "cue"}, {"frame", frame_in(15s).value}, {"require", "all"}};
  accept(first, "saved/news/fire", serialize(fire).c_str());
  run(500ms);
  cut_node_off();
  lose_the_others();
  confirm();
  lock(survivor, "mon1");
  tap = nullptr;
  EXPECT_THAT(watch("mon1", 10s), testing::ElementsAre("cam3 cam3"));
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
  EXPECT_NE(state_of("cue", 0), "cancelled");
}

class LostReschedule : public Adopted {
 protected:
  // Returns the frame that it cut on.
  json::value miss_and_cut() {
    const SalvoRequest request = cue(3s, {route("mon1", "cam2")});
    lose_survivor();
    lose_source("cam2", 900ms);
    run(3s);
    json::value frame = await(send(first, "GET", "/api/v1/salvos/cue")).at_pointer("/routes/0/frame");
    EXPECT_GT(frame.as_int64(), cut_of(request.frame->value));
    EXPECT_EQ(playing("mon1"), "cam2 cam2");
    return frame;
  }
};

TEST_F(LostReschedule, TheRecordHasTheFrameThatTheTakeCutOn) {
  const json::value frame = miss_and_cut();
  lock(first, "mon1");  // its push leaves the settled take out
  lose_the_others();
  confirm();
  EXPECT_EQ(salvo("cue").at_pointer("/routes/0/frame"), frame);
  EXPECT_EQ(salvo("cue").at_pointer("/routes/0/renamed"), true);
}

TEST_F(LostReschedule, TheRecordHasThatFrameThoughTheNodeHasMovedOn) {
  const json::value frame = miss_and_cut();
  cut(first, "mon1", "cam3");
  lock(first, "mon1");
  lose_the_others();
  confirm();
  EXPECT_EQ(salvo("cue").at_pointer("/routes/0/frame"), frame);
}

TEST_F(LostReschedule, TheRecordDoubtsItsFrameIfTheNodeHasRestartedToo) {
  miss_and_cut();
  cut(first, "mon1", "cam3");
  sim.kill(process("out1"), true);
  sim.start(process("out1"));
  run(5s);
  lock(first, "mon1");
  lose_the_others();
  confirm();
  EXPECT_THAT(serialize(salvo("cue")), HasSubstr("may have been given a later frame"));
}

TEST_F(LostReschedule, TheRecordHasTheFrameOfATakeThatWasThenCancelled) {
  cue(3s, {route("mon1", "cam2")});
  lose_survivor();
  lose_source("cam2", 60s);
  const auto is_rescheduled = [&] {
    return serialize(await(send(first, "GET", "/api/v1/salvos/cue"))).find("renamed") != std::string::npos;
  };
  for (int tries = 0; tries < 100 && !is_rescheduled(); ++tries) run(50ms);
  ASSERT_TRUE(is_rescheduled());
  ASSERT_EQ(await(send(first, "DELETE", "/api/v1/salvos/cue")).at_pointer("/routes/0/state"), "cancelled");
  const json::value frame = await(send(first, "GET", "/api/v1/salvos/cue")).at_pointer("/routes/0/frame");
  run(1s);
  lose_the_others();
  confirm();
  EXPECT_EQ(state_of("cue", 0), "cancelled");
  EXPECT_EQ(salvo("cue").at_pointer("/routes/0/frame"), frame);
}

TEST_F(Adopted, ALockThatAnEmptyRegistryTookStaysAndStopsALostCue) {
  cut(first, "mon1", "cam3");
  cue(12s, {route("mon1", "cam2")});
  cut_node_off();  // or else the lock is refused
  lose_every_disk();
  lock(survivor, "mon1");
  tap = nullptr;
  confirm();
  EXPECT_THAT(watch("mon1", 6s), testing::ElementsAre("cam3 cam3"));
  EXPECT_THAT(serialize(await(take(survivor, "mon1", "cam4"))), HasSubstr("locked"));
}

TEST_F(Adopted, AnUnlockSinceTheRecoveryStays) {
  lock(first, "mon1");
  lose_survivor();
  SalvoRequest over{.id = "over", .routes = {route("mon1", "cam2")}, .override_locks = true};
  ASSERT_EQ(submit(first, over)->outcome, Outcome::accepted);
  run(1s);
  cut_node_off();
  lose_the_others();
  confirm();
  accept(survivor, "unlock", R"({"id": "unlock", "destinations": ["mon1"]})");
  expect_on_return("cam2");
  cut(survivor, "mon1", "cam3");
}

// So the node is ahead on one destination, and behind on the other.
TEST_F(Adopted, OnlyTheTimelinesThatAreLaterThanTheLogAreCopied) {
  const DestinationId mon1 = plant.destination_ids.at("mon1");
  tap = [&](ProcessId, ProcessId, std::string_view bytes) {
    Pooled<pb::Control> message;
    pb::Timeline timeline;
    return !message.parse(bytes) || message->push().timelines().empty() ||
           !timeline.ParseFromString(message->push().timelines(0)) || timeline.destination() != mon1;
  };
  schedule(12s, route("mon1", "cam2"));
  lose_survivor();
  submit(first, {.id = "lost", .routes = {route("mon2", "cam3")}});
  run(1s);
  lose_the_others();
  ASSERT_EQ(playing("mon2"), "cam3 cam3");
  tap = nullptr;
  confirm();
  expect_on_return("cam2");
  EXPECT_EQ(playing("mon2"), "cam3 cam3");
}

// The other two still have a quorum, which the survivor cannot hear. Its adoption does not reach the node.
TEST_F(Adopted, ANodeThatHasSentItsTimelinesTakesNoMoreFromTheOldEpoch) {
  tap = [&](ProcessId from, ProcessId to, std::string_view bytes) {
    Pooled<pb::Control> message;
    if (from == survivor && message.parse(bytes) && message->has_push()) return false;
    return (from != survivor || to > survivor) && (to != survivor || from > survivor);
  };
  run(3s);
  confirm();
  EXPECT_THAT(serialize(await(take(first, "mon1", "cam2"))), HasSubstr("fabric recover"));
  EXPECT_THAT(watch("mon1", 1s), testing::ElementsAre("cam1 cam1"));
}

TEST_F(Adopted, ARestoreIsOneSalvoOnOneFrame) {
  submit(first, {.id = "away", .routes = {route("mon1", "cam2"), route("far1", "cam3")}});
  lose_survivor();
  cut(first, "mon2", "cam4");
  cue(10s, {route("mon3", "cam2")});
  lose_the_others();
  const std::string id(restore(backup).at("salvo").as_string());
  run(8s);
  const json::value made = salvo(id);
  ASSERT_GE(made.at("routes").as_array().size(), 3);
  for (std::size_t i = 0; i < made.at("routes").as_array().size(); ++i) {
    EXPECT_EQ(made.at("routes").at(i).at("frame"), cut_of(made.at("frame").as_int64()));
    EXPECT_EQ(state_of(id, i), "cut");
  }
  for (const char* name : {"mon1", "mon2", "mon3", "far1"}) EXPECT_EQ(seen_by(survivor, name), "cam1");
  EXPECT_EQ(state_of("cue"), "cancelled");
}

TEST_F(Adopted, ARestoreIsOnRecordForANodeThatWasStopped) {
  cut(first, "mon1", "cam2");
  sim.kill(process("out1"), true);
  run(2s);
  const std::string id(restore(backup).at("salvo").as_string());
  run(2s);
  sim.start(process("out1"));
  expect_on_return("cam1");
  EXPECT_EQ(state_of(id), "resumed");
}

TEST_F(Adopted, ARestoreLeavesALockThatOnlyAnAbsentNodeKnew) {
  cut(first, "mon1", "cam3");
  lose_survivor();
  cut(first, "mon2", "cam2");
  for (const char* name : {"mon1", "mon2"}) lock(first, name);
  cut(first, "mon3", "cam2");
  cut_node_off();
  lose_the_others();
  restore(backup);
  run(3s);
  tap = nullptr;
  EXPECT_THAT(watch("mon1", 3s), testing::ElementsAre("cam3 cam3"));
  EXPECT_EQ(seen_by(survivor, "mon2"), "cam2");
  EXPECT_EQ(seen_by(survivor, "mon3"), "cam1");
  EXPECT_EQ(await(send(survivor, "GET", "/api/v1/locks")).as_array().size(), 2);
}

TEST_F(Adopted, AnOverridingRestoreRecordsSuchALock) {
  lose_survivor();
  cut(first, "mon1", "cam2");
  lock(first, "mon1");
  cut_node_off();
  lose_the_others();
  restore(backup, "&override=true");
  expect_on_return("cam1");
  EXPECT_EQ(status(survivor)->contents().overrides.size(), 1);
}

TEST_F(Adopted, ARestoreLeavesACueThatCutOnALockedOutputWithNoQuorum) {
  lock(first, "mon1");
  SalvoRequest over{.id = "over", .frame = frame_in(4s), .routes = {route("mon1", "cam2")}};
  over.override_locks = true;
  ASSERT_EQ(submit(first, over)->outcome, Outcome::accepted);
  lose_survivor();
  cut_node_off();
  lose_the_others();
  restore(backup);
  start(4s);
  tap = nullptr;
  EXPECT_THAT(watch("mon1", 3s), testing::ElementsAre("cam2 cam2"));
  EXPECT_EQ(state_of("over"), "cut");
}

TEST_F(Adopted, ARestoreWarnsOfADeadSource) {
  for (const char* name : {"mon1", "mon2"}) cut(first, name, "cam2");
  const auto warnings = [&] {
    return await(send(survivor, "POST", "/api/v1/admin/restore", backup)).at("warnings");
  };
  EXPECT_EQ(warnings(), json::array());
  lose_source("cam1", 2s);
  run(1500ms);
  EXPECT_THAT(serialize(warnings()), HasSubstr("is absent, and the backup routes it to mon1, mon2\""));
  sim.kill(process("in"), true);
  run(5s);
  EXPECT_THAT(serialize(restore(backup).at("warnings")), HasSubstr("which is not heard"));
}

}  // namespace
}  // namespace fabric::test
