#include "node/edge/legs.h"

#include <algorithm>

namespace fabric::edge {

using As = Legs::Admitted::As;

Legs::Legs(const Flow& flow, const Binding& binding, Counts& counts)
    : flow_(&flow), counts_(&counts), twins_(flow) {
  for (const LegAddress& address : binding) legs_.emplace_back(flow, address);
}

Legs::Admitted Legs::admit(PlantTime now, std::size_t leg, Bytes bytes, EdgePeer from, Playing playing,
                           Troubles& troubles) {
  const std::optional<wire::RtpPacket> packet = wire::parse_rtp(bytes);
  if (packet && legs_.size() > 1 && legs_[0].address().port == legs_[1].address().port)
    leg = leg_on_shared_port(now, packet->header, from);
  if (!packet || packet->header.payload_type != legs_[leg].address().payload_type) {
    ++(packet ? counts_->wrong_type : counts_->malformed);
    if (packet && !playing.active) troubles.note(now, InputFault::wrong_type, packet->header.payload_type);
    return {};
  }
  Admitted admitted{.leg = leg, .arrival = {now, *packet, is_second_field(flow_->format, packet->payload)}};
  admitted.arrival.packet.header.timestamp -= legs_[leg].address().epoch_timestamp;
  // A locked leg whose clock has gone wrong is as good as dead, and must not keep its twin's packets out.
  if (twins_.proven() && !legs_[1 - leg].is_silent(now)) {
    if (const LockCheck lock = check_lock(*flow_, admitted.arrival); lock.impossible) {
      ++(lock.age < 0ns ? counts_->early : counts_->late);
      return {};
    }
  }

  // The leader's sender changes only when the stream starts on another.
  Leg::Heard heard = legs_[leg].hear(admitted.arrival, from);
  if (!heard.own && (leg != leader_ || !has_led_) && legs_[leg].is_silent(now)) {
    follow(now, leg, Identity{packet->header.ssrc, from});
    heard = legs_[leg].hear(admitted.arrival, from);
  }
  // A network's duplicates would come between the two packets that confirm a step.
  if (heard.repeated) {
    ++counts_->repeated;
    return {};
  }
  if (heard.mistaken_from && is_in_use(leg))
    admitted.take_back_from = *heard.mistaken_from + offset_of(leg).ticks;
  if (heard.renumbered || (heard.own && twins_.has_skipped(leg, heard.number, admitted.arrival)))
    renumber(now, leg);
  const bool in_use = heard.own && merge(admitted, heard.number, playing);
  if (heard.own) account(now, leg, troubles);
  if (!in_use) offer(admitted, from, playing);
  return admitted;
}

// Such legs are told apart by what they carry. A new sender goes where it can be compared with the leader.
std::size_t Legs::leg_on_shared_port(PlantTime now, const wire::RtpHeader& header, EdgePeer from) const {
  const auto fit = [&](std::size_t index) {
    const Leg& leg = legs_[index];
    const Hosts& stated = leg.address().senders;
    return std::tuple(header.payload_type == leg.address().payload_type,
                      stated.empty() || std::ranges::count(stated, host_of(from)) != 0,
                      leg.sender() == Identity{header.ssrc, from},
                      leg.sender() && leg.sender()->ssrc == header.ssrc && !legs_[1 - index].is_silent(now) &&
                          legs_[1 - index].sender()->ssrc != header.ssrc,
                      leg.is_silent(now), index != leader_ || !has_led_);
  };
  return fit(1) > fit(0) ? 1 : 0;
}

void Legs::follow(PlantTime now, std::size_t leg, const std::optional<Identity>& sender) {
  if (leg == 0 && legs_[0].sender() && now - led_since_ > kHeardTogether) first_replaced_ = true;
  legs_[leg].follow(now, sender);
  twins_.forget(leg);
  twins_.forget_parting();
  unmatched_since_.reset();
  outlasted_ = false;
}

// Nothing now says which of that leg's packets its twin has brought already, and to pass those on again would
// look like a step. So the twin leads, until the two are matched again.
void Legs::renumber(PlantTime now, std::size_t leg) {
  legs_[leg].forgive();
  if (leg == leader_) {
    passed_to_.reset();
    if (twins_.proven() && !legs_[1 - leg].is_silent(now) && can_lead(1 - leg)) {
      swap_lead();
      passed_to_ = twins_.used_to(leg);
    }
  }
  twins_.forget(leg);
}

// Returns whether the packet's sender is in use.
bool Legs::merge(Admitted& admitted, std::int64_t number, Playing playing) {
  const std::size_t leg = admitted.leg;
  if (legs_.size() == 1) {
    if (has_led_) admitted.as = As::own;
    return has_led_;
  }
  Arrival& arrival = admitted.arrival;
  const PlantTime now = arrival.time;
  const Twins::Comparison copy = twins_.compare(leg, number, arrival);
  if (copy.verdict == Twins::Verdict::same) {
    measure_skew(now, leg, copy.later);
  } else if (copy.verdict != Twins::Verdict::none) {
    part(now, copy.verdict, admitted);
  }
  if (twins_.proven()) {
    unmatched_since_.reset();
    outlasted_ = false;
  } else if (leg != leader_) {
    unmatched_since_ = unmatched_since_.value_or(now);
    outlasted_ = outlasted_ || playing.last_taken - *unmatched_since_ > patience(*flow_);
  }
  if (!is_in_use(leg)) return false;

  review_lead(leg, copy.verdict == Twins::Verdict::same);
  // A stream that has stopped will start afresh, on its sender's own timestamps.
  if (!playing.active) offset_ = {};
  if ((twins_.proven() && copy.used) || (leg == leader_ && number <= passed_to_)) {
    ++counts_->repeated;
    return true;
  }
  const Twins::Offset offset = offset_of(leg);
  arrival.packet.header.sequence += offset.numbers;
  arrival.packet.header.timestamp += offset.ticks;
  arrival.packet.header.ssrc = legs_[leader_].sender().value_or(Identity{}).ssrc;
  // A leg that is too slow for the buffer is a longer path, which the stream must move to follow.
  arrival.skew = health_[leg].behind <= patience(*flow_) ? health_[leg].behind : 0ns;
  arrival.fills = refills(arrival) || number < twins_.used_to(1 - leg);
  twins_.use(leg, number);
  admitted.as = As::own;
  return true;
}

// The first leg takes the lead back, so that picture and sound keep to one device if the legs ever part. A
// sender that has replaced another there may be a stray that is only alike for now.
void Legs::review_lead(std::size_t leg, bool agreed) {
  const bool returns = leader_ == 1 && agreed && twins_.proven() && !first_replaced_ && can_lead(0);
  if (returns || (leg != leader_ && !can_lead(leader_))) swap_lead();
}

bool Legs::can_lead(std::size_t leg) const {
  return !health_[leg].dead && health_[leg].behind <= patience(*flow_);
}

void Legs::swap_lead() {
  offset_ = offset_of(1 - leader_);
  leader_ = 1 - leader_;
  passed_to_.reset();
}

Twins::Offset Legs::offset_of(std::size_t leg) const {
  if (leg == leader_) return offset_;
  const Twins::Offset to_leader = twins_.to_other(leg);
  return {offset_.numbers + to_leader.numbers, offset_.ticks + to_leader.ticks};
}

// A faster twin's packets are checked only after they have been passed on, though before they are due. If
// only their timestamps were different they stand, and the leader goes on from where the twin had got to.
void Legs::part(PlantTime now, Twins::Verdict verdict, Admitted& admitted) {
  const std::size_t twin = 1 - leader_;
  const bool differ = verdict == Twins::Verdict::different;
  if (twins_.proven()) {
    const std::optional<std::uint32_t> unchecked = twins_.first_unchecked(twin);
    if (differ && unchecked) admitted.take_back_from = *unchecked + offset_of(twin).ticks;
    if (const auto last = twins_.last_used(twin); differ && last) refill_to_ = *last + offset_of(twin).ticks;
    if (!differ) passed_to_ = twins_.used_to(twin);
    health_[twin].failed = now;
  }
  twins_.part(differ);
}

// Whatever the leader's numbers now say, it is not a step back to bring what was taken back from its twin.
bool Legs::refills(const Arrival& arrival) {
  if (!refill_to_) return false;
  const Nanos behind = time_of(*flow_, wrapped_lead(*refill_to_, arrival.packet.header.timestamp));
  if (behind < 0ns || behind > patience(*flow_)) refill_to_.reset();
  return refill_to_.has_value();
}

// By the least in each window, as lateness is, so that a stall of either leg changes nothing.
void Legs::measure_skew(PlantTime now, std::size_t leg, Nanos later) {
  if (later > room_.ever) health_[leg].failed = now;
  for (const std::size_t each : {leg, 1 - leg}) {
    const Nanos behind = std::max(each == leg ? later : -later, 0ns);
    Health& health = health_[each];
    health.window = std::min(health.window.value_or(behind), behind);
    health.behind = twins_.proven() ? std::min(health.behind, behind) : *health.window;
  }
}

void Legs::close_window(PlantTime now, Room room) {
  room_ = room;
  for (Health& health : health_) {
    if (!health.window) continue;
    health.behind = *std::exchange(health.window, std::nullopt);
    if (health.behind > room.usually) health.failed = now;
  }
}

// A leg's losses show in its sequence numbers, or while it is dead, in what the other leg brings.
void Legs::account(PlantTime now, std::size_t leg, Troubles& troubles) {
  Health& own = health_[leg];
  if (std::exchange(own.dead, false)) {
    legs_[leg].forgive();
    own.failed = now;
  }
  own.owing.reset();
  if (const std::int64_t lost = legs_[leg].settle(now); lost > 0) {
    counts_->lost[leg] += lost;
    own.failed = now;
    if (is_in_use(leg) && (!twins_.proven() || health_[1 - leg].weak(now)))
      troubles.note(now, InputFault::lossy);
  }
  if (legs_.size() == 1 || !is_in_use(leg)) return;
  Health& other = health_[1 - leg];
  other.owing = other.owing.value_or(now);
  other.dead = now - *other.owing > patience(*flow_);
  if (other.dead) ++counts_->lost[1 - leg];
}

// Another sender may start the stream once that has stopped. One that ran beside the leader on the second leg
// is known to be the wrong one, unless the leg states its address.
void Legs::offer(Admitted& admitted, EdgePeer from, Playing playing) {
  const std::size_t leg = admitted.leg;
  const PlantTime now = admitted.arrival.time;
  const bool is_followed = legs_[leg].sender() == Identity{admitted.arrival.packet.header.ssrc, from};
  const bool barred = leg == 1 && is_followed && has_another_sender() && legs_[1].address().senders.empty();
  const bool stopped = !playing.active || now - playing.last_taken > patience(*flow_);
  if (!stopped && !(leg == 0 && is_followed && first_leg_prevails(now))) {
    ++(is_followed && twins_.matched() ? counts_->repeated : counts_->stray);
    return;
  }
  if (playing.active) admitted.before = legs_[leg].hold_stranger(admitted.arrival, from);
  if (barred || (playing.active && !admitted.before)) {
    ++counts_->stray;
    return;
  }
  admitted.as = As::newcomer;
}

// Which of two running senders is heard first is chance, so the first leg wins if they came together. It also
// wins if only it states its sender.
bool Legs::first_leg_prevails(PlantTime now) const {
  if (leader_ == 0 || twins_.proven() || !(has_another_sender() || twins_.to_other(0).ticks != 0))
    return false;
  if (!legs_[0].address().senders.empty() && legs_[1].address().senders.empty()) return has_another_sender();
  return legs_[0].first_heard() - led_since_ < kHeardTogether && now - led_since_ < kLongestSkew;
}

bool Legs::has_another_sender() const {
  return !twins_.proven() && (twins_.parted() || (outlasted_ && !twins_.matched()));
}

void Legs::lead_with(std::size_t leg, const Arrival& first, EdgePeer from) {
  if (const Identity sender{first.packet.header.ssrc, from}; legs_[leg].sender() != sender) {
    follow(first.time, leg, sender);
    legs_[leg].hear(first, from);
  }
  if (leg != leader_) twins_.forget_parting();
  leader_ = leg;
  has_led_ = true;
  led_since_ = first.time;
  first_replaced_ = first_replaced_ && leg != 0;
  offset_ = {};
  passed_to_.reset();
  refill_to_.reset();
  unmatched_since_.reset();
  outlasted_ = false;
  health_ = {};
}

std::optional<std::uint32_t> Legs::report_offset(std::size_t leg, std::uint32_t ssrc) const {
  const bool shared = legs_.size() > 1 && legs_[0].address().port == legs_[1].address().port;
  for (std::size_t each = 0; each < legs_.size(); ++each) {
    const std::optional<Identity>& sender = legs_[each].sender();
    if ((each == leg || shared) && sender && sender->ssrc == ssrc && is_in_use(each))
      return offset_of(each).ticks - legs_[each].address().epoch_timestamp;
  }
  return std::nullopt;
}

bool Legs::unprotected(PlantTime now) const {
  return legs_.size() > 1 && has_led_ && (!twins_.proven() || health_[0].weak(now) || health_[1].weak(now));
}

InputTrouble Legs::trouble(PlantTime now, bool active) const {
  if (legs_.size() < 2) return {};
  const std::size_t other = 1 - leader_;
  if (has_another_sender() && !health_[other].dead && abs(now - legs_[other].last_heard()) < kTroubleLasts)
    return {InputFault::unlike_legs, static_cast<std::int64_t>(other) + 1};
  if (!active || !(health_[0].weak(now) || health_[1].weak(now))) return {};
  return {InputFault::weak_leg, health_[0].weak(now) ? 1 : 2};
}

}  // namespace fabric::edge
