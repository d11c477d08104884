// A host that has taken up an edition never starts a replica that it removes, so no vote may rest on that
// one.
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

TEST(LeavingReplica, NoPowerCutLeavesTheOthersWaitingForIt) {
  struct Cut : Apply {
    void TestBody() override {}

    // As soon as any process has been told of the edition.
    void check(bool leader_leaves) {
      const ProcessId leaver = leader_leaves ? leader() : follower();
      std::vector<ProcessId> staying = plant.replicas;
      std::erase(staying, leaver);
      const std::string names =
          fmt::format("{},{},reg4", plant.processes[staying[0]].name, plant.processes[staying[1]].name);
      const std::string listed = "{" + names + "}";
      bool told = false;
      tap = [&](ProcessId, ProcessId, std::string_view bytes) {
        pb::Control message;
        told = told || (message.ParseFromString(std::string(bytes)) && message.has_edition());
        return true;
      };
      const Reply answer = order(staying[0], {{"reg{1..3}", listed}, {"reg1,reg2,reg3", names}});
      for (int step = 0; step < 30'000 && !told; ++step) run(100us);
      ASSERT_TRUE(told) << *answer;
      tap = nullptr;
      for (const ProcessId id : plant.replicas) sim.kill(id, true);
      for (const ProcessId id : staying) sim.start(id);
      run(5s);
      EXPECT_EQ(verdict(await(take(staying[0], "mon1", "cam2"))), "\"accepted\"") << leader_leaves;
    }
  };
  Cut().check(false);
  Cut().check(true);
}

class Leaving : public Apply {
 protected:
  // The leader is removed. One follower never hears of it, and the other dies at once.
  void remove_leader() {
    std::erase(staying, leaver);
    const std::string names =
        fmt::format("{},{},reg4", plant.processes[staying[0]].name, plant.processes[staying[1]].name);
    const std::string listed = "{" + names + "}";
    tap = [this](ProcessId from, ProcessId to, std::string_view) {
      return from != staying[1] && to != staying[1];
    };
    const Reply answer = order(leaver, {{"reg{1..3}", listed}, {"reg1,reg2,reg3", names}});
    while (answer->is_null()) run(100us);
    ASSERT_EQ(verdict(*answer), "\"accepted\"");
    sim.kill(staying[0], true);
    run(2s);
  }

  std::string recover(ProcessId via) {
    return verdict(await(send(via, "POST", "/api/v1/admin/recover?confirm=0")));
  }

  const ProcessId leaver = leader();
  std::vector<ProcessId> staying = plant.replicas;
};

TEST_F(Leaving, AReplicaStartsNoEpochThatWouldUndoItsRemoval) {
  remove_leader();
  EXPECT_THAT(recover(leaver), testing::HasSubstr("has not taken up a change"));
}

TEST_F(Leaving, AReplicaStaysIfAnotherRecoversWithoutItsRemoval) {
  remove_leader();
  tap = [this](ProcessId from, ProcessId to, std::string_view) { return from != leaver && to != leaver; };
  run(3s);
  ASSERT_EQ(recover(staying[1]), "\"accepted\"");
  tap = nullptr;
  run(5s);
  EXPECT_EQ(verdict(await(take(leaver, "mon1", "cam2"))), "\"accepted\"");
}

TEST_F(Apply, AChangeOfReplicasIsAnsweredOnlyOnceItsReplicaRunsIt) {
  const ProcessId via = process("reg1");
  const json::value answer =
      await(order(via, {{"reg{1..3}", "reg{1,2,4}"}, {"reg1,reg2,reg3", "reg1,reg2,reg4"}}));
  EXPECT_EQ(verdict(answer), "\"accepted\"");
  EXPECT_FALSE(answer.as_object().contains("resent"));
  EXPECT_FALSE(registry(via).log().has_vote(process("reg3")));
}

}  // namespace
}  // namespace fabric::test
