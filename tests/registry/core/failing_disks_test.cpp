// What replicas answer while their disks are slow, hung or corrupt.
#include <boost/algorithm/string/replace.hpp>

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

TEST_F(FailingDisks, ALookUpDoesNotMissACancelThatIsStillBeingWritten) {
  SalvoRequest take = by("ada", {route("mon1", "cam2")});
  take.frame = frame_in(1h);
  submit(take);
  slow_disks(plant.replicas, 900ms);
  const ProcessId via = follower();
  const SalvoRequest other = lock("ada", "mon3");
  on(via, [=, this](LocalTime now) { registry(via).submit(now, other, [](const Answer&) {}); });
  run(20ms);
  on(via, [=, this](LocalTime now) { registry(via).cancel(now, take.id, "ada", [](const Answer&) {}); });
  run(20ms);
  const Answer found = lookup(take.id);
  EXPECT_TRUE(found->outcome == Outcome::unknown || is_called_off(found->routes.at(0).state));
}

// One node is paused over the frame, and the entry that would withdraw its take is then held up.
TEST_F(FailingDisks, ACancelIsNotRefusedWhileOneOfItsTakesIsUndecided) {
  SalvoRequest take = by("ada", {route("mon1", "cam2"), route("far1", "cam2")});
  take.frame = frame_in(1s);
  ASSERT_EQ(submit(take)->outcome, Outcome::accepted);
  run(900ms);
  sim.set_paused(process("out2"), true);
  run(400ms);
  sim.at(sim.now() + 100ms, [this] { slow_disks(plant.replicas, 3s); });
  EXPECT_EQ(cancel(take.id)->outcome, Outcome::unknown);
}

TEST(FullDisks, ATakeThatNoDiskStoredNeverAirs) {
  for (const char* replicas : {"reg1", "{reg1,reg2,reg3}"}) {
    std::string hall(kHall);
    boost::replace_all(hall, "reg{1..3}", replicas);
    if (replicas[0] != '{') boost::replace_all(hall, "reg2,reg3,", "");
    Rig rig(kCameras, hall);
    rig.start();
    const ProcessId via = rig.process("reg1");
    rig.sim.inject({.kind = FaultKind::disk_full,
                    .start = rig.sim.now(),
                    .end = rig.sim.now() + 10s,
                    .targets = rig.plant.replicas});
    ASSERT_EQ(rig.submit(via, {.id = "late", .routes = {rig.route("mon1", "cam2")}})->outcome,
              Outcome::unknown);
    rig.run(12s);
    EXPECT_EQ(rig.playing("mon1"), "cam1 cam1") << replicas;
    const Answer again = rig.submit(via, {.id = "late", .routes = {rig.route("mon1", "cam3")}});
    EXPECT_EQ(again->outcome, Outcome::accepted) << replicas;
    for (const ProcessId replica : rig.plant.replicas) rig.sim.kill(replica, true);
    for (const ProcessId replica : rig.plant.replicas) rig.sim.start(replica);
    rig.run(5s);
    EXPECT_EQ(rig.playing("mon1"), "cam3 cam3") << replicas;
  }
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
