#include "mesh/backlog.h"

#include <gmock/gmock.h>

namespace fabric {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class BacklogTest : public ::testing::Test {
 protected:
  void add(Backlog::Chain& chain, std::initializer_list<std::uint16_t> sequences, bool in_order = true) {
    for (const std::uint16_t sequence : sequences) {
      auto packet = std::make_shared<std::array<std::uint8_t, wire::kRtpHeaderBytes>>();
      wire::write_rtp_header(packet->data(), {.sequence = sequence});
      backlog.keep(now, packet);
      backlog.add(chain, *packet, in_order);
    }
  }

  std::vector<int> found(PacketRange range) {
    std::vector<int> sequences;
    for (const Bytes packet : backlog.find(stream, range).packets) {
      sequences.push_back(wire::rtp_sequence(packet.data()));
    }
    return sequences;
  }

  std::vector<int> missing(PacketRange range) {
    const auto gap = backlog.find(stream, range).missing;
    return gap ? std::vector<int>{gap->first, gap->count} : std::vector<int>{};
  }

  LocalTime now{1s};
  Backlog backlog{80ms};
  Backlog::Chain stream;
  Backlog::Chain other;
};

TEST_F(BacklogTest, GivesOneStreamInOrderAcrossTheWrap) {
  add(stream, {65535, 0});
  add(other, {0, 1, 2});
  add(stream, {1});
  add(stream, {65533, 65534, 65535}, false);
  EXPECT_THAT(found({65534}), ElementsAre(65534, 65535, 0, 1));
  EXPECT_THAT(missing({65534}), IsEmpty());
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
  for (std::uint16_t i = 0; i < 1000; ++i) add(other, {i});
  add(stream, {3});
  EXPECT_THAT(found({1}), ElementsAre(1, 2, 3));
  backlog.expire(now + 40ms);
  EXPECT_THAT(found({1}), ElementsAre(3));
  backlog.expire(now + 90ms);
  EXPECT_THAT(found({1}), IsEmpty());
}

TEST_F(BacklogTest, KeepsOnlyTheEndOfABurst) {
  add(stream, {1, 2, 3, 4, 5});
  backlog.expire(now, 3);
  EXPECT_THAT(found({1}), ElementsAre(3, 4, 5));
  EXPECT_THAT(missing({1}), ElementsAre(1, 2));
}

}  // namespace
}  // namespace fabric
