// Puts together the state machine and the web API of one process, for either runtime.
#pragma once

#include <memory>

#include "base/io/io.h"
#include "base/io/web.h"
#include "clock/round_trip_file.h"
#include "control/users.h"
#include "node/agent/journal_disk.h"
#include "registry/as_run/storage.h"
#include "web/api/handlers.h"
#include "web/editions/editions.h"
#include "web/http/client.h"
#include "web/nmos_node/staged_file.h"
#include "web/regions/envoy.h"

namespace fabric {

namespace api {
class Router;
}

namespace log {
class Storage;
}

struct RoleOptions {
  log::Storage* storage = nullptr;  // a replica's disk
  bool test_signal = false;         // every generated source carries the judge's signal

  // Each process's web address. A simulation has none.
  std::function<std::string(ProcessId)> url_of = [](ProcessId) { return "http://127.0.0.1:80"; };

  // In a plant with credentials: what a replica needs to call the nodes' web servers.
  http::Access as_operator;
  http::Access as_admin;  // only to pass on an admin's own request

  // Of the one thread that calls `web`. A node without it, as in a simulation, serves no NMOS.
  boost::asio::io_context* web_context = nullptr;

  as_run::Options as_run;  // of a replica
  editions::Hooks hooks;
  nmos_node::StagedFile staged_file;
  clock::RoundTripDisk round_trips;
  JournalDisk journal;                                              // of a node
  std::function<void(api::Router&, const Plant&)> add_routes = {};  // to a replica's API, for each edition
  api::KeptHosts hosts = {};
  regions::Transport other_regions = {};  // of a replica, in a plant with regions
};

struct RunningRole {
  std::unique_ptr<editions::Editions>
      editions;  // first, since the machine refers to the plants that it holds
  std::unique_ptr<Machine> machine;
  web::Handler web;              // valid while the machine lives
  std::shared_ptr<void> worker;  // of the web API, which must stop before either goes
  std::shared_ptr<KnownUsers> users;
};

// Either runtime does this to every edition before the process sees it. A replica needs all of it.
void keep_what_is_needed(Plant& plant, ProcessId self);

RunningRole start_role(const Plant& plant, ProcessId self, Io& io, LocalTime now, const RoleOptions& options);

}  // namespace fabric
