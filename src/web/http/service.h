// What all of one server's connections share. Private to this folder.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <unordered_map>

#include "host/security/socket.h"
#include "web/http/handshakes.h"
#include "web/http/hold_ups.h"
#include "web/http/idlers.h"
#include "web/http/query_queue.h"
#include "web/http/quota.h"
#include "web/http/rate_limit.h"
#include "web/http/server.h"

namespace fabric::http {

using security::Socket;
using security::Strand;
using security::TcpSocket;

class Service;

// Lives only as long as an operation of its own is pending. Everyone else holds it weakly, so that it never
// outlives its io_context.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(std::shared_ptr<Service> service, Strand strand, Quota::Share place);
  virtual ~Connection();

  const Strand& strand() const { return strand_; }

  // On the strand.
  virtual void disconnect() = 0;

 protected:
  template <class Derived>
  std::shared_ptr<Derived> shared_as() {
    return std::static_pointer_cast<Derived>(shared_from_this());
  }

  const std::shared_ptr<Service> service_;
  const Quota::Share place_;  // among its client's connections

 private:
  Strand strand_;
};

class Service {
 public:
  Service(const ServerOptions& options, web::Handler handler)
      : options_(options), limits_(options_.limits), handler_(std::move(handler)) {}

  const ServerOptions& options() const { return options_; }
  const Limits& limits() const { return limits_; }

  RateLimit& rate_of(bool reads) { return reads ? reads_ : changes_; }
  Idlers& idlers() { return idlers_; }
  Quota& refusals() { return refusals_; }  // which hold a descriptor too, for a moment
  Quota& bodies() { return bodies_; }
  Quota& replies() { return replies_; }
  Handshakes& handshakes() { return handshakes_; }
  HoldUps& hold_ups() { return hold_ups_; }

  // At a limit, a connection that is only waiting for its client makes way. Null if all are at work.
  Quota::Share find_place(const std::string& client);

  // A body that several clients are sent takes room once, and from no address. Null if there is none.
  Quota::Share room_for_shared(const std::shared_ptr<const std::string>& body);

  // Long replies are sent a piece at a time, in turn, so that a take waits behind one piece at most.
  void send_in_turn(const Strand& strand, std::function<void()> send_piece);

  // False if the server has stopped.
  bool admit(const std::shared_ptr<Connection>& connection);
  void forget(const Connection* connection);

  // Runs a call into the handler's side, unless the server has stopped.
  void unless_stopped(const std::function<void(const web::Handler&)>& call);

  // Runs `task` with the connection on its strand. False if it or the server has gone. For any thread.
  template <class Derived, class Task>
  bool post(const std::weak_ptr<Derived>& weak, Task task) {
    const std::lock_guard lock(mutex_);
    auto connection = stopped_ ? nullptr : weak.lock();
    if (!connection) return false;
    const Strand strand = connection->strand();
    boost::asio::post(strand,
                      [held = std::move(connection), task = std::move(task)]() mutable { task(*held); });
    return true;
  }

  // Builds a query's reply at low priority, or refuses it if too many wait or it waited too long.
  void build_query(std::function<web::Response()> build, std::function<void(web::Response)> done);

  void stop();

 private:
  using Turns = std::deque<std::pair<Strand, std::function<void()>>>;

  void give_next_turn(const std::shared_ptr<Turns>& turns);
  Quota quota_of(std::size_t each) const { return {each, each * limits_.full_clients}; }

  const ServerOptions options_;
  const Limits& limits_;
  Quota places_ = quota_of(limits_.connections);
  Quota refusals_ = quota_of(limits_.connections);
  Quota bodies_ = quota_of(limits_.bytes_in_transit);
  Quota replies_ = quota_of(limits_.bytes_in_transit);
  Idlers idlers_;
  Handshakes handshakes_;
  HoldUps hold_ups_{HoldUps::Clock::now()};
  RateLimit reads_{limits_.requests_per_second, limits_.requests_per_second};
  RateLimit changes_{limits_.requests_per_second, limits_.requests_per_second};

  std::shared_mutex handler_mutex_;
  web::Handler handler_;

  std::mutex mutex_;
  bool stopped_ = false;
  std::unordered_map<const Connection*, std::weak_ptr<Connection>> connections_;
  std::unordered_map<const std::string*, std::weak_ptr<const void>> shared_rooms_;
  std::weak_ptr<Turns> turns_;                          // the context owns them, as it does each connection
  std::optional<boost::asio::thread_pool> query_pool_;  // started by the first query: most processes get none
  QueryQueue queries_{limits_};
};

}  // namespace fabric::http
