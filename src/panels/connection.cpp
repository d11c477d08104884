#include "panels/connection.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

namespace fabric::panels {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr int kMessagesInATurn = 64;
constexpr std::size_t kMostUnanswered = 32;         // then the client is not read, and TCP holds it back
constexpr std::size_t kBacklogToPause = 1U << 16U;  // likewise
constexpr std::size_t kBacklogToDrop = 8U << 20U;   // more than every table of the largest plant

// Any web page can make a browser on an allowed host post commands to this port.
bool is_from_a_browser(std::string_view opening) {
  return opening.starts_with("POST /") || opening.starts_with("GET /");
}

SalvoRequest request_for(const Order& order, const Matrix& matrix) {
  SalvoRequest request{
      .id = routing::fresh_id("panel"),
      .who = order.who,
      .intent = order.intent,
      .override_locks = order.override_locks,
      .edition = matrix.plant().edition.number(),
      .patience = {.age = [came = order.came.value()] { return Time::clock::now() - came; }}};
  if (verb_of(order.intent) == Verb::take) {
    request.routes = matrix.routes_for(order.connects);
    return request;
  }
  for (const Connect& connect : order.connects) {
    if (const DestinationId id = matrix.destinations().id_of(connect.destination); id != kNone)
      request.routes.push_back({.destination = id});
  }
  return request;
}

}  // namespace

Connection::Connection(Surroundings with, asio::ip::tcp::socket socket, std::unique_ptr<Session> session,
                       Time absent_at)
    : with_(with),
      socket_(std::move(socket)),
      quiet_(socket_.get_executor()),
      session_(std::move(session)),
      arrivals_(absent_at) {
  error_code gone;  // the first read will say so
  socket_.set_option(asio::ip::tcp::no_delay(true), gone);
  socket_.set_option(asio::socket_base::keep_alive(true), gone);
  look_at_socket();
}

void Connection::look_at_socket() {
  const Time before = Time::clock::now();  // since the process may be frozen between the two
  error_code gone;
  const std::size_t waiting = socket_.available(gone);
  if (!gone) arrivals_.look(before, unread_.size() + waiting);
}

void Connection::tell(Bulletin& bulletin) {
  session_->tell(bulletin);
  if (bulletin.changes.names && for_next_edition_) submit(*std::move(for_next_edition_));
  empty_outbox();
}

bool Connection::is_ahead() const {
  return unanswered_ + session_->outbox.orders.size() >= kMostUnanswered ||
         session_->outbox.bytes.size() >= kBacklogToPause;
}

// Called whenever something that it may have waited for has happened.
void Connection::proceed() {
  if (!is_open()) return;
  if (!receiving_) read_messages();
  empty_outbox();
  if (receiving_ || !is_open() || is_ahead()) return;
  receiving_ = true;
  if (unread_.empty()) return receive();
  asio::post(socket_.get_executor(), [self = shared_from_this()] {
    self->receiving_ = false;
    self->proceed();
  });
}

void Connection::read_messages() {
  if (unread_.empty()) return;
  for (int turn = 0; turn < kMessagesInATurn && !unread_.empty() && !is_ahead(); ++turn) {
    const bool was_gathering = session_->is_gathering();
    const std::size_t taken = session_->read(last_heard_, unread_);
    unread_.remove_prefix(taken);
    const Time came = arrivals_.read(taken);
    if (!was_gathering) order_began_ = came;
    if (date_orders()) order_began_ = came;  // the message that ends one press may begin the next
  }
  wait_for_quiet();
}

// Returns whether any was new.
bool Connection::date_orders() {
  bool any = false;
  for (Order& order : session_->outbox.orders) {
    any = any || !order.came;
    order.came = order.came.value_or(order_began_);
  }
  return any;
}

// A press is not over while more of it waits to be read, however long this thread was held up.
void Connection::wait_for_quiet() {
  error_code gone;
  if (!unread_.empty() || socket_.available(gone) > 0) return;
  const Time next = session_->on_quiet(Time::clock::now());
  if (next == Time::max()) return;
  quiet_.expires_at(next);
  quiet_.async_wait([self = shared_from_this()](error_code replaced) {
    if (replaced) return;
    self->wait_for_quiet();
    self->empty_outbox();
  });
}

// It waits and then reads, so that no byte is ever out of sight of `wait_for_quiet`.
void Connection::receive() {
  socket_.async_receive(asio::buffer(buffer_, 1), asio::socket_base::message_peek,
                        [this, self = shared_from_this()](error_code error, std::size_t) {
                          if (!error)
                            unread_ = {buffer_.data(), socket_.read_some(asio::buffer(buffer_), error)};
                          if (error) return close();
                          if (!std::exchange(has_spoken_, true) && is_from_a_browser(unread_))
                            return drop("it speaks HTTP");
                          // A panel that leaves Nagle's algorithm on sends nothing more until TCP has
                          // acknowledged this.
                          const int on = 1;
                          setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
                          last_heard_ = Time::clock::now();
                          receiving_ = false;
                          proceed();
                        });
}

void Connection::empty_outbox() {
  Outbox& outbox = session_->outbox;
  date_orders();
  for (Order& order : std::exchange(outbox.orders, {})) submit(std::move(order));
  if (!is_open()) return;
  if (outbox.hang_up) return drop("its message has no end");
  if (outbox.bytes.size() > kBacklogToDrop) return drop("it does not read what it is sent");
  if (!sending_.empty() || outbox.bytes.empty()) return;
  sending_ = std::exchange(outbox.bytes, {});
  asio::async_write(socket_, asio::buffer(sending_),
                    [self = shared_from_this()](error_code /*gone*/, std::size_t) {
                      // A client that has gone may have left commands, which are read before its end is.
                      std::string().swap(self->sending_);
                      self->proceed();
                    });
}

void Connection::submit(Order order) {
  for_next_edition_.reset();
  ++with_.counts.requests;
  ++unanswered_;
  SalvoRequest request = request_for(order, with_.matrix);
  request.caller.panel = with_.address;
  // The registry may keep this past the end of the sockets' context, so it must not own the connection.
  SalvoCallback done = [weak = weak_from_this(), executor = socket_.get_executor(), order = std::move(order),
                        edition = with_.matrix.plant().edition.number(),
                        turn = ++orders_](std::shared_ptr<const SalvoResult> result) mutable {
    asio::post(executor, [=, order = std::move(order), result = std::move(result)]() mutable {
      if (const auto self = weak.lock()) self->on_answer(std::move(order), edition, turn, *result);
    });
  };
  // An operator whose press was held up for so long has moved on, and may have taken something else.
  if (request.routes.empty() || request.patience.left() <= 0ns)
    return done(std::make_shared<const SalvoResult>());
  with_.service.submit(std::move(request), std::move(done));
}

void Connection::on_answer(Order order, std::uint32_t edition, std::uint64_t turn,
                           const SalvoResult& result) {
  --unanswered_;
  // The plant changed under it. It is read again by the new one, unless it would then overtake a later order.
  if (result.stale && turn == orders_) {
    if (edition == with_.matrix.plant().edition.number()) {
      for_next_edition_ = std::move(order);
    } else {
      submit(std::move(order));
    }
    return proceed();
  }
  Order::Accepted accepted;
  for (const RouteResult& route : result.routes) {
    if (result.outcome == Outcome::accepted && route.state != TakeState::rejected)
      accepted.insert(with_.matrix.destinations().number_of(route.destination));
  }
  if (accepted.empty() || accepted.size() < result.routes.size()) ++with_.counts.refused;
  order.on_answer(accepted);
  proceed();
}

void Connection::drop(std::string_view cause) {
  error_code gone;
  // Ever more rarely, so that no client can fill the log.
  if (std::has_single_bit(++with_.counts.dropped))
    spdlog::warn("the panel at {} is dropped: {}", socket_.remote_endpoint(gone).address().to_string(),
                 cause);
  close();
}

// A script may send its connect and hang up at once.
void Connection::close() {
  error_code gone;
  socket_.close(gone);
  quiet_.cancel();
  session_->on_quiet(Time::max());
  empty_outbox();
}

}  // namespace fabric::panels
