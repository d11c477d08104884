// Checks a registration against the IS-04 schemas' rules, and writes a resource as an older API shows it.
#pragma once

#include <boost/json/object.hpp>

#include "web/nmos/ids.h"
#include "web/nmos_registry/ledger.pb.h"

namespace fabric::nmos {

// The API versions served are v1.1 to v1.3.
using Minor = std::uint32_t;
inline constexpr Minor kOldestMinor = 1;
inline constexpr Minor kNewestMinor = 3;

inline std::string version_name(Minor minor) { return "v1." + std::to_string(minor); }
inline Kind kind_of(const stored::Resource& resource) { return static_cast<Kind>(resource.kind()); }

// Throws api::BadRequest, naming the first field that breaks a rule.
void check_resource(Kind kind, Minor minor, const boost::json::value& resource);

// From the body of POST /resource. Throws api::BadRequest.
stored::Resource read_registration(std::string_view body, Minor minor);

// Removes the keys that came after `minor`.
void downgrade(Kind kind, Minor minor, boost::json::object& resource);

}  // namespace fabric::nmos
