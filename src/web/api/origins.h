// Keeps other sites' pages, open in an operator's browser, away from the plant.
#pragma once

#include "base/io/web.h"
#include "plant/plant.h"

namespace fabric::api {

// Passes on requests that come from no page, from this server's own pages, or from the plant's allowed
// origins, for which it also answers CORS. Refuses the rest with 403.
web::Handler guard_origins(web::Handler handler, const Plant& plant);

// The answer to a browser that asks what a page of `origin` may send.
web::Response preflight(const std::string& origin);

}  // namespace fabric::api
