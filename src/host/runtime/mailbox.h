// Hands tasks to the machine's thread, and wakes it only if it would otherwise sleep too long.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "base/io/lending_mutex.h"
#include "host/runtime/system.h"

namespace fabric::runtime {

class Mailbox {
 public:
  using Task = std::function<void(LocalTime now)>;

  Mailbox();

  // For any thread. The task runs at the next wake-up, which comes by `wake_by`.
  void post(Task task, TrueTime wake_by = TrueTime::min());

  // The rest are for the machine's thread. It sleeps on `bell`, at most until the time that this returns.
  TrueTime plan_sleep(TrueTime wanted);
  int bell() const { return bell_.get(); }
  void silence_bell();
  void run_tasks(const std::function<LocalTime()>& now);

 private:
  Descriptor bell_;
  std::vector<Task> running_;

  LendingMutex mutex_;
  std::vector<Task> waiting_;
  TrueTime wake_by_ = TrueTime::max();
  TrueTime asleep_until_ = TrueTime::min();
};

}  // namespace fabric::runtime
