// Named users, as the API and backups have them.
#pragma once

#include <boost/json/value.hpp>

#include "control/users.h"
#include "web/api/json_text.h"

namespace fabric::api {

// Only a backup has the hashes of their tokens.
JsonText& write_users(JsonText& json, const pb::Users& users, bool for_backup, PlantTime now);

// Both throw BadRequest.
pb::User read_user_changes(const boost::json::object& given);
pb::Users read_users(const boost::json::value& backed_up);

}  // namespace fabric::api
