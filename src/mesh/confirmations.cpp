#include "mesh/confirmations.h"

#include <bit>

namespace fabric {

std::optional<Run> Confirmations::read(const wire::Confirmation& message) {
  Run newest{.stream = message.stream(), .first = message.next()};
  if (message.stamp().size() != newest.stamp.size()) return std::nullopt;
  std::ranges::copy(message.stamp(), newest.stamp.begin());
  return newest;
}

void Confirmations::send(LocalTime now, const Run& newest, PortMask ports) {
  latest_[newest.stream] = {now, newest};
  for (; ports != 0; ports &= ports - 1) add(newest, std::countr_zero(ports));
}

void Confirmations::repeat(StreamId stream, PortId port) {
  if (const auto latest = latest_.find(stream); latest != latest_.end()) add(latest->second.second, port);
}

// The time in an old stamp would wrap, and be taken for one to come.
void Confirmations::expire(LocalTime now) {
  constexpr Nanos kOldest = 1s;
  std::erase_if(latest_, [&](const auto& each) { return abs(now - each.second.first) > kOldest; });
}

void Confirmations::add(const Run& newest, PortId port) {
  constexpr std::size_t kConfirmationBytes = 26;
  unsent_.resize(trunks_.port_count());
  wire::TrunkMessage& message = unsent_[port];
  if ((message.confirmations_size() + 1) * kConfirmationBytes > trunks_.control_room(port))
    trunks_.send(port, Lane::live, message);
  wire::Confirmation& confirmation = *message.add_confirmations();
  confirmation.set_stream(newest.stream);
  confirmation.set_next(newest.first);
  confirmation.set_stamp(newest.stamp.data(), newest.stamp.size());
}

void Confirmations::flush() {
  for (PortId port = 0; port < unsent_.size(); ++port) {
    if (unsent_[port].confirmations_size() > 0) trunks_.send(port, Lane::live, unsent_[port]);
  }
}

}  // namespace fabric
