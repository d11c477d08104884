#include "clock/clock.h"

#include "tests/host/runtime/bench.h"

namespace fabric::runtime {
namespace {

// A process with nothing but its clock.
class Timekeeper final : public Machine {
 public:
  struct Reading {
    bool locked = false;
    ProcessId root = 0;
    PlantTime time;
    Nanos bound{0};
  };

  Timekeeper(const Plant& plant, const std::string& name, const LoopOptions& options)
      : id_(plant.process_ids.at(name)),
        oscillator_(plant.processes[id_].clock, options.plant_start, 0),
        loop_(plant, id_, options),
        clock_(plant, id_, loop_, loop_.now()),
        thread_([this] { loop_.run(*this); }) {}
  ~Timekeeper() override {
    loop_.stop();
    thread_.join();
  }

  Reading read(TrueTime at) {
    auto reading = std::make_shared<std::promise<Reading>>();
    loop_.post([this, at, reading](LocalTime now) {
      const ClockState state = clock_.state(now);
      reading->set_value(state.locked
                             ? Reading{true, state.root, clock_.plant_time(oscillator_.read(at)), state.bound}
                             : Reading{});
    });
    return reading->get_future().get();
  }

  void on_trunk(LocalTime, PortId, Datagrams, const BufferHold&) override {}
  void on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) override {
    clock_.on_message(now, port, message, arrived);
  }
  void on_clock_sent(PortId port, std::uint32_t token, LocalTime left) override {
    clock_.on_sent(port, token, left);
  }
  LocalTime poll(LocalTime now) override {
    clock_.poll(now);
    return now + 1ms;
  }

 private:
  ProcessId id_;
  Oscillator oscillator_;
  Loop loop_;
  Clock clock_;
  std::thread thread_;
};

// Only a runtime that stamps, delays and corrects clock messages rightly lets this hold.
TEST_F(Bench, DriftingClocksAgreeWithinTheirBoundsOverAJitteryLink) {
  for (Link& link : plant.links) link.injected.a_to_b.jitter = link.a_to_b.spread = 500us;
  plant.processes[plant.process_ids.at("a")].clock = {.offset = 3ms, .drift_ppm = 15};
  plant.processes[plant.process_ids.at("b")].clock = {.offset = -2ms, .drift_ppm = -15};
  Timekeeper a(plant, "a", options);
  Timekeeper b(plant, "b", options);

  int close_readings = 0;
  for (const TrueTime deadline = true_now() + 60s; close_readings < 50 && true_now() < deadline;) {
    std::this_thread::sleep_for(10ms);
    const TrueTime at = true_now();
    const Timekeeper::Reading first = a.read(at);
    const Timekeeper::Reading second = b.read(at);
    if (!first.locked || !second.locked || first.root != second.root) continue;
    ASSERT_LE(std::chrono::abs(first.time - second.time).count(), (first.bound + second.bound).count());
    close_readings += first.bound + second.bound < 50us;
  }
  EXPECT_EQ(close_readings, 50);
}

}  // namespace
}  // namespace fabric::runtime
