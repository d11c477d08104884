// Status as the API shows it.
#pragma once

#include "api/names.h"
#include "api/router.h"
#include "registry/status.h"

namespace fabric::api {

// Writes one reply. It refers to the names that it was made with.
using StatusView = std::function<web::Response(const StatusSnapshot&)>;

// Each checks the call's arguments at once, and throws BadRequest.
StatusView plant_view(const Call& call, const Names& names);
StatusView destinations_view(const Call& call, const Names& names);
StatusView destination_view(const Call& call, const Names& names);
StatusView sources_view(const Call& call, const Names& names);
StatusView nodes_view(const Call& call, const Names& names);

}  // namespace fabric::api
