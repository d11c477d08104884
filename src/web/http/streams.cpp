#include "web/http/streams.h"

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <deque>

namespace fabric::security {

// Beast finds this by the socket's type. A WebSocket marks its own end, so TLS need not say so again.
template <class Handler>
void async_teardown(boost::beast::role_type role, Socket& socket, Handler&& handler) {
  boost::beast::websocket::async_teardown(role, socket.next_layer(), std::forward<Handler>(handler));
}

}  // namespace fabric::security

namespace fabric::http {
namespace {

using beast::error_code;
using Message = std::shared_ptr<const std::string>;

constexpr std::size_t kMaxClientMessage = 64 << 10;

// So that a flood of empty messages is bounded too.
std::size_t cost_of(const Message& message) { return message->size() + 64; }

// Senders count what they queue at once, so nothing piles up on the way to the strand either.
struct Backlog {
  std::atomic<std::size_t> bytes = 0;
  std::atomic<std::size_t> largest = 0;  // message since it was empty: one of any size must get through
  std::atomic<bool> ended = false;
};

// Writes queued messages one at a time. A pending read keeps it alive, and notices the client leaving.
class Outlet : public Connection {
 public:
  Outlet(std::shared_ptr<Service> service, Strand strand, Quota::Share place, web::Response response)
      : Connection(std::move(service), std::move(strand), std::move(place)), response_(std::move(response)) {}

  // A null message ends the stream.
  void enqueue(Message message) {
    queue_.push_back(std::move(message));
    if (queue_.size() == 1) write_next();
  }

  void disconnect() final {
    backlog_->ended = true;
    error_code ignored;
    socket().next_layer().close(ignored);
  }

 protected:
  virtual Socket& socket() = 0;
  virtual void read() = 0;
  virtual void write(const std::string& message) = 0;
  virtual void finish() = 0;

  void on_open(error_code error);

  auto after_write() {
    return [self = shared_as<Outlet>()](error_code error, std::size_t) {
      if (error) return self->disconnect();
      self->backlog_->bytes -= cost_of(self->queue_.front());
      self->queue_.pop_front();
      if (!self->queue_.empty()) self->write_next();
    };
  }

  web::Response response_;

 private:
  void write_next() { queue_.front() ? write(*queue_.front()) : finish(); }

  const std::shared_ptr<Backlog> backlog_ = std::make_shared<Backlog>();
  std::deque<Message> queue_;
};

class Sender : public web::Stream {
 public:
  Sender(std::shared_ptr<Service> service, std::weak_ptr<Outlet> outlet, std::shared_ptr<Backlog> backlog)
      : service_(std::move(service)), outlet_(std::move(outlet)), backlog_(std::move(backlog)) {}

  ~Sender() override { Sender::close(); }

  bool send(Message message) override {
    if (backlog_->ended) return false;
    const std::size_t waiting = backlog_->bytes.fetch_add(cost_of(message));
    if (waiting == 0) backlog_->largest = 0;
    const std::size_t spared =
        backlog_->largest.exchange(std::max(backlog_->largest.load(), cost_of(message)));
    if (waiting > service_->limits().stream_queue_bytes + spared) {
      backlog_->ended = true;
      service_->post(outlet_, [](Outlet& outlet) { outlet.disconnect(); });
      return false;
    }
    return service_->post(outlet_,
                          [message = std::move(message)](Outlet& outlet) { outlet.enqueue(message); });
  }

  void close() override {
    if (!backlog_->ended.exchange(true))
      service_->post(outlet_, [](Outlet& outlet) { outlet.enqueue(nullptr); });
  }

 private:
  const std::shared_ptr<Service> service_;
  const std::weak_ptr<Outlet> outlet_;
  const std::shared_ptr<Backlog> backlog_;
};

void Outlet::on_open(error_code error) {
  if (error) return disconnect();
  read();
  auto sender = std::make_shared<Sender>(service_, shared_as<Outlet>(), backlog_);
  service_->unless_stopped([&](const web::Handler&) { response_.on_stream(std::move(sender)); });
}

// A body with no length, which ends when the connection does.
class BodyOutlet final : public Outlet {
 public:
  BodyOutlet(std::shared_ptr<Service> service, Socket socket, Quota::Share place, web::Response response)
      : Outlet(std::move(service), socket.get_executor(), std::move(place), std::move(response)),
        socket_(std::move(socket)) {}

  void open(const BeastRequest&) {
    opening_.result(response_.status);
    opening_.keep_alive(false);
    opening_.set(beast::http::field::content_type, response_.content_type);
    opening_.set(beast::http::field::cache_control, "no-store");
    set_headers(opening_, response_.headers);
    opening_.body() = std::move(response_.body);
    give_up_after(service_->limits().transfer);
    beast::http::async_write(socket_, opening_,
                             [self = shared_as<BodyOutlet>()](error_code error, std::size_t) {
                               std::string().swap(self->opening_.body());
                               self->timer_.cancel();
                               self->on_open(error);
                             });
  }

 private:
  Socket& socket() override { return socket_; }

  void give_up_after(std::chrono::milliseconds time) {
    timer_.expires_after(time);
    timer_.async_wait([weak = std::weak_ptr(shared_as<BodyOutlet>())](error_code cancelled) {
      if (const auto self = weak.lock(); self && !cancelled) self->disconnect();
    });
  }

  void read() override {
    socket_.async_read_some(
        asio::buffer(&unwanted_, 1),
        [self = shared_as<BodyOutlet>()](error_code, std::size_t) { self->disconnect(); });
  }

  void write(const std::string& message) override {
    asio::async_write(socket_, asio::buffer(message), after_write());
  }

  void finish() override {
    give_up_after(service_->limits().transfer);
    socket_.finish_sending([self = shared_as<BodyOutlet>()](error_code) { self->disconnect(); });
  }

  Socket socket_;
  asio::steady_timer timer_{strand()};
  BeastResponse opening_;
  char unwanted_ = 0;
};

class WebSocketOutlet final : public Outlet {
 public:
  WebSocketOutlet(std::shared_ptr<Service> service, Socket socket, Quota::Share place, web::Response response)
      : Outlet(std::move(service), socket.get_executor(), std::move(place), std::move(response)),
        stream_(std::move(socket)) {}

  // Beast answers 400 itself to a request that is no WebSocket handshake.
  void open(const BeastRequest& request) {
    const Limits& limits = service_->limits();
    stream_.set_option(beast::websocket::stream_base::timeout{limits.transfer, limits.idle, true});
    stream_.set_option(beast::websocket::stream_base::decorator(
        [headers = response_.headers](beast::websocket::response_type& reply) {
          set_headers(reply, headers);
        }));
    stream_.read_message_max(kMaxClientMessage);
    stream_.auto_fragment(false);
    stream_.async_accept(request,
                         [self = shared_as<WebSocketOutlet>()](error_code error) { self->on_open(error); });
  }

 private:
  Socket& socket() override { return stream_.next_layer(); }

  void read() override {
    stream_.async_read(input_,
                       beast::bind_front_handler(&WebSocketOutlet::on_read, shared_as<WebSocketOutlet>()));
  }

  void on_read(error_code error, std::size_t) {
    if (error) return disconnect();
    if (response_.on_message) {
      service_->unless_stopped(
          [&](const web::Handler&) { response_.on_message(beast::buffers_to_string(input_.data())); });
    }
    input_.clear();
    read();
  }

  void write(const std::string& message) override {
    stream_.async_write(asio::buffer(message), after_write());
  }

  void finish() override {
    stream_.async_close(beast::websocket::close_code::normal,
                        [self = shared_as<WebSocketOutlet>()](error_code) { self->disconnect(); });
  }

  beast::websocket::stream<Socket, false> stream_;
  beast::flat_buffer input_;
};

template <class Kind>
void open_as(const std::shared_ptr<Service>& service, Socket socket, Quota::Share place,
             const BeastRequest& request, web::Response response) {
  const auto outlet =
      std::make_shared<Kind>(service, std::move(socket), std::move(place), std::move(response));
  if (service->admit(outlet)) outlet->open(request);
}

}  // namespace

void start_stream(const std::shared_ptr<Service>& service, Socket socket, Quota::Share place,
                  const BeastRequest& request, web::Response response) {
  const auto open = response.status == web::kWebSocket ? open_as<WebSocketOutlet> : open_as<BodyOutlet>;
  open(service, std::move(socket), std::move(place), request, std::move(response));
}

}  // namespace fabric::http
