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

}  // namespace
}  // namespace fabric::scripted
