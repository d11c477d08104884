// One client's socket. It never blocks, takes turns with the others, and holds a bounded amount of memory.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>

#include "panels/arrivals.h"
#include "panels/session.h"
#include "routing/service.h"

namespace fabric::panels {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // All of them outlive it.
  struct Surroundings {
    const routing::Service& service;
    const Matrix& matrix;
    Counts& counts;
    std::uint32_t address = 0;  // the client's
  };

  // The client had not called by `absent_at`.
  Connection(Surroundings with, boost::asio::ip::tcp::socket socket, std::unique_ptr<Session> session,
             Time absent_at);

  void start() { proceed(); }
  void look_at_socket();  // every kBetweenLooks
  void tell(Bulletin& bulletin);
  void drop(std::string_view cause);

  bool is_open() const { return socket_.is_open(); }
  Time last_heard() const { return last_heard_; }

 private:
  void proceed();
  void read_messages();
  bool date_orders();
  void receive();
  void wait_for_quiet();
  void empty_outbox();
  void submit(Order order);
  void on_answer(Order order, std::uint32_t edition, std::uint64_t turn, const SalvoResult& result);
  void close();
  bool is_ahead() const;

  Surroundings with_;
  boost::asio::ip::tcp::socket socket_;
  boost::asio::steady_timer quiet_;
  std::unique_ptr<Session> session_;

  std::array<char, 16'384> buffer_{};
  std::string_view unread_;  // of that
  std::string sending_;
  bool receiving_ = false;  // or waiting for its next turn
  bool has_spoken_ = false;
  Time last_heard_ = Time::clock::now();
  Arrivals arrivals_;
  Time order_began_;  // the earliest that the session's next order can have begun to come

  std::uint64_t orders_ = 0;
  std::size_t unanswered_ = 0;
  std::optional<Order> for_next_edition_;
};

}  // namespace fabric::panels
