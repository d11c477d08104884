// The limit on queries that wait for a thread. Each holds a connection, though its client may have gone.
#pragma once

#include <atomic>
#include <memory>

#include "web/http/server.h"

namespace fabric::http {

// For any thread. Copies share one count.
class QueryQueue {
 public:
  using Post = std::function<void(std::function<void()>)>;

  explicit QueryQueue(const Limits& limits = {}) : most_(limits.queued_queries), wait_(limits.query_wait) {}

  // Gives `done` the reply, built on the thread that `post` leads to. If too many wait, or this one has
  // waited too long, it is a refusal and nothing is built.
  void add(const Post& post, std::function<web::Response()> build,
           std::function<void(web::Response)> done) const;

 private:
  std::size_t most_;
  std::chrono::milliseconds wait_;
  std::shared_ptr<std::atomic<std::size_t>> waiting_ = std::make_shared<std::atomic<std::size_t>>(0);
};

// A builder that throws answers 500.
web::Response build_safely(const std::function<web::Response()>& build);

}  // namespace fabric::http
