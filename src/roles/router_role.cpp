#include "roles/router_role.h"

namespace fabric {

RouterRole::RouterRole(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : Station(plant, self, io, now), heartbeat_(plant, self, io, now) {}

// A stream is taken only from the neighbour that it was asked of, so no packet can circle.
void RouterRole::on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) {
  forwarder().keep(now, hold);
  receive(now, port, datagrams, [&](StreamId stream, Bytes packet, bool live) {
    if (!joins().comes_from(stream, port)) {
      ++packets_unwanted_;
    } else if (live) {
      forwarder().forward_live(stream, packet);
      ++packets_forwarded_;
    } else {
      forwarder().forward_backlog(stream, packet);
    }
  });
}

void RouterRole::on_control(LocalTime now, ProcessId from, std::string_view message) {
  heartbeat_.on_control(now, from, message);
}

LocalTime RouterRole::work(LocalTime now, bool tick) {
  if (tick) heartbeat_.poll(now);
  return LocalTime::max();
}

void RouterRole::count(const CounterSink& sink) const {
  Station::count(sink);
  sink("packets_forwarded", packets_forwarded_);
  sink("packets_unwanted", packets_unwanted_);
}

}  // namespace fabric
