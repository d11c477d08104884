// The history and the answers say only what happened, at every moment.
#include "tests/registry/core/life.h"

namespace fabric::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using enum TakeState;

class OnRecord : public Life {
 protected:
  // As a follower shows it now, before the log has it.
  RouteResult shown(const std::string& id) {
    const auto now = status(follower());
    const auto& records = now->contents().records;
    for (std::size_t at = records.first(); at < records.end(); ++at) {
      if (records[at]->result.id == id) return now->as_run(*records[at], records[at]->result.routes.at(0));
    }
    throw std::runtime_error("not on record");
  }
  void restart_after(Nanos time) {
    sim.kill(process("out1"), false);
    tap = {};
    run(time);
    sim.start(process("out1"));
  }
  // Returns its id, once the node is back.
  std::string put_back_at_dead_node() {
    const std::string stray = take("cam2", 500ms);
    run(20ms);
    cut_off("out1");
    cancel(stray);
    run(1s);
    tap = {};
    std::string put_back;
    for (int look = 0; look < 2000 && !put_back.starts_with("put-back"); ++look) {
      const auto now = status(leader());
      put_back = now->contents().records[now->contents().records.end() - 1]->result.id;
    }
    restart_after(1s);
    run(3s);
    return put_back;
  }
};

TEST_F(OnRecord, ACutBehindATakeThatKeepsMissingIsFromWhatPlayed) {
  lose("cam2");
  take("cam2");
  run(30ms);
  SalvoRequest sound = by("ada", {route("mon1", "cam3")});
  sound.routes[0].flows[0] = kKeepFlow;
  submit(sound);
  run(300ms);
  const RouteResult run = shown(sound.id);
  ASSERT_EQ(run.state, cut);
  EXPECT_EQ(run.levels.at(0).from, route("mon1", "cam1").flows[1]);
}

TEST_F(OnRecord, ARestartAfterAWithdrawnTakeLeavesWhatPlayedBeforeUnknown) {
  const std::string stray = take("cam2", 500ms);
  const std::string next = take("cam3", 4s);
  run(20ms);
  cut_off("out1");
  cancel(stray);
  run(1s);
  ASSERT_EQ(playing("mon1"), "cam2 cam2");
  restart_after(3s);
  run(3s);
  ASSERT_EQ(state(next), resumed);
  EXPECT_THAT(as_run(next), ElementsAre("?>cam3", "?>cam3"));
}

// Unlocks that are on their way keep the second take from being recorded as soon as the first could be.
TEST_F(OnRecord, ALevelThatARestartSkippedIsNeverNamedAsWhatPlayedBefore) {
  take("cam2", 500ms);
  SalvoRequest second = by("ada", {route("mon1", "cam3"), route("far1", "cam3")});
  second.routes[0].flows[1] = kKeepFlow;
  second.require_all = true;
  second.frame = frame_in(600ms);
  submit(second);
  sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = plant.replicas, .amount = 20ms});
  sim.kill(process("out1"), false);
  sim.at(sim.now() + 1s, [&] { sim.start(process("out1")); });
  keep_sending(3s, [&] { return lock("bob", "far1", Verb::unlock); });
  EXPECT_EQ(shown(second.id).levels.at(0).from, kKeepFlow);
  run(1s);
  EXPECT_THAT(as_run(second.id), ElementsAre("?>cam3"));
}

TEST_F(OnRecord, ALockOfTwoTakesAtANodeThatIsSoonBackCancelsTheOneThatIsReplaced) {
  for (Nanos back = 0ms; back < 900ms; back += 60ms) {
    sim.kill(process("out1"), false);
    const std::string first = take("cam2");
    run(60ms);
    SalvoRequest request = lock("bob", "mon1");
    keep_sending(20ms, [&] { return request; });
    submit(overriding(by("bob", {route("mon1", "cam3")})));
    run(back);
    sim.start(process("out1"));
    run(3s);
    EXPECT_TRUE(is_called_off(state(first))) << back.count();
    submit(lock("bob", "mon1", Verb::unlock));
  }
}

TEST_F(OnRecord, APutBackThatFallsDueAtADeadNodeSaysSo) {
  const std::string put_back = put_back_at_dead_node();
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_THAT(lookup(put_back)->routes.at(0).reason, HasSubstr("restarted on the right sources"));
}

TEST_F(OnRecord, APutBackThatFallsDueAtADeadNodeHasItsLevels) {
  EXPECT_THAT(as_run(put_back_at_dead_node()), ElementsAre("(?>cam1)", "(?>cam1)"));
}

TEST_F(OnRecord, ANodeIsGivenTheNamesOfOtherNodesDestinationsWithItsAnswer) {
  const SalvoRequest salvo = later(by("ada", {route("mon1", "cam2"), route("far1", "cam2")}));
  submit(salvo);
  const ProcessId node = process("out1");
  const Answer answer = ask<SalvoResult>(
      node, [&](LocalTime now, auto done) { agent(node).cancel(now, salvo.id, "ada", done); });
  EXPECT_EQ(answer->outcome, Outcome::accepted);
  EXPECT_EQ(answer->routes.at(1).name, "far1");
  EXPECT_EQ(former_name(*answer, answer->routes.at(1).levels.at(1).level), "audio");
}

TEST_F(OnRecord, ASecondRouteToADestinationIsRejectedThoughTheFirstWasToo) {
  RouteRequest misspelt = route("mon1", "cam2");
  misspelt.refusal = "there is no such source";
  EXPECT_THAT(submit(by("ada", {misspelt, route("mon1", "cam3")}))->routes.at(1).reason,
              HasSubstr("an earlier route"));
}

}  // namespace
}  // namespace fabric::test
