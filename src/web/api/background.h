// A thread of low priority, for work that is too long for the machine's thread and is not a reply.
#pragma once

#include <chrono>
#include <functional>
#include <memory>

namespace fabric::api {

// Its thread starts with the first task, and ends with it. No task may own it.
class Background {
  struct Thread;

 public:
  // For any thread, and safe to keep: once the worker has ended, it drops the task. With no thread, as in a
  // simulation, it runs the task at once, unless that has a delay.
  struct Post {
    void operator()(std::function<void()> task, std::chrono::milliseconds delay = {}) const;

    std::shared_ptr<Thread> thread;
  };

  Background();
  ~Background();
  Background(const Background&) = delete;
  Background& operator=(const Background&) = delete;

  Post poster() const { return {thread_}; }

 private:
  std::shared_ptr<Thread> thread_;
};

}  // namespace fabric::api
