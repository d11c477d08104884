// Frames are named from what the plant measures, and a miss says which step was late.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/registry/core/life.h"

namespace fabric::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class Lead : public testing::Test, protected Rig {
 protected:
  Lead() : Rig(kCameras, roomy_hall()) { start(); }

  static std::string roomy_hall() {
    std::string hall(kHall.substr(0, kHall.find("link = [")));
    return hall +
           R"(link = [{ a = "{reg1,reg2,reg3,in,out1,out2}", b = "hub", plane = "red", delay = "1ms" }])";
  }

  // Unknown to the plant file.
  void hold_up(const std::string& node, Nanos delay, std::optional<pb::Control::BodyCase> only = {}) {
    tap = [=, this](ProcessId from, ProcessId to, std::string_view bytes) {
      Pooled<pb::Control> message;
      if (to != process(node) || !message.parse(bytes) || (only && message->body_case() != only)) return true;
      sim.at(sim.now() + delay, [=, this, held = std::string(bytes)] { deliver(from, to, held); });
      return false;
    };
  }

  Answer take(const std::vector<std::string>& destinations, bool require_all = false) {
    SalvoRequest request{.id = std::to_string(++takes_), .require_all = require_all};
    for (const std::string& each : destinations)
      request.routes.push_back(route(each, takes_ % 2 == 0 ? "cam1" : "cam2"));
    Answer answer = submit(request);
    run(407ms);
    return answer;
  }

  static Nanos lead(const Answer& answer) { return answer->time - answer->asked; }
  std::uint64_t missed() {
    return counter(process("out1"), "takes_missed") + counter(process("out2"), "takes_missed");
  }

 private:
  int takes_ = 0;
};

TEST_F(Lead, AllowsForASlowNodeFromTheFirstSalvoAndOnlyWhileItIsSlow) {
  hold_up("out2", 30ms);
  run(1s);
  for (int i = 0; i < 5; ++i) {
    const Answer answer = take({"mon1", "far1"});
    EXPECT_EQ(answer->routes[0].frame, answer->routes[1].frame);
    EXPECT_LT(lead(take({"mon2"})), 35ms);
  }
  EXPECT_EQ(missed(), 0);
  tap = nullptr;
  run(3s);
  EXPECT_LT(lead(take({"mon1", "far1"})), 40ms);
}

TEST_F(Lead, ANodeThatIsAFewFramesBehindDoesNotSplitTheSalvo) {
  hold_up("out2", 90ms);
  run(1500ms);
  const Answer answer = take({"mon1", "far1"});
  EXPECT_LT(lead(answer), 90ms + 40ms);
  EXPECT_EQ(answer->routes[1].frame, answer->routes[0].frame);
  EXPECT_EQ(missed(), 0);
  EXPECT_EQ(playing("far1"), "cam2 cam2");
  EXPECT_LT(lead(take({"mon1", "mon2"})), 40ms);
}

TEST_F(Lead, TheRestDoNotWaitForANodeThatIsFurtherBehindThanTheBoundAndTheReplySaysSo) {
  hold_up("out2", 350ms);
  run(2500ms);
  const Answer answer = take({"mon1", "far1"});
  EXPECT_LT(lead(answer), 40ms);
  EXPECT_EQ(answer->routes[0].reason, "");
  EXPECT_THAT(answer->routes[1].reason, HasSubstr(R"("out2", was not ready in time, so it may cut later)"));
  EXPECT_FALSE(answer->routes[0].rescheduled);
  EXPECT_TRUE(answer->routes[1].rescheduled);
  EXPECT_GT(answer->routes[1].frame, answer->routes[0].frame + 2);
  EXPECT_EQ(missed(), 0);
  EXPECT_EQ(playing("far1"), "cam2 cam2");
}

// The parameter is how far behind it is: the rest wait for the first, and leave the second behind.
class SlowNodeLock : public Lead, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Lead, SlowNodeLock, testing::Values(300, 400));

TEST_P(SlowNodeLock, KeepsTheTakeJustBeforeIt) {
  hold_up("out2", GetParam() * 1ms);
  run(2500ms);
  const std::vector<RouteRequest> far{{plant.destination_ids.at("far1")}};
  for (int round = 0; round < 10; ++round) {
    const std::string source = round % 2 == 0 ? "cam2" : "cam3";
    const auto id = [&](const char* verb) { return fmt::format("{}{}", verb, round); };
    const Answer answer =
        submit(leader(), {.id = id("take"), .routes = {route("mon1", source), route("far1", source)}});
    ASSERT_TRUE(GetParam() == 300 ? lead(answer) > 290ms : lead(answer) < 100ms);
    submit(leader(), {.id = id("lock"), .routes = far, .intent = ask::Lock{}});
    run(1503ms);
    EXPECT_EQ(playing("far1"), fmt::format("{0} {0}", source));
    submit({.id = id("unlock"), .routes = far, .intent = ask::Unlock{}});
  }
}

TEST_F(Lead, ACancelJustAfterItStopsIt) {
  hold_up("out2", 300ms);
  run(2500ms);
  int stopped = 0;
  for (int round = 0; round < 10; ++round) {
    const std::string id = std::to_string(round);
    const std::string before = playing("far1");
    const char* source = before == "cam2 cam2" ? "cam3" : "cam2";
    submit(leader(), {.id = id, .routes = {route("mon1", source), route("far1", source)}});
    on(leader(), [&, via = leader()](LocalTime now) { registry(via).cancel(now, id, "ada", [](auto) {}); });
    run(2503ms);
    stopped += playing("far1") == before ? 1 : 0;
  }
  EXPECT_GT(stopped, 0);
}

// The take has the first frame that its entry can reach, and the cancel goes the same way 50 ms behind.
class SlowNodeCancel : public Lead {
 protected:
  Answer cancel_too_late() {
    hold_up("out2", 300ms);
    run(2500ms);
    submit(leader(), {.id = "salvo", .routes = {route("mon1", "cam2"), route("far1", "cam2")}});
    run(50ms);
    Answer answer = cancel("salvo");
    run(2s);
    return answer;
  }
};

TEST_F(SlowNodeCancel, KnownIssueStopsATakeThatIsAsFarOffAsItsNodeIsLate) {
  const test::KnownIssue issue("cancel_too_late()->routes.at(1).state");
  EXPECT_EQ(cancel_too_late()->routes.at(1).state, TakeState::cancelled);
}

TEST_F(SlowNodeCancel, ThatIsTooLateSaysSoAndLeavesTheTakeOnAir) {
  const Answer answer = cancel_too_late();
  EXPECT_EQ(answer->refusal, Refusal::too_late);
  EXPECT_EQ(lookup("salvo")->routes.at(1).state, TakeState::cut);
  EXPECT_EQ(playing("far1"), "cam2 cam2");
}

TEST_F(Lead, ASalvoThatRequiresAllWaitsForItsSlowestNode) {
  hold_up("out2", 90ms);
  run(1500ms);
  const Answer answer = take({"mon1", "far1"}, true);
  EXPECT_GT(lead(answer), 90ms);
  EXPECT_EQ(answer->routes[0].frame, answer->routes[1].frame);
  EXPECT_EQ(missed(), 0);
}

TEST_F(Lead, LearnsFromTakesWhatReportsDoNotShow) {
  hold_up("out1", 35ms, pb::Control::kPush);
  for (int i = 0; i < 2; ++i) take({"mon1"});
  const std::uint64_t at_first = missed();
  EXPECT_GT(at_first, 0);
  for (int i = 0; i < 20; ++i) take({"mon1"});
  EXPECT_EQ(missed(), at_first);
}

TEST_F(Lead, AMissSaysThatTheEntryWasLateWhereAndByHowMuch) {
  hold_up("out1", 60ms, pb::Control::kPush);
  take({"mon1"});
  EXPECT_THAT(lookup("1")->routes[0].reason,
              ContainsRegex(R"(it was late because its entry reached "out1" [345][0-9.]+ ms too late)"));
}

TEST_F(Lead, AMissSaysWhichFlowWasLate) {
  sim.set_paused(process("in"), true);
  sim.at(sim.now() + 70ms, [this] { sim.set_paused(process("in"), false); });
  take({"mon1"});
  EXPECT_THAT(lookup("1")->routes[0].reason,
              ContainsRegex(R"("cam2".* from "in" .*reached "out1" [0-9.]+ ms after the frame was due)"));
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

TEST_F(Lead, MediaThatIsAMomentLateStillCutsOnItsFrame) {
  for (const Nanos late : {0ms, 1ms, 2ms}) {
    sim.set_paused(process("in"), true);
    const std::string source = "cam" + std::to_string(2 + late / 1ms);
    const TrueTime sent = sim.now();
    const Answer answer = submit({.id = source, .routes = {route("mon1", source)}});
    const Nanos way = 2ms;
    sim.at(sim.now() + (answer->time - answer->asked) - (sim.now() - sent) + late - way,
           [this] { sim.set_paused(process("in"), false); });
    run(5s);
    EXPECT_EQ(playing("mon1"), fmt::format("{0} {0}", source));
  }
  EXPECT_EQ(missed(), 0);
}

TEST_F(Lead, ASingleTakeWhoseEntryIsAMomentLateStillCutsOnItsFrame) {
  std::vector<std::pair<ProcessId, std::string>> pushes;
  tap = [&](ProcessId from, ProcessId to, std::string_view bytes) {
    Pooled<pb::Control> message;
    if (to != process("out1") || !message.parse(bytes) || !message->has_push()) return true;
    pushes.emplace_back(from, bytes);
    return false;
  };
  const TrueTime sent = sim.now();
  const Answer answer = submit(leader(), {.id = "a", .routes = {route("mon1", "cam2")}});
  sim.run_until(sent + lead(answer) + 1500us);
  for (const auto& [from, bytes] : pushes) deliver(from, process("out1"), bytes);
  tap = nullptr;
  run(10ms);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(missed(), 0);
}

// A replica hints a big salvo when it is elected, and again a round trip later, when it can plan. The cameras
// are far off, so the frame rests on those hints.
TEST(NewLeader, ABigSalvoThatWaitedForItsElectionCutsOnItsFrame) {
  Rig rig(R"(
    link = [{ a = "{reg1,reg2,reg3,out1,out2}", b = "hub", plane = "red", delay = "1ms" },
            { a = "in", b = "hub", plane = "red", delay = "12ms" }]
    source = [{ name = "cam{1..3}" }]
    destination = [{ name = "mon{1..30}", node = "out{1..2}", route = "cam1" }])",
          kHall.substr(0, kHall.find("link = [")));
  rig.start();
  int elected = 0;
  for (int round = 0; round < 30; ++round) {
    const ProcessId lost = rig.leader();
    const ProcessId via = rig.follower();
    SalvoRequest salvo{.id = std::to_string(round)};
    for (int i = 1; i <= 30; ++i)
      salvo.routes.push_back(rig.route("mon" + std::to_string(i), round % 2 == 0 ? "cam2" : "cam3"));
    rig.sim.set_paused(lost, true);
    ASSERT_EQ(rig.submit(via, salvo)->outcome, Outcome::accepted);
    elected += rig.registry(via).log().leading() ? 1 : 0;
    rig.run(200ms);
    rig.sim.set_paused(lost, false);
    rig.run(5001ms);  // so that its stall is in no margin
    EXPECT_FALSE(rig.lookup(salvo.id)->routes.at(0).rescheduled) << round;
  }
  EXPECT_GE(elected, 10);
}

// The wall is 60 ms from the hub, where the registry is.
constexpr std::string_view kFarWall = R"(
  house_rate = 50
  formats.small = { width = 32, height = 18 }
  defaults.source = { video = "small", node = "in" }
  defaults.destination = { video = "small", link_offset = "140ms" }
  registry = [{ name = "reg{1..3}" }]
  router = [{ name = "{east,hub,west}" }]
  node = [{ name = "{in,wall}" }]
  link = [{ a = "{reg1,reg2,reg3}", b = "hub" }, { a = "hub", b = "west", delay = "60ms" },
          { a = "hub", b = "east", delay = "20ms" },
          { a = "east", b = "in" }, { a = "west", b = "wall" }]
  destination = [{ name = "far", node = "wall", route = "cam1" }]
)";

Nanos time_take(Rig& rig, const std::string& destination, const std::string& source) {
  const Answer answer = rig.submit({.id = destination + source, .routes = {rig.route(destination, source)}});
  rig.run(707ms);
  EXPECT_EQ(rig.playing(destination), source);
  EXPECT_FALSE(rig.lookup(destination + source)->routes[0].rescheduled);
  return answer->time - answer->asked;
}

TEST(FarTake, ItsMediaCrossesALongLinkJustBehindTheHint) {
  Rig rig(R"(source = [{ name = "cam{1..8}" }])", kFarWall);
  rig.start(8s);
  // 20 ms to the camera and 80 back, against 60 to the wall and a round trip of 160 from there.
  for (int i = 2; i <= 8; ++i) EXPECT_LT(time_take(rig, "far", "cam" + std::to_string(i)), 130ms);
}

using PartlyCutOff = Life;

TEST_F(PartlyCutOff, ALeaderThatAloneCannotReachANodeHandsOver) {
  const ProcessId first = leader();
  tap = [first, node = process("out1")](ProcessId from, ProcessId to, std::string_view) {
    return std::minmax(from, to) != std::minmax(first, node);
  };
  run(6s);
  const ProcessId second = leader();
  EXPECT_NE(second, first);
  take("cam2");
  run(20s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(leader(), second);
}

TEST_F(PartlyCutOff, ItTriesTheNextIfTheFirstHasASlowDisk) {
  const ProcessId first = leader();
  sim.inject({.kind = FaultKind::disk_slow, .start = sim.now(), .targets = {follower()}, .amount = 3s});
  tap = [first, node = process("out1")](ProcessId from, ProcessId to, std::string_view) {
    return std::minmax(from, to) != std::minmax(first, node);
  };
  for (int i = 0; i < 8; ++i, run(1s)) post(by("ada", {route("far1", "cam1")}));
  EXPECT_EQ(submit(leader(), by("ada", {route("mon1", "cam2")}))->outcome, Outcome::accepted);
}

TEST_F(PartlyCutOff, ALeaderWhoseContactWithANodeIsLateHandsOver) {
  tap = [this, pair = std::pair<ProcessId, ProcessId>(std::minmax({leader(), process("out1")}))](
            ProcessId from, ProcessId to, std::string_view bytes) {
    if (std::minmax({from, to}) != pair) return true;
    sim.at(sim.now() + 700ms, [=, this, held = std::string(bytes)] { deliver(from, to, held); });
    return false;
  };
  run(10s);
  EXPECT_EQ(submit(by("ada", {route("mon1", "cam2")}))->outcome, Outcome::accepted);
}

// One replica hears every node, but all of them too late. The others do not hear out2.
class OneHearsAllLate : public Life, public testing::WithParamInterface<bool> {};

TEST_P(OneHearsAllLate, ItNeitherGetsNorKeepsTheLead) {
  const ProcessId slow = GetParam() ? leader() : follower();
  tap = [=, this](ProcessId from, ProcessId to, std::string_view bytes) {
    const auto is_replica = [this](ProcessId id) { return std::ranges::count(plant.replicas, id) != 0; };
    if (is_replica(from) == is_replica(to)) return true;
    if (from != slow && to != slow) return from != process("out2") && to != process("out2");
    sim.at(sim.now() + 700ms, [=, this, held = std::string(bytes)] { deliver(from, to, held); });
    return false;
  };
  run(8s);
  for (int i = 0; i < 20; ++i, run(1s)) ASSERT_NE(leader(), slow) << i;
  EXPECT_EQ(submit(leader(), by("ada", {route("mon1", "cam2")}))->outcome, Outcome::accepted);
}

INSTANTIATE_TEST_SUITE_P(LeadingOrNot, OneHearsAllLate, testing::Bool());

TEST_F(PartlyCutOff, AFarNodeDoesNotStopTheHandOver) {
  const ProcessId first = leader();
  tap = [=, this](ProcessId from, ProcessId to, std::string_view bytes) {
    if (from != process("out2") && to != process("out2"))
      return std::minmax({from, to}) != std::minmax({first, process("out1")});
    sim.at(sim.now() + 300ms, [=, this, held = std::string(bytes)] { deliver(from, to, held); });
    return false;
  };
  run(7s);
  const ProcessId second = leader();
  EXPECT_NE(second, first);
  for (int i = 0; i < 20; ++i, run(1s)) ASSERT_EQ(leader(), second) << i;
}

// The parameter is how far into its round of 2 s that node is, in quarters of a second.
class OneNodeFlaps : public Life, public testing::WithParamInterface<int> {};

TEST_P(OneNodeFlaps, TheLeadIsHandedOverOnceForAnother) {
  const ProcessId first = leader();
  const auto start = sim.now() - GetParam() * 250ms;
  tap = [=, this](ProcessId from, ProcessId to, std::string_view) {
    if (from == process("out2") || to == process("out2")) return (sim.now() - start) % 2s > 1500ms;
    return std::minmax({from, to}) != std::minmax({first, process("out1")});
  };
  run(7s);
  const ProcessId second = leader();
  EXPECT_NE(second, first);
  for (int i = 0; i < 20; ++i, run(1s)) ASSERT_EQ(leader(), second) << i;
}

INSTANTIATE_TEST_SUITE_P(Phases, OneNodeFlaps, testing::Range(0, 8));

TEST_F(PartlyCutOff, ALeaderWhoseContactWithANodeComesAndGoesHandsOver) {
  const ProcessId first = leader();
  tap = [=, this](ProcessId from, ProcessId to, std::string_view bytes) {
    if (std::minmax({from, to}) != std::minmax({first, process("out1")})) return true;
    sim.at(sim.now() + 380ms, [=, this, held = std::string(bytes)] { deliver(from, to, held); });
    return false;
  };
  run(10s);
  int rejected = 0;
  for (int i = 0; i < 30; ++i, run(330ms))
    rejected += submit(leader(), by("ada", {route("mon1", "cam2")}))->outcome == Outcome::accepted ? 0 : 1;
  EXPECT_EQ(rejected, 0);
}

TEST_F(PartlyCutOff, ANodeThatIsLateToEveryReplicaMovesNoLead) {
  const ProcessId first = leader();
  for (Nanos late = 150ms; late < 800ms; late += 50ms) {
    tap = [=, this](ProcessId from, ProcessId to, std::string_view bytes) {
      if (from != process("out1") && to != process("out1")) return true;
      const Nanos more = from == first || to == first ? 30ms : 0ms;
      sim.at(sim.now() + late + more, [=, this, held = std::string(bytes)] { deliver(from, to, held); });
      return false;
    };
    for (int i = 0; i < 6; ++i, run(1s)) ASSERT_EQ(leader(), first) << late.count();
  }
}

TEST_F(PartlyCutOff, KnownIssueEveryNodeIsSwitchedThoughNoReplicaReachesThemAll) {
  const test::KnownIssue issue(R"(submit(by("ada", {route("mon1", "cam2")}))->outcome)");
  const std::vector nodes{process("out1"), process("out2"), process("out2")};
  tap = [=, this](ProcessId from, ProcessId to, std::string_view) {
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (std::minmax(from, to) == std::minmax(plant.replicas[i], nodes[i])) return false;
    }
    return true;
  };
  run(10s);
  EXPECT_EQ(submit(by("ada", {route("mon1", "cam2")}))->outcome, Outcome::accepted);
  EXPECT_EQ(submit(by("ada", {route("far1", "cam2")}))->outcome, Outcome::accepted);
}

TEST_F(PartlyCutOff, ANodeThatDiesOrReturnsMovesNoLead) {
  const ProcessId first = leader();
  for (int round = 0; round < 6; ++round) {
    sim.kill(process("out1"), false);
    run(6170ms);
    EXPECT_EQ(leader(), first);
    sim.start(process("out1"));
    run(3s);
    EXPECT_EQ(leader(), first);
  }
}

}  // namespace
}  // namespace fabric::test
