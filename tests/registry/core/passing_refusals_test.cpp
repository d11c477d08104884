// A cause that passes by itself is waited out briefly, or else the refusal says that it will pass.
#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

class PassingRefusal : public testing::Test, public Rig {
 protected:
  void SetUp() override { start(); }

  Answer take(const std::string& id, const std::string& source) {
    return submit({.id = id, .routes = {route("mon1", source)}});
  }
};

TEST_F(PassingRefusal, ATakeOutwaitsTheLinksThatAStallHasDropped) {
  for (const Nanos stall : {200ms, 300ms, 500ms}) {
    sim.set_paused(process("out1"), true);
    run(stall);
    sim.set_paused(process("out1"), false);
    const Answer answer = take(std::to_string(stall.count()), "cam2");
    EXPECT_EQ(answer->outcome, Outcome::accepted) << answer->routes.at(0).reason;
    run(10s);
    EXPECT_EQ(playing("mon1"), "cam2 cam2");
  }
}

TEST_F(PassingRefusal, ALinkThatStaysDownIsWorthAskingAgainFor) {
  sim.inject({.start = sim.now(), .targets = {process("in")}, .peers = {process("hub")}});
  run(300ms);
  const TrueTime asked = sim.now();
  const Answer answer = take("a", "cam2");
  EXPECT_LT(sim.now() - asked, 700ms);
  EXPECT_THAT(answer->routes.at(0).reason, testing::HasSubstr("no path"));
  EXPECT_TRUE(answer->routes.at(0).transient);
}

TEST_F(PassingRefusal, SoIsANodeThatIsOutOfContact) {
  sim.set_paused(process("out1"), true);
  run(1500ms);
  const Answer answer = take("a", "cam2");
  EXPECT_THAT(answer->routes.at(0).reason, testing::HasSubstr("no contact"));
  EXPECT_TRUE(answer->routes.at(0).transient);
}

TEST_F(PassingRefusal, AWrongFormatIsNot) {
  const Answer answer = take("a", "wide");
  EXPECT_EQ(answer->routes.at(0).state, TakeState::rejected);
  EXPECT_FALSE(answer->routes.at(0).transient);
}

TEST_F(PassingRefusal, ASwampedNodeRefusesASourceForNowButTakesADisconnection) {
  const auto stall_once_more = [this](const auto& again) -> void {
    sim.set_paused(process("out1"), true);
    sim.at(sim.now() + 100ms, [this] { sim.set_paused(process("out1"), false); });
    sim.at(sim.now() + 100ms + 20us, [again] { again(again); });
  };
  stall_once_more(stall_once_more);
  run(8s);
  const Answer refused = take("a", "cam2");
  ASSERT_THAT(refused->routes.at(0).reason, testing::HasSubstr("cannot keep up"));
  EXPECT_TRUE(refused->routes.at(0).transient);
  const Answer off = submit({.id = "b", .routes = {{plant.destination_ids.at("mon1"), {kNoFlow, kNoFlow}}}});
  EXPECT_EQ(off->outcome, Outcome::accepted) << off->routes.at(0).reason;
}

TEST_F(PassingRefusal, ARequestThatWasJudgedInAnotherEpochIsRejected) {
  const ProcessId node = process("out1");
  const std::uint64_t epoch = agent(node).era().epoch;
  EXPECT_EQ(submit(node, {.id = "a", .routes = {route("mon1", "cam2")}, .epoch = epoch + 1})->outcome,
            Outcome::rejected);
  EXPECT_EQ(submit(node, {.id = "b", .routes = {route("mon1", "cam2")}, .epoch = epoch})->outcome,
            Outcome::accepted);
}

}  // namespace
}  // namespace fabric::test
