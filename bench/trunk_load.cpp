// Stands in for a node of a plant, to load a router with big pictures at little cost of its own. It sends the
// node's flows, and checks every byte of every packet that the node's destinations are routed to.
// It prints JSON once the measured time has passed.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <random>

#include "host/runtime/huge_pages.h"
#include "host/runtime/loop.h"
#include "mesh/station.h"
#include "node/core/cadence.h"
#include "plant/load.h"

namespace fabric::bench {
namespace {

// Packets take their content in turn from a table that stays in the cache, each flow from another place.
class Contents {
 public:
  static constexpr std::int64_t kPackets = 251;

  Contents() : bytes_(kPackets * kMaxRtpBytes) { std::ranges::generate(bytes_, std::minstd_rand()); }

  static std::int64_t place(FlowId flow, PacketNumber packet) { return (packet.value + flow) % kPackets; }
  const std::uint8_t* of(FlowId flow, PacketNumber packet, std::size_t packet_bytes) const {
    return &bytes_[place(flow, packet) * packet_bytes];
  }

 private:
  std::vector<std::uint8_t> bytes_;
};

struct Window {
  PlantTime from, until;  // of the packets that count
};

// Its oscillator is perfect, so it takes that for the plant's time.
class StandIn final : public Station {
 public:
  StandIn(const Plant& plant, ProcessId self, runtime::Loop& loop, Window window)
      : Station(plant, self, loop, loop.now()),
        loop_(loop),
        window_(window),
        packing_(plant.flows.front().format) {
    for (const FlowId flow : plant.processes[self].flows) unsent_[flow] = packet_at(time_of(loop.now()));
    for (const DestinationId id : plant.processes[self].destinations) {
      link_offset_ = plant.destinations[id].link_offset;
      const FlowId flow = plant.destinations[id].first_route.front();
      joins().join(streams().of(flow, Plane::red), std::nullopt);
      awaited_[flow] = packet_at(window.from);
    }
  }

  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& /*hold*/) override {
    receive(
        now, port, datagrams, [](StreamId) {},
        [&](std::span<const Run> runs, bool) { check(time_of(now), runs); });
  }

  void report() const {
    const std::int64_t sent = std::ssize(awaited_) * (packet_at(window_.until) - packet_at(window_.from));
    fmt::print(R"({{"sent": {}, "lost": {}, "wrong": {}, "late": {}, "disordered": {}, "worst_ms": {}}})",
               sent, sent - in_order_, wrong_.load(), late_, disordered_,
               std::chrono::duration<double, std::milli>(worst_).count());
  }

 private:
  static PlantTime time_of(LocalTime now) { return PlantTime{now.time_since_epoch()}; }
  PacketNumber packet_at(PlantTime time) const { return {frame_at(time, packing_.packet_rate()).value}; }

  LocalTime work(LocalTime now, bool /*tick*/) override {
    if (time_of(now) > window_.until + 200ms) loop_.stop();
    const PacketNumber end = packet_at(time_of(now));
    forwarder().keep(now, forever_);
    for (auto& [flow, next] : unsent_) {
      while (next < end) {
        const auto count = std::min(end - next, Contents::kPackets - Contents::place(flow, next));
        forwarder().forward_live({.data = contents_.of(flow, next, packing_.packet_bytes()),
                                  .stream = streams().of(flow, Plane::red),
                                  .first = static_cast<std::uint32_t>(next.value),
                                  .packet_bytes = static_cast<std::uint16_t>(packing_.packet_bytes()),
                                  .big = true,
                                  .count = static_cast<std::uint8_t>(count)});
        next = next + count;
      }
    }
    return unsent_.empty() ? LocalTime::max() : now + 2ms;
  }

  // Nothing is asked for again, and a packet that is overtaken counts as lost, so this is stricter than a
  // node.
  void check(PlantTime now, std::span<const Run> runs) {
    const PacketNumber present = packet_at(now), from = packet_at(window_.from),
                       until = packet_at(window_.until);
    const PacketNumber in_time = packet_at(now - link_offset_);
    PacketNumber oldest = present;
    for (const Run& run : runs) {
      const PacketNumber first = unwrap(run.first, present), end = std::min(first + run.count, until);
      if (end <= std::max(first, from)) continue;
      PacketNumber& awaited = awaited_.at(streams().flow(run.stream));
      if (std::max(first, from) < awaited) {
        disordered_ += run.count;
        continue;
      }
      in_order_ += end - std::max(first, from);
      awaited = end;
      late_ += first < in_time ? run.count : 0;
      oldest = std::min(oldest, first);
    }
    worst_ = std::max(worst_, now - packing_.packet_start(oldest));
    loop_.hand_off([this, present, runs = std::vector(runs.begin(), runs.end())] {
      for (const Run& run : runs) {
        if (!is_right(run, unwrap(run.first, present))) wrong_ += run.count;
      }
    });
  }

  bool is_right(const Run& run, PacketNumber first) const {
    const std::size_t size = packing_.packet_bytes();
    for (std::size_t i = 0; i < run.count; ++i) {
      const std::uint8_t* right = contents_.of(streams().flow(run.stream), first + i, size);
      if (run.packet_bytes != size || std::memcmp(run.data + i * run.stride(), right, size) != 0)
        return false;
    }
    return true;
  }

  runtime::Loop& loop_;
  Window window_;
  Packing packing_;
  Contents contents_;
  BufferHold forever_ = std::make_shared<int>();
  std::map<FlowId, PacketNumber> unsent_;
  boost::container::flat_map<FlowId, PacketNumber> awaited_;
  Nanos link_offset_{0};
  Nanos worst_{0};
  std::int64_t in_order_ = 0, late_ = 0, disordered_ = 0;
  std::atomic<std::int64_t> wrong_ = 0;
};

}  // namespace
}  // namespace fabric::bench

int main(int argc, char** argv) try {
  using namespace fabric;
  std::string plant_file, name, credentials;
  runtime::LoopOptions options{.plant_start = runtime::true_now()};
  std::int64_t from_ns = 0, measure_ms = 1000;
  CLI::App app("Stands in for a node whose flows are all big pictures of one format, on the red plane");
  app.add_option("plant", plant_file)->required();
  app.add_option("--name", name)->required();
  app.add_option("--base-port", options.base_port)->required();
  app.add_option("--from", from_ns, "When to start counting, in Unix nanoseconds")->required();
  app.add_option("--measure-ms", measure_ms);
  app.add_option("--credentials", credentials);
  CLI11_PARSE(app, argc, argv);
  if (!credentials.empty()) options.credentials.emplace(credentials);

  const Plant plant = load_plant(plant_file);
  const runtime::HugePages memory;
  runtime::run_in_real_time(runtime::Urgency::media);
  runtime::Loop loop(plant, plant.process_ids.at(name), options);
  const PlantTime from{runtime::true_time_of(Nanos{from_ns}).time_since_epoch()};
  bench::StandIn node(plant, plant.process_ids.at(name), loop, {from, from + measure_ms * 1ms});
  loop.run(node);
  node.report();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
