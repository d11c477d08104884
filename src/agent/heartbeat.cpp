#include "agent/heartbeat.h"

#include "control/channel.h"
#include "control/timing.h"

namespace fabric {

Heartbeat::Heartbeat(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : io_(io), contacts_(plant, self, io.random(), timing::kHeartbeatPeriod, now) {}

void Heartbeat::on_control(LocalTime now, ProcessId from, std::string_view message) {
  Pooled<pb::Control> control;
  if (control.parse(message) && control->has_grant()) contacts_.on_grant(now, from, control->grant());
}

LocalTime Heartbeat::poll(LocalTime now) {
  return contacts_.poll(now, [&](const Contacts::Replica& replica, pb::Control& message) {
    message.mutable_report()->set_locked(locked_);
    io_.send_control(replica.id, message.SerializeAsString());
  });
}

void Heartbeat::set_locked(bool locked) {
  if (std::exchange(locked_, locked) != locked) contacts_.report_by({});
}

}  // namespace fabric
