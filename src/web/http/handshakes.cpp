#include "web/http/handshakes.h"

#include <boost/asio/post.hpp>

#include "host/runtime/priority.h"

namespace fabric::http {

constexpr std::size_t kThreads = 2;

void Handshakes::post(const std::string& client, Step step) {
  const std::lock_guard lock(mutex_);
  if (stopped_) return;
  if (!pool_) pool_.emplace(kThreads);
  waiting_[client].push_back(std::move(step));
  boost::asio::post(*pool_, [this] { run_next(); });
}

void Handshakes::run_next() {
  runtime::run_in_turn();
  std::unique_lock lock(mutex_);
  if (waiting_.empty()) return;
  auto next = waiting_.upper_bound(last_served_);
  if (next == waiting_.end()) next = waiting_.begin();
  last_served_ = next->first;
  const Step step = std::move(next->second.front());
  next->second.pop_front();
  if (next->second.empty()) waiting_.erase(next);
  lock.unlock();
  step();
}

void Handshakes::stop() {
  decltype(waiting_) dropped;
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    dropped.swap(waiting_);
  }
  pool_.reset();
}

}  // namespace fabric::http
