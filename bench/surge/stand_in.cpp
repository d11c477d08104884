#include "bench/surge/stand_in.h"

namespace fabric::surge {

StandIn::StandIn(const Plant& plant, ProcessId self, LocalTime now, Send send)
    : ControlOnlyIo(self, std::move(send)),
      plant_(plant),
      process_(plant.processes[self]),
      clock_(*this, now) {
  if (process_.role == Role::node) {
    agent_.emplace(plant, self, static_cast<Io&>(*this), clock_, static_cast<MediaAccess&>(*this), now);
  } else {
    heartbeat_.emplace(plant, self, static_cast<Io&>(*this), now);
  }
}

void StandIn::hear(LocalTime now, LocalTime due, ProcessId from, std::string_view message) {
  play_until(due);
  agent_ ? agent_->on_control(now, from, message) : heartbeat_->on_control(now, from, message);
}

void StandIn::step(LocalTime now) {
  clock_.poll(now);
  play_until(now);
  agent_ ? agent_->poll(now) : heartbeat_->poll(now);
}

std::uint64_t StandIn::missed() const {
  std::uint64_t missed = 0;
  if (!agent_) return 0;
  agent_->count([&](std::string_view name, std::uint64_t count) {
    if (name == "takes_missed") missed = count;
  });
  return missed;
}

// All of a node's destinations are taken to have one rate and link offset.
void StandIn::play_until(LocalTime time) {
  if (process_.destinations.empty() || !clock_.locked()) return;
  const PlantTime now = clock_.plant_time(time);
  const FrameNumber end = first_due(plant_.destinations[process_.destinations.front()], now);
  for (next_ = std::max(next_, end - 10); next_ < end; ++next_) {
    for (const DestinationId id : process_.destinations) {
      agent_->choose(id, next_, true);
      agent_->played(time, {.destination = id, .frame = next_, .due = now, .alignment = Alignment::proven});
    }
  }
}

}  // namespace fabric::surge
