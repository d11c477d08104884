// HTTP/1.1 clients that keep their connections open.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/io/web.h"

namespace boost::asio {
class io_context;
}

namespace fabric::http {

struct Result {
  std::optional<web::Response> response;
  std::string error;  // why there is none
  bool sent = false;  // false: the server cannot have seen the request
};

// For a server that has credentials.
struct Access {
  std::filesystem::path authority_file;  // vouches for its certificate; empty: the system's authorities do
  std::string token;                     // sent only over TLS
  std::size_t reply_bytes = 256 << 20;   // a longer body is an error
  std::function<std::string()> current_token;  // in place of `token`, for one that may be replaced
  std::function<bool()> may_send;              // if set, it is asked just before each request leaves
  std::function<std::string()> time_sent;  // likewise, for a request that has a Fabric-Sent header to fill in
  bool within_plant =
      false;  // from one of its own processes, which carry on after its certificate has lapsed
};

// For a server that is not the plant's own.
inline const Access kStranger{.reply_bytes = 1 << 20};

inline constexpr std::chrono::milliseconds kDefaultTimeout{5'000};

// Given the body of a long-lived reply as it comes. Returns whether to go on.
using OnBody = std::function<bool(std::string_view)>;

// For an address that a user gave. Throws std::invalid_argument if a client would drop some of it: behind a
// proxy, that may be all that tells one plant from another.
void check_address(std::string_view url);

// Talks to one server. Requests never wait for each other: each takes an idle connection or opens one.
// Nothing is resent. Any thread may call `send`; `done` runs once, on one of the context's threads.
class Client {
 public:
  // `url` is such as "http://127.0.0.1:8080", or https. Throws std::invalid_argument for any other kind.
  Client(boost::asio::io_context& context, std::string_view url, const Access& access = {});

  // With `on_body`, the timeout is for each silence, and a reply of status 200 comes back with no body.
  void send(web::Request request, std::function<void(Result)> done,
            std::chrono::milliseconds timeout = kDefaultTimeout, OnBody on_body = {});

 private:
  struct Origin;
  class Exchange;
  std::shared_ptr<Origin> origin_;
};

// The same, for one thread that waits for each reply.
class BlockingClient {
 public:
  explicit BlockingClient(std::string_view url, const Access& access = {});
  ~BlockingClient();

  Result send(web::Request request, std::chrono::milliseconds timeout = kDefaultTimeout, OnBody on_body = {});

 private:
  std::unique_ptr<boost::asio::io_context> context_;
  Client client_;
};

}  // namespace fabric::http
