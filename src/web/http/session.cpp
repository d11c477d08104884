#include "web/http/session.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/beast/http/write.hpp>

#include "control/timing.h"
#include "web/http/error.h"
#include "web/http/message.h"
#include "web/http/streams.h"

namespace fabric::http {
namespace {

using beast::http::verb;
using boost::system::error_code;

constexpr std::size_t kReadBytes = 64 << 10;
constexpr std::size_t kLargeBytes = 64 << 10;   // a smaller body or reply counts toward no quota
constexpr std::size_t kPieceBytes = 256 << 10;  // of a long reply: about 0.1 ms to send
constexpr char kTlsHandshake = 22;              // the type of a client's first record
constexpr std::size_t kSlowLinkBytesPerSecond = 32 << 10;
constexpr std::chrono::seconds kLinger{1};
constexpr std::chrono::seconds kToCatchUp{1};  // for a server that wakes to reach each of its sockets
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
constexpr std::string_view kProcessing = "HTTP/1.1 102 Processing\r\n\r\n";

web::Response too_many_requests(const Limits& limits) {
  web::Response response = error_response(
      429, fmt::format("more than {} requests a second came from your address; this one was not looked at",
                       limits.requests_per_second));
  response.headers["retry-after"] = "1";
  return response;
}

web::Response too_much_in_transit(const Limits& limits) {
  web::Response response = error_response(
      503, fmt::format("the limit is reached: {} bytes on their way for one address, and {} in all",
                       limits.bytes_in_transit, limits.bytes_in_transit * limits.full_clients));
  response.headers["retry-after"] = "1";
  return response;
}

// By the kernel's clock, which goes on while this process is frozen. A client that has reset its connection
// has given up, so its request counts as too old.
std::chrono::steady_clock::time_point last_received(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  const Nanos age = std::chrono::milliseconds(info.tcpi_last_data_recv);
  return std::chrono::steady_clock::now() - (info.tcpi_state == TCP_CLOSE ? timing::kRequestLife : age);
}

// Its body or its reply may be a backup, or as large.
bool may_be_huge(const BeastRequest& request) {
  return request.target().starts_with("/api/v1/admin/") || request.target() == kLargeSalvosPath;
}

std::size_t body_limit_for(const BeastRequest& request, const Limits& limits) {
  if (may_be_huge(request)) return limits.admin_body_bytes;
  const std::string_view target = request.target();
  const bool has_routes = target.starts_with("/api/v1/salvos") || target.starts_with("/api/v1/saved/");
  return has_routes ? limits.routes_body_bytes : limits.body_bytes;
}

bool changes_plant(const web::Request& request) {
  return request.method != "GET" && request.method != "OPTIONS" &&
         (request.target.starts_with("/api/") || request.target.starts_with("/x-nmos/connection/") ||
          request.target.starts_with("/x-nmos/channelmapping/"));
}

bool wants_progress(const BeastRequest& request) {
  return request.version() >= 11 &&
         beast::http::token_list(request[beast::http::field::connection]).exists(kProgress);
}

class Session : public Connection {
  auto then(void (Session::*step)(error_code, std::size_t)) {
    return beast::bind_front_handler(step, shared_as<Session>());
  }

 public:
  Session(std::shared_ptr<Service> service, TcpSocket socket, std::string peer, Quota::Share place,
          bool over_limit)
      : Connection(std::move(service), socket.get_executor(), std::move(place)),
        limits_(service_->limits()),
        descriptor_(socket.native_handle()),
        socket_(std::move(socket), nullptr),
        timer_(strand()),
        peer_(std::move(peer)),
        buffer_(limits_.header_bytes + kReadBytes),  // Beast sets no limit on a chunk's own header or trailer
        over_limit_(over_limit) {}

  ~Session() override { resume(); }

  // Until a whole request has come, closing the connection loses nothing that the server has looked at.
  void note_waiting() {
    if (over_limit_) return;
    seat_.wait([&service = *service_, weak = std::weak_ptr(shared_as<Session>())] {
      service.post(weak, [](Session& session) { session.disconnect(); });
    });
  }

  void start() {
    error_code ignored;
    socket_.next_layer().set_option(asio::ip::tcp::no_delay(true), ignored);
    set_deadline(limits_.transfer, &Session::disconnect);
    const ServerOptions& options = service_->options();
    if (!options.tls) return on_secured({});
    if (!options.plain.admits || !options.plain.admits(peer_)) return shake_hands();
    socket_.next_layer().async_receive(asio::buffer(&first_byte_, 1), TcpSocket::message_peek,
                                       then(&Session::on_peek));
  }

  void disconnect() override {
    resume();
    seat_.leave();
    clear_deadline();
    error_code ignored;
    if (shaking_hands_) {
      ::shutdown(descriptor_, SHUT_RDWR);  // the socket is another thread's, which this makes give it back
    } else {
      socket_.next_layer().close(ignored);
    }
  }

 private:
  void on_peek(error_code error, std::size_t) {
    in_clear_ = first_byte_ != kTlsHandshake;
    error || in_clear_ ? on_secured(error) : shake_hands();
  }

  void shake_hands() {
    socket_.start_tls(service_->options().tls);
    shaking_hands_ = true;
    socket_.handshake_as_server(
        [self = shared_as<Session>()](error_code error) {
          asio::post(self->strand(), [self, error] { self->on_secured(error); });
        },
        [service = service_, peer = peer_](Handshakes::Step step) {
          service->handshakes().post(peer, std::move(step));
        });
  }

  void on_secured(error_code error) {
    shaking_hands_ = false;
    if (error) return disconnect();
    if (!over_limit_) return await_request();
    refuse(503, fmt::format("the limit is reached: {} connections from one address, and {} in all",
                            limits_.connections, limits_.connections * limits_.full_clients));
  }

  // Setting the timer is a system call, and each request moves the deadline several times. So a timer that is
  // early is left alone, and set again when it runs out.
  void set_deadline(std::chrono::milliseconds after, void (Session::*expired)()) {
    const bool waiting = std::exchange(expired_, expired) != nullptr;
    deadline_ = std::chrono::steady_clock::now() + after;
    if (!waiting || deadline_ < timer_.expiry()) await_deadline();
  }

  // The count tells a wait that was replaced from one that is current, even if both have expired.
  void await_deadline() {
    timer_.expires_at(deadline_);
    timer_.async_wait([self = shared_as<Session>(), wait = ++waits_](error_code) {
      if (wait != self->waits_) return;
      if (self->timer_.expiry() < self->deadline_) return self->await_deadline();
      (*self.*std::exchange(self->expired_, nullptr))();
    });
  }

  void clear_deadline() {
    ++waits_;
    expired_ = nullptr;
    timer_.cancel();
  }

  bool holds_input() { return buffer_.size() > 0 || socket_.holds_input(); }

  void pause() {
    paused_ = socket_.next_layer().is_open();
    if (paused_) service_->options().pipelines->pause(descriptor_, holds_input());
  }

  void resume() {
    if (std::exchange(paused_, false)) service_->options().pipelines->resume(descriptor_);
  }

  void await_request() {
    if (!pipelined_) resume();
    parser_.emplace();
    parser_->header_limit(limits_.header_bytes);
    body_limit_ = limits_.admin_body_bytes;
    parser_->body_limit(body_limit_);
    head_ = false;
    note_waiting();
    if (buffer_.size() > 0) return on_first_bytes({}, 0);
    set_deadline(limits_.idle, &Session::disconnect);
    socket_.async_read_some(buffer_.prepare(kReadBytes), then(&Session::on_first_bytes));
  }

  void on_first_bytes(error_code error, std::size_t size) {
    if (error) return disconnect();
    buffer_.commit(size);
    first_read_ = std::chrono::steady_clock::now();
    if (size > 0) {
      buffered_since_ = pipelined_ ? emptied_ : first_read_;
      if (!pipelined_ || !(socket_.holds_input() || kernel_holds_input(descriptor_))) emptied_ = first_read_;
    }
    set_deadline(limits_.transfer, &Session::interrupt_read);
    beast::http::async_read_header(socket_, buffer_, *parser_, then(&Session::on_header));
  }

  // Ending the input also stops a read that is between two of its steps, which cancelling would miss.
  void interrupt_read() {
    too_slow_ = true;
    error_code ignored;
    socket_.next_layer().shutdown(TcpSocket::shutdown_receive, ignored);
    set_deadline(kLinger, &Session::disconnect);
  }

  void on_header(error_code error, std::size_t) {
    const BeastRequest& head = parser_->get();
    body_limit_ = body_limit_for(head, limits_);
    parser_->body_limit(body_limit_);
    if (!error && parser_->content_length().value_or(0) > body_limit_) error = beast::http::error::body_limit;
    if (!error && head.count(beast::http::field::transfer_encoding) != 0 && !parser_->chunked())
      error = beast::http::error::bad_transfer_encoding;
    if (error) return refuse_request(error);
    head_ = head.method() == verb::head;
    if (const std::string& prefix = service_->options().plain.prefix;
        in_clear_ && !head.target().starts_with(prefix))
      return refuse(403, fmt::format("only {} is served without TLS", prefix));
    headers_ = headers_of(head);  // now, since Beast would add a trailer's fields to them
    if (parser_->is_done()) return on_request(error, 0);
    note_waiting();  // an upload goes behind those that have sent nothing
    if (!admit_body(parser_->content_length().value_or(0))) return;
    if (in_transit_ && may_be_huge(head))
      set_deadline(time_to_move(head, parser_->content_length().value_or(0)), &Session::interrupt_read);
    if (head.version() < 11 || !beast::iequals(head[beast::http::field::expect], "100-continue"))
      return read_body({}, 0);
    asio::async_write(socket_, asio::buffer(kContinue), then(&Session::read_body));
  }

  std::chrono::milliseconds time_to_move(const BeastRequest& request, std::size_t bytes) const {
    return limits_.transfer +
           std::chrono::seconds(may_be_huge(request) ? bytes / kSlowLinkBytesPerSecond : 0);
  }

  bool has_room(Quota& quota, std::size_t bytes) {
    return bytes <= kLargeBytes || (in_transit_ = quota.take(peer_, bytes)) != nullptr;
  }

  bool has_room_for(const web::Response& response) {
    if (!response.shared_body) return has_room(service_->replies(), response.body.size());
    if (response.shared_body->size() > kLargeBytes)
      in_transit_ = service_->room_for_shared(response.shared_body);
    return in_transit_ || has_room(service_->replies(), response.shared_body->size());
  }

  web::Request request_of(const BeastRequest& head, web::Headers headers) const {
    return {.method = head_ ? "GET" : std::string(head.method_string()),
            .target = std::string(head.target()),
            .headers = std::move(headers),
            .peer = peer_};
  }

  // Or else it is refused. Only a client that may send so much gets room, which it could keep from others.
  bool admit_body(std::size_t bytes) {
    if (bytes <= kLargeBytes) return true;
    const auto& screen = service_->options().screen_upload;
    std::optional<web::Response> refusal =
        screen ? screen(request_of(parser_->get(), headers_)) : std::nullopt;
    if (!refusal && has_room(service_->bodies(), bytes)) return true;
    keep_alive_ = false;
    respond(refusal.value_or(too_much_in_transit(limits_)));
    return false;
  }

  // A chunked body states no length, so it counts as small until it is seen not to be.
  void read_chunks(error_code error, std::size_t) {
    if (error || parser_->is_done()) return on_request(error, 0);
    if (!in_transit_ && parser_->get().body().size() > kLargeBytes && !admit_body(body_limit_)) return;
    parser_->eager(true);
    beast::http::async_read_some(socket_, buffer_, *parser_, then(&Session::read_chunks));
  }

  void read_body(error_code error, std::size_t) {
    if (error) return disconnect();
    if (parser_->chunked()) return read_chunks({}, 0);
    beast::http::async_read(socket_, buffer_, *parser_, then(&Session::on_request));
  }

  // The kernel dates only a connection's last bytes, which may be far later than the request. So one that may
  // have waited through a hold-up counts as having waited through all of it. So does one that was pipelined,
  // through all the time in which its socket was not emptied. A slow client's time is not counted.
  std::chrono::steady_clock::time_point arrival(std::size_t body_bytes) const {
    const auto now = std::chrono::steady_clock::now();
    const auto last = std::min(last_received(descriptor_), pipelined_ ? buffered_since_ : now);
    // The end of a body that overfills the socket comes only after the hold-up.
    const auto here_by = std::min(last, body_bytes > kLargeBytes ? first_read_ - kToCatchUp : first_read_);
    service_->hold_ups().beat(now);  // its timer may be behind this request
    return std::min(last, now - service_->hold_ups().longest_since(here_by));
  }

  void on_request(error_code error, std::size_t) {
    if (!seat_.leave()) return disconnect();
    if (error || too_slow_) return refuse_request(error);
    request_ = parser_->release();
    keep_alive_ = request_.keep_alive();
    web::Request request = request_of(request_, std::move(headers_));
    request.body = std::move(request_.body());
    set_deadline(limits_.reply, &Session::give_up_on_handler);
    const web::Reply reply = make_reply(request.method == "GET");
    if (!service_->rate_of(request.method == "GET").admit(peer_, std::chrono::steady_clock::now()))
      return reply(web::Ready{too_many_requests(limits_)});
    if (changes_plant(request)) {
      const auto came = arrival(request.body.size());
      request.age = [came] { return std::chrono::steady_clock::now() - came; };
      if (wants_progress(request_)) request.on_queued = make_on_queued();
      if (request.age() >= timing::kRequestLife)
        return refuse(
            503,
            "this process was held up until its client may have given up; the request was not looked at");
    }
    try {
      service_->unless_stopped([&](const web::Handler& handler) { handler(std::move(request), reply); });
    } catch (const std::exception& failure) {
      refuse(500, failure.what());
    }
    if (keep_alive_) return pause();
    resume();
  }

  void refuse_request(error_code error) {
    if (too_slow_)
      return refuse(408, fmt::format("the request took more than {} ms to arrive", limits_.transfer.count()));
    if (error == beast::http::error::body_limit) {
      return refuse(413, fmt::format("the body is larger than {} bytes", body_limit_));
    }
    if (error == beast::http::error::header_limit || error == beast::http::error::buffer_overflow) {
      return refuse(431, fmt::format("the headers are larger than {} bytes", limits_.header_bytes));
    }
    refuse(400, "the request is not valid HTTP: " + error.message());
  }

  void give_up_on_handler() { refuse(504, "no answer in time; a change may still have been made"); }

  std::function<void()> make_on_queued() {
    return [service = service_, weak = std::weak_ptr(shared_as<Session>()), turn = turn_] {
      service->post(weak, [turn](Session& session) { session.say_queued(turn); });
    };
  }

  void say_queued(std::uint64_t turn) {
    if (turn != turn_ || std::exchange(saying_queued_, true)) return;
    asio::async_write(socket_, asio::buffer(kProcessing), then(&Session::on_said_queued));
  }

  void on_said_queued(error_code error, std::size_t) {
    saying_queued_ = false;
    if (error) return disconnect();
    if (std::exchange(response_waits_, false)) write_response();
  }

  web::Reply make_reply(bool query) {
    return [service = service_, weak = std::weak_ptr(shared_as<Session>()), turn = turn_,
            query](std::function<web::Response()> build) {
      const auto deliver = [service, weak, turn](std::function<web::Response()> finish) {
        service->post(
            weak, [turn, finish = std::move(finish)](Session& session) { session.on_reply(turn, finish); });
      };
      if (!query || build.target<web::Ready>() != nullptr) return deliver(std::move(build));
      service->build_query(std::move(build),
                           [deliver](web::Response built) { deliver(web::Ready{std::move(built)}); });
    };
  }

  void on_reply(std::uint64_t turn, const std::function<web::Response()>& build) {
    if (turn != turn_) return;
    std::optional<web::Response> response;
    service_->unless_stopped([&](const web::Handler&) { response = build_safely(build); });
    if (!response) return disconnect();
    if (!fits_in_beast(response->headers)) return refuse(500, "a header of the reply would be too long");
    if (request_.method() == verb::get && !response->on_stream && !has_room_for(*response))
      return respond(too_much_in_transit(limits_));
    if (!response->on_stream || head_) return respond(std::move(*response));
    ++turn_;
    clear_deadline();
    resume();
    start_stream(service_, std::move(socket_), place_, request_, std::move(*response));
  }

  void refuse(int status, std::string_view cause) {
    keep_alive_ = false;
    respond(error_response(status, cause));
  }

  void respond(web::Response response) {
    ++turn_;
    pipelined_ =
        keep_alive_ && socket_.next_layer().is_open() && (holds_input() || kernel_holds_input(descriptor_));
    response_ = {};
    response_.result(response.status);
    response_.keep_alive(keep_alive_);
    if (keep_alive_ && request_.version() < 11) response_.set(beast::http::field::connection, "keep-alive");
    set_headers(response_, response.headers);
    if (response.status >= 400) response_.set(web::kOwnError, "true");
    if (response.status != 204 && response.status != 304) {
      response_.set(beast::http::field::content_type, response.content_type);
      response_.set("x-content-type-options", "nosniff");
      set_body(std::move(response));
    }
    set_deadline(time_to_move(request_, response_.body().size() + unsent_.size()), &Session::disconnect);
    response_waits_ = saying_queued_;  // a socket takes one write at a time
    if (!response_waits_) write_response();
  }

  void write_response() { beast::http::async_write(socket_, response_, then(&Session::send_rest)); }

  void set_body(web::Response response) {
    const std::string& body = response.shared_body ? *response.shared_body : response.body;
    response_.content_length(body.size());
    if (head_) return;
    if (body.size() <= kPieceBytes) {
      response_.body() = response.shared_body ? std::string(body) : std::move(response.body);
      return;
    }
    long_body_ = response.shared_body ? response.shared_body
                                      : std::make_shared<const std::string>(std::move(response.body));
    unsent_ = *long_body_;
  }

  void send_rest(error_code error, std::size_t) {
    if (error || unsent_.empty()) return on_written(error);
    service_->send_in_turn(strand(), [this, self = shared_from_this()] {
      const std::string_view piece = unsent_.substr(0, kPieceBytes);
      unsent_.remove_prefix(piece.size());
      asio::async_write(socket_, asio::buffer(piece), then(&Session::send_rest));
    });
  }

  void on_written(error_code error) {
    std::string().swap(response_.body());
    parser_.reset();
    in_transit_ = nullptr;
    long_body_ = nullptr;
    if (error) return disconnect();
    if (keep_alive_) return await_request();
    set_deadline(kLinger, &Session::disconnect);
    socket_.finish_sending([self = shared_as<Session>()](error_code) {
      error_code ignored;
      self->socket_.next_layer().shutdown(TcpSocket::shutdown_send, ignored);
      self->drain({}, 0);
    });
  }

  // Closing with input unread would reset the connection, and the client might never see why.
  void drain(error_code error, std::size_t) {
    if (error) return disconnect();
    buffer_.clear();
    socket_.next_layer().async_read_some(buffer_.prepare(kReadBytes), then(&Session::drain));
  }

  const Limits& limits_;
  const int descriptor_;
  Socket socket_;
  asio::steady_timer timer_;
  const std::string peer_;
  Idlers::Seat seat_{service_->idlers(), peer_};
  beast::flat_buffer buffer_;
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  web::Headers headers_;
  std::shared_ptr<const std::string> long_body_;
  std::string_view unsent_;  // of that
  Quota::Share in_transit_;
  BeastRequest request_;
  BeastResponse response_;
  std::uint64_t turn_ = 0;  // replies made so far: one that comes for an earlier request is dropped
  std::chrono::steady_clock::time_point deadline_;
  std::chrono::steady_clock::time_point first_read_;      // of this request
  std::chrono::steady_clock::time_point emptied_;         // when the socket last was
  std::chrono::steady_clock::time_point buffered_since_;  // nothing in the buffer came earlier
  void (Session::*expired_)() = nullptr;
  std::uint64_t waits_ = 0;
  std::size_t body_limit_ = 0;
  const bool over_limit_;
  char first_byte_ = 0;
  bool in_clear_ = false;  // on a server with TLS
  bool shaking_hands_ = false;
  bool head_ = false;
  bool keep_alive_ = false;
  bool too_slow_ = false;
  bool saying_queued_ = false;
  bool response_waits_ = false;  // for that write to end
  bool pipelined_ = false;       // the next request began to come before the last was answered
  bool paused_ = false;          // as in Pipelines
};

}  // namespace

void serve(const std::shared_ptr<Service>& service, TcpSocket socket) {
  error_code gone;
  const std::string peer = socket.remote_endpoint(gone).address().to_string();
  if (gone) return;
  Quota::Share place = service->find_place(peer);
  const bool over_limit = !place;
  if (over_limit) place = service->refusals().take(peer, 1);
  if (!place) return;
  const auto session =
      std::make_shared<Session>(service, std::move(socket), peer, std::move(place), over_limit);
  if (!service->admit(session)) return;
  session->note_waiting();
  asio::post(session->strand(), [session] { session->start(); });
}

}  // namespace fabric::http
