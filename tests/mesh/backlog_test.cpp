#include "mesh/backlog.h"

#include <gmock/gmock.h>

#include <numeric>

namespace fabric {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::uint32_t kLast = 0xFFFF'FFFF;

class BacklogTest : public ::testing::Test {
 protected:
  // Each packet is one byte: the low bits of its number.
  void add_run(Backlog::Chain& chain, std::uint32_t first, std::uint8_t count, bool in_order = true) {
    auto bytes = std::make_shared<std::vector<std::uint8_t>>(count);
    std::iota(bytes->begin(), bytes->end(), first);
    backlog.keep(now, bytes);
    backlog.add(chain, {.data = bytes->data(), .first = first, .packet_bytes = 1, .count = count}, in_order);
  }

  void add(Backlog::Chain& chain, std::initializer_list<std::uint32_t> sequences, bool in_order = true) {
    for (const std::uint32_t sequence : sequences) add_run(chain, sequence, 1, in_order);
  }

  std::vector<std::uint32_t> found(PacketRange range) {
    std::vector<std::uint32_t> sequences;
    for (const wire::Run& run : backlog.find(stream, range).runs) {
      for (std::uint32_t i = 0; i < run.count; ++i)
        EXPECT_EQ(run.data[i], sequences.emplace_back(run.first + i) & 0xFF);
    }
    return sequences;
  }

  std::vector<std::uint32_t> missing(PacketRange range) {
    const auto gap = backlog.find(stream, range).missing;
    return gap ? std::vector<std::uint32_t>{gap->first, gap->count} : std::vector<std::uint32_t>{};
  }

  LocalTime now{1s};
  Backlog backlog{80ms};
  Backlog::Chain stream;
  Backlog::Chain other;
};

TEST_F(BacklogTest, GivesOneStreamInOrderAcrossTheWrap) {
  add(stream, {kLast, 0});
  add(other, {0, 1, 2});
  add(stream, {1});
  add(stream, {kLast - 2, kLast - 1, kLast}, false);
  EXPECT_THAT(found({kLast - 1}), ElementsAre(kLast - 1, kLast, 0, 1));
  EXPECT_THAT(missing({kLast - 1}), IsEmpty());
  EXPECT_EQ(backlog.next_sequence(stream), 2);
}

TEST_F(BacklogTest, NamesWhatItLacks) {
  EXPECT_THAT(missing({5}), ElementsAre(5, 0));
  add(stream, {10, 11, 13});
  EXPECT_THAT(missing({8}), ElementsAre(8, 5));
  EXPECT_THAT(missing({13, 3}), ElementsAre(14, 2));
  EXPECT_THAT(missing({20}), IsEmpty()) << "an open range in the future comes live";
}

TEST_F(BacklogTest, ForgetsByAgeAndGrowsWithoutLoss) {
  add(stream, {1, 2});
  now += 50ms;
  for (std::uint32_t i = 0; i < 1000; ++i) add(other, {i});
  add(stream, {3});
  EXPECT_THAT(found({1}), ElementsAre(1, 2, 3));
  backlog.expire(now + 40ms);
  EXPECT_THAT(found({1}), ElementsAre(3));
  backlog.expire(now + 90ms);
  EXPECT_THAT(found({1}), IsEmpty());
}

TEST_F(BacklogTest, CutsOverlappingRunsToTheRange) {
  add_run(stream, 10, 4);
  add_run(stream, 20, 5);
  add_run(stream, 12, 5, false);
  EXPECT_THAT(found({11, 11}), ElementsAre(11, 12, 13, 14, 15, 16, 20, 21));
  EXPECT_THAT(missing({11, 11}), ElementsAre(17, 3));
  EXPECT_THAT(found({22}), ElementsAre(22, 23, 24));
  EXPECT_THAT(missing({22}), IsEmpty());
  EXPECT_EQ(backlog.next_sequence(stream), 25);
}

TEST_F(BacklogTest, HoldsMoreOfAStreamThanSixteenBitsNumber) {
  for (std::uint32_t first = 0; first < 100'000; first += 250) add_run(stream, first, 250);
  EXPECT_EQ(found({1}).size(), 99'999);
  EXPECT_THAT(found({70'000, 2}), ElementsAre(70'000, 70'001));
}

TEST_F(BacklogTest, KeepsOnlyTheEndOfABurst) {
  add(stream, {1, 2, 3, 4, 5});
  backlog.expire(now, 3);
  EXPECT_THAT(found({1}), ElementsAre(3, 4, 5));
  EXPECT_THAT(missing({1}), ElementsAre(1, 2));
}

TEST_F(BacklogTest, KeepsOnlySoManyBytesPastTheirUse) {
  constexpr std::uint16_t kPacketBytes = 1024;
  constexpr std::uint8_t kPackets = 128;
  constexpr std::uint32_t kRunsPastUse = Backlog::kMostBytesPastUse / kPacketBytes / kPackets;
  backlog = Backlog(80ms, 100ms);
  const auto bytes = std::make_shared<std::vector<std::uint8_t>>(kPacketBytes * kPackets);
  wire::Run run{.data = bytes->data(), .packet_bytes = kPacketBytes, .count = kPackets};
  for (std::uint32_t left = 3 * kRunsPastUse; left > 0; --left, run.first = run.end()) {
    backlog.keep(now += left == 1 ? 90ms : 1us, bytes);
    backlog.add(stream, run, true);
  }
  backlog.expire(now);
  EXPECT_EQ(backlog.find(stream, {0}).runs.size(), kRunsPastUse + 1);
  EXPECT_EQ(bytes.use_count() - 1, kRunsPastUse + 1);
}

}  // namespace
}  // namespace fabric
