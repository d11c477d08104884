// A few threads that help their caller through a list of short jobs.
#pragma once

#include <atomic>
#include <boost/asio/post.hpp>
#include <deque>
#include <functional>
#include <latch>

#include "host/runtime/worker.h"

namespace fabric::runtime {

class Gang {
 public:
  explicit Gang(const char* name) : name_(name) {}

  // Returns once `job` has run for every number below `count`. A helper that wakes late holds up nothing.
  void run(std::size_t count, std::function<void(std::size_t)> job) {
    const auto round = std::make_shared<Round>(count, std::move(job));
    for (std::size_t helper = 0; helper < std::min(count / kJobsForAHelper, kMostHelpers); ++helper) {
      if (helper == helpers_.size()) helpers_.emplace_back(name_);
      boost::asio::post(helpers_[helper].context(), [round] { round->work(); });
    }
    round->work();
    round->done.wait();
  }

 private:
  static constexpr std::size_t kJobsForAHelper = 24;
  static constexpr std::size_t kMostHelpers = 3;

  struct Round {
    Round(std::size_t jobs, std::function<void(std::size_t)> each)
        : count(jobs), job(std::move(each)), done(static_cast<std::ptrdiff_t>(jobs)) {}

    void work() {
      for (std::size_t number = next++; number < count; number = next++) {
        job(number);
        done.count_down();
      }
    }

    std::size_t count;
    std::function<void(std::size_t)> job;
    std::latch done;
    std::atomic<std::size_t> next = 0;
  };

  const char* name_;
  std::deque<Worker> helpers_;
};

}  // namespace fabric::runtime
