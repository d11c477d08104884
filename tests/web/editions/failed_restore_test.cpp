// A restore whose replica's disk is full or slow, in virtual time.
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using FailedRestore = Apply;

TEST_F(FailedRestore, SaysSoAndNeverHappens) {
  const json::value backup = get("/api/v1/admin/backup");
  ASSERT_EQ(verdict(await(take(follower(), "mon1", "cam2"))), "\"accepted\"");
  ASSERT_EQ(submit({.id = "cue", .frame = frame_in(8s), .routes = {route("mon2", "cam2")}})->outcome,
            Outcome::accepted);
  run(1s);
  const ProcessId full = leader();
  sim.inject({.kind = FaultKind::disk_full, .start = sim.now(), .end = sim.now() + 4s, .targets = {full}});
  EXPECT_EQ(verdict(await(send(full, "POST", "/api/v1/admin/restore?confirm=0", backup))),
            "\"its disk cannot be written: the disk is full. Nothing has changed\"");
  run(2s);
  const ProcessId other = plant.replicas[full == plant.replicas[0] ? 1 : 0];
  ASSERT_EQ(verdict(await(take(other, "mon1", "cam3"))), "\"accepted\"");
  run(12s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
  EXPECT_TRUE(registry(full).log().serving());
  const std::string as_run = serialize(await(send(full, "GET", "/api/v1/as-run")));
  EXPECT_THAT(as_run, testing::HasSubstr("\"cue\""));
  EXPECT_THAT(as_run, testing::Not(testing::HasSubstr("restore")));
}

TEST_F(FailedRestore, NothingIsConfirmedWhileItIsWrittenThatItThenSetsAside) {
  const json::value backup = get("/api/v1/admin/backup");
  for (const bool leads : {true, false}) {
    for (const Nanos stall : {Nanos(1500ms), 2 * log::kTimeToWriteEpoch}) {
      const ProcessId slow = leads ? leader() : follower();
      const ProcessId other = leads ? follower() : leader();
      const std::string epoch = serialize(get("/api/v1/admin/log").at("epoch"));
      sim.inject({.kind = FaultKind::disk_slow,
                  .start = sim.now(),
                  .end = sim.now() + 100ms,
                  .targets = {slow},
                  .amount = stall});
      const Reply restored = send(slow, "POST", "/api/v1/admin/restore?confirm=" + epoch, backup);
      std::vector<std::string> confirmed;
      for (const TrueTime end = sim.now() + stall; sim.now() + 500ms < end;) {
        run(500ms);
        const json::value reply = await(take(other, "mon1", "cam2"));
        if (reply.at("outcome") == "accepted") confirmed.emplace_back(reply.at("id").as_string());
      }
      run(5s);
      EXPECT_EQ(verdict(await(restored)), stall < log::kTimeToWriteEpoch ? "\"accepted\"" : "\"unknown\"");
      EXPECT_THAT(confirmed, testing::Not(testing::IsEmpty()));
      for (const std::string& id : confirmed) EXPECT_EQ(lookup(id)->outcome, Outcome::accepted);
      EXPECT_EQ(playing("mon1"), "cam2 cam2");
    }
  }
}

// The replica is cut off while its disk writes the epoch.
TEST_F(FailedRestore, OneThatIsCutOffSetsNothingAsideThatIsConfirmedAfterIt) {
  const json::value backup = get("/api/v1/admin/backup");
  const ProcessId alone = follower();
  const ProcessId other = leader();
  sim.inject({.kind = FaultKind::disk_slow,
              .start = sim.now(),
              .end = sim.now() + 100ms,
              .targets = {alone},
              .amount = 500ms});
  const Reply restored = send(alone, "POST", "/api/v1/admin/restore?confirm=0", backup);
  run(200ms);
  tap = [alone](ProcessId from, ProcessId to, std::string_view) { return from != alone && to != alone; };
  EXPECT_EQ(verdict(await(restored)), "\"unknown\"");
  run(10s);
  ASSERT_EQ(verdict(await(take(other, "mon1", "cam2"))), "\"accepted\"");
  run(1s);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  tap = {};
  run(10s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2") << "a confirmed take is lost";
}

TEST_F(FailedRestore, ALateOneBeginsOnceEveryNodeSaysThatTheOtherReplicasAreGone) {
  const json::value backup = get("/api/v1/admin/backup");
  const ProcessId alone = follower();
  ASSERT_EQ(verdict(await(take(alone, "mon1", "cam2"))), "\"accepted\"");
  for (const ProcessId id : plant.replicas) {
    if (id != alone) sim.kill(id, true);
  }
  tap = [node = process("in")](ProcessId from, ProcessId, std::string_view) { return from != node; };
  run(3s);
  sim.inject({.kind = FaultKind::disk_slow,
              .start = sim.now(),
              .end = sim.now() + 4s,
              .targets = {alone},
              .amount = log::kTimeToWriteEpoch + 2s});
  ASSERT_EQ(verdict(await(send(alone, "POST", "/api/v1/admin/restore?confirm=0", backup))), "\"unknown\"");
  run(15s);
  EXPECT_THAT(serialize(await(send(alone, "GET", "/api/v1/admin/log"))), testing::HasSubstr("has not begun"));
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  tap = {};
  run(5s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(verdict(await(take(alone, "mon1", "cam3"))), "\"accepted\"");
}

TEST_F(FailedRestore, OneThatWasAcceptedOutlastsTheLossOfItsReplica) {
  ASSERT_EQ(verdict(await(take(follower(), "mon1", "cam2"))), "\"accepted\"");
  run(1s);
  const json::value backup = get("/api/v1/admin/backup");
  ASSERT_EQ(verdict(await(take(follower(), "mon1", "cam3"))), "\"accepted\"");
  run(1s);
  const ProcessId lost = leader();
  std::vector<ProcessId> others = plant.replicas;
  std::erase(others, lost);
  sim.inject({.kind = FaultKind::disk_slow,
              .start = sim.now(),
              .end = sim.now() + 2s,
              .targets = others,
              .amount = 700ms});
  ASSERT_EQ(verdict(await(send(lost, "POST", "/api/v1/admin/restore?confirm=0", backup))), "\"accepted\"");
  sim.kill(lost, true);
  sim.disk(lost).erase();
  sim.start(lost);
  run(8s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(verdict(await(take(lost, "mon1", "cam4"))), "\"accepted\"");
}

}  // namespace
}  // namespace fabric::test
