#include <gmock/gmock.h>

#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

class TwoRouters : public Bench {
 protected:
  void inject(Station& station, const std::string& json) {
    station.run([&] { station.loop.faults().add(parse_faults(plant, json, true_now()).front()); });
  }

  Station a{plant, "a", options};
  Station b{plant, "b", options};
};

TEST_F(TwoRouters, ABatchArrivesAsItsDatagramsAndNeverBeforeTheLinksDelay) {
  const std::string batch = std::string(1000, 'x') + std::string(1000, 'y') + "z";
  const LocalTime before = a.loop.now();
  a.run([&] { a.loop.send_trunk(0, Lane::live, {bytes_of(batch), 1000}); });
  for (const std::string& datagram : {std::string(1000, 'x'), std::string(1000, 'y'), std::string("z")}) {
    const Event event = b.next();
    EXPECT_EQ(event.bytes, datagram);
    EXPECT_GE(event.time - before, 5ms);
  }
}

TEST_F(TwoRouters, ParallelLinksAreToldApart) {
  for (const Lane lane : {Lane::live, Lane::urgent}) {
    for (const PortId port : {0, 1}) {
      a.run([&] { a.loop.send_trunk(port, lane, {bytes_of("hello")}); });
      EXPECT_EQ(b.next().from, plant.processes[a.id].ports[port].peer_port);
    }
  }
}

TEST_F(TwoRouters, ClockStampsLieTheLinksDelayApart) {
  // The first messages may come before the kernel has begun to stamp.
  std::optional<Event> arrival;
  Event departure;
  LocalTime before;
  for (std::uint32_t token = 1; !arrival && token < 20; ++token) {
    before = a.loop.now();
    a.run([&] { a.loop.send_clock(1, bytes_of(std::string(44, static_cast<char>(token))), token); });
    departure = a.next();
    EXPECT_EQ(departure.bytes, std::to_string(token));
    arrival = b.recorder.next(1s);
  }
  const Event arrived = arrival.value_or(Event{});
  EXPECT_EQ(arrived.kind, Event::clock);
  EXPECT_GE(departure.time, before);
  EXPECT_GE(arrived.time - departure.time, 10ms);
  EXPECT_LE(arrived.time, b.loop.now());
}

TEST_F(TwoRouters, StrangersAreDroppedAndCounted) {
  UdpSocket stranger({"127.0.0.1", 0});
  for (const Traffic traffic : {Traffic::live, Traffic::urgent, Traffic::clock}) {
    stranger.send({"127.0.0.1", layout.udp_port(b.id, 0, traffic)}, {bytes_of("let me in")});
  }
  EXPECT_TRUE(b.reaches("datagrams_from_strangers", 3));
  EXPECT_FALSE(b.recorder.next(20ms));
}

TEST_F(TwoRouters, ACutLinkDeliversNothing) {
  inject(b, R"({"kind": "link_cut", "target": "a"})");
  a.run([&] { a.loop.send_trunk(0, Lane::urgent, {bytes_of("lost")}); });
  EXPECT_TRUE(b.reaches("datagrams_lost_by_injection", 1));
  EXPECT_FALSE(b.recorder.next(20ms));
}

TEST_F(TwoRouters, ASocketThatOverflowsSaysSo) {
  const std::string batch(60'000, 'x');
  b.run([&] {  // keeps b from reading
    a.run([&] {
      for (int i = 0; i < 20'000; ++i) a.loop.send_trunk(0, Lane::live, {bytes_of(batch), 1000});
    });
  });
  EXPECT_GT(b.counter("socket_overflows"), 0U);
}

TEST_F(TwoRouters, EdgeSocketsCarryPlainDatagrams) {
  const std::uint16_t port =
      layout.udp_port(plant.replicas[0], 0, Traffic::live);  // whose owner is not running
  EdgeSocket input = 0;
  b.run([&] { input = b.loop.open_edge("127.0.0.1", port); });
  a.run([&] { a.loop.send_edge(a.loop.open_edge("127.0.0.1", 0), {.port = port}, {bytes_of("onetwo"), 3}); });
  EXPECT_EQ(b.next().bytes, "one");
  const Event second = b.next();
  EXPECT_EQ(second.bytes, "two");
  EXPECT_EQ(second.from, input);
}

TEST_F(TwoRouters, AnEdgeThatIsLeftIsReadOnlyWhenAsked) {
  EdgeSocket left = 0;
  b.run([&] {
    left = b.loop.open_edge("127.0.0.1", layout.udp_port(plant.replicas[0], 0, Traffic::live));
    const EdgeSocket other =
        b.loop.open_edge("127.0.0.1", layout.udp_port(plant.replicas[0], 0, Traffic::urgent));
    b.loop.leave_edge(left, true);
    b.loop.send_edge(other, {.port = b.loop.edge_port(left)}, {bytes_of("first")});
    b.loop.send_edge(other, {.port = b.loop.edge_port(other)}, {bytes_of("second")});
  });
  EXPECT_EQ(b.next().bytes, "second");
  b.run([&] { b.loop.read_edge(left); });
  EXPECT_EQ(b.next().bytes, "first");
}

TEST(EdgeSockets, OneDeliveryReadsThemAll) {
  constexpr int kSockets = 300;
  Edges edges({}, {});
  for (int i = 0; i < kSockets; ++i) {
    const EdgeSocket socket = edges.listen({"127.0.0.1", 0});
    edges.send(socket, {.port = edges.port(socket)}, {bytes_of("packet")});
  }
  std::this_thread::sleep_for(100ms);  // in case the kernel has put off delivering them
  Recorder recorder;
  edges.deliver(Oscillator({}, true_now(), 0), recorder);
  int heard = 0;
  while (recorder.next(0ns)) ++heard;
  EXPECT_EQ(heard, kSockets);
}

TEST_F(TwoRouters, APortThatIsOnlyBeingTriedIsWaitedFor) {
  const ProcessId added = plant.replicas[0];
  std::optional<UdpSocket> probe(Address("127.0.0.1", layout.udp_port(added, 0, Traffic::clock)));
  const std::jthread vetting([&] {
    std::this_thread::sleep_for(100ms);
    probe.reset();
  });
  EXPECT_NO_THROW(Loop(plant, added, options));
}

TEST_F(TwoRouters, APortInUseIsNamed) {
  const std::string port = std::to_string(layout.udp_port(a.id, 0, Traffic::live));
  EXPECT_THAT(
      [&] { Loop(plant, a.id, options); },
      testing::ThrowsMessage<std::system_error>(testing::HasSubstr(port + ": Address already in use")));
}

TEST_F(TwoRouters, OffloadedWorkRunsInOrderOnAnotherThread) {
  std::vector<int> order;
  std::promise<void> finished;
  a.run([&] {
    const auto machine = std::this_thread::get_id();
    for (int i = 0; i < 3; ++i) {
      a.loop.offload(
          [&order, i, machine] { order.push_back(std::this_thread::get_id() == machine ? -1 : i); },
          [&finished, i, machine](LocalTime) {
            EXPECT_EQ(std::this_thread::get_id(), machine);
            if (i == 2) finished.set_value();
          });
    }
  });
  finished.get_future().wait();
  a.run([] {});
  EXPECT_EQ(order, (std::vector{0, 1, 2}));
}

std::vector<std::string> first_heard(const UdpSocket& receiver, std::size_t count) {
  ReceiveBatch batch(4096);
  std::vector<std::string> got;
  for (pollfd readable{receiver.descriptor(), POLLIN, 0};
       got.size() < count && ::poll(&readable, 1, 20'000) > 0;) {
    for (const Received& one : batch.receive(receiver.descriptor()))
      got.emplace_back(one.bytes.begin(), one.bytes.end());
  }
  return got;
}

TEST_F(Bench, PlainSendsGiveTheSameDatagramsAsOffload) {
  const Address to("127.0.0.1", options.base_port);
  UdpSocket receiver(to);
  UdpSocket sender({"127.0.0.1", 0});
  sender.send_without_offload();
  ASSERT_TRUE(sender.send(to, {bytes_of("aabbc"), 2}));
  EXPECT_EQ(first_heard(receiver, 3), (std::vector<std::string>{"aa", "bb", "c"}));
}

TEST(ManyBatches, OneThatTheKernelRefusesCostsNoOther) {
  UdpSocket receiver({"127.0.0.1", 0});
  Outlet sender({"127.0.0.1", 0}, {});
  std::vector<std::string> texts(100);
  std::vector<Outgoing> batches;
  std::vector<std::string> wanted;
  for (std::size_t i = 0; i < texts.size(); ++i) {
    const bool refused = i == 0 || i == 63 || i == 64 || i == 99;  // nothing can be sent to port 0
    texts[i] = std::to_string(100 + i) + "end";
    batches.push_back({{"127.0.0.1", refused ? std::uint16_t{0} : receiver.port()}, {bytes_of(texts[i]), 3}});
    if (!refused) wanted.insert(wanted.end(), {texts[i].substr(0, 3), "end"});
  }
  sender.send(batches);
  EXPECT_EQ(sender.counts().failed, 4);
  EXPECT_EQ(first_heard(receiver, wanted.size()), wanted);
}

TEST(ManyBatches, DatagramsOverTheMtuLeaveInFragmentsAndAreCounted) {
  std::jthread([] {  // only this thread changes its network
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network of its own needs root";
    ASSERT_EQ(std::system("ip link set lo up mtu 1280"), 0);
    UdpSocket receiver({"127.0.0.1", 0});
    Outlet sender({"127.0.0.1", 0}, {});
    const std::string packet(1400, 'x');
    const std::string two = packet + packet;
    const Outgoing batch{{"127.0.0.1", receiver.port()}, {bytes_of(two), packet.size()}};
    sender.send(std::vector{batch, batch});
    EXPECT_EQ(first_heard(receiver, 4), std::vector(4, packet));
    EXPECT_EQ(sender.counts().failed, 0);
    EXPECT_EQ(sender.counts().fragmented, 4);

    ASSERT_EQ(std::system("ip link set lo mtu 1500"), 0);
    sender.tend(true_now());
    sender.send(std::vector{batch});
    EXPECT_EQ(first_heard(receiver, 2), std::vector(2, packet));
    EXPECT_EQ(sender.counts().fragmented, 4);
  })
      .join();
}

}  // namespace
}  // namespace fabric::runtime
