#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <cstring>

#include "base/media/ring_layout.h"
#include "lab/sim/simulation.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

template <class T>
T read_at(Bytes ring, std::size_t offset) {
  T value;
  std::memcpy(&value, &ring[offset], sizeof value);
  return value;
}

// Of the ring's only destination.
std::optional<SlotHeader> find_frame(Bytes ring, std::int64_t frame) {
  const auto entry = read_at<RingEntry>(ring, read_at<RingHeader>(ring, 0).entries_offset);
  for (std::size_t slot = 0; slot < entry.slot_count; ++slot) {
    const auto header = read_at<SlotHeader>(ring, entry.slots_offset + slot * entry.slot_bytes);
    if (header.frame == frame) return header;
  }
  return std::nullopt;
}

TEST(DelayedSound, IsNeverProvenThoughItsNodeCapturesItLate) {
  const Plant plant = parse_plant(R"(
    house_rate = 50
    formats.small = { width = 32, height = 18 }
    registry = [{ name = "reg" }]
    router = [{ name = "hub" }]
    node = [{ name = "{in,out}" }]
    link = [{ a = "hub", b = "{reg,in,out}" }]
    source = [{ name = "cam", node = "in", video = "small", audio = true }]
    destination = [
      { name = "mon", node = "out", video = "small", audio = true, route = "cam", link_offset = "200ms" }])");
  Simulation world(plant, 1, TrueTime{1'700'000'000s}, start_role);
  Bytes ring;
  world.on_ring = [&](ProcessId node, Bytes mapped) {
    ring = node == plant.process_ids.at("out") ? mapped : ring;
  };
  for (ProcessId id = 0; id < plant.processes.size(); ++id) world.start(id);
  world.run_until(world.now() + 4s);

  std::int64_t first = 0;
  world.request(
      plant.process_ids.at("reg"),
      {.method = "PUT", .target = "/api/v1/sources/cam/audio-delay", .body = R"({"delay": "10ms"})"},
      [&](const std::optional<web::Response>& reply) {
        first = boost::json::parse(reply.value_or(web::Response{}).body).at("frame").as_int64();
      });
  for (int step = 0; step < 1000 && first == 0; ++step) world.run_until(world.now() + 1ms);
  ASSERT_NE(first, 0);

  const TrueTime begins{frame_start(FrameNumber{first}, plant.house_rate).time_since_epoch()};
  ASSERT_LT(world.now(), begins - 9ms);
  world.run_until(begins - 9ms);
  world.set_paused(plant.process_ids.at("in"), true);
  world.run_until(begins + 60ms);
  world.set_paused(plant.process_ids.at("in"), false);
  world.run_until(begins + 290ms);
  for (std::int64_t frame = first; frame < first + 4; ++frame)
    EXPECT_EQ(Alignment{find_frame(ring, frame).value_or(SlotHeader{}).alignment}, Alignment::assumed)
        << frame - first;
}

}  // namespace
}  // namespace fabric::lab
