#include "web/http/query_queue.h"

#include "web/http/error.h"

namespace fabric::http {
namespace {

web::Response too_busy() {
  web::Response response = http::error_response(503, "too many queries are waiting; ask again shortly");
  response.headers["access-control-allow-origin"] = "*";  // so that another replica's console can read why
  response.headers["retry-after"] = "1";
  return response;
}

}  // namespace

void QueryQueue::add(const Post& post, std::function<web::Response()> build,
                     std::function<void(web::Response)> done) const {
  if (waiting_->fetch_add(1) >= most_) {
    --*waiting_;
    return done(too_busy());
  }
  post([waiting = waiting_, deadline = std::chrono::steady_clock::now() + wait_, build = std::move(build),
        done = std::move(done)] {
    --*waiting;
    done(std::chrono::steady_clock::now() > deadline ? too_busy() : build_safely(build));
  });
}

web::Response build_safely(const std::function<web::Response()>& build) {
  try {
    return build();
  } catch (const std::exception& error) {
    return error_response(500, error.what());
  }
}

}  // namespace fabric::http
