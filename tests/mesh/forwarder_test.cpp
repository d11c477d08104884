#include "mesh/forwarder.h"

#include <gtest/gtest.h>

#include "plant/load.h"
#include "tests/base/io/silent_io.h"

namespace fabric {
namespace {

struct PacketCounter final : test::SilentIo {
  void send_trunk(PortId, Lane, Datagrams datagrams) override {
    wire::for_each_datagram(datagrams, [&](wire::TrunkKind, Bytes body) {
      std::vector<wire::Run> runs(wire::most_runs(body.size()));
      wire::Run* end = runs.data();
      ASSERT_TRUE(wire::read_runs(body, 2, end));
      for (const wire::Run& run : std::span(runs.data(), end)) {
        EXPECT_EQ(run.first, packets);
        packets += run.count;
      }
    });
  }

  std::uint32_t packets = 0;
};

// With `impatient`, the neighbour keeps asking for the end of it.
void expect_one_paced_answer(bool impatient) {
  const Plant plant = parse_plant(R"(
    registry = [{ name = "r" }]
    router = [{ name = "hub" }]
    node = [{ name = "n" }]
    link = [{ a = "{r,n}", b = "hub", capacity = "8Gbit/s" }]
    source = [{ name = "cam", node = "n", video = { width = 640, height = 360 } }])");
  const ProcessId self = plant.process_ids.at("n");
  LocalTime now{1s};
  PacketCounter io;
  const Paths paths(plant);
  Trunks trunks(plant, self, io, now);
  Joins joins(plant, self, paths, trunks);
  Forwarder forwarder(plant, self, paths, trunks, joins, now);
  const std::vector<std::uint8_t> content(100'000);
  forwarder.keep(now, nullptr);
  for (std::uint32_t first = 0; first < 10'000; first += 100)
    forwarder.forward_live({.data = content.data(), .first = first, .packet_bytes = 1000, .count = 100});

  wire::TrunkMessage join;
  join.add_wants()->set_first(0);
  forwarder.on_message(now, 0, join);
  for (std::uint32_t ms = 0; ms < 12; ++ms, now += 1ms) {
    forwarder.serve(now);
    trunks.flush_backlog();
    EXPECT_LE(io.packets, 1000 * ms + 1500);
    if (!impatient || io.packets >= 9000) continue;
    wire::TrunkMessage repair;
    wire::Want& want = *repair.add_wants();
    want.set_first(9900);
    want.set_count(100);
    want.set_repair(true);
    forwarder.on_message(now, 0, repair);
  }
  EXPECT_EQ(io.packets, 10'000);
}

TEST(Forwarder, ALongAnswerGoesNoFasterThanItsLink) { expect_one_paced_answer(false); }

TEST(Forwarder, WhatIsWaitingItsTurnIsSentOnceHoweverOftenItIsAskedFor) { expect_one_paced_answer(true); }

}  // namespace
}  // namespace fabric
