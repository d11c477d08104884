#include "web/http/client.h"

#include <sys/socket.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/url/parse.hpp>
#include <charconv>
#include <mutex>

#include "host/security/socket.h"
#include "web/http/message.h"

namespace fabric::http {
namespace {

using asio::ip::tcp;
using security::Socket;
using Steady = std::chrono::steady_clock;

constexpr std::size_t kMaxHeaderBytes = 64 << 10;
constexpr std::size_t kReplyBufferBytes = 64 << 10;
constexpr std::size_t kMaxIdleConnections = 256;  // or every burst past it would shake hands afresh
constexpr std::chrono::seconds kMaxIdleTime{20};  // well short of when a server would close it

// An idle connection has nothing to read, unless the server has closed it.
bool still_open(Socket& socket) {
  char byte = 0;
  return recv(socket.next_layer().native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN;
}

[[noreturn]] void refuse_address(std::string_view url, const char* cause) {
  throw std::invalid_argument("\"" + std::string(url) + "\" " + cause);
}

boost::urls::url_view parse_address(std::string_view url) {
  const auto parsed = boost::urls::parse_uri(url);
  if (!parsed || (parsed->scheme() != "http" && parsed->scheme() != "https") ||
      parsed->encoded_host().empty())
    refuse_address(url, "is not an address such as http://127.0.0.1:8080");
  return *parsed;
}

}  // namespace

struct Client::Origin {
  struct Idle {
    Socket socket;
    Steady::time_point since;
  };

  Origin(asio::io_context& context, const boost::urls::url_view& url, const Access& access)
      : context(context),
        tls(url.scheme() == "https" ? security::web_client_tls(access.authority_file, access.within_plant)
                                    : nullptr),
        token(access.current_token ? access.current_token : [fixed = access.token] { return fixed; }),
        may_send(access.may_send),
        time_sent(access.time_sent),
        reply_bytes(access.reply_bytes),
        host(url.host_address()),
        port(url.has_port() ? url.port()
             : tls          ? "443"
                            : "80"),
        authority(url.encoded_host_and_port()) {}

  // An idle connection, or else a socket that is not open yet.
  Socket take() {
    const std::lock_guard lock(mutex);
    while (!idle.empty()) {
      Idle last = std::move(idle.back());
      idle.pop_back();
      if (Steady::now() - last.since < kMaxIdleTime && still_open(last.socket)) return std::move(last.socket);
    }
    return Socket(security::TcpSocket(asio::make_strand(context)), tls);
  }

  void keep(Socket socket) {
    const std::lock_guard lock(mutex);
    if (idle.size() < kMaxIdleConnections) idle.push_back({std::move(socket), Steady::now()});
  }

  asio::io_context& context;
  const security::Tls tls;
  const std::function<std::string()> token;
  const std::function<bool()> may_send;
  const std::function<std::string()> time_sent;
  const std::size_t reply_bytes;
  const std::string host;
  const std::string port;
  const std::string authority;
  std::mutex mutex;
  std::vector<Idle> idle;
};

class Client::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(std::shared_ptr<Origin> origin, web::Request request, std::function<void(Result)> done)
      : origin_(std::move(origin)),
        socket_(origin_->take()),
        timer_(socket_.get_executor()),
        resolver_(socket_.get_executor()),
        done_(std::move(done)),
        on_queued_(std::move(request.on_queued)) {
    request_.method_string(request.method);
    request_.target(request.target);
    request_.set(beast::http::field::host, origin_->authority);
    if (!request.body.empty()) request_.set(beast::http::field::content_type, "application/json");
    if (const std::string token = origin_->tls ? origin_->token() : ""; !token.empty())
      request.headers.emplace("authorization", "Bearer " + token);
    set_headers(request_, request.headers);
    if (on_queued_) request_.set(beast::http::field::connection, kProgress);
    request_.body() = std::move(request.body);
    request_.prepare_payload();
    buffer_.reserve(kReplyBufferBytes);
  }

  void start(std::chrono::milliseconds timeout, OnBody on_body) {
    timeout_ = timeout;
    on_body_ = std::move(on_body);
    asio::post(socket_.get_executor(), [self = shared_from_this()] {
      self->set_timer();
      self->socket_.next_layer().is_open() ? self->write() : self->find_server();
    });
  }

 private:
  // Continues with `step` if all is well and the exchange has not timed out meanwhile.
  template <class Step>
  auto then(Step step) {
    return [self = shared_from_this(), step](beast::error_code error, const auto& result) -> void {
      if (error) return self->fail(error.message());
      if (self->done_) step(result);
    };
  }

  void set_timer() {
    timer_.expires_after(timeout_);
    timer_.async_wait([self = shared_from_this()](beast::error_code error) {
      if (!error) self->fail("no answer within " + std::to_string(self->timeout_.count()) + " ms");
    });
  }

  void find_server() {
    // A numeric address needs no resolver thread.
    beast::error_code error;
    const auto numeric = resolver_.resolve(origin_->host, origin_->port, tcp::resolver::numeric_host, error);
    if (!error) return connect(numeric);
    resolver_.async_resolve(origin_->host, origin_->port,
                            then([this](const auto& found) { connect(found); }));
  }

  void connect(const tcp::resolver::results_type& endpoints) {
    asio::async_connect(socket_.next_layer(), endpoints, then([this](const tcp::endpoint&) {
                          beast::error_code ignored;
                          socket_.next_layer().set_option(tcp::no_delay(true), ignored);
                          shake_hands();
                        }));
  }

  void shake_hands() {
    socket_.handshake_as_client(
        origin_->host, [next = then([this](int) { write(); })](beast::error_code error) { next(error, 0); });
  }

  void write() {
    if (origin_->may_send && !origin_->may_send()) return fail("the request was held back");
    if (origin_->time_sent && request_.count("fabric-sent") != 0)
      request_.set("fabric-sent", origin_->time_sent());
    sent_ = true;
    beast::http::async_write(socket_, request_, then([this](std::size_t) { read_header(); }));
  }

  // A parser serves one message, and any number of interim replies may come before the real one.
  void read_header() {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(on_body_ ? std::numeric_limits<std::uint64_t>::max() : origin_->reply_bytes);
    parser_->skip(request_.method() == beast::http::verb::head);
    beast::http::async_read_header(socket_, buffer_, *parser_, then([this](std::size_t) {
                                     if (parser_->get().result_int() == 102 && on_queued_) on_queued_();
                                     parser_->get().result_int() / 100 == 1 ? read_header() : read();
                                   }));
  }

  void read() {
    if (parser_->is_done()) return succeed();
    if (on_body_)
      return beast::http::async_read_some(socket_, buffer_, *parser_,
                                          then([this](std::size_t) { pass_on(); }));
    beast::http::async_read(socket_, buffer_, *parser_, then([this](std::size_t) { succeed(); }));
  }

  void pass_on() {
    if (parser_->get().result_int() == 200) {
      if (!on_body_(std::exchange(parser_->get().body(), {}))) return succeed();
      set_timer();
    }
    read();
  }

  void succeed() {
    if (parser_->is_done() && parser_->keep_alive() && buffer_.size() == 0) origin_->keep(std::move(socket_));
    BeastResponse reply = parser_->release();
    finish({.response = web::Response{.status = static_cast<int>(reply.result_int()),
                                      .body = std::move(reply.body()),
                                      .content_type = reply[beast::http::field::content_type],
                                      .headers = headers_of(reply)},
            .sent = true});
  }

  void fail(std::string cause) {
    if (!done_) return;
    beast::error_code ignored;
    // Or the kernel would go on sending what has not got through, long after this has given up.
    socket_.next_layer().set_option(asio::socket_base::linger(true, 0), ignored);
    socket_.next_layer().close(ignored);
    resolver_.cancel();
    finish({.error = std::move(cause), .sent = sent_});
  }

  void finish(Result result) {
    timer_.cancel();
    std::exchange(done_, nullptr)(std::move(result));
  }

  const std::shared_ptr<Origin> origin_;
  Socket socket_;
  asio::steady_timer timer_;
  tcp::resolver resolver_;
  std::function<void(Result)> done_;
  std::function<void()> on_queued_;
  BeastRequest request_;
  beast::flat_buffer buffer_{kMaxHeaderBytes + kReplyBufferBytes};
  std::optional<beast::http::response_parser<beast::http::string_body>> parser_;
  std::chrono::milliseconds timeout_{};
  OnBody on_body_;
  bool sent_ = false;
};

void check_address(std::string_view url) {
  const boost::urls::url_view parsed = parse_address(url);
  if (parsed.has_userinfo() || parsed.encoded_path().size() > 1 || parsed.has_query())
    refuse_address(url, "has a path, a query or a user; an address is only a host and a port");
  // The resolver would take a larger number for what is left of it in 16 bits.
  const std::string_view digits = parsed.has_port() ? std::string_view(parsed.port()) : "80";
  std::uint16_t port = 0;
  if (std::from_chars(digits.begin(), digits.end(), port).ec != std::errc())
    refuse_address(url, "is not an address: its port must be a number up to 65535");
}

Client::Client(asio::io_context& context, std::string_view url, const Access& access)
    : origin_(std::make_shared<Origin>(context, parse_address(url), access)) {}

void Client::send(web::Request request, std::function<void(Result)> done, std::chrono::milliseconds timeout,
                  OnBody on_body) {
  std::make_shared<Exchange>(origin_, std::move(request), std::move(done))
      ->start(timeout, std::move(on_body));
}

BlockingClient::BlockingClient(std::string_view url, const Access& access)
    : context_(std::make_unique<asio::io_context>()), client_(*context_, url, access) {}

BlockingClient::~BlockingClient() = default;

Result BlockingClient::send(web::Request request, std::chrono::milliseconds timeout, OnBody on_body) {
  std::optional<Result> result;
  client_.send(
      std::move(request), [&](Result given) { result = std::move(given); }, timeout, std::move(on_body));
  context_->restart();
  while (!result) context_->run_one();
  return std::move(*result);
}

}  // namespace fabric::http
