#include "mesh/slots.h"

#include <bit>

#include "plant/timing.h"

namespace fabric {
namespace {

// A router waits this long for a neighbour that is seldom late, so as to send once and not twice.
constexpr Nanos kStragglerWait = 1500us;

// Late media goes on as it comes, but no more often than this, or lateness would feed on itself.
constexpr Nanos kLatePause = 1500us;

constexpr double kRecentSlots = 50;
constexpr double kChronic = 0.15;  // of those, late

constexpr Nanos kSilenceEnds = 80ms;  // a link that has had no media for this long expects none

constexpr Nanos kLongestBurst = 2ms;  // at a link's capacity
constexpr Nanos kShortestPart = 500us;
constexpr Nanos kPartsLife = 1s;
constexpr std::uint32_t kFurthestParts = 12;  // hops, so that a wish dies out as it goes round a loop

std::uint32_t within_reason(std::uint64_t parts, Rate slots) {
  return std::min(
      parts, std::bit_floor<std::uint64_t>(std::max(frame_period(slots), kShortestPart) / kShortestPart));
}

std::uint32_t parts_for(std::uint64_t bytes, std::uint64_t room, Rate slots) {
  return within_reason(std::bit_ceil((bytes + room - 1) / room), slots);
}

}  // namespace

Slots::Slots(const Plant& plant, ProcessId self, Io& io, const Paths& paths, Trunks& trunks)
    : self_(self), io_(io), paths_(paths), trunks_(trunks) {
  take_edition(plant);
}

void Slots::take_edition(const Plant& plant) {
  plant_ = &plant;
  const Process& process = plant.processes[self_];
  relays_ = process.role == Role::router;
  captures_ = !process.flows.empty();
  confirms_ = captures_ && beats_per_slot(plant) > 1 && furthest_parent(plant, self_) < handling_time(plant);
  slots_ = slots_at(plant, process.slot_phase);
  lately_ = kSilenceEnds + 2 * plant.tick;
  neighbours_.resize(process.ports.size());
  for (PortId id = 0; id < neighbours_.size(); ++id) {
    const Port& port = process.ports[id];
    if (plant.links[port.link].removed) continue;  // it is as it was while it empties
    const std::int64_t carried =
        scale_ceil(plant.links[port.link].capacity / 8, kLongestBurst.count(), kNanosPerSecond);
    neighbours_[id].router = plant.processes[port.peer].role == Role::router;
    neighbours_[id].burst_bytes = std::max<std::uint64_t>(carried, kMaxRtpBytes);
  }
  std::int64_t bit_rate = 0;
  std::int64_t big_rate = 0;
  for (const FlowId flow : process.flows) {
    const Format& format = plant.flows[flow].format;
    bit_rate += trunk_bit_rate(format);
    big_rate += format.big() ? trunk_bit_rate(format) : 0;
  }
  const auto in_a_slot = [&](std::int64_t rate) {
    return scale_ceil(rate / 8, slots_.rate.den, slots_.rate.num);
  };
  least_parts_ = parts_for_receiver(in_a_slot(bit_rate), in_a_slot(big_rate), false);
  follow_paths();
}

// So that its sockets hold a part. Big flows are dealt among many, and so count for a quarter, unless a
// hurried route would wait behind them. A port that takes over 8 MiB has enough sockets whatever the parts.
std::uint32_t Slots::parts_for_receiver(std::uint64_t bytes, std::uint64_t big, bool in_haste) const {
  constexpr std::uint64_t kBusyPort = 8 << 20;
  const std::uint64_t counted = bytes - big + (in_haste ? 4 * big : big / 4);
  return parts_for(std::min(counted, kBusyPort), io_.burst_room(), slots_.rate);
}

void Slots::follow_paths() {
  if (std::exchange(paths_version_, paths_.version()) == paths_.version()) return;
  for (PortId id = 0; id < neighbours_.size(); ++id) {
    const Port& port = plant_->processes[self_].ports[id];
    if (!plant_->links[port.link].removed)
      neighbours_[id].slots_behind = slots_behind(*plant_, self_, paths_.inlet(self_, port));
  }
}

bool Slots::is_lately(LocalTime now, std::optional<LocalTime> at) const {
  return at && abs(now - *at) < lately_;
}

bool Slots::receiving(LocalTime now) const { return is_lately(now, cued_at_); }

void Slots::on_cue(LocalTime now, PortId port, wire::Cue cue) {
  Neighbour& neighbour = neighbours_[port];
  neighbour.cued_at = cue.more ? std::optional(now) : std::nullopt;
  gathered_ = gathered_ || (neighbour.router && neighbour.through == cue.slot && behind_ > 0);
  neighbour.through = cue.slot;
  cued_at_ = now;
  arrived_ = true;
}

// After a stall a source sends what it owes before its clock is confirmed again. That confirmation is then
// late media too, and must not wait for the next slot.
bool Slots::is_unconfirmed(LocalTime now, const Clock& clock) const {
  return confirms_ && clock.locked() && clock.confirmed_through(now) < frame_start({slot_ - 1}, slots_.rate);
}

// A neighbour is ahead only by as much as its link is quicker than planned, so most of a cue's range is for
// being behind.
std::int64_t Slots::furthest_behind(LocalTime now) const {
  constexpr std::int64_t kFurthest = wire::Cue::kSlots * 3 / 4;
  std::int64_t furthest = 0;
  for (const Neighbour& neighbour : neighbours_) {
    if (!is_lately(now, neighbour.cued_at)) continue;
    const std::int64_t behind =
        (slot_ - neighbour.slots_behind - neighbour.through) & (wire::Cue::kSlots - 1);
    if (behind < kFurthest) furthest = std::max(furthest, behind);
  }
  return furthest;
}

bool Slots::due(LocalTime now, PlantTime time, const Clock& clock, bool short_of_cpu) {
  if (!relays_ && !captures_) return false;
  const std::int64_t slot = slots_.count_at(time);
  const std::int64_t slots_passed = slot - std::exchange(slot_, slot);
  if (slots_passed != 0) begin_slot(now, slots_passed);
  const std::int64_t part = slots_.divided(parts_).count_at(time);
  const bool new_part = std::exchange(part_, part) != part;
  mid_slot_ = slots_passed == 0 && behind_ == 0;
  if (mid_slot_) return new_part;

  const std::int64_t was_behind = behind_;
  behind_ = relays_ ? furthest_behind(now) : is_unconfirmed(now, clock) ? 1 : 0;
  if (behind_ == 0 || !relays_) return behind_ == 0 || new_part;
  // Where lateness is the rule, sending early as well would only add to the work that causes it.
  const Nanos half_part = frame_period(slots_.rate) / parts_ / 2;
  const bool chronic = late_share_ > kChronic;
  was_late_ = true;
  if (slots_passed != 0 && was_behind == 0) {
    ++slots_late_;
    send_by_ = now + (chronic ? half_part : std::min(kStragglerWait, half_part));
  } else if (new_part) {
    return true;
  } else if (gathered_ && !short_of_cpu) {  // once on a path is enough
    send_by_ = std::min(send_by_.value_or(LocalTime::max()), std::min(sent_late_at_, now) + kLatePause);
  } else if (arrived_ && !send_by_) {
    send_by_ = std::min(sent_late_at_, now) + std::max(kLatePause, chronic ? half_part : 0ns);
  }
  if (!send_by_ || now < *send_by_) return false;
  sent_late_at_ = now;
  return true;
}

void Slots::begin_slot(LocalTime now, std::int64_t slots_passed) {
  for (Neighbour& neighbour : neighbours_) {
    const TrunkQueue& queue = trunks_.live(&neighbour - neighbours_.data());
    const std::uint64_t bytes = queue.bytes() - std::exchange(neighbour.sent_by_slot, queue.bytes());
    const std::uint64_t big = queue.big_bytes() - std::exchange(neighbour.big_by_slot, queue.big_bytes());
    // A late slot goes out with the next, which says nothing of the link's load.
    if (slots_passed != 1 || behind_ > 0) continue;
    const std::uint32_t parts = std::max(parts_for(bytes, neighbour.burst_bytes, slots_.rate),
                                         parts_for_receiver(bytes, big, is_lately(now, hurried_at_)));
    if (parts >= own_parts_.count || abs(now - own_parts_.at) > kPartsLife) own_parts_ = {parts, 0, now};
  }
  late_share_ += ((std::exchange(was_late_, false) ? 1.0 : 0.0) - late_share_) / kRecentSlots;
  parts_ = std::max(least_parts_, parts_wanted(now, std::nullopt).count);
}

Slots::Parts Slots::parts_wanted(LocalTime now, std::optional<PortId> but) const {
  Parts most = own_parts_;
  for (PortId port = 0; port < neighbours_.size(); ++port) {
    const Parts& asked = neighbours_[port].parts;
    if (asked.count == 1 || port == but || abs(now - asked.at) > kPartsLife) continue;
    if (asked.count > most.count || (asked.count == most.count && asked.hops < most.hops)) most = asked;
  }
  return most;
}

void Slots::fill(LocalTime now, PortId port, wire::Hello& hello) const {
  if (!relays_ || parts_ == 1 || !is_lately(now, neighbours_[port].cued_at)) return;
  const Parts parts = parts_wanted(now, port);
  hello.set_parts(parts.count);
  hello.set_parts_hops(parts.hops + 1);
}

void Slots::on_hello(LocalTime now, PortId port, const wire::Hello& hello) {
  const bool heeded = hello.parts() > 1 && hello.parts_hops() <= kFurthestParts;
  neighbours_[port].parts =
      heeded ? Parts{within_reason(hello.parts(), slots_.rate), hello.parts_hops(), now} : Parts{};
}

void Slots::send(LocalTime now, PlantTime time, bool all) {
  const PortMask hurried = std::exchange(hurried_, 0);
  const PortMask answers = std::exchange(answers_, 0);
  if (hurried != 0) hurried_at_ = now;
  if (!std::exchange(owes_, false) && !all && hurried == 0) return;
  sends_hurried_ += !all && hurried != 0 ? 1 : 0;
  if (all) {
    send_by_.reset();
    arrived_ = gathered_ = false;
  }
  const auto through = static_cast<std::uint8_t>(slot_ - behind_);
  for (PortId port = 0; port < neighbours_.size(); ++port) {
    Neighbour& neighbour = neighbours_[port];
    const std::optional<PlantTime> owed = std::exchange(neighbour.owed_from, std::nullopt);
    if (!all && (hurried & port_bit(port)) == 0) continue;
    const std::uint64_t queued = trunks_.live(port).bytes();
    const bool has_media = std::exchange(neighbour.sent, queued) != queued;
    if (has_media) neighbour.fed_at = now;
    if (!neighbour.fed_at) continue;
    const bool more = is_lately(now, neighbour.fed_at);
    if (!more) neighbour.fed_at.reset();
    // Only a router heeds a cue. What is hurried may have gone to it already, and be waiting there.
    if (!has_media && !neighbour.router) continue;
    const bool owing = (owed && *owed <= time) || (answers & port_bit(port)) != 0;
    // It speaks for no more than a slot ahead, since it may yet be asked for an appointment.
    const PlantTime owed_from = owed ? std::min(*owed, time + frame_period(slots_.rate)) : time;
    trunks_.flush_live(port, {more, owing, through, static_cast<std::uint16_t>(cue_units(owed_from))});
  }
}

LocalTime Slots::next(LocalTime now, PlantTime time) const {
  LocalTime next = send_by_.value_or(LocalTime::max());
  if (relays_ || captures_) next = std::min(next, now + (slots_.divided(parts_).next_after(time) - time));
  return next;
}

void Slots::count(const CounterSink& sink) const {
  sink("slots_late", slots_late_);
  sink("slot_parts", parts_);
  sink("sends_hurried", sends_hurried_);
}

}  // namespace fabric
