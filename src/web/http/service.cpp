#include "web/http/service.h"

#include "host/runtime/priority.h"
#include "web/http/error.h"

namespace fabric::http {
namespace {

constexpr std::size_t kQueryThreads = 2;

web::Response too_busy() {
  web::Response response = http::error_response(503, "too many queries are waiting; ask again shortly");
  response.headers["access-control-allow-origin"] = "*";  // so that another replica's console can read why
  response.headers["retry-after"] = "1";
  return response;
}

}  // namespace

Connection::Connection(std::shared_ptr<Service> service, Strand strand, Quota::Share place)
    : service_(std::move(service)), place_(std::move(place)), strand_(std::move(strand)) {}

Connection::~Connection() { service_->forget(this); }

Quota::Share Service::find_place(const std::string& client) {
  if (Quota::Share place = places_.take(client, 1)) return place;
  const bool made_room =
      places_.has_all_its_own(client) ? idlers_.displace_one_of(client) : idlers_.displace_one_of_the_most();
  return made_room ? places_.take_anyway(client, 1) : places_.take(client, 1);
}

bool Service::admit(const std::shared_ptr<Connection>& connection) {
  const std::lock_guard lock(mutex_);
  if (!stopped_) connections_[connection.get()] = connection;
  return !stopped_;
}

void Service::forget(const Connection* connection) {
  const std::lock_guard lock(mutex_);
  connections_.erase(connection);
}

void Service::unless_stopped(const std::function<void(const web::Handler&)>& call) {
  const std::shared_lock lock(handler_mutex_);
  if (handler_) call(handler_);
}

void Service::build_query(std::function<web::Response()> build, std::function<void(web::Response)> done) {
  if (queued_queries_ >= limits_.queued_queries) return done(too_busy());
  const auto deadline = std::chrono::steady_clock::now() + limits_.query_wait;

  const std::lock_guard lock(mutex_);
  if (stopped_) return;
  if (!query_pool_) query_pool_.emplace(kQueryThreads);
  ++queued_queries_;
  boost::asio::post(*query_pool_, [this, deadline, build = std::move(build), done = std::move(done)] {
    runtime::run_in_background();
    --queued_queries_;
    done(std::chrono::steady_clock::now() > deadline ? too_busy() : build_safely(build));
  });
}

void Service::stop() {
  {
    const std::unique_lock lock(handler_mutex_);
    handler_ = nullptr;
  }
  decltype(connections_) open;
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    open.swap(connections_);
  }
  for (const auto& entry : open) {
    if (auto connection = entry.second.lock()) {
      boost::asio::post(connection->strand(), [connection] { connection->disconnect(); });
    }
  }
  query_pool_.reset();
  handshakes_.stop();
}

web::Response build_safely(const std::function<web::Response()>& build) {
  try {
    return build();
  } catch (const std::exception& error) {
    return error_response(500, error.what());
  }
}

}  // namespace fabric::http
