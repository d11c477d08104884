// Where a forecast is in doubt, or all routes are required, the frame is named only once the nodes are ready.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/digest.h"
#include "tests/registry/core/two_venues.h"

namespace fabric::test {
namespace {

class Arming : public TwoVenues {
 protected:
  // As if it had been judged to harm no route.
  void drain(const std::string& name) {
    const ask::Drain judged{name, {status(leader())->revision()}};
    ASSERT_EQ(submit({.id = "drain", .intent = judged})->outcome, Outcome::accepted);
  }
  bool is_armed(const std::string& destination, const std::string& source) {
    bool ready = false;
    tap = [&](ProcessId, ProcessId, std::string_view bytes) {
      Pooled<pb::Control> message;
      ready = ready || (message.parse(bytes) && message->has_ready());
      return true;
    };
    submit({.id = destination + source, .routes = {route(destination, source)}});
    run(150ms);
    tap = nullptr;
    EXPECT_EQ(playing(destination), source);
    return ready;
  }
};

TEST_F(Arming, OnlyANodeThatHasStalledIsAskedAndOnlyForAWhile) {
  EXPECT_FALSE(is_armed("far1", "east2"));
  cast_doubt_on_out2();
  EXPECT_TRUE(is_armed("far1", "east3"));
  EXPECT_FALSE(is_armed("mon1", "east4"));
  run(10s);
  EXPECT_FALSE(is_armed("far1", "east5"));
}

TEST_F(Arming, APathThatKeepsFailingIsDoubtedAndNoOther) {
  for (const char* source : {"east2", "east3"}) {
    sim.inject({.kind = FaultKind::essence_loss,
                .start = sim.now(),
                .end = sim.now() + 100ms,
                .targets = {process("east")},
                .flows = route("mon1", source).flows});
    run(215ms);
    submit({.id = source, .routes = {route("mon1", source)}});
    run(2s);
  }
  EXPECT_TRUE(lookup("east2")->routes[0].rescheduled);
  EXPECT_FALSE(lookup("east3")->routes[0].rescheduled);
  run(10s);
  EXPECT_TRUE(is_armed("mon2", "east4"));
  EXPECT_FALSE(is_armed("mon2", "west4"));
  EXPECT_FALSE(is_armed("far2", "east1")) << "it plays in the hub already";
  run(timing::kLastingDoubt);
  EXPECT_FALSE(is_armed("mon2", "east5"));
}

TEST_F(Arming, ASalvoWaitsOutAStallAndCutsWhole) {
  cast_doubt_on_out2();
  stall("out2", 140ms);
  const Answer answer = submit(both("east2"));
  run(500ms);
  EXPECT_LT(answer->time - answer->asked, 200ms);
  EXPECT_GT(answer->time - answer->asked, 140ms);
  EXPECT_EQ(answer->routes[1].reason, "");
  EXPECT_EQ(playing("far1"), "east2");
  EXPECT_EQ(missed(), 0);
}

TEST_F(Arming, ADeadNodeIsLeftBehindAfterOneBoundedWaitAndTheReplySaysSo) {
  cast_doubt_on_out2();
  sim.kill(process("out2"), false);
  const auto answers = {post(follower(), both("east2")), post(follower(), both("east3"))};
  run(500ms);
  for (const auto& answer : answers) {
    ASSERT_TRUE(*answer);
    EXPECT_EQ((*answer)->outcome, Outcome::accepted);
    EXPECT_EQ((*answer)->routes[0].reason, "");
    EXPECT_NE((*answer)->routes[1].reason, "");
  }
  EXPECT_EQ(playing("mon1"), "east3");
}

TEST_F(Arming, ACutOffNodeIsLeftBehindAndCutsOnceItIsBack) {
  cast_doubt_on_out2();
  tap = [id = process("out2")](ProcessId from, ProcessId to, std::string_view) {
    return from != id && to != id;
  };
  const Answer answer = submit(both("east2"));
  EXPECT_THAT(answer->routes[1].reason, testing::HasSubstr(R"(its node, "out2", was not ready in time)"));
  run(100ms);
  EXPECT_EQ(playing("mon1"), "east2");
  tap = nullptr;
  run(1s);
  EXPECT_EQ(playing("far1"), "east2");
}

TEST_F(Arming, NobodyCutsIfAllAreRequiredAndOneIsNotReady) {
  tap = [id = process("out2")](ProcessId, ProcessId to, std::string_view bytes) {
    return to != id || !is_of_arming(bytes);
  };
  const Answer answer = submit(both("east2", true));
  EXPECT_EQ(answer->outcome, Outcome::rejected);
  EXPECT_EQ(answer->routes[1].reason, R"(its node, "out2", was not ready in time)");
  tap = nullptr;
  run(2s);
  EXPECT_EQ(playing("mon1"), "east1");
  EXPECT_EQ(playing("far1"), "west1");
  EXPECT_EQ(submit(both("east2", true))->outcome, Outcome::rejected);
}

TEST_F(Arming, ASalvoThatRequiresAllOutwaitsAStallThatTakesALinkDown) {
  for (const auto& [node, source] : {std::pair("out2", "east2"), std::pair("west", "west2")}) {
    stall(node, 700ms);
    const Answer answer = submit(both(source, true));
    ASSERT_EQ(answer->outcome, Outcome::accepted) << answer->routes[1].reason;
    run(3s);
    EXPECT_EQ(playing("mon1"), source);
    EXPECT_EQ(playing("far1"), source);
    EXPECT_EQ(missed(), 0);
  }
}

TEST_F(Arming, NobodyCutsIfAllAreRequiredAndALinkStaysDown) {
  sim.kill(process("west"), false);
  EXPECT_EQ(submit(both("west2", true))->outcome, Outcome::rejected);
  sim.kill(process("out2"), false);
  EXPECT_EQ(submit(both("east2", true))->outcome, Outcome::rejected);
  run(2s);
  EXPECT_EQ(playing("mon1"), "east1");
}

TEST_F(Arming, ForceExcusesAnAbsentSourceButNoNodeIfAllAreRequired) {
  sim.kill(process("west"), false);
  run(3s);
  SalvoRequest request = both("east2", true);
  request.routes.push_back(route("mon2", "west2"));
  request.force = true;
  tap = [id = process("out2")](ProcessId, ProcessId to, std::string_view bytes) {
    return to != id || !is_of_arming(bytes);
  };
  EXPECT_EQ(submit(request)->outcome, Outcome::rejected);
  tap = nullptr;
  run(1s);
  EXPECT_EQ(playing("mon1"), "east1");
  request.id = "again";
  const Answer answer = submit(request);
  EXPECT_EQ(answer->outcome, Outcome::accepted);
  EXPECT_LT(answer->time - answer->asked, 100ms);
  run(500ms);
  EXPECT_EQ(counter(process("out1"), "takes_fired"), 2);
  EXPECT_EQ(playing("far1"), "east2");
  EXPECT_EQ(missed(), 0);
}

TEST_F(Arming, AForcedSalvoThatRequiresAllOutlastsTheLossOfItsSource) {
  sim.kill(process("west"), false);
  SalvoRequest request = both("west2", true);
  request.force = true;
  EXPECT_EQ(submit(request)->outcome, Outcome::accepted);
}

TEST_F(Arming, ASourceThatIsDrainedMeanwhileIsRejected) {
  cast_doubt_on_out2();
  stall("out2", 150ms);
  const auto take = post(leader(), {.id = "take", .require_all = true, .routes = {route("far1", "east2")}});
  run(20ms);
  drain("east");
  ASSERT_FALSE(*take);
  run(1s);
  EXPECT_THAT((*take)->routes[0].reason, testing::HasSubstr("which is drained"));
}

// Its nodes are asked before it has been checked, and may answer before its turn or after.
TEST_F(Arming, ADrainedSourceIsRejectedBehindAnArmedSalvo) {
  cast_doubt_on_out2();
  drain("west");
  for (const Nanos second_stall : {0ms, 200ms}) {
    const std::string number = second_stall > 0ns ? "3" : "2";
    stall("out2", 100ms);
    stall("out1", second_stall);
    post(leader(), {.id = "first" + number, .routes = {route("far1", "east" + number)}});
    run(10ms);
    const Answer second =
        submit({.id = "second" + number,
                .routes = {route("far1", "west" + number), route("mon1", "east" + number)}});
    EXPECT_THAT(second->routes[0].reason, testing::HasSubstr("which is drained")) << number;
    EXPECT_EQ(second->routes[1].state, TakeState::accepted) << number;
    stall("out1", 100ms);
    run(600ms);
  }
}

TEST_F(Arming, ALockKeepsTheTakeThatWasSentJustBeforeIt) {
  cast_doubt_on_out2();
  stall("out2", 250ms);
  const auto take = post(follower(), both("east2"));
  const auto lock =
      post(follower(), {.id = "lock", .routes = {route("mon1", "east2")}, .intent = ask::Lock{}});
  run(1s);
  ASSERT_TRUE(*take && *lock);
  EXPECT_EQ((*lock)->outcome, Outcome::accepted);
  EXPECT_EQ(playing("mon1"), "east2");
}

TEST_F(Arming, ALockPassesAnArmedSalvoToStopACue) {
  const FrameNumber frame = submit({.id = "now", .routes = {route("mon2", "east3")}})->frame + 20;
  submit({.id = "cue", .frame = frame, .routes = {route("mon1", "east3")}});
  stall("out2", 500ms);
  post(follower(), both("east2", true));
  post(follower(), {.id = "lock", .routes = {route("mon1", "east2")}, .intent = ask::Lock{}});
  run(2s);
  EXPECT_EQ(lookup("cue")->routes[0].state, TakeState::cancelled);
  EXPECT_EQ(playing("mon1"), "east1");
}

TEST_F(Arming, ANearCueDoesNotWaitBehindAnArmedSalvo) {
  const FrameNumber frame = submit({.id = "now", .routes = {route("mon2", "east3")}})->frame + 10;
  stall("out2", 400ms);
  const auto armed = post(leader(), both("east2", true));
  const auto behind = post(leader(), {.id = "behind", .routes = {route("mon1", "east4")}});
  const Answer cue = submit({.id = "cue", .frame = frame, .routes = {route("mon1", "east3")}});
  EXPECT_EQ(cue->outcome, Outcome::accepted) << cue->reason;
  run(2s);
  EXPECT_EQ(lookup("cue")->routes.at(0).state, TakeState::cut);
  EXPECT_EQ(missed(), 0);
  EXPECT_LT(frame, (*armed)->frame);
  EXPECT_LT((*behind)->frame, frame);
  EXPECT_EQ((*armed)->routes[0].state, TakeState::replaced);
  EXPECT_EQ(playing("mon1"), "east3") << "they play in the order of their frames";
  EXPECT_EQ(playing("far1"), "east2");
}

TEST_F(Arming, ALaterTakeIsNotUndoneAndOthersDoNotWait) {
  stall("out2", 140ms);
  const auto first = post(leader(), both("east2", true));
  run(10ms);
  const auto second = post(leader(), {.id = "second", .routes = {route("mon1", "east3")}});
  const Answer other = submit({.id = "other", .routes = {route("mon2", "east4")}});
  EXPECT_FALSE(*first);
  run(500ms);
  EXPECT_LT(other->frame, (*first)->frame);
  EXPECT_LT((*second)->frame, (*first)->frame);
  EXPECT_EQ((*first)->routes[0].state, TakeState::replaced);
  EXPECT_EQ(playing("mon1"), "east3");
  EXPECT_EQ(playing("far1"), "east2");
}

// The salvo's last node is ready at any time before or after the later take's frame.
class PassedAndStopped : public Arming, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Stall, PassedAndStopped, testing::Values(20, 40, 60, 80, 140));

TEST_P(PassedAndStopped, ARouteIsReplacedOnlyByATakeThatPlays) {
  stall("out2", GetParam() * 1ms);
  const auto first = post(leader(), both("east2", true));
  run(10ms);
  const TrueTime deaf_until = sim.now() + 230ms;
  tap = [&](ProcessId, ProcessId to, std::string_view) {
    return to != process("out1") || sim.now() > deaf_until;
  };
  post(leader(), {.id = "second", .routes = {route("mon1", "east3")}});
  run(200ms);
  cancel("second");
  run(2s);
  ASSERT_EQ((*first)->outcome, Outcome::accepted) << (*first)->reason;
  EXPECT_EQ(lookup("east2")->routes.at(0).state, TakeState::cut);
  EXPECT_EQ(playing("mon1") + playing("far1"), "east2east2");
}

TEST_F(Arming, ASalvoThatWasAskedWhileItWaitedIsNotAskedAgain) {
  stall("out2", 60ms);
  post(leader(), both("east2", true));
  run(50ms);
  stall("west", 60ms);
  std::set<std::uint64_t> rounds;
  tap = [&](ProcessId, ProcessId, std::string_view bytes) {
    Pooled<pb::Control> message;
    if (message.parse(bytes) && message->hint().key() == digest("west2") && message->hint().round() != 0)
      rounds.insert(message->hint().round());
    return true;
  };
  EXPECT_EQ(submit(leader(), both("west2", true))->outcome, Outcome::accepted);
  run(200ms);
  EXPECT_EQ(rounds.size(), 1);
  EXPECT_EQ(playing("mon1") + playing("far1"), "west2west2");
  EXPECT_EQ(missed(), 0);
}

TEST_F(Arming, ACancelStopsASalvoThatIsBeingArmed) {
  stall("out2", 80ms);
  post(follower(), both("east2", true));
  run(20ms);
  EXPECT_EQ(cancel("east2")->outcome, Outcome::accepted);
  run(1s);
  EXPECT_EQ(counter(process("out1"), "takes_fired") + counter(process("out2"), "takes_fired"), 0);
}

TEST_F(Arming, ANewLeaderAsksAgainAndTheSalvoCutsOnce) {
  stall("out2", 100ms);
  const auto answer = post(follower(), both("east2", true));
  run(30ms);
  sim.kill(leader(), false);
  run(2s);
  ASSERT_TRUE(*answer);
  EXPECT_EQ((*answer)->outcome, Outcome::accepted);
  for (const char* node : {"out1", "out2"}) EXPECT_EQ(counter(process(node), "takes_fired"), 1);
  EXPECT_EQ(missed(), 0);
}

TEST_F(Arming, AnUndoIsNotRefusedForItsOwnHold) {
  submit(both("east2"));
  run(500ms);
  cast_doubt_on_out2();
  EXPECT_EQ(submit({.id = "undo", .who = "ada", .intent = ask::Undo{}})->outcome, Outcome::accepted);
  run(500ms);
  EXPECT_EQ(playing("far1"), "west1");
}

}  // namespace
}  // namespace fabric::test
