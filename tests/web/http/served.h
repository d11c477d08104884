// A server on a free loopback port, with threads of its own.
#pragma once

#include <boost/asio/io_context.hpp>
#include <thread>

#include "web/http/server.h"

namespace fabric::test {

class Served {
 public:
  explicit Served(web::Handler handler, const http::Limits& limits = {}, std::uint16_t port = 0)
      : server_(context_, {.port = port, .limits = limits, .pipelines = pipelines_}, std::move(handler)) {
    for (auto& thread : threads_) thread = std::jthread([this] { context_.run(); });
  }

  ~Served() { context_.stop(); }

  std::uint16_t port() const { return server_.port(); }
  std::string url() const { return "http://127.0.0.1:" + std::to_string(port()); }

  bool holds_requests() const { return pipelines_->hold_requests(); }

 private:
  std::shared_ptr<http::Pipelines> pipelines_ = std::make_shared<http::Pipelines>();
  boost::asio::io_context context_;
  http::Server server_;
  std::jthread threads_[2];
};

}  // namespace fabric::test
