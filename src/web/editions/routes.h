// The API for changing a running plant.
#pragma once

#include "web/api/front.h"
#include "web/editions/editions.h"

namespace fabric::editions {

void add_routes(api::Router& router, const api::Front& front, Editions& editions, const Hooks& hooks);

// For a router or a node, which may be all that is left to tell a host of the edition.
api::Router with_own_edition(api::Router router, const Plant& plant);

}  // namespace fabric::editions
