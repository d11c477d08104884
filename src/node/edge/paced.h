// What one output needs to send from a thread that keeps time, apart from the machine's.
#pragma once

#include <mutex>

#include "node/edge/counts.h"
#include "node/edge/outbox.h"

namespace fabric::edge {

// The machine locks this to touch the output, its outbox or its counts.
class Paced {
 public:
  // Null if the runtime has no such thread.
  static std::unique_ptr<Paced> open(Io& io, EdgeSocket like, std::int64_t packet_rate) {
    auto paced = std::make_unique<Paced>(io, like);
    paced->metronome_ = io.open_metronome(like, packet_rate, std::bind_front(&Paced::step, paced.get()));
    paced->outbox_.send_by(paced->metronome_.get());
    return paced->metronome_ ? std::move(paced) : nullptr;
  }

  Paced(Io& io, EdgeSocket like) : outbox_(io, like) {}

  // What `poll` leaves in the outbox is sent at once, and `left_by` is then told the time.
  void start(Metronome::Step poll, std::function<void(PlantTime)> left_by) {
    const std::lock_guard held(*this);
    poll_ = std::move(poll);
    left_by_ = std::move(left_by);
  }

  void lock() { metronome_->lock(); }
  void unlock() { metronome_->unlock(); }
  void set_time(LocalTime local, PlantTime plant) { metronome_->set_time(local, plant); }

  // For a hand-over. Once this has returned, the thread sends nothing until it is let go.
  void halt(bool halted) {
    const std::lock_guard held(*this);
    halted_ = halted;
  }

  // Meanwhile, takes the steps that a punctual thread would have taken.
  void step_through(PlantTime until) {
    constexpr Nanos kLongestGap = 100ms;  // a longer one is a step of the clock
    const std::lock_guard held(*this);
    for (PlantTime time = std::clamp(std::exchange(stepped_to_, until), until - kLongestGap, until);
         time <= until;) {
      const PlantTime next = poll_(time);
      outbox_.send();
      left_by_(time);
      time = std::max(next, time + 1us);
    }
  }

  Outbox& outbox() { return outbox_; }
  Counts& counts() { return counts_; }

 private:
  PlantTime step(PlantTime now) {
    if (!poll_ || halted_) return PlantTime::max();
    const PlantTime next = poll_(now);
    outbox_.send();
    left_by_(metronome_->now());
    return next;
  }

  Outbox outbox_;
  Counts counts_;
  Metronome::Step poll_;
  std::function<void(PlantTime)> left_by_;
  bool halted_ = false;
  PlantTime stepped_to_;
  std::unique_ptr<Metronome> metronome_;
};

}  // namespace fabric::edge
