// A named thread that runs an Asio context, and sleeps when it has nothing to do.
#pragma once

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>
#include <utility>

namespace fabric::runtime {

class Worker {
 public:
  explicit Worker(const char* name)
      : thread_([this, name] {
          pthread_setname_np(pthread_self(), name);
          const auto stay = boost::asio::make_work_guard(context_);
          context_.run();
        }) {}
  ~Worker() { stop(); }

  boost::asio::io_context& context() { return context_; }

  // Waits for the running handler. Those that have not begun never will.
  void stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  boost::asio::io_context context_{1};
  std::thread thread_;
};

}  // namespace fabric::runtime
