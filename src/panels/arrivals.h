// How long a client's bytes may have lain unread, as they do in a frozen process. The kernel dates only a
// connection's last bytes, and those are often a panel's ping.
#pragma once

#include <deque>

#include "panels/timing.h"

namespace fabric::panels {

class Arrivals {
 public:
  explicit Arrivals(Time none_before) : looks_{{0, none_before}} {}

  // At `time`, no more than `unread` bytes were waiting.
  void look(Time time, std::size_t unread) {
    if (looks_.back().arrived == read_ + unread) looks_.pop_back();
    looks_.push_back({read_ + unread, time});
  }

  // Returns the earliest that the last of these bytes can have come.
  Time read(std::size_t bytes) {
    read_ += bytes;
    while (looks_.size() > 1 && looks_[1].arrived < read_) looks_.pop_front();
    return looks_.front().time;
  }

 private:
  struct Look {
    std::uint64_t arrived;  // bytes in all
    Time time;
  };

  std::uint64_t read_ = 0;
  std::deque<Look> looks_;
};

}  // namespace fabric::panels
