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

// A source's node, whose router has just asked for 10,000 packets of the past.
struct Answer {
  explicit Answer(const std::string& picture)
      : plant(parse_plant(R"(
    registry = [{ name = "r" }]
    router = [{ name = "hub" }]
    node = [{ name = "n" }]
    link = [{ a = "{r,n}", b = "hub", capacity = "8Gbit/s" }]
    destination = [{ name = "mon", node = "n", audio = true, link_offset = "1s" }]
    source = [{ name = "cam", node = "n", video = )" +
                          picture + "}]")) {
    forwarder.keep(now, nullptr);
    for (std::uint32_t first = 0; first < 10'000; first += 100)
      forwarder.forward_live({.data = content.data(), .first = first, .packet_bytes = 1000, .count = 100});
    wire::TrunkMessage join;
    join.add_wants()->set_first(0);
    forwarder.on_message(now, 0, join);
  }

  const Plant plant;
  const ProcessId self = plant.process_ids.at("n");
  LocalTime now{1s};
  PacketCounter io;
  const Paths paths{plant};
  Trunks trunks{plant, self, io, now};
  Joins joins{plant, self, paths, trunks};
  Forwarder forwarder{plant, self, paths, trunks, joins, now};
  const std::vector<std::uint8_t> content = std::vector<std::uint8_t>(100'000);
};

TEST(Forwarder, ThreeFramesGoAtOnceAndTheRestFourTimesAsFastAsItPlays) {
  Answer rig("{ width = 320, height = 180, packets_per_frame = 200 }");
  for (std::uint32_t step = 0; step < 26; ++step, rig.now += 10ms) {
    rig.forwarder.serve(rig.now);
    rig.trunks.flush_backlog();
    EXPECT_EQ(rig.io.packets, std::min(600 + 400 * step, 10'000U));
  }
}

// All of it lies in the first frames. With `impatient`, the neighbour keeps asking for the end of it.
void expect_one_paced_answer(bool impatient) {
  Answer rig("{ width = 2560, height = 1440 }");
  auto& [plant, self, now, io, paths, trunks, joins, forwarder, content] = rig;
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
