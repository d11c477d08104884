// What the registry may say and do while a node holds routes, locks and salvos that the log lacks.
#include "tests/known_issue.h"
#include "tests/web/editions/forced_recovery.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

// The node of mon1 is away over a forced recovery. That of far1 is not.
class UnadoptedNode : public RecoveryWithoutANode {
 protected:
  void recover_without_it() {
    run(500ms);
    cut_node_off();
    lose_the_others();
    confirm();
    start(3s);
  }

  SalvoRequest lose_cue(Nanos in, std::vector<RouteRequest> routes) {
    lose_survivor();
    SalvoRequest cue{.id = "cue", .frame = frame_in(in), .routes = std::move(routes)};
    EXPECT_EQ(submit(first, cue)->outcome, Outcome::accepted);
    return cue;
  }

  std::string said(const std::string& method, const std::string& path, const char* body = "null") {
    return serialize(await(send(survivor, method, "/api/v1/" + path, json::parse(body))));
  }

  const Edits without_it{{"{in,out1,out2}", "{in,out2}"},
                         {"reg3,in,out1}", "reg3,in}"},
                         {R"({ name = "mon{1..4}", node = "out1", route = "cam1" }, )", ""}};
};

constexpr const char* kNotHeard = "has not been heard since a forced recovery";

TEST_F(UnadoptedNode, NothingThatItMayPlayIsRemovedOrDrained) {
  for (const auto& [name, id] : plant.destination_ids)
    submit(first, {.id = name, .routes = {{id, {kNoFlow, kNoFlow}}}});
  run(1s);
  lose_survivor();
  cut(first, "mon1", "cam4");
  recover_without_it();
  EXPECT_THAT(change(survivor, {kFewerCameras}), HasSubstr(kNotHeard));
  EXPECT_THAT(change(survivor, {kFewerMonitors}, {{"force", true}}), HasSubstr(kNotHeard));
  EXPECT_THAT(change(survivor, without_it), HasSubstr(kNotHeard));
  EXPECT_THAT(said("GET", "nodes/in/drain"), HasSubstr(kNotHeard));
  expect_on_return("cam4");
}

TEST_F(UnadoptedNode, WhatCannotTouchItGoesAhead) {
  lose_survivor();
  recover_without_it();
  EXPECT_THAT(said("GET", "nodes/reg1/drain"), HasSubstr(R"("possible":true)"));
  EXPECT_THAT(said("PUT", "saved/far", R"({"id": "save", "current": ["far1"]})"), HasSubstr("accepted"));
  EXPECT_EQ(change(survivor, {kMoreCameras}), "\"accepted\"");
}

TEST_F(UnadoptedNode, KnownIssueAFireOfNoSavedSalvoIsRejected) {
  const KnownIssue issue("it has no verdict");
  lose_survivor();
  recover_without_it();
  EXPECT_EQ(submit(survivor, {.id = "fire", .intent = ask::Fire{.name = "none"}})->outcome, Outcome::rejected)
      << "it has no verdict";
}

TEST_F(UnadoptedNode, ItsRoutesAreNotCopiedUntilItIsBack) {
  lose_survivor();
  cut(first, "mon1", "cam4");
  recover_without_it();
  EXPECT_THAT(said("GET", "admin/backup"), HasSubstr(kNotHeard));
  EXPECT_THAT(said("GET", "destinations/mon1"), HasSubstr(kNotHeard));
  EXPECT_THAT(said("PUT", "saved/all", R"({"id": "save", "current": true})"), HasSubstr(kNotHeard));
  expect_on_return("cam4");
  EXPECT_THAT(said("GET", "admin/backup"), HasSubstr(R"({"destination":"mon1","source":"cam4"})"));
}

TEST_F(UnadoptedNode, ARestoreThatLostNothingLeavesNoDoubtAboutIt) {
  const json::value backup = get("/api/v1/admin/backup");
  cut_node_off();
  run(2s);
  confirm("restore", backup.as_object());
  EXPECT_THAT(said("GET", "admin/backup"), HasSubstr("fabric_backup"));
  EXPECT_THAT(said("GET", "salvos/none"), HasSubstr("not_found"));
  EXPECT_EQ(change(survivor, {kFewerCameras}), "\"accepted\"");
}

TEST_F(UnadoptedNode, ACancelOfASalvoThatOnlyItHoldsIsKept) {
  lose_cue(20s, {route("mon1", "cam2")});
  recover_without_it();
  for (const char* method : {"GET", "DELETE"})
    EXPECT_THAT(said(method, "salvos/cue"), HasSubstr(R"("outcome":"unknown")"));
  EXPECT_THAT(said("GET", "history/cue"), HasSubstr(kNotHeard));
  for (const ProcessId id : plant.replicas) sim.kill(id, true);
  start(3s);
  expect_on_return("cam1");
  run(5s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(lookup("cue")->routes.at(0).state, TakeState::cancelled);
}

TEST_F(UnadoptedNode, ACancelThatCameAfterSuchASalvoHadCutLeavesIt) {
  lose_cue(3s, {route("mon1", "cam2")});
  recover_without_it();
  EXPECT_THAT(said("DELETE", "salvos/cue"), HasSubstr(R"("outcome":"unknown")"));
  expect_on_return("cam2");
  EXPECT_EQ(lookup("cue")->routes.at(0).state, TakeState::cut);
}

TEST_F(UnadoptedNode, AResendOfSuchASalvoIsNotRejected) {
  const SalvoRequest cue = lose_cue(25s, {route("mon1", "cam2")});
  recover_without_it();
  const Answer resent = submit(cue);
  EXPECT_EQ(resent->outcome, Outcome::unknown);
  EXPECT_THAT(resent->reason, HasSubstr(kNotHeard));
  expect_on_return("cam1");
  EXPECT_EQ(submit(cue)->outcome, Outcome::accepted);
  EXPECT_EQ(cancel("cue")->outcome, Outcome::accepted);
  run(10s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

// The other node has restarted, and so holds nothing of the salvo.
TEST_F(UnadoptedNode, ARouteThatAResendGoesAheadWithoutNeverCuts) {
  const SalvoRequest cue = lose_cue(20s, {route("mon1", "cam2"), route("far1", "cam2")});
  sim.kill(process("out2"), true);
  recover_without_it();
  const Answer resent = submit(cue);
  ASSERT_EQ(resent->outcome, Outcome::accepted);
  ASSERT_EQ(resent->routes.at(0).state, TakeState::rejected);
  tap = nullptr;
  run(12s);
  EXPECT_EQ(playing("mon1") + ", " + playing("far1"), "cam1 cam1, cam2 cam2");
}

TEST_F(UnadoptedNode, ALockSaysThatItIsUnconfirmed) {
  lose_cue(20s, {route("mon1", "cam2")});
  recover_without_it();
  EXPECT_THAT(said("POST", "locks", R"({"id": "near", "destinations": ["mon1"], "reason": "tx"})"),
              HasSubstr(R"("unconfirmed":true)"));
  EXPECT_THAT(said("POST", "locks", R"({"id": "far", "destinations": ["far1"], "reason": "tx"})"),
              testing::Not(HasSubstr("unconfirmed")));
}

TEST_F(UnadoptedNode, NothingWaitsForItOnceItIsRemoved) {
  lose_cue(600s, {route("mon1", "cam2"), route("far1", "cam2")});
  recover_without_it();
  ASSERT_EQ(change(survivor, without_it, {{"force", true}}), "\"accepted\"");
  EXPECT_EQ(cancel("cue")->outcome, Outcome::accepted);
  EXPECT_EQ(lookup("none")->outcome, Outcome::not_found);
  EXPECT_THAT(said("GET", "admin/backup"), HasSubstr("fabric_backup"));
}

using EstrangedNode = UnadoptedNode;

TEST_F(EstrangedNode, ALockThatItWouldNeverBeGivenIsRefused) {
  schedule(20s, route("mon1", "cam2"));
  lose_every_disk();
  EXPECT_THAT(said("POST", "locks", R"({"id": "lock", "destinations": ["mon1"], "reason": "tx"})"),
              HasSubstr("fabric recover"));
  EXPECT_THAT(said("POST", "unlock", R"({"id": "unlock", "destinations": ["mon1"]})"),
              HasSubstr("fabric recover"));
  EXPECT_EQ(said("GET", "locks"), "[]");
  EXPECT_NE(lookup("later")->outcome, Outcome::not_found);
}

TEST_F(EstrangedNode, AReplicaThatRestartsWithNoQuorumCallsNoNodeThat) {
  for (const ProcessId id : plant.replicas) sim.kill(id, true);
  sim.start(survivor);
  run(4s);
  EXPECT_THAT(said("PUT", "saved/all", R"({"id": "save", "current": true})"), HasSubstr("no quorum"));
}

}  // namespace
}  // namespace fabric::test
