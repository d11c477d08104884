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

}  // namespace
}  // namespace fabric::scripted
