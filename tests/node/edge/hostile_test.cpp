#include "tests/node/edge/hostile_packets.h"

namespace fabric::scripted {
namespace {

TEST(HostilePackets, EndNoNodeAndPutNothingProvenOutOfItsPlace) {
  int proved = 0;
  for (int seed = 0; seed < 600; ++seed) {
    SeededDraws draws(seed);
    Packet script(1 + 6 * 1000);
    // Some scripts are mostly calm, so that streams get going before they are upset.
    const std::uint64_t calm = std::array{0, 90, 99}[seed % 3];
    for (std::size_t i = 0; i < script.size(); ++i)
      script[i] =
          i % 6 != 1 && i != 0 && draws.next() % 100 < calm ? 32 + draws.next() % 64 * 2 : draws.next();
    const int result = play_hostile(script);
    ASSERT_GE(result, 0) << seed;
    proved += result;
  }
  EXPECT_GT(proved, 100);
}

// Steps of up to half the timestamps' range, among packets that are short, lost and out of turn.
void upset_sound(Studio& studio, SeededDraws& draws) {
  const auto one_in = [&](std::uint64_t many) { return draws.next() % many == 0; };
  const std::uint64_t calm = 4U << draws.next() % 7;
  std::uint32_t step = 0;
  for (auto& [at, sent] : std::exchange(studio.arrivals, {})) {
    Packet& packet = sent.second;
    const bool upset = at > kBegin + 300ms && at < kBegin + 1500ms;
    if (upset && one_in(calm))
      step += std::array{0U, 1U << 30, 1U << 31}[draws.next() % 3] +
              (draws.next() % 9 - 4) * (one_in(2) ? 1 : 24);
    wire::put32(&packet[4], wire::get32(&packet[4]) + step);
    if (upset && one_in(calm)) packet.resize(packet.size() - draws.next() % 48 * (one_in(4) ? 1 : 4));
    for (const EdgeSocket leg : {EdgeSocket{0}, kSecond}) {
      const Nanos late = upset && one_in(calm) ? static_cast<int>(draws.next() % 4000) * 1us : 0us;
      if (!upset || !one_in(calm)) studio.arrivals.insert({at + late, {sent.first + leg, packet}});
    }
  }
}

TEST(HostilePackets, OfSoundOnTwoLegsEndNoNodeAndItPlaysAgain) {
  for (int seed = 0; seed < drawn_seeds(); ++seed) {
    SeededDraws draws(seed);
    Studio studio;
    bind_two_legs(studio);
    studio.audio({.until = 5s});
    upset_sound(studio, draws);
    studio.deliver(kBegin + 4900ms);
    Packet sound(4 * 48);
    const SampleNumber first = sample_at(studio.now - studio.plant.flows[1].lag) - 48;
    ASSERT_TRUE(studio.edges.input(1)->samples(first, {}, sound)) << seed;
  }
}

}  // namespace
}  // namespace fabric::scripted
