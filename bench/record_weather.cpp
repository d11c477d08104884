// Records when this machine's CPUs stall, and how long probes from other machines take.
// bench/weather_trace.py makes a trace of several machines' records, for drills to replay. See
// docs/drills.md.
#include <fmt/format.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <future>

#include "host/runtime/pin.h"
#include "host/runtime/priority.h"
#include "host/runtime/udp_socket.h"

namespace fabric {
namespace {

using Date = std::chrono::system_clock;  // the only clock that machines share

constexpr Nanos kWatchEvery = 1ms;  // so a stall is measured short by up to this
constexpr Nanos kShortestStall = 500us;
constexpr Nanos kProbeEvery = 2ms;
constexpr Nanos kLongestTrip = 2s;

struct Options {
  std::string address;
  std::vector<std::string> peers;
  std::uint16_t port = 10'991;
  std::int64_t begin_s = 0;
  std::int64_t seconds = 60;

  Date::time_point begin() const { return Date::time_point{1s * begin_s}; }
  Date::time_point end() const { return begin() + 1s * seconds; }
  std::int64_t microseconds(Date::time_point time) const { return (time - begin()) / 1us; }
};

std::string watch_cpu(const Options& options, int cpu) {
  runtime::keep_on(cpu);
  std::string lines = fmt::format("cpu {}\n", cpu);
  for (auto due = options.begin(); due < options.end();) {
    std::this_thread::sleep_until(due);
    const auto woke = Date::now();
    if (woke - due >= kShortestStall)
      lines += fmt::format("stall {} {} {}\n", cpu, options.microseconds(due), options.microseconds(woke));
    due = woke + kWatchEvery;
  }
  return lines;
}

std::string send_probes(const Options& options, runtime::UdpSocket& socket) {
  std::vector<runtime::Address> peers;
  peers.reserve(options.peers.size());
  for (const std::string& peer : options.peers) peers.emplace_back(peer, options.port);
  std::int64_t number = 0;
  for (auto due = options.begin(); due < options.end(); due = Date::now() + kProbeEvery, ++number) {
    std::this_thread::sleep_until(due);
    for (const runtime::Address& peer : peers) {
      const std::array probe{number, options.microseconds(Date::now())};
      socket.send(peer, {{reinterpret_cast<const std::uint8_t*>(probe.data()), sizeof probe}});
    }
  }
  return fmt::format("sent {}\n", number);
}

// By the kernel's stamps, so that a stall of this thread is not taken for the network's.
std::string hear_probes(const Options& options, runtime::UdpSocket& socket) {
  std::string lines;
  std::array<std::uint8_t, 64> buffer{};
  std::array<std::int64_t, 2> probe{};
  for (pollfd waiting{socket.descriptor(), POLLIN, 0}; Date::now() < options.end() + kLongestTrip;) {
    const auto got = socket.receive(buffer);
    if (!got) poll(&waiting, 1, 100);
    if (!got || !got->stamp || got->bytes.size() != sizeof probe) continue;
    std::memcpy(probe.data(), buffer.data(), sizeof probe);
    lines += fmt::format("probe {} {} {} {}\n", got->from.host_text(), probe[0], probe[1],
                         options.microseconds(Date::time_point{*got->stamp}));
  }
  return lines;
}

void record(const Options& options) {
  if (options.begin() < Date::now()) throw std::invalid_argument("--begin has passed");
  if (!runtime::run_in_real_time(runtime::Urgency::witness))
    throw std::runtime_error("it needs real-time priority, or it would record its own waits for a CPU");
  runtime::UdpSocket inward({options.address, options.port});
  runtime::UdpSocket outward({options.address, 0});
  std::vector<std::future<std::string>> parts;
  for (const int cpu : runtime::allowed_cpus())
    parts.push_back(std::async(std::launch::async, watch_cpu, options, cpu));
  parts.push_back(std::async(std::launch::async, send_probes, options, std::ref(outward)));
  parts.push_back(std::async(std::launch::async, hear_probes, options, std::ref(inward)));
  fmt::print("machine {} {}\n", options.address, options.seconds);
  for (auto& part : parts) fmt::print("{}", part.get());
}

}  // namespace
}  // namespace fabric

int main(int argc, char** argv) {
  fabric::Options options;
  CLI::App app{"Records this machine's stalls, and the delays of probes from others"};
  app.add_option("--address", options.address, "Of this machine")->required();
  app.add_option("--peers", options.peers, "The machines to probe; three are enough");
  app.add_option("--port", options.port, "The same on every machine")->capture_default_str();
  app.add_option("--begin", options.begin_s, "In Unix seconds; the same on every machine")->required();
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1, 3600))->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  try {
    fabric::record(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "record_weather: {}\n", error.what());
    return 1;
  }
}
