// The judge must pass sound that is mapped as its labels say, and catch any other.
#include <gmock/gmock.h>

#include <cstring>

#include "lab/judge/inspector.h"
#include "node/signal/test_signal.h"
#include "plant/load.h"

namespace fabric::lab::mapped {
namespace {

constexpr const char* kPlant = R"(
registry = [{ name = "reg" }]
router = [{ name = "hub" }]
node = [{ name = "node" }]
link = [{ a = "hub", b = ["reg", "node"] }]
source = [{ name = "cam", node = "node", audio.channels = 8 }, { name = "mic", node = "node", audio.channels = 1 }]
destination = [{ name = "mon", node = "node", audio = { channels = 3, encoding = "L24" }, audio2.into = "audio@3" }]
)";
constexpr std::int64_t kFrame = 90'000'000'000;
constexpr std::size_t kSamples = 960;

// Labelled "cam@3-5", with "mic" over its last channel.
struct Slot {
  SlotHeader header{.frame = kFrame, .due_ns = (kFrame + 3) * 20'000'000};
  SlotLevel levels[2]{{0, offsetof(Slot, output), sizeof output, 1, 0, 3, 5},
                      {1, offsetof(Slot, insert), sizeof insert, 1, 0, 0, 0}};
  std::uint8_t output[kSamples][3][3]{};
  std::uint8_t insert[kSamples][3]{};
};

Flaw flaw_of(
    std::size_t first_channel, std::int64_t slip, const std::function<void(Slot&)>& damage = [](Slot&) {}) {
  const Plant plant = parse_plant(kPlant, "mapped.toml");
  std::vector<std::uint8_t> cam(kSamples * 16);
  std::vector<std::uint8_t> mic(kSamples * 2);
  const SampleNumber first{kFrame * std::int64_t{kSamples}};
  const TrueTime captured{kFrame * 20ms};
  TestSignal(plant, 0).samples(first + slip, captured, cam);
  TestSignal(plant, 1).samples(first, captured, mic);
  Slot slot;
  for (std::size_t sample = 0; sample < kSamples; ++sample) {
    for (const std::size_t channel : {0, 1})
      std::memcpy(slot.output[sample][channel], &cam[(sample * 8 + first_channel - 1 + channel) * 2], 2);
    std::memcpy(slot.output[sample][2], &mic[sample * 2], 2);
    std::memcpy(slot.insert[sample], &mic[sample * 2], 2);
  }
  damage(slot);
  std::atomic<Nanos> lead{};
  const Grid grid = grid_of(plant.destinations[0]);
  return Inspector(plant, plant.destinations[0], grid, lead)
      .inspect({reinterpret_cast<const std::uint8_t*>(&slot), sizeof slot}, {captured, captured})
      .flaw;
}

TEST(MappedSound, OnlyTheLabelledChannelsOfTheRightSamplesPass) {
  EXPECT_EQ(flaw_of(3, 0), Flaw::none);
  EXPECT_EQ(flaw_of(4, 0), Flaw::corrupt);
  EXPECT_EQ(flaw_of(3, 1), Flaw::corrupt);
  EXPECT_EQ(flaw_of(3, 0, [](Slot& slot) { slot.output[959][1][2] = 1; }), Flaw::corrupt);
}

TEST(MappedSound, AnInsertMustBeInItsOutputForJustAsLongAsItIsRouted) {
  EXPECT_EQ(flaw_of(3, 0, [](Slot& slot) { slot.output[500][2][0] ^= 1U; }), Flaw::corrupt);
  const auto unroute = [](Slot& slot) {
    slot.levels[1].source = kNoSource;
    slot.levels[1].mark = static_cast<std::uint8_t>(Mark::unrouted);
    std::memset(slot.insert, 0, sizeof slot.insert);
  };
  EXPECT_EQ(flaw_of(3, 0, unroute), Flaw::corrupt);
}

TEST(MappedSound, ABoundIsMislabelledWhereNoToleranceIsStated) {
  const auto bound = [](Slot& slot) {
    slot.header.alignment = static_cast<std::uint8_t>(Alignment::bounded);
    slot.header.within_ns = 500'000;
  };
  EXPECT_EQ(flaw_of(3, 0, bound), Flaw::mislabelled);
}

TEST(MappedSound, AFrameMaySayUnalignedOnlyWhereALevelStatesIt) {
  const auto say = [](Slot& slot) {
    slot.header.alignment = static_cast<std::uint8_t>(Alignment::unaligned);
  };
  EXPECT_EQ(flaw_of(3, 0, say), Flaw::mislabelled);
}

}  // namespace
}  // namespace fabric::lab::mapped
