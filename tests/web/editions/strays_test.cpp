// A change is judged by all that a node which is out of touch may be playing, or may need.
#include "tests/web/editions/apply.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

// The output's node is cut off, and fires a take whose cancel it never hears.
class StrayOutput : public Apply {
 protected:
  StrayOutput()
      : Apply(R"(
          source = [{ name = "cam1" }, { name = "guest", node = "out2" }]
          destination = [{ name = "aux", node = "out1" }, { name = "pgm", node = "out1" }])") {}

  void SetUp() override {
    ASSERT_EQ(submit({.id = "cue", .frame = frame_in(3s), .routes = {route("pgm", "guest")}})->outcome,
              Outcome::accepted);
    run(200ms);
    tap = [node = process("out1")](ProcessId from, ProcessId to, auto) { return from != node && to != node; };
    ASSERT_EQ(cancel("cue")->routes.at(0).state, TakeState::withdrawn);
    run(3s);
    ASSERT_EQ(playing("pgm"), "guest guest");
  }
};

TEST_F(StrayOutput, ItsSourceIsNotRemovedUntilItIsPutBack) {
  const Edits no_guest{{R"(, { name = "guest", node = "out2" })", ""}};
  EXPECT_THAT(apply(no_guest), HasSubstr("may be playing"));
  tap = nullptr;
  run(2s);
  EXPECT_EQ(apply(no_guest), "\"accepted\"");
}

TEST_F(StrayOutput, ItIsRemovedOnlyByForce) {
  const Edits no_output{{R"(, { name = "pgm", node = "out1" })", ""}};
  EXPECT_THAT(apply(no_output), HasSubstr("may be playing"));
  EXPECT_EQ(apply(no_output, {{"force", true}}), "\"accepted\"");
}

TEST_F(StrayOutput, ItsWayIsNotMadeTooLong) {
  EXPECT_THAT(apply({{"link = [", R"(link = [{ a = "out2", b = "out1", delay = "50ms" },)"}}),
              HasSubstr("would lose its output"));
}

TEST_F(StrayOutput, ItsSourcesNodeIsNotDrained) {
  EXPECT_THAT(serialize(get("/api/v1/nodes/out2/drain")), HasSubstr("would lose its output"));
}

// As above, but the take names one channel of the source's sound.
class MappedStray : public Apply {
 protected:
  MappedStray()
      : Apply(R"(
          source = [{ name = "cam1" }, { name = "guest", node = "out2", video = false, audio = { channels = 2, encoding = "L16", packet_time = "1ms" } }]
          destination = [{ name = "pgm", node = "out1", video = false }])") {}

  void SetUp() override {
    RouteRequest mapped = route("pgm", "guest");
    mapped.flows[0] = with_channels(mapped.flows[0], ChannelRange{1, 1});
    ASSERT_EQ(submit({.id = "cue", .frame = frame_in(3s), .routes = {mapped}})->outcome, Outcome::accepted);
    run(200ms);
    tap = [node = process("out1")](ProcessId from, ProcessId to, auto) { return from != node && to != node; };
    ASSERT_EQ(cancel("cue")->routes.at(0).state, TakeState::withdrawn);
    run(3s);
    ASSERT_EQ(playing("pgm"), "guest");
  }
};

TEST_F(MappedStray, ItsSourceIsNotRemovedUntilItIsPutBack) {
  const Edits renamed{{R"("guest")", R"("other")"}};
  EXPECT_THAT(apply(renamed), HasSubstr("may be playing"));
  tap = nullptr;
  run(2s);
  EXPECT_EQ(apply(renamed), "\"accepted\"");
}

TEST_F(MappedStray, ItsSourcesNodeIsNotDrained) {
  EXPECT_THAT(serialize(get("/api/v1/nodes/out2/drain")), HasSubstr("would lose its output"));
}

class StoppedNode : public Apply {
 protected:
  StoppedNode()
      : Apply(R"(source = [{ name = "cam1" }]
                           destination = [{ name = "pgm", node = "out1" }])") {
    sim.kill(process("out2"), false);
    run(13s);
  }
};

TEST_F(StoppedNode, KeepsALinkByWhichToHearOfAChange) {
  const std::string_view link = R"({ a = "out2", b = "hub", plane = "red", capacity = "4Mbit/s" })";
  EXPECT_THAT(apply({{link, ""}}, {{"dry_run", true}}), HasSubstr("cut off"));
  EXPECT_THAT(apply({{"4Mbit/s", "5Mbit/s"}}, {{"dry_run", true}}), HasSubstr("cut off"));
  EXPECT_EQ(apply({{link, ""}, {"{in,out1,out2}", "{in,out1}"}}), "\"accepted\"");
}

}  // namespace
}  // namespace fabric::test
