// HTTP requests and replies as values, so that the same handlers serve sockets and simulations.
#pragma once

#include <functional>
#include <map>
#include <string>

namespace fabric::web {

using Headers = std::map<std::string, std::string>;  // names in lower case

struct Request {
  std::string method;
  std::string target;  // path and query, as sent
  std::string body;
  Headers headers;
  std::string peer;  // the client's address
};

struct Response {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  Headers headers;
};

// Called once, from any thread. It is given a function so that the body is built off the machine's thread.
using Reply = std::function<void(std::function<Response()>)>;

// Runs off the machine's thread, and reaches the machine through Io::post.
using Handler = std::function<void(Request, Reply)>;

}  // namespace fabric::web
