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
  testimony.acquits = unsure_->acquits;
  if (testimony.acquits) testimony.blind &= ~testimony.slipped;
  const bool noise = neighbours[unsure_->port].step_detector().only_noise_since(unsure_->from);
  if (noise || abs(now - unsure_->closed) > assumed_.frame_life) unsure_.reset();
  ++testimony.serial;
  testimony.slipped = 0;
  return noise ? std::optional(testimony) : std::nullopt;
}

bool Witness::is_blind(LocalTime now, const Neighbour& neighbour, bool border, bool gross_only) const {
  const Nanos silence = border ? kBorderSilence : std::max(assumed_.showing(), kShortestSilence);
  // The same blip's testimony from another link may take this long to come.
  const Nanos lately = kUsualShowing + 2 * assumed_.longest_link;
  return !(gross_only || neighbour.link().sharp()) || !sees(now, neighbour) ||
         abs(now - neighbour.heard()) >= silence || neighbour.missed_both_ways(now) ||
         neighbour.step_detector().is_going_out(neighbour.link()) ||
         abs(now - neighbour.step_detector().outage().until) < lately;
}

// Noise can keep a blip from making two messages equally late, but not from making one late. So a site's
// uplink is blind for one late message, until the outward ones from that time have shown it to be noise.
std::uint64_t Witness::find_blind(LocalTime now, std::span<const Neighbour> neighbours, const Charge& charge,
                                  Testimony& next) {
  std::uint64_t acquitted = 0;
  const std::uint64_t was_blind = testimony_ ? testimony_->blind : 0;
  const std::uint64_t was_doubted = std::exchange(only_doubted_, 0) & was_blind;
  for (PortId port = 0; port < neighbours.size(); ++port) {
    const std::uint64_t bit = std::uint64_t{1} << port;
    if ((charge.watched & bit) == 0) continue;
    const StepDetector& step_detector = neighbours[port].step_detector();
    const bool border = (charge.borders & bit) != 0;
    const bool blind = is_blind(now, neighbours[port], border, charge.gross_only);
    const bool late = step_detector.most_late() > ClockStamp::budget();
    const bool as_late_as_a_slip = charge.unproved && step_detector.most_late() > *charge.unproved * 3 / 4;
    const bool doubted = border && late && (as_late_as_a_slip || (was_doubted & bit) != 0);
    if (blind || doubted) next.blind |= bit;
    const Nanos trip = to_nanos(2 * neighbours[port].link().one_way());
    if (blind || !step_detector.flawless_since(now - trip - kUsualShowing)) continue;
    if (doubted) only_doubted_ |= bit & (was_doubted | ~was_blind);
    if (!doubted) acquitted |= bit & was_doubted;
  }
  // A clock that missed an earlier message would acquit the links that that one gave back too.
  once_blind_ = (testimony_ ? once_blind_ : 0) | (was_blind & ~next.blind & ~acquitted);
  next.acquits = acquitted != 0 && once_blind_ == 0;
  return acquitted;
}

std::optional<Testimony> Witness::review(LocalTime now, PlantTime time, std::span<const Neighbour> neighbours,
                                         const Charge& charge) {
  if (std::optional<Testimony> withdrawal = withdraw(now, neighbours)) return withdrawal;
  Testimony next{.witness = self_, .from = testimony_ ? testimony_->from : time, .age = kOldestSlip};
  bool any_over = false;
  for (Slip& slip : slips_) {
    const Neighbour& neighbour = neighbours[slip.port];
    const bool late =
        neighbour.step_detector().late() || neighbour.step_detector().runs_late(neighbour.link());
    // A removed link joins nothing.
    slip.over = slip.over || neighbour.closed() ||
                (sees(now, neighbour) && !neighbour.link().slipping() && !late) ||
                abs(now - slip.seen) > kLostForGood;
    any_over = any_over || slip.over;
    next.slipped |= std::uint64_t{1} << slip.port;
    next.stepped = next.stepped || slip.stepped;
    next.from = std::min(next.from, slip.from);
    if (slip.plain_since) next.age = std::min(next.age, abs(now - *slip.plain_since));
    next.size = std::max(next.size, slip.size);
  }
  const std::uint64_t acquitted = find_blind(now, neighbours, charge, next);
  // A slip that is over closes the episode, or it would be held against the media that follows. Any others
  // open the next.
  next.open = !any_over && (next.slipped != 0 || (charge.asked && next.blind != 0));
  if (!testimony_ && !next.open && next.slipped == 0) return std::nullopt;
  if (!next.open && testimony_) next.blind = testimony_->blind & ~acquitted;

  const bool changed = !testimony_ || !next.open || next.slipped != testimony_->slipped ||
                       next.blind != testimony_->blind || next.stepped != testimony_->stepped;
  if (!changed && !repeats_.is_due(now)) return std::nullopt;
  const bool fresh_slip = (next.slipped & ~(testimony_ ? testimony_->slipped : 0)) != 0;
  !testimony_ || fresh_slip ? repeats_.begin(now) : repeats_.on_sent(now);
  next.episode = testimony_ ? testimony_->episode : static_cast<std::uint32_t>(io_.random());
  next.serial = testimony_ ? testimony_->serial + 1 : 0;
  if (!next.open && slips_.size() == 1 && !slips_.front().plain_since) {
    if (const auto units = abs(time - next.from) / kLastedUnit + 1; units <= UINT8_MAX) next.lasted = units;
    unsure_ = {next, slips_.front().port, now - abs(time - next.from), now,
               once_blind_ == 0 && (only_doubted_ & next.slipped) != 0};
  }
  testimony_ = next.open ? std::optional(next) : std::nullopt;
  std::erase_if(slips_, [](const Slip& slip) { return slip.over; });
  return next;
}

}  // namespace fabric::clock
