#include "gateway/steady_sink.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace fabric::gateway {
namespace {

constexpr Format kSteadyPicture{.essence = Essence::video, .rate = {25, 1}, .width = 64, .height = 36};
constexpr std::size_t kSteadySamples = 1920;

struct Sent {
  std::map<std::int64_t, bool> pictures;  // whether each came from the input
  std::int64_t sound_end = 0;
  std::int64_t loud = 0;
  std::int64_t sound_gaps = 0;
};

struct SentSink final : Sink {
  explicit SentSink(Sent& sent) : sent(sent) {}

  void put_picture(FrameNumber number, const Frame& picture) override {
    EXPECT_TRUE(sent.pictures.empty() || number.value > sent.pictures.rbegin()->first);
    sent.pictures[number.value] = picture->width == 0;
  }
  void put_sound(std::size_t, SampleNumber first, std::span<const float> sound) override {
    EXPECT_GE(first.value, sent.sound_end);
    sent.sound_gaps += sent.sound_end != 0 && first.value != sent.sound_end ? 1 : 0;
    sent.sound_end = first.value + std::ssize(sound);
    sent.loud += std::ranges::count(sound, 1.0F);
  }

  Sent& sent;
};

class Steady : public testing::Test {
 protected:
  // Its input is so many frames behind the host.
  void run(int frames, std::optional<int> trail) {
    for (; frames > 0; --frames, now = now + 1) {
      if (trail) {
        sink.put_picture(now - *trail, new_frame());
        sink.put_sound(0, first_sample(now - *trail, kSteadyPicture.rate), std::vector(kSteadySamples, 1.0F));
      }
      sink.fill();
    }
  }
  std::int64_t real_pictures() const {
    return std::ranges::count_if(sent.pictures, [](auto each) { return each.second; });
  }

  Sent sent;
  FrameNumber now{45'000'000'000};
  SteadySink sink{std::make_unique<SentSink>(sent), kSteadyPicture, {1}, [this] { return now; }};
};

TEST_F(Steady, AnOutageIsFilledAsItGoesAndCostsNoneOfTheInput) {
  run(50, 3);
  EXPECT_FALSE(sink.sends_black());
  run(100, std::nullopt);
  EXPECT_TRUE(sink.sends_black());
  EXPECT_GE(std::ssize(sent.pictures), 140);
  EXPECT_EQ(std::ssize(sent.pictures), sent.pictures.rbegin()->first - sent.pictures.begin()->first + 1);
  EXPECT_EQ(sent.sound_gaps, 0);
  run(50, 3);
  EXPECT_FALSE(sink.sends_black());
  EXPECT_EQ(real_pictures(), 100);
  EXPECT_EQ(sent.loud, 100 * kSteadySamples);
  EXPECT_EQ(sent.pictures.size(), 200) << "none is lacking where the input returns";
  EXPECT_EQ(sent.sound_gaps, 0);
}

TEST_F(Steady, ItSendsBeforeAnyInputHasCome) {
  run(50, std::nullopt);
  EXPECT_GE(std::ssize(sent.pictures), 40);
  EXPECT_GT(sent.sound_end, 0);
}

TEST_F(Steady, AStallOfTheGatewayIsNoOutage) {
  run(50, 3);
  now = now + 20;
  sink.fill();
  now = now - 20;
  run(50, 3);
  EXPECT_EQ(real_pictures(), 100);
  EXPECT_EQ(std::ssize(sent.pictures), 100);
}

TEST_F(Steady, NothingGoesBackHoweverTheInputReturns) {
  std::mt19937 dice(1);
  for (int round = 0; round < 200; ++round) {
    run(static_cast<int>(dice() % 40), std::nullopt);
    const std::int64_t before = real_pictures();
    run(50, static_cast<int>(dice() % 30));
    EXPECT_GE(real_pictures() - before, 20);
  }
}

}  // namespace
}  // namespace fabric::gateway
