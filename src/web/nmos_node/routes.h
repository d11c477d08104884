// The Node API (IS-04 v1.3), the Connection API (IS-05 v1.1) and the Channel Mapping API (IS-08 v1.0).
#pragma once

#include "web/api/router.h"
#include "web/nmos_node/service.h"

namespace fabric::nmos_node {

using MirrorAction =
    std::function<void(Service&, const api::Call&, const web::Reply&)>;  // may throw BadRequest

// For what the plant file alone decides. It runs once the service has its mirror.
api::Action with_mirror(Service& service, MirrorAction action);

// For what shows or changes a connection. A node that does not know what is stored answers 503.
api::Action with_connections(Service& service, MirrorAction action);

void add_node_api(api::Router& router, Service& service);
void add_connection_api(api::Router& router, Service& service);
void add_mapping_api(api::Router& router, Service& service);

}  // namespace fabric::nmos_node
