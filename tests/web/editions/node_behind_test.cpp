// A node or router that cannot take an edition up, while the rest of the plant has.
#include "tests/known_issue.h"
#include "tests/registry/diagnosis/two_planes.h"
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class NodeBehind : public Apply {
 protected:
  void change_without_out1(const Edits& edits, const json::object& options = {}) {
    tap = [this](ProcessId, ProcessId to, std::string_view bytes) {
      pb::Control message;
      return to != process("out1") || !message.ParseFromString(std::string(bytes)) || !message.has_edition();
    };
    ASSERT_EQ(apply(edits, options), "\"accepted\"");
    run(600ms);
  }

  // Returns where to look it up.
  std::string accepted(const char* destination, const char* source) {
    EXPECT_EQ(verdict(await(take(leader(), destination, source))), "\"accepted\"");
    return "/api/v1/history/" + std::to_string(ids_);
  }

  std::string fate(const std::string& salvo) { return serialize(get(salvo).at("routes")); }
};

TEST_F(NodeBehind, ATakeOfAnAddedSourceFailsAndHoldsUpNoOther) {
  change_without_out1({kMoreCameras});
  const std::string salvo = accepted("mon1", "cam0");
  accepted("mon2", "cam2");
  run(600ms);
  EXPECT_EQ(shown("mon2"), "live \"cam2\"");
  EXPECT_THAT(fate(salvo), testing::Not(HasSubstr("\"cut\"")));
  run(3s);
  EXPECT_THAT(fate(salvo), HasSubstr("failed"));
  EXPECT_THAT(fate(salvo), HasSubstr("has not taken up"));
  EXPECT_THAT(serialize(get("/api/v1/destinations/mon1")), HasSubstr("had not taken up"));

  EXPECT_THAT(serialize(await(take(leader(), "mon1", "cam0"))), HasSubstr("see the log of \\\"out1"));
  accepted("mon1", "cam3");
  run(1s);
  EXPECT_EQ(shown("mon1"), "live \"cam3\"");
}

TEST_F(NodeBehind, ATakeBehindOneThatItCannotReadStillCuts) {
  change_without_out1({kMoreCameras});
  accepted("mon1", "cam0");
  accepted("mon1", "cam2");
  run(4s);
  EXPECT_EQ(shown("mon1"), "live \"cam2\"");
}

TEST_F(NodeBehind, AnAddedDestinationHoldsUpNoOtherAndPlaysOnceTheNodeHasCaughtUp) {
  change_without_out1({kMoreMonitors});
  const std::string salvo = accepted("mon2", "cam2");
  run(3s);
  EXPECT_THAT(fate(salvo), HasSubstr("\"cut\""));
  tap = {};
  run(2s);
  EXPECT_EQ(shown("mon0"), "live \"cam1\"");
}

TEST_F(NodeBehind, ATakeCutsIfTheNodeCatchesUpSoon) {
  change_without_out1({kMoreCameras});
  accepted("mon1", "cam0");
  run(500ms);
  tap = {};
  run(3s);
  EXPECT_EQ(shown("mon1"), "live \"cam0\"");
}

class NodeBehindWithCues : public NodeBehind {
 protected:
  void cue(const char* id, Nanos in, const char* source, const std::vector<const char*>& outputs = {"mon1"}) {
    json::array routes;
    for (const char* each : outputs)
      routes.push_back(json::object{{"destination", each}, {"source", source}});
    const json::object salvo{
        {"id", id}, {"frame", frame_in(in).value}, {"require", "all"}, {"routes", routes}};
    ASSERT_EQ(verdict(await(send(leader(), "POST", "/api/v1/salvos", salvo))), "\"accepted\"");
  }

  // The node has the first, and cannot read the timeline that the second is on.
  void cancel_the_first_of_two(Nanos first_in, const std::vector<const char*>& second_on = {"mon1"}) {
    cue("first", first_in, "cam2");
    run(500ms);
    change_without_out1({kMoreCameras});
    cue("second", 60s, "cam0", second_on);
    send(leader(), "DELETE", "/api/v1/salvos/first");
  }
};

TEST_F(NodeBehindWithCues, ACancelStopsOneThoughItCannotReadTheOther) {
  cancel_the_first_of_two(8s);
  run(10s);
  EXPECT_EQ(shown("mon1"), "failed \"cam1\"");
  EXPECT_EQ(lookup("first")->routes.at(0).state, TakeState::cancelled);
  EXPECT_THAT(fate("/api/v1/history/second"), HasSubstr("has not taken up"));
}

TEST_F(NodeBehindWithCues, TheOtherIsKeptIfItCatchesUpInTime) {
  cancel_the_first_of_two(20s);
  run(10s);
  tap = {};
  run(15s);
  EXPECT_EQ(lookup("first")->routes.at(0).state, TakeState::cancelled);
  run(40s);
  EXPECT_EQ(shown("mon1"), "live \"cam0\"");
}

TEST_F(NodeBehindWithCues, TheOtherIsKeptIfItNeverHadTheOneThatIsCancelled) {
  change_without_out1({kMoreCameras});
  cue("added", 13s, "cam0");
  cue("unread", 6s, "cam2");
  send(leader(), "DELETE", "/api/v1/salvos/unread");
  run(9s);
  tap = {};
  run(6s);
  EXPECT_EQ(shown("mon1"), "live \"cam0\"");
}

TEST_F(NodeBehindWithCues, KnownIssueTheOtherFailsWhole) {
  const KnownIssue issue("it has split");
  cancel_the_first_of_two(8s, {"mon1", "far1"});
  run(62s);
  ASSERT_THAT(shown("mon1"), HasSubstr("cam1"));
  EXPECT_THAT(shown("far1"), HasSubstr("cam1")) << "it has split";
}

TEST_F(NodeBehind, KnownIssueItGoesOnCuttingAfterASecondChange) {
  const KnownIssue issue("it is out of contact");
  change_without_out1({kMoreCameras});
  change_without_out1({kMoreCameras, kMoreMonitors});
  run(3s);
  EXPECT_EQ(await(take(leader(), "mon1", "cam2")).at("rejected"), 0) << "it is out of contact";
}

TEST_F(NodeBehind, KnownIssueTheCueOfARemovedOutputIsNotCalledCancelled) {
  const KnownIssue issue("its node has aired it");
  submit({.id = "cue", .frame = frame_in(6s), .routes = {route("mon1", "cam2")}});
  run(500ms);
  change_without_out1({kFewerMonitors}, {{"force", true}});
  run(7s);
  EXPECT_NE(lookup("cue")->routes.at(0).state, TakeState::cancelled) << "its node has aired it";
}

class RouterBehind : public Apply {
 protected:
  RouterBehind() : Apply("", kTwoPlanes) {}
};

TEST_F(RouterBehind, ADrainDoesNotLeaveAnAddedSourceToRoutersThatLackIt) {
  tap = [this](ProcessId, ProcessId to, std::string_view bytes) {
    pb::Control message;
    return !plant.processes[to].name.starts_with("red") || !message.ParseFromString(std::string(bytes)) ||
           !message.has_edition();
  };
  ASSERT_EQ(apply({kMoreCameras}), "\"accepted\"");
  run(3s);
  const auto drain = [&](const std::string& name) {
    return serialize(get("/api/v1/nodes/" + name + "/drain"));
  };
  EXPECT_THAT(drain("blue"), HasSubstr("\"possible\":true"));
  ASSERT_EQ(verdict(await(take(leader(), "mon1", "cam0"))), "\"accepted\"");
  EXPECT_THAT(drain("blue"), HasSubstr("has not taken up the change"));
  EXPECT_THAT(drain("red1"), HasSubstr("\"possible\":true"));
}

using RouterDrain = RouterBehind;

TEST_F(RouterDrain, DoesNotOvertakeTheUndrainThatFollowsIt) {
  const auto post = [&](const char* verb, const char* id) {
    return send(leader(), "POST", std::string("/api/v1/nodes/blue/") + verb, json::object{{"id", id}});
  };
  const Reply drain = post("drain", "first");
  run(100ms);
  await(post("undrain", "second"));
  const ProcessId asked = leader();
  run(500ms);
  sim.set_paused(asked, true);
  run(350ms);
  sim.set_paused(asked, false);
  EXPECT_THAT(verdict(await(drain)), HasSubstr("undrained after"));
  await(post("undrain", "third"));
  EXPECT_THAT(verdict(await(post("drain", "fourth"))), HasSubstr("accepted"));
}

TEST_F(RouterDrain, NorAtAReplicaThatDoesNotYetKnowTheTime) {
  const ProcessId asked = follower();
  sim.kill(asked, false);
  run(2s);
  sim.start(asked);
  const Reply drain = send(asked, "POST", "/api/v1/nodes/blue/drain", json::object{{"id", "first"}});
  run(100ms);
  await(send(leader(), "POST", "/api/v1/nodes/blue/undrain", json::object{{"id", "second"}}));
  EXPECT_THAT(verdict(await(drain)), HasSubstr("undrained after"));
}

TEST_F(RouterDrain, IsNotRefusedByAReplicaThatHasYetToHearFromTheRest) {
  const ProcessId asked = follower();
  sim.kill(asked, false);
  run(2s);
  sim.start(asked);
  run(200ms);
  const Reply preview = send(asked, "GET", "/api/v1/nodes/blue/drain");
  const Reply drain = send(asked, "POST", "/api/v1/nodes/spare/drain", json::object{{"id", "drain"}});
  EXPECT_THAT(serialize(await(preview)), HasSubstr("\"possible\":true"));
  EXPECT_THAT(verdict(await(drain)), HasSubstr("accepted"));
}

TEST_F(RouterDrain, IsNotCalledUnknownWhileItIsJudged) {
  for (const ProcessId asked : {leader(), follower()}) {
    const std::string id = plant.processes[asked].name;
    const Reply drain = send(leader(), "POST", "/api/v1/nodes/red1/drain", json::object{{"id", id}});
    run(50ms);
    EXPECT_NE(await(send(asked, "GET", "/api/v1/salvos/" + id)).at("outcome"), "not_found");
    await(drain);
  }
}

TEST_F(RouterDrain, IsNotRefusedForAnUndrainFromBeforeTheTimeWentBack) {
  await(send(leader(), "POST", "/api/v1/nodes/spare/undrain", json::object{{"id", "undrain"}}));
  sim.inject({.kind = FaultKind::clock_step,
              .start = sim.now(),
              .targets = present(plant.processes),
              .amount = -1h});
  run(20s);
  EXPECT_THAT(
      verdict(await(send(leader(), "POST", "/api/v1/nodes/spare/drain", json::object{{"id", "drain"}}))),
      HasSubstr("accepted"));
}

TEST_F(RouterDrain, IsJudgedAgainIfThePlantChangesMeanwhile) {
  const Reply drain = send(leader(), "POST", "/api/v1/nodes/blue/drain", json::object{{"id", "drain"}});
  ASSERT_THAT(apply({{"source = [", "source = [{ name = \"added\" }, "}}), HasSubstr("accepted"));
  EXPECT_THAT(verdict(await(drain)), HasSubstr("accepted"));
}

TEST_F(RouterDrain, IsRefusedThoughTheOtherPlaneHasOnlyJustDied) {
  for (const char* router : {"red1", "red2"}) sim.kill(process(router), true);
  EXPECT_THAT(
      verdict(await(send(leader(), "POST", "/api/v1/nodes/blue/drain", json::object{{"id", "drain"}}))),
      HasSubstr("would lose"));
}

}  // namespace
}  // namespace fabric::test
