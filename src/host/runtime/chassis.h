// Threads that take the turns of many loops, so that a host's routers and nodes share their wake-ups.
//
// Each loop is a card, and has a lane: one thread, which takes its cards' turns in the order that they fall
// due. That is the order of their slots, and so the order in which media flows. A lane that has nothing to do
// takes the overdue turns of others, whose CPU may be busy with a salvo or withheld by its host.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <span>
#include <thread>
#include <vector>

#include "base/io/bytes.h"
#include "base/time/instant.h"
#include "host/runtime/system.h"

namespace fabric::runtime {

class Chassis {
 public:
  struct Rest {
    TrueTime until;
    bool deaf = false;  // its descriptor does not end this rest
    bool for_good = false;
  };

  // `stirred` says that its descriptor may be readable. No two of a card's turns overlap.
  using Turn = std::function<Rest(bool stirred)>;

  // `lane_of` is by card. The threads have the caller's CPUs and priority.
  explicit Chassis(std::span<const std::size_t> lane_of);
  Chassis(const Chassis&) = delete;
  Chassis& operator=(const Chassis&) = delete;
  ~Chassis();  // after every run() has returned

  // Has the card's turns taken, and returns once it rests for good. Throws what a turn throws.
  void run(std::size_t card, int descriptor, const Turn& turn);

  // The rest are for a card's turn. The first card that runs is charged all of the process's CPU time.
  Nanos cpu_time(std::size_t card);
  std::uint64_t turns_by_others(std::size_t card) const { return cards_[card].turns_by_others; }

 private:
  struct Lane;

  struct alignas(kCacheLine) Card {
    std::atomic<bool> taken = true;  // for a turn, or since it is not running
    std::atomic<bool> stirred = false;
    std::atomic<bool> deaf = false;
    std::atomic<TrueTime>* due = nullptr;  // in its lane's table
    Lane* lane = nullptr;
    const Turn* turn = nullptr;
    std::uint64_t turns_by_others = 0;
    Nanos cpu_time{0};
    std::atomic<bool> running = false;
    std::promise<void> ended;
  };

  struct alignas(kCacheLine) Lane {
    std::atomic<TrueTime> due = TrueTime::max();  // when it should next begin a turn
    std::vector<Card*> cards;
    std::vector<std::atomic<TrueTime>> dues;  // of those
    Descriptor events;
    Descriptor bell;
    std::size_t looked_to = 0;  // among the other lanes
    std::jthread thread;
  };

  static std::pair<Card*, TrueTime> earliest(const Lane& lane);
  static void listen(Lane& lane, Nanos longest);
  static void take_turn(Card& card, bool own);
  bool help(Lane& lane, TrueTime now);
  void work(const std::stop_token& stop, Lane& lane);

  std::deque<Card> cards_;
  std::deque<Lane> lanes_;
  std::atomic<Nanos> cpu_time_charged_{0ns};
};

}  // namespace fabric::runtime
