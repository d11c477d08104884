#include "lab/sim/network.h"

#include <algorithm>

namespace fabric::lab {

void NetworkWeather::add(const std::shared_ptr<const HostReplay>& host) {
  for (const ProcessId id : host->processes) {
    if (id >= hosts_.size()) hosts_.resize(id + 1);
    hosts_[id].push_back(host);
  }
}

TrueTime NetworkWeather::release(ProcessId here, ProcessId other, Standstills HostTrace::*lane,
                                 TrueTime due) const {
  if (here >= hosts_.size()) return due;
  for (const auto& host : hosts_[here]) {
    if (std::ranges::count(host->processes, other) == 0) due = host->release((*host->trace).*lane, due);
  }
  return due;
}

// The lines take a message as it is sent. If they took it as its host lets go, it would hold up other hosts'.
TrueTime NetworkWeather::past_stalls(const Trip& trip, TrueTime crossed) const {
  const TrueTime left = release(trip.from, trip.to, &HostTrace::out, trip.sent);
  if (left > trip.sent) crossed = std::max(crossed, left + lines_.delay(trip.from, trip.to, trip.sent));
  return release(trip.to, trip.from, &HostTrace::in, trip.arrives + (crossed - trip.sent));
}

std::optional<TrueTime> NetworkWeather::datagram(const Trip& trip) {
  const auto crossed = lines_.pass(trip.from, trip.to, trip.sent, trip.bytes);
  return crossed ? std::optional{past_stalls(trip, *crossed)} : std::nullopt;
}

TrueTime NetworkWeather::control(const Trip& trip) {
  return past_stalls(trip, lines_.pass_reliably(trip.from, trip.to, trip.sent, trip.bytes));
}

}  // namespace fabric::lab
