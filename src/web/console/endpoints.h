// The endpoints under /console/, which docs/console.md lists. They name things by their place in the catalog.
#pragma once

#include "web/console/peers.h"

namespace fabric::console {

// On every process: its clock and its ports.
void add_vitals(api::Router& router, const Site& site);

// On a node: the latest frames in its ring.
void add_ring(api::Router& router, const Site& site);

// On a replica.
void add_state(api::Router& router, const Site& site);
void add_network(api::Router& router, const Site& site, Peers& peers);
void add_outputs(api::Router& router, const Site& site, Peers& peers);
void add_faults(api::Router& router, const Site& site, Peers& peers);

// Everything about the plant that the page needs and that does not change while it runs, as JSON.
std::string write_catalog(const Site& site);

}  // namespace fabric::console
