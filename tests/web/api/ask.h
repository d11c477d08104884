#pragma once

#include "base/io/web.h"

namespace fabric::test {

// For a handler that answers before it returns.
inline web::Response ask(const web::Handler& handler, web::Request request) {
  web::Response response{.status = 0};
  handler(std::move(request), [&](const std::function<web::Response()>& build) { response = build(); });
  return response;
}

}  // namespace fabric::test
