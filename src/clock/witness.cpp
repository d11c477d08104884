#include "clock/witness.h"

#include "clock/stamp.h"

namespace fabric::clock {
namespace {

// A source asks each parent at least this often, with a wake-up to spare.
constexpr Nanos kShortestSilence = 20ms;

// A site's own frames cannot wait as long to learn that its router in the other plane has gone.
constexpr Nanos kBorderSilence = 12ms;

// A link that slipped and was then lost: by now its far side counts from another root, too far to bridge.
constexpr Nanos kLostForGood = 8s;

}  // namespace

void Witness::on_slip(LocalTime now, PortId port, PlantTime from, Nanos size, bool plain) {
  auto slip = std::ranges::find(slips_, port, &Slip::port);
  if (slip == slips_.end()) slip = slips_.insert(slip, {port, now, now, from, 0ns, size});
  *slip = {port,
           slip->first_seen,
           now,
           slip->from,
           std::clamp(size, slip->size, kLargestSlip),
           std::min(size, slip->least),
           plain ? slip->plain_since.value_or(now) : slip->plain_since,
           slip->stepped};
}

void Witness::on_step(PortId port) {
  if (const auto slip = std::ranges::find(slips_, port, &Slip::port); slip != slips_.end())
    slip->stepped = true;
}

void Witness::allow_no_excuse(PortId port) {
  if (const auto slip = std::ranges::find(slips_, port, &Slip::port); slip != slips_.end())
    slip->least = -kLargestSlip;
}

// A link that is being measured afresh has no path to compare with, and any tolerance at all.
void Witness::excuse(PortId port, const LinkFilter& link, bool whatever_its_size) {
  if (!link.ready()) return;
  std::erase_if(slips_, [&](const Slip& slip) {
    // Only a shorter path makes a message early.
    const int sign = slip.plain_since ? -1 : 1;
    const bool explained =
        whatever_its_size || (link.grew_by(sign * slip.least) && link.grew_by(sign * slip.size));
    return slip.port == port && !slip.over && slip.first_seen >= link.ready_since() && explained;
  });
}

// A link that was measured afresh knows nothing of what went before, until its clocks have compared times.
bool Witness::sees(LocalTime now, const Neighbour& neighbour) const {
  const LinkFilter& link = neighbour.link();
  return link.ready() && abs(now - link.ready_since()) > assumed_.reconciling() && neighbour.agrees(now);
}

// A blip would have made an outward message early, or have been too short to meet one.
std::optional<Testimony> Witness::withdraw(LocalTime now, std::span<const Neighbour> neighbours) {
  if (!unsure_ || !slips_.empty()) return std::nullopt;
  Testimony testimony = unsure_->testimony;
  const bool noise = neighbours[unsure_->port].step_detector().only_noise_since(unsure_->from);
  if (noise || abs(now - unsure_->closed) > assumed_.frame_life) unsure_.reset();
  ++testimony.serial;
  testimony.slipped = 0;
  return noise ? std::optional(testimony) : std::nullopt;
}

std::optional<Testimony> Witness::review(LocalTime now, PlantTime time, std::span<const Neighbour> neighbours,
                                         const Charge& charge) {
  if (std::optional<Testimony> withdrawal = withdraw(now, neighbours)) return withdrawal;
  Testimony next{.witness = self_, .from = testimony_ ? testimony_->from : time, .age = kOldestSlip};
  bool any_over = false;
  for (Slip& slip : slips_) {
    const Neighbour& neighbour = neighbours[slip.port];
    // A removed link joins nothing.
    slip.over = slip.over || neighbour.closed() ||
                (sees(now, neighbour) && !neighbour.link().slipping() && !neighbour.step_detector().late()) ||
                abs(now - slip.seen) > kLostForGood;
    any_over = any_over || slip.over;
    next.slipped |= std::uint64_t{1} << slip.port;
    next.stepped = next.stepped || slip.stepped;
    next.from = std::min(next.from, slip.from);
    if (slip.plain_since) next.age = std::min(next.age, abs(now - *slip.plain_since));
    next.size = std::max(next.size, slip.size);
  }
  for (PortId port = 0; port < neighbours.size(); ++port) {
    const Neighbour& neighbour = neighbours[port];
    const bool sharp = charge.gross_only || neighbour.link().sharp();
    const bool border = (charge.borders >> port & 1) != 0;
    const Nanos silence = border ? kBorderSilence : std::max(assumed_.showing(), kShortestSilence);
    // Noise can keep a blip from making two messages equally late, but not from making one late.
    const bool doubted =
        border && charge.unproved &&
        neighbour.step_detector().most_late() > std::max(*charge.unproved * 3 / 4, ClockStamp::budget());
    if ((charge.watched >> port & 1) != 0 &&
        (doubted || neighbour.missed_both_ways(now) ||
         !(sharp && sees(now, neighbour) && abs(now - neighbour.heard()) < silence)))
      next.blind |= std::uint64_t{1} << port;
  }
  // A slip that is over closes the episode, or it would be held against the media that follows. Any others
  // open the next.
  next.open = !any_over && (next.slipped != 0 || (charge.asked && next.blind != 0));
  if (!testimony_ && !next.open && next.slipped == 0) return std::nullopt;
  if (!next.open && testimony_) next.blind = testimony_->blind;

  const bool changed = !testimony_ || !next.open || next.slipped != testimony_->slipped ||
                       next.blind != testimony_->blind || next.stepped != testimony_->stepped;
  if (!changed && !repeats_.is_due(now)) return std::nullopt;
  const bool fresh_slip = (next.slipped & ~(testimony_ ? testimony_->slipped : 0)) != 0;
  !testimony_ || fresh_slip ? repeats_.begin(now) : repeats_.on_sent(now);
  next.episode = testimony_ ? testimony_->episode : static_cast<std::uint32_t>(io_.random());
  next.serial = testimony_ ? testimony_->serial + 1 : 0;
  if (!next.open && slips_.size() == 1 && !slips_.front().plain_since) {
    if (const auto units = abs(time - next.from) / kLastedUnit + 1; units <= UINT8_MAX) next.lasted = units;
    unsure_ = {next, slips_.front().port, now - abs(time - next.from), now};
  }
  testimony_ = next.open ? std::optional(next) : std::nullopt;
  std::erase_if(slips_, [](const Slip& slip) { return slip.over; });
  return next;
}

}  // namespace fabric::clock
