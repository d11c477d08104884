// Who gives way when a replica holds as many subscriptions, or streams, as it can. Refusing the newcomer
// would let whoever came first keep everyone else out for good.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/io/web.h"

namespace fabric::http {

struct Holder {
  std::string address;
  bool viewer = false;  // its token allows only reading

  bool operator==(const Holder&) const = default;
};

inline Holder holder_of(const web::Request& request) { return {request.peer, request.rank == "viewer"}; }

// `holders` has an entry for each place. Returns who should give one up to the newcomer, if anyone.
// Viewers together keep no more than half against the others, and displace only each other. Otherwise the
// address with the most gives way to one that has at least two fewer.
std::optional<Holder> who_gives_way(std::span<const Holder> holders, const Holder& newcomer);

}  // namespace fabric::http
