// What replicas answer while their disks are slow, hung or corrupt.
#include "tests/registry/core/operations.h"

namespace fabric::test {
namespace {

class FailingDisks : public Operations {
 protected:
  void slow_disks(std::vector<ProcessId> replicas, Nanos amount) {
    sim.inject(
        {.kind = FaultKind::disk_slow, .start = sim.now(), .targets = std::move(replicas), .amount = amount});
  }
};

// The take waits for the unlock, and is then appended behind another entry that is being written.
TEST_F(FailingDisks, ALookUpDoesNotMissAnEntryThatIsStillBeingWritten) {
  submit(lock("ada", "mon1"));
  slow_disks(plant.replicas, 950ms);
  const ProcessId via = follower();
  const auto send = [&](const SalvoRequest& request) {
    on(via, [=, this](LocalTime now) { registry(via).submit(now, request, [](const Answer&) {}); });
  };
  send(lock("ada", "mon3"));
  run(20ms);
  send(lock("ada", "mon1", Verb::unlock));
  run(20ms);
  const SalvoRequest take = by("ada", {route("mon1", "cam2")});
  ASSERT_EQ(submit(via, take)->outcome, Outcome::unknown);
  EXPECT_EQ(lookup(take.id)->outcome, Outcome::accepted);
  EXPECT_EQ(lookup("never sent")->outcome, Outcome::not_found);
}

TEST_F(FailingDisks, AFollowerWhoseDiskHangsGivesNoLease) {
  const ProcessId hung = follower();
  slow_disks({hung}, 1h);
  submit(leader(), lock("ada", "mon1"));
  run(1500ms);
  int grants = 0;
  int leases = 0;
  tap = [&](ProcessId from, ProcessId, std::string_view bytes) {
    pb::Control message;
    if (from == hung && message.ParseFromString(std::string(bytes)) && message.has_grant()) {
      ++grants;
      leases += message.grant().lease() ? 1 : 0;
    }
    return true;
  };
  run(1s);
  EXPECT_GT(grants, 0);
  EXPECT_EQ(leases, 0);
  EXPECT_FALSE(registry(leader()).log().hears(hung));
  EXPECT_EQ(submit(process("out1"), by("ada", {route("mon2", "cam2")}))->outcome, Outcome::accepted);
}

TEST_F(FailingDisks, NoRestartEndsTheWaitOfTwoCorruptLogs) {
  for (const ProcessId id : plant.replicas) sim.kill(id, true);
  sim.disk(plant.replicas[0]).corrupt();
  sim.disk(plant.replicas[1]).corrupt();
  for (int round = 0; round < 2; ++round) {
    for (const ProcessId id : plant.replicas) sim.start(id);
    run(3s);
    for (const ProcessId id : plant.replicas) EXPECT_FALSE(registry(id).log().serving());
    for (const ProcessId id : plant.replicas) sim.kill(id, true);
  }
}

}  // namespace
}  // namespace fabric::test
