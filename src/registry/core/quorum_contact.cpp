#include "registry/core/quorum_contact.h"

namespace fabric::registry {

// Longer than any election takes.
bool QuorumContact::lacks_quorum() const {
  return !context_.log->has_quorum(context_.now, timing::kLease + timing::kQuorumAge);
}

// A replica that has only just started or woken gets the benefit of the doubt.
bool QuorumContact::is_cut_off() const {
  return closed_ || (lacks_quorum() && context_.evidence.clock().uptime() > timing::kRequestLife &&
                     context_.steady() >= waking_until_);
}

// After a longer one, the requests that it finds are those whose clients have given up.
void QuorumContact::on_stall(Nanos length) {
  if (length < timing::kRequestLife) waking_until_ = context_.steady() + timing::kQuorumAge;
  ++catching_up_;
  context_.log->read(context_.now, [this](LocalTime, bool) { --catching_up_; });
}

// One that has just woken may think that it still leads, and holds requests that others have since carried
// out. Their hints would fetch flows for nothing. So it keeps them until it knows, and can yet refuse them.
std::optional<log::Replica> QuorumContact::known_leader() const {
  if (!context_.log->serving() || (context_.steady() < waking_until_ && (catching_up_ > 0 || lacks_quorum())))
    return std::nullopt;
  return context_.log->leader();
}

}  // namespace fabric::registry
