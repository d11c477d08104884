// The most 1080p50 flows that this host lets so many threads pass on, with no look-up, lock or clock.
// Each keeps 65 ms, as a router must. They have the first CPUs, and the rest feed them and read what returns.
// They run flat out with little in flight, so this is a ceiling and not a rate that plays cleanly.
#include <fmt/core.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "host/runtime/huge_pages.h"
#include "host/runtime/pin.h"
#include "host/runtime/true_clock.h"
#include "host/runtime/udp_socket.h"

namespace fabric::bench {
namespace {

using runtime::kMaxReceiveBytes;
using runtime::UdpSocket;

constexpr double kFlowBytes = 1920 * 1080 * 2.5 * 50;  // a second
constexpr std::size_t kSegment = 1452;
constexpr std::size_t kBatch = kMaxBatchBytes / kSegment * kSegment;
constexpr std::size_t kKeptBytes = 160 << 20;
constexpr std::int64_t kInFlight = 40;  // batches

void run_on(std::span<const int> cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}

class Way {
 public:
  Way(int own, std::span<const int> others)
      : threads_{std::jthread([=, this](const std::stop_token& stop) {
                   run_on({&own, 1}), pass_on(stop);
                 }),
                 std::jthread([=, this](const std::stop_token& stop) { run_on(others), feed(stop); }),
                 std::jthread([=, this](const std::stop_token& stop) { run_on(others), read(stop); })} {}

  std::int64_t batches() const { return returned_; }

 private:
  static UdpSocket open() {
    UdpSocket socket({"127.0.0.1", 0});
    socket.receive_batches();
    return socket;
  }

  void pass_on(const std::stop_token& stop) {
    const runtime::Address to = sink_.address();
    for (std::size_t at = 0; !stop.stop_requested();) {
      const auto received = router_.receive({&kept_[at], kMaxReceiveBytes});
      if (!received) continue;
      router_.send(to, {received->bytes, kSegment});
      at = (at + kMaxReceiveBytes) % kKeptBytes;
    }
  }

  void feed(const std::stop_token& stop) {
    const runtime::Address to = router_.address();
    const std::vector<std::uint8_t> batch(kBatch, 1);
    for (std::int64_t sent = 0; !stop.stop_requested();)
      sent - returned_ < kInFlight ? void(sent += source_.send(to, {batch, kSegment}) ? 1 : 0)
                                   : std::this_thread::yield();
  }

  void read(const std::stop_token& stop) {
    std::vector<std::uint8_t> room(kMaxReceiveBytes);
    while (!stop.stop_requested()) sink_.receive(room) ? void(++returned_) : std::this_thread::yield();
  }

  UdpSocket source_ = open(), router_ = open(), sink_ = open();
  Table<std::uint8_t> kept_ = Table<std::uint8_t>(kKeptBytes);
  std::atomic<std::int64_t> returned_ = 0;
  std::array<std::jthread, 3> threads_;
};

}  // namespace
}  // namespace fabric::bench

int main(int argc, char** argv) try {
  using namespace fabric;
  const std::vector<int> cpus = runtime::allowed_cpus();
  std::size_t threads = 1;
  CLI::App app("Prints how many 1080p50 flows a bare loop passes on");
  app.add_option("threads", threads)->check(CLI::Range(std::size_t{1}, cpus.size() - 1));
  CLI11_PARSE(app, argc, argv);

  const runtime::HugePages memory;
  std::deque<bench::Way> ways;
  for (std::size_t i = 0; i < threads; ++i) ways.emplace_back(cpus[i], std::span(cpus).subspan(threads));
  const auto bytes_after_a_second = [&] {
    std::this_thread::sleep_for(1s);
    double bytes = 0;
    for (const bench::Way& way : ways) bytes += static_cast<double>(way.batches() * bench::kBatch);
    return bytes;
  };
  const double before = bytes_after_a_second();
  fmt::print("{:.0f}\n", (bytes_after_a_second() - before) / bench::kFlowBytes);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
