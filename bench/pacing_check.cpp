// Listens to pictures sent as plain RTP, and holds the kernel's arrival stamps to ST 2110-21's bucket.
// It prints one line for all the ports.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <future>

#include "host/runtime/true_clock.h"
#include "host/runtime/udp_socket.h"

namespace fabric::bench {
namespace {

struct Bucket {
  std::uint64_t packets = 0, over = 0, unread = 0;
  double fullest = 0;
};

Bucket listen(std::uint16_t port, double packet_rate, Nanos duration) {
  const double most = std::max(16.0, std::floor(packet_rate / 21'600));
  runtime::UdpSocket socket({"127.0.0.1", port});
  socket.receive_batches();
  runtime::ReceiveBatch batch(runtime::kMaxReceiveBytes);
  Bucket bucket;
  double level = 0;
  Nanos last{0};
  for (const TrueTime until = runtime::true_now() + duration; runtime::true_now() < until;) {
    const auto arrivals = batch.receive(socket.descriptor());
    for (const runtime::Received& arrival : arrivals) {
      if (!arrival.stamp) continue;
      const std::chrono::duration<double> since = *arrival.stamp - std::exchange(last, *arrival.stamp);
      level = std::max(0.0, level - since.count() * 1.1 * packet_rate);
      for (std::size_t at = 0; at < arrival.bytes.size(); at += arrival.segment, ++bucket.packets)
        bucket.over += ++level > most ? 1 : 0;
      bucket.fullest = std::max(bucket.fullest, level);
    }
    if (arrivals.size() < runtime::ReceiveBatch::kCount) std::this_thread::sleep_for(500us);
  }
  bucket.unread = socket.overflows();
  return bucket;
}

}  // namespace
}  // namespace fabric::bench

int main(int argc, char** argv) try {
  using namespace fabric;
  std::vector<std::uint16_t> ports;
  double packet_rate = 0;
  std::int64_t measure_ms = 1000;
  CLI::App app("Checks that pictures on these loopback ports keep to a wide sender's Cmax");
  app.add_option("ports", ports)->required();
  app.add_option("--packet-rate", packet_rate, "Of each, in packets a second")->required();
  app.add_option("--measure-ms", measure_ms);
  CLI11_PARSE(app, argc, argv);

  std::vector<std::future<bench::Bucket>> listeners;
  listeners.reserve(ports.size());
  for (const std::uint16_t port : ports)
    listeners.push_back(std::async(std::launch::async, bench::listen, port, packet_rate, measure_ms * 1ms));
  bench::Bucket all;
  for (auto& listener : listeners) {
    const bench::Bucket one = listener.get();
    all = {all.packets + one.packets, all.over + one.over, all.unread + one.unread,
           std::max(all.fullest, one.fullest)};
  }
  fmt::print("{} of {} packets over the limit, bucket {:.0f} at most, {} batches unread\n", all.over,
             all.packets, all.fullest, all.unread);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
