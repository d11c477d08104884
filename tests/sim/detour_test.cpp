// Control messages by the plant's links, between real stations.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/sim/simulation.h"
#include "mesh/station.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

// A station that notes when each control message first comes.
class Correspondent final : public Station {
 public:
  using Arrivals = std::vector<std::pair<std::string, TrueTime>>;

  Correspondent(const Plant& plant, ProcessId self, Io& io, LocalTime now, Arrivals& arrivals)
      : Station(plant, self, io, now), io_(io), arrivals_(arrivals) {}

  void on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& /*hold*/) override {
    receive(
        now, port, datagrams, [](StreamId) {}, [](std::span<const fabric::Run>, bool) {});
  }
  void on_control(LocalTime now, ProcessId /*from*/, std::string_view message) override {
    arrivals_.emplace_back(message, io_.true_time(now));
  }

 private:
  LocalTime work(LocalTime /*now*/, bool /*tick*/) override { return LocalTime::max(); }

  Io& io_;
  Arrivals& arrivals_;
};

// A truck on two lines, of 20 and 25 ms.
class TwoLines {
 public:
  TwoLines(std::uint64_t seed, double loss, bool dials)
      : plant_(plant_with(loss, dials)),
        world_(plant_, seed, TrueTime{} + 1'700'000'000s,
               [this](const Plant& plant, ProcessId self, Io& io, LocalTime now, const RoleOptions&) {
                 return RunningRole{nullptr, std::make_unique<Correspondent>(plant, self, io, now, arrivals)};
               }) {
    for (ProcessId each = 0; each < plant_.processes.size(); ++each) world_.start(each);
    wait(1s);
  }

  TrueTime now() const { return world_.now(); }
  void wait(Nanos time) { world_.run_until(now() + time); }

  void send(const char* from, const char* to, const std::string& message, bool urgent = false) {
    Io& io = *world_.process(id(from));
    io.post([&io, peer = id(to), message, urgent](LocalTime) {
      urgent ? io.send_urgent(peer, message) : io.send_control(peer, message);
    });
  }

  void inject(const std::string& json) { world_.inject(parse_faults(plant_, json, now())[0]); }

  // Of so many messages to the truck, 10 ms apart, how many took longer than its slower line.
  int count_late(int count, bool urgent) {
    const TrueTime start = now();
    for (int i = 0; i < count; ++i, wait(10ms)) send("reg", "truck", std::to_string(i), urgent);
    wait(1s);
    std::set<std::string> on_time;
    for (const auto& [text, time] : std::exchange(arrivals, {})) {
      if (time - (start + std::stoi(text) * 10ms) < 26ms) on_time.insert(text);
    }
    return count - static_cast<int>(on_time.size());
  }

  Correspondent::Arrivals arrivals;

 private:
  static Plant plant_with(double loss, bool dials) {
    Plant plant = parse_plant(fmt::format(R"(
      allow_faults = true
      registry = [{{ name = "reg" }}]
      router = [{{ name = ["red", "blue"] }}]
      node = [{{ name = "truck" }}]
      link = [
        {{ a = "reg", b = "red", plane = "red" }},
        {{ a = "reg", b = "blue", plane = "blue" }},
        {{ a = "truck", b = "red", plane = "red", delay = "20ms", loss = {0}, capacity = "100Mbit/s" }},
        {{ a = "truck", b = "blue", plane = "blue", delay = "25ms", loss = {0}, capacity = "100Mbit/s", mtu = 1400 }},
      ])",
                                          loss));
    plant.processes[plant.process_ids.at("truck")].dials = dials;
    return plant;
  }

  ProcessId id(const char* name) const { return plant_.process_ids.at(name); }

  Plant plant_;
  Simulation world_;
};

TEST(Detour, AnUrgentMessageDoesNotWaitForAStreamsResend) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    TwoLines lines(seed, 0.02, false);
    const int by_stream = lines.count_late(1000, false);
    const int urgent = lines.count_late(1000, true);
    RecordProperty(fmt::format("late_{}", seed), fmt::format("{} and {}", by_stream, urgent));
    EXPECT_GT(by_stream, 30);
    EXPECT_LE(urgent, 2);
  }
}

TEST(Detour, LosingAPlaneAndTheDirectWayWithItDelaysNoUrgentMessage) {
  TwoLines lines(1, 0, false);
  lines.inject(R"({"kind": "link_cut", "target": "truck", "peer": "red"})");
  lines.inject(R"({"kind": "direct_cut", "target": "truck"})");
  EXPECT_EQ(lines.count_late(100, true), 0);
  lines.send("reg", "truck", std::string(kMaxUrgentBytes, 'x'), true);
  lines.wait(26ms);
  EXPECT_EQ(lines.arrivals.size(), 2U);  // as one datagram, and in slices
}

TEST(Detour, AReplicaAnswersByTheLinksAtOnceAndStopsWhenTheDirectWayIsBack) {
  TwoLines lines(1, 0, false);
  lines.inject(R"({"kind": "direct_cut", "target": "truck", "duration_s": 1})");
  const auto copies_of = [&](const char* from, const char* to) {
    lines.send(from, to, "hello");
    lines.wait(200ms);
    return std::exchange(lines.arrivals, {}).size();
  };
  EXPECT_EQ(copies_of("truck", "reg"), 0U);
  EXPECT_EQ(copies_of("truck", "reg"), 1U);
  EXPECT_EQ(copies_of("reg", "truck"), 1U);
  lines.wait(1s);
  EXPECT_EQ(copies_of("truck", "reg"), 1U);
  EXPECT_EQ(copies_of("reg", "truck"), 1U);
}

TEST(Detour, APartitionOfControlStopsEveryCopy) {
  TwoLines lines(1, 0, true);
  lines.inject(R"({"kind": "partition", "target": "truck", "control_only": true})");
  lines.send("reg", "truck", "hello", true);
  lines.wait(1s);
  EXPECT_TRUE(lines.arrivals.empty());
}

TEST(Detour, AHostThatDialsInGetsMegabytesInOrderAsALossyLineIsCut) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    TwoLines lines(seed, 0.01, true);
    lines.inject(R"({"kind": "link_impair", "target": "truck", "peer": "blue", "reorder": 0.1})");
    std::string text;
    for (int i = 0; text.size() < 2'000'000; ++i) text += std::to_string(i);
    const TrueTime start = lines.now();
    lines.send("reg", "truck", text);
    lines.send("reg", "truck", "behind it");
    lines.wait(1s);
    lines.inject(R"({"kind": "link_cut", "target": "truck", "peer": "red"})");
    lines.wait(8s);
    ASSERT_EQ(lines.arrivals.size(), 2U) << seed;
    EXPECT_TRUE(lines.arrivals[0].first == text);
    EXPECT_EQ(lines.arrivals[1].first, "behind it");
    RecordProperty(fmt::format("ms_{}", seed), static_cast<int>((lines.arrivals[1].second - start) / 1ms));
  }
}

}  // namespace
}  // namespace fabric::lab
