// The API for changing a running plant.
#pragma once

#include "api/front.h"
#include "replant/editions.h"

namespace fabric::replant {

void add_routes(api::Router& router, const api::Front& front, const Hooks& hooks);

}  // namespace fabric::replant
