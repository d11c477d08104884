// Salvos as the API takes and shows them.
#pragma once

#include <boost/json/fwd.hpp>

#include "api/names.h"
#include "control/salvo.h"
#include "io/web.h"

namespace fabric::api {

// Throws BadRequest if the body has the wrong shape. A name that is unknown refuses only its own route.
SalvoRequest read_salvo(std::string_view body, const Names& names);

std::vector<RouteRequest> read_routes(const boost::json::value& value, const Names& names);

// Throws BadRequest unless `id` can be a salvo's.
std::string checked_id(std::string_view id);

// For the record: the client's address, its token's rank, and the name that it gives in a From header.
std::string who_asks(const web::Request& request);

enum class SalvoVerb : std::uint8_t { submit, look_up, cancel };

web::Response write_salvo(const SalvoResult& result, SalvoVerb verb, const Names& names);

}  // namespace fabric::api
