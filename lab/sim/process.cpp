#include "lab/sim/process.h"

#include <algorithm>
#include <array>
#include <cassert>
#include <cmath>
#include <cstring>

#include "base/io/detour.h"
#include "base/io/sabotage.h"
#include "base/wire/by_kernel.h"
#include "control/control.pb.h"
#include "lab/sim/costs.h"
#include "lab/sim/federation.h"
#include "lab/sim/simulation.h"

namespace fabric::lab {
namespace {

// As measured on a loaded host.
constexpr Nanos kMessageWakeUp = 30us;
constexpr Nanos kHoldUp = 1ms;
constexpr Nanos kEarliestTimer = 30us;
constexpr Nanos kLatestTimer = 150us;
constexpr Nanos kQuickestWrite = 300us;
constexpr Nanos kSlowestWrite = 600us;
constexpr Nanos kTimeToDie = 5ms;  // a guess: the kernel frees a process's memory before its sockets

constexpr Nanos kLeftUnread = 25ms;  // longer than any slot

std::shared_ptr<std::uint8_t[]> copy_of(Bytes bytes) {
  auto copy = std::make_shared_for_overwrite<std::uint8_t[]>(bytes.size());
  std::ranges::copy(bytes, copy.get());
  return copy;
}

}  // namespace

std::shared_ptr<const Plant> needed_by(ProcessId self, const Plant& whole) {
  const std::shared_ptr<Plant> plant = fabric::copy_of(whole);
  keep_what_is_needed(*plant, self);
  return plant;
}

SimulatedProcess::SimulatedProcess(Simulation& world, ProcessId self, std::uint64_t seed)
    : world_(world),
      self_(self),
      first_(needed_by(self, world.plant_of(self))),
      ports_(first_->processes[self].ports),
      dice_(seed),
      oscillator_(first_->processes[self].clock, world.started(), Dice(world.seed(), self).next()),
      faults_(*first_, self, seed + 1),
      relays_(first_->processes[self].role == Role::router),
      captures_(!first_->processes[self].flows.empty()),
      timer_(world.now()) {}

void SimulatedProcess::boot() {
  note_far_ends(*first_);
  role_ = start_role(*first_, oscillator_.read(world_.now()));
  schedule();
}

// A power cut loses whatever has not been synced.
static JournalDisk journal_on(std::string& file) {
  const auto cached = std::make_shared<std::string>();
  return {.bytes = file,
          .aside =
              [](const auto& work, const auto& done) {
                work();
                done();
              },
          .replace =
              [&file, cached](std::string_view bytes, std::size_t /*room*/) {
                file = bytes;
                cached->clear();
                return true;
              },
          .write =
              [&file, cached](std::size_t /*offset*/, std::string_view bytes, bool sync) {
                cached->append(bytes);
                if (sync) file += std::exchange(*cached, {});
                return true;
              },
          .time = [now = Nanos{0}]() mutable { return now += timing::kDiskSync; }};
}

RunningRole SimulatedProcess::start_role(const Plant& plant, LocalTime now) {
  std::string& file = world_.round_trips(self_);
  const auto write = [&file](std::string text, const clock::RoundTripDisk::Done& done) {
    file = std::move(text);
    done("");
  };
  const RoleOptions options{.storage = &world_.disk(self_),
                            .test_signal = true,
                            .hooks = world_.hooks_of(self_),
                            .round_trips = {file, write},
                            .journal = journal_on(world_.aired(self_)),
                            .other_regions = world_.federation != nullptr
                                                 ? world_.federation->transport_of(world_, life_)
                                                 : regions::Transport()};
  return world_.start_role()(plant, self_, *this, now, options);
}

std::shared_ptr<const Plant> SimulatedProcess::edition() const {
  const std::shared_ptr<const Plant> latest = role_.editions->latest();
  return latest == first_ ? first_ : latest;  // the role does not own its first
}

void SimulatedProcess::add_fault(const Fault& fault) {
  faults_.add(fault);
  schedule();
}

void SimulatedProcess::set_paused(bool paused) {
  paused_ = paused;
  schedule();
}

void SimulatedProcess::stall_until(TrueTime time) {
  held_until_ = std::max(held_until_, time);
  schedule();
}

void SimulatedProcess::charge(Nanos cost) {
  if (world_.work_costs_time()) spent_ += std::chrono::duration_cast<Nanos>(cost * world_.slowness(self_));
}

// How far this wake-up's work has got.
TrueTime SimulatedProcess::working_time() const { return world_.now() + world_.stretched(self_, spent_); }

Nanos SimulatedProcess::worked_since(LocalTime /*reading*/) const { return working_time() - world_.now(); }

void SimulatedProcess::finish_write() {
  if (!jobs_.empty()) run_job();
}

std::uint64_t SimulatedProcess::last_to_reach_a_replica(const std::vector<bool>& loses) const {
  std::uint64_t last = 0;
  for (const Sent& sent : to_replicas_) {
    if (sent.arrives <= world_.now() || !loses[sent.to]) last = sent.number;
  }
  return last;
}

// The runtime writes nothing to a replica until what came before it for nodes and routers is in their
// sockets. Only hints and head starts are given the benefit of that.
void SimulatedProcess::lose_messages_from(ProcessId sender, std::uint64_t surely_left) {
  waking_.drop([&](const Arrival& arrival) {
    if (arrival.kind != Arrival::Kind::control || arrival.from != sender || arrival.at <= world_.now())
      return false;
    pb::Control message;
    return arrival.number > surely_left || world_.is_replica(self_) ||
           !message.ParseFromArray(arrival.bytes.data(), static_cast<int>(arrival.bytes.size())) ||
           !(message.has_hint() || message.has_head_start());
  });
}

void SimulatedProcess::hear_hang_up(ProcessId peer) {
  const auto passage = faults_.pass_control(peer, world_.now() + kTimeToDie);
  if (passage)
    receive({std::max(passage->at, last_control_arrival_[peer]), Arrival::Kind::control, peer}, true);
}

void SimulatedProcess::schedule() {
  TrueTime next = std::min({timer_, waking_.next(), faults_.next_change()});
  if (listening_) next = std::min(next, live_.next());
  if (!jobs_.empty()) next = std::min(next, jobs_.front().due);
  if (!posted_.empty() || taken_in_) next = world_.now();
  wanted_ = std::min(wanted_ <= world_.now() ? wanted_ : TrueTime::max(), std::max(next, world_.now()));
  world_.wake_at(self_, paused_ ? TrueTime::max() : std::max({next, world_.now(), held_until_}));
}

// Where work costs time, the poll is a wake-up of its own, so that it reads the time afresh as a real one
// does.
void SimulatedProcess::wake() {
  const TrueTime now = world_.now();
  const bool polls = taken_in_ || !world_.work_costs_time();
  const TrueTime wanted = std::min(std::exchange(wanted_, TrueTime::max()), now);
  if (!taken_in_) take_in(now);
  if (polls) poll(now);
  taken_in_ = !polls;
  held_until_ = world_.work(self_, std::exchange(spent_, 0ns));
  if (world_.on_held_up && held_until_ - wanted > kHoldUp) world_.on_held_up(self_, wanted, held_until_);
  schedule();
}

void SimulatedProcess::take_in(TrueTime now) {
  charge(cost::kWakeUp);
  ++world_.counted().wake_ups;
  faults_.act_out(now, oscillator_, machine());
  const LocalTime local = oscillator_.read(now);
  const std::array inboxes{&quiet_, &live_, &waking_};
  const auto earliest = [&] { return std::ranges::min(inboxes, {}, &Inbox::next); };
  while (earliest()->next() <= now) deliver(earliest()->take(), local);
  while (!jobs_.empty() && jobs_.front().due <= now) run_job();
  for (; !posted_.empty(); posted_.pop_front()) posted_.front()(local);
}

void SimulatedProcess::poll(TrueTime now) {
  const LocalTime local = oscillator_.read(now);
  // Drift is nothing beside a timer's lateness, so the wait is not converted.
  const Nanos wait = std::min(std::max(machine().poll(local), local) - local, Nanos{1h});
  for (std::size_t i = 0; i < departures_.size(); ++i) {  // each may add another
    const Departure departure = departures_[i];
    machine().on_clock_sent(departure.port, departure.token, oscillator_.read(departure.at));
  }
  departures_.clear();
  timer_ = now + wait + dice_.between(kEarliestTimer, kLatestTimer);
  if (!successions_.empty() && !successions_.back().over) run_successor(now);
}

void SimulatedProcess::deliver(const Arrival& arrival, LocalTime now) {
  Machine& machine = this->machine();
  switch (arrival.kind) {
    case Arrival::Kind::trunk:
      charge((relays_ ? cost::kTrunkRelayed : cost::kTrunkPlayed).of(arrival.bytes.size()));
      return machine.on_trunk(now, arrival.from, {arrival.bytes, arrival.segment}, arrival.hold);
    case Arrival::Kind::clock:
      charge(cost::kClock.each);
      return machine.on_clock(now, arrival.from, arrival.bytes, oscillator_.read(arrival.at));
    case Arrival::Kind::control:
      if (Detour* way = detour()) way->note_way(arrival.from, false);
      [[fallthrough]];
    case Arrival::Kind::detoured:
      charge(cost::kControlReceived.of(arrival.bytes.size()));
      return machine.on_control(now, arrival.from,
                                {reinterpret_cast<const char*>(arrival.bytes.data()), arrival.bytes.size()});
  }
}

void SimulatedProcess::run_job() {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  world_.disk(self_).set_full(faults_.disk_full(world_.now()));
  job.work();
  if (job.done) posted_.push_back(std::move(job.done));
}

void SimulatedProcess::receive(Arrival arrival, bool wakes) {
  Inbox& inbox = wakes ? waking_ : arrival.kind == Arrival::Kind::trunk ? live_ : quiet_;
  const bool unread = paused_ || (world_.work_costs_time() && inbox.next() < world_.now() - kLeftUnread);
  const bool trunk = arrival.kind == Arrival::Kind::trunk;
  if (trunk && !unread) trunk_room_.note(world_.now(), arrival.bytes.size());
  if (unread && arrival.kind != Arrival::Kind::control &&
      inbox.bytes() > (trunk ? trunk_room_.bytes() : kSocketBytes))
    return;
  if (wakes) arrival.at += kMessageWakeUp;
  inbox.put(std::move(arrival));
  if (wakes || listening_) schedule();
}

void SimulatedProcess::send_trunk(PortId port, Lane lane, Datagrams datagrams) {
  if (!on_air_) return;
  assert(datagrams.bytes.size() <= kMaxBatchBytes && count_of(datagrams) <= kMaxBatchDatagrams);
  charge((captures_ ? cost::kTrunkCaptured : cost::kTrunkSent).of(datagrams.bytes.size()));
  ++world_.counted().trunk_sends;
  world_.counted().trunk_bytes += datagrams.bytes.size();
  transmit(working_time(), port, lane, datagrams);
}

// As with a real one, it cannot reach a neighbour on its own host.
KernelOffer SimulatedProcess::renew_kernel_forwarding(Nanos lease) {
  if (!world_.forwards_in_kernels()) return {};
  if (!kernel_) kernel_.emplace();
  const std::string& host = first_->processes[self_].host;
  PortMask in = 0;
  PortMask out = 0;
  for (PortId port = 0; port < ports_.size(); ++port) {
    const ProcessId peer = ports_[port].peer;
    if (!host.empty() && peer < first_->processes.size() && first_->processes[peer].host == host) continue;
    out |= port_bit(port);
    in |= faults_.spares(port, world_.now()) ? port_bit(port) : 0;
  }
  return kernel_->renew(world_.now() + lease, in, out);
}

void SimulatedProcess::receive_by_kernel(Arrival arrival) {
  const Datagrams batch{arrival.bytes, arrival.segment};
  const auto [ports, copy] =
      kernel_ ? kernel_->pass(world_.now(), arrival.from, batch) : SimulatedKernel::Verdict{};
  if (ports == 0) return receive(std::move(arrival), false);
  const MutableBytes bytes{const_cast<std::uint8_t*>(batch.bytes.data()), batch.bytes.size()};
  if (!SABOTAGED("kernel-stamps-believed")) wire::mark_by_kernel(bytes, batch.segment, false);
  for (PortMask left = ports; left != 0; left &= left - 1)
    transmit(world_.now(), std::countr_zero(left), Lane::live, batch);
  if (!copy) return;
  wire::mark_by_kernel(bytes, batch.segment, true);
  receive(std::move(arrival), false);
}

std::pair<SimulatedProcess*, PortId> SimulatedProcess::far_end(PortId port) const {
  const Port& end = ports_[port];
  if (const auto tie = far_ends_.find(port); tie != far_ends_.end() && world_.federation != nullptr)
    return world_.federation->far_end(name(), tie->second);
  SimulatedProcess* peer = world_.process(end.peer);
  return {peer != nullptr && end.peer_port < peer->ports_.size() ? peer : nullptr, end.peer_port};
}

void SimulatedProcess::transmit(TrueTime sent, PortId port, Lane lane, Datagrams datagrams) {
  Port end = ports_[port];
  SimulatedProcess* peer = nullptr;
  std::tie(peer, end.peer_port) = far_end(port);
  if (peer == nullptr) return;
  const bool urgent = lane == Lane::urgent;
  const Passage passage = peer->faults_.pass(end.peer_port, urgent ? Traffic::urgent : Traffic::live, sent,
                                             count_of(datagrams), datagrams.bytes.size());
  NetworkWeather& weather = world_.network();
  const auto arrive_whole = [&](TrueTime calm, Datagrams run) {
    const auto at = weather.datagram({self_, end.peer, sent, calm, run.bytes.size()});
    if (!at) return;
    auto copy = copy_of(run.bytes);
    const auto segment = static_cast<std::uint32_t>(run.segment);
    Arrival arrival{*at,     Arrival::Kind::trunk,           end.peer_port,
                    segment, {copy.get(), run.bytes.size()}, std::move(copy)};
    if (urgent || !peer->kernel_ || &peer->world_ != &world_)
      return peer->receive(std::move(arrival), urgent);
    world_.at(*at, [&world = world_, to = end.peer, arrival] {
      if (SimulatedProcess* process = world.process(to)) process->receive_by_kernel(arrival);
    });
  };
  const auto arrive = [&](TrueTime calm, Datagrams run) {
    if (!weather.splits_batches(self_, end.peer, sent)) return arrive_whole(calm, run);
    for (std::size_t each = 0; each < count_of(run); ++each)
      for_each_run(run, 1ULL << each, [&](Datagrams one) { arrive_whole(calm, one); });
  };
  for_each_run(datagrams, passage.delivered, [&](Datagrams run) { arrive(passage.at, run); });
  for_each_run(datagrams, passage.overtaken, [&](Datagrams run) { arrive(passage.overtaken_at, run); });
}

// From a kernel's transmit stamp to its receive stamp: 1.3 us at the median and 2.9 at the 99th percentile,
// with one in 200 over 5 us and the worst at 3.5 ms.
Nanos SimulatedProcess::stamp_noise() {
  const bool stalled = dice_.chance(0.005);
  const double draw = 1 - dice_.fraction();
  return Nanos{
      static_cast<std::int64_t>(stalled ? std::min(5'000 / draw, 3.5e6) : 1'030 - 370 * std::log(draw))};
}

void SimulatedProcess::send_clock(PortId port, Bytes message, std::uint32_t token) {
  if (!on_air_) return;
  charge(cost::kClock.each);
  if (token != 0) departures_.push_back({port, token, world_.now()});
  Port end = ports_[port];
  SimulatedProcess* peer = nullptr;
  std::tie(peer, end.peer_port) = far_end(port);
  if (peer == nullptr) return;
  const Passage passage = peer->faults_.pass(end.peer_port, Traffic::clock, world_.now(), 1);
  if (passage.delivered == 0) return;
  const auto at = world_.network().datagram({self_, end.peer, world_.now(), passage.at, message.size()});
  if (!at) return;

  auto copy = copy_of(message);
  const MutableBytes bytes{copy.get(), message.size()};
  add_correction(bytes, passage.correction);
  TrueTime& last = last_clock_arrival_[port];  // a stalled message holds up those behind it
  last = std::max(last, *at + stamp_noise());
  peer->receive({last, Arrival::Kind::clock, end.peer_port, 0, bytes, std::move(copy)}, false);
}

void SimulatedProcess::send_control(ProcessId to, std::string message) {
  if (!on_air_) return;
  charge(cost::kControlSent.of(message.size()));
  ++world_.counted().control_messages;
  if (first_->processes[self_].role == Role::node) world_.counted().report_bytes += message.size();
  if (Detour* way = detour();
      way != nullptr && (faults_.finds_stall(to, world_.now()) || way->is_wanted_by(to)))
    way->carry(to, Delivery::reliable, message);
  SimulatedProcess* peer = world_.process(to);
  if (peer == nullptr) return;
  const auto passage = peer->faults_.pass_control(self_, working_time());
  if (!passage) return;
  const auto text = std::make_shared<const std::string>(std::move(message));
  const Bytes bytes{reinterpret_cast<const std::uint8_t*>(text->data()), text->size()};
  TrueTime& at = peer->last_control_arrival_[self_];  // a resent message holds up those behind it
  at = std::max(at, world_.network().control({self_, to, working_time(), passage->at, bytes.size()}));
  peer->receive({at, Arrival::Kind::control, self_, 0, bytes, text, ++controls_sent_}, true);
  if (world_.is_replica(self_) && world_.is_replica(to)) {
    while (to_replicas_.size() > 1 && to_replicas_[1].arrives <= world_.now()) to_replicas_.pop_front();
    to_replicas_.push_back({controls_sent_, to, at});
  }
  if (passage->again_at)
    peer->receive({at + (*passage->again_at - passage->at), Arrival::Kind::control, self_, 0, bytes, text},
                  true);
}

void SimulatedProcess::send_urgent(ProcessId to, std::string message) {
  if (Detour* way = detour(); way != nullptr && on_air_ && message.size() <= kMaxUrgentBytes)
    way->carry(to, Delivery::urgent, message);
  send_control(to, std::move(message));
}

void SimulatedProcess::on_detoured(ProcessId from, Delivery delivery, std::string_view bytes) {
  const auto passage = faults_.pass_detoured(from, world_.now());
  if (!on_air_ || !passage) return;
  if (Detour* way = detour(); way != nullptr && delivery == Delivery::reliable) way->note_way(from, true);
  const auto copy = copy_of({reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()});
  // The process is awake, and takes it in this turn unless a fault holds it.
  for (const std::optional<TrueTime>& at : {std::optional{passage->at}, passage->again_at}) {
    if (at) waking_.put({*at, Arrival::Kind::detoured, from, 0, {copy.get(), bytes.size()}, copy});
  }
}

double SimulatedProcess::cpu_share() const { return world_.cpu_share(self_); }

HostTime SimulatedProcess::host_time() { return faults_.host_time(world_.now(), {.disciplined = true}); }

MutableBytes SimulatedProcess::map_ring(std::size_t size) {
  return on_air_ ? world_.map_ring(self_, size) : successions_.back().stand_ins.emplace_back(size);
}

MutableBytes SimulatedProcess::map_added_ring(DestinationId destination, std::size_t size) {
  return on_air_ ? world_.map_added_ring(self_, destination, size)
                 : successions_.back().stand_ins.emplace_back(size);
}

void SimulatedProcess::take_edition(const Plant& plant) {
  ports_ = plant.processes[self_].ports;
  note_far_ends(plant);
  faults_.take_edition(plant);
}

void SimulatedProcess::note_far_ends(const Plant& plant) {
  for (PortId port = 0; port < ports_.size(); ++port) {
    if (const Process& peer = plant.processes[ports_[port].peer]; peer.remote)
      far_ends_.try_emplace(port, FarEnd{peer.region, peer.name});
  }
}

void SimulatedProcess::offload(std::function<void()> work, std::function<void(LocalTime)> done) {
  const TrueTime start = jobs_.empty() ? world_.now() : std::max(world_.now(), jobs_.back().due);
  const Nanos length = dice_.between(kQuickestWrite, kSlowestWrite) + faults_.disk_delay(start);
  jobs_.push_back({start + length, std::move(work), std::move(done)});
  schedule();
}

void SimulatedProcess::post(std::function<void(LocalTime)> task) {
  posted_.push_back(std::move(task));
  schedule();
}

}  // namespace fabric::lab
