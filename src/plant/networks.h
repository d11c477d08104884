// Where the fabric may call or stream at a device's request.
#pragma once

#include "plant/plant.h"

namespace fabric {

// "10.1.0.0/16", or one address. Throws std::invalid_argument.
Network parse_network(const std::string& text);

// Whether `address` is an IPv4 number within `allowed_networks`. A name never is: it could resolve anywhere.
bool may_reach(const Plant& plant, const std::string& address);

}  // namespace fabric
