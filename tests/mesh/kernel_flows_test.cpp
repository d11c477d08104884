// A router's forwarder over the kernel's table.
#include <gmock/gmock.h>

#include "base/wire/by_kernel.h"
#include "lab/sim/kernel.h"
#include "mesh/forwarder.h"
#include "plant/load.h"
#include "tests/base/io/silent_io.h"

namespace fabric {
namespace {

class KernelTable : public testing::Test, public test::SilentIo {
 protected:
  static constexpr PortId kIn = 0, kOut = 1, kOtherOut = 2, kNarrowOut = 3;
  static constexpr std::size_t kSegment = 1100;

  KernelTable() {
    trunks.kinship().vouch_for(kIn);
    join(kOut);
    wake();
  }

  KernelOffer renew_kernel_forwarding(Nanos lease) override {
    return kernel.renew(date + lease, ways_in, ~0ULL);
  }

  void join(PortId port) {
    wire::TrunkMessage message;
    message.add_wants();
    forwarder.on_message(now, port, message);
  }

  std::span<const KernelFlows::News> wake() {
    const auto news = forwarder.kernel().collect(now);
    forwarder.kernel().steer();
    return news;
  }

  // Each datagram has two runs of that stream, of one packet and of two, and then zeros.
  std::vector<std::uint8_t> batch_of(std::initializer_list<StreamId> streams) {
    std::vector<std::uint8_t> bytes(streams.size() * kSegment);
    std::uint8_t* datagram = bytes.data();
    for (const StreamId stream : streams) {
      *datagram = static_cast<std::uint8_t>(wire::TrunkKind::live);
      std::uint8_t* label = std::exchange(datagram, datagram + kSegment) + wire::kKindBytes;
      for (const std::uint8_t count : {1, 2}) {
        wire::Run run{.stream = stream, .first = next, .packet_bytes = 300, .big = true, .count = count};
        if (count == 2) run.tag = 7;
        run.stamp.front() = run.stamp.back() = next = run.end();
        wire::write_label(label, run);
        label += run.label_bytes() + run.size();
      }
    }
    return bytes;
  }

  lab::SimulatedKernel::Verdict arrive(std::initializer_list<StreamId> streams = {0, 0}, PortId port = kIn) {
    const std::vector<std::uint8_t> bytes = batch_of(streams);
    return kernel.pass(date, port, {bytes, kSegment});
  }

  const Plant plant = parse_plant(R"(
    defaults.link.capacity = "100Gbit/s"
    registry = [{ name = "r" }]
    router = [{ name = "hub" }]
    node = [{ name = "{in,out1,out2,out3}" }]
    link = [{ a = "{in,out1,out2}", b = "hub", mtu = 9000 }, { a = "{out3,r}", b = "hub" }]
    source = [{ name = "cam", node = "in", video = { width = 1920, height = 1080 } }]
    destination = [{ name = "mon", node = "out1", audio = true, link_offset = "40ms" }])");
  const ProcessId self = plant.process_ids.at("hub");
  LocalTime now{1s};
  TrueTime date{1s};
  PortMask ways_in = ~0ULL;
  std::uint32_t next = 0;
  lab::SimulatedKernel kernel;
  const Paths paths{plant};
  Trunks trunks{plant, self, *this, now};
  Joins joins{plant, self, paths, trunks};
  Forwarder forwarder{plant, self, paths, trunks, joins, now};
};

TEST_F(KernelTable, TheRouterLearnsWhatHasPassedAndItsNewestStampOnce) {
  EXPECT_THAT(arrive(), testing::FieldsAre(port_bit(kOut), false));
  const std::span<const KernelFlows::News> news = wake();
  ASSERT_EQ(news.size(), 1);
  EXPECT_EQ(news[0].bytes, 2 * kSegment);
  EXPECT_EQ(news[0].newest.value_or(wire::Run{}).stamp, (wire::RunStamp{6, 0, 0, 0, 0, 0, 0, 0, 0, 0, 6}));
  EXPECT_EQ(forwarder.kernel().packets_unseen(), 6);
  EXPECT_EQ(forwarder.resume(now, 0), 6);
  EXPECT_TRUE(wake().empty());
}

TEST_F(KernelTable, LeavesToTheRouterWhatIsMixedOrComesByAnotherPortOrAnImpairedOne) {
  EXPECT_EQ(arrive({0, 1, 0}).ports, 0);
  EXPECT_EQ(arrive({wire::kTableRows}).ports, 0);
  EXPECT_EQ(arrive({0}, kOtherOut).ports, 0);
  ways_in = ~port_bit(kIn);
  wake();
  EXPECT_EQ(arrive().ports, 0);
  EXPECT_TRUE(wake().empty());
}

TEST_F(KernelTable, LapsesUnlessTheRouterWakes) {
  date += 150ms;
  EXPECT_NE(arrive().ports, 0);
  date += 20ms;
  EXPECT_EQ(arrive().ports, 0);
  wake();
  EXPECT_NE(arrive().ports, 0);
}

TEST_F(KernelTable, FollowsAJoinOrALeaveBeforeTheNextWakeUp) {
  join(kOtherOut);
  EXPECT_EQ(arrive().ports, port_bit(kOut) | port_bit(kOtherOut));
  forwarder.drop_subscriptions(kOut);
  EXPECT_EQ(arrive().ports, port_bit(kOtherOut));
  forwarder.drop_subscriptions(kOtherOut);
  EXPECT_EQ(arrive().ports, 0);
  join(kOut);
  wake();
  EXPECT_EQ(forwarder.kernel().passed_to(now, 0, 1s), std::nullopt);
}

TEST_F(KernelTable, TheRouterSendsItsCopyWhereTheKernelCannotOrDidNot) {
  join(kNarrowOut);
  EXPECT_THAT(arrive(), testing::FieldsAre(port_bit(kOut), true));
  join(kOtherOut);  // while that copy waits in the socket
  arrive();
  EXPECT_EQ(forwarder.kernel().has_sent({.first = 4, .count = 2}), port_bit(kOut));
  EXPECT_EQ(forwarder.kernel().has_sent({.first = 6, .count = 1}), port_bit(kOut) | port_bit(kOtherOut));
  wake();
  EXPECT_EQ(forwarder.kernel().packets_unseen(), 0);
}

TEST_F(KernelTable, NoStampThatAKernelHasForwardedConfirmsAnything) {
  std::vector<std::uint8_t> bytes = batch_of({0, 1});
  wire::mark_by_kernel(bytes, kSegment, false);
  std::vector<wire::Run> runs(wire::most_runs(bytes.size()));
  wire::Run* end = runs.data();
  wire::for_each_datagram({bytes, kSegment}, [&](wire::TrunkKind kind, Bytes body) {
    EXPECT_EQ(kind, wire::TrunkKind::live);
    EXPECT_TRUE(wire::read_runs(body, 2, end));
  });
  EXPECT_EQ(std::ranges::count_if(runs.data(), end, wire::is_withheld, &wire::Run::stamp), 4);
}

}  // namespace
}  // namespace fabric
