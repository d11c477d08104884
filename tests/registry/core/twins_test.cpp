// Takes, status and capacity, for a destination that plays on two nodes.
#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

constexpr std::string_view kTwinned = R"(
  source = [{ name = "cam{1..8}" }]
  destination = [{ name = "mon{1..8}", node = "out1", twin = "out2", route = "cam1" }]
)";

class TwinNodes : public testing::TestWithParam<const char*>, public Rig {
 protected:
  TwinNodes() : Rig(kTwinned) { start(); }

  Answer take(const std::string& destination, const std::string& source, std::optional<Nanos> in = {}) {
    SalvoRequest request{.id = destination + source, .routes = {route(destination, source)}};
    if (in) request.frame = frame_in(*in);
    return submit(request);
  }
  std::string source_on(ProcessId node) { return plant.source_of(agent(node).active(0)->front()).name; }
  void cut_off_control() {
    tap = [this](ProcessId from, ProcessId to, std::string_view) {
      return from != troubled && to != troubled;
    };
  }

  const ProcessId troubled = process(GetParam());
  const ProcessId sound = plant.destinations[0].other_than(troubled);
};

TEST_P(TwinNodes, ATakeIsAsQuickWithOneJustDeadAndStatusNamesIt) {
  sim.kill(troubled, true);
  const FrameNumber latest = frame_in(70ms);
  const Answer answer = take("mon1", "cam2");
  EXPECT_LE(answer->frame, latest);
  run(3s);
  EXPECT_EQ(lookup(answer->id)->routes[0].state, TakeState::cut);
  const auto now = status(follower());
  EXPECT_EQ(now->destination(0).status, Liveness::live);
  EXPECT_EQ(now->destination(0).lost_twin, troubled);

  sim.kill(sound, true);
  run(3s);
  EXPECT_EQ(status(follower())->destination(0).status, Liveness::stale);
}

TEST_P(TwinNodes, OneThatMissedTakesFollowsTheOtherWithNoPutBack) {
  cut_off_control();
  take("mon1", "cam2");
  run(3s);
  EXPECT_EQ(source_on(troubled), "cam2");  // on the other's word
  tap = {};
  run(1s);
  EXPECT_EQ(source_on(troubled), "cam2");
  EXPECT_EQ(counter(leader(), "repairs"), 0);
  run(15s);
  EXPECT_EQ(status(follower())->destination(0).lost_twin, std::nullopt);
}

TEST_P(TwinNodes, ACueToAnAbsentSourceLeavesBothOnTheOldOne) {
  const Answer answer = take("mon1", "cam2", 1s);
  Fault loss{.kind = FaultKind::essence_loss, .start = sim.now(), .targets = {process("in")}};
  loss.flows = route("mon1", "cam2").flows;
  sim.inject(loss);
  for (int looks = 0; looks < 400; ++looks) {
    run(10ms);
    ASSERT_EQ(source_on(sound) + source_on(troubled), "cam1cam1");
  }
  EXPECT_EQ(lookup(answer->id)->routes[0].state, TakeState::failed);
}

// The way to out2 has room for only a few sources.
TEST_P(TwinNodes, TheNarrowerTwinLimitsWhatIsAdmitted) {
  std::string reasons;
  for (int i = 2; i <= 8; ++i)
    reasons += take("mon" + std::to_string(i), "cam" + std::to_string(i))->routes[0].reason;
  EXPECT_THAT(reasons, testing::HasSubstr(R"(to "out2" lacks capacity)"));
}

INSTANTIATE_TEST_SUITE_P(Each, TwinNodes, testing::Values("out1", "out2"));

}  // namespace
}  // namespace fabric::test
