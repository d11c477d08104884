#include <gtest/gtest.h>

#include "base/media/ring_layout.h"
#include "lab/sim/process.h"
#include "lab/sim/simulation.h"
#include "plant/load.h"
#include "web/console/glimpse.h"

namespace fabric::lab {
namespace {

// How many levels of the newest slots name another slot. The drill `shared-levels` checks their bytes.
std::size_t levels_shared(const std::string& keys_of_wall) {
  const Plant plant = parse_plant(R"(
    house_rate = 50
    defaults.source = { video = { width = 96, height = 54 }, audio = { channels = 4 } }
    defaults.destination = { video = { width = 96, height = 54 }, audio = { channels = 4 } }
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    link = [{ a = "hub", b = "{reg,studio,wall}" }]
    source = [{ name = "cam{1..2}", node = "studio" }]
    destination = [{ name = "mon{1..6}", node = "wall", route = "cam{1..2}" }]
    node = [{ name = "studio" }, { name = "wall")" +
                                  keys_of_wall + " }]");
  Simulation world(plant, 1, TrueTime{1'700'000'000s}, start_role);
  Bytes ring;
  world.on_ring = [&](ProcessId, Bytes mapped) { ring = mapped; };
  for (ProcessId id = 0; id < plant.processes.size(); ++id) world.start(id);
  world.run_until(world.now() + 4s);

  const auto& header = reinterpret_cast<const RingHeader&>(ring[0]);
  std::size_t shared = 0;
  for (std::size_t index = 0; index < header.destination_count; ++index) {
    const auto& entry = reinterpret_cast<const RingEntry*>(&ring[header.entries_offset])[index];
    const auto head = reinterpret_cast<const std::uint64_t*>(&ring[header.heads_offset])[index];
    const std::size_t slot = entry.slots_offset + (head - 1) % entry.slot_count * entry.slot_bytes;
    const std::span levels(reinterpret_cast<const SlotLevel*>(&ring[slot + sizeof(SlotHeader)]),
                           entry.level_count);
    shared += std::ranges::count_if(levels,
                                    [&](const SlotLevel& level) { return level.offset > entry.slot_bytes; });

    const auto picture_of = [&](DestinationId id) {
      const std::string seen = console::glimpse(plant, id, ring, false);
      return seen.substr(seen.size() - levels.front().size);
    };
    const auto same_route = [&](const Destination& each) {
      return each.first_route.front() == plant.destinations[index].first_route.front();
    };
    DestinationId first = 0;
    while (!same_route(plant.destinations[first])) ++first;
    EXPECT_EQ(picture_of(index), picture_of(first));
  }
  return shared;
}

TEST(SharedLevels, StayInTheirOwnSlotsUnlessTheNodeIsAsked) { EXPECT_EQ(levels_shared(""), 0); }

TEST(SharedLevels, AreWrittenOnceForEachFlow) { EXPECT_EQ(levels_shared(", ring_layout = 2"), 2 * (6 - 2)); }

}  // namespace
}  // namespace fabric::lab
