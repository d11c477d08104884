// How a replica on real sockets reaches other regions' replicas.
#pragma once

#include "app/launch/access.h"
#include "web/regions/envoy.h"

namespace fabric::launch {

// Empty in a plant with no regions.
regions::Transport region_transport(const Plant& plant, std::uint16_t base_port,
                                    const Credentials& credentials, boost::asio::io_context& context);

}  // namespace fabric::launch
