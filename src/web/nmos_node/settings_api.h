// What a replica's JSON API offers of the nodes' settings: audio delay trims, spare inputs, and the SDP of a
// destination, which depends on those.
#pragma once

#include "web/api/front.h"

namespace fabric::nmos_node {

void add_settings_api(api::Router& router, const api::Front& front);

}  // namespace fabric::nmos_node
