// Chooses what to do with a request by its method and path.
#pragma once

#include <optional>
#include <stdexcept>
#include <vector>

#include "base/io/web.h"

namespace fabric::api {

// Thrown by an action, before it has changed anything, to answer {"error": cause}.
struct BadRequest : std::runtime_error {
  explicit BadRequest(const std::string& cause, int status = 400)
      : std::runtime_error(cause), status(status) {}

  int status;
};

// It would be right in another edition of the plant.
struct NotInPlant : BadRequest {
  using BadRequest::BadRequest;

  std::string to_save;  // the destination that a saved salvo was to have, if that is what the plant lacks
};

inline NotInPlant cannot_save(const std::string& cause, std::string_view destination) {
  NotInPlant error(cause);
  error.to_save = destination;
  return error;
}

struct Call {
  web::Request request;
  std::map<std::string, std::string, std::less<>> arguments;  // from the path and the query, decoded

  std::optional<std::string> find(std::string_view name) const;
};

using Action = std::function<void(const Call&, web::Reply)>;

struct Endpoint {
  std::string method;
  std::string path;                // "{name}" matches any one segment
  std::vector<std::string> query;  // the parameters it takes; any other is refused, unless this has "*"
};

// A web::Handler. Once its endpoints are added, any number of threads may call it.
class Router {
 public:
  // An endpoint added later wins over an earlier one that matches too.
  void add(Endpoint endpoint, Action action);

  // For what must last as long as the endpoints, and no longer.
  void keep(std::shared_ptr<void> part) { kept_.push_back(std::move(part)); }

  void operator()(web::Request request, const web::Reply& reply) const;

  std::vector<Endpoint> endpoints() const;
  bool takes(const web::Request& request) const;  // by its method and path

 private:
  struct Entry {
    Endpoint endpoint;
    std::vector<std::string> segments;
    Action action;
  };

  void dispatch(web::Request request, const web::Reply& reply) const;

  std::vector<Entry> entries_;
  std::vector<std::shared_ptr<void>> kept_;
};

}  // namespace fabric::api
