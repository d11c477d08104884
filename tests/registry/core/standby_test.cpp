#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/registry/core/rig.h"

namespace fabric::test {
namespace {

// A picture is about 0.5 Mbit/s, so the long link carries seven, and five with room to spare.
constexpr std::string_view kVenue = R"(
  house_rate = 50
  formats.small = { width = 32, height = 18 }
  defaults.source = { video = "small", node = "in" }
  defaults.destination = { video = "small", link_offset = "60ms", plane = "red" }
  defaults.link = { plane = "red" }
  registry = [{ name = "reg{1..3}" }]
  router = [{ name = "{venue,hub}" }]
  node = [{ name = "{in,out}" }]
  link = [{ a = "{reg1,reg2,reg3,out}", b = "hub" }, { a = "venue", b = "in" },
          { a = "hub", b = "venue", delay = "20ms", capacity = "4Mbit/s" }]
  destination = [{ name = "mon{1..7}", node = "out" }]
  source = [{ name = "cam{1..7}" }, { name = "ready{1..2}", standby = "hub" }]
)";

class StandbySources : public testing::Test, protected Rig {
 protected:
  StandbySources() : Rig("", kVenue) { start(6s); }

  Nanos time_take(const std::string& destination, const std::string& source) {
    const std::string id = std::to_string(++takes_);
    const Answer answer = submit({.id = id, .routes = {route(destination, source)}});
    run(907ms);
    EXPECT_EQ(playing(destination), source) << answer->routes[0].reason;
    EXPECT_FALSE(lookup(id)->routes[0].rescheduled) << lookup(id)->routes[0].reason;
    return answer->time - answer->asked;
  }

  std::int64_t pictures_at_hub() {
    const std::uint64_t before = counter(process("hub"), "packets_received");
    run(1s);
    return std::llround(static_cast<double>(counter(process("hub"), "packets_received") - before) / 50);
  }

 private:
  int takes_ = 0;
};

TEST_F(StandbySources, SpareATakeTheTripToItsSource) {
  EXPECT_EQ(pictures_at_hub(), 2);
  EXPECT_LT(time_take("mon1", "ready1"), 32ms);
  EXPECT_GT(time_take("mon1", "cam1"), 40ms);
  EXPECT_LT(time_take("mon1", "ready1"), 32ms);
}

TEST_F(StandbySources, GiveWayToRoutesThatNeedTheLinkAndComeBack) {
  for (int i = 1; i <= 6; ++i) time_take("mon" + std::to_string(i), "cam" + std::to_string(i));
  EXPECT_EQ(pictures_at_hub(), 6);
  EXPECT_GT(time_take("mon7", "ready1"), 40ms);
  for (int i = 2; i <= 7; ++i) time_take("mon" + std::to_string(i), "cam1");
  run(2s);
  EXPECT_EQ(pictures_at_hub(), 3);
  EXPECT_LT(time_take("mon1", "ready2"), 32ms);
}

TEST_F(StandbySources, FlowAgainAfterTheirRouterRestarts) {
  sim.kill(process("hub"), false);
  run(1s);
  sim.start(process("hub"));
  run(6s);
  EXPECT_EQ(pictures_at_hub(), 2);
  EXPECT_LT(time_take("mon1", "ready1"), 32ms);
}

// No source names a standby. Of 40 far ones, the first `watched` are routed.
class FarSources : public Rig {
 public:
  explicit FarSources(int watched, std::string_view long_link = R"(capacity = "1Gbit/s")",
                      std::string_view more_routers = "")
      : Rig("", fmt::format(R"(
          house_rate = 50
          formats.small = {{ width = 32, height = 18 }}
          defaults.source = {{ video = "small", node = "in" }}
          defaults.destination = {{ video = "small", link_offset = "200ms", plane = "red" }}
          defaults.link = {{ plane = "red" }}
          registry = [{{ name = "reg{{1..3}}" }}]
          router = [{{ name = "{{venue,hub,room{}}}" }}]
          node = [{{ name = "{{in,out}}" }}]
          link = [{{ a = "{{reg1,reg2,reg3,out,hub}}", b = "room" }}, {{ a = "venue", b = "in" }},
                  {{ a = "hub", b = "venue", delay = "20ms", {} }}]
          destination = [{{ name = "mon{{1..40}}", node = "out" }}]
          source = [{{ name = "cam{{1..40}}" }}])",
                            more_routers, long_link)) {
    start();
    watch(watched);
  }

  void watch(int cameras) {
    SalvoRequest request{.id = std::to_string(cameras)};
    for (int i = 1; i <= 40; ++i)
      request.routes.push_back(route(fmt::format("mon{}", i), fmt::format("cam{}", std::min(i, cameras))));
    submit(request);
    run(3s);
  }

  void kill_replicas() {
    for (const ProcessId id : plant.replicas) sim.kill(id, false);
  }

  void cut(const std::string& one, const std::string& other) {
    sim.inject({.kind = FaultKind::link_cut,
                .start = sim.now(),
                .end = sim.now() + 4s,
                .targets = {process(one)},
                .peers = {process(other)}});
    run(1s);
  }

  std::int64_t pictures_at(const std::string& router) {
    const std::uint64_t before = counter(process(router), "packets_received");
    run(1s);
    return std::llround(static_cast<double>(counter(process(router), "packets_received") - before) / 50);
  }
};

TEST(StandbyByDefault, TheRestOfALinksFlowsWaitJustPastItWhileMostAreWatched) {
  FarSources rig(30);
  EXPECT_EQ(rig.pictures_at("hub"), 40);
  EXPECT_EQ(rig.pictures_at("room"), 30);
  const Answer cold = rig.submit({.id = "cold", .routes = {rig.route("mon40", "cam40")}});
  EXPECT_LT(cold->time - cold->asked, 32ms);
  rig.run(1s);
  EXPECT_EQ(rig.playing("mon40"), "cam40");
  EXPECT_FALSE(rig.lookup("cold")->routes[0].rescheduled);
  rig.watch(10);
  EXPECT_EQ(rig.pictures_at("hub"), 10);
}

TEST(StandbyByDefault, NoneCrossesALinkThatIsMeteredOrShortOfRoom) {
  EXPECT_EQ(FarSources(30, "metered = true").pictures_at("hub"), 30);
  EXPECT_EQ(FarSources(30, R"(capacity = "40Mbit/s")").pictures_at("hub"), 30);
}

// The way by "spare" is a hop longer than the venue's own line.
constexpr std::string_view kBackupLine = R"(capacity = "1Gbit/s" }, { a = "spare", b = "hub" },
    { a = "spare", b = "venue", delay = "20ms", metered = true)";

TEST(StandbyByDefault, NoneFailsOverOntoABackupLineWithOrWithoutARegistry) {
  for (const bool registry : {true, false}) {
    FarSources rig(30, kBackupLine, ",spare");
    ASSERT_EQ(rig.pictures_at("hub"), 40);
    if (!registry) rig.kill_replicas();
    rig.cut("hub", "venue");
    EXPECT_EQ(rig.pictures_at("spare"), 30) << registry;
    rig.run(12s);
    EXPECT_EQ(rig.pictures_at("spare"), 0) << registry;
    if (!registry) {
      EXPECT_EQ(rig.pictures_at("hub"), 40);
    }
  }
}

// The standby flows' own path stays as it was. Only the played ones move.
TEST(StandbyByDefault, ItStopsWithNoRegistryWhenAnotherTrunkFails) {
  FarSources rig(30, R"(capacity = "1Gbit/s" }, { a = "spare", b = ["hub", "room"])", ",spare");
  ASSERT_EQ(rig.pictures_at("hub"), 40);
  rig.kill_replicas();
  rig.run(2s);
  EXPECT_EQ(rig.pictures_at("hub"), 40);
  rig.cut("hub", "room");
  EXPECT_EQ(rig.pictures_at("hub"), 30);
}

TEST(StandbyByDefault, ItStopsForAWhileWhenAProcessOnTheWayFallsBehind) {
  FarSources rig(30);
  for (int i = 0; i < 40; ++i) {
    rig.sim.set_paused(rig.process("venue"), true);
    rig.run(25ms);
    rig.sim.set_paused(rig.process("venue"), false);
    rig.run(20us);
  }
  rig.run(6s);
  EXPECT_EQ(rig.pictures_at("hub"), 30);
  rig.run(70s);
  EXPECT_EQ(rig.pictures_at("hub"), 40);
}

}  // namespace
}  // namespace fabric::test
