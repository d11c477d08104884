#include "node/edge/audio_delay.h"

#include "tests/node/edge/scripted_sender.h"

namespace fabric::scripted {
namespace {

class AudioDelay : public testing::Test, private Input {
 protected:
  // The number of the first sample that plays, or nothing if it is marked.
  std::optional<std::uint32_t> next() {
    Packet out(4 * 48);
    const SampleNumber first = std::exchange(now, now + 48);
    return delay.samples(first, {}, out) ? std::optional(wire::get32(out.data())) : std::nullopt;
  }

  bool samples(SampleNumber first, TrueTime /*captured*/, MutableBytes out) override {
    std::ranges::copy(words(out.size() / 4, first.value, 1), out.begin());
    return first != lost;
  }

  SampleNumber now{480'000};
  SampleNumber lost;
  edge::AudioDelay delay{*this, EdgeBench().plant.flows[1].format};
};

TEST_F(AudioDelay, HoldsWhileAllItsValuesAreStillToCome) {
  delay.set({{sample_time(now), 48}});
  next();
  delay.set({{sample_time(now + 4800), 96}});
  EXPECT_EQ(next(), 480'000);
}

TEST_F(AudioDelay, StartsWithSilenceAndMarksLostSoundWhereItWouldPlay) {
  delay.set({{sample_time(now), 96}});
  lost = now + 48;
  EXPECT_EQ(next(), 0);
  next();
  EXPECT_EQ(next(), 480'000);
  EXPECT_EQ(next(), std::nullopt);
  EXPECT_EQ(next(), 480'096);
}

TEST_F(AudioDelay, MarksWhatANodeThatHasStartedAgainHasLost) {
  delay.set({{sample_time(now) - 5s, 48}});
  EXPECT_EQ(next(), std::nullopt);
  EXPECT_EQ(next(), 480'000);
}

TEST(AudioDelayOfASpare, PlaysNothingOfAStreamThatItHasLeft) {
  for (const std::int64_t next_delay : {4'800, 24'000}) {
    Studio studio;
    studio.audio({.until = 2s});
    edge::AudioDelay delay(*studio.edges.input(1), studio.plant.flows[1].format);
    delay.set({{kBegin, 4'800}});
    const auto count_played = [&](Nanos from, Nanos until) {
      int played = 0;
      for (Nanos time = from; time < until; time += 40ms) {
        studio.play(time);
        Packet sound(4 * 48);
        for (int piece = 0; piece < 40; ++piece) {
          const SampleNumber first = sample_at(kBegin + time - 80ms + piece * 1ms);
          played += delay.samples(first, {}, sound) ? 1 : 0;
        }
      }
      return played;
    };
    ASSERT_GT(count_played(1s, 2s), 800);
    studio.edges.inputs().bind(1, {{{"127.0.0.1", 300}, 97}});
    delay.set({{kBegin, next_delay}});
    EXPECT_EQ(count_played(2s, 3s), 0) << next_delay;
  }
}

}  // namespace
}  // namespace fabric::scripted
