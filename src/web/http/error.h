// The one shape that every refusal has.
#pragma once

#include <string_view>

#include "base/io/web.h"

namespace fabric::http {

// {"error": cause}
web::Response error_response(int status, std::string_view cause);

}  // namespace fabric::http
