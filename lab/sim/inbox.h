// What is on its way to one simulated process.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/io/io.h"
#include "host/runtime/port_room.h"

namespace fabric::lab {

struct Arrival {
  enum class Kind : std::uint8_t { trunk, clock, control, detoured };

  TrueTime at;
  Kind kind = Kind::trunk;
  std::uint32_t from = 0;  // the port, or a control message's sender
  std::uint32_t segment = 0;
  Bytes bytes;
  BufferHold hold;
  std::uint64_t number = 0;  // of a control message, among all that its sender has sent
  std::uint64_t order = 0;
};

// Earliest first; arrivals at one instant keep the order in which they were put.
class Inbox {
 public:
  void put(Arrival arrival) {
    arrival.order = ++count_;
    bytes_ += arrival.bytes.size();
    heap_.push_back(std::move(arrival));
    std::push_heap(heap_.begin(), heap_.end(), Later{});
  }

  Arrival take() {
    std::pop_heap(heap_.begin(), heap_.end(), Later{});
    Arrival arrival = std::move(heap_.back());
    heap_.pop_back();
    bytes_ -= arrival.bytes.size();
    return arrival;
  }

  void drop(const auto& is_lost) {
    std::erase_if(heap_, [&](const Arrival& arrival) {
      const bool lost = is_lost(arrival);
      if (lost) bytes_ -= arrival.bytes.size();
      return lost;
    });
    std::make_heap(heap_.begin(), heap_.end(), Later{});
  }

  TrueTime next() const { return heap_.empty() ? TrueTime::max() : heap_.front().at; }
  std::size_t bytes() const { return bytes_; }

 private:
  struct Later {
    bool operator()(const Arrival& a, const Arrival& b) const {
      return a.at != b.at ? a.at > b.at : a.order > b.order;
    }
  };

  std::vector<Arrival> heap_;
  std::uint64_t count_ = 0;
  std::size_t bytes_ = 0;
};

inline constexpr std::size_t kSocketBytes = 4U << 20U;

// What a trunk's sockets hold unread. As in the real runtime, a busy process has more of them.
class TrunkRoom {
 public:
  void note(TrueTime now, std::size_t bytes) {
    if (now - since_ >= runtime::kPauseRiddenOut) {
      since_ = now;
      received_ = 0;
    }
    received_ += bytes;
    deep_ = deep_ || received_ > kSocketBytes;
  }

  std::size_t bytes() const { return deep_ ? runtime::kDeepPortBytes : kSocketBytes; }

 private:
  TrueTime since_;
  std::size_t received_ = 0;
  bool deep_ = false;
};

}  // namespace fabric::lab
