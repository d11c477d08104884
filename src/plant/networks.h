// The networks that a process is on, and where it may call or stream at a device's request.
#pragma once

#include "plant/plant.h"

namespace fabric {

// "10.1.0.0/16", or one address. Throws std::invalid_argument.
Network parse_network(const std::string& text);

// Whether `address` is an IPv4 number within `allowed_networks`. A name never is: it could resolve anywhere.
bool may_reach(const Plant& plant, const std::string& address);

// An address is on one interface, whichever plane names it.
Interface interface_at(const Process& process, const std::string& address);

// The plane's own, or else the process's `address`.
Interface interface_in(const Process& process, Plane plane);

// A link in one plane uses that plane's. One in both uses the process's `address`.
Interface interface_on(const Process& process, const Link& link);

}  // namespace fabric
