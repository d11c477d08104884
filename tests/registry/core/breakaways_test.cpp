// A breakaway is judged with the sources that it will play with.
#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

// The link offset is enough for one clock, and too short for two.
class Breakaway : public testing::Test, public Rig {
 protected:
  Breakaway()
      : Rig(R"(source = [{ name = "cam{1,2}", node = "venue1" }, { name = "cam{3,4}", node = "venue2" },
                         { name = "local", node = "out" }]
               destination = [{ name = "mon", node = "out", route = "cam1", link_offset = "26ms" }])",
            R"(house_rate = 50
               allow_faults = true
               formats.small = { width = 32, height = 18 }
               formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
               defaults.source = { video = "small", audio = "mono" }
               defaults.destination = { video = "small", audio = "mono" }
               registry = [{ name = "reg{1..3}" }]
               router = [{ name = "hub" }]
               node = [{ name = "{venue1,venue2,out}" }]
               link = [{ a = "{reg1,reg2,reg3,out}", b = "hub", plane = "red" },
                       { a = "venue{1,2}", b = "hub", plane = "red", delay = "10ms" }]
            )") {
    start();
  }

  RouteResult send(const std::string& id, const RouteRequest& route, std::optional<Nanos> in = {}) {
    return submit({.id = id, .frame = in ? std::optional(frame_in(*in)) : std::nullopt, .routes = {route}})
        ->routes.at(0);
  }
  RouteRequest sound(const std::string& source) const {
    RouteRequest request = route("mon", source);
    request.flows[0] = kKeepFlow;
    return request;
  }
};

TEST_F(Breakaway, AScheduledOneIsCheckedAgainstWhatPlaysOnItsFrame) {
  send("picture", route("mon", "cam3"), 1s);
  EXPECT_EQ(send("other-node", sound("cam2"), 3s).state, TakeState::rejected);
  EXPECT_EQ(send("same-node", sound("cam4"), 3s).state, TakeState::accepted);
  EXPECT_EQ(send("before", sound("cam2"), 500ms).state, TakeState::accepted);
}

TEST_F(Breakaway, IsCheckedWithATakeThatIsStillBeingStored) {
  for (const std::string source : {"cam4", "cam2"}) {
    send("back-" + source, route("mon", "cam1"));
    run(1s);
    on(leader(), [&](LocalTime now) {
      registry(leader()).submit(now, {.id = "picture-" + source, .routes = {route("mon", "cam3")}},
                                [](auto) {});
    });
    EXPECT_EQ(submit(leader(), {.id = source, .routes = {sound(source)}})->outcome,
              source == "cam4" ? Outcome::accepted : Outcome::rejected);
  }
}

TEST_F(Breakaway, ATakeThatSpoilsAScheduledOneSaysSo) {
  send("cue", sound("cam2"), 1h);
  EXPECT_EQ(send("harmless", route("mon", "cam2")).reason, "");
  const RouteResult spoiler = send("spoiler", route("mon", "cam3"));
  EXPECT_EQ(spoiler.state, TakeState::accepted);
  EXPECT_THAT(spoiler.reason, HasSubstr("once salvo \"cue\" has cut"));
}

TEST_F(Breakaway, ACancelThatSpoilsAScheduledOneSaysSo) {
  send("picture", route("mon", "cam3"), 1s);
  EXPECT_EQ(send("cue", sound("cam4"), 3s).state, TakeState::accepted);
  send("harmless", route("mon", "cam4"), 2s);
  EXPECT_EQ(cancel("harmless")->routes.at(0).reason, "cancelled by ada");
  const Answer answer = cancel("picture");
  EXPECT_THAT(answer->reason, HasSubstr("once salvo \"cue\" has cut"));
  EXPECT_THAT(answer->routes.at(0).reason, HasSubstr("once salvo \"cue\" has cut"));
}

TEST_F(Breakaway, IsCheckedForTwoClocksWhileTheSourceThatItKeepsIsDown) {
  sim.kill(process("venue1"), false);
  run(3s);
  EXPECT_EQ(send("sound", sound("local")).state, TakeState::rejected);
}

TEST(Override, ItsReasonKeepsAWarningBesideIt) {
  Rig rig;
  rig.start();
  rig.submit({.id = "lock", .who = "ada", .routes = {{0}}, .intent = ask::Lock{}});
  Fault loss{.kind = FaultKind::essence_loss, .start = rig.sim.now(), .targets = {rig.process("in")}};
  loss.flows = rig.route("mon1", "cam2").flows;
  rig.sim.inject(loss);
  rig.run(1s);
  SalvoRequest request{.id = "through", .force = true, .routes = {rig.route("mon1", "cam2")}};
  request.override_locks = true;
  EXPECT_THAT(rig.submit(request)->routes.at(0).reason,
              testing::AllOf(HasSubstr("overrode"), HasSubstr("cam2")));
}

}  // namespace
}  // namespace fabric::test
