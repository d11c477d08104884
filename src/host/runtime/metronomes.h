// The threads that pace dense plain RTP. A process that sends none has none.
//
// At 1080p50, ST 2110-21 lets a sender be away for 60 us. To sleep and wake takes a virtual machine half of
// that, so these threads spin, and several outputs share one.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "base/io/lending_mutex.h"
#include "host/runtime/edges.h"
#include "host/runtime/footing.h"

namespace fabric::runtime {

// For the machine's thread. Every metronome must go before this does.
class Metronomes {
 public:
  Metronomes(const Oscillator& oscillator, const Footing& footing)
      : oscillator_(oscillator), footing_(footing) {}

  // As Io::open_metronome.
  std::unique_ptr<Metronome> open(const Edges& edges, EdgeSocket like, std::int64_t packet_rate,
                                  const Metronome::Step& step);

  void follow_interfaces();  // after the edges
  Outlet::Counts counts() const;

 private:
  class Beat;

  // A lock that a thread which spins cannot keep from the machine's.
  class Gate {
   public:
    void lock() {
      wanted_ = true;
      mutex_.lock();
      wanted_ = false;
    }
    bool try_lock() { return !wanted_ && mutex_.try_lock(); }
    void unlock() { mutex_.unlock(); }

   private:
    LendingMutex mutex_;
    std::atomic<bool> wanted_ = false;
  };

  struct Player {
    void play(const std::stop_token& stop, const Footing& footing);
    void wake();

    std::int64_t packet_rate = 0;
    Gate gate;  // of `beats`
    std::vector<Beat*> beats;
    LendingMutex mutex;
    std::condition_variable_any changed;
    bool woken = false;
    std::jthread thread;
  };

  const Oscillator& oscillator_;
  const Footing& footing_;
  std::deque<Player> players_;
};

}  // namespace fabric::runtime
