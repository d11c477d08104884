// A node's NMOS, as its role starts it.
#pragma once

#include "web/nmos_node/service.h"

namespace fabric::nmos_node {

// Serves /x-nmos and gives all else to `rest`. Nothing is built until the first request, unless the plant
// file gives the node an outside registry or a registered sender to follow.
web::Handler serve(Surroundings surroundings, web::Handler rest);

}  // namespace fabric::nmos_node
