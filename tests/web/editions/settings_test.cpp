// What restores, drains and changes to the plant do about nodes' settings, in virtual time.
#include "control/connection.pb.h"
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

constexpr std::string_view kEnds = R"(
  source = [{ name = "cam1" }, { name = "guest", node = "out2" }, { name = "spare{1..2}", node = "out1", spare = true }]
  destination = [{ name = "mon{1..3}", node = "out1", route = "cam1" }]
)";

class NodeSettings : public Apply {
 protected:
  NodeSettings() : Apply(kEnds) {}

  void connect(const std::string& destination, const std::string& spare, const std::string& stream) {
    if (playing(destination).ends_with(spare)) {  // a spare that plays is given no other stream
      submit({.id = std::to_string(++ids_), .routes = {route(destination, "cam1")}});
      run(1s);
    }
    const SalvoRequest request{
        .id = std::to_string(++ids_),
        .force = true,
        .routes = {route(destination, spare)},
        .settings = {{"out1", setting_key::input(spare, "audio"), connection(false, stream)},
                     {"out1", setting_key::receiver(destination, "audio"), connection(false, stream)}}};
    ASSERT_EQ(submit(request)->outcome, Outcome::accepted);
    run(3s);
  }

  void lock(const char* destination) {
    await(send(leader(), "POST", "/api/v1/locks",
               json::object{{"id", "lock"}, {"destinations", {destination}}, {"reason", "on air"}}));
  }

  json::value restore(const json::value& backup, const std::string& more = "") {
    json::value plan = await(send(leader(), "POST", "/api/v1/admin/restore?confirm=0" + more, backup));
    EXPECT_EQ(verdict(plan), "\"accepted\"");
    run(3s);
    return plan;
  }

  void set(const std::string& node, const std::string& key, const std::string& value,
           std::optional<FrameNumber> frame = {}) {
    ASSERT_EQ(
        submit({.id = std::to_string(++ids_), .frame = frame, .settings = {{node, key, value}}})->outcome,
        Outcome::accepted);
    run(1s);
  }

  std::string held(const std::string& node, const std::string& key) {
    const SettingPtr setting = find_setting(agent(process(node)).settings(), key);
    return setting && setting->values_size() > 0 ? setting->values().rbegin()->content() : "";
  }

  // Of a stream that names no address, and so goes nowhere.
  static std::string connection(bool enabled, const std::string& peer = "") {
    pb::Connection made;
    made.set_enabled(enabled);
    made.set_peer(peer);
    return made.SerializeAsString();
  }
};

TEST_F(NodeSettings, EachStartAndStopOfASenderIsAcceptedThoughEveryDiskTakes950Ms) {
  sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = plant.replicas, .amount = 950ms});
  const std::string key = setting_key::sender("guest", "audio");
  for (int turn = 0; turn < 8; ++turn) {
    const std::string value = connection(turn % 2 == 0);
    const Answer answer =
        submit(process("out2"), {.id = std::to_string(++ids_), .settings = {{"out2", key, value}}});
    ASSERT_EQ(answer->outcome, Outcome::accepted) << answer->reason;
    run(100ms);
    EXPECT_EQ(held("out2", key), value);
  }
}

TEST_F(NodeSettings, ANodeIsNotDrainedWhileItsSenderIsOnAir) {
  const auto objection = [&] { return serialize(get("/api/v1/nodes/out2/drain")); };
  const std::string key = setting_key::sender("guest", "audio");
  EXPECT_THAT(objection(), HasSubstr("\"possible\":true"));
  set("out2", key, connection(true));
  EXPECT_THAT(objection(), HasSubstr("its IS-05 sender is enabled"));
  set("out2", key, connection(false), frame_in(5s));
  EXPECT_THAT(objection(), HasSubstr("its IS-05 sender is enabled"));
  run(5s);
  EXPECT_THAT(objection(), HasSubstr("\"possible\":true"));
}

TEST_F(NodeSettings, NorIsOneWhoseControlIsCutOff) {
  set("out2", setting_key::sender("guest", "audio"), connection(true));
  sim.inject(
      {.kind = FaultKind::partition, .start = sim.now(), .targets = {process("out2")}, .control_only = true});
  run(4s);
  ASSERT_FALSE(status(follower())->process(process("out2")).alive);
  EXPECT_THAT(serialize(get("/api/v1/nodes/out2/drain")), HasSubstr("its IS-05 sender is enabled"));
}

TEST_F(NodeSettings, ARestoreWarnsOfADrainedSource) {
  await(take(leader(), "mon1", "guest"));
  const json::value backup = get("/api/v1/admin/backup");
  await(take(leader(), "mon1", "cam1"));
  run(1s);
  ASSERT_EQ(verdict(await(send(leader(), "POST", "/api/v1/nodes/out2/drain", json::object{{"id", "drain"}}))),
            "\"accepted\"");
  EXPECT_THAT(serialize(restore(backup).at("warnings")),
              HasSubstr("which is drained, and the backup routes it to mon1"));
}

TEST_F(NodeSettings, ADrainedNodesSenderCanOnlyBeSwitchedOff) {
  ASSERT_EQ(verdict(await(send(leader(), "POST", "/api/v1/nodes/out2/drain", json::object{{"id", "drain"}}))),
            "\"accepted\"");
  const std::string key = setting_key::sender("guest", "audio");
  EXPECT_THAT(submit({.id = "enable", .settings = {{"out2", key, connection(true)}}})->reason,
              HasSubstr("is drained"));
  set("out2", key, connection(false));
}

// The change is held up on its way to the leader.
TEST_F(NodeSettings, ASourceIsNotRemovedIfItsSenderWasEnabledAfterThatWasJudged) {
  const ProcessId via = follower();
  tap = [via](ProcessId from, ProcessId, std::string_view message) {
    pb::Control control;
    return from != via || !control.ParseFromString(std::string(message)) || !control.has_request();
  };
  const Reply removal = order(via, {{R"({ name = "guest", node = "out2" },)", ""}});
  run(100ms);
  const SettingChange enable{"out2", setting_key::sender("guest", "audio"), connection(true)};
  ASSERT_EQ(submit(leader(), {.id = "enable", .settings = {enable}})->outcome, Outcome::accepted);
  tap = nullptr;
  EXPECT_THAT(verdict(await(removal)), HasSubstr("its IS-05 sender is enabled"));
}

TEST_F(NodeSettings, ARestoreLeavesALockedDestinationItsStream) {
  connect("mon1", "spare1", "A");
  const json::value backup = get("/api/v1/admin/backup");
  connect("mon1", "spare2", "B");
  lock("mon1");
  EXPECT_THAT(serialize(restore(backup).at("skipped")), HasSubstr("mon1: locked"));
  EXPECT_EQ(playing("mon1"), "spare2 spare2");
  EXPECT_EQ(held("out1", setting_key::input("spare2", "audio")), connection(false, "B"));
  EXPECT_EQ(held("out1", setting_key::receiver("mon1", "audio")), connection(false, "B"));
}

TEST_F(NodeSettings, ARestoreTakesAnotherStreamOnTheSameSpareForACut) {
  connect("mon1", "spare1", "A");
  connect("mon2", "spare1", "A");
  const json::value backup = get("/api/v1/admin/backup");
  await(take(leader(), "mon2", "cam1"));
  connect("mon1", "spare1", "B");
  lock("mon1");
  EXPECT_THAT(serialize(restore(backup).at("skipped")),
              testing::AllOf(HasSubstr("mon1: locked"), HasSubstr("mon2: ")));
  EXPECT_EQ(held("out1", setting_key::input("spare1", "audio")), connection(false, "B"));
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(NodeSettings, AnOverridingRestoreReplacesTheStreamAndRecordsThat) {
  connect("mon1", "spare1", "A");
  const json::value backup = get("/api/v1/admin/backup");
  connect("mon1", "spare1", "B");
  lock("mon1");
  EXPECT_EQ(restore(backup, "&override=true").at("skipped"), json::array());
  EXPECT_EQ(held("out1", setting_key::input("spare1", "audio")), connection(false, "A"));
  EXPECT_EQ(status(leader())->contents().overrides.size(), 1);
}

TEST_F(NodeSettings, ARestoreNamesTheSenderOfASourceThatHasMovedAndAddsNone) {
  set("out2", setting_key::sender("guest", "audio"), connection(true));
  const json::value backup = get("/api/v1/admin/backup");
  ASSERT_EQ(apply({{R"("guest", node = "out2")", R"("guest")"}}, {{"force", true}}), "\"accepted\"");
  run(1s);
  const json::value plan = restore(backup);
  EXPECT_EQ(plan.at("settings"), json::array());
  EXPECT_THAT(serialize(plan.at("skipped")), HasSubstr("sender audio guest"));
}

TEST_F(NodeSettings, ASalvoThatWasSavedInALongerLogStillSkipsASpareWithAnotherStream) {
  connect("mon1", "spare1", "A");
  await(send(leader(), "PUT", "/api/v1/saved/tx",
             json::parse(R"({"id": "save", "routes": [{"destination": "mon2", "source": "spare1"}]})")));
  json::value backup = get("/api/v1/admin/backup");
  backup.at("saved").at(0).at("revision") = 100'000;
  restore(backup);
  const auto fire = [&](const char* id) {
    return serialize(await(send(leader(), "POST", "/api/v1/saved/tx/fire",
                                json::object{{"id", id}, {"force", true}, {"dry_run", true}})));
  };
  EXPECT_THAT(fire("before"), HasSubstr("\"rejected\":0"));
  connect("mon1", "spare1", "B");
  EXPECT_THAT(fire("after"), HasSubstr("another stream since"));
}

TEST_F(NodeSettings, ARestoredSalvoSkipsASpareThatALockHasKeptOnAnOlderStream) {
  connect("mon1", "spare1", "B");
  const json::value older = get("/api/v1/admin/backup");
  connect("mon1", "spare1", "A");
  await(send(leader(), "PUT", "/api/v1/saved/tx",
             json::parse(R"({"id": "save", "routes": [{"destination": "mon2", "source": "spare1"}]})")));
  const json::value newer = get("/api/v1/admin/backup");
  restore(older);
  lock("mon1");
  const std::string epoch = serialize(get("/api/v1/admin/log").at("epoch"));
  ASSERT_EQ(verdict(await(send(leader(), "POST", "/api/v1/admin/restore?confirm=" + epoch, newer))),
            "\"accepted\"");
  run(3s);
  const json::object fire{{"id", "fire"}, {"force", true}};
  EXPECT_THAT(serialize(await(send(leader(), "POST", "/api/v1/saved/tx/fire", fire))),
              HasSubstr("another stream since"));
}

TEST_F(NodeSettings, ASourceThatIsAddedAgainHasNoneOfItsOldSettings) {
  set("out2", setting_key::sender("guest", "audio"), connection(true));
  set("out2", setting_key::delay("guest"), "480");
  set("in", setting_key::delay("cam1"), "480");
  ASSERT_EQ(apply({{R"({ name = "guest", node = "out2" }, )", ""}}, {{"force", true}}), "\"accepted\"");
  run(1s);
  ASSERT_EQ(apply({}), "\"accepted\"");
  run(1s);
  EXPECT_EQ(held("out2", setting_key::sender("guest", "audio")), "");
  EXPECT_EQ(held("out2", setting_key::delay("guest")), "");
  EXPECT_EQ(held("in", setting_key::delay("cam1")), "480");
}

TEST(AudioDelay, OfPartOfAPacketPlaysAgainAfterARestart) {
  Rig rig(R"(
    formats.long = { channels = 1, encoding = "L16", packet_time = "4ms" }
    source = [{ name = "cam", audio = "long" }]
    destination = [{ name = "mon", node = "out1", audio = "long", route = "cam" }])");
  rig.start();
  for (const char* samples : {"480", "100", "1000"}) {
    rig.submit({.id = samples, .settings = {{"in", setting_key::delay("cam"), samples}}});
    rig.run(1s);
    rig.sim.kill(rig.process("in"), false);
    rig.sim.start(rig.process("in"));
    rig.run(3s);
    const std::uint64_t marked = rig.counter(rig.process("out1"), "frames_marked");
    rig.run(1s);
    EXPECT_EQ(rig.counter(rig.process("out1"), "frames_marked"), marked) << samples;
  }
}

TEST_F(NodeSettings, AnAudioDelayFollowsItsSourceToAnotherNode) {
  const std::string delay = setting_key::delay("guest");
  set("out2", delay, "480");
  const json::value backup = get("/api/v1/admin/backup");
  set("out2", delay, "960");
  ASSERT_EQ(apply({{R"("guest", node = "out2")", R"("guest", node = "in")"}}), "\"accepted\"");
  run(1s);
  EXPECT_EQ(held("in", delay), "960");
  EXPECT_EQ(held("out2", delay), "");
  restore(backup);
  EXPECT_EQ(held("in", delay), "480");
  EXPECT_EQ(held("out2", delay), "");
}

}  // namespace
}  // namespace fabric::test
