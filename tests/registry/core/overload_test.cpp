// A registry that is asked for more than it can do.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

struct Flood : testing::Test, Rig {
  Flood()
      : Rig(R"(source = [{ name = "cam{1..4}" }]
                   destination = [{ name = "mon{1..200}", node = "out1", route = "cam1" }])") {
    start();
    via = follower();
  }

  void send_for(Nanos time, Nanos interval) {
    for (const TrueTime end = sim.now() + time; sim.now() < end; run(interval), ++sent) {
      const SalvoRequest request{.id = std::to_string(sent),
                                 .routes = {route(fmt::format("mon{}", 1 + sent % 200), "cam2")}};
      on(via, [=, this, asked = sim.now()](LocalTime now) {
        registry(via).submit(now, request, [=, this](const Answer& answer) {
          if (answer->outcome == Outcome::accepted) return void(++accepted);
          EXPECT_EQ(answer->refusal, Refusal::unavailable);
          EXPECT_THAT(answer->reason, testing::HasSubstr("overloaded"));
          EXPECT_LT(sim.now() - asked, 1ms);
          refused.push_back(answer->id);
        });
      });
    }
  }

  void slow_disks(Nanos time, Nanos by = 200ms) {
    sim.inject({.kind = FaultKind::disk_slow,
                .start = sim.now(),
                .end = sim.now() + time,
                .targets = plant.replicas,
                .amount = by});
  }

  ProcessId via = 0;
  std::size_t sent = 0;
  std::size_t accepted = 0;
  std::vector<std::string> refused;
};

TEST_F(Flood, IsRefusedAtOnceWhileAnswersAreLateAndNeverFires) {
  slow_disks(1s);
  send_for(1300ms, 1ms);
  const std::size_t meanwhile = refused.size();
  send_for(300ms, 1ms);
  run(1s);
  EXPECT_GT(meanwhile, 300U);
  EXPECT_EQ(refused.size(), meanwhile);
  EXPECT_EQ(accepted + refused.size(), sent);
  EXPECT_EQ(counter(via, "requests_shed"), refused.size());
  EXPECT_EQ(counter(leader(), "salvos"), accepted);
  EXPECT_EQ(submit({.id = refused.at(0), .routes = {route("mon1", "cam3")}})->outcome, Outcome::accepted);
}

TEST_F(Flood, OfSmallSalvosCutsOnTheNamedFramesWithFewerPushes) {
  std::size_t pushes = 0;
  tap = [&, node = process("out1")](ProcessId from, ProcessId to, std::string_view) {
    pushes += from != via && from != leader() && to == node ? 1 : 0;  // the one that sends no hints
    return true;
  };
  std::vector<Answer> answers;
  for (; sent < 1600; ++sent, run(500us)) {  // 20,000 routes a second
    SalvoRequest request{.id = std::to_string(sent)};
    for (std::size_t i = sent * 10; i < sent * 10 + 10; ++i)
      request.routes.push_back(route(fmt::format("mon{}", 1 + i % 200), sent < 800 ? "cam2" : "cam3"));
    if (sent == 800) pushes = 0;
    on(via, [=, this, &answers](LocalTime now) {
      registry(via).submit(now, request, [&answers](const Answer& answer) { answers.push_back(answer); });
    });
  }
  EXPECT_LT(pushes, 400U);
  run(1s);
  ASSERT_EQ(answers.size(), sent);
  for (const Answer& answer : answers) EXPECT_EQ(answer->outcome, Outcome::accepted);
  for (const char* destination : {"mon1", "mon200"}) EXPECT_EQ(playing(destination), "cam3 cam3");
  EXPECT_EQ(counter(leader(), "takes_renamed"), 0U);
}

// Each hold-up is over too soon for the last few salvos to show it.
TEST_F(Flood, MissesNoFrameForHoldUpsThatKeepComing) {
  std::size_t copies = 0;
  tap = [&, node = process("out1"), lead = leader()](ProcessId from, ProcessId to, std::string_view bytes) {
    Pooled<pb::Control> message;
    copies += from == lead && to == node && message.parse(bytes) && message->has_push() ? 1 : 0;
    return true;
  };
  for (; sent < 4000; ++sent, run(500us)) {
    if (sent % 600 == 300) slow_disks(8ms, 16ms);
    if (sent == 1000) copies = 0;
    SalvoRequest request{.id = std::to_string(sent)};
    for (std::size_t i = sent * 10; i < sent * 10 + 10; ++i)
      request.routes.push_back(route(fmt::format("mon{}", 1 + i % 200), "cam2"));
    on(via, [=, this](LocalTime now) { registry(via).submit(now, request, [](const Answer&) {}); });
  }
  run(1s);
  EXPECT_EQ(counter(leader(), "routes_accepted"), 10 * sent);
  EXPECT_EQ(counter(via, "entries_late"), 0U);
  EXPECT_LT(copies, 100U);
}

TEST_F(Flood, TheResendOfAWaitingRequestIsNotCalledRejected) {
  slow_disks(2s);
  while (refused.empty() && sent < 1000) send_for(1ms, 1ms);
  const std::size_t last_taken = std::stoul(refused.at(0)) - 1;
  const SalvoRequest again{.id = std::to_string(last_taken),
                           .routes = {route(fmt::format("mon{}", 1 + last_taken % 200), "cam2")}};
  EXPECT_EQ(submit(via, again)->outcome, Outcome::unknown);
  run(3s);
  EXPECT_EQ(lookup(again.id)->outcome, Outcome::accepted);
}

// The network may deliver it again, when it could be passed on.
TEST_F(Flood, ANodesRequestThatIsShedIsNotCalledRejected) {
  slow_disks(2s);
  std::map<Outcome, int> outcomes;
  for (std::size_t turn = 0; turn < 3000; ++turn) {
    via = plant.replicas[turn % 3];
    send_for(300us, 300us);
    if (turn % 100 != 0) continue;
    on(process("out1"), [&, turn](LocalTime now) {
      agent(process("out1"))
          .submit(now, {.id = fmt::format("node-{}", turn), .routes = {route("mon1", "cam3")}},
                  [&](const Answer& answer) { ++outcomes[answer->outcome]; });
    });
  }
  run(3s);
  EXPECT_GT(outcomes[Outcome::unknown], 0);
  EXPECT_EQ(outcomes[Outcome::unknown] + outcomes[Outcome::accepted], 30);
}

TEST_F(Flood, LightTrafficWaitsForSlowDisks) {
  slow_disks(2s);
  send_for(2s, 10ms);
  run(1s);
  EXPECT_EQ(accepted, sent);
}

TEST_F(Flood, IsNotRefusedWhileItIsServedInATenthOfASecond) {
  slow_disks(2s, 60ms);
  send_for(2s, 500us);
  run(1s);
  EXPECT_EQ(accepted, sent);
}

TEST_F(Flood, AnElectionRefusesNothing) {
  send_for(100ms, 500us);
  sim.kill(leader(), false);
  send_for(500ms, 500us);
  run(1s);
  EXPECT_EQ(accepted, sent);
}

}  // namespace
}  // namespace fabric::test
