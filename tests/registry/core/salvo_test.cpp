#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

class Salvo : public testing::Test, public Rig {
 protected:
  void SetUp() override { start(); }

  SalvoRequest take(std::string id, const std::string& destination, const std::string& source) const {
    return {.id = std::move(id), .routes = {route(destination, source)}};
  }

  static bool is(std::string_view bytes, pb::Control::BodyCase kind) {
    Pooled<pb::Control> message;
    return message.parse(bytes) && message->body_case() == kind;
  }
};

TEST_F(Salvo, CutsOnTheFrameThatItNamesAndRecordsWhoAsked) {
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  const Answer answer =
      submit({.id = "a", .who = "ada", .routes = {route("mon1", "cam2"), route("mon2", "cam2")}});
  ASSERT_EQ(answer->outcome, Outcome::accepted);
  EXPECT_FALSE(answer->resent);
  EXPECT_EQ(answer->time, frame_start(answer->frame, plant.house_rate));
  EXPECT_EQ(answer->routes[0].frame, answer->frame - 3);  // captured, and then two frames of link offset
  EXPECT_LT(answer->time - answer->asked, 35ms);

  run(40ms);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(playing("mon2"), "cam2 cam2");
  EXPECT_FALSE(lookup("a")->routes[0].rescheduled);
  EXPECT_EQ(lookup("a")->who, "ada");
  EXPECT_EQ(lookup("b")->outcome, Outcome::not_found);
}

TEST_F(Salvo, ABreakawayLeavesTheOtherLevels) {
  SalvoRequest request = take("a", "mon1", "cam2");
  request.routes[0].flows[0] = kKeepFlow;
  request.routes.push_back({plant.destination_ids.at("mon2"), {kKeepFlow, kNoFlow}});
  submit(request);
  run(100ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam2");
  EXPECT_EQ(playing("mon2"), "cam1 -");
}

TEST_F(Salvo, AResendGetsTheFirstAnswerAndCutsNothing) {
  const Answer first = submit(take("a", "mon1", "cam2"));
  submit(take("b", "mon1", "cam3"));
  const Answer again = submit(leader(), take("a", "mon1", "cam2"));
  EXPECT_TRUE(again->resent);
  EXPECT_EQ(again->frame, first->frame);
  EXPECT_EQ(submit(take("a", "mon1", "cam4"))->refusal, Refusal::id_reused);
  run(200ms);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
}

TEST_F(Salvo, ABadRouteIsRejectedAloneUnlessAllAreRequired) {
  SalvoRequest request{.id = "all",
                       .require_all = true,
                       .routes = {route("mon1", "cam2"),
                                  route("mon2", "wide"),
                                  {.refusal = "unknown destination", .name = "moon"},
                                  route("mon1", "cam3")}};
  EXPECT_EQ(submit(request)->outcome, Outcome::rejected);
  run(100ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");

  request.id = "some";
  request.require_all = false;
  const Answer answer = submit(request);
  EXPECT_EQ(answer->routes[0].state, TakeState::accepted);
  EXPECT_THAT(answer->routes[1].reason, HasSubstr("formats differ"));
  EXPECT_EQ(answer->routes[2].name, "moon");
  EXPECT_THAT(answer->routes[3].reason, HasSubstr("earlier route"));
  EXPECT_TRUE(submit(request)->resent);
  run(100ms);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(playing("mon2"), "cam1 cam1");
}

TEST_F(Salvo, ADryRunChangesNothingAndSpendsNoId) {
  SalvoRequest request = take("a", "mon1", "cam2");
  request.dry_run = true;
  EXPECT_EQ(submit(request)->outcome, Outcome::accepted);
  run(100ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(lookup("a")->outcome, Outcome::not_found);
}

TEST_F(Salvo, RejectsFramesThatCannotBeMade) {
  int id = 0;
  const auto reason = [&](FrameNumber frame) {
    return submit({.id = std::to_string(++id), .frame = frame, .routes = {route("mon1", "cam2")}})->reason;
  };
  EXPECT_THAT(reason(frame_in(-1s)), HasSubstr("is past"));
  EXPECT_THAT(reason({std::numeric_limits<std::int64_t>::min()}), HasSubstr("is past"));
  EXPECT_THAT(reason({std::numeric_limits<std::int64_t>::max()}), HasSubstr("a year"));
  sim.run_until(TrueTime{frame_start(frame_in(40ms), plant.house_rate).time_since_epoch()} - 9ms);
  EXPECT_THAT(reason(frame_in(20ms)), HasSubstr("too soon"));
  run(100ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
}

TEST_F(Salvo, ScheduledTakesFireInTheOrderOfTheirFramesAndCanBeCancelled) {
  submit({.id = "last", .frame = frame_in(3s), .routes = {route("mon1", "cam4")}});
  submit({.id = "dropped", .frame = frame_in(2s), .routes = {route("mon1", "cam3")}});
  submit({.id = "first", .frame = frame_in(1s), .routes = {route("mon1", "cam2")}});
  EXPECT_EQ(status(leader())->destination(0).status, Liveness::live);
  EXPECT_EQ(cancel("dropped")->routes[0].reason, "cancelled by ada");
  EXPECT_EQ(cancel("dropped")->outcome, Outcome::accepted);
  EXPECT_EQ(cancel("dropped")->reason, "") << "no warning while there is time";
  EXPECT_EQ(cancel("none")->outcome, Outcome::not_found);
  run(2500ms);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(cancel("first")->refusal, Refusal::too_late);
  EXPECT_EQ(cancel("dropped")->outcome, Outcome::accepted) << "it stays cancelled after its frame";
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam4 cam4");
}

// The link to out2 carries two cameras.
TEST_F(Salvo, CapacityCountsScheduledTakesAndIsGivenBack) {
  ASSERT_EQ(submit({.id = "a", .frame = frame_in(1h), .routes = {route("far1", "cam2")}})->outcome,
            Outcome::accepted);
  EXPECT_THAT(submit(take("b", "far2", "cam3"))->routes[0].reason, HasSubstr("lacks capacity"));
  cancel("a");
  EXPECT_EQ(submit(take("c", "far2", "cam3"))->outcome, Outcome::accepted);
  submit(take("d", "far2", "cam1"));
  run(600ms);
  EXPECT_EQ(submit(take("e", "far3", "cam4"))->outcome, Outcome::accepted);
}

TEST_F(Salvo, TheFrameAllowsForBackfillOverANearlyFullLink) {
  for (int phase = 0; phase < 20; ++phase) {
    const std::string source = phase % 2 == 0 ? "cam2" : "cam1";
    const Answer answer =
        submit({.id = std::to_string(phase), .routes = {route("mon1", source), route("far1", source)}});
    EXPECT_LT(answer->time - answer->asked, 90ms);
    sim.run_until(TrueTime{answer->time.time_since_epoch()} + 1ms);
    EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", source));
    EXPECT_EQ(playing("far1"), fmt::format("{0} {0}", source));
    run(1s + 1ms * phase);
  }
}

TEST_F(Salvo, ARequestOutlivesTheLeaderThatItWasSentTo) {
  const ProcessId via = follower();
  sim.kill(leader(), true);
  const Answer answer = submit(via, take("a", "mon1", "cam2"));
  EXPECT_EQ(answer->outcome, Outcome::accepted);
  EXPECT_LT(answer->time - answer->asked, 200ms);
  run(40ms);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

TEST_F(Salvo, AReplicaWhoseClockHasGoneBackDoesNotGoByIt) {
  const ProcessId stepped = leader();
  const ProcessId other = follower();
  submit({.id = "cut", .frame = frame_in(100ms), .routes = {route("mon1", "cam2")}});
  run(110ms);
  sim.inject({.kind = FaultKind::clock_step, .start = sim.now(), .targets = {stepped}, .amount = -1500ms});
  run(1ms);
  const auto shown = status(stepped);
  if (shown->confirmed()) {
    EXPECT_LT(abs(shown->time().time_since_epoch() - sim.now().time_since_epoch()), 700ms);
  }
  run(5s);
  sim.inject({.kind = FaultKind::clock_step, .start = sim.now(), .targets = {leader()}, .amount = -1500ms});
  run(1ms);
  const Answer past =
      submit(other, {.id = "past", .frame = frame_in(-300ms), .routes = {route("mon1", "cam3")}});
  EXPECT_EQ(past->refusal, Refusal::too_late);
  run(3s);
  EXPECT_TRUE(status(stepped)->confirmed());
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

TEST_F(Salvo, TheLeaderLearnsASlowDiskButNotOneStall) {
  const auto slow_disks = [&](Nanos amount, Nanos duration) {
    sim.inject({.kind = FaultKind::disk_slow,
                .start = sim.now(),
                .end = sim.now() + duration,
                .targets = plant.replicas,
                .amount = amount});
  };
  slow_disks(40ms, 10ms);
  for (int i = 0; i < 8; ++i) {
    on(leader(), [=, this](LocalTime now) {
      registry(leader()).submit(now, take(std::to_string(i), "mon1", "cam2"), [](auto) {});
    });
  }
  run(70ms);
  const Answer quick = submit(take("quick", "mon2", "cam2"));
  EXPECT_LT(quick->time - quick->asked, 35ms);

  slow_disks(15ms, 1h);
  for (int i = 10; i < 20; ++i) {
    submit(take(std::to_string(i), "mon1", i % 2 == 0 ? "cam3" : "cam4"));
    run(500ms);
    if (i >= 13) {
      EXPECT_FALSE(lookup(std::to_string(i))->routes[0].rescheduled);
    }
  }
}

TEST_F(Salvo, AFloodOfTakesToOneDestinationIsCutShortAndTheLastAcceptedWins) {
  std::vector<Answer> answers;
  on(leader(), [&](LocalTime now) {
    for (std::size_t i = 1; i <= 3 * kMaxTakes; ++i) {
      registry(leader()).submit(now, take(std::to_string(i), "mon1", i == kMaxTakes ? "cam3" : "cam2"),
                                [&](Answer answer) { answers.push_back(std::move(answer)); });
    }
  });
  run(1s);
  EXPECT_EQ(answers.size(), 3 * kMaxTakes);
  EXPECT_EQ(std::ranges::count(answers, Outcome::accepted, &SalvoResult::outcome), kMaxTakes);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
  EXPECT_EQ(submit(take("after", "mon1", "cam4"))->outcome, Outcome::accepted);
}

TEST_F(Salvo, WithoutAQuorumItIsUnknownOnceForwardedAndRejectedOtherwise) {
  const ProcessId via = follower();
  for (ProcessId replica : plant.replicas) {
    if (replica != via) sim.kill(replica, false);
  }
  EXPECT_EQ(submit(via, take("a", "mon1", "cam2"))->outcome, Outcome::unknown);
  EXPECT_EQ(submit(via, take("a", "mon1", "cam2"))->outcome, Outcome::unknown);
  EXPECT_EQ(submit(via, take("b", "mon1", "cam2"))->refusal, Refusal::unavailable);
  EXPECT_EQ(submit(process("out1"), take("c", "mon1", "cam2"))->refusal, Refusal::unavailable);
  EXPECT_EQ(status(via)->destination(0).status, Liveness::stale);
}

TEST_F(Salvo, ANodeThatLostEveryPushCatchesUpOnANewFrame) {
  tap = [&](ProcessId, ProcessId, std::string_view message) { return !is(message, pb::Control::kPush); };
  const Answer answer = submit(take("a", "mon1", "cam2"));
  run(300ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  EXPECT_EQ(status(leader())->destination(0).status, Liveness::pending);
  tap = {};
  run(600ms);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_GT(lookup("a")->routes[0].frame, answer->routes[0].frame);
  EXPECT_EQ(status(leader())->destination(0).status, Liveness::live);
}

// "lost" reaches the node late. "dropped" fires there, since the node does not hear of its cancel in time.
TEST_F(Salvo, ATakeThatACancelledOneReplacedStillPlaysAndIsOnRecordWithItsFrame) {
  const auto deaf = [&](ProcessId, ProcessId, std::string_view message) {
    return !is(message, pb::Control::kPush);
  };
  submit({.id = "dropped", .frame = frame_in(300ms), .routes = {route("mon1", "cam3")}});
  run(20ms);
  std::vector<std::pair<ProcessId, std::string>> held;
  tap = [&](ProcessId from, ProcessId to, std::string_view message) {
    if (!deaf(from, to, message)) held.emplace_back(from, message);
    return deaf(from, to, message);
  };
  submit(take("lost", "mon1", "cam2"));
  run(20ms);
  tap = deaf;
  on(follower(), [&](LocalTime now) { registry(follower()).cancel(now, "dropped", "ada", [](auto) {}); });
  run(400ms);
  ASSERT_EQ(lookup("dropped")->routes[0].state, TakeState::withdrawn);
  deliver(held.at(0).first, process("out1"), held.at(0).second);
  run(500ms);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
  EXPECT_EQ(lookup("lost")->routes[0].state, TakeState::accepted);

  tap = {};
  const FrameNumber healed = first_due(plant.destinations[0], PlantTime{sim.now().time_since_epoch()});
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  const RouteResult record = lookup("lost")->routes[0];
  EXPECT_EQ(record.state, TakeState::cut);
  EXPECT_GT(record.frame, healed);
}

TEST_F(Salvo, AForcedTakeGetsANewFrameWhileItsSourceIsOnlyHeldUp) {
  sim.inject(
      {.kind = FaultKind::link_cut, .start = sim.now(), .end = sim.now() + 70ms, .targets = {process("in")}});
  submit({.id = "a", .force = true, .routes = {route("mon1", "cam2")}});
  run(60ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  run(600ms);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_TRUE(lookup("a")->routes[0].rescheduled);
}

TEST_F(Salvo, AForcedTakeCutsToAnAbsentSourceAfterASecondOrAtOnceIfThatIsKnown) {
  sim.kill(process("in"), false);
  submit({.id = "a", .force = true, .routes = {route("mon1", "cam2")}});
  run(900ms);
  EXPECT_EQ(playing("mon1"), "cam1 cam1");
  run(300ms);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_TRUE(stands(lookup("a")->routes[0].state));

  submit({.id = "b", .force = true, .routes = {route("mon1", "cam3")}});
  run(60ms);
  EXPECT_EQ(playing("mon1"), "cam3 cam3");
}

TEST_F(Salvo, AForcedTakeStillCutsIfOneBehindItFails) {
  const FrameNumber frame = frame_in(3s);
  submit({.id = "a", .frame = frame, .force = true, .routes = {route("mon1", "cam2")}});
  submit({.id = "b", .frame = frame + 20, .routes = {route("mon1", "cam3")}});
  sim.kill(process("in"), false);
  run(7s);
  EXPECT_EQ(lookup("b")->routes[0].state, TakeState::failed);
  EXPECT_EQ(lookup("a")->routes[0].state, TakeState::cut);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

TEST(ForcedSalvo, WaitsForAPathOnlyIfThatCouldMeetTheLinkOffset) {
  std::string hall(kHall.substr(0, kHall.find("node = [")));
  hall += R"(node = [{ name = "{in,near,far,out1}" }]
    link = [{ a = "{reg1,reg2,reg3,in,near,out1}", b = "hub", plane = "red", delay = "1ms" },
            { a = "far", b = "hub", plane = "red", delay = "45ms" }]
  )";
  Rig rig(R"(source = [{ name = "cam1" }, { name = "cam2", node = "near" }, { name = "cam3", node = "far" }]
             destination = [{ name = "mon1", node = "out1", route = "cam1" }])",
          hall);
  rig.start();
  for (const char* node : {"near", "far"}) rig.sim.kill(rig.process(node), false);
  rig.run(3s);
  const auto force = [&](const char* source) {
    return rig.submit({.id = source, .force = true, .routes = {rig.route("mon1", source)}})->routes.at(0);
  };
  EXPECT_EQ(force("cam3").state, TakeState::rejected);
  EXPECT_EQ(force("cam2").state, TakeState::accepted);
}

// cam1 plays on both nodes, and the others must be fetched from 12 ms away.
TEST(ColdSalvo, IsNotSplitByAReplicaThatIsHeldUpBeforeItsHintsLeave) {
  std::string hall(kHall.substr(0, kHall.find("link = [")));
  hall += R"(link = [{ a = "{reg1,reg2,reg3,out1,out2}", b = "hub", plane = "red", delay = "1ms" },
                     { a = "in", b = "hub", plane = "red", delay = "12ms" }])";
  int rescheduled = 0;
  for (int round = 0; round < 64; ++round) {
    Rig rig(kCameras, hall);  // a new one, which has not learnt to allow for such stalls
    rig.start(3s + 7ms * round);
    const ProcessId via = round % 2 == 0 ? rig.leader() : rig.follower();
    const std::string warm = round % 4 < 2 ? "mon2" : "far1";
    const Nanos stall = 3ms * (round / 4);
    rig.tap = [&, until = rig.sim.now() + stall](ProcessId from, ProcessId to, std::string_view message) {
      if (from != via || rig.sim.now() > until) return true;
      rig.sim.at(until + 2ms, [&rig, from, to, held = std::string(message)] { rig.deliver(from, to, held); });
      return false;
    };
    const std::string id = std::to_string(round);
    rig.submit(
        via,
        {.id = id, .routes = {rig.route("mon1", round % 2 == 0 ? "cam2" : "cam3"), rig.route(warm, "cam1")}});
    rig.run(907ms);
    const Answer record = rig.lookup(id);
    EXPECT_EQ(record->routes[0].frame, record->routes[1].frame) << "round " << round;
    EXPECT_FALSE(record->routes[0].rescheduled && stall == 0ns);
    rescheduled += record->routes[0].rescheduled ? 1 : 0;
  }
  EXPECT_GT(rescheduled, 0);
}

TEST_F(Salvo, EachNodeGetsOneHintFromTwoReplicasAndOnePushFromEach) {
  run(50ms);  // between two rounds of reports
  std::vector<ProcessId> hints;
  int pushes = 0;
  tap = [&](ProcessId from, ProcessId to, std::string_view message) {
    if (to == process("out1") && is(message, pb::Control::kHint)) hints.push_back(from);
    pushes += to == process("out1") && is(message, pb::Control::kPush) ? 1 : 0;
    return true;
  };
  submit({.id = "a", .routes = {route("mon1", "cam2"), route("mon2", "cam3"), route("mon3", "cam4")}});
  run(1s);
  EXPECT_THAT(hints, testing::ElementsAre(follower(), leader()));
  EXPECT_EQ(pushes, 3);
}

// 1,200 outputs that each need 300 ms of another source, over links with room to spare.
TEST(LargeSalvo, GetsTimeForItsBackfillAndPastAThousandRoutesNoHints) {
  std::string hall(kHall.substr(0, kHall.find("link = [")));
  hall +=
      R"(link = [{ a = "{reg1,reg2,reg3,in,out1,out2}", b = "hub", plane = "red", capacity = "1000Gbit/s" }])";
  Rig rig(R"(
             source = [{ name = "cam{1..1000}" }]
             destination = [{ name = "mon{1..1200}", node = "out1", link_offset = "300ms" }])",
          hall);
  rig.start(1500ms);
  const auto salvo = [&](int routes, int sources, bool dry_run) {
    SalvoRequest request{.id = "a", .dry_run = dry_run};
    for (int i = 0; i < routes; ++i)
      request.routes.push_back(rig.route(fmt::format("mon{}", i + 1), fmt::format("cam{}", i % sources + 1)));
    return rig.submit(request);
  };
  const auto lead = [](const Answer& answer) { return answer->time - answer->asked; };
  EXPECT_LT(lead(salvo(200, 4, true)), 40ms);
  EXPECT_LT(lead(salvo(200, 200, true)), 40ms);  // it waits only for a fifth of that past
  EXPECT_GT(lead(salvo(1000, 1000, true)), 60ms);

  int hints = 0;
  rig.tap = [&](ProcessId, ProcessId, std::string_view bytes) {
    Pooled<pb::Control> message;
    hints += message.parse(bytes) && message->has_hint() ? 1 : 0;
    return true;
  };
  const Answer answer = salvo(1200, 4, false);
  rig.run(lead(answer) + 20ms);
  EXPECT_EQ(rig.counter(rig.process("out1"), "takes_fired"), 1200);
  EXPECT_EQ(rig.counter(rig.process("out1"), "takes_missed"), 0);
  EXPECT_EQ(hints, 0);
}

TEST_F(Salvo, ADeadProcessShowsStaleAndARestartedNodeGetsItsRoutes) {
  submit(take("a", "mon1", "cam2"));
  EXPECT_TRUE(status(leader())->process(process("hub")).alive);
  sim.kill(process("out1"), false);
  run(5s);
  const auto seen = status(follower());
  EXPECT_FALSE(seen->process(process("out1")).alive);
  EXPECT_TRUE(seen->process(leader()).alive && seen->process(leader()).leader);
  EXPECT_EQ(seen->destination(0).status, Liveness::stale);
  EXPECT_THAT(submit(take("b", "mon1", "cam3"))->routes[0].reason, HasSubstr("no contact"));

  sim.start(process("out1"));
  run(3s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(status(follower())->destination(0).status, Liveness::live);
  EXPECT_EQ(seen->destination(0).status, Liveness::stale);
}

TEST_F(Salvo, RoutesFollowTheirNamesThroughAnEditOfThePlantFile) {
  const auto request = [](const Rig& rig) {
    return SalvoRequest{.id = "a", .routes = {rig.route("mon2", "cam3"), rig.route("mon3", "cam2")}};
  };
  submit(request(*this));
  submit({.id = "later", .frame = frame_in(5s), .routes = {route("mon4", "cam4")}});

  Rig edited(R"(source = [{ name = "{new,cam4,cam3,cam1}" }]
                destination = [{ name = "{extra,mon4,mon3,mon2}", node = "out1", route = "new" }])");
  edited.sim.run_until(sim.now());
  for (ProcessId replica : plant.replicas) edited.sim.disk(replica) = sim.disk(replica);
  edited.start();
  EXPECT_EQ(edited.playing("mon2"), "cam3 cam3");
  EXPECT_EQ(edited.playing("mon3"), "- -");
  EXPECT_EQ(edited.playing("extra"), "new new");
  EXPECT_EQ(edited.playing("mon4"), "cam1 cam1");
  EXPECT_EQ(edited.lookup("a")->routes[0].destination, edited.plant.destination_ids.at("mon2"));
  edited.run(3s);
  EXPECT_EQ(edited.playing("mon4"), "cam4 cam4");
  EXPECT_TRUE(
      edited
          .submit({.id = "later", .frame = lookup("later")->frame, .routes = {edited.route("mon4", "cam4")}})
          ->resent);
}

TEST_F(Salvo, MalformedMessagesAreCounted) {
  deliver(process("out1"), leader(), "\xff\xff");
  deliver(leader(), process("out1"), "\xff\xff");
  run(1ms);
  EXPECT_EQ(counter(leader(), "control_malformed"), 1);
  EXPECT_EQ(counter(process("out1"), "control_malformed"), 1);
}

}  // namespace
}  // namespace fabric::test
