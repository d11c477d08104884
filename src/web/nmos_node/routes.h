// The Node API (IS-04 v1.3) and the Connection API (IS-05 v1.1).
#pragma once

#include "web/api/router.h"
#include "web/nmos_node/service.h"

namespace fabric::nmos_node {

// An action that runs once the service has its mirror. It may throw BadRequest.
api::Action with_mirror(Service& service,
                        std::function<void(Service&, const api::Call&, const web::Reply&)> action);

void add_node_api(api::Router& router, Service& service);
void add_connection_api(api::Router& router, Service& service);

}  // namespace fabric::nmos_node
