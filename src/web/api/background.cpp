#include "web/api/background.h"

#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <optional>

#include "host/runtime/priority.h"
#include "host/runtime/worker.h"

namespace fabric::api {

struct Background::Thread {
  std::mutex mutex;
  std::optional<runtime::Worker> worker;
  bool ended = false;
};

Background::Background() : thread_(std::make_shared<Thread>()) {}

Background::~Background() {
  {
    const std::lock_guard lock(thread_->mutex);
    thread_->ended = true;
  }
  thread_->worker.reset();
}

void Background::Post::operator()(std::function<void()> task, std::chrono::milliseconds delay) const {
  if (!thread) return delay.count() == 0 ? task() : void();
  const std::lock_guard lock(thread->mutex);
  if (thread->ended) return;
  if (!thread->worker) thread->worker.emplace("background");
  auto timer = std::make_shared<boost::asio::steady_timer>(thread->worker->context(), delay);
  boost::asio::steady_timer& waiting = *timer;
  waiting.async_wait([timer = std::move(timer), task = std::move(task)](boost::system::error_code) {
    runtime::run_in_background();
    task();
  });
}

}  // namespace fabric::api
