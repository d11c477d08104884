// The part of Io that the log uses: a disk's queue and random numbers.
#pragma once

#include <deque>
#include <random>

#include "base/io/io.h"

namespace fabric::log {

class DiskIo final : public Io {
 public:
  struct Job {
    std::function<void()> work;
    std::function<void(LocalTime)> done;
  };

  explicit DiskIo(std::uint64_t seed) : random_(seed) {}

  void offload(std::function<void()> work, std::function<void(LocalTime)> done) override {
    jobs.push_back({std::move(work), std::move(done)});
  }
  std::uint64_t random() override { return random_(); }

  void send_trunk(PortId, Lane, Datagrams) override { std::abort(); }
  void send_clock(PortId, Bytes, std::uint32_t) override { std::abort(); }
  void send_control(ProcessId, std::string) override { std::abort(); }
  EdgeSocket open_edge(const std::string&, std::uint16_t) override { std::abort(); }
  void send_edge(EdgeSocket, const EdgeAddress&, Datagrams) override { std::abort(); }
  MutableBytes map_ring(std::size_t) override { std::abort(); }
  void post(std::function<void(LocalTime)>) override { std::abort(); }
  TrueTime true_time(LocalTime) const override { std::abort(); }

  std::deque<Job> jobs;

 private:
  std::mt19937_64 random_;
};

}  // namespace fabric::log
