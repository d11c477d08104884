#include "api/worker.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>

#include "http/priority.h"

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

Worker::Post Worker::poster() const {
  return [thread = thread_](std::function<void()> task) {
    const std::lock_guard lock(thread->mutex);
    if (thread->ended) return;
    if (!thread->pool) thread->pool = std::make_unique<boost::asio::thread_pool>(1);
    boost::asio::post(*thread->pool, [task = std::move(task)] {
      http::lower_priority_once();
      task();
    });
  };
}

}  // namespace fabric::api
