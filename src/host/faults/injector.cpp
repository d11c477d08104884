#include "host/faults/injector.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <stdexcept>

#include "base/io/detour.h"
#include "host/oscillator/oscillator.h"
#include "plant/cheapest.h"
#include "plant/networks.h"

namespace fabric {
namespace {

constexpr std::size_t kMaxFaults = 10'000;
constexpr Nanos kLongestOvertaking = 2ms;

// Control runs over TCP, where a loss costs a resend: a round trip of that link, and this.
constexpr Nanos kResendWait = 2ms;
constexpr int kMostResends = 8;

void worsen(Impairment& impairment, const Impairment& by) {
  impairment.delay += by.delay;
  impairment.jitter += by.jitter;
  impairment.loss = 1 - (1 - impairment.loss) * (1 - by.loss);
  impairment.reorder = std::max(impairment.reorder, by.reorder);
  impairment.clump = std::max(impairment.clump, by.clump);
}

bool acted_out(FaultKind kind) {
  return kind == FaultKind::clock_step || kind == FaultKind::clock_rate || kind == FaultKind::clock_rank ||
         kind == FaultKind::essence_loss;
}

}  // namespace

FaultInjector::FaultInjector(const Plant& plant, ProcessId self, std::uint64_t seed)
    : self_(self), dice_(seed, self) {
  take_edition(plant);
}

void FaultInjector::take_edition(const Plant& plant) {
  plant_ = &plant;
  // A removed link carries media and time until it has emptied. If its delay ended with the edition, which
  // its two ends do not take together, it would be lopsided by all of that.
  const std::size_t known = links_.size();
  links_.resize(plant.links.size());
  for (LinkId id = 0; id < links_.size(); ++id) {
    if (id >= known || !plant.links[id].removed) links_[id] = plant.links[id];
  }
  inlets_.resize(plant.processes[self_].ports.size());
  busy_until_.resize(inlets_.size());
  last_control_.resize(plant.processes.size());
  ways_until_ = TrueTime::min();
}

void FaultInjector::add(const Fault& fault) {
  const bool local = fault.kind > FaultKind::down;
  if (local && !fault.aims_at(self_)) return;
  const auto same = std::ranges::find(faults_, fault.id, [](const Held& held) { return held.fault.id; });
  if (fault.id != 0 && same != faults_.end()) {
    same->fault.end = fault.end;
  } else if (faults_.size() < kMaxFaults) {
    faults_.push_back({fault});
  } else {
    throw std::invalid_argument("too many faults are held");
  }
  ways_until_ = TrueTime::min();
  if (acted_out(fault.kind)) next_change_ = std::min(next_change_, fault.start);
}

std::size_t FaultInjector::way_from(ProcessId from, LinkId link) const {
  return link * 2 + (plant_->links[link].a == from ? 0 : 1);
}

void FaultInjector::refresh(TrueTime now) {
  std::erase_if(faults_,
                [&](const Held& held) { return held.fault.end <= now && !acted_out(held.fault.kind); });
  hops_.clear();
  ways_.clear();
  for (const Link& link : links_) {
    for (const Impairment& impairment : {link.injected.a_to_b, link.injected.b_to_a})
      ways_.emplace_back(Way{impairment}).impairment.delay += link.injected.hidden_delay;
  }

  ways_until_ = TrueTime::max();
  for (const auto& [fault, acted] : faults_) {
    if (fault.kind > FaultKind::down) continue;
    ways_until_ = std::min(ways_until_, now < fault.start ? fault.start : fault.end);
    if (fault.kind > FaultKind::partition || fault.control_only || !fault.active(now)) continue;
    for (std::size_t way = 0; way < ways_.size(); ++way) {
      const Link& link = plant_->links[way / 2];
      if (!(way % 2 == 0 ? fault.covers(link.a, link.b) : fault.covers(link.b, link.a))) continue;
      ways_[way].cut |= fault.kind != FaultKind::link_impair;
      if (fault.queue) ways_[way].queue = std::min(ways_[way].queue.value_or(1), fault.capacity_share);
      worsen(ways_[way].impairment, fault.impairment);
    }
  }
  for (PortId port = 0; port < inlets_.size(); ++port) {
    const Port& end = plant_->processes[self_].ports[port];
    inlets_[port].way = ways_[way_from(end.peer, end.link)];
    const Way& out = ways_[way_from(self_, end.link)];
    inlets_[port].harms_outward = out.impairment.loss > 0 || out.impairment.reorder > 0 || out.queue;
    inlets_[port].ptp_aware = links_[end.link].ptp_aware;
    inlets_[port].spared =
        inlets_[port].way.impairment == Impairment{} && std::ranges::none_of(faults_, [&](const Held& held) {
          return held.fault.kind <= FaultKind::partition && !held.fault.control_only &&
                 held.fault.covers(end.peer, self_);
        });
  }
}

bool FaultInjector::spares(PortId port, TrueTime now) {
  if (now >= ways_until_) refresh(now);
  return inlets_[port].spared;
}

bool FaultInjector::harms_datagrams_to(PortId port, TrueTime now) {
  if (now >= ways_until_) refresh(now);
  return inlets_[port].harms_outward;
}

// Both lanes share one queue.
TrueTime FaultInjector::queue_for(PortId port, TrueTime sent, double bytes) {
  const Link& link = links_[plant_->processes[self_].ports[port].link];
  const Nanos sending{scale_ceil(std::llround(bytes * 8), kNanosPerSecond, link.capacity)};
  return busy_until_[port] = std::max(busy_until_[port], sent) + sending;
}

TrueTime FaultInjector::cross(const Impairment& impairment, TrueTime sent) {
  if (impairment.clump > 0ns) sent += impairment.clump - sent.time_since_epoch() % impairment.clump;
  return sent + impairment.delay + (impairment.jitter > 0ns ? dice_.between(0ns, impairment.jitter) : 0ns);
}

Passage FaultInjector::pass(PortId port, Traffic traffic, TrueTime sent, std::size_t datagrams,
                            std::size_t bytes, TrueTime* own_last) {
  if (sent >= ways_until_) refresh(sent);
  Inlet& inlet = inlets_[port];
  const auto& [impairment, cut, queue] = inlet.way;
  TrueTime& last = own_last != nullptr ? *own_last : inlet.last[static_cast<std::size_t>(traffic)];
  if (cut) return {.at = std::max(last, sent)};

  const bool waits = queue && traffic != Traffic::clock;
  last = std::max(last, cross(impairment, waits ? queue_for(port, sent, bytes / *queue) : sent));
  Passage passage{.at = last, .delivered = datagrams < 64 ? (1ULL << datagrams) - 1 : ~0ULL};
  if (inlet.ptp_aware) passage.correction = last - sent - impairment.delay;
  if (impairment.loss == 0 && impairment.reorder == 0) return passage;

  // A clock message that was overtaken would need a correction of its own.
  const double reorder = traffic == Traffic::clock ? 0 : impairment.reorder;
  for (std::uint64_t bit = 1, all = passage.delivered; (bit & all) != 0; bit <<= 1) {
    if (dice_.chance(impairment.loss)) {
      passage.delivered &= ~bit;
    } else if (dice_.chance(reorder)) {
      passage.delivered &= ~bit;
      passage.overtaken |= bit;
    }
  }
  passage.overtaken_at = last + dice_.between(1ns, kLongestOvertaking);
  return passage;
}

// Dijkstra's search, backward from this process. Only routers that run carry a message onward.
void FaultInjector::find_control_paths(TrueTime now) {
  const auto carries = [&](ProcessId process) {
    return plant_->processes[process].role == Role::router && !plant_->processes[process].remote &&
           std::ranges::none_of(faults_, [&](const Held& held) {
             return held.fault.kind == FaultKind::down && held.fault.active(now) &&
                    held.fault.aims_at(process);
           });
  };
  const auto step = [&](ProcessId at, const Port& port, Nanos so_far) -> std::optional<Nanos> {
    const auto& [impairment, cut, queue] = ways_[way_from(port.peer, port.link)];
    if (plant_->links[port.link].removed || cut || impairment.loss >= 1 || (at != self_ && !carries(at)))
      return {};
    return so_far + impairment.delay + (impairment.jitter + impairment.clump) / 2 + 1ns;
  };
  const auto ways = cheapest_ways<Nanos>(*plant_, self_, step);
  hops_.assign(ways.size(), std::nullopt);
  for (ProcessId id = 0; id < ways.size(); ++id) {
    if (ways[id] && id != self_) hops_[id] = Hop{way_from(id, ways[id]->link), ways[id]->from};
  }
}

std::optional<ControlPassage> FaultInjector::pass_control(ProcessId from, TrueTime sent) {
  if (sent >= ways_until_) refresh(sent);
  if (from >= plant_->processes.size()) return {};
  if (plant_->processes[from].removed) return ControlPassage{sent};  // so that it can be told
  if (!has_direct_way(*plant_, from, self_) || cuts_direct(from, sent)) return {};
  if (hops_.empty()) find_control_paths(sent);

  TrueTime at = sent;
  for (ProcessId here = from; here != self_;) {
    const auto& hop = hops_[here];
    if (!hop) return {};
    const Impairment& impairment = ways_[hop->way].impairment;
    for (int resend = 0; resend < kMostResends && impairment.loss > 0 && dice_.chance(impairment.loss);
         ++resend) {
      at += 2 * impairment.delay + kResendWait;
    }
    at = cross(impairment, at);
    here = hop->next;
  }

  std::optional<ControlPassage> passage = pass_detoured(from, sent);
  if (!passage) return {};
  last_control_[from] = std::max(last_control_[from], passage->at + (at - sent));
  const Nanos later = last_control_[from] - passage->at;
  passage->at += later;
  if (passage->again_at) *passage->again_at += later;
  return passage;
}

std::optional<ControlPassage> FaultInjector::pass_detoured(ProcessId from, TrueTime came) const {
  TrueTime at = came;
  std::optional<Nanos> replay;
  for (const auto& [fault, acted] : faults_) {
    if (fault.kind >= FaultKind::down || !fault.active(came) || !fault.covers(from, self_)) continue;
    if (fault.kind == FaultKind::partition) return {};
    if (fault.kind == FaultKind::control_delay) at += fault.amount;
    if (fault.kind == FaultKind::control_replay) replay = fault.amount;
  }
  return ControlPassage{at, replay ? std::optional{at + *replay} : std::nullopt};
}

// A connection needs both ways, for its acknowledgements.
bool FaultInjector::cuts_direct(ProcessId peer, TrueTime now) const {
  return std::ranges::any_of(faults_, [&](const Held& held) {
    return held.fault.kind == FaultKind::direct_cut && held.fault.active(now) &&
           (held.fault.covers(peer, self_) || held.fault.covers(self_, peer));
  });
}

bool FaultInjector::finds_stall(ProcessId to, TrueTime now) {
  if (to >= plant_->processes.size()) return false;
  if (!has_direct_way(*plant_, self_, to)) return true;
  if (!cuts_direct(to, now)) {
    unanswered_since_.erase(to);
    return false;
  }
  if (now >= ways_until_) refresh(now);
  if (hops_.empty()) find_control_paths(now);
  Nanos round_trip{0};
  for (ProcessId here = to; hops_[here]; here = hops_[here]->next)
    round_trip += 2 * ways_[hops_[here]->way].impairment.delay;
  return now - unanswered_since_.try_emplace(to, now).first->second > kStalledAfter + round_trip;
}

void FaultInjector::act(const Fault& fault, bool on, TrueTime now, Oscillator& oscillator,
                        Machine& machine) const {
  const TrueTime when = on ? fault.start : fault.end;
  if (fault.kind == FaultKind::clock_step) oscillator.step(when, on ? fault.amount : -fault.amount);
  if (fault.kind == FaultKind::clock_rate) oscillator.change_rate(when, on ? fault.ppm : -fault.ppm);
  if (fault.kind == FaultKind::clock_rank) {
    const std::uint8_t priority = on ? fault.priority : plant_->processes[self_].clock.priority;
    machine.on_clock_rank_fault(oscillator.read(now), priority, on && fault.insist);
  }
  for (const FlowId flow : fault.flows) {
    const bool lost = std::ranges::any_of(faults_, [&](const Held& held) {
      return held.acted && std::ranges::find(held.fault.flows, flow) != held.fault.flows.end();
    });
    if (plant_->flows[flow].node == self_) machine.on_signal_fault(flow, !lost);
  }
}

void FaultInjector::act_out(TrueTime now, Oscillator& oscillator, Machine& machine) {
  const auto next_edge = [](const Held& held) {
    if (!acted_out(held.fault.kind)) return TrueTime::max();
    return held.acted ? held.fault.end : held.fault.start;
  };
  while (next_change_ <= now) {
    const auto first = std::ranges::min_element(faults_, {}, next_edge);
    next_change_ = first == faults_.end() ? TrueTime::max() : next_edge(*first);
    if (next_change_ > now) return;
    first->acted = !first->acted;
    act(first->fault, first->acted, now, oscillator, machine);
    if (!first->acted) faults_.erase(first);
  }
}

HostTime FaultInjector::host_time(TrueTime now, HostTime unharmed) const {
  HostTime host = unharmed;
  for (const auto& [fault, acted] : faults_) {
    if (fault.kind == FaultKind::host_step && fault.active(now)) host.offset += fault.amount;
    if (fault.kind == FaultKind::host_unsync && fault.active(now)) host.disciplined = false;
  }
  return host;
}

Nanos FaultInjector::disk_delay(TrueTime now) const {
  Nanos delay{0};
  for (const auto& [fault, acted] : faults_) {
    if (fault.kind == FaultKind::disk_slow && fault.active(now)) delay += fault.amount;
  }
  return delay;
}

bool FaultInjector::disk_full(TrueTime now) const {
  return std::ranges::any_of(faults_, [&](const Held& held) {
    return held.fault.kind == FaultKind::disk_full && held.fault.active(now);
  });
}

// IEEE 1588-2019 13.3: event messages have types below 8, and the field counts 2^-16 ns from byte 8.
void add_correction(MutableBytes ptp_message, Nanos correction) {
  if (correction == 0ns || ptp_message.size() < 16 || (ptp_message[0] & 0x0F) >= 8) return;
  std::uint8_t* field = ptp_message.data() + 8;
  const auto scaled = static_cast<std::uint64_t>(correction.count()) << 16;
  boost::endian::store_big_u64(field, boost::endian::load_big_u64(field) + scaled);
}

}  // namespace fabric
