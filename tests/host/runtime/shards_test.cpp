#include "base/wire/trunk.h"
#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

constexpr std::uint32_t kStreams = 70;  // so that some share a socket
constexpr std::uint32_t kFewestShards = 5;
constexpr std::uint16_t kPacketBytes = 200;
constexpr std::size_t kDatagramBytes = wire::kKindBytes + wire::kRunLabelBytes + kPacketBytes;
constexpr std::uint32_t kBatch = 4;

std::uint8_t content_of(wire::StreamId stream, std::uint32_t packet) { return stream * 31 + packet; }

std::vector<std::uint8_t> numbered_batch(wire::StreamId stream, std::uint32_t first, bool big) {
  std::vector<std::uint8_t> batch;
  for (std::uint32_t packet = first; packet < first + kBatch; ++packet) {
    batch.resize(batch.size() + kDatagramBytes, content_of(stream, packet));
    std::uint8_t* const datagram = &batch[batch.size() - kDatagramBytes];
    *datagram = static_cast<std::uint8_t>(wire::TrunkKind::live);
    wire::write_label(
        datagram + 1,
        {.stream = stream, .first = packet, .packet_bytes = kPacketBytes, .big = big, .count = 1});
  }
  return batch;
}

// Labels are checked in the machine's turn, and contents in a job.
class Sorter final : public Machine {
 public:
  explicit Sorter(Loop& loop) : loop_(loop) {}

  void on_trunk(LocalTime, PortId, Datagrams datagrams, const BufferHold&) override {
    if (datagrams.segment != kDatagramBytes) return;  // it is only load
    wire::for_each_datagram(datagrams, [&](wire::TrunkKind, Bytes body) {
      std::array<wire::Run, wire::most_runs(kDatagramBytes)> runs;
      wire::Run* end = runs.data();
      ASSERT_TRUE(wire::read_runs(body, kStreams, end));
      const wire::Run run = runs.front();
      EXPECT_EQ(run.first, next_[run.stream]++);
      loop_.hand_off([this, run] {
        EXPECT_EQ(std::ranges::count(run.bytes(), content_of(run.stream, run.first)), kPacketBytes);
        ++checked;
      });
    });
  }
  void on_edge(LocalTime, EdgeSocket, Bytes packet, EdgePeer) override {
    EXPECT_EQ(wire::get32(packet.data()), plain++);
  }
  void on_clock(LocalTime, PortId, Bytes, LocalTime) override {}
  void on_clock_sent(PortId, std::uint32_t, LocalTime) override {}
  LocalTime poll(LocalTime now) override { return now + rest.load(); }

  std::atomic<std::uint32_t> checked = 0;
  std::atomic<std::uint32_t> plain = 0;
  std::atomic<Nanos> rest{1ms};

 private:
  Loop& loop_;
  std::array<std::uint32_t, kStreams> next_{};
};

class BigStreams : public Bench {
 protected:
  ~BigStreams() override {
    b.stop();
    thread.join();
  }

  // Every stream's next batches, from any thread. Returns once they have all been checked.
  void send_round(std::uint32_t batches, bool big, Lane lane = Lane::live) {
    a.run([&] {
      a.loop.spread(kStreams, [&](std::size_t stream) {
        for (std::uint32_t i = 0; i < batches; ++i)
          a.loop.send_big(0, lane, stream, {numbered_batch(stream, sent + i * kBatch, big), kDatagramBytes});
      });
    });
    sent += batches * kBatch;
    const TrueTime deadline = true_now() + Station::kPatience;
    while (sorter.checked < sent * kStreams && true_now() < deadline) std::this_thread::sleep_for(200us);
    ASSERT_EQ(sorter.checked, sent * kStreams);
  }

  std::uint64_t turns_by_shards() { return counter("turns_by_shards"); }
  std::uint64_t counter(std::string_view wanted) {
    std::promise<std::uint64_t> turns;
    b.post([&](LocalTime) {
      std::uint64_t found = 0;
      b.count([&](std::string_view name, std::uint64_t count) { found += name == wanted ? count : 0; });
      turns.set_value(found);  // last, since it lets the caller return
    });
    return turns.get_future().get();
  }

  Station a{plant, "a", options};
  Loop b{plant, plant.process_ids.at("b"), options};
  Sorter sorter{b};
  std::thread thread{[this] { b.run(sorter); }};
  std::uint32_t sent = 0;
};

TEST_F(BigStreams, ArriveWholeInOrderAndAfterTheLinksDelay) {
  send_round(1, true);
  for (int round = 0; round < 20; ++round) {
    const TrueTime before = true_now();
    ASSERT_NO_FATAL_FAILURE(send_round(8, true));
    EXPECT_GE(true_now() - before, 5ms);
  }
  EXPECT_GE(turns_by_shards(), 20 * kFewestShards);
}

TEST_F(BigStreams, OfBackfillWakeTheMachine) {
  send_round(1, true);
  sorter.rest = 1h;
  const TrueTime deadline = true_now() + Station::kPatience;
  for (int round = 0; round < 30; ++round) ASSERT_NO_FATAL_FAILURE(send_round(1, true, Lane::urgent));
  EXPECT_LT(true_now(), deadline);  // it wakes by itself only once a second
}

TEST_F(BigStreams, BringHelpersOnlyByTheirLoad) {
  if (allowed_cpus().size() < 2) GTEST_SKIP() << "one CPU gets no helper";
  for (int round = 0; round < 10; ++round) ASSERT_NO_FATAL_FAILURE(send_round(1, true));
  EXPECT_EQ(counter("helpers_called"), 0);
  for (const TrueTime deadline = true_now() + Station::kPatience; counter("helpers_called") == 0;) {
    ASSERT_LT(true_now(), deadline);
    std::promise<void> queued;
    b.post([&](LocalTime) {  // so that all of it waits at once
      a.run([&] {
        std::vector<std::uint8_t> batch = numbered_batch(kStreams, 0, true);
        batch.resize(kMaxBatchBytes);
        for (std::uint32_t at = 0; at < 200; ++at) {
          wire::write_label(&batch[1], {.stream = kStreams + at, .big = true, .count = 1});
          a.loop.send_big(0, Lane::live, at, {batch});
        }
      });
      queued.set_value();
    });
    queued.get_future().get();
  }
  ASSERT_NO_FATAL_FAILURE(send_round(8, true));
}

TEST_F(BigStreams, AloneComeByShards) {
  for (int round = 0; round < 3; ++round) ASSERT_NO_FATAL_FAILURE(send_round(1, false));
  EXPECT_EQ(turns_by_shards(), 0);
  for (int round = 0; round < 2; ++round) ASSERT_NO_FATAL_FAILURE(send_round(1, true));
  const std::uint64_t turns = turns_by_shards();
  EXPECT_GT(turns, 0);
  ASSERT_NO_FATAL_FAILURE(send_round(1, false));
  EXPECT_EQ(turns_by_shards(), turns);
}

TEST_F(BigStreams, OfPlainRtpAreReadInOrderByThreadsAndGiveUpTheirPortsAtOnce) {
  UdpSocket sender({"127.0.0.1", 0});
  sorter.rest = 1s;
  std::optional<EdgeSocket> socket;
  const std::uint16_t port = UdpSocket({"127.0.0.1", 0}).port();
  for (std::uint32_t number = 0; number < 1000;) {
    std::promise<void> opened;
    b.post([&](LocalTime) {
      if (socket) b.close_edge(*socket);
      b.expect_big_edge(socket.emplace(b.listen_edge({"127.0.0.1", port})));
      opened.set_value();
    });
    opened.get_future().get();
    for (const std::uint32_t end = number + 100; number < end; ++number) {
      std::array<std::uint8_t, 4> packet{};
      wire::put32(packet.data(), number);
      sender.send({"127.0.0.1", port}, {packet});
    }
    const TrueTime deadline = true_now() + Station::kPatience;
    while (sorter.plain < number && true_now() < deadline) std::this_thread::sleep_for(200us);
    ASSERT_EQ(sorter.plain, number);
  }
  EXPECT_GE(turns_by_shards(), 30);
}

TEST_F(Bench, AMetronomeSendsFromItsSocketsPortAndNeverEarlyNorWhileLocked) {
  if (allowed_cpus().size() < 2) GTEST_SKIP() << "one CPU gets no thread for pacing";
  Station a{plant, "a", options};
  UdpSocket receiver({"127.0.0.1", 0});
  const EdgeAddress to{"127.0.0.1", receiver.port()};
  std::unique_ptr<Metronome> metronome;
  std::uint16_t port = 0;
  PlantTime due = PlantTime::max();
  int steps = 0;
  std::promise<PlantTime> sent_at;
  const auto step = [&](PlantTime now) {
    ++steps;
    if (now < due) return due;
    const std::string packet = "tick";
    const EdgeBatch batch{&to, {bytes_of(packet), packet.size()}};
    metronome->send({&batch, 1});
    sent_at.set_value(PlantTime{true_now().time_since_epoch()});
    return due = PlantTime::max();
  };
  PlantTime began;
  a.run([&] {
    const EdgeSocket socket = a.loop.open_edge("127.0.0.1", 0);
    port = a.loop.edge_port(socket);
    metronome = a.loop.open_metronome(socket, 100'000, step);
    const std::lock_guard held(*metronome);
    began = PlantTime{a.loop.now().time_since_epoch()};
    metronome->set_time(LocalTime{began.time_since_epoch()}, began + 1h);
    due = began + 1h + 20ms;
    const int before = steps;
    std::this_thread::sleep_for(5ms);
    EXPECT_EQ(steps, before);
  });
  EXPECT_GE(sent_at.get_future().get(), began + 20ms);
  std::array<std::uint8_t, 16> room{};
  EXPECT_EQ(ntohs(receiver.receive(room).value_or(Received{}).from.raw().sin_port), port);
  a.run([&] { metronome.reset(); });
}

}  // namespace
}  // namespace fabric::runtime
