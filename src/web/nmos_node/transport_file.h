// SDP as IS-05 uses it.
#pragma once

#include "web/nmos_node/mirror.h"

namespace fabric::nmos_node {

// Describes a sender's active state, and names the sender's id.
std::string write_transport_file(const Mirror& mirror, const End& sender);

// The legs and payload type of the first stream of that essence. Throws BadRequest unless it has that format.
// With `listener`, unicast legs to any address but its own in that plane are left out, and it throws if none
// remains.
pb::Connection read_transport_file(std::string_view text, const Format& format,
                                   const Process* listener = nullptr);

}  // namespace fabric::nmos_node
