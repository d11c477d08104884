// A replica's API for the hosts that dial in: inviting, revoking and listing them, and hearing from the hubs.
#pragma once

#include "app/launch/kept_roster.h"
#include "plant/plant.h"
#include "web/api/router.h"

namespace fabric::launch {

using AddRoutes = std::function<void(api::Router&, const Plant&)>;

// `link_key` is empty in a plant without credentials, which can invite nobody.
AddRoutes hosts_api(KeptRoster roster, std::string link_key);

}  // namespace fabric::launch
