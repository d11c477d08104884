// The drills of a plant's regions, each on a thread of its own with its own judge and clients.
#pragma once

#include <condition_variable>
#include <mutex>

#include "lab/harness/harness.h"
#include "lab/sim/federation.h"

namespace fabric::lab {

// In a simulation only one thread runs at a time, in an order that the seed decides.
class Company {
 public:
  Company(std::size_t regions, bool simulated);

  // Runs `play` for each region, and throws what the first to fail threw.
  void perform(const std::function<void(std::size_t region)>& play);

  // Lets time pass until every region has come this far. They all go on at one instant.
  void meet(Harness& harness);

  // For a simulated region.
  void join(Simulation& region) { federation_.add(region); }
  void run_until(std::size_t region, TrueTime time);

 private:
  void pass_turn();
  void await_turn(std::unique_lock<std::mutex>& lock, std::size_t region);

  bool simulated_;
  Federation federation_;
  std::mutex mutex_;
  std::condition_variable turn_passed_;
  std::size_t turn_ = 0;
  std::vector<TrueTime>
      waits_;  // by region: until when. The least for one to begin, and the most once it ends
  TrueTime reached_ = TrueTime::min();
  std::size_t arrivals_ = 0;
  TrueTime resumes_;  // from the latest meeting
  std::exception_ptr failure_;
};

// A region's judge knows only that region, so its clients ask only about that, unless they say otherwise.
inline void keep_to_region(const Plant& plant, web::Request& request) {
  if (plant.region) request.headers.emplace(regions::kRegionHeader, plant.region->name());
}

}  // namespace fabric::lab
