// Threads for the arithmetic of TLS handshakes, which would otherwise stand in line with takes. Addresses
// take turns, so that one client's many connections do not hold up another's first.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace fabric::http {

class Handshakes {
 public:
  using Step = std::function<void()>;

  // For any thread. The first call starts the threads.
  void post(const std::string& client, Step step);

  // Waits for the steps that have begun, and drops all others, now and later.
  void stop();

 private:
  void run_next();

  std::mutex mutex_;
  bool stopped_ = false;
  std::map<std::string, std::deque<Step>> waiting_;
  std::string last_served_;
  std::optional<boost::asio::thread_pool> pool_;
};

}  // namespace fabric::http
