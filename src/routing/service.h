// What a replica offers to every control protocol: requests, their outcomes, status, and news of each cut.
// Any thread may call, and every callback runs on the machine's thread.
#pragma once

#include "registry/core/registry.h"
#include "routing/requests.h"

namespace fabric::routing {

class Service : public Requests {
 public:
  Service(Io& io, Registry& registry);

  void look_up(std::string id, SalvoCallback done) const;

  // With `sought`, it is confirmed only as a look-up of that id would be.
  void read_status(StatusCallback use, std::optional<SalvoKey> sought = {}) const;
  void read_status_within(Nanos patience, StatusCallback use) const;  // unconfirmed, once that is over

  // Both wait until there is more news than `seen`, which is from the last status, but never for long. Ask
  // again each time. What nodes say that they play needs no quorum, and the first asks none. The second
  // does, and gives null if there was no news.
  void await_reports(std::uint64_t seen, StatusCallback use) const;
  void await_status(std::uint64_t seen, StatusCallback use) const;

  void set_lamps(SourceLamps lamps) const;  // of these sources, as a mixer has just given them

 private:
  Registry& registry_;
};

}  // namespace fabric::routing
