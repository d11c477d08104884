#include "host/runtime/mailbox.h"

#include <sys/eventfd.h>

namespace fabric::runtime {

Mailbox::Mailbox() : bell_(checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot open an eventfd")) {}

void Mailbox::post(Task task, TrueTime wake_by) {
  {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(task));
    wake_by_ = std::min(wake_by_, wake_by);
    if (wake_by >= asleep_until_) return;
    asleep_until_ = TrueTime::min();
  }
  eventfd_write(bell_.get(), 1);
}

TrueTime Mailbox::plan_sleep(TrueTime wanted) {
  const std::lock_guard lock(mutex_);
  return asleep_until_ = std::min(wanted, wake_by_);
}

void Mailbox::silence_bell() {
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
}

void Mailbox::run_tasks(const std::function<LocalTime()>& now) {
  {
    const std::lock_guard lock(mutex_);
    running_.swap(waiting_);
    wake_by_ = TrueTime::max();
    asleep_until_ = TrueTime::min();
  }
  for (const Task& task : running_) task(now());
  running_.clear();
}

}  // namespace fabric::runtime
