#include "mesh/station.h"

namespace fabric {
namespace {

constexpr Nanos kBackfillPause = 250us;

// A process that sends no media delays none by ticking slowly: playout asks for its own wake-ups.
Nanos tick_of(const Plant& plant, ProcessId self) {
  const Process& process = plant.processes[self];
  if (process.role == Role::router || !process.flows.empty()) return plant.tick;
  return std::clamp<Nanos>(5ms, plant.tick, plant.tick * 5 / 2);
}

}  // namespace

Station::Station(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : io_(io),
      self_(self),
      streams_(plant),
      clock_(plant, self, io, now),
      paths_(plant),
      trunks_(plant, self, io, now),
      link_states_(plant, self, paths_, trunks_, now),
      joins_(plant, self, paths_, trunks_),
      forwarder_(plant, self, paths_, trunks_, joins_, now),
      beat_(plant.tick),
      tick_(tick_of(plant, self)),
      next_tick_(now + Nanos(io.random() % tick_.count())),
      next_hello_(now) {}

void Station::replant(LocalTime now, const Plant& plant) {
  streams_ = Streams(plant);
  clock_.replant(plant);
  paths_.replant(plant);
  trunks_.replant(plant, self_);
  link_states_.replant(now, plant);
  joins_.replant(plant);
  forwarder_.replant(now, plant);
  beat_ = plant.tick;
  tick_ = tick_of(plant, self_);
}

void Station::on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) {
  clock_.on_message(now, port, message, arrived);
}

void Station::on_clock_sent(PortId port, std::uint32_t token, LocalTime left) {
  clock_.on_sent(port, token, left);
}

void Station::on_clock_rank_fault(LocalTime now, std::uint8_t priority, bool insist) {
  clock_.set_rank(now, priority, insist);
}

bool Station::on_trunk_control(LocalTime now, PortId port, Bytes body) {
  if (link_states_.closed(port)) return true;
  if (!message_.ParseFromArray(body.data(), static_cast<int>(body.size()))) return false;
  if (message_.has_hello()) link_states_.on_hello(port, message_.hello());
  for (const wire::LinkState& state : message_.link_states()) link_states_.on_link_state(port, state);
  forwarder_.on_message(now, port, message_);
  return true;
}

LocalTime Station::poll(LocalTime now) {
  // An oscillator that has stepped back must not silence the process for the length of the step.
  if (next_tick_ > now + tick_) next_tick_ = next_hello_ = now;
  const bool tick = now >= next_tick_;
  if (tick) {
    next_tick_ += ((now - next_tick_) / tick_ + 1) * tick_;
    next_tick_ -= io_.past_beat(next_tick_, beat_);
  }

  clock_.poll(now);
  LocalTime wake = std::min(next_tick_, work(now, tick));
  joins_.flush();
  if (tick) trunks_.flush_live();
  if (forwarder_.serve(now)) wake = std::min(wake, now + kBackfillPause);
  trunks_.flush_backlog();
  trunks_.big().send();
  if (tick) watch_links(now);
  joins_.flush();
  return wake;
}

void Station::flush_early(LocalTime now) {
  trunks_.flush_live();
  trunks_.flush_backlog();
  pass_on();
  forwarder_.expire(now);
}

void Station::watch_links(LocalTime now) {
  forwarder_.expire(now);
  for (PortMask silent = link_states_.poll(now); silent != 0; silent &= silent - 1) {
    forwarder_.drop_subscriptions(std::countr_zero(silent));
  }
  joins_.follow_paths([&](StreamId stream) { return forwarder_.resume(now, stream); });

  if (now < next_hello_) return;
  next_hello_ = now + kHelloInterval;
  for (PortId port = 0; port < trunks_.port_count(); ++port) {
    if (link_states_.closed(port)) continue;
    message_.Clear();
    link_states_.fill(now, port, *message_.mutable_hello());
    joins_.restate(port, *message_.mutable_hello());
    trunks_.send(port, Lane::live, message_);
  }
}

void Station::count(const CounterSink& sink) const {
  sink("datagrams_malformed", datagrams_malformed_);
  clock_.count(sink);
  trunks_.count(sink);
  forwarder_.count(sink);
}

}  // namespace fabric
