// A thread of low priority, for work that is too long for the machine's thread and is not a reply.
#pragma once

#include <functional>
#include <memory>

namespace fabric::api {

// Its thread starts with the first task, and ends with it. No task may own it.
class Worker {
 public:
  using Post = std::function<void(std::function<void()>)>;

  Worker();
  ~Worker();
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  // For any thread, and safe to keep: once the worker has ended, it drops the task.
  Post poster() const;

 private:
  struct Thread;
  std::shared_ptr<Thread> thread_;
};

}  // namespace fabric::api
