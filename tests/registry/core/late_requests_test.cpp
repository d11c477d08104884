// No leader takes up a request whose sender has given up.
#include "control/digest.h"
#include "tests/registry/core/operations.h"

namespace fabric::test {
namespace {

class LateRequests : public Operations {
 protected:
  LateRequests() { run(3s); }  // until nothing from before the start could be on its way

  std::function<bool(ProcessId from, ProcessId to)> reaches = [](ProcessId, ProcessId) { return true; };

  // A change that a replica has had since now, and is judging.
  SalvoRequest begin_judging(ProcessId via) {
    SalvoRequest request = by("ada", {}, ask::Drain{"out2", {1'000'000}});
    request.patience.age = [this, came = sim.now()] { return sim.now() - came; };
    on(via, [=, this](LocalTime now) { registry(via).expect(now, digest(request.id)); });
    run(1ms);
    return request;
  }

  // Returns the id of a take that is still on its way.
  std::string pass_on_slowly(ProcessId via, Nanos delay, std::optional<FrameNumber> frame = {}) {
    tap = [=, this](ProcessId from, ProcessId to, std::string_view bytes) {
      if (!reaches(from, to)) return false;
      pb::Control message;
      if (from != via || !message.ParseFromString(std::string(bytes)) || !message.has_request()) return true;
      sim.at(sim.now() + delay, [=, this, late = std::string(bytes)] { deliver(from, to, late); });
      return false;
    };
    SalvoRequest request = by("ada", {route("mon1", "cam2")});
    request.frame = frame;
    on(via, [=, this](LocalTime now) {
      const auto ignore = [](const Answer&) {};
      plant.processes[via].role == Role::node ? agent(via).submit(now, request, ignore)
                                              : registry(via).submit(now, request, ignore);
    });
    run(20ms);
    return request.id;
  }

  std::string pass_on_and_die(ProcessId dying, Nanos delay) {
    std::string id = pass_on_slowly(dying, delay);
    sim.kill(dying, false);
    run(20ms);
    return id;
  }

  Outcome look_up(ProcessId via, const std::string& id) {
    return ask<SalvoResult>(via, [=, this](LocalTime now, auto done) { registry(via).lookup(now, id, done); })
        ->outcome;
  }
};

TEST_F(LateRequests, NoLookUpMissesWhatItsOwnReplicaStillPassesOn) {
  const ProcessId via = follower();
  EXPECT_EQ(look_up(via, pass_on_slowly(via, 1500ms)), Outcome::accepted);
}

// The replicas learn the time from the router.
TEST_F(LateRequests, NotAfterWaitingForAReplicaToLearnTheTime) {
  for (ProcessId id = 0; id < plant.processes.size(); ++id) sim.kill(id, true);
  for (const ProcessId id : plant.replicas) sim.start(id);
  const SalvoRequest request = lock("ada", "mon1");
  for (const ProcessId id : plant.replicas)
    on(id, [=, this](LocalTime now) { registry(id).submit(now, request, [](const Answer&) {}); });
  run(10s);
  for (const char* name : {"hub", "in", "out1", "out2"}) sim.start(process(name));
  run(4s);
  EXPECT_EQ(lookup(request.id)->outcome, Outcome::not_found);
}

TEST_F(LateRequests, NoLookUpMissesWhatAFollowerForwardedBeforeItDied) {
  const ProcessId survivor = leader();
  const std::string id = pass_on_and_die(follower(), 500ms);
  EXPECT_EQ(look_up(survivor, id), Outcome::accepted);
  EXPECT_EQ(look_up(survivor, "never sent"), Outcome::not_found);
}

TEST_F(LateRequests, NoLookUpMissesWhatANodePassedOnBeforeItDied) {
  const std::string id = pass_on_and_die(process("out2"), 500ms);
  EXPECT_EQ(look_up(leader(), id), Outcome::accepted);
  EXPECT_EQ(look_up(leader(), "never sent"), Outcome::not_found);
}

TEST_F(LateRequests, NoLookUpMissesWhatAReplicaForwardedBeforeItRestarted) {
  const ProcessId restarted = follower();
  const std::string id = pass_on_and_die(restarted, 2s);
  sim.start(restarted);
  EXPECT_EQ(look_up(restarted, id), Outcome::accepted);
}

TEST_F(LateRequests, NoLookUpMissesWhatANodePassedOnBeforeItRestarted) {
  const std::string id = pass_on_and_die(process("out2"), 700ms);
  sim.start(process("out2"));
  EXPECT_EQ(look_up(leader(), id), Outcome::accepted);
}

TEST_F(LateRequests, NoLookUpMissesWhatIsStillOnItsWay) {
  for (const ProcessId via : {follower(), process("out2")})
    EXPECT_EQ(look_up(leader(), pass_on_slowly(via, 700ms)), Outcome::accepted);
}

TEST_F(LateRequests, NoLookUpMissesWhatANodeHoldsThatOnlyOtherReplicasHear) {
  const ProcessId deaf = follower();
  const ProcessId node = process("out2");
  const auto is_heard = [=](ProcessId from, ProcessId to) { return from != node || to != deaf; };
  tap = [=](ProcessId from, ProcessId to, std::string_view) { return is_heard(from, to); };
  run(6s);
  reaches = is_heard;
  EXPECT_EQ(look_up(deaf, pass_on_slowly(node, 700ms)), Outcome::accepted);
}

TEST_F(LateRequests, NoLookUpMissesWhatAReplicaThatStartedCutOffHolds) {
  const ProcessId absent = follower();
  const ProcessId asked = leader();
  sim.kill(absent, false);
  run(10s);
  const TrueTime back = sim.now() + 1s;
  tap = [=, this](ProcessId from, ProcessId to, std::string_view) {
    return sim.now() > back || (from != absent && to != absent);
  };
  sim.start(absent);
  const SalvoRequest request = by("ada", {route("mon1", "cam2")});
  on(absent, [=, this](LocalTime now) { registry(absent).submit(now, request, [](const Answer&) {}); });
  EXPECT_EQ(look_up(asked, request.id), Outcome::accepted);
  sim.kill(absent, false);
  EXPECT_EQ(look_up(asked, "never sent"), Outcome::not_found);
}

TEST_F(LateRequests, ACancelThatOvertakesItsSalvoStopsIt) {
  const std::string id = pass_on_slowly(process("out2"), 700ms, frame_in(2s));
  EXPECT_EQ(cancel(id)->outcome, Outcome::accepted);
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(LateRequests, AnIdThatWasNeverSentIsSoonKnownToBeAbsentThoughANodeIsDown) {
  sim.kill(process("out2"), false);
  run(5s);
  const TrueTime asked = sim.now();
  EXPECT_EQ(look_up(leader(), "never sent"), Outcome::not_found);
  EXPECT_LT(sim.now() - asked, 500ms);
}

TEST_F(LateRequests, TheTimeThatItWaitedAtItsHostCounts) {
  for (const ProcessId via : {leader(), follower(), process("out1")}) {
    SalvoRequest request = by("ada", {route("mon1", "cam2")});
    request.patience.age = [] { return 2500ms; };
    EXPECT_NE(submit(via, request)->outcome, Outcome::accepted);
    EXPECT_EQ(lookup(request.id)->outcome, Outcome::not_found);
    request.patience.age = [] { return 2s; };
    EXPECT_EQ(submit(via, request)->outcome, Outcome::accepted);
  }
}

TEST_F(LateRequests, AChangeThatIsSlowToJudgeIsMadeAndNoLookUpMissesIt) {
  const SalvoRequest change = begin_judging(follower());
  run(3s);
  std::optional<Outcome> found;
  on(leader(), [&](LocalTime now) {
    registry(leader()).lookup(now, change.id, [&](const Answer& answer) { found = answer->outcome; });
  });
  run(4s);
  EXPECT_EQ(found, Outcome::unknown);
  EXPECT_EQ(submit(follower(), change)->outcome, Outcome::accepted);
}

TEST_F(LateRequests, NotAfterItsReplicaWasFrozenWhileJudgingIt) {
  const ProcessId via = follower();
  const SalvoRequest change = begin_judging(via);
  sim.set_paused(via, true);
  run(6s);
  sim.set_paused(via, false);
  run(1s);
  EXPECT_EQ(submit(via, change)->refusal, Refusal::unavailable);
}

TEST_F(LateRequests, NotAfterItsSendersDeadline) {
  for (const ProcessId via : {follower(), process("out1")}) {
    SalvoRequest request = by("ada", {route("mon1", "cam2")});
    request.patience.until = frame_start(frame_in(-100ms), plant.house_rate);
    EXPECT_NE(submit(via, request)->outcome, Outcome::accepted);
    EXPECT_EQ(lookup(request.id)->outcome, Outcome::not_found);
    request.patience.until = frame_start(frame_in(100ms), plant.house_rate);
    EXPECT_EQ(submit(via, request)->outcome, Outcome::accepted);
  }
}

// It reaches the replica 0.7 s late, and could be planned only after the node has answered.
TEST_F(LateRequests, AReplicaGivesANodesRequestNoFreshTime) {
  const ProcessId node = process("out1");
  const TrueTime sent = sim.now();
  tap = [&](ProcessId from, ProcessId to, std::string_view bytes) {
    pb::Control message;
    if (!message.ParseFromString(std::string(bytes)) || !message.has_request()) return true;
    if (from != node) return sim.now() > sent + 2800ms;
    sim.at(sent + 700ms, [this, from, late = std::string(bytes), via = to == leader() ? follower() : to, to] {
      if (via != to) on(to, [=, this](LocalTime now) { registry(to).log().transfer(now, via); });
      sim.at(sim.now() + 50ms, [=, this] { deliver(from, to, late); });
    });
    return false;
  };
  const SalvoRequest request = by("ada", {route("mon1", "cam2")});
  ASSERT_EQ(submit(node, request)->outcome, Outcome::unknown);
  run(2s);
  EXPECT_EQ(lookup(request.id)->outcome, Outcome::not_found);
}

}  // namespace
}  // namespace fabric::test
