// What a replica's JSON API offers of the nodes' settings: audio delay trims, and spare inputs.
#pragma once

#include "web/api/front.h"

namespace fabric::nmos_node {

void add_settings_api(api::Router& router, const api::Front& front);

}  // namespace fabric::nmos_node
