// `both` says what each plane has just brought, and `loss_spells` what it lost before that.
#include "tests/registry/diagnosis/small_plant.h"

namespace fabric::test {
namespace {

// The blue link to a venue drops out now and then. A link offset of 60 ms leaves no time for a repair.
class BurstyVenue : public SmallPlant {
 public:
  struct Options {
    Nanos link_offset = 60ms;
    Nanos recorder_offset = 60ms;  // of another destination that plays the same flow
    std::string_view sound = "cam";
  };

  explicit BurstyVenue(const Options& options)
      : SmallPlant(fmt::format(R"(
          lists.plane = "{{red,blue}}"
          router = [{{ name = "{{core,venue}}-{{red,blue}}" }}]
          node = [{{ name = "{{in,studio,out}}" }}]
          source = [{{ name = "{{cam,other}}", node = "in", video = "small", audio = "mono" }},
                    {{ name = "mic", node = "studio", audio = "mono" }}]
          defaults.destination = {{ node = "out", video = "small", audio = "mono" }}
          destination = [{{ name = "mon", link_offset = "{}ms", route = {{ video = "cam", audio = "{}" }} }},
                         {{ name = "recorder", link_offset = "{}ms", route = "cam" }}]
          link = [{{ each = "plane", a = "core-{{plane}}", b = "{{reg,studio,out}}", plane = "{{plane}}" }},
                  {{ each = "plane", a = "venue-{{plane}}", b = "in", plane = "{{plane}}" }},
                  {{ each = "plane", a = "core-{{plane}}", b = "venue-{{plane}}", plane = "{{plane}}", delay = "30ms" }}])",
                               options.link_offset / 1ms, options.sound, options.recorder_offset / 1ms)) {}

  void burst(Nanos length = 25ms, bool only_outward = false) {
    sim.inject({.kind = FaultKind::link_impair,
                .start = sim.now(),
                .end = sim.now() + length,
                .targets = {process("core-blue")},
                .peers = {process("venue-blue")},
                .one_way = only_outward,
                .impairment = {.loss = 1}});
    run(length);
  }

  // From the first report that can know of a burst, until a second after it.
  bool shows_both_in_the_next_second(Nanos known_after = 300ms) {
    run(known_after);
    for (Nanos since = known_after; since < 1s; since += 50ms) {
      if (row("mon").protection == Protection::both) return true;
      run(50ms);
    }
    return false;
  }

  std::uint64_t marked_by_a_burst_without_red(Nanos length = 25ms, bool only_outward = false) {
    stop("venue-red");
    run(6s);
    burst(length, only_outward);
    return marked_in(3s);
  }
};

TEST(RareBursts, EachEndsBothForASecondAndStaysOnRecord) {
  for (const Nanos period : {4s, 15s, 50s}) {
    BurstyVenue rig({});
    for (std::uint8_t bursts = 1; bursts <= 5; ++bursts) {
      SCOPED_TRACE(fmt::format("burst {}, one in {} s", bursts, period / 1s));
      rig.burst();
      EXPECT_FALSE(rig.shows_both_in_the_next_second());
      rig.run(2500ms);
      // A loss that has twice come back within 30 s is expected again.
      const bool relapses = bursts >= 3 && period <= 30s;
      EXPECT_EQ(rig.row("mon").protection, relapses ? Protection::single : Protection::both);
      rig.run(period - 3500ms);
      EXPECT_EQ(rig.row("mon").loss_spells, (LossSpellCounts{0, bursts}));
    }
    EXPECT_GT(rig.marked_by_a_burst_without_red(), 0U);
  }
}

TEST(RareBursts, EndBothThoughAnotherDestinationCouldWaitForThosePackets) {
  for (const Nanos offset : {500ms, 1000ms}) {
    BurstyVenue rig({.recorder_offset = offset});
    ASSERT_EQ(rig.row("mon").protection, Protection::both);
    rig.burst();
    EXPECT_FALSE(rig.shows_both_in_the_next_second()) << offset / 1ms;
    EXPECT_GT(rig.marked_by_a_burst_without_red(), 0U);
  }
}

// One toward the venue takes only clock messages.
TEST(RareBursts, EndBothForTwoClocksWhicheverWayTheyHit) {
  for (const Nanos offset : {150ms, 400ms}) {
    for (const bool only_outward : {false, true}) {
      SCOPED_TRACE(fmt::format("offset {} ms, only outward: {}", offset / 1ms, only_outward));
      BurstyVenue rig({.link_offset = offset, .recorder_offset = 400ms, .sound = "mic"});
      ASSERT_EQ(rig.row("mon").protection, Protection::both);
      rig.burst(100ms, only_outward);
      EXPECT_FALSE(rig.shows_both_in_the_next_second(offset + 250ms));
      rig.run(3s);
      EXPECT_EQ(rig.row("mon").protection, Protection::both);
      EXPECT_GT(rig.marked_by_a_burst_without_red(100ms, only_outward), 0U);
    }
  }
}

TEST(RareBursts, TheirRecordOutlastsATakeAndLastsFiveMinutes) {
  BurstyVenue rig({});
  rig.burst();
  rig.run(2s);
  ASSERT_EQ(rig.submit(rig.process("reg"), {.id = "take", .routes = {rig.route("mon", "other")}})->outcome,
            Outcome::accepted);
  rig.run(290s);
  EXPECT_EQ(rig.row("mon").loss_spells, (LossSpellCounts{0, 1}));
  rig.run(10s);
  EXPECT_EQ(rig.row("mon").loss_spells, LossSpellCounts{});
}

}  // namespace
}  // namespace fabric::test
