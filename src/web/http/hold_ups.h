// When, and for how long, a server was kept from reading its sockets, as in a frozen process.
#pragma once

#include <chrono>
#include <mutex>
#include <vector>

namespace fabric::http {

// For any thread.
class HoldUps {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds kBeat{100};

  explicit HoldUps(Clock::time_point now) : last_beat_(now) {}

  // The server is running. It says so every kBeat at least.
  void beat(Clock::time_point now);

  // Of those that had not ended by `time`. Zero if there was none.
  Clock::duration longest_since(Clock::time_point time) const;

 private:
  struct HoldUp {
    Clock::time_point ended;
    Clock::duration length;
  };

  mutable std::mutex mutex_;
  Clock::time_point last_beat_;
  std::vector<HoldUp> past_;  // in order, and each is longer than all after it, so they are few
};

}  // namespace fabric::http
