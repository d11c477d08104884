// Real loops on threads of one test, each driving a machine that records what it is given.
#pragma once

#include <gtest/gtest.h>

#include <condition_variable>
#include <future>

#include "host/runtime/loop.h"
#include "host/runtime/true_clock.h"
#include "plant/load.h"

namespace fabric::runtime {

inline Bytes bytes_of(const std::string& text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

struct Event {
  enum Kind : std::uint8_t { trunk, clock, clock_sent, control, edge };

  Kind kind = trunk;
  std::uint32_t from = 0;  // a port, a process or a socket
  std::string bytes;       // one datagram or message
  LocalTime time;          // of a stamp where there is one
};

class Recorder final : public Machine {
 public:
  void on_trunk(LocalTime now, PortId port, Datagrams batch, const BufferHold&) override {
    for (std::size_t i = 0; i < count_of(batch); ++i) {
      for_each_run(batch, std::uint64_t{1} << i,
                   [&](Datagrams one) { note(Event::trunk, port, one.bytes, now); });
    }
  }
  void on_clock(LocalTime, PortId port, Bytes message, LocalTime arrived) override {
    note(Event::clock, port, message, arrived);
  }
  void on_clock_sent(PortId port, std::uint32_t token, LocalTime left) override {
    note(Event::clock_sent, port, bytes_of(std::to_string(token)), left);
  }
  void on_control(LocalTime now, ProcessId from, std::string_view message) override {
    note(Event::control, from, bytes_of(std::string(message)), now);
  }
  void on_edge(LocalTime arrived, EdgeSocket socket, Bytes packet, EdgePeer) override {
    note(Event::edge, socket, packet, arrived);
  }
  LocalTime poll(LocalTime now) override { return now + 1ms; }

  // The next event, if one comes in time.
  std::optional<Event> next(Nanos patience) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, patience, [&] { return !events_.empty(); })) return std::nullopt;
    Event event = std::move(events_.front());
    events_.pop_front();
    return event;
  }

 private:
  void note(Event::Kind kind, std::uint32_t from, Bytes bytes, LocalTime time) {
    const std::lock_guard lock(mutex_);
    events_.push_back({kind, from, {bytes.begin(), bytes.end()}, time});
    changed_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Event> events_;
};

class Station {
 public:
  static constexpr Nanos kPatience = 20s;

  Station(const Plant& plant, const std::string& name, const LoopOptions& options)
      : id(plant.process_ids.at(name)), loop(plant, id, options), thread_([this] { loop.run(recorder); }) {}
  ~Station() {
    loop.stop();
    thread_.join();
  }

  // Runs `task` on the machine's thread, and waits for it.
  void run(const std::function<void()>& task) {
    auto done = std::make_shared<std::promise<void>>();
    loop.post([&task, done](LocalTime) {
      task();
      done->set_value();
    });
    done->get_future().wait();
  }

  Event next() {
    const std::optional<Event> event = recorder.next(kPatience);
    if (!event) throw std::runtime_error("nothing arrived");
    return *event;
  }

  std::uint64_t counter(std::string_view wanted) {
    std::uint64_t found = 0;
    run([&] {
      loop.count([&](std::string_view name, std::uint64_t count) { found += name == wanted ? count : 0; });
    });
    return found;
  }

  bool reaches(std::string_view name, std::uint64_t count) {
    const TrueTime deadline = true_now() + kPatience;
    while (counter(name) < count && true_now() < deadline) std::this_thread::sleep_for(1ms);
    return counter(name) >= count;
  }

  const ProcessId id;
  Loop loop;
  Recorder recorder;

 private:
  std::thread thread_;
};

// Routers a and b share two links, of 5 and 10 ms. The replicas hang off b. All oscillators are perfect.
class Bench : public testing::Test {
 protected:
  Plant plant = parse_plant(R"(
    house_rate = 50
    allow_faults = true
    registry = [{ name = "reg{1..3}" }]
    router = [{ name = "{a,b}" }]
    link = [{ a = "a", b = "b", plane = "red", delay = "5ms" },
            { a = "a", b = "b", plane = "blue", delay = "10ms" },
            { a = "reg{1..3}", b = "b" }]
  )");
  LoopOptions options{.base_port = find_base_port(plant), .plant_start = true_now()};
  PortLayout layout{plant, options.base_port};
};

}  // namespace fabric::runtime
