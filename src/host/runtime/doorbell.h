// One cache line by which a process's neighbours say which of its pipes have news, and learn whether to wake
// it.
#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "host/faults/injector.h"

namespace fabric::runtime {

// It lies in shared memory, which is zeros at first. Times are by the host's monotonic clock.
class Doorbell {
 public:
  // For a writer. While it is closed, they use sockets.
  bool is_open() const { return open_.load(std::memory_order_relaxed); }

  // After writing what cannot be due before `due`. The sleep is marked as ended only once it has been, so a
  // writer that is stopped here keeps no other from ending it.
  void ring(PortId port, Traffic traffic, Nanos due, int event) {
    ports_ |= std::uint64_t{1} << port;
    if (traffic == Traffic::clock) return;
    kinds_ |= bit(traffic);
    Nanos until = asleep_until_;
    if (until <= due || (wakes_for_ & bit(traffic)) == 0) return;
    eventfd_write(event, 1);
    asleep_until_.compare_exchange_strong(until, 0ns);
  }

  // The rest are for the reader.
  void set_open(bool open) { open_ = open; }

  // Returns the ports that have news.
  std::uint64_t answer() {
    asleep_until_.store(0ns, std::memory_order_relaxed);
    kinds_.store(0, std::memory_order_relaxed);
    return ports_.exchange(0);
  }

  // False if what should wake it has come already.
  bool may_sleep(Nanos until, bool wakes_for_live) {
    const unsigned wakes_for = bit(Traffic::urgent) | (wakes_for_live ? bit(Traffic::live) : 0);
    wakes_for_.store(wakes_for, std::memory_order_relaxed);
    asleep_until_ = until;
    return (kinds_ & wakes_for) == 0;
  }

 private:
  static unsigned bit(Traffic traffic) { return 1U << static_cast<unsigned>(traffic); }

  std::atomic<std::uint64_t> ports_;
  std::atomic<Nanos> asleep_until_;
  std::atomic<unsigned> kinds_;  // of traffic that has come
  std::atomic<unsigned> wakes_for_;
  std::atomic<bool> open_;
};

}  // namespace fabric::runtime
