// What a replica's JSON API offers of the nodes' settings: audio delay trims, and spare inputs.
#pragma once

#include "api/router.h"
#include "io/io.h"
#include "registry/registry.h"

namespace fabric::nmos_node {

void add_settings_api(api::Router& router, const Plant& plant, Io& io, Registry& registry);

}  // namespace fabric::nmos_node
