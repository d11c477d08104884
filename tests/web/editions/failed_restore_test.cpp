// A restore whose replica's disk is full, in virtual time.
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

}  // namespace
}  // namespace fabric::test
