// The IS-04 Registration and Query APIs of one replica.
#pragma once

#include "web/api/router.h"
#include "web/nmos_registry/registrar.h"

namespace fabric::nmos {

// The registrar must outlive the routes.
api::Router registry_routes(Registrar& registrar);

void add_query_api(api::Router& router, Registrar& registrar, Minor minor);

}  // namespace fabric::nmos
