// `both` means that either plane can be lost. Each test reads status, and then loses one.
#include "tests/registry/diagnosis/small_plant.h"

namespace fabric::test {
namespace {

constexpr std::string_view kStudio = R"(
  router = [{ name = "{red,blue}" }]
  node = [{ name = "{in,out}" }]
  source = [{ name = "cam{1,2}", node = "in", video = "small", audio = "mono" }]
  destination = [{ name = "mon", node = "out", video = "small", audio = "mono", link_offset = "40ms", route = "cam1" }]
  link = [{ a = "red", b = "{reg,in,out}", plane = "red" }, { a = "blue", b = "{reg,in,out}", plane = "blue" })";

// Picture and sound from two sites.
std::string venue(std::string_view blue_link, std::string_view more_links = "") {
  return fmt::format(R"(
    lists.plane = "{{red,blue}}"
    router = [{{ name = "{{core,venue}}-{{red,blue}}" }}]
    node = [{{ name = "{{studio,booth,out}}" }}]
    source = [{{ name = "cam", node = "studio", video = "small" }}, {{ name = "mic", node = "booth", audio = "mono" }}]
    destination = [{{ name = "mon", node = "out", video = "small", audio = "mono", link_offset = "60ms", route = {{ video = "cam", audio = "mic" }} }}]
    link = [{{ each = "plane", a = "core-{{plane}}", b = "{{reg,studio,out}}", plane = "{{plane}}" }},
            {{ each = "plane", a = "venue-{{plane}}", b = "booth", plane = "{{plane}}" }},
            {{ a = "core-red", b = "core-blue", media = false }},
            {{ a = "core-red", b = "venue-red", plane = "red", delay = "2ms" }},
            {{ a = "core-blue", b = "venue-blue", plane = "blue", delay = "2ms", {} }}, {}])",
                     blue_link, more_links);
}

int readings_of_both(SmallPlant& rig) {
  int both = 0;
  for (int read = 0; read < 10; ++read) {
    rig.run(110ms);
    both += rig.row("mon").protection == Protection::both ? 1 : 0;
  }
  return both;
}

// Returns whether it was shown as protected.
bool loses_nothing_if_protected(SmallPlant& rig, const std::string& router) {
  const int both = readings_of_both(rig);
  EXPECT_EQ(rig.row("mon").status, Liveness::live);
  rig.stop(router);
  const std::uint64_t marked = rig.marked_in(3s);
  EXPECT_TRUE(both == 0 || marked == 0) << both << " readings of both, and then " << marked << " marked";
  return both == 10;
}

TEST(LonePlane, APlaneThatIsLateByAnyPartOfAFrameIsNoProtection) {
  for (Nanos delay = 10ms; delay < 80ms; delay += 7ms) {
    SCOPED_TRACE(delay / 1ms);
    SmallPlant rig(std::string(kStudio) + "]", 25);
    rig.impair("blue", "in", {.delay = delay});
    rig.run(2s);
    EXPECT_TRUE(loses_nothing_if_protected(rig, "red") || delay > 25ms);
  }
}

// Sound that ends late in its packet misses a slot, which happens to few frames.
TEST(LonePlane, APlaneThatIsTooLateOnlyForRareFramesIsNoProtection) {
  std::string studio(kStudio);
  studio.insert(0, R"(formats.slow = { channels = 1, encoding = "L16", packet_time = "4ms" })");
  for (std::size_t at; (at = studio.find("mono")) != std::string::npos;) studio.replace(at, 4, "slow");
  for (Nanos delay = 20ms; delay < 38ms; delay += 2ms) {
    SCOPED_TRACE(delay / 1ms);
    SmallPlant rig(studio + "]", 29.97);
    rig.impair("blue", "out", {.delay = delay});
    rig.run(1s);
    loses_nothing_if_protected(rig, "red");
  }
}

TEST(LonePlane, APlaneWhoseWordOfTheClocksComesLateIsNoProtection) {
  for (Nanos delay = 30ms; delay < 62ms; delay += 2ms) {
    SCOPED_TRACE(delay / 1ms);
    SmallPlant rig(venue(R"(max_asymmetry = "1us")"));
    rig.impair("core-blue", "venue-blue", {.delay = delay});
    rig.run(4s);
    loses_nothing_if_protected(rig, "venue-red");
  }
}

TEST(LonePlane, APlaneThatHasGrownMuchLongerProtectsWhileItIsWithinTheLinkOffset) {
  for (const Nanos delay : {150ms, 250ms, 450ms}) {
    SCOPED_TRACE(delay / 1ms);
    std::string studio(kStudio);
    SmallPlant rig(studio.replace(studio.find("40ms"), 4, "400ms") + "]");
    rig.impair("blue", "in", {.delay = delay});
    rig.run(6s);  // so long a silence takes the link down, and the plane is then lossy for a while
    EXPECT_EQ(loses_nothing_if_protected(rig, "red"), delay < 400ms);
  }
}

TEST(LonePlane, ATakeThatPlaysFromBackfillRaisesNoAlarm) {
  SmallPlant rig(R"(
    router = [{ name = "{red,blue}" }]
    node = [{ name = "{in,out}" }]
    source = [{ name = "cam{0..60}", node = "in", video = "small", data = true }]
    destination = [{ name = "mon", node = "out", video = "small", data = true, link_offset = "60ms", route = "cam0" }]
    link = [{ a = "red", b = "{reg,in,out}", plane = "red" }, { a = "blue", b = "{reg,in,out}", plane = "blue" }])",
                 24);
  for (int take = 1; take <= 60; ++take) {
    const std::string source = fmt::format("cam{}", take);
    rig.submit(rig.process("reg"), {.id = source, .routes = {rig.route("mon", source)}});
    for (int read = 0; read < 41; ++read) {
      rig.run(7ms);
      ASSERT_NE(rig.row("mon").protection, Protection::none) << take;
    }
    EXPECT_EQ(rig.playing("mon"), fmt::format("{0} {0}", source));
  }
}

TEST(LonePlane, CopiesThatShareALinkAreNoProtection) {
  SmallPlant rig(std::string(kStudio) + R"(, { a = "in", b = "out" }])");
  EXPECT_EQ(readings_of_both(rig), 0);
}

TEST(LonePlane, CopiesThatShareARouterAreNoProtectionThoughAnotherOutputHeldOneFirst) {
  SmallPlant rig(R"(
    router = [{ name = "hub" }]
    node = [{ name = "{in,out}" }]
    link = [{ a = "hub", b = "{reg,in,out}" }]
    source = [{ name = "cam{1,2}", node = "in", video = "small" }]
    destination = [{ name = "mon", node = "out", video = "small", route = "cam1" },
                   { name = "preview", node = "out", video = "small", plane = "red", route = "cam2" }])");
  rig.submit(rig.process("reg"), {.id = "take", .routes = {rig.route("mon", "cam2")}});
  rig.run(1s);
  EXPECT_EQ(rig.playing("mon"), "cam2");
  EXPECT_EQ(readings_of_both(rig), 0);
}

TEST(LonePlane, APlaneThatCouldNotProveTwoClocksIsNoProtection) {
  SmallPlant sound(venue(R"(max_asymmetry = "1us")"));
  EXPECT_TRUE(loses_nothing_if_protected(sound, "venue-red"));
  for (const char* link : {R"(max_asymmetry = "40us")", R"(jitter = "200us", ptp_aware = false)"}) {
    SCOPED_TRACE(link);
    SmallPlant rig(venue(link));
    EXPECT_EQ(readings_of_both(rig), 0);
  }
}

TEST(LonePlane, NorIsOneWhoseRouterHasItsNarrowBoundFromTheOther) {
  SmallPlant rig(
      venue(R"(max_asymmetry = "40us")", R"({ a = "venue-red", b = "venue-blue", media = false })"));
  EXPECT_FALSE(loses_nothing_if_protected(rig, "venue-red"));
}

void delay_one_way(SmallPlant& rig, Nanos delay) {
  rig.sim.inject({.kind = FaultKind::link_impair,
                  .start = rig.sim.now(),
                  .targets = {rig.process("venue-blue")},
                  .peers = {rig.process("core-blue")},
                  .one_way = true,
                  .impairment = {.delay = delay}});
  rig.run(10s);
}

TEST(LonePlane, NorIsOneWhoseRouterTakesTheOthersTimeFromANode) {
  SmallPlant rig(venue(R"(max_asymmetry = "1us")"));
  delay_one_way(rig, 100us);
  EXPECT_EQ(readings_of_both(rig), 0);
  EXPECT_EQ(rig.marked_in(1s), 0U);
}

TEST(LonePlane, WhyNamesTheClockThatOnePlaneCouldNotProve) {
  for (const bool declared : {true, false}) {
    SmallPlant rig(venue(declared ? R"(max_asymmetry = "40us")" : R"(max_asymmetry = "1us")"));
    if (!declared) delay_one_way(rig, 50us);
    const auto findings = why(rig);
    ASSERT_EQ(findings.size(), 1U) << declared;
    EXPECT_EQ(findings[0].clock, "booth");
    EXPECT_TRUE(findings[0].cause.starts_with("by the blue plane alone")) << findings[0].cause;
  }
}

}  // namespace
}  // namespace fabric::test
