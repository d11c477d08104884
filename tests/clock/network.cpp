#include "tests/clock/network.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time/rate.h"
#include "lab/sim/process.h"
#include "plant/timetable.h"

namespace fabric::test {
namespace {

constexpr Rate kRate{50, 1};
constexpr Nanos kSample{kNanosPerSecond / kSampleRate};

}  // namespace

Host::Host(const Plant& plant, ProcessId self, std::uint64_t seed)
    : plant_(lab::needed_by(self, plant)),
      oscillator(plant.processes[self].clock, kStart, seed * 1000 + self),
      self_(self),
      dice_(seed, self),
      inboxes_(plant.processes[self].ports.size()) {}

void Host::start(TrueTime now) {
  now_ = now;
  for (auto& inbox : inboxes_) inbox.clear();
  departures_.clear();
  clock.emplace(*plant_, self_, *this, local());
  clock->round_trip_file().open(*plant_, {disk, [this](std::string text, const auto& done) {
                                            disk = std::move(text);
                                            done("");
                                          }});
}

void Host::wake(TrueTime now) {
  now_ = now;
  if (now >= step_.first) oscillator.step(std::exchange(step_.first, TrueTime::max()), step_.second);
  if (!clock || now < paused_until) return;
  const LocalTime reading = local();
  // Stamps come back a whole tick late, which is the worst that a runtime does.
  for (const Departure& sent : std::exchange(departures_, {})) {
    clock->on_sent(sent.port, sent.token, oscillator.read(sent.at));
  }
  for (PortId port = 0; port < inboxes_.size(); ++port) {
    for (auto& inbox = inboxes_[port]; !inbox.empty() && inbox.front().at <= now; inbox.pop_front()) {
      clock->on_message(reading, port, inbox.front().message, oscillator.read(inbox.front().at));
    }
  }
  clock->poll(reading);
}

// As kernel stamps on a busy loopback: 1.3 us apart at the median, 2.9 at p99, and 0.5% over 5.
Nanos Host::stamp_noise() {
  if (dice_.chance(0.005)) return Nanos{static_cast<std::int64_t>(5000 * std::pow(700, dice_.fraction()))};
  const double product = (1 - dice_.fraction()) * (1 - dice_.fraction()) * (1 - dice_.fraction());
  return Nanos{static_cast<std::int64_t>(600 - 260 * std::log(product))};
}

void Host::send_clock(PortId port, Bytes message, std::uint32_t token) {
  ++datagrams;
  if (tap) tap(message);
  const TrueTime left = now_ + dice_.between(2us, 50us);
  if (token != 0) departures_.push_back({port, token, left});
  const Way& way = ways[port];
  if (way.cut || !way.to->clock || dice_.chance(way.impairment.loss)) return;
  const Nanos jitter = dice_.between(0ns, way.impairment.jitter);
  Arrival arrival{left + way.impairment.delay + jitter + stamp_noise(), {message.begin(), message.end()}};
  if (way.sluggish > 0 && dice_.chance(way.sluggish)) arrival.at += dice_.between(3us, 4500ns);
  if (way.ptp_aware) boost::endian::store_big_s64(&arrival.message[8], jitter.count() << 16);
  way.to->inboxes_[way.port].push_back(std::move(arrival));
}

std::uint64_t Host::counter(std::string_view name) const {
  std::uint64_t found = 0;
  if (clock)
    clock->count([&](std::string_view key, std::uint64_t count) { found += key == name ? count : 0; });
  return found;
}

Network::Network(Plant plant, std::uint64_t seed) : plant_(std::move(plant)), ledger_(plant_) {
  Dice dice(seed, ~0ULL);
  for (ProcessId id = 0; id < plant_.processes.size(); ++id) {
    hosts_.emplace_back(plant_, id, seed).start(now_);
    phases_.emplace_back(dice.between(0ns, beat_period(plant_) - 1ns), id);
  }
  std::ranges::sort(phases_);
  for (ProcessId id = 0; id < plant_.processes.size(); ++id) {
    for (const Port& port : plant_.processes[id].ports) {
      const Link& link = plant_.links[port.link];
      hosts_[id].ways.push_back({link.a == id ? link.injected.a_to_b : link.injected.b_to_a, link.ptp_aware,
                                 false, &hosts_[port.peer], port.peer_port});
    }
  }
}

Tally Network::run(Nanos span) {
  Tally tally;
  const Nanos step = beat_period(plant_) / (beats_per_slot(plant_) > 1 ? wakes_a_beat : 1);
  for (const TrueTime end = now_ + span; now_ < end; now_ += step) {
    if (beats_per_slot(plant_) > 1) keep_to_beats();
    for (const auto& [phase, id] : phases_) {
      while (!deadlines_.empty() && deadlines_.begin()->second < now_ + phase) {
        judged_ = deadlines_.begin()->first;
        judge(judged_, frames_[judged_], tally);
        deadlines_.erase(judged_);
        frames_.erase(frames_.begin(), frames_.upper_bound(judged_));
      }
      hosts_[id].wake(now_ + phase);
      if (!plant_.processes[id].flows.empty() && hosts_[id].playing()) send_media(id);
    }
  }
  return tally;
}

// As a station does, and perhaps between beats. With a stated tick the phases stay as
// they were drawn, which is harder on the clocks.
void Network::keep_to_beats() {
  for (auto& [phase, id] : phases_) {
    const Host& host = hosts_[id];
    if (!host.clock || !host.clock->locked()) continue;
    const PlantTime time = host.clock->plant_time(host.oscillator.read(now_));
    phase = beats_of(plant_, id).divided(wakes_a_beat).next_after(time) - time;
  }
  std::ranges::sort(phases_);
}

// Each tick's packets belong to the frame in progress, or finish the one before.
void Network::send_media(ProcessId node) {
  Host& host = hosts_[node];
  const Clock& clock = *host.clock;
  const ClockStamp stamp = clock.stamp(host.local());
  ledger_.advance(PlantTime{now_.time_since_epoch()});
  for (const Plane plane : kPlanes) send_confirmation(node, stamp, plane);
  const FrameNumber frame = frame_at(clock.plant_time(host.local()), kRate);
  if (frame <= judged_) return;
  const auto add = [&](Capture& capture) {
    capture.span.add(stamp);
    capture.bound = std::max(capture.bound, clock.bound(host.local()));
  };
  add(frames_[frame].try_emplace(node, Capture{StampSpan(node)}).first->second);

  const auto before = frames_.find(frame - 1);
  if (before == frames_.end() || !before->second.contains(node) || before->second[node].ends) return;
  Capture& ended = before->second[node];
  add(ended);
  const auto captured = [&](FrameNumber n) {
    return host.oscillator.when(clock.local_time(frame_start(n, kRate)));
  };
  ended.ends = {captured(frame - 1), captured(frame)};
  // A source whose clock is far ahead does not decide when the others' frames are due.
  const auto done =
      std::ranges::count_if(before->second, [](const auto& entry) { return entry.second.ends.has_value(); });
  if (done == 2) deadlines_[frame - 1] = captured(frame) + allowance;
}

// It passes every gate on its way to the observer, in no time.
void Network::send_confirmation(ProcessId node, ClockStamp stamp, Plane plane) {
  hosts_[node].clock->gate_out(hosts_[node].local(), plane).pass(stamp.bytes);
  for (const Port& port : paths_.path(observer.value_or(node), plant_.processes[node].flows.front(), plane)) {
    const Port& back = plant_.processes[port.peer].ports[port.peer_port];
    const Host& host = hosts_[back.peer];
    if (!host.clock) return;
    if (back.peer != observer) host.clock->gate_in(host.local(), back.peer_port).pass(stamp.bytes);
  }
  ledger_.note(node, stamp, plane);
}

void Network::judge(FrameNumber frame, const std::map<ProcessId, Capture>& captures, Tally& tally) const {
  const std::uint64_t muted_before = tally.muted;
  for (auto a = captures.begin(); a != captures.end(); ++a) {
    for (auto b = std::next(a); b != captures.end(); ++b) {
      const Capture& one = a->second;
      const Capture& two = b->second;
      if (!one.ends || !two.ends) continue;
      const Nanos apart =
          std::max(abs((*one.ends)[0] - (*two.ends)[0]), abs((*one.ends)[1] - (*two.ends)[1]));
      tally.out_of_bound += apart > one.bound + two.bound ? 1 : 0;
      tally.worst_bounds = std::max(tally.worst_bounds, one.bound + two.bound);
      const PlantTime start = frame_start(frame, kRate);
      const PlantTime end = frame_start(frame + 1, kRate);
      const std::optional<Clock>& beside = hosts_[observer.value_or(a->first)].clock;
      if (ledger_.judge(one.span, two.span, start, end,
                        beside && beside->suspects(a->first, b->first, start, end)) != Agreement::proven ||
          (beside && beside->parted(a->first, b->first, start, end))) {
        ++tally.muted;
        continue;
      }
      ++tally.proven;
      tally.leaked += apart > kSample ? 1 : 0;
      tally.worst_apart = std::max(tally.worst_apart, apart);
    }
  }
  if (tally.muted > muted_before) tally.muted_for += frame_period(kRate);
}

Nanos Network::run_until_locked() {
  const TrueTime began = now_;
  const auto waiting = [](const Host& host) { return host.clock && !host.clock->locked(); };
  while (std::ranges::any_of(hosts_, waiting) && now_ - began < 20s) run(10ms);
  return now_ - began;
}

Host::Way& Network::way(const std::string& from, const std::string& to) {
  std::vector<Host::Way>& ways = (*this)[from].ways;
  return ways.at(std::ranges::find(ways, &(*this)[to], &Host::Way::to) - ways.begin());
}

void Network::cut(const std::string& a, const std::string& b, bool cut) {
  way(a, b).cut = way(b, a).cut = cut;
}

void Network::isolate(const std::string& name, bool cut) {
  for (Host::Way& way : (*this)[name].ways) way.cut = way.to->ways[way.port].cut = cut;
}

ClockState Network::state(const std::string& name) {
  const Host& host = (*this)[name];
  return host.clock ? host.clock->state(host.local()) : ClockState{};
}

Nanos Network::plant_offset(const std::string& name) {
  const Host& host = (*this)[name];
  return host.clock->plant_time(host.oscillator.read(now_)).time_since_epoch() - now_.time_since_epoch();
}

std::uint64_t Network::total(std::string_view counter) const {
  std::uint64_t sum = 0;
  for (const Host& host : hosts_) sum += host.counter(counter);
  return sum;
}

}  // namespace fabric::test
