// The API for changing a running plant.
#pragma once

#include "web/api/front.h"
#include "web/editions/advance_notice.h"
#include "web/editions/editions.h"

namespace fabric::editions {

// The parts of a replica that outlast its editions.
struct Editor {
  registry::Context& context;
  Editions& editions;
  AdvanceNotice& notice;
  Hooks hooks;
};

void add_routes(api::Router& router, const api::Front& front, const Editor& editor);

// For a router or a node, which may be all that is left to tell a host of the edition.
api::Router with_own_edition(api::Router router, const Plant& plant, const Hooks& hooks);

}  // namespace fabric::editions
