// A replica's API for the hosts that dial in: inviting, revoking and listing them, and hearing from the hubs.
#pragma once

#include "app/launch/kept_roster.h"
#include "plant/plant.h"
#include "web/api/handlers.h"

namespace fabric::launch {

struct HostsApi {
  std::function<void(api::Router&, const Plant&)> add_routes;
  api::KeptHosts kept;
};

// `link_key` is empty in a plant without credentials, which can invite nobody.
HostsApi hosts_api(KeptRoster roster, std::string link_key);

}  // namespace fabric::launch
