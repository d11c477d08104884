// Where a forecast is in doubt, the entry commits at once and only bounds its frame, which is picked later.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "control/codec.h"
#include "control/digest.h"
#include "control/hedging.h"
#include "tests/registry/core/two_venues.h"

namespace fabric::test {
namespace {

class Picking : public TwoVenues {
 protected:
  Picking() { cast_doubt_on_out2(); }

  // Drops the messages for which `drops` is true.
  void drop(const std::function<bool(ProcessId from, ProcessId to, const pb::Control&)>& drops) {
    tap = [drops](ProcessId from, ProcessId to, std::string_view bytes) {
      Pooled<pb::Control> message;
      return !message.parse(bytes) || !drops(from, to, *message);
    };
  }
  void run_until(const std::function<bool()>& holds) {
    for (const TrueTime end = sim.now() + 3s; !holds() && sim.now() < end;) run(100us);
    ASSERT_TRUE(holds());
  }
  const Take* take_at(const std::string& destination) {
    const DestinationId id = plant.destination_ids.at(destination);
    const auto& takes = agent(plant.destinations[id].node).crosspoint(id).timeline().takes;
    return takes.empty() ? nullptr : &takes.back();
  }
  void expect_cut_whole(const Answer& answer) {
    ASSERT_TRUE(answer);
    ASSERT_EQ(answer->outcome, Outcome::accepted);
    const Answer record = lookup(answer->id);
    EXPECT_EQ(record->frame, answer->frame);
    for (std::size_t i = 0; i < record->routes.size(); ++i) {
      EXPECT_EQ(record->routes[i].state, TakeState::cut) << i;
      EXPECT_EQ(record->routes[i].aired_from, answer->routes[i].frame) << i;
      EXPECT_FALSE(record->routes[i].rescheduled) << i;
    }
  }
};

TEST_F(Picking, TheEntryCommitsWhileANodeIsStalledAndTheCutSoonFollowsItsWaking) {
  stall("out2", 140ms);
  const auto answer = post(follower(), both("east2"));
  run(30ms);
  ASSERT_NE(take_at("mon1"), nullptr);
  EXPECT_TRUE(take_at("mon1")->awaits_pick());
  EXPECT_FALSE(*answer);
  EXPECT_GT(lookup("east2")->time - PlantTime{sim.now().time_since_epoch()}, -5ms);
  EXPECT_TRUE(*answer) << "a look-up waits for the frame, as the answer does";
  run(1s);
  expect_cut_whole(*answer);
  EXPECT_LT((*answer)->time - (*answer)->asked, 140ms + 50ms);
}

TEST_F(Picking, ALoneNodeCutsWithNoPickFromTheLeader) {
  drop([](ProcessId, ProcessId, const pb::Control& message) { return message.has_pick(); });
  const Answer answer = submit({.id = "lone", .routes = {route("far1", "west1"), route("far2", "east1")}});
  run(1s);
  expect_cut_whole(answer);
  EXPECT_LT(answer->time - answer->asked, 35ms);
}

TEST_F(Picking, TheFollowersCarryBothMessagesForNodesThatTheLeaderCannotReach) {
  drop([this, lead = leader()](ProcessId from, ProcessId to, const pb::Control& message) {
    const bool is_direct = plant.processes[from == lead ? to : from].role == Role::node;
    return (message.has_pick() || message.has_ready()) && (from == lead || to == lead) && is_direct;
  });
  const Answer answer = submit(both("east2"));
  run(1s);
  expect_cut_whole(answer);
  EXPECT_LT(answer->time - answer->asked, 60ms);
}

TEST_F(Picking, ALostReadyCostsAFrame) {
  drop([this, until = sim.now() + 25ms](ProcessId, ProcessId, const pb::Control& message) {
    return message.has_ready() && sim.now() < until;
  });
  const Answer answer = submit(both("east2"));
  run(1s);
  expect_cut_whole(answer);
  EXPECT_LT(answer->time - answer->asked, 80ms);
}

TEST_F(Picking, ANewLeaderRecordsThePickThatTheNodesHold) {
  const ProcessId first = leader();
  const ProcessId via = follower();
  bool has_picked = false;
  drop([&](ProcessId from, ProcessId, const pb::Control& message) {
    has_picked = has_picked || message.has_pick();
    return has_picked && from == first && message.has_log();
  });
  const auto answer = post(via, both("east2"));
  run_until([&] { return take_at("far1") != nullptr && take_at("far1")->early; });
  const FrameNumber frame = take_at("far1")->frame;
  sim.kill(first, false);
  run(2s);
  sim.start(first);
  tap = nullptr;
  run(3s);
  expect_cut_whole(*answer);
  EXPECT_EQ((*answer)->routes[1].frame, frame);
}

TEST_F(Picking, ANewLeaderPicksForASalvoThatHasNoPick) {
  stall("out2", 100ms);
  const ProcessId first = leader();
  const auto answer = post(follower(), both("east2"));
  run(30ms);
  sim.kill(first, false);
  run(2s);
  sim.start(first);
  run(3s);
  expect_cut_whole(*answer);
  EXPECT_LT((*answer)->time - (*answer)->asked, timing::kArmingWait);
}

TEST_F(Picking, ALaterTakeTakesItsDestinationOverFromASalvoThatWaits) {
  stall("out2", 200ms);
  const auto salvo = post(follower(), both("east2"));
  run(20ms);
  const Answer take = submit({.id = "take", .routes = {route("mon1", "west1")}});
  EXPECT_LT(take->time - take->asked, 35ms);
  run(1s);
  expect_cut_whole(take);
  EXPECT_EQ(playing("mon1") + playing("far1"), "west1east2");
  EXPECT_EQ((*salvo)->routes[0].state, TakeState::replaced) << "in its first answer";
  EXPECT_EQ(lookup("east2")->routes[0].state, TakeState::replaced);
  EXPECT_EQ(lookup("east2")->routes[1].state, TakeState::cut);
  EXPECT_EQ(missed(), 0);
}

TEST_F(Picking, ARouteThatWasTakenOverNeverPlaysThoughItsNodeMissesThatPick) {
  stall("out2", 100ms);
  const auto salvo = post(follower(), both("east2"));
  run(20ms);
  bool is_stored = false;
  drop([&, node = process("out1")](ProcessId, ProcessId to, const pb::Control& message) {
    is_stored = is_stored || (message.has_pick() && message.pick().key() == digest("take"));
    return is_stored && to == node && !(message.has_pick() && message.pick().key() == digest("east2"));
  });
  submit({.id = "take", .routes = {route("mon1", "west1")}});
  for (int i = 0; i < 100; ++i, run(5ms)) ASSERT_NE(playing("mon1"), "east2");
  tap = nullptr;
  run(2s);
  EXPECT_EQ((*salvo)->routes[0].state, TakeState::replaced);
  EXPECT_EQ(playing("mon1"), "west1");
}

TEST_F(Picking, AClientHearsThatItsRequestIsQueuedUntilThePick) {
  stall("out2", 200ms);
  SalvoRequest request = both("east2");
  Nanos age{0};
  request.patience.on_queued = [&, sent = sim.now()] {
    EXPECT_LT(sim.now() - sent, hedging::next_ask(age));
    age = sim.now() - sent;
  };
  const auto answer = post(follower(), request);
  run(1s);
  expect_cut_whole(*answer);
  EXPECT_GT(age, 100ms);
}

TEST_F(Picking, ACueAndAnOpenSalvoPlayInTheOrderOfTheirFrames) {
  for (const auto& [cue_in, source, last] :
       {std::tuple(60ms, "east2", "east2"), std::tuple(260ms, "east3", "west2")}) {
    stall("out2", 140ms);
    const auto salvo = post(follower(), both(source));
    run(10ms);
    const Answer cue = submit(
        {.id = std::string("cue-") + source, .frame = frame_in(cue_in), .routes = {route("mon1", "west2")}});
    run(1s);
    expect_cut_whole(cue);
    expect_cut_whole(*salvo);
    EXPECT_EQ(playing("mon1"), last);
  }
}

TEST_F(Picking, ANodeThatMissesThePickKeepsTheLogsOrderAroundACue) {
  for (const bool is_cue_first : {true, false}) {
    cast_doubt_on_out2();
    const std::string source = is_cue_first ? "east2" : "east3";
    const SalvoRequest cue{
        .id = "cue-" + source, .frame = frame_in(200ms), .routes = {route("far1", "west2")}};
    if (is_cue_first) submit(cue);
    stall("out1", 30ms);
    const auto salvo = post(follower(), both(source));
    run(10ms);
    if (!is_cue_first) post(follower(), cue);
    bool is_cut_off = false;
    drop([&, node = process("out2")](ProcessId, ProcessId to, const pb::Control& message) {
      is_cut_off = is_cut_off || (message.has_pick() && take_at("far1") != nullptr);
      return is_cut_off && to == node;
    });
    run(500ms);
    tap = nullptr;
    run(2s);
    EXPECT_EQ(counter(leader(), "repairs"), 0) << is_cue_first;
    EXPECT_EQ(playing("far1"), (*salvo)->frame < cue.frame ? "west2" : source) << is_cue_first;
  }
}

TEST_F(Picking, ACancelStopsASalvoThatHasNoPick) {
  stall("out2", 120ms);
  post(follower(), both("east2"));
  run(30ms);
  EXPECT_EQ(cancel("east2")->outcome, Outcome::accepted);
  run(1s);
  EXPECT_EQ(counter(process("out1"), "takes_fired") + counter(process("out2"), "takes_fired"), 0);
}

TEST_F(Picking, ACancelAtAnyMomentStopsAllOrNothing) {
  for (int after = 0; after < 20; ++after) {
    cast_doubt_on_out2();
    const std::string before = playing("mon1") + playing("far1");
    const std::string source = playing("mon1") == "east2" ? "west2" : "east2";
    SalvoRequest request = both(source);
    request.id = std::to_string(after);
    post(follower(), request);
    run(2ms * after);
    const bool stopped = cancel(request.id)->outcome == Outcome::accepted;
    run(1s);
    EXPECT_EQ(playing("mon1") + playing("far1"), stopped ? before : source + source) << after;
  }
  EXPECT_EQ(counter(leader(), "repairs"), 0);
}

TEST_F(Picking, TheRecordLearnsThePickOfALoneNodeThatWasNotHeard) {
  drop([id = process("out2")](ProcessId from, ProcessId, const pb::Control&) { return from == id; });
  const Answer answer = submit({.id = "lone", .routes = {route("far1", "east1")}});
  EXPECT_THAT(answer->routes[0].reason, testing::HasSubstr("was not ready in time"));
  EXPECT_EQ(playing("far1"), "east1");
  tap = nullptr;
  run(2s);
  const RouteResult route = lookup("lone")->routes[0];
  EXPECT_EQ(route.state, TakeState::cut);
  EXPECT_EQ(route.frame, route.aired_from);
  EXPECT_LT(route.frame, answer->routes[0].frame);
  const FrameNumber first = first_due(plant.destinations[route.destination], answer->time);
  EXPECT_GE(route.frame, first) << "no route cuts before its salvo's frame";
  EXPECT_EQ(route.rescheduled, route.frame > first);
  EXPECT_EQ(counter(process("out2"), "takes_fired"), 1);
}

TEST_F(Picking, ANodeDoesNotPickForItselfAroundACue) {
  const Answer cue = submit({.id = "cue", .frame = frame_in(150ms), .routes = {route("far1", "west2")}});
  drop([id = process("out2")](ProcessId from, ProcessId, const pb::Control&) { return from == id; });
  const Answer lone = submit({.id = "lone", .routes = {route("far1", "east1")}});
  ASSERT_GT(lone->frame, cue->frame);
  tap = nullptr;
  run(2s);
  EXPECT_EQ(playing("far1"), "east1");
  EXPECT_EQ(counter(leader(), "repairs"), 0);
  expect_cut_whole(lone);
  expect_cut_whole(cue);
}

TEST_F(Picking, ANodeThatIsCutOffWithTheEntryCutsOnTheBoundAndTheRecordLearnsOfIt) {
  const ProcessId node = process("out2");
  bool is_cut_off = false;
  drop([&](ProcessId from, ProcessId to, const pb::Control& message) {
    is_cut_off = is_cut_off || message.has_pick();
    return is_cut_off && (from == node || to == node);
  });
  const Answer answer = submit(both("east2"));
  ASSERT_TRUE(take_at("far1") != nullptr && take_at("far1")->awaits_pick());
  const FrameNumber bound = take_at("far1")->frame;
  run(2s);
  EXPECT_EQ(playing("mon1") + playing("far1"), "east2east2");
  tap = nullptr;
  run(2s);
  const RouteResult route = lookup("east2")->routes[1];
  EXPECT_EQ(route.state, TakeState::cut);
  EXPECT_TRUE(route.rescheduled);
  EXPECT_EQ(route.frame, bound);
  EXPECT_EQ(route.aired_from, bound);
  EXPECT_LT(answer->routes[1].frame, bound);
  EXPECT_EQ(counter(node, "takes_fired"), 1);
}

TEST_F(Picking, AllCutOnTheBoundIfTheRegistryIsLostBeforeThePick) {
  stall("out2", 100ms);
  post(follower(), both("east2"));
  run(30ms);
  const FrameNumber bound = take_at("mon1")->frame;
  tap = [](ProcessId, ProcessId, std::string_view bytes) {
    Pooled<pb::Control> message;
    return message.parse(bytes) && message->has_push();  // the one that waits for the stalled node
  };
  for (const ProcessId replica : plant.replicas) sim.set_paused(replica, true);
  run(1s);
  EXPECT_EQ(playing("mon1") + playing("far1"), "east2east2");
  tap = nullptr;
  for (const ProcessId replica : plant.replicas) sim.set_paused(replica, false);
  run(3s);
  expect_cut_whole(lookup("east2"));
  EXPECT_EQ(lookup("east2")->routes[0].frame, bound);
}

TEST(BringForward, GivesOneTimelineInWhateverOrderThePicksCome) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    Timeline first;
    std::vector<std::pair<Revision, FrameNumber>> picks;
    for (Revision entry = 1; entry <= 5; ++entry) {
      const FrameNumber bound{20 + 2 * static_cast<std::int64_t>(entry)};
      const bool immediate = random() % 4 != 0;
      first.takes.push_back({.entry = entry, .place = bound, .frame = bound, .immediate = immediate});
      if (immediate) picks.emplace_back(entry, bound - static_cast<std::int64_t>(random() % 12));
    }
    Timeline second = first;
    for (Timeline* timeline : {&first, &second}) {
      std::ranges::shuffle(picks, random);
      for (const auto& [entry, frame] : picks) bring_forward(*timeline, entry, frame, [](Take&) {});
    }
    ASSERT_TRUE(std::ranges::is_sorted(first.takes, {}, &Take::place)) << seed;
    ASSERT_TRUE(std::ranges::equal(first.takes, second.takes, {}, &Take::entry, &Take::entry)) << seed;
    ASSERT_TRUE(std::ranges::equal(first.takes, second.takes, {}, &Take::frame, &Take::frame)) << seed;
    Revision last = 0;
    for (const Take& take : first.takes)
      ASSERT_TRUE(!take.immediate || std::exchange(last, take.entry) < take.entry) << seed;
  }
}

}  // namespace
}  // namespace fabric::test
