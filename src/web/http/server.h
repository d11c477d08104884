// An HTTP/1.1 server for a web::Handler.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

#include "base/io/web.h"
#include "host/security/tls.h"
#include "web/http/pipelines.h"

namespace boost::asio {
class io_context;
}

namespace fabric::http {

// Takes salvos as /api/v1/salvos does, with a body as large as a backup's.
inline constexpr const char* kLargeSalvosPath = "/api/v1/salvos/large";

struct Limits {
  std::size_t header_bytes = 16 << 10;       // 431 beyond this
  std::size_t body_bytes = 4 << 20;          // 413
  std::size_t routes_body_bytes = 16 << 20;  // the same for a salvo, which may name every destination
  std::size_t admin_body_bytes = 64 << 20;   // the same under /api/v1/admin/, where a backup is sent
  std::size_t connections = 512;             // from one address: 503
  std::size_t queued_queries = 1024;         // 503
  std::size_t stream_queue_bytes = 8 << 20;  // a stream further behind than this is disconnected

  // From one address, of large bodies on their way in, and as much again of large replies to reads: 503
  // beyond.
  std::size_t bytes_in_transit = 64 << 20;

  // All addresses together may have this many times the connections and bytes of one.
  std::size_t full_clients = 8;

  // From one address, and as many again in a burst: 429 beyond. Reads and changes are counted apart, so that
  // no flood of reads can have a take refused.
  std::size_t requests_per_second = 10'000;

  std::chrono::milliseconds idle{60'000};       // between requests
  std::chrono::milliseconds transfer{10'000};   // to send a whole request (408), or to take a whole reply
  std::chrono::milliseconds reply{30'000};      // for the handler to answer (504)
  std::chrono::milliseconds query_wait{1'000};  // 503, since an answer that waited longer may be out of date
};

// On a server with TLS: the clients that may do without it, and the paths that they may then ask for.
struct PlainAccess {
  std::function<bool(const std::string& address)> admits;
  std::string prefix;
};

struct ServerOptions {
  std::string name = "the web server";  // for the message when the port cannot be had
  std::string address = "127.0.0.1";
  std::uint16_t port = 0;  // 0: any free one
  Limits limits;
  security::Tls tls;
  PlainAccess plain;

  // If set, it is shown a request's head before room is kept for a large body, and may give a refusal.
  std::function<std::optional<web::Response>(const web::Request&)> screen_upload;

  std::shared_ptr<Pipelines> pipelines = std::make_shared<Pipelines>();
};

// The message names the server, the address, the port and the cause.
struct ListenError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Listens from its construction. Any number of threads may run `context`, which must outlive the server.
// Once the destructor returns, the handler is not called again, and calling an old web::Reply does nothing.
class Server {
 public:
  Server(boost::asio::io_context& context, const ServerOptions& options, web::Handler handler);
  ~Server();

  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  std::uint16_t port() const;

 private:
  class Listener;
  std::shared_ptr<Listener> listener_;
};

}  // namespace fabric::http
