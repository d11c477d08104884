// The floor for clean frames between machines: the traffic of bench/hosts.py, with nothing done to it.
// Venues send to every core router and those to every room, once a tick. A lost datagram counts as having
// come with the next, and no link adds delay, so no product can do better on the same ticks. See
// docs/scale.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <thread>

#include "host/runtime/priority.h"
#include "host/runtime/udp_socket.h"

namespace fabric {
namespace {

using Date = std::chrono::system_clock;  // the only clock that machines share

constexpr Nanos kFrame = 20ms;
constexpr Nanos kGrace = 5ms;  // the judge's
constexpr Nanos kRunIn = 3s;   // of traffic before and after the frames that count
constexpr std::size_t kVenues = 6;
constexpr std::size_t kLargestDatagram = 58'000;

// Each datagram begins with this: for each venue, the time up to which its media has been sent.
using Progress = std::array<Date::time_point, kVenues>;

struct Options {
  std::string address;
  std::vector<std::string> rooms, cores, venues;
  std::uint16_t port = 10'992;
  std::int64_t begin_s = 0;
  std::int64_t seconds = 60;
  std::int64_t tick_ms = 4;
  std::int64_t offset_ms = 100;
  std::vector<std::int64_t> ahead_ms{8, 35, 100};
  std::int64_t to_core_mbit = 50;
  std::int64_t to_room_mbit = 99;

  Date::time_point begin() const { return Date::time_point{1s * begin_s}; }
  Date::time_point end() const { return begin() + 1s * seconds; }
  Nanos tick() const { return 1ms * tick_ms; }
  std::size_t bytes_a_tick(std::int64_t mbit) const { return mbit * tick_ms * 1000 / 8; }
};

class Hop {
 public:
  Hop(const Options& options, const std::vector<std::string>& next)
      : options_(options), socket_({options.address, options.port}) {
    socket_.ask_to_hold(64 << 20);
    for (const std::string& address : next) next_.emplace_back(address, options.port);
  }

  void each_tick(const auto& work) const {
    for (auto due = options_.begin() - kRunIn; due < options_.end() + kRunIn; due += options_.tick()) {
      std::this_thread::sleep_until(due);
      work(due);
    }
  }

  void send(const Progress& progress, std::size_t bytes) {
    if (bytes < sizeof progress || bytes > kLargestDatagram)
      throw std::invalid_argument("a tick of each link's rate must fit one datagram");
    std::memcpy(out_.data(), progress.data(), sizeof progress);
    for (const runtime::Address& to : next_) socket_.send(to, {{out_.data(), bytes}});
  }

  // Each datagram advances the progress that `kept_for` gives for its sender.
  void drain(const auto& kept_for) {
    while (const auto got = socket_.receive(in_)) {
      Progress heard;
      std::memcpy(heard.data(), in_.data(), sizeof heard);
      Progress& kept = kept_for(got->from);
      std::ranges::transform(kept, heard, kept.begin(), std::ranges::max);
    }
  }

 private:
  const Options& options_;
  runtime::UdpSocket socket_;
  std::vector<runtime::Address> next_;
  std::array<std::uint8_t, runtime::kMaxReceiveBytes> in_{}, out_{};
};

std::size_t index_of(const std::string& address, const std::vector<std::string>& among) {
  return std::ranges::find(among, address) - among.begin();
}

void run_venue(const Options& options, std::size_t venue) {
  Hop hop(options, options.cores);
  Progress progress{};
  hop.each_tick([&](Date::time_point due) {
    progress[venue] = due;
    hop.send(progress, options.bytes_a_tick(options.to_core_mbit));
  });
}

void run_core(const Options& options) {
  Hop hop(options, options.rooms);
  const std::size_t share = options.bytes_a_tick(options.to_room_mbit) / kVenues;
  Progress progress{};
  std::size_t owed = 0;
  hop.each_tick([&](Date::time_point) {
    hop.drain([&](const runtime::Address&) -> Progress& {
      if (owed + share > kLargestDatagram) hop.send(progress, std::exchange(owed, 0));
      owed += share;
      return progress;
    });
    if (owed > 0) hop.send(progress, std::exchange(owed, 0));
  });
}

// Writes one path's frames once they are whole, but no more than `ahead` before they are due.
struct Output {
  std::size_t pair = 0;  // of core routers, one in each plane
  std::size_t venue = 0;
  Nanos ahead{};
  Date::time_point frame_end;
  std::int64_t clean = 0;
};

void run_room(const Options& options) {
  Hop hop(options, {});
  std::vector<Progress> pairs(options.cores.size() / 2);
  std::vector<Output> outputs;
  for (const std::int64_t ahead : options.ahead_ms) {
    for (std::size_t path = 0; path < pairs.size() * kVenues; ++path)
      outputs.push_back({path / kVenues, path % kVenues, 1ms * ahead, options.begin() + kFrame});
  }
  hop.each_tick([&](Date::time_point) {
    hop.drain([&](const runtime::Address& from) -> Progress& {
      return pairs[index_of(from.host_text(), options.cores) % pairs.size()];
    });
    const auto playing = Date::now() - 1ms * options.offset_ms;
    for (Output& output : outputs) {
      const auto last = std::min({pairs[output.pair][output.venue], playing + output.ahead, options.end()});
      for (; output.frame_end <= last; output.frame_end += kFrame)
        output.clean += playing <= output.frame_end + kGrace ? 1 : 0;
    }
  });
  std::map<Nanos, std::int64_t> clean;
  for (const Output& output : outputs) clean[output.ahead] += output.clean;
  const auto frames = pairs.size() * kVenues * (1s * options.seconds / kFrame);
  for (const auto& [ahead, count] : clean)
    fmt::print("{} ms ahead: {} of {} frames clean\n", ahead / 1ms, count, frames);
}

void run(const Options& options) {
  if (options.begin() - kRunIn < Date::now()) throw std::invalid_argument("--begin is too soon");
  if (options.cores.size() % 2 != 0) throw std::invalid_argument("each plane needs as many --cores");
  if (!runtime::run_in_real_time(runtime::Urgency::media))
    throw std::runtime_error("it needs real-time priority, as the product has");
  if (const std::size_t venue = index_of(options.address, options.venues); venue < kVenues)
    return run_venue(options, venue);
  if (index_of(options.address, options.cores) < options.cores.size()) return run_core(options);
  if (index_of(options.address, options.rooms) < options.rooms.size()) return run_room(options);
  throw std::invalid_argument("--address is not among the rooms, cores or venues");
}

}  // namespace
}  // namespace fabric

int main(int argc, char** argv) {
  fabric::Options options;
  CLI::App app{"Sends match day's traffic between machines. Each room prints how many frames came in time"};
  app.option_defaults()->always_capture_default();
  app.add_option("--address", options.address, "Of this machine")->required();
  app.add_option("--rooms", options.rooms)->required();
  app.add_option("--cores", options.cores, "The red ones, then the blue")->required();
  app.add_option("--venues", options.venues)->required()->expected(fabric::kVenues);
  app.add_option("--port", options.port, "The same on every machine");
  app.add_option("--begin", options.begin_s, "In Unix seconds; the same on every machine")->required();
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1, 3600));
  app.add_option("--tick-ms", options.tick_ms)->check(CLI::PositiveNumber);
  app.add_option("--link-offset-ms", options.offset_ms);
  app.add_option("--ahead-ms", options.ahead_ms, "How early a room may write a frame; each is counted");
  app.add_option("--to-core-mbit", options.to_core_mbit, "On each link from a venue");
  app.add_option("--to-room-mbit", options.to_room_mbit, "On each link to a room's machine");
  CLI11_PARSE(app, argc, argv);
  try {
    fabric::run(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "bare_across: {}\n", error.what());
    return 1;
  }
}
