// What neighbours say only once, or slowly, as they would say it to a successor.
#include "mesh/station.h"

namespace fabric {

void LinkStates::list(wire::TrunkMessage& message) const {
  for (ProcessId origin = 0; origin < states_.size(); ++origin) {
    if (states_[origin].version != 0) describe(origin, *message.add_link_states());
  }
}

std::string Station::trunk_state(PortId port) const {
  wire::TrunkMessage message;
  if (port == 0) link_states_.list(message);
  message.set_shunned(!is_kin(port));
  const Bytes joined = forwarder_.joined_by(port);
  message.mutable_hello()->set_byte_count(joined.size());
  message.mutable_hello()->mutable_joined()->assign(joined.begin(), joined.end());
  return message.SerializeAsString();
}

void Station::inherit_trunk(LocalTime now, PortId port, const std::string& handed) {
  if (!message_.ParseFromString(handed)) return;
  if (!message_.shunned()) trunks_.kinship().vouch_for(port);
  link_states_.on_link_states(port, message_);
  message_.set_sequence(std::numeric_limits<std::uint64_t>::max());  // nothing has overtaken it
  forwarder_.on_message(now, port, message_);
}

}  // namespace fabric
