// Locks at a node that is away over a forced recovery or a restore, in virtual time.
#include "tests/web/editions/forced_recovery.h"

namespace fabric::test {
namespace {

class AbsentNodeLocks : public RecoveryWithoutANode {
 protected:
  void edit(ProcessId via, const char* who, Intent intent, bool overrides) {
    SalvoRequest request{.id = std::to_string(++ids_), .who = who};
    request.routes.push_back({.destination = plant.destination_ids.at("mon1")});
    request.intent = std::move(intent);
    request.override_locks = overrides;
    ASSERT_EQ(submit(via, request)->outcome, Outcome::accepted);
    run(200ms);
  }
  void lock(ProcessId via, const char* who) { edit(via, who, ask::Lock{"on air"}, false); }
  void unlock(ProcessId via, const char* who, bool overrides = false) {
    edit(via, who, ask::Unlock{}, overrides);
  }

  std::string owner() {
    const json::value locks = await(send(survivor, "GET", "/api/v1/locks"));
    return locks.as_array().empty() ? "" : locks.at(0).at("owner").as_string().c_str();
  }

  void recover_without_the_node() {
    run(500ms);
    cut_node_off();
    lose_the_others();
    confirm();
  }

  void lose_adas_lock() {
    lose_survivor();
    lock(first, "ada");
    recover_without_the_node();
  }

  void lose_a_cue(bool require_all) {
    lose_survivor();
    SalvoRequest cue{
        .id = "cue", .frame = frame_in(15s), .routes = {route("mon1", "cam2"), route("far1", "cam2")}};
    cue.require_all = require_all;
    ASSERT_EQ(submit(first, cue)->outcome, Outcome::accepted);
    run(500ms);
  }

  json::object back_up_locked_on_cam2() {
    cut(first, "mon1", "cam2");
    lock(first, "ada");
    return get("/api/v1/admin/backup").as_object();
  }

  void move_to_cam3() {
    unlock(first, "ada");
    cut(first, "mon1", "cam3");
  }
};

TEST_F(AbsentNodeLocks, ARestoreThatIsRepeatedStillCutsWhatItLocks) {
  const json::object backup = back_up_locked_on_cam2();
  for (const int times : {2, 3}) {
    move_to_cam3();
    cut_node_off();
    run(3s);
    for (int i = 0; i < times; ++i) confirm("restore", backup);
    expect_on_return("cam2");
    EXPECT_EQ(owner(), "ada");
  }
}

TEST_F(AbsentNodeLocks, ARestoreCutsWhatOnlyAnOldLogHasLocked) {
  const json::object backup = back_up_locked_on_cam2();
  lose_survivor();
  move_to_cam3();
  cut_node_off();
  lose_the_others();
  confirm("restore", backup);
  expect_on_return("cam2");
}

TEST_F(AbsentNodeLocks, ButNotIfItWasLockedAgain) {
  const json::object backup = back_up_locked_on_cam2();
  lose_survivor();
  move_to_cam3();
  lock(first, "bob");
  cut_node_off();
  lose_the_others();
  confirm("restore", backup);
  expect_on_return("cam3");
}

TEST_F(AbsentNodeLocks, ARestoreNamesALockThatMayHaveStoppedTheBackupsRoute) {
  const json::object backup = back_up_locked_on_cam2();
  move_to_cam3();
  cut_node_off();
  ASSERT_EQ(verdict(await(take(first, "mon1", "cam2"))), "\"accepted\"");
  lock(first, "bob");
  const json::value plan = await(send(survivor, "POST", "/api/v1/admin/restore", backup));
  EXPECT_THAT(serialize(plan.at("skipped")), testing::HasSubstr("mon1: locked by bob"));
  confirm("restore", backup);
  expect_on_return("cam3");
}

TEST_F(AbsentNodeLocks, AnUnlockDoesNotBringALostCueBack) {
  lose_a_cue(false);
  recover_without_the_node();
  lock(survivor, "bob");
  unlock(survivor, "bob");
  tap = nullptr;
  run(10s);
  EXPECT_EQ(playing("mon1") + playing("far1"), "cam1 cam1cam2 cam2");
  EXPECT_EQ(owner(), "");
}

TEST_F(AbsentNodeLocks, NorTheRestOfAWholeCueThatNoNodeHadToldOf) {
  lose_a_cue(true);
  tap = [&](ProcessId from, ProcessId to, std::string_view) {
    return plant.processes[from].destinations.empty() && plant.processes[to].destinations.empty();
  };
  lose_the_others();
  confirm();
  lock(survivor, "bob");
  unlock(survivor, "bob");
  cut_node_off();
  run(10s);
  EXPECT_EQ(playing("far1"), "cam1 cam1");
  expect_on_return("cam1");
}

TEST_F(AbsentNodeLocks, AnotherUsersUnlockLeavesALostLock) {
  lose_adas_lock();
  unlock(survivor, "bob");
  expect_on_return("cam1");
  EXPECT_EQ(owner(), "ada");
}

TEST_F(AbsentNodeLocks, SoItDoesAfterALockOfTheirOwn) {
  lose_adas_lock();
  lock(survivor, "bob");
  unlock(survivor, "bob");
  expect_on_return("cam1");
  EXPECT_EQ(owner(), "ada");
}

TEST_F(AbsentNodeLocks, ItsOwnerLiftsALostLock) {
  lose_adas_lock();
  unlock(survivor, "bob");
  unlock(survivor, "ada");
  expect_on_return("cam1");
  EXPECT_EQ(owner(), "");
  EXPECT_EQ(status(survivor)->contents().overrides.size(), 0);
}

TEST_F(AbsentNodeLocks, AnOverrideLiftsALostLockOnRecord) {
  lose_adas_lock();
  unlock(survivor, "bob", true);
  expect_on_return("cam1");
  EXPECT_EQ(owner(), "");
  EXPECT_EQ(status(survivor)->contents().overrides.size(), 1);
}

}  // namespace
}  // namespace fabric::test
