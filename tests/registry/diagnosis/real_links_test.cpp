// Links whose delay the plant file does not state, or whose asymmetry it does not.
#include <gmock/gmock.h>

#include "registry/admission/check_plant.h"
#include "registry/diagnosis/drain.h"
#include "registry/diagnosis/why.h"
#include "tests/registry/diagnosis/small_plant.h"

namespace fabric::test {
namespace {

using testing::HasSubstr;

// `mon` has the link offset, and plays the venue's camera from the start. `spare` is as tight, and idle.
std::string across(std::string_view red, std::string_view blue, int offset_ms) {
  return fmt::format(R"(
    lists.plane = "{{red,blue}}"
    defaults.destination = {{ node = "out", video = "small", audio = "mono", link_offset = "{}ms" }}
    router = [{{ name = "{{venue,room}}-{{red,blue}}" }}]
    node = [{{ name = "{{in,out}}" }}]
    source = [{{ name = "cam", node = "in", video = "small", audio = "mono" }}]
    destination = [{{ name = "mon", route = "cam" }}, {{ name = "spare" }}]
    link = [{{ each = "plane", a = "venue-{{plane}}", b = "in", plane = "{{plane}}" }},
            {{ each = "plane", a = "room-{{plane}}", b = "{{reg,out}}", plane = "{{plane}}" }},
            {{ a = "venue-red", b = "room-red", plane = "red", {} }},
            {{ a = "venue-blue", b = "room-blue", plane = "blue", {} }}])",
                     offset_ms, red, blue);
}

constexpr std::string_view kUnstated = R"(hidden_delay = "30ms")";
constexpr std::string_view kLatencyAlone = R"(hidden_delay = "30ms", latency = "30ms")";
constexpr std::string_view kUneven = R"(hidden_delay = "30ms", max_asymmetry = "60ms")";
constexpr std::string_view kStatedUneven =
    R"(hidden_delay = "30ms", latency = "30ms", max_asymmetry = "60ms")";
constexpr std::string_view kStated = R"(hidden_delay = "30ms", latency = "30ms", max_asymmetry = "1ms")";

Answer take_spare(SmallPlant& rig) {
  return rig.submit(rig.process("reg"), {.id = "take", .routes = {rig.route("spare", "cam")}});
}

int offset_asked_for(const diagnosis::Finding& finding) {
  constexpr std::string_view kBefore = "link_offset to ";
  return std::stoi(finding.remedy.substr(finding.remedy.find(kBefore) + kBefore.size()));
}

TEST(RealLinks, ARouteThatCannotPlayIsRefusedAndExplainedAndPlaysAtTheOffsetThatIsAskedFor) {
  for (const std::string_view link : {kUneven, kStatedUneven}) {
    SCOPED_TRACE(link);
    SmallPlant rig(across(link, link, 55));
    EXPECT_EQ(rig.row("mon").status, Liveness::marked);
    const RouteResult refused = take_spare(rig)->routes.at(0);
    EXPECT_EQ(refused.state, TakeState::rejected);
    EXPECT_THAT(refused.reason, HasSubstr("links of unknown asymmetry, so it needs 62"));
    const std::vector<diagnosis::Finding> findings = why(rig);
    ASSERT_FALSE(findings.empty());
    for (const diagnosis::Finding& finding : findings) {
      EXPECT_THAT(finding.cause, HasSubstr("links of unknown asymmetry"));
      EXPECT_EQ(finding.clock, "out");
      EXPECT_EQ(finding.hop, link == kUneven ? "venue-red - room-red" : "");
    }

    SmallPlant mended(across(link, link, offset_asked_for(findings[0])));
    EXPECT_EQ(mended.marked_in(3s), 0);
    EXPECT_EQ(take_spare(mended)->routes.at(0).state, TakeState::accepted);
    mended.run(1s);
    EXPECT_EQ(mended.row("spare").status, Liveness::live);
  }
}

TEST(RealLinks, ALongLinkCostsOnlyItsDelay) {
  for (const std::string_view link : {kUnstated, kLatencyAlone, kStated}) {
    SCOPED_TRACE(link);
    SmallPlant rig(across(link, link, 35));
    EXPECT_EQ(rig.marked_in(3s), 0);
    EXPECT_EQ(take_spare(rig)->routes.at(0).state, TakeState::accepted);
  }
}

// By the plant file, slots would do.
TEST(RealLinks, ARouteThatIsTightOnlyAsMeasuredIsHurried) {
  constexpr std::string_view kShort = R"(hidden_delay = "24ms")";
  SmallPlant rig(across(kShort, kShort, 30));
  const std::uint64_t before = rig.counter(rig.process("in"), "sends_hurried");
  EXPECT_EQ(rig.marked_in(3s), 0);
  EXPECT_GT(rig.counter(rig.process("in"), "sends_hurried"), before + 100);
  EXPECT_EQ(rig.row("mon").status, Liveness::live);
}

TEST(RealLinks, APlaneThatIsMeasuredTooLongIsNamedAndIsNoWayToDrainTo) {
  SmallPlant rig(across(R"(delay = "1ms")", R"(hidden_delay = "60ms")", 40));
  EXPECT_EQ(rig.row("mon").status, Liveness::live);
  EXPECT_EQ(rig.row("mon").protection, Protection::single);
  const std::vector<diagnosis::Finding> findings = why(rig);
  ASSERT_FALSE(findings.empty());
  EXPECT_THAT(findings[0].cause, HasSubstr("the link venue-blue - room-blue measures 60"));
  const auto status = rig.status(rig.process("reg"));
  EXPECT_THAT(diagnosis::judge_drain(rig.plant, *status, {}, rig.process("venue-red")).objection,
              HasSubstr("takes up to 62"));
}

TEST(RealLinks, ALinkThatGrowsRefusesTakesUntilItIsShortAgain) {
  SmallPlant rig(across(R"(delay = "1ms")", R"(delay = "1ms")", 40));
  rig.sim.inject({.kind = FaultKind::link_impair,
                  .start = rig.sim.now(),
                  .end = rig.sim.now() + 3s,
                  .targets = {rig.process("venue-red"), rig.process("venue-blue")},
                  .peers = {rig.process("room-red"), rig.process("room-blue")},
                  .impairment = {.delay = 50ms}});
  rig.run(2s);
  EXPECT_THAT(take_spare(rig)->routes.at(0).reason, HasSubstr("takes up to 53"));
  rig.run(3s);
  const Answer again = rig.submit(rig.process("reg"), {.id = "again", .routes = {rig.route("spare", "cam")}});
  EXPECT_EQ(again->routes.at(0).state, TakeState::accepted);
}

void delay(SmallPlant& rig, std::string_view from, std::string_view to, Nanos amount, Nanos length,
           bool one_way) {
  const auto routers = [&](std::string_view site) {
    return std::vector{rig.process(fmt::format("{}-red", site)), rig.process(fmt::format("{}-blue", site))};
  };
  rig.sim.inject({.kind = FaultKind::link_impair,
                  .start = rig.sim.now(),
                  .end = rig.sim.now() + length,
                  .targets = routers(from),
                  .peers = routers(to),
                  .one_way = one_way,
                  .impairment = {.delay = amount}});
}

TEST(RealLinks, AQueueOnTheWayBackRefusesNoTakeAndCostsNoProtection) {
  SmallPlant rig(across(R"(delay = "1ms")", R"(delay = "1ms")", 40));
  delay(rig, "room", "venue", 120ms, 10s, true);
  EXPECT_EQ(rig.marked_in(3s), 0);
  EXPECT_EQ(rig.row("mon").protection, Protection::both);
  EXPECT_THAT(why(rig), testing::IsEmpty());
  EXPECT_EQ(take_spare(rig)->routes.at(0).state, TakeState::accepted);
  rig.run(1s);
  EXPECT_EQ(rig.row("spare").status, Liveness::live);
}

TEST(RealLinks, AForcedTakeIsWarnedOfAQueueAndPlaysOnceItHasPassed) {
  SmallPlant rig(across(R"(delay = "1ms")", R"(delay = "1ms")", 40));
  delay(rig, "room", "venue", 50ms, 3s, false);
  rig.run(2s);
  const RouteResult forced =
      rig.submit(rig.process("reg"), {.id = "forced", .force = true, .routes = {rig.route("spare", "cam")}})
          ->routes.at(0);
  EXPECT_EQ(forced.state, TakeState::accepted);
  EXPECT_THAT(forced.reason, HasSubstr("takes up to 53"));
  rig.run(8s);
  EXPECT_EQ(rig.row("spare").status, Liveness::live);
}

TEST(RealLinks, ForceTakesNoRouteThatThePlantFileShowsToBeTooLong) {
  SmallPlant rig(across(R"(delay = "50ms")", R"(delay = "50ms")", 40));
  const Answer forced =
      rig.submit(rig.process("reg"), {.id = "forced", .force = true, .routes = {rig.route("spare", "cam")}});
  EXPECT_EQ(forced->routes.at(0).state, TakeState::rejected);
}

TEST(RealLinks, AQueueOnTheMediasWayCountsInFullAndIsNamed) {
  SmallPlant rig(across(R"(delay = "1ms")", R"(delay = "1ms")", 40));
  delay(rig, "venue", "room", 60ms, 10s, true);
  rig.run(3s);
  ASSERT_EQ(rig.row("mon").status, Liveness::marked);
  EXPECT_EQ(take_spare(rig)->routes.at(0).state, TakeState::rejected);
  const std::vector<diagnosis::Finding> findings = why(rig);
  ASSERT_FALSE(findings.empty());
  EXPECT_THAT(findings[0].cause, testing::ContainsRegex(R"(measures 61.* toward "room-)"));
  EXPECT_THAT(why(rig).at(0).cause, HasSubstr("takes up to 6"));
}

TEST(RealLinks, SoDoesOneOnTheSourcesOwnLink) {
  SmallPlant rig(across(R"(delay = "1ms")", R"(delay = "1ms")", 40));
  rig.sim.inject({.kind = FaultKind::link_impair,
                  .start = rig.sim.now(),
                  .targets = {rig.process("in")},
                  .peers = {rig.process("venue-red"), rig.process("venue-blue")},
                  .one_way = true,
                  .impairment = {.delay = 45ms}});
  rig.run(3s);
  ASSERT_EQ(rig.row("mon").status, Liveness::marked);
  EXPECT_EQ(take_spare(rig)->routes.at(0).state, TakeState::rejected);
}

// Within minutes the clocks hide half of it, and lean by that half.
TEST(RealLinks, AQueueThatLastsIsNotCountedTwice) {
  SmallPlant rig(across(R"(delay = "1ms")", R"(delay = "1ms")", 28));
  delay(rig, "venue", "room", 20ms, 1000s, true);
  for (int take = 0; take < 20; ++take) {
    rig.run(15s);
    const Answer answer =
        rig.submit(rig.process("reg"),
                   {.id = std::to_string(take), .dry_run = true, .routes = {rig.route("spare", "cam")}});
    EXPECT_EQ(answer->routes.at(0).state, TakeState::accepted) << take << answer->routes.at(0).reason;
    EXPECT_EQ(rig.row("mon").status, Liveness::live) << take;
  }
}

// The room's clocks give way to the queue over two minutes, and lean. One that restarts does so at once.
TEST(RealLinks, AQueueOnTheMediasWayCountsOnceWhateverTheClocksMakeOfIt) {
  for (const std::string restarted : {"", "out", "room-red"}) {
    for (const int offset_ms : {24, 30}) {
      SCOPED_TRACE(fmt::format("{} at {} ms", restarted, offset_ms));
      SmallPlant rig(across(R"(delay = "1ms")", R"(delay = "1ms")", offset_ms));
      delay(rig, "venue", "room", 24ms, 200s, true);
      rig.run(restarted.empty() ? 130s : 2s);
      if (!restarted.empty()) {
        rig.sim.kill(rig.process(restarted), false);
        rig.sim.start(rig.process(restarted));
      }
      rig.run(5s);
      const bool fits = offset_ms == 30;
      EXPECT_EQ(rig.marked_in(1s) == 0, fits);
      EXPECT_EQ(take_spare(rig)->routes.at(0).state, fits ? TakeState::accepted : TakeState::rejected);
    }
  }
}

// The root is in the venue.
TEST(RealLinks, ARouteWithinAFarNodePlays) {
  std::string plant = across(kUnstated, kUnstated, 40);
  constexpr std::string_view kSources = R"(source = [{ name = "cam", node = "in",)";
  plant.replace(plant.find(kSources), kSources.size(),
                R"(source = [{ name = "far", node = "in", video = "small" }, { name = "cam", node = "out",)");
  SmallPlant rig(plant);
  EXPECT_EQ(take_spare(rig)->routes.at(0).state, TakeState::accepted);
  EXPECT_EQ(rig.marked_in(1s), 0);
}

TEST(RealLinks, ALossyLinkIsNamed) {
  SmallPlant rig(across(kUnstated, kUnstated, 100));
  rig.impair("venue-blue", "room-blue", {.loss = 0.05});
  rig.run(5s);
  EXPECT_EQ(rig.row("mon").protection, Protection::single);
  const std::vector<diagnosis::Finding> findings = why(rig);
  ASSERT_FALSE(findings.empty());
  EXPECT_EQ(findings[0].hop, "venue-blue - room-blue");
  EXPECT_THAT(findings[0].cause, testing::ContainsRegex("loses about [2-9](\\.[0-9]+)?%"));
}

TEST(RealLinks, JitterIsMeasuredAndAloneRefusesNoTake) {
  SmallPlant rig(across(kUnstated, kUnstated, 36));
  rig.impair("venue-red", "room-red", {.jitter = 8ms});
  rig.impair("venue-blue", "room-blue", {.jitter = 8ms});
  rig.run(5s);
  Paths paths(rig.plant);
  paths.set_measurements(rig.status(rig.process("reg"))->contents().measured);
  const Nanos jitter = paths.figures_in(paths.path(rig.process("out"), 0, Plane::red).at(1)).jitter;
  EXPECT_GT(jitter, 4ms);
  EXPECT_LE(jitter, 8ms);
  EXPECT_EQ(take_spare(rig)->routes.at(0).state, TakeState::accepted);
}

TEST(RealLinks, AFullLinkRefusesANewFlowOnlyIfNoOtherPlaneHasRoom) {
  SmallPlant rig(across(kUnstated, kUnstated, 100));
  Paths paths(rig.plant);
  Admission admission(rig.plant, paths);
  const DestinationId spare = rig.plant.destination_ids.at("spare");
  const Route route{0, 1};
  const auto fill = [&](Plane plane, std::int64_t rate) {
    paths.set_figures(paths.way_in(paths.path(rig.process("out"), 0, plane).at(1)), {.rate = rate});
    return admission.check(spare, route);
  };
  EXPECT_EQ(fill(Plane::red, 100'000).refusal, "");
  const Admitted refused = fill(Plane::blue, 100'000);
  EXPECT_THAT(refused.refusal, HasSubstr(R"(from "venue-blue" to "room-blue" is full)"));
  EXPECT_TRUE(refused.slow);  // so it can be forced
  EXPECT_FALSE(admission.check_roughly(spare, route, 2));
  EXPECT_EQ(fill(Plane::blue, 100'000'000).refusal, "");
}

Nanos lean_of_output(SmallPlant& rig) {
  return rig.status(rig.process("reg"))->contents().measured.leans[rig.process("out")].outputs_early;
}

TEST(RealLinks, ASiteThatRestartsBehindAQueueLeansForTheQueueAndNotForItsDistance) {
  SmallPlant rig(across(kUnstated, kUnstated, 100));
  delay(rig, "venue", "room", 40ms, 20s, true);
  rig.run(2s);
  for (const char* name : {"room-red", "room-blue", "out", "reg"}) {
    rig.sim.kill(rig.process(name), false);
    rig.sim.start(rig.process(name));
  }
  rig.run(6s);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(lean_of_output(rig)), 20ms);
}

TEST(RealLinks, ARerouteThatIsAlikeBothWaysNeverMakesAClockLean) {
  SmallPlant rig(across(kUnstated, kUnstated, 100));
  delay(rig, "venue", "room", 20ms, 200s, false);
  rig.run(100s);
  EXPECT_EQ(lean_of_output(rig), 0ms);
}

std::vector<fabric::Finding> check(std::string_view rest) {
  return check_plant(parse_plant(fmt::format(R"(
    formats.small = {{ width = 32, height = 18 }}
    formats.mono = {{ channels = 1 }}
    registry = [{{ name = "reg" }}]
    {})",
                                             rest)));
}

TEST(RealLinks, CheckCountsTheLeanThatTheFileImplies) {
  const auto first_route = [](std::string_view link, int offset_ms) {
    const std::vector<fabric::Finding> findings = check(across(link, link, offset_ms));
    const auto found =
        std::ranges::find(findings, fabric::Finding::Kind::first_route, &fabric::Finding::kind);
    return found == findings.end() ? "" : found->message;
  };
  EXPECT_THAT(first_route(R"(latency = "30ms", max_asymmetry = "60ms")", 55), HasSubstr("so it needs 62"));
  EXPECT_THAT(first_route(R"(delay = "30ms", max_asymmetry = "60ms")", 55), HasSubstr("so it needs 62"));
  EXPECT_EQ(first_route(R"(latency = "30ms", max_asymmetry = "60ms")", 63), "");
  EXPECT_EQ(first_route(R"(latency = "30ms")", 35), "");
  EXPECT_EQ(first_route(R"(latency = "30ms", max_asymmetry = "1ms")", 35), "");
  EXPECT_EQ(first_route(kUnstated, 10), "");  // nothing but the runtime knows of it
}

TEST(RealLinks, APlaneByWhichTheClocksWouldLeanTooFarIsNoProtection) {
  for (const auto& [blue, offset_ms, shown] :
       {std::tuple(kStated, 40, Protection::both), std::tuple(kLatencyAlone, 40, Protection::single),
        std::tuple(kLatencyAlone, 80, Protection::both)}) {
    SmallPlant rig(across(kStated, blue, offset_ms));
    EXPECT_EQ(rig.row("mon").protection, shown) << blue << ", " << offset_ms;
  }
}

}  // namespace
}  // namespace fabric::test
