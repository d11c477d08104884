// The web API of each kind of process. It uses no sockets and reads no clock, so simulations call it too.
#pragma once

#include "base/io/counters.h"
#include "base/io/io.h"
#include "control/setting.h"
#include "web/api/background.h"
#include "web/api/router.h"

namespace fabric {
class Agent;
class Registry;
}  // namespace fabric

namespace fabric::api {

struct Front;

// Everything named here must outlive the handler. Counting and `not_ready` run on the machine's thread.
// Which hosts may dial in, as a backup holds it. That is kept outside the log. Both are unset where it is
// not.
struct KeptHosts {
  std::function<std::string()> save;
  std::function<std::function<void()>(std::string_view)>
      read;  // throws BadRequest, or gives what restores it
};

struct ProcessView {
  const Plant& plant;
  ProcessId self;
  Io& io;
  std::function<void(LocalTime now, const CounterSink&)> count;
  std::function<std::string(LocalTime now)> not_ready;  // the cause, or nothing; may be unset
  bool threads = false;                                 // may be started; a simulation allows none
  std::optional<Background::Post>
      in_background;  // to a worker that outlasts these routes, in place of their own
  std::function<std::string(ProcessId)> url_of;  // may be unset
  SenderOnAir sender_on_air = nullptr;
  std::function<void(const EachCounterSink&)> count_flows = {}, count_destinations = {};  // of a node
  KeptHosts hosts = {};
};

// /metrics, /healthz and /readyz.
Router process_routes(const ProcessView& process);

// Those, and salvos and status under /api/v1.
Router replica_routes(const ProcessView& process, Registry& registry,
                      const std::function<void(Router&, const Front&)>& add_more = {});

// Those of any process, and salvos for its own destinations, which it passes on while it has a lease.
Router node_routes(const ProcessView& process, Agent& agent);

// Adds the index of endpoints, and the guard against other sites' pages.
web::Handler make_handler(Router router, const Plant& plant);

}  // namespace fabric::api
