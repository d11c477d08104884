// A few threads that help their caller through a list of short jobs.
#pragma once

#include <atomic>
#include <boost/asio/post.hpp>
#include <deque>
#include <functional>
#include <latch>

#include "host/runtime/worker.h"

namespace fabric::runtime {

class WorkerPool {
 public:
  // Each helper calls `prepare` as it starts.
  WorkerPool(
      const char* name, std::size_t jobs_for_a_helper, std::size_t most_helpers,
      std::function<void()> prepare = [] {})
      : name_(name),
        jobs_for_a_helper_(jobs_for_a_helper),
        most_helpers_(most_helpers),
        prepare_(std::move(prepare)) {}

  // Returns once `job` has run for every number below `count`. A helper that wakes late holds up nothing.
  void run(std::size_t count, std::function<void(std::size_t)> job) {
    run(count, count / jobs_for_a_helper_, std::move(job));
  }
  void run(std::size_t count, std::size_t helpers, std::function<void(std::size_t)> job) {
    const auto round = std::make_shared<Round>(count, std::move(job));
    for (std::size_t helper = 0; helper < std::min(helpers, most_helpers_); ++helper) {
      if (helper == helpers_.size()) boost::asio::post(helpers_.emplace_back(name_).context(), prepare_);
      boost::asio::post(helpers_[helper].context(), [round] { round->work(); });
    }
    round->work();
    round->done.wait();
  }

 private:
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
  std::size_t jobs_for_a_helper_;
  std::size_t most_helpers_;
  std::function<void()> prepare_;
  std::deque<Worker> helpers_;
};

}  // namespace fabric::runtime
