// How many requests each client may make: a steady rate, and a burst on top of it.
#pragma once

#include <chrono>
#include <mutex>
#include <string>
#include <unordered_map>

namespace fabric::http {

class RateLimit {
 public:
  using Time = std::chrono::steady_clock::time_point;

  RateLimit(std::size_t per_second, std::size_t burst)
      : cost_(std::chrono::nanoseconds(std::chrono::seconds(1)) / per_second), credit_(cost_ * burst) {}

  // For any thread. A request that is refused costs the client nothing.
  bool admit(const std::string& client, Time now);

 private:
  const std::chrono::nanoseconds cost_;
  const std::chrono::nanoseconds credit_;
  std::mutex mutex_;
  std::unordered_map<std::string, Time>
      paid_off_;  // when each client's requests so far will have been earned
  Time swept_;
};

}  // namespace fabric::http
