#include "mesh/run_packer.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

namespace fabric {
namespace {

using Buffer = std::vector<std::uint8_t>;
using wire::TrunkKind;

// What the far end of a trunk receives.
struct Hop {
  Hop(std::span<const wire::Run> sent, std::size_t room, TrunkKind kind = TrunkKind::live) {
    Buffer scratch(kMaxBatchBytes);
    pack_runs(sent, {room, kind}, scratch, [&](Datagrams batch) {
      EXPECT_LE(batch.segment, room);
      EXPECT_LE(batch.bytes.size(), std::min(kMaxBatchBytes, kMaxBatchDatagrams * batch.segment));
      sent_from.push_back(batch.bytes.data());
      bytes += batch.bytes.size();
      const Buffer& copy = batches.emplace_back(batch.bytes.begin(), batch.bytes.end());
      wire::for_each_datagram({copy, batch.segment}, [&](TrunkKind stated, Bytes body) {
        EXPECT_EQ(stated, kind);
        std::vector<wire::Run> some(wire::most_runs(body.size()));
        wire::Run* end = some.data();
        EXPECT_TRUE(wire::read_runs(body, 4, end));
        runs.insert(runs.end(), some.data(), end);
      });
    });
  }

  std::deque<Buffer> batches;
  std::vector<const std::uint8_t*> sent_from;
  std::vector<wire::Run> runs;
  std::size_t bytes = 0;
};

auto packets_of(std::span<const wire::Run> runs) {
  std::vector<std::tuple<wire::StreamId, std::uint32_t, wire::RunStamp, StreamTag, Buffer>> packets;
  for (const wire::Run& run : runs) {
    for (std::size_t i = 0; i < run.count; ++i) {
      const Bytes bytes = run.part(i, 1).bytes();
      packets.emplace_back(run.stream, run.first + i, run.stamp, run.tag, Buffer(bytes.begin(), bytes.end()));
    }
  }
  // Only one stream's packets keep their order.
  std::ranges::stable_sort(packets, {}, [](const auto& packet) { return std::get<0>(packet); });
  return packets;
}

Buffer noise() {
  Buffer bytes(400'000);
  std::ranges::generate(bytes, std::mt19937(1));
  return bytes;
}

TEST(RunPacker, GivesEveryPacketBackOverAnyMtus) {
  const Buffer content = noise();
  std::mt19937 random(1);
  for (int trial = 0; trial < 50; ++trial) {
    std::vector<wire::Run> runs;
    std::uint32_t next = 0xFFFF'FF00;
    while (runs.size() < 60) {
      runs.push_back({.data = &content[random() % 1000],
                      .stream = static_cast<wire::StreamId>(random() % 2),
                      .first = next,
                      .packet_bytes = std::array<std::uint16_t, 3>{2, 96, 551}[random() % 3],
                      .count = static_cast<std::uint8_t>(1 + random() % 255),
                      .stamp = {static_cast<std::uint8_t>(random() % 2)}});
      next = runs.back().end() + random() % 2;
    }
    const Hop first(runs, 1472);
    const Hop second(first.runs, 8972);
    const Hop third(second.runs, 572);
    ASSERT_EQ(packets_of(third.runs), packets_of(runs));
  }
}

TEST(RunPacker, SmallPacketsBetweenLargeOnesShareADatagram) {
  const Buffer content = noise();
  std::vector<wire::Run> runs;
  std::size_t bytes = 0;
  for (std::uint32_t number = 0; number < 200; ++number) {
    // The pictures' stream has small packets too, which the large must not overtake.
    const std::uint16_t picture_bytes = number % 50 == 0 ? 100 : 1440;
    runs.push_back({.data = &content[number], .first = number, .packet_bytes = picture_bytes, .count = 1});
    runs.push_back({.data = &content[number], .stream = 1, .first = number, .packet_bytes = 96, .count = 1});
    bytes += picture_bytes + 96 + 2 * wire::kRunLabelBytes;
  }
  const Hop hop(runs, 1472);
  EXPECT_LT(hop.bytes, bytes * 115 / 100);
  EXPECT_EQ(packets_of(hop.runs), packets_of(runs));
}

TEST(RunPacker, ReadsABigFlowsBatchesAsTrainsAndSendsThemOnUncopiedOrOverAnyMtu) {
  const Buffer content = noise();
  wire::Run run{
      .data = content.data(), .first = 0xFFFF'FFF0, .packet_bytes = 1425, .big = true, .count = 100};
  std::vector<wire::Run> sent{run.part(0, 30), run.part(31, 40), run.part(71, 29)};  // with a gap
  sent.back().stamp = {1};
  const Hop first(sent, 1472);
  std::vector<wire::Run> trains;
  for (const Buffer& batch : first.batches) {
    Datagrams rest{batch, 1446};
    while (const std::size_t size = wire::read_train(rest, 4, run)) {
      trains.push_back(run);
      rest.bytes = rest.bytes.subspan(size);
    }
    EXPECT_TRUE(rest.bytes.empty());
  }
  EXPECT_EQ(trains.size(), 5);
  ASSERT_EQ(packets_of(trains), packets_of(sent));

  trains[1].stamp = {2};
  wire::restamp_in_place(trains[1]);
  const Hop second(trains, 1472);
  EXPECT_EQ(packets_of(second.runs), packets_of(trains));
  EXPECT_EQ(second.sent_from,
            (std::vector<const std::uint8_t*>{first.batches[0].data(), first.batches[1].data(),
                                              first.batches[2].data()}));
  EXPECT_EQ(packets_of(Hop(trains, 8972).runs), packets_of(trains));
  EXPECT_EQ(packets_of(Hop(trains, 1472, TrunkKind::backlog).runs), packets_of(trains));
}

TEST(RunPacker, KeepsEachPacketsTagWhereRunsAreCutAndJoined) {
  const Buffer content = noise();
  std::mt19937 random(1);
  std::vector<wire::Run> runs;
  for (std::uint32_t next = 0; runs.size() < 300; next = runs.back().end()) {
    runs.push_back({.data = &content[random() % 1000],
                    .first = next,
                    .packet_bytes = 96,
                    .count = static_cast<std::uint8_t>(1 + random() % 30),
                    .tag = std::array<StreamTag, 3>{kUntagged, 7, 0x0700'0000}[random() % 3]});
  }
  const Hop first(runs, 572);
  const Hop second(first.runs, 8972);
  EXPECT_TRUE(packets_of(second.runs) == packets_of(runs));
}

TEST(RunPacker, SendsATaggedTrainOnUncopiedAndEndsItWhereItsTagChanges) {
  const Buffer content = noise();
  wire::Run run{.data = content.data(), .packet_bytes = 1420, .big = true, .count = 40, .tag = 7};
  std::vector<wire::Run> sent{run.part(0, 30), run.part(30, 10)};
  sent.back().tag = 8;
  const Hop first(sent, 1472);
  std::vector<wire::Run> trains;
  Datagrams rest{first.batches.at(0), 1446};
  while (const std::size_t size = wire::read_train(rest, 4, run)) {
    trains.push_back(run);
    rest.bytes = rest.bytes.subspan(size);
  }
  EXPECT_EQ(trains.size(), 2);
  EXPECT_TRUE(packets_of(trains) == packets_of(sent));
  const Hop second(trains, 1472);
  EXPECT_TRUE(packets_of(second.runs) == packets_of(sent));
  EXPECT_EQ(second.sent_from, std::vector<const std::uint8_t*>{first.batches[0].data()});
}

TEST(RunPacker, JoinsWhatAnEarlierHopCut) {
  const Buffer content = noise();
  const wire::Run run{.data = content.data(), .packet_bytes = 96, .count = 20};
  const Hop narrow({&run, 1}, 572);
  EXPECT_EQ(narrow.runs.size(), 4);
  EXPECT_EQ(Hop(narrow.runs, 8972).bytes, 1 + 20 + 20 * 96);
}

TEST(RunPacker, PadsDatagramsOnlyToTheFullest) {
  const Buffer content = noise();
  std::vector<wire::Run> runs;
  for (const std::uint16_t size : {1000, 900, 100, 800})
    runs.push_back({.data = content.data(), .packet_bytes = size, .count = 1});
  const Hop hop(runs, 1472);
  EXPECT_EQ(packets_of(hop.runs), packets_of(runs));
  EXPECT_EQ(hop.bytes, 2 * (1 + 920 + 120) + 1 + 820);
}

TEST(RunPacker, PutsACueOnTheLastDatagramOrSendsItAlone) {
  const Buffer content = noise();
  const wire::Run run{.data = content.data(), .packet_bytes = 96, .count = 20};
  std::vector<int> kinds;
  RunPacker packer(1472, TrunkKind::live, [&](Datagrams batch) {
    wire::for_each_datagram(batch, [&](TrunkKind kind, Bytes body) {
      kinds.push_back(static_cast<int>(kind));
      EXPECT_TRUE(!wire::is_cue(kind) || wire::Cue::read(kind, body).owed_from == 513);
    });
  });
  packer.add(run);
  packer.flush({.owed_from = 513});
  packer.flush({.owed_from = 513});
  EXPECT_THAT(kinds, testing::ElementsAre(1, 4, 4));
}

TEST(RunPacker, NeedsNoRunAfterItIsAddedAndGrowsToWholeBatches) {
  const Buffer content = noise();
  std::vector<wire::Run> runs;
  for (std::uint32_t i = 0; i < 400; ++i)
    runs.push_back({.data = &content[960 * i], .stream = i % 4, .first = i, .packet_bytes = 96, .count = 10});
  std::deque<Buffer> batches;
  std::vector<wire::Run> received(2 * runs.size());
  wire::Run* end = received.data();
  RunPacker packer(1472, TrunkKind::live, [&](Datagrams batch) {
    wire::for_each_datagram({batches.emplace_back(batch.bytes.begin(), batch.bytes.end()), batch.segment},
                            [&](TrunkKind, Bytes body) { EXPECT_TRUE(wire::read_runs(body, 4, end)); });
  });
  for (wire::Run run : runs) {
    const Buffer passing(run.data, run.data + run.size());
    run.data = passing.data();
    packer.add(run);
  }
  EXPECT_GT(batches.back().size(), kMaxBatchBytes - 2 * 1472);
  packer.flush();
  EXPECT_EQ(packets_of({received.data(), end}), packets_of(runs));
}

TEST(RunPacker, SendsBigPacketsOnFromWhereTheyArrived) {
  const Buffer content = noise();
  const wire::Run run{.data = content.data(), .packet_bytes = 1400, .count = 80};
  const Hop first({&run, 1}, 1472);
  const Hop second(first.runs, 1472);
  EXPECT_THAT(second.sent_from, testing::ElementsAre(first.batches[0].data(), first.batches[1].data()));
  EXPECT_EQ(packets_of(second.runs), packets_of({&run, 1}));

  std::vector<wire::Run> all_but_one = first.runs;
  all_but_one.erase(all_but_one.begin() + 30);
  EXPECT_EQ(packets_of(Hop(all_but_one, 1472).runs), packets_of(all_but_one));
  EXPECT_EQ(packets_of(Hop(first.runs, 1472, TrunkKind::backlog).runs), packets_of({&run, 1}));
}

}  // namespace
}  // namespace fabric
