// What every NMOS API does alike: errors, CORS, OPTIONS and the listings of paths.
#pragma once

#include <boost/json/value.hpp>

#include "plant/plant.h"
#include "web/api/router.h"

namespace fabric::nmos {

// On a page of the Query API: the epoch of the log that it shows. A restore begins another, and drops every
// registration.
inline constexpr const char* kEpochHeader = "fabric-epoch";

web::Response json_response(const boost::json::value& body, int status = 200);

// {code, error, debug}. An action may throw api::BadRequest instead.
web::Response error_response(int status, std::string_view cause);

// Answers GET `path` with `children`, each ending in a slash.
void add_listing(api::Router& router, std::string path, const std::vector<std::string>& children);

// Gives paths under /x-nmos to the router that `make_routes` builds at the first of them, and all others to
// `rest`. Its replies get CORS headers and NMOS error bodies, and pages of other origins are kept out.
// OPTIONS is answered on every path.
web::Handler mount(std::function<api::Router()> make_routes, const Plant& plant, web::Handler rest);

}  // namespace fabric::nmos
