// A request that has to wait keeps its place.
#include "tests/registry/core/life.h"

namespace fabric::test {
namespace {

class Order : public Life {
 protected:
  // Returns a salvo that waits for an unlock of one of its destinations.
  SalvoRequest post_behind_unlock(std::optional<Nanos> in = {}) {
    submit(lock("bob", "mon1"));
    sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = plant.replicas, .amount = 15ms});
    SalvoRequest salvo = by("ada", {route("mon1", "cam2"), route("mon2", "cam2")});
    if (in) salvo.frame = frame_in(*in);
    post(lock("bob", "mon1", Verb::unlock));
    run(2ms);
    post(salvo);
    run(2ms);
    return salvo;
  }

  // What mon1 plays after a save moves a salvo's route there, ada fires it, and a later take follows.
  std::string after_outdated_fire(const char* routed_before, const char* taker) {
    const auto save = [&] { return by("bob", {}, ask::Save{.name = "wall", .routes = "[]"}); };
    const auto revision = [&] { return registry(leader()).library()->find("wall")->revision(); };
    submit(leader(), save());
    sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = plant.replicas, .amount = 15ms});
    SalvoRequest fire = by("ada", {route(routed_before, "cam2")},
                           ask::Fire{.name = "wall", .revision = revision(), .latest = true});
    post(save());
    post(fire);
    post(by(taker, {route("mon1", "cam3")}));
    run(100ms);
    std::get<ask::Fire>(fire.intent).revision = revision();
    fire.routes = {route("mon1", "cam2")};
    EXPECT_EQ(submit(leader(), fire)->outcome, Outcome::accepted);
    run(1s);
    return playing("mon1");
  }
};

TEST_F(Order, ALaterTakeDoesNotOvertakeASalvoThatWaitsForAnUnlock) {
  post_behind_unlock();
  submit(by("eve", {route("mon2", "cam3")}));
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(playing("mon2"), "cam3 cam3");
}

TEST_F(Order, NorDoesItsCancel) {
  EXPECT_EQ(cancel(post_behind_unlock(1s).id)->outcome, Outcome::accepted);
  run(2s);
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(Order, NorDoesItsUndo) {
  submit(by("ada", {route("far1", "cam3")}));
  run(500ms);
  post_behind_unlock();
  undo("ada");
  run(1s);
  EXPECT_EQ(playing("far1"), "cam3 cam3");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(Order, AnUndoThatWaitsIsNotOvertakenByItsUsersNextTake) {
  sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = plant.replicas, .amount = 15ms});
  post(by("ada", {route("mon1", "cam2")}));
  post(by("ada", {}, ask::Undo{}));
  post(by("ada", {route("mon2", "cam3")}));
  run(2s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(playing("mon2"), "cam3 cam3");
}

TEST_F(Order, AnUndoThatWaitsForItsSalvosEntryIsNotOvertakenByAnothersTake) {
  sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = plant.replicas, .amount = 15ms});
  post(by("ada", {route("mon1", "cam2")}));
  run(1ms);
  post(by("ada", {}, ask::Undo{}));
  run(1ms);
  RouteRequest sound = route("mon1", "cam3");
  sound.flows[0] = kKeepFlow;
  post(by("bob", {sound}));
  run(2s);
  EXPECT_EQ(playing("mon1"), "cam1 cam3");
}

TEST_F(Order, AnUndoAtADeadNodeHoldsUpNoLock) {
  for (const Nanos dead_for : {300ms, 3000ms}) {
    take("cam2", 100ms);
    SalvoRequest last = by("ada", {route("mon1", "cam3"), route("far1", "cam3")});
    last.frame = frame_in(200ms);
    submit(last);
    sim.kill(process("out1"), false);
    run(dead_for);
    post(by("ada", {}, ask::Undo{}));
    TrueTime sent = sim.now();
    submit(lock("ada", "far2", Verb::unlock));
    EXPECT_LT(sim.now() - sent, 50ms);
    sent = sim.now();
    submit(lock("bob", "far1"));
    EXPECT_LT(sim.now() - sent, dead_for > 1s ? 50ms : 250ms);
    sim.start(process("out1"));
    submit(lock("bob", "far1", Verb::unlock));
    run(4s);
  }
}

TEST_F(Order, ALockStaysBehindATakeOrUndoHoweverSlowTheCommits) {
  sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = plant.replicas, .amount = 120ms});
  submit(lock("ada", "mon1"));
  for (const bool undoes : {false, true}) {
    submit(overriding(by("ada", {route("mon1", undoes ? "cam3" : "cam4")})));
    run(3s);
    const SalvoRequest between = undoes ? by("ada", {}, ask::Undo{}) : by("ada", {route("mon1", "cam2")});
    post(lock("ada", "mon1", Verb::unlock));
    post(between);
    post(lock("ada", "mon1"));
    run(4s);
    EXPECT_EQ(lookup(between.id)->outcome, Outcome::accepted) << lookup(between.id)->reason;
  }
}

TEST_F(Order, AFireThatMustBeReadAgainKeepsItsPlace) {
  EXPECT_EQ(after_outdated_fire("mon1", "eve"), "cam3 cam3");
}

TEST_F(Order, ItDoesBeforeItsUsersTakeThoughTheEditAddedThatDestination) {
  EXPECT_EQ(after_outdated_fire("mon2", "ada"), "cam3 cam3");
}

TEST_F(Order, ItDoesBeforeAnothersTakeThoughTheEditAddedThatDestination) {
  EXPECT_EQ(after_outdated_fire("mon2", "eve"), "cam3 cam3");
}

TEST_F(Order, ATakeWhoseForwardingIsLostKeepsItsPlace) {
  const ProcessId via = follower();
  tap = [via](ProcessId from, ProcessId, std::string_view) { return from != via; };
  post(by("ada", {route("mon1", "cam2")}), via);
  run(20ms);
  tap = {};
  submit(via, by("ada", {route("mon1", "cam3")}));
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
}

TEST_F(Order, TakesThatAReplicaHoldsThroughAFailoverKeepTheirs) {
  for (int round = 0; round < 4; ++round) {
    const ProcessId lost = leader();
    const ProcessId via = follower();
    sim.kill(lost, false);
    const std::string last = round % 2 == 0 ? "cam4" : "cam1";
    for (int i = 0; i < 8; ++i) post(by("ada", {route("mon1", i % 2 == 0 ? "cam2" : "cam3")}), via);
    post(by("ada", {route("mon1", last)}), via);
    run(2s);
    EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", last));
    sim.start(lost);
    run(4s);
  }
}

}  // namespace
}  // namespace fabric::test
