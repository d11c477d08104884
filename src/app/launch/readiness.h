// Asks the replicas whether a plant that is starting plays yet.
#pragma once

#include <boost/json/array.hpp>
#include <set>
#include <string>

#include "plant/plant.h"
#include "web/http/client.h"

namespace fabric::launch {

struct Readiness {
  enum Stage : std::uint8_t {
    starting,
    running,
    playing
  };  // running: all processes are alive, and one leads

  Stage stage = starting;
  std::string awaited;              // what keeps it from the next stage
  std::set<std::string> unsettled;  // destinations that are pending, marked or stale
};

// From the API's list of those.
Readiness readiness_of(const Plant& plant, const boost::json::array& unsettled, const Readiness& before);

// Destinations that want a foreign stream are not waited for, since it may start later.
Readiness ask_readiness(const Plant& plant, const std::string& replica_url, const http::Access& access,
                        const Readiness& before);

// For a process on a host that dials, which cannot ask a replica: whether it has a link to a hub, and the
// time.
Readiness ask_if_dialled_in(const Plant& plant, ProcessId id, const std::string& url);

// Why that replica cannot lead until the operator acts, if it says so. This needs the admin's access.
std::optional<std::string> ask_why_recovery_is_needed(const std::string& replica_url,
                                                      const http::Access& access);

// How long `up` waits for a plant that does not play yet.
class Patience {
 public:
  Patience(TrueTime start, bool spans_hosts);

  bool lasts(Readiness::Stage stage, TrueTime now);

 private:
  bool spans_hosts_;
  TrueTime deadline_;
};

// Every host of a plant asks, so with many each asks less often, and no replica hears over ten a second.
Nanos readiness_interval(const Plant& plant);

}  // namespace fabric::launch
