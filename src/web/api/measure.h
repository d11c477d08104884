// Has the links between two processes measured afresh, as after recabling.
#pragma once

#include "web/api/handlers.h"
#include "web/http/client.h"

namespace fabric {
class Clock;
}

namespace fabric::api {

// How a replica reaches the process that a request names.
struct Relay {
  boost::asio::io_context* context = nullptr;  // without one, it answers only for itself
  http::Access access;
};

// Every process answers for its own links, with or without the registry.
void add_measure_route(Router& router, const ProcessView& process, Clock& clock, const Relay& relay = {});

}  // namespace fabric::api
