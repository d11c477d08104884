// The API for changing a running plant.
#pragma once

#include "web/api/front.h"
#include "web/editions/editions.h"

namespace fabric::editions {

void add_routes(api::Router& router, const api::Front& front, const Hooks& hooks);

}  // namespace fabric::editions
