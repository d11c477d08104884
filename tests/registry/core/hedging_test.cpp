// A replica tells a client that its request is queued, but only while asking another would not help.
#include "control/hedging.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

class Hedging : public testing::Test, protected Rig {
 protected:
  Hedging() { start(5s); }

  // When a client that follows the rule would have asked another replica, if before its answer.
  std::optional<Nanos> hedge_of(ProcessId via, SalvoRequest request) {
    const TrueTime sent = sim.now();
    Nanos next_ask = hedging::kSilence;
    request.patience.on_queued = [&] {
      ++words;
      if (sim.now() - sent < next_ask) next_ask = hedging::next_ask(sim.now() - sent);
    };
    submit(via, request);
    took = sim.now() - sent;
    return next_ask < took ? std::optional(next_ask) : std::nullopt;
  }

  int words = 0;
  Nanos took{0};
};

TEST_F(Hedging, ARequestThatWaitsForANodeIsNotSentAgain) {
  const ProcessId node = process("out2");
  sim.set_paused(node, true);
  sim.at(sim.now() + 700ms, [&] { sim.set_paused(node, false); });
  EXPECT_FALSE(
      hedge_of(follower(),
               {.id = "all", .require_all = true, .routes = {route("mon1", "cam2"), route("far1", "cam2")}}));
  EXPECT_GT(took, 700ms);
  EXPECT_LE(words, 12);
}

TEST_F(Hedging, ATakeOnAHealthyNodeWaitsForNoSalvoThatRequiresAll) {
  const ProcessId node = process("out2");
  for (const bool loses_leader : {false, true}) {
    const std::string id = loses_leader ? "again" : "first";
    const ProcessId first = leader();
    const ProcessId via = follower();
    sim.set_paused(node, true);
    sim.at(sim.now() + 600ms, [&] { sim.set_paused(node, false); });
    const std::string source = loses_leader ? "cam1" : "cam2";
    const SalvoRequest all{
        .id = id, .require_all = true, .routes = {route("mon1", source), route("far1", source)}};
    Answer whole;
    on(via, [&](LocalTime now) { registry(via).submit(now, all, [&](const Answer& got) { whole = got; }); });
    run(50ms);
    const Answer answer = submit(via, {.id = "single-" + id, .routes = {route("mon1", "cam3")}});
    EXPECT_LT(answer->time - answer->asked, 50ms);
    if (loses_leader) sim.kill(first, false);
    run(2s);
    ASSERT_TRUE(whole);
    EXPECT_EQ(whole->routes[0].state, TakeState::replaced);
    EXPECT_EQ(playing("mon1"), "cam3 cam3");
    EXPECT_EQ(playing("far1"), fmt::format("{0} {0}", source));
    if (loses_leader) sim.start(first);
    run(3s);
  }
}

TEST_F(Hedging, AReplicaThatIsCutOffSoonFallsSilent) {
  const ProcessId via = follower();
  tap = [via](ProcessId from, ProcessId to, std::string_view) { return from != via && to != via; };
  EXPECT_LE(hedge_of(via, {.id = "take", .routes = {route("mon1", "cam2")}}).value_or(1h), 150ms);
}

TEST_F(Hedging, ATakeCutsSoonAfterItsLeaderFreezes) {
  const ProcessId via = follower();
  sim.set_paused(leader(), true);
  const Answer answer = submit(via, {.id = "take", .routes = {route("mon1", "cam2")}});
  EXPECT_LE(answer->time - answer->asked, 80ms);
  run(100ms);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
  EXPECT_EQ(counter(process("out1"), "takes_missed"), 0);
}

}  // namespace
}  // namespace fabric::test
