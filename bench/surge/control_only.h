// What a process has in place of links, media and a plant's clocks.
#pragma once

#include "clock/clock.h"
#include "host/faults/dice.h"
#include "plant/load.h"
#include "plant/seeded.h"
#include "registry/core/registry.h"

namespace fabric::surge {

inline const Plant& lone_plant() {
  static const Plant kPlant = [] {
    Plant plant = parse_plant(R"(house_rate = 50
                                 registry = [{ name = "lone" }]
                                 router = [{ name = "hub" }]
                                 link = [{ a = "lone", b = "hub" }])");
    for (Process& process : plant.processes) process.ports.clear();
    return plant;
  }();
  return kPlant;
}

// With no neighbours, it locks to its own oscillator, which in this benchmark is true time.
struct LoneClock : Clock {
  LoneClock(Io& io, LocalTime now) : Clock(lone_plant(), 0, io, now) {}
};

class ControlOnlyIo : public Io {
 public:
  using Send = std::function<void(ProcessId to, std::string message)>;

  ControlOnlyIo(ProcessId self, Send send) : dice_(self), send_(std::move(send)) {}

  void send_control(ProcessId to, std::string message) override { send_(to, std::move(message)); }
  std::uint64_t random() override { return dice_.next(); }
  void send_trunk(PortId, Lane, Datagrams) override {}
  void send_clock(PortId, Bytes, std::uint32_t) override {}
  EdgeSocket open_edge(const std::string&, std::uint16_t) override { return 0; }
  void send_edge(EdgeSocket, const EdgeAddress&, Datagrams) override {}
  MutableBytes map_ring(std::size_t) override { return {}; }
  void offload(std::function<void()>, std::function<void(LocalTime)>) override {}
  void post(std::function<void(LocalTime)>) override {}
  TrueTime true_time(LocalTime) const override { return {}; }

 private:
  Dice dice_;
  Send send_;
};

// The product's registry, with every link up.
struct BareReplica : Machine {
  BareReplica(const Plant& plant, ProcessId self, Io& io, log::Storage& storage, LocalTime now,
              as_run::Options as_run = {})
      : clock(io, now),
        paths(plant),
        registry(plant, self, io, clock, paths, storage, std::move(as_run), now) {}

  void on_trunk(LocalTime, PortId, Datagrams, const BufferHold&) override {}
  void on_clock(LocalTime, PortId, Bytes, LocalTime) override {}
  void on_clock_sent(PortId, std::uint32_t, LocalTime) override {}
  void on_control(LocalTime now, ProcessId from, std::string_view message) override {
    registry.on_control(now, from, message);
  }
  LocalTime poll(LocalTime now) override {
    clock.poll(now);
    return std::min(registry.poll(now), now + 5ms);
  }

  LoneClock clock;
  Paths paths;
  Registry registry;
};

}  // namespace fabric::surge
