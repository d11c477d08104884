// How a replica on real sockets reaches other regions' replicas.
#pragma once

#include "app/launch/access.h"
#include "web/regions/envoy.h"

namespace fabric::launch {

// It finds them by the latest edition.
regions::Transport region_transport(std::function<std::shared_ptr<const Plant>()> latest,
                                    std::uint16_t base_port, const Credentials& credentials,
                                    boost::asio::io_context& context);

}  // namespace fabric::launch
