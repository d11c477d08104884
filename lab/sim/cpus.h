// The CPUs of a simulated machine that several processes share. They are given out in the order of asking.
#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <optional>
#include <vector>

#include "base/io/ids.h"
#include "base/time/instant.h"

namespace fabric::lab {

class Cpus {
 public:
  explicit Cpus(double count)
      : free_at_(static_cast<std::size_t>(std::ceil(count))), slowness_(std::ceil(count) / count) {}

  // Whether the process may run now. If not, it waits in line.
  bool take(ProcessId process, TrueTime now) {
    if (std::ranges::find(line_, process) == line_.end()) line_.push_back(process);
    return line_.front() == process && next_free() <= now;
  }

  // After `take`: the process that is first in line has this much to do. Returns when it is done.
  TrueTime work(TrueTime now, Nanos cost) {
    line_.pop_front();
    recent_ = faded(now) + stretched(cost);
    worked_at_ = now;
    return *std::ranges::min_element(free_at_) = now + stretched(cost);
  }

  void leave(ProcessId process) { std::erase(line_, process); }
  std::optional<ProcessId> first() const {
    return line_.empty() ? std::nullopt : std::optional{line_.front()};
  }
  TrueTime next_free() const { return std::ranges::min(free_at_); }
  Nanos stretched(Nanos cost) const { return std::chrono::duration_cast<Nanos>(cost * slowness_); }

  // How much of them has lately been used.
  double share(TrueTime now) const { return faded(now) / kMemory / static_cast<double>(free_at_.size()); }

 private:
  using Seconds = std::chrono::duration<double>;
  static constexpr Seconds kMemory = 60ms;

  Seconds faded(TrueTime now) const { return recent_ * std::exp(-((now - worked_at_) / kMemory)); }

  Seconds recent_{0};
  TrueTime worked_at_;
  std::vector<TrueTime> free_at_;
  double slowness_;
  std::deque<ProcessId> line_;
};

}  // namespace fabric::lab
