#include "gateway/synchroniser.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "gateway/codecs.h"

namespace fabric::gateway {
namespace {

constexpr int kFrame = 1920;
constexpr int kBlock = 1024;
constexpr std::int64_t kFlashEvery = 250;

struct Played {
  int flashes = 0, missing = 0, slips = 0;
  double worst = 0;  // samples between a flash and its beep
};

// The feed's clock runs fast by `drift`, and its sound's by `sound_drift` more. Sound comes 300 ms after its
// picture.
Played play_feed(std::int64_t seconds, std::size_t channels, double drift, double sound_drift) {
  Synchroniser synchroniser(std::vector<std::size_t>(channels, 1), 8640);
  Played result;
  std::int64_t picture = 0, sample = 0, shown = 0;
  std::vector<double> flashes, beeps;
  for (std::int64_t frame = 0; frame < seconds * 25; ++frame) {
    const auto now = static_cast<double>(frame * kFrame);
    for (; static_cast<double>(picture * kFrame) / (1 + drift) <= now; ++picture) {
      const Frame each = new_frame();
      each->pts = picture;
      const auto time = static_cast<double>(picture * kFrame);
      EXPECT_TRUE(synchroniser.add_picture(time / (1 + drift), time, each));
    }
    for (; channels > 0; sample += kBlock) {
      const double time = static_cast<double>(sample) / (1 + sound_drift);
      if (time / (1 + drift) + 14'400 > now) break;
      std::vector<float> sound(kBlock);
      for (int i = 0; i < kBlock; ++i)
        sound[i] = std::llround(time + i) % (kFlashEvery * kFrame) < 100 ? 1 : 0;
      EXPECT_TRUE(synchroniser.add_sound(time / (1 + drift) + 14'400, time, {.count = 1}, sound));
    }
    const Synchroniser::Played out = synchroniser.play(now, kFrame);
    const std::int64_t before = std::exchange(shown, out.picture ? out.picture->pts : -1);
    if (frame < 50) continue;
    result.missing += out.picture ? 0 : 1;
    result.slips += shown == before + 1 ? 0 : 1;
    if (shown != before && shown % kFlashEvery == 0) flashes.push_back(now);
    for (const std::vector<float>& sound : out.sound) {
      const auto loud = std::ranges::find_if(sound, [](float value) { return value > 0.5; });
      if (loud != sound.end()) beeps.push_back(now + static_cast<double>(loud - sound.begin()));
    }
  }
  for (const double flash : flashes) {
    double nearest = 1e9;
    for (const double beep : beeps) nearest = std::min(nearest, std::abs(beep - flash));
    result.worst = std::max(result.worst, nearest);
    ++result.flashes;
  }
  return result;
}

TEST(Synchroniser, KeepsLipSyncAsBothOfTheFeedsClocksDrift) {
  for (const double drift : {500e-6, -500e-6}) {
    const Played played = play_feed(300, 1, drift, -drift);
    EXPECT_GE(played.flashes, 27);
    EXPECT_EQ(played.missing, 0);
    EXPECT_LE(played.worst, samples_in(23ms));
  }
}

TEST(Synchroniser, SlipsOnlyAsOftenAsADayOfDriftNeeds) {
  for (const double drift : {100e-6, -100e-6}) {
    const Played played = play_feed(86'400, 0, drift, 0);
    EXPECT_EQ(played.missing, 0);
    EXPECT_NEAR(played.slips, 216, 1);
  }
}

TEST(Synchroniser, IgnoresOneWildTimestampAndFollowsANewTimeline) {
  Synchroniser synchroniser({}, 2 * kFrame);
  for (int frame = 0; frame < 100; ++frame) {
    const Frame picture = new_frame();
    picture->pts = frame;
    const double jump = frame == 20 || frame >= 50 ? -1e9 : 0;
    EXPECT_EQ(synchroniser.add_picture(frame * kFrame, frame * kFrame + jump, picture),
              frame != 20 && frame != 50 && frame != 51);
    const Frame shown = synchroniser.play(frame * kFrame, kFrame).picture;
    if ((frame > 22 && frame < 52) || frame > 53) {
      ASSERT_TRUE(shown);
      EXPECT_EQ(shown->pts, frame - 2);
    }
  }
  EXPECT_FALSE(synchroniser.play(130 * kFrame, kFrame).picture)
      << "a feed that has stopped must not stay frozen";
}

TEST(Synchroniser, TracksThatArriveApartPlayTogetherEachInItsPlace) {
  Synchroniser synchroniser({3, 1}, 8 * kFrame);
  std::vector<float> click(kFrame);
  click[100] = 1;
  EXPECT_TRUE(synchroniser.add_sound(0, 0, {0, 2, 1}, click));
  EXPECT_TRUE(synchroniser.add_sound(3 * kFrame, 0, {1, 0, 1}, click));
  const auto sound = synchroniser.play(8 * kFrame, kFrame).sound;
  ASSERT_EQ(sound.size(), 2U);
  for (int at = 0; at < 3 * kFrame; ++at) ASSERT_NEAR(sound[0][at], at == 302 ? 1 : 0, 1e-3) << at;
  for (int at = 0; at < kFrame; ++at) ASSERT_NEAR(sound[1][at], click[at], 1e-3) << at;
}

TEST(Tracks, FillTheLevelsInOrder) {
  struct Row {
    std::vector<std::size_t> tracks, levels;
    std::vector<TrackPlace> places;
  };
  const Row rows[] = {
      {{6, 2}, {2}, {{0, 0, 2}}},
      {{0, 2}, {2, 2, 2}, {{0, 0, 2}, {1, 0, 2}}},
      {{1}, {16}, {{0, 0, 16}}},
      {{6, 2, 1}, {16}, {{0, 0, 6}, {0, 6, 2}, {0, 8, 1}}},
      {{2, 2, 2, 2}, {4, 1}, {{0, 0, 2}, {0, 2, 2}, {1, 0, 1}}},
      {{2, 2}, {16, 2}, {{0, 0, 16}, {1, 0, 2}}},
      {{2, 0, 2}, {16}, {{0, 0, 2}}},
  };
  for (const Row& row : rows) EXPECT_EQ(place_tracks(row.tracks, row.levels), row.places) << &row - rows;
}

TEST(Lineup, ATrackThatIsAddedOrWidensMovesNoOther) {
  Lineup lineup({8, 2, 2});
  lineup.list(std::array{1, 2});
  EXPECT_EQ(lineup.hear(1, 2), (TrackPlace{0, 0, 8}));
  EXPECT_EQ(lineup.hear(2, 2), (TrackPlace{1, 0, 2}));
  lineup.list(std::array{3, 1, 2, 4});
  EXPECT_EQ(lineup.hear(3, 2), (TrackPlace{2, 0, 2}));
  EXPECT_EQ(lineup.hear(2, 2), (TrackPlace{1, 0, 2}));

  Lineup shared({8});
  shared.list(std::array{1, 2});
  EXPECT_EQ(shared.hear(1, 2), (TrackPlace{0, 0, 2}));
  EXPECT_EQ(shared.hear(1, 6), (TrackPlace{0, 0, 2}));
  EXPECT_EQ(shared.hear(2, 2), (TrackPlace{0, 2, 2}));
}

TEST(Lineup, ANewPidStandsInOnlyAtTheSamePointOfTheList) {
  Lineup lineup({2, 2, 2});
  lineup.list(std::array{1, 2});
  lineup.list(std::array{2, 3});
  EXPECT_EQ(lineup.hear(3, 2), (TrackPlace{2, 0, 2}));
  lineup.list(std::array{4, 2, 3});
  EXPECT_EQ(lineup.hear(4, 2), (TrackPlace{0, 0, 2}));
}

TEST(Lineup, LevelsWaitForATrackWhoseWidthDecidesTheirPlaces) {
  Lineup lineup({2, 8, 2});
  lineup.list(std::array{1, 2, 3, 4});
  lineup.hear(1, 2);
  EXPECT_EQ(lineup.hear(3, 2), std::nullopt);
  std::map<std::size_t, std::size_t> blamed;
  for (const auto& [place, claim] : lineup.claims()) blamed[place.level] = claim.track;
  EXPECT_EQ(blamed, (std::map<std::size_t, std::size_t>{{0, 0}, {1, 1}, {2, 1}}));
  lineup.hear(2, 6);
  EXPECT_EQ(lineup.hear(3, 2), (TrackPlace{1, 6, 2}));
}

}  // namespace
}  // namespace fabric::gateway
