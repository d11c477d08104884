// HTTP requests and replies as values, so that the same handlers serve sockets and simulations.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <string>

namespace fabric::pb {
class User;
}

namespace fabric::web {

using Headers = std::map<std::string, std::string>;  // names in lower case

struct Request {
  std::string method;  // a handler sees HEAD as GET
  std::string target;  // path and query, as sent
  std::string body;
  Headers headers;
  std::string peer;    // the client's address
  std::string rank;    // of its token, in a plant with credentials
  std::string device;  // if it came without one: the first address on its line of devices.txt
  std::function<std::chrono::nanoseconds()> age;  // of a change, since this host received it; may be unset
  std::shared_ptr<const pb::User> user;           // if it came with a person's own token
  bool claims_a_user = false;  // its From header has the name of one, but it lacks their token

  // Tells the client that its change is waiting its turn, so that it asks no other replica. A client sets
  // this to hear of it, and a handler finds it set if its client has. Any thread may call it.
  std::function<void()> on_queued;
};

// The sending side of a long-lived reply. Any thread may use it, and no call blocks.
class Stream {
 public:
  virtual ~Stream() = default;

  // Queues one WebSocket text message, or the next bytes of a body. False once the stream has ended. A client
  // that falls too far behind is disconnected, so it never sees a gap.
  virtual bool send(std::shared_ptr<const std::string> message) = 0;

  // Ends the stream once what is queued has been sent. So does letting go of it.
  virtual void close() = 0;
};

inline constexpr int kWebSocket = 101;

// The header that tells a process's own errors from a proxy's, which may follow a request that was passed on.
inline constexpr const char* kOwnError = "fabric-error";

struct Response {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  Headers headers;
  bool again =
      false;  // in a Ready: nothing was done, and the request would fare better if it were read afresh

  // If set, the connection stays open, and this is given its stream once. With status kWebSocket it becomes a
  // WebSocket. Otherwise what is sent continues the body, as server-sent events do.
  std::function<void(std::shared_ptr<Stream>)> on_stream;
  std::function<void(std::string message)> on_message;  // from a WebSocket's client

  std::shared_ptr<const std::string> shared_body;  // in place of `body`, for one that many clients are sent
};

// Called once, from any thread. It is given a function so that the body is built off the machine's thread.
// A server builds its replies to GET at low priority, apart from all others.
using Reply = std::function<void(std::function<Response()>)>;

// A reply that needs no building, and so waits behind no other: reply(Ready{response}).
struct Ready {
  Response response;

  Response operator()() { return std::move(response); }
};

// Runs off the machine's thread, never blocks, and reaches the machine through Io::post.
using Handler = std::function<void(Request, Reply)>;

}  // namespace fabric::web
