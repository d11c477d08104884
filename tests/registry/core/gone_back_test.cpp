// Every replica restarts from a disk that lacks acknowledged takes.
#include <gmock/gmock.h>

#include "registry/evidence/sittings.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class GoneBack : public testing::Test, public Rig {
 protected:
  void SetUp() override { start(); }

  Answer take(const std::string& destination, const std::string& source) {
    Answer answer = submit({.id = std::to_string(++ids_), .routes = {route(destination, source)}});
    run(200ms);
    return answer;
  }

  void copy_disks() {
    for (const ProcessId id : plant.replicas) copies_[id] = sim.disk(id);
  }

  void restart_replicas(bool from_copies) {
    for (const ProcessId id : plant.replicas) sim.kill(id, true);
    run(100ms);
    for (const ProcessId id : plant.replicas) {
      if (from_copies) sim.disk(id) = copies_.at(id);
      sim.start(id);
    }
    run(3s);
  }

  void expect_refused() {
    const Answer answer = take("mon1", "cam4");
    ASSERT_EQ(answer->outcome, Outcome::rejected);
    EXPECT_THAT(answer->routes[0].reason, HasSubstr("fabric recover"));
    EXPECT_EQ(playing("mon1"), "cam3 cam3");
    for (const ProcessId id : plant.replicas) {
      EXPECT_TRUE(registry(id).nodes_are_estranged());
      const auto seen = status(id);
      EXPECT_THAT(std::string(seen->destination(plant.destination_ids.at("mon1")).reason),
                  HasSubstr("fabric recover"));
    }
  }

  void recover() {
    on(follower(),
       [this, id = follower()](LocalTime now) { registry(id).start_epoch(now, nullptr, [](bool) {}); });
  }

  void expect_recovery() {
    recover();
    run(3s);
    EXPECT_EQ(playing("mon1"), "cam3 cam3");
    EXPECT_EQ(status(follower())->destination(plant.destination_ids.at("mon1")).status, Liveness::live);
    EXPECT_EQ(take("mon1", "cam4")->outcome, Outcome::accepted);
    EXPECT_EQ(playing("mon1"), "cam4 cam4");
  }

 private:
  std::map<ProcessId, log::MemoryStorage> copies_;
  int ids_ = 0;
};

TEST_F(GoneBack, ABareUndoDoesNotTakeAnOlderSalvoForTheLast) {
  take("mon1", "cam2");
  copy_disks();
  take("far1", "cam2");
  restart_replicas(true);
  EXPECT_THAT(submit({.id = "undo", .intent = ask::Undo{}})->reason, HasSubstr("fabric recover"));
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

TEST_F(GoneBack, ALockSplitsNoCueThatAnEstrangedNodeHolds) {
  const std::vector routes{route("mon1", "cam2"), route("far1", "cam2")};
  ASSERT_EQ(submit({.id = "cue", .frame = frame_in(10s), .require_all = true, .routes = routes})->outcome,
            Outcome::accepted);
  run(200ms);
  copy_disks();
  take("far2", "cam2");
  restart_replicas(true);
  submit({.id = "lock", .routes = {{plant.destination_ids.at("mon1")}}, .intent = ask::Lock{"on air"}});
  run(10s);
  EXPECT_EQ(playing("mon1"), playing("far1")) << "the cue is split";
}

TEST_F(GoneBack, TakesAreRefusedUntilARecoveryHoweverFarTheRevisionsRunOn) {
  take("mon1", "cam2");
  copy_disks();
  take("mon1", "cam3");
  restart_replicas(true);
  for (int i = 0; i < 10; ++i) expect_refused();
  EXPECT_THAT(submit({.id = "trim", .settings = {{"out1", "key", "value"}}})->reason,
              HasSubstr("fabric recover"));
  EXPECT_EQ(lookup("2")->outcome, Outcome::accepted);  // its node still held it
  EXPECT_THAT(lookup("none")->reason, HasSubstr("part of the record is lost"));
  restart_replicas(false);
  expect_refused();
  expect_recovery();
}

TEST_F(GoneBack, ANodeThatWasAwayWhileTheRevisionsPassedItsOwnIsFoundOut) {
  copy_disks();
  take("mon1", "cam3");
  sim.set_paused(process("out1"), true);
  restart_replicas(true);
  for (int i = 0; i < 10; ++i)
    EXPECT_EQ(take("far1", i % 2 == 0 ? "cam2" : "cam1")->outcome, Outcome::accepted);
  sim.set_paused(process("out1"), false);
  run(5s);
  expect_refused();
  expect_recovery();
}

TEST_F(GoneBack, ANodeThatThenRestartsKeepsItsRouteItsLockAndItsCue) {
  copy_disks();
  take("mon1", "cam3");
  submit({.id = "lock", .who = "ada", .routes = {route("mon1", "cam3")}, .intent = ask::Lock{"on air"}});
  submit({.id = "cue", .frame = frame_in(9s), .routes = {route("mon2", "cam2")}});
  run(200ms);
  restart_replicas(true);
  sim.kill(process("out1"), true);
  sim.start(process("out1"));
  run(7s);
  EXPECT_EQ(playing("mon1") + ", " + playing("mon2"), "cam3 cam3, cam2 cam2");
  EXPECT_THAT(take("mon1", "cam4")->routes.at(0).reason, HasSubstr("locked by ada"));
}

TEST_F(GoneBack, ANodeThatHearsButHasYetToBeHeardIsGivenNothing) {
  copy_disks();
  take("mon1", "cam3");
  tap = [node = process("out1")](ProcessId from, ProcessId, std::string_view) { return from != node; };
  restart_replicas(true);
  for (int i = 0; i < 10; ++i) ASSERT_EQ(take("mon1", "cam4")->outcome, Outcome::rejected);
  for (const char* id : {"lock", "again"})
    submit({.id = id, .routes = {{plant.destination_ids.at("mon2")}}, .intent = ask::Lock{id}});
  run(1s);
  tap = {};
  run(2s);
  expect_refused();
  expect_recovery();
}

TEST_F(GoneBack, ANodeThatRestartsWithThemKeepsItsRoute) {
  copy_disks();
  ASSERT_EQ(take("mon1", "cam3")->outcome, Outcome::accepted);
  sim.kill(process("out1"), true);
  restart_replicas(true);
  start();
  EXPECT_EQ(playing("mon1"), "cam3 cam3") << "the take is lost";
}

// The parameter says whether the registry is recovered before the node is back.
class OnlyTheNodesDisk : public GoneBack, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(RecoveredFirst, OnlyTheNodesDisk, testing::Bool());

TEST_P(OnlyTheNodesDisk, HasItsRouteItsLockAndItsCue) {
  copy_disks();
  take("far1", "cam2");
  take("mon1", "cam3");
  submit({.id = "lock", .who = "ada", .routes = {route("mon1", "cam3")}, .intent = ask::Lock{"on air"}});
  submit({.id = "cue", .frame = frame_in(16s), .routes = {route("mon2", "cam2")}});
  run(300ms);
  sim.kill(process("out1"), true);
  restart_replicas(true);
  const auto recover = [&] {
    on(follower(),
       [this, id = follower()](LocalTime now) { registry(id).start_epoch(now, nullptr, [](bool) {}); });
    run(4s);
  };
  if (GetParam()) recover();
  sim.start(process("out1"));
  for (int looks = 0; looks < 500; ++looks, run(10ms))
    ASSERT_THAT(playing("mon1"), testing::AnyOf("", "cam3 cam3"));
  if (!GetParam()) recover();
  run(5s);
  EXPECT_EQ(playing("mon1") + ", " + playing("mon2"), "cam3 cam3, cam2 cam2");
  EXPECT_THAT(take("mon1", "cam4")->routes.at(0).reason, HasSubstr("locked by ada"));
}

// The parameter says whether the node aired the cues before it died.
class LostCuesThatAreDue : public GoneBack, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(GoneBackAired, LostCuesThatAreDue, testing::Bool());

TEST_P(LostCuesThatAreDue, AreStoppedByAKeptCancelOrLockUnlessTheyAired) {
  const std::string before = playing("mon1") + ", " + playing("mon2");
  ASSERT_THAT(before, testing::Not(HasSubstr("cam3")));
  copy_disks();
  submit({.id = "cancelled", .frame = frame_in(2s), .routes = {route("mon1", "cam3")}});
  submit({.id = "locked", .frame = frame_in(2s), .routes = {route("mon2", "cam3")}});
  run(500ms);
  for (const ProcessId id : plant.replicas) sim.kill(id, true);
  if (GetParam()) run(3s);
  sim.kill(process("out1"), true);
  for (const ProcessId id : plant.replicas) sim.start(id);
  restart_replicas(true);
  const auto others = std::span(plant.replicas).subspan(1);
  for (const ProcessId id : others) sim.kill(id, true);
  run(3s);
  on(plant.replicas[0],
     [this](LocalTime now) { registry(plant.replicas[0]).start_epoch(now, nullptr, [](bool) {}); });
  run(1s);
  for (const ProcessId id : others) sim.start(id);
  run(4s);
  ASSERT_THAT(cancel("cancelled")->reason, HasSubstr("which a cancel stops when it returns"));
  submit({.id = "lock", .routes = {{plant.destination_ids.at("mon2")}}, .intent = ask::Lock{"on air"}});
  sim.start(process("out1"));
  const std::string expected = GetParam() ? "cam3 cam3, cam3 cam3" : before;
  for (int looks = 0; looks < 500; ++looks, run(10ms))
    ASSERT_THAT(playing("mon1") + ", " + playing("mon2"), testing::AnyOf(", ", expected));
  EXPECT_EQ(playing("mon1") + ", " + playing("mon2"), expected);
  for (const char* id : {"cancelled", "locked"}) {
    const TakeState state = lookup(id)->routes.at(0).state;
    EXPECT_FALSE(is_pending(state)) << id;
    EXPECT_EQ(has_aired(state), GetParam()) << id;
  }
}

TEST_P(LostCuesThatAreDue, AreStoppedByALockBeforeAnyRecoveryUnlessTheyAired) {
  const std::string expected = GetParam() ? "cam3 cam3" : playing("mon2");
  copy_disks();
  submit({.id = "cue", .frame = frame_in(2s), .routes = {route("mon2", "cam3")}});
  run(GetParam() ? 3s : 500ms);
  sim.kill(process("out1"), true);
  restart_replicas(true);
  const SalvoRequest lock{
      .id = "lock", .routes = {{plant.destination_ids.at("mon2")}}, .intent = ask::Lock{"on air"}};
  ASSERT_EQ(submit(lock)->outcome, Outcome::accepted);
  sim.start(process("out1"));
  for (int looks = 0; looks < 1000; ++looks, run(10ms)) {
    if (looks == 400) recover();
    ASSERT_THAT(playing("mon2"), testing::AnyOf("", expected)) << looks;
  }
  EXPECT_EQ(playing("mon2"), expected);
  EXPECT_FALSE(is_pending(lookup("cue")->routes.at(0).state));
}

TEST_F(GoneBack, ARecoveryByEveryReplicaKeepsACancelForANodeThatNoneHasHeard) {
  const std::string before = playing("mon1");
  copy_disks();
  submit({.id = "cue", .frame = frame_in(12s), .routes = {route("mon1", "cam3")}});
  run(500ms);
  sim.kill(process("out1"), true);
  restart_replicas(true);
  recover();
  run(4s);
  EXPECT_THAT(cancel("cue")->reason, HasSubstr("which a cancel stops when it returns"));
  sim.start(process("out1"));
  run(8s);
  EXPECT_EQ(playing("mon1"), before);
}

TEST_F(GoneBack, RestartsThatLoseNothingEstrangeNobody) {
  for (const char* source : {"cam2", "cam3", "cam4"}) {
    EXPECT_EQ(take("mon1", source)->outcome, Outcome::accepted);
    restart_replicas(false);
    for (const ProcessId id : plant.replicas) EXPECT_FALSE(registry(id).nodes_are_estranged());
  }
}

TEST(Sittings, ALaggingReplicaAccusesNobodyAndASnapshotForgetsNothing) {
  registry::Sittings written;
  pb::Entry opening;
  opening.set_opens_sitting(true);
  opening.set_made(100);
  written.apply(opening, 2);
  opening.set_made(50);  // the clock has gone back
  written.apply(opening, 10);
  registry::Sittings read;
  read.restore(std::vector{written.piece()});

  EXPECT_FALSE(read.has_lost(1, 0));
  EXPECT_FALSE(read.has_lost(9, 100));
  EXPECT_FALSE(read.has_lost(50, 101));
  EXPECT_FALSE(read.has_lost(50, 900));
  EXPECT_TRUE(read.has_lost(10, 100));
  EXPECT_TRUE(read.has_lost(9, 70));
  EXPECT_TRUE(read.has_lost(50, 0));
}

}  // namespace
}  // namespace fabric::test
