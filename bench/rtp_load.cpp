// Sends L16 audio to each input of a relay, and checks every byte that comes out.
// It prints a line as the measured time starts, another as it ends, and then JSON.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstring>
#include <future>
#include <numeric>
#include <thread>

#include "base/wire/rtp.h"
#include "bench/relay_ports.h"
#include "host/runtime/priority.h"
#include "host/runtime/true_clock.h"
#include "host/runtime/udp_socket.h"

namespace fabric::bench {
namespace {

using runtime::true_now;

constexpr Nanos kDelayStep = 50us;
constexpr Nanos kLongestDelay = 10s;

// Receivers read late and go by the kernel's stamps, so that no relay pays for waking them.
constexpr Nanos kReadPeriod = 25ms;

struct Load {
  std::size_t inputs = 1, outputs = 1, channels = 1, threads = 1;
  std::int64_t packet_ms = 1;
  bool offload = false;
  TrueTime from, until;

  std::int64_t samples() const { return packet_ms * kSampleRate / 1000; }
  std::size_t payload_bytes() const { return 2 * channels * samples(); }

  // Packets are numbered from the epoch, and each is due when its last sample has passed.
  std::int64_t packets_due(TrueTime time) const { return time.time_since_epoch() / (packet_ms * 1ms); }
  TrueTime due(std::int64_t packet) const { return TrueTime{(packet + 1) * packet_ms * 1ms}; }
};

struct Tally {
  std::uint64_t good = 0;
  std::uint64_t silent = 0;
  std::uint64_t wrong = 0;  // other bytes, repeated or out of order
  std::uint64_t unread = 0;
  std::vector<std::uint64_t> delays = std::vector<std::uint64_t>(kLongestDelay / kDelayStep + 1);

  void add(const Tally& other) {
    good += other.good;
    silent += other.silent;
    wrong += other.wrong;
    unread += other.unread;
    std::ranges::transform(delays, other.delays, delays.begin(), std::plus());
  }

  double delay_ms(double share) const {
    std::vector<std::uint64_t> sums(delays.size());
    std::partial_sum(delays.begin(), delays.end(), sums.begin());
    const auto rank = static_cast<std::uint64_t>(share * static_cast<double>(good));
    const Nanos delay = kDelayStep * (std::ranges::lower_bound(sums, rank) - sums.begin() + 1);
    return std::chrono::duration<double, std::milli>(delay).count();
  }
};

void fill(std::size_t input, std::int64_t packet, MutableBytes payload) {
  std::uint64_t word = (packet << 16 | input) * 0x9E3779B97F4A7C15;
  for (std::size_t at = 0; at < payload.size(); at += sizeof word, ++word)
    std::memcpy(&payload[at], &word, sizeof word);
}

// A thread that falls behind sends all that a stream owes in one call.
void send(const Load& load, std::size_t thread) {
  runtime::UdpSocket socket({"127.0.0.1", 0});
  const std::size_t size = wire::kRtpHeaderBytes + load.payload_bytes();
  std::vector<std::uint8_t> batch(kMaxBatchBytes);
  std::vector<std::int64_t> next(load.inputs, load.packets_due(true_now()));
  while (true_now() < load.until) {
    for (std::size_t input = thread; input < load.inputs; input += load.threads) {
      const std::int64_t due = std::min(load.packets_due(true_now()), next[input] + 48);
      std::size_t used = 0;
      for (std::int64_t& packet = next[input]; packet < due; ++packet, used += size) {
        wire::write_rtp_header(&batch[used],
                               {.payload_type = 97,
                                .sequence = static_cast<std::uint16_t>(packet),
                                .timestamp = static_cast<std::uint32_t>(packet * load.samples()),
                                .ssrc = static_cast<std::uint32_t>(input + 1)});
        fill(input, packet, {&batch[used + wire::kRtpHeaderBytes], load.payload_bytes()});
      }
      if (used > 0) socket.send(input_address(input), {{batch.data(), used}, size});
    }
    std::this_thread::sleep_for(load.due(load.packets_due(true_now())) - true_now());
  }
}

// What the fabric sends in place of media that came too late.
bool is_silent(Bytes bytes) {
  const std::optional<wire::RtpPacket> packet = wire::parse_rtp(bytes);
  return packet && std::ranges::all_of(packet->payload, std::logical_not());
}

class Receiver {
 public:
  Receiver(const Load& load, std::size_t thread) : load_(load), expected_(load.payload_bytes()) {
    for (std::size_t output = thread; output < load.outputs; output += load.threads) {
      streams_.push_back({runtime::UdpSocket(output_address(output)), output % load.inputs});
      if (load.offload) streams_.back().socket.receive_batches();
    }
  }

  Tally run() {
    for (bool last = false; !last;) {
      const TrueTime began = true_now();
      last = began >= load_.until;
      for (Stream& stream : streams_) drain(stream);
      std::this_thread::sleep_for(began + kReadPeriod - true_now());
    }
    for (const Stream& stream : streams_) tally_.unread += stream.socket.overflows();
    return tally_;
  }

 private:
  struct Stream {
    runtime::UdpSocket socket;
    std::size_t input = 0;
    std::int64_t last = 0;
  };

  void drain(Stream& stream) {
    const Nanos to_true = runtime::realtime_to_true();
    std::span<const runtime::Received> packets;
    do {
      packets = batch_.receive(stream.socket.descriptor());
      for (const runtime::Received& packet : packets) {
        const TrueTime came{packet.stamp.value_or(0ns) + to_true};
        if (came < load_.from || came >= load_.until) continue;
        for (std::size_t at = 0; at < packet.bytes.size(); at += packet.segment) {
          const Bytes one = packet.bytes.subspan(at, std::min(packet.segment, packet.bytes.size() - at));
          ++(check(stream, one, came) ? tally_.good : is_silent(one) ? tally_.silent : tally_.wrong);
        }
      }
    } while (packets.size() == runtime::ReceiveBatch::kCount);
  }

  bool check(Stream& stream, Bytes bytes, TrueTime came) {
    const std::optional<wire::RtpPacket> packet = wire::parse_rtp(bytes);
    if (!packet) return false;
    const std::int64_t number =
        unwrap(packet->header.timestamp, RtpTicks{load_.packets_due(came) * load_.samples()}).value /
        load_.samples();
    fill(stream.input, number, expected_);
    if (number <= stream.last || !std::ranges::equal(packet->payload, expected_)) return false;
    stream.last = number;
    ++tally_.delays[std::clamp(came - load_.due(number), 0ns, kLongestDelay) / kDelayStep];
    return true;
  }

  const Load& load_;
  std::vector<Stream> streams_;
  runtime::ReceiveBatch batch_{runtime::kMaxReceiveBytes};
  std::vector<std::uint8_t> expected_;
  Tally tally_;
};

void run(const Load& load) {
  runtime::run_in_real_time(runtime::Urgency::media);
  std::vector<std::jthread> senders;
  std::vector<std::future<Tally>> receivers;
  for (std::size_t thread = 0; thread < load.threads; ++thread) {
    if (thread < load.inputs) senders.emplace_back(send, load, thread);
    receivers.push_back(
        std::async(std::launch::async, [&load, thread] { return Receiver(load, thread).run(); }));
  }
  for (const TrueTime edge : {load.from, load.until}) {
    std::this_thread::sleep_for(edge - true_now());
    std::puts("mark");
    std::fflush(stdout);
  }
  Tally all;
  for (std::future<Tally>& receiver : receivers) all.add(receiver.get());
  fmt::print(R"({{"good": {}, "silent": {}, "wrong": {}, "unread": {}, "p50_ms": {}, "p99_ms": {}}})",
             all.good, all.silent, all.wrong, all.unread, all.delay_ms(0.5), all.delay_ms(0.99));
}

}  // namespace
}  // namespace fabric::bench

int main(int argc, char** argv) try {
  using namespace fabric;
  bench::Load load;
  std::int64_t measure_ms = 1000;
  CLI::App app("Sends RTP to a relay, and checks what it sends back");
  app.add_option("--inputs", load.inputs);
  app.add_option("--outputs", load.outputs);
  app.add_option("--channels", load.channels);
  app.add_option("--packet-ms", load.packet_ms);
  app.add_option("--threads", load.threads);
  app.add_option("--measure-ms", measure_ms);
  app.add_option("--offload", load.offload, "Receive batches whole (GRO)");
  CLI11_PARSE(app, argc, argv);
  load.from = runtime::true_now() + 1500ms;
  load.until = load.from + measure_ms * 1ms;
  bench::run(load);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
