// The lock that a thread holds while it runs the machine.
#pragma once

#include <atomic>
#include <mutex>

#include "base/io/lending_mutex.h"
#include "host/runtime/true_clock.h"

namespace fabric::runtime {

// A shard's turn lasts a few microseconds, and to sleep and be woken takes tens, so a waiter spins first.
class MachineLock {
 public:
  void lock() {
    if (!mutex_.try_lock()) wait();
    taken_.store(true, std::memory_order_relaxed);
  }

  void unlock() {
    taken_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  static constexpr Nanos kLongestSpin = 50us;

  void wait() {
    for (const TrueTime until = true_now() + kLongestSpin; true_now() < until;) {
      if (!taken_.load(std::memory_order_relaxed) && mutex_.try_lock()) return;
    }
    mutex_.lock();
  }

  LendingMutex mutex_;
  std::atomic<bool> taken_ = false;
};

}  // namespace fabric::runtime
