// What the harnesses of real processes share: timers, web clients, and the rings on this host.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>

#include "host/runtime/mapping.h"
#include "lab/harness/harness.h"
#include "web/http/client.h"

namespace fabric::lab {

class RealTime : public Harness {
 public:
  TrueTime launched() const override { return launched_; }
  TrueTime now() const override;
  void at(TrueTime time, std::function<void()> task) override;
  void run_until(TrueTime time) override { context_.run_for(time - now()); }
  void aside(std::function<void()> work) override;
  void flush() override;
  void request(ProcessId to, web::Request request, OnResponse done) override;

 protected:
  RealTime();

  // Call once for each process, in order.
  void connect(std::string_view url, const http::Access& access) {
    clients_.emplace_back(context_, url, access);
  }

  // Starts the judge on every ring in the plant's folder. With no `readers`, the rings' size decides.
  void watch(const Plant& plant, const std::filesystem::path& dir, unsigned readers, Judge& judge);

  // False if the destination's ring is not there yet.
  bool watch_added(const Plant& plant, const std::filesystem::path& dir, DestinationId id, Judge& judge);

 private:
  Bytes map_ring(const std::filesystem::path& path);

  boost::asio::io_context context_{1};
  boost::asio::signal_set signals_{context_, SIGINT, SIGTERM};
  TrueTime launched_;
  std::vector<http::Client> clients_;
  std::vector<std::unique_ptr<runtime::Mapping>> rings_;
  boost::asio::thread_pool worker_{1};
};

}  // namespace fabric::lab
