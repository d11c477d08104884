// Telling a resend by what its client wrote, which no change to the plant alters.
#pragma once

#include <boost/json/object.hpp>

#include "control/salvo.h"

namespace fabric::api {

// Neither the order of keys counts, nor a member that only states its default. `name` is from the path.
std::uint64_t fingerprint_of(const boost::json::object& body, const SalvoRequest& request,
                             std::string_view name);

}  // namespace fabric::api
