// A take waits for a path that has only just gone down, and for no other.
#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

class BriefOutage : public testing::Test, public Rig {
 protected:
  BriefOutage() { start(); }

  void silence(const std::string& node, Nanos length) {
    sim.inject({.kind = FaultKind::link_impair,
                .start = sim.now(),
                .end = sim.now() + length,
                .targets = {process(node)},
                .peers = {process("hub")},
                .impairment = {.loss = 1}});
    run(250ms);  // by which time its link is down
  }

  Nanos time_to_refuse(SalvoRequest request) {
    const TrueTime sent = sim.now();
    request.routes = {route("mon1", "cam2")};
    EXPECT_THAT(submit(request)->routes[0].reason, testing::HasSubstr("no path carries"));
    return sim.now() - sent;
  }
};

TEST_F(BriefOutage, RefusesNoTake) {
  silence("in", 400ms);
  EXPECT_EQ(submit({.id = "take", .routes = {route("mon1", "cam2")}})->outcome, Outcome::accepted);
  run(1s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

TEST_F(BriefOutage, ThatLastsRefusesOneLateAndTheNextAtOnce) {
  silence("in", 1h);
  EXPECT_LT(time_to_refuse({.id = "first"}), timing::kPathPatience + 50ms);
  silence("out2", 1h);  // which is not what it lacks
  EXPECT_LT(time_to_refuse({.id = "next"}), 50ms);
  EXPECT_LT(time_to_refuse({.id = "cue", .frame = frame_in(200ms)}), 50ms);
}

TEST_F(BriefOutage, NeitherRefusesNorHoldsACue) {
  silence("in", 400ms);
  const TrueTime sent = sim.now();
  EXPECT_EQ(submit({.id = "cue", .frame = frame_in(200ms), .routes = {route("mon1", "cam2")}})->outcome,
            Outcome::accepted);
  EXPECT_LT(sim.now() - sent, 50ms);
  run(2s);
  EXPECT_EQ(playing("mon1"), "cam2 cam2");
}

TEST_F(BriefOutage, RefusesACueThatRequiresAll) {
  silence("in", 1h);
  EXPECT_LT(time_to_refuse({.id = "cue", .frame = frame_in(200ms), .require_all = true}), 50ms);
}

}  // namespace
}  // namespace fabric::test
