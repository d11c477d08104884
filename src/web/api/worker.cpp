#include "web/api/worker.h"

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>

#include "host/runtime/priority.h"

namespace fabric::api {

struct Worker::Thread {
  std::mutex mutex;
  std::unique_ptr<boost::asio::thread_pool> pool;
  bool ended = false;
};

Worker::Worker() : thread_(std::make_shared<Thread>()) {}

Worker::~Worker() {
  {
    const std::lock_guard lock(thread_->mutex);
    thread_->ended = true;
  }
  thread_->pool.reset();
}

void Worker::Post::operator()(std::function<void()> task, std::chrono::milliseconds delay) const {
  if (!thread) return delay.count() == 0 ? task() : void();
  const std::lock_guard lock(thread->mutex);
  if (thread->ended) return;
  if (!thread->pool) thread->pool = std::make_unique<boost::asio::thread_pool>(1);
  auto timer = std::make_shared<boost::asio::steady_timer>(*thread->pool, delay);
  boost::asio::steady_timer& waiting = *timer;
  waiting.async_wait([timer = std::move(timer), task = std::move(task)](boost::system::error_code) {
    runtime::run_in_background();
    task();
  });
}

}  // namespace fabric::api
