#include "base/wire/trunk.h"
#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

// Datagrams of one stream, each with its number.
class NumberedSender {
 public:
  static constexpr std::size_t kBytes = 1400;
  static constexpr std::uint32_t kFullBatch = 46;

  NumberedSender(const Address& from, const Address& to, bool big = false)
      : socket_(from), to_(to), big_(big) {}

  void send(std::uint32_t datagrams) {
    std::vector<std::uint8_t> batch(datagrams * kBytes, static_cast<std::uint8_t>(wire::TrunkKind::live));
    for (std::size_t at = wire::kKindBytes; at < batch.size(); at += kBytes)
      wire::write_label(&batch[at], {.stream = 3, .first = sent++, .big = big_, .count = 1});
    ASSERT_TRUE(socket_.send(to_, {batch, kBytes}));
  }

  void send_for_a_pause() {  // 45 ms of 2 Gbit/s
    for (std::size_t bytes = 0; bytes < 11'250'000; bytes += kFullBatch * kBytes) send(kFullBatch);
  }

  std::uint32_t sent = 0;

 private:
  UdpSocket socket_;
  Address to_;
  bool big_;
};

// Counts them for as long as none is missing or out of turn.
struct OrderCheck final : Machine {
  void note(Datagrams batch) {
    wire::for_each_datagram(
        batch, [&](wire::TrunkKind, Bytes body) { in_order += wire::get32(&body[4]) == in_order ? 1 : 0; });
  }
  std::size_t empty(Inlet& inlet) {  // returns in how many receives
    std::vector<std::uint8_t> room(kMaxReceiveBytes);
    std::size_t receives = 0;
    for (; const auto batch = inlet.receive(room); ++receives) note({batch->bytes, batch->segment});
    return receives;
  }

  void on_trunk(LocalTime, PortId, Datagrams batch, const BufferHold&) override { note(batch); }
  void on_clock(LocalTime, PortId, Bytes, LocalTime) override {}
  void on_clock_sent(PortId, std::uint32_t, LocalTime) override {}
  LocalTime poll(LocalTime now) override { return now + 100us; }

  std::atomic<std::uint32_t> in_order = 0;
};

class DeepPort : public testing::Test {
 protected:
  DeepPort() {
    port.socket().receive_batches();
    std::array<std::uint8_t, 1> probe{};  // the kernel takes a moment to start stamping
    while (!inlet.receive(probe).value_or(Received{}).stamp) port.send(port.socket().address(), {probe});
    deepen(port, inlet);
  }

  const Address any{"127.0.0.1", 0};
  Outlet port{any, {.receives_before_twins = true}};
  Inlet inlet{port.socket()};
  OrderCheck check;
};

TEST_F(DeepPort, HoldsOneBigStreamThroughAPause) {
  std::vector<ShardSockets> shards = open_shards(port, false);
  shards.at(3).inlet.set_twins_idle(false);
  use_shards_twins(port);
  NumberedSender sender(any, port.socket().address(), true);
  sender.send_for_a_pause();
  EXPECT_EQ(check.empty(inlet), 0);
  check.empty(shards.at(3).inlet);
  EXPECT_EQ(check.in_order, sender.sent);
}

TEST_F(DeepPort, KeepsTheOrderOfWhatComesWhileItIsRead) {
  constexpr std::uint32_t kCount = 30'000;
  NumberedSender sender(any, port.socket().address());
  std::atomic<bool> done = false;
  const std::jthread sending([&] {
    while (sender.sent < kCount) {
      sender.send(1);
      const TrueTime deadline = true_now() + Station::kPatience;
      while (sender.sent > check.in_order + 500 && true_now() < deadline) std::this_thread::yield();
      if (true_now() >= deadline) break;
    }
    done = true;
  });
  while (!done) check.empty(inlet);
  check.empty(inlet);
  EXPECT_EQ(check.in_order, kCount);
}

TEST_F(DeepPort, JoinsLoneDatagramsOfOneSenderOnly) {
  NumberedSender sender(any, port.socket().address());
  NumberedSender other(any, port.socket().address());
  for (int i = 0; i < 1000; ++i) sender.send(1);
  EXPECT_LT(check.empty(inlet), 1000);
  EXPECT_EQ(check.in_order, 1000);
  for (int i = 0; i < 100; ++i) (i % 2 == 0 ? sender : other).send(1);
  EXPECT_EQ(check.empty(inlet), 100);
}

TEST_F(Bench, ABusyProcessLosesNothingInAPause) {
  const auto live_port = [&](const char* name) {
    return Address("127.0.0.1", layout.udp_port(plant.process_ids.at(name), layout.set_of(0), Traffic::live));
  };
  NumberedSender sender(live_port("a"), live_port("b"));
  Loop loop(plant, plant.process_ids.at("b"), options);
  OrderCheck check;
  const std::jthread running([&] { loop.run(check); });
  const auto sockets = [&] {
    std::promise<std::uint64_t> found;
    loop.post([&](LocalTime) {
      loop.count([&](std::string_view name, std::uint64_t count) {
        if (name == "sockets_receiving") found.set_value(count);
      });
    });
    return found.get_future().get();
  };
  const TrueTime deadline = true_now() + Station::kPatience;
  const auto await_all = [&] {
    while (check.in_order < sender.sent && true_now() < deadline) std::this_thread::sleep_for(100us);
  };
  for (const std::uint64_t at_first = sockets(); sockets() == at_first && true_now() < deadline;) {
    for (int i = 0; i < 4; ++i) sender.send(NumberedSender::kFullBatch);
  }
  await_all();
  std::promise<void> resumed;
  loop.post([&](LocalTime) {
    sender.send_for_a_pause();
    resumed.set_value();
  });
  resumed.get_future().get();
  await_all();
  EXPECT_EQ(check.in_order, sender.sent);
  loop.stop();
}

}  // namespace
}  // namespace fabric::runtime
