// The API for changing a running plant.
#pragma once

#include "web/api/front.h"
#include "web/replant/editions.h"

namespace fabric::replant {

void add_routes(api::Router& router, const api::Front& front, const Hooks& hooks);

}  // namespace fabric::replant
