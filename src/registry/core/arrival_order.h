// Keeps each replica's requests in its order, though one is lost on the way and sent again.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>

#include "registry/core/forwarded_request.h"

namespace fabric::registry {

class ArrivalOrder {
 public:
  // `after` is the call of the request before it that is still unanswered, or 0. Returns those that may now
  // be taken up, in order.
  std::vector<ForwardedRequest> admit(ForwardedRequest forwarded, std::uint64_t after);
  void forget_expired(SteadyTime now);

 private:
  void note_seen(std::uint64_t call);

  boost::unordered_flat_set<std::uint64_t> seen_;
  std::deque<std::uint64_t> oldest_first_;
  std::map<std::uint64_t, ForwardedRequest> early_;  // by the call that each follows
};

}  // namespace fabric::registry
