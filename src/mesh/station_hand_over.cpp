// What neighbours say only once, or slowly, as they would say it to a successor.
#include "mesh/station.h"

namespace fabric {

void LinkStates::list(wire::TrunkMessage& message) const {
  for (ProcessId origin = 0; origin < states_.size(); ++origin) {
    if (states_[origin].version != 0) describe(origin, *message.add_link_states());
  }
}

// Each has the number of the answer that ends it, and a count of 1 if it has been joined again.
void Joins::write_tails(PortId port, wire::TrunkMessage& out) const {
  const auto write = [&](StreamId stream, std::uint32_t number, bool rejoined) {
    wire::Want& tail = *out.add_wants();
    tail.set_stream(stream);
    tail.set_first(number);
    tail.set_count(rejoined ? 1 : 0);
  };
  for (const auto& [stream, number] : upstreams_[port].left) write(stream, number, false);
  for (const auto& [stream, number] : upstreams_[port].rejoined) write(stream, number, true);
  for (const StreamId stream : upstreams_[port].unsent.leaves()) write(stream, last_number_ + 1, false);
  out.set_number(last_number_);
}

void Joins::take_tails(PortId port, wire::TrunkMessage& old) {
  Upstream& upstream = upstreams_[port];
  upstream.left.clear();
  upstream.rejoined.clear();
  for (const wire::Want& tail : old.wants())
    (tail.count() == 0 ? upstream.left : upstream.rejoined)[tail.stream()] = tail.first();
  stirred_ |= port_bit(port);
  last_number_ = old.number();
  upstream.unsent.clear_number();
  upstream.repeats.clear();  // whose numbers were its own
  old.clear_wants();
  old.clear_number();
}

std::string Station::trunk_state(PortId port) const {
  wire::TrunkMessage message;
  if (port == 0) link_states_.list(message);
  message.set_shunned(!is_kin(port));
  const Bytes joined = forwarder_.joined_by(port);
  message.mutable_hello()->set_byte_count(joined.size());
  message.mutable_hello()->mutable_joined()->assign(joined.begin(), joined.end());
  joins_.write_tails(port, message);
  return message.SerializeAsString();
}

void Station::inherit_trunk(LocalTime now, PortId port, const std::string& handed) {
  if (!message_.ParseFromString(handed)) return;
  if (!message_.shunned()) trunks_.kinship().vouch_for(port);
  link_states_.on_link_states(port, message_);
  joins_.take_tails(port, message_);
  message_.set_sequence(std::numeric_limits<std::uint64_t>::max());  // nothing has overtaken it
  forwarder_.on_message(now, port, message_);
}

}  // namespace fabric
