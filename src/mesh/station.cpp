#include "mesh/station.h"

#include "plant/timing.h"

namespace fabric {
namespace {

constexpr Nanos kBackfillPause = 250us;

// Wake-ups are a little late, so that a clock which runs slow by its slewed clock does not wake just short of
// the time.
constexpr Nanos kSurely = 5us;

// A replica tells a step of its clock from a sleep by how long it has been away.
constexpr Nanos kReplicaRest = 5ms;

// An alarm can overtake the testimony that it is about, by a link's jitter.
constexpr Nanos kAlarmLead = 700us;
constexpr Nanos kAlarmCost = 50ms;
constexpr int kAlarmsSaved = 40;

}  // namespace

Station::Station(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : io_(io),
      self_(self),
      streams_(plant),
      clock_(plant, self, io, now),
      paths_(plant),
      trunks_(plant, self, io, now),
      link_states_(plant, self, paths_, trunks_, now),
      size_probes_(plant, self, trunks_),
      courier_(plant, self, paths_, trunks_, now),
      joins_(plant, self, paths_, trunks_),
      forwarder_(plant, self, paths_, trunks_, joins_, now),
      slots_(plant, self, io, paths_, trunks_),
      appointments_(plant.tick),
      hurries_(plant, self, clock_, paths_, trunks_, appointments_),
      gauge_(now),
      queues_(plant, self),
      meter_(plant, self),
      ticked_(now),
      next_hello_(now) {
  set_pace(plant);
}

void Station::set_pace(const Plant& plant) {
  const Process& process = plant.processes[self_];
  sends_ = process.role == Role::router || !process.flows.empty();
  routers_ = 0;
  for (PortId id = 0; id < process.ports.size(); ++id) {
    const Process& peer = plant.processes[process.ports[id].peer];
    if (peer.role == Role::router && !peer.remote) routers_ |= port_bit(id);
  }
  const bool replica = process.role == Role::registry;
  busy_rest_ =
      replica ? kReplicaRest : std::max(plant.tick * 3 / 2, std::min(plant.tick * 5 / 2, kReplicaRest));
  idle_rest_ = replica ? kReplicaRest : kHelloInterval;
}

void Station::take_edition(LocalTime now, const Plant& plant) {
  streams_ = Streams(plant);
  clock_.take_edition(plant);
  paths_.take_edition(plant);
  trunks_.take_edition(plant, self_);
  trunks_.ties().take_edition(plant);
  link_states_.take_edition(now, plant);
  size_probes_.take_edition(plant);
  courier_.take_edition(plant);
  joins_.take_edition(plant);
  forwarder_.take_edition(now, plant);
  slots_.take_edition(plant);
  hurries_.take_edition(plant);
  queues_.take_edition(plant);
  meter_.take_edition(plant);
  set_pace(plant);
}

void Station::on_clock(LocalTime now, PortId port, Bytes message, LocalTime arrived) {
  if (trunks_.kinship().is_stranger(port)) return;
  link_states_.heard_clock(now, port);
  clock_.on_message(now, port, message, arrived);
  if (const auto sync = clock_.take_sync(port)) meter_.note_sync(port, *sync);
  if (const auto exchange = clock_.take_exchange(port)) {
    meter_.note_exchange(now, port, *exchange);
    if (const auto unstated = meter_.least_deviation(port))
      queues_.note(now, port, exchange->round_trip - 2 * std::max(*unstated, 0ns));
  }
  if (queues_.held_up(now)) gauge_.note_queue();
}

void Station::on_clock_sent(PortId port, std::uint32_t token, LocalTime left) {
  clock_.on_sent(port, token, left);
}

void Station::on_clock_rank_fault(LocalTime now, std::uint8_t priority, bool insist) {
  clock_.set_rank(now, priority, insist);
}

// Until a neighbour has shown that it runs this plant, only its control messages are read.
void Station::await_kin(LocalTime now, PortId port, Datagrams datagrams) {
  wire::for_each_datagram(datagrams, [&](wire::TrunkKind kind, Bytes body) {
    if (kind == wire::TrunkKind::control && !on_trunk_control(now, port, body)) ++datagrams_malformed_;
  });
  if (!trunks_.kinship().is_stranger(port)) link_states_.heard(now, port);
}

bool Station::on_trunk_control(LocalTime now, PortId port, Bytes body) {
  if (link_states_.closed(port)) return true;
  if (!message_.ParseFromArray(body.data(), static_cast<int>(body.size()))) return false;
  TieLines& ties = trunks_.ties();
  if (ties.has(port) ? !trunks_.kinship().hear_across_tie(port, message_)
                     : !trunks_.kinship().hear(port, message_)) {
    ++from_other_plant_;
    link_states_.heard_stranger(now, port);
    return true;
  }
  if (ties.has(port)) ties.translate(now, port, message_, forwarder_.joined_by(port));
  // Its sequence number must not make a join or hello that it has overtaken look stale.
  for (const wire::Parcel& parcel : message_.parcels()) courier_.on_parcel(now, port, parcel);
  if (!message_.padding().empty()) size_probes_.on_probe(port);
  if (!message_.parcels().empty() || !message_.padding().empty()) return true;
  if (message_.has_hello()) {
    size_probes_.on_hello(port, message_.hello());
    link_states_.on_hello(now, port, message_.hello());
    slots_.on_hello(now, port, message_.hello());
    meter_.on_hello(now, port, message_.hello());
  }
  for (const wire::SpanSent& span : message_.spans())
    meter_.tally(port).big.note_sent(span.stream(),
                                     {span.first(), span.first() + span.length(), span.packets()});
  for (const wire::Hurry& hurry : message_.hurries()) hurries_.on_hurry(now, port, hurry);
  if (message_.alarm()) look_again_at_ = now + kAlarmLead;
  link_states_.on_link_states(port, message_);
  for (const StreamId stream : message_.offered()) joins_.on_offer(port, stream);
  if (message_.answered() != 0) joins_.on_answer(port, message_.answered());
  for (const wire::Confirmation& each : message_.confirmations())
    take_confirmation(now, port, Confirmations::read(each));
  forwarder_.on_message(now, port, message_);
  return true;
}

void Station::take_confirmation(LocalTime now, PortId port, const std::optional<Run>& newest) {
  if (newest && newest->stream < streams_.count() && joins_.comes_from(newest->stream, port))
    on_confirmation(now, port, *newest);
}

// Before any join leaves, so that a stream's first batch finds its row, and before the cues.
void Station::follow_kernel(LocalTime now) {
  for (const KernelFlows::News& news : forwarder_.kernel().collect(now)) {
    meter_.tally(news.port).bytes += news.bytes;
    meter_.tally(news.port).big.note_passed(news.stream, news.unseen);
    take_confirmation(now, news.port, news.newest);
  }
  forwarder_.kernel().steer();
  forwarder_.flush_confirmations();
}

void Station::on_cue(LocalTime now, PortId port, wire::Cue cue) {
  slots_.on_cue(now, port, cue);
  if (sends_) appointments_.on_cue(clock_.plant_time(now), port, cue);
}

LocalTime Station::poll(LocalTime now) {
  stalls_.begin_turn(now);
  courier_.poll(now);  // first, since the rest of a turn can take milliseconds
  link_states_.set_strain(gauge_.begin_turn(now, io_.cpu_share(), io_.kernel_share()));
  if (gauge_.take_recovery() || gauge_.is_starting_up()) stalls_ = {};
  // An oscillator that has stepped back must not silence the process for the length of the step.
  if (now < ticked_) ticked_ = next_hello_ = look_again_at_ = now;
  clock_.set_tight(hurries_.on_two_clocks());
  clock_.poll(now);
  if (clock_.take_alarm()) pass_alarm(now);

  // A process that only receives ticks when it is awake anyway, if it can.
  const PlantTime time = clock_.locked() ? clock_.plant_time(now) : PlantTime{now.time_since_epoch()};
  const bool tick = sends_ ? slots_.due(now, time, clock_, gauge_.strain() >= Strain::full)
                           : now - ticked_ >= busy_rest_ / 3;
  if (tick) ticked_ = now;
  anyway_ = next_wake(now, time);
  LocalTime wake = work(now, tick);
  wake = std::min(wake, courier_.poll(now));
  follow_kernel(now);
  joins_.flush(now);
  hurries_.poll(now);
  if (sends_) appointments_.poll(time, time + (anyway_ - now), tick, slots_);
  trunks_.big().send();  // before the cue that speaks for them
  slots_.send(now, time, tick && sends_);
  if (forwarder_.serve(now)) wake = std::min(wake, now + kBackfillPause);
  trunks_.flush_backlog();
  trunks_.big().send();
  if (tick) watch_links(now);
  joins_.flush(now);

  wake = std::min(wake, next_wake(now, time));
  if (appointments_.next() < time + (wake - now)) wake = now + (appointments_.next() - time) + kSurely;
  io_.listen_for_live(slots_.waits() || appointments_.listens());
  clock_.plan_sleep(wake - now);
  stalls_.expect_turn(now, wake);
  return gauge_.expect_turn(wake);
}

LocalTime Station::next_wake(LocalTime now, PlantTime time) const {
  LocalTime next =
      sends_ ? slots_.next(now, time) : ticked_ + (slots_.receiving(now) ? busy_rest_ : idle_rest_);
  if (const auto wait = clock_.until_due(now, time)) next = std::min(next, now + *wait);
  if (hurries_.on_two_clocks() != 0)
    next = std::min(next, now + std::min(clock_.until_frame_end(time), idle_rest_));
  return (look_again_at_ > now ? std::min(next, look_again_at_) : next) + kSurely;
}

// Nodes read what has come before they write a frame. On a noisy network links slip all the time, and
// testimony then goes at the next wake-up.
void Station::pass_alarm(LocalTime now) {
  alarms_paid_to_ = std::clamp(alarms_paid_to_, now - kAlarmsSaved * kAlarmCost, now);
  if (alarms_paid_to_ + kAlarmCost > now) return;
  alarms_paid_to_ += kAlarmCost;
  for (PortId port = 0; port < trunks_.port_count(); ++port) {
    if ((routers_ & port_bit(port)) == 0 || link_states_.closed(port)) continue;
    message_.Clear();
    message_.set_alarm(true);
    trunks_.send(port, Lane::urgent, message_);
  }
}

void Station::forget_early(LocalTime now) {
  pass_on();
  forwarder_.expire(now);
}

void Station::watch_links(LocalTime now) {
  forwarder_.expire(now);
  for (PortId port = 0; port < trunks_.port_count(); ++port)
    forwarder_.note_overhead(now, port,
                             clock_.neighbour(port).bytes_sent() + trunks_.control_bytes_sent(port));
  const std::uint64_t shape = paths_.shape_version();
  PortMask silent = link_states_.poll(now, size_probes_.narrow());
  // Standby flows must not fail over with the rest. HeadStarts reviews them at the next turn.
  if ((silent & routers_) != 0 && paths_.shape_version() != shape) forwarder_.stand_by({});
  for (; silent != 0; silent &= silent - 1) forwarder_.drop_subscriptions(std::countr_zero(silent));
  joins_.follow_paths([&](StreamId stream) { return forwarder_.resume(now, stream); });
  forwarder_.kernel().steer();
  slots_.follow_paths();

  if (now < next_hello_) return;
  next_hello_ = now + kHelloInterval - busy_rest_ / 3;
  if (clock_.locked()) {
    const auto [ahead, behind] = clock_.guesswork(now);
    meter_.note_lean(now, {ahead, behind});
    meter_.note_course(clock_.bearing(now));
  }
  link_states_.set_measurements(meter_);
  if (trunks_.ties().any()) {
    trunks_.ties().follow(paths_);
    link_states_.set_far_down(trunks_.ties().far_links_down());
  }
  for (PortId port = 0; port < trunks_.port_count(); ++port) {
    if (link_states_.closed(port)) clock_.close(port);
    if (clock_.gate_in(now, port).interrupts()) link_states_.await_clocks(now, port);
    if (trunks_.ties().has(port) && !link_states_.closed(port)) trunks_.send_manifest(port);
    if (!link_states_.hello_due(now, port, joins_.has_news(port) || slots_.divided())) continue;
    message_.Clear();
    link_states_.fill(now, port, *message_.mutable_hello());
    slots_.fill(now, port, *message_.mutable_hello());
    meter_.fill(*message_.mutable_hello());
    message_.mutable_hello()->set_live_datagrams(trunks_.live(port).datagrams());
    joins_.restate(port, *message_.mutable_hello());
    size_probes_.send_ahead_of(now, port, *message_.mutable_hello());
    trunks_.send(port, Lane::live, message_);
    trunks_.send_spans(port);
  }
}

void Station::count(const CounterSink& sink) const {
  sink("datagrams_malformed", datagrams_malformed_);
  sink("datagrams_from_other_plant", from_other_plant_);
  gauge_.count(sink);
  clock_.count(sink);
  trunks_.count(sink);
  courier_.count(sink);
  slots_.count(sink);
  sink("appointments", appointments_.size());
  sink("turns_overdue", appointments_.overdue());
  forwarder_.count(sink);
}

}  // namespace fabric
