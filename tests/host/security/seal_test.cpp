#include "host/security/seal.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace fabric::security {
namespace {

using Datagram = std::vector<std::uint8_t>;
using Verdict = Seal::Verdict;

Seal end_of(ProcessId self, const std::string& key = "key", LinkId link = 7) {
  return {key, link, self, 1 - self};
}

Datagram from(Seal& seal, std::size_t channel = 0) {
  const Bytes sealed = seal.close(channel, Datagram{3, 1, 4});
  return {sealed.begin(), sealed.end()};
}

// Returns whether the third datagram was fresh.
bool meet(Seal& a, Seal& b) {
  b.open(0, from(a));
  a.open(0, from(b));
  return b.open(0, from(a)) == Verdict::fresh;
}

class Sealed : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(meet(a, b)); }

  Seal a = end_of(0);
  Seal b = end_of(1);
};

TEST_F(Sealed, EveryChangedBitAndEveryCutIsNoticed) {
  const Datagram good = from(a);
  for (std::size_t bit = 0; bit < good.size() * 8; ++bit) {
    Datagram bad = good;
    bad[bit / 8] ^= 1 << bit % 8;
    EXPECT_EQ(b.open(0, bad), Verdict::forged);
    EXPECT_EQ(b.open(0, Bytes(good).first(bit / 8)), Verdict::forged);
  }
  EXPECT_EQ(b.open(0, good), Verdict::fresh);
}

TEST_F(Sealed, ADatagramIsGoodOnlyForItsKeyLinkDirectionAndChannel) {
  const Datagram datagram = from(a);
  EXPECT_EQ(end_of(1, "other").open(0, datagram), Verdict::forged);
  EXPECT_EQ(end_of(1, "key", 8).open(0, datagram), Verdict::forged);
  EXPECT_EQ(a.open(0, datagram), Verdict::forged);
  EXPECT_EQ(b.open(1, datagram), Verdict::forged);
}

TEST_F(Sealed, ChannelsMayOvertakeEachOther) {
  const Datagram slow = from(a, 0);
  EXPECT_EQ(b.open(1, from(a, 1)), Verdict::fresh);
  EXPECT_EQ(b.open(0, slow), Verdict::fresh);
}

TEST_F(Sealed, AReplayIsStaleAfterTheReceiverRestarts) {
  const Datagram recorded = from(a);
  b = end_of(1);
  EXPECT_EQ(b.open(0, recorded), Verdict::stale);
  EXPECT_TRUE(meet(a, b));
  EXPECT_EQ(b.open(0, recorded), Verdict::stale);
}

TEST_F(Sealed, NothingIsAcceptedTwiceAndTheLinkRecoversThroughRestartsAndReplays) {
  std::mt19937 random(1);
  Seal* const ends[] = {&a, &b};
  std::vector<Datagram> recorded{from(a)};
  std::set<Datagram> accepted;
  for (int step = 1; step <= 20'000; ++step) {
    const ProcessId side = random() % 2;
    if (random() % 30 == 0) *ends[side] = end_of(side);
    if (random() % 2 == 0) recorded.push_back(from(*ends[1 - side]));
    const std::size_t age = random() % 2 == 0 ? 0 : random() % std::min<std::size_t>(recorded.size(), 50);
    const Datagram& datagram = recorded.rbegin()[age];
    if (ends[side]->open(0, datagram) == Verdict::fresh) {
      ASSERT_TRUE(accepted.insert(datagram).second);
    }
    if (step % 100 != 0) continue;
    meet(a, b);
    ASSERT_TRUE(meet(b, a) && meet(a, b)) << step;
  }
  EXPECT_GT(accepted.size(), 2'000U);
}

}  // namespace
}  // namespace fabric::security
