#include <gmock/gmock.h>

#include <random>

#include "mesh/trunks.h"
#include "plant/load.h"
#include "tests/base/io/silent_io.h"

namespace fabric {
namespace {

using Octets = std::vector<std::uint8_t>;
using Packets = std::vector<std::tuple<wire::StreamId, std::uint32_t, wire::RunStamp, StreamTag, Octets>>;

void add_packets(Packets& packets, const wire::Run& run) {
  for (std::size_t i = 0; i < run.count; ++i) {
    const Bytes bytes = run.part(i, 1).bytes();
    packets.emplace_back(run.stream, run.first + i, run.stamp, run.tag, Octets(bytes.begin(), bytes.end()));
  }
}

// A link whose pipe comes and goes, with rooms of any size, and the neighbour that reads it.
class FitfulPipe final : public test::SilentIo, public TrunkRooms {
 public:
  TrunkRoom lend_room(PortId, Lane) override {
    if (random_() % 4 == 0) return {};
    const auto room = std::make_shared<Octets>(kLeastBytes + random_() % (kMaxBatchBytes - kLeastBytes));
    lent_ = room->data();
    return {*room, room};
  }

  void send_trunk(PortId, Lane, Datagrams batch) override {
    ++(batch.bytes.data() == lent_ ? pages : batches);
    wire::for_each_datagram(batch, [&](wire::TrunkKind kind, Bytes body) {
      ++datagrams;
      if (wire::is_cue(kind)) cues.push_back(wire::Cue::read(kind, body).owed_from);
      EXPECT_TRUE(wire::is_page(body) ? batch.bytes.data() == lent_ : body.size() < 1500);
      std::vector<wire::Run> runs(wire::most_runs(body.size()));
      wire::Run* end = runs.data();
      EXPECT_TRUE((wire::is_page(body) ? wire::read_page : wire::read_runs)(body, 4, end));
      for (const wire::Run& run : std::span(runs.data(), end)) add_packets(packets, run);
    });
    if (batch.bytes.data() == lent_) lent_ = nullptr;
  }

  Packets packets;
  std::vector<std::uint16_t> cues;
  std::size_t pages = 0, batches = 0, datagrams = 0;

 private:
  std::mt19937 random_{1};
  const std::uint8_t* lent_ = nullptr;
};

TEST(PagePacker, ATrunkGivesEveryPacketAndCueBackInOrderAsItsPipeComesAndGoes) {
  const Plant plant = parse_plant(R"(
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    link = [{ a = "reg", b = "hub" }])");
  FitfulPipe link;
  Trunks trunks(plant, plant.process_ids.at("hub"), link, {});
  std::mt19937 random(2);
  Octets content(400'000);
  std::ranges::generate(content, random);
  Packets sent;
  std::vector<std::uint16_t> cues;
  std::uint32_t next = 0xFFFF'FF00;
  for (std::uint16_t slot = 0; slot < 60; ++slot) {
    const std::uint32_t longest = std::array{1U, 8U, 255U}[slot % 3];
    for (std::size_t left = random() % (longest > 8 ? 12 : 300); left > 0; --left) {
      const wire::Run run{.data = &content[random() % 1000],
                          .stream = static_cast<wire::StreamId>(random() % 2),
                          .first = next,
                          .packet_bytes = std::array<std::uint16_t, 3>{2, 96, 1400}[random() % 3],
                          .count = static_cast<std::uint8_t>(1 + random() % longest),
                          .stamp = {static_cast<std::uint8_t>(random() % 2)},
                          .tag = random() % 4 == 0 ? StreamTag{7} : kUntagged};
      next = run.end() + random() % 2;
      trunks.live(0).add(run);
      add_packets(sent, run);
    }
    trunks.flush_live(0, {.more = true, .owed_from = cues.emplace_back(slot)});
  }
  for (Packets* each : {&link.packets, &sent})  // only one stream's packets keep their order
    std::ranges::stable_sort(*each, {}, [](const auto& packet) { return std::get<0>(packet); });
  EXPECT_TRUE(link.packets == sent);
  EXPECT_EQ(link.cues, cues);
  EXPECT_EQ(trunks.live(0).datagrams(), link.datagrams);
  EXPECT_GT(link.pages, 50U);
  EXPECT_GT(link.batches, 10U);
}

TEST(Page, OfAnyBytesLeadsNowhereOutsideItself) {
  std::mt19937 random(3);
  std::size_t read = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    Octets body(wire::kPageHeadBytes + random() % 80);
    std::ranges::generate(body, [&] { return random() % 4 == 0 ? random() % 3 : 0; });
    wire::put32(body.data(), (1 + random() % 90) << wire::kStreamShift);
    std::vector<wire::Run> runs(wire::most_runs(body.size()));
    wire::Run* end = runs.data();
    wire::read_page(body, 1 << 20, end);
    for (const wire::Run& run : std::span(runs.data(), end)) {
      ASSERT_TRUE(run.data > body.data() && run.data + run.size() <= body.data() + body.size());
      ++read;
    }
  }
  EXPECT_GT(read, 0U);
}

}  // namespace
}  // namespace fabric
