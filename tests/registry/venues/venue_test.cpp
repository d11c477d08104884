#include <gmock/gmock.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

constexpr std::string_view kStudioAndTruck = R"(
  house_rate = 50
  allow_faults = true
  formats.small = { width = 32, height = 18 }
  defaults.source = { video = "small", node = "gallery" }
  defaults.destination = { video = "small", link_offset = "200ms", route = "cam1" }
  registry = [{ name = "reg{1..3}" }]
  router = [{ name = "hub" }]
  node = [{ name = "gallery" }, { name = "truck", host = "truck" }]
  link = [{ a = "truck", b = "hub", dial = "hub.example.net:7800" }, { a = "{reg1,reg2,reg3,gallery}", b = "hub" }]
  source = [{ name = "cam{1..2}" }]
  destination = [{ name = "pgm", node = "gallery" }, { name = "return", node = "truck" }]
)";

TEST(Venue, MaySwitchOnlyItsOwnDestinations) {
  Rig rig("", kStudioAndTruck);
  rig.start();
  const ProcessId truck = rig.process("truck");
  const auto refusal = [&](const SalvoRequest& request) { return rig.submit(truck, request)->reason; };
  const RouteRequest own = rig.route("return", "cam2");
  EXPECT_THAT(refusal({.id = "a", .routes = {own, rig.route("pgm", "cam2")}}),
              testing::HasSubstr("only its own"));
  EXPECT_THAT(refusal({.id = "b", .routes = {own}, .override_locks = true}), testing::HasSubstr("no lock"));
  EXPECT_THAT(refusal({.id = "c", .routes = {own}, .intent = ask::Unlock{}}),
              testing::HasSubstr("only take"));
  EXPECT_EQ(rig.submit(truck, {.id = "d", .routes = {own}})->outcome, Outcome::accepted);
  rig.run(1s);
  EXPECT_EQ(rig.playing("return"), "cam2");
  EXPECT_EQ(rig.playing("pgm"), "cam1");

  rig.submit({.id = "half-time", .frame = rig.frame_in(2s), .routes = {rig.route("pgm", "cam2")}});
  const Answer cancelled = rig.ask<SalvoResult>(truck, [&](LocalTime now, const SalvoCallback& done) {
    rig.agent(truck).cancel(now, "half-time", "thief", done);
  });
  EXPECT_EQ(cancelled->outcome, Outcome::rejected);
  rig.run(3s);
  EXPECT_EQ(rig.playing("pgm"), "cam2");
}

TEST(Venue, IsNotShownAsWellOnceItsLineIsCut) {
  Rig rig("", kStudioAndTruck);
  rig.start();
  const auto is_well = [&](const std::string& name) {
    const auto status = rig.status(rig.follower());
    return status->process(rig.process(name)).alive && !status->is_isolated(rig.process(name));
  };
  EXPECT_TRUE(is_well("truck"));
  rig.sim.inject({.kind = FaultKind::link_cut,
                  .start = rig.sim.now(),
                  .end = rig.sim.now() + 20s,
                  .targets = {rig.process("truck")}});
  for (int second = 0; second < 19; ++second) {
    rig.run(1s);
    EXPECT_FALSE(is_well("truck")) << second;
    EXPECT_TRUE(is_well("gallery") && is_well("hub")) << second;
  }
  rig.run(5s);
  EXPECT_TRUE(is_well("truck"));
}

}  // namespace
}  // namespace fabric::test
