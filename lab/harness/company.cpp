#include "lab/harness/company.h"

#include <thread>

namespace fabric::lab {
namespace {

constexpr Nanos kMeetingLook = 5ms;

struct Abandoned : std::runtime_error {
  Abandoned() : std::runtime_error("another region's drill has failed") {}
};

}  // namespace

Company::Company(std::size_t regions, bool simulated)
    : simulated_(simulated), waits_(regions, TrueTime::min()) {}

void Company::perform(const std::function<void(std::size_t)>& play) {
  std::vector<std::jthread> threads;
  threads.reserve(waits_.size());
  for (std::size_t region = 0; region < waits_.size(); ++region) {
    threads.emplace_back([this, &play, region] {
      std::exception_ptr failure;
      try {
        if (std::unique_lock lock(mutex_); simulated_) await_turn(lock, region);
        play(region);
      } catch (...) {
        failure = std::current_exception();
      }
      const std::lock_guard lock(mutex_);
      if (!failure_) failure_ = failure;
      waits_[region] = TrueTime::max();
      pass_turn();
    });
  }
  threads.clear();
  if (failure_) std::rethrow_exception(failure_);
}

void Company::meet(Harness& harness) {
  std::unique_lock lock(mutex_);
  const std::size_t everyone = (arrivals_++ / waits_.size() + 1) * waits_.size();
  if (arrivals_ == everyone) resumes_ = harness.now() + 2 * kMeetingLook;
  while (arrivals_ < everyone) {
    if (failure_) throw Abandoned();
    lock.unlock();
    harness.run_until(harness.now() + kMeetingLook);
    lock.lock();
  }
  const TrueTime resumes = resumes_;
  lock.unlock();
  harness.run_until(resumes);
}

// A region ends only at a meeting, so no time passes once its simulation has gone.
void Company::run_until(std::size_t region, TrueTime time) {
  std::unique_lock lock(mutex_);
  waits_[region] = time;
  pass_turn();
  await_turn(lock, region);
  if (time <= reached_) return;
  reached_ = time;
  lock.unlock();
  federation_.run_until(time);
}

void Company::pass_turn() {
  turn_ = std::ranges::min_element(waits_) - waits_.begin();
  turn_passed_.notify_all();
}

void Company::await_turn(std::unique_lock<std::mutex>& lock, std::size_t region) {
  turn_passed_.wait(lock, [&] { return turn_ == region; });
  if (failure_) throw Abandoned();
}

}  // namespace fabric::lab
