// How a foreign stream tells a step of its timestamps from loss, reordering or a pause, and comes through it.
#include <algorithm>
#include <cmath>
#include <utility>

#include "node/edge/foreign_stream.h"

namespace fabric::edge {
namespace {

// Smaller jumps of sound are filed by their timestamps, since arrival cannot tell them from a pause.
constexpr Nanos kLeastStep = 2ms;

// With no sequence number to say that nothing is missing at a step, it must come this near to its time.
constexpr Nanos kInCadence = 8ms;

constexpr int kSureOfPhase = 3;  // frames

// Whether pictures whose timestamps have moved by `change` still come when they used to.
bool comes_as_before(Nanos earliness, Nanos change) { return abs(earliness - change) < abs(earliness); }

}  // namespace

bool ForeignStream::is_plausible(const Piece& piece) const {
  return abs(arrival_origin_ - piece.punctual_origin) < std::max(kFarJump, headroom());
}

// A step may come while packets are lost. The sequence numbers then measure it, unless the sender has
// renumbered its packets, which only their arrival can tell.
void ForeignStream::count_across_gap(Piece& piece, const Leg& leg) const {
  const Place& place = piece.place;
  const std::optional<double> surplus = leg.sequence.surplus(place);
  if (!surplus || *surplus == 0 || piece.second_field) return;
  const Rate rate = flow_.format.rate;
  const FrameNumber stamped{framed() ? frame_index(flow_.format, place.ticks - phase_ticks_) : 0};
  const std::int64_t step =
      framed() ? place.ticks - phase_ticks_ - frame_ticks(stamped - std::llround(*surplus), rate).value
               : std::llround(*surplus * static_cast<double>(place.next - place.ticks));
  const Nanos misfit = abs(piece.earliness - time_of(step));
  const bool numbers_run_on = !framed() && piece.jump == 0 && place.ticks != leg.sequence.reached();
  piece.counted =
      numbers_run_on ||
      misfit < std::min({abs(piece.earliness), abs(piece.earliness - time_of(piece.jump)), patience()});
  if (piece.counted) piece.jump = step;
}

// A sender that has paused comes back as late as its timestamps say. One whose clock has stepped does not.
bool ForeignStream::is_step(const Piece& piece) const {
  if (!is_plausible(piece)) return true;
  if (piece.jump == 0 || !may_bridge(piece.jump)) return false;
  const Nanos jump = time_of(piece.jump);
  // From half a frame on, a picture would be filed with its neighbour, and data that goes back from a
  // quarter. A second field may rightly be that far out.
  const bool data_goes_back = flow_.format.essence == Essence::data && jump < 0ns && !piece.second_field;
  const Nanos share = !framed() ? 0ns : frame() / (data_goes_back ? 4 : 2);
  if (abs(jump) <= share + (framed() && !piece.second_field ? -kRounding : kLeastStep)) return false;
  if (jump > 0ns) return piece.earliness > jump / 2;
  // A picture that follows the last too soon, and comes as early as it says, is captured at another phase.
  return !framed() || -jump > frame() - kRounding || piece.earliness < jump / 2;
}

// A pause or an overlap, unless the packet is odd. Data may have nothing more to send for long.
bool ForeignStream::is_leap(const Piece& piece) const {
  if (!framed()) return std::abs(piece.jump) > 1;
  return flow_.format.essence == Essence::video && time_of(piece.jump) > frame() / 2 - kRounding;
}

// Two packets in a row must agree before they change anything.
bool ForeignStream::confirms_stray(Leg& leg, const Piece& piece) const {
  const Leg::Stray& held = leg.stray_of(piece.sender);
  const std::optional<Piece> stray =
      held.bytes.empty() ? std::nullopt : read(held.arrived, leg, held.bytes, held.from);
  if (!stray || stray->sender != piece.sender) return false;
  if (wrapped_lead(piece.place.sequence, stray->place.sequence) != 1) return false;
  const std::int64_t advance = wrapped_lead(piece.packet.header.timestamp, stray->packet.header.timestamp);
  const auto near = [&](std::int64_t ticks) { return abs(time_of(advance - ticks)) <= kRounding; };
  // A stranger need only be sending. A step of the stream's own must be kept to.
  if (leg.sender != piece.sender || !is_plausible(piece)) return abs(time_of(advance)) < kFarJump;
  if (!framed()) return near(stray->place.next - stray->place.ticks);
  if (advance == 0) return !stray->ends_field || piece.second_field;
  const bool has_fields = flow_.format.interlaced || flow_.format.essence == Essence::data;
  return stray->ends_field && (near(ticks_in(frame())) || (has_fields && near(ticks_in(frame() / 2))));
}

std::optional<ForeignStream::Event> ForeignStream::take_stray(Leg& leg, Piece confirming) {
  const Leg::Stray held = std::exchange(leg.stray_of(confirming.sender), {});
  const std::optional<Piece> stray = read(held.arrived, leg, held.bytes, held.from);
  if (!stray || stray->second_field) return std::nullopt;
  const bool own = leg.sender == stray->sender;
  Event event = Event::stepped;
  if (own && !is_step(*stray)) {
    event = follow(leg, *stray);
  } else if (!own || is_outvoted(leg) || !bridge(leg, *stray)) {
    note_rival(leg, confirming);
    if (!(may_restart(leg, confirming) || outranks(leg, confirming)) || !start(leg, *stray))
      return std::nullopt;
    event = Event::started;
  }
  locate(confirming, leg);
  const Event next = is_step(confirming) ? Event::none : follow(leg, confirming);
  return event != Event::none ? event : next;
}

// The other leg may yet make this step, but no longer one that it has run past.
void ForeignStream::take_off(Leg& leg, std::int64_t step) {
  for (Leg& each : legs_) {
    if (std::exchange(each.passed_step, false)) each.apart = each.first_timestamp - first_timestamp_;
  }
  const std::int64_t change = step - missed_by(leg);
  leg.first_timestamp += static_cast<std::uint32_t>(step);
  first_timestamp_ += static_cast<std::uint32_t>(change);
  bridged_ += change;
}

void ForeignStream::take_off_alone(Leg& leg, std::int64_t step) {
  take_off(leg, step);
  for (Leg& each : legs_) each.passed_step = &each != &leg;
}

bool ForeignStream::bridge(Leg& leg, const Piece& piece) {
  const Nanos tolerance = piece.counted ? patience() : kInCadence;
  const Nanos lateness = time_of(piece.jump) - piece.earliness;
  if (!may_bridge(piece.jump) || piece.jump == 0 || abs(lateness) > tolerance) return false;
  // After a few packets of another's, the stream is just where it was.
  const bool returns =
      !leg.sequence.is_next(piece.place.sequence) && abs(time_of(piece.jump + last_step_)) < frame();
  const std::int64_t step = returns && piece.arrived - disturbed_ < kFarJump ? -last_step_ : piece.jump;
  take_off(leg, step);
  last_step_ = step;
  if (leg.sequence.is_next(piece.place.sequence)) leg.broke_at = leg.broke_before;
  Piece first = piece;
  locate(first, leg);
  withheld_ = bridged_at_ = first.place.ticks;
  leg.sequence.add(first.place);
  note_step(piece.arrived);
  return true;
}

void ForeignStream::note_step(PlantTime now) {
  ++counts_.jumps;
  disturbed_ = now;
  has_stepped_ = true;
  troubles_.note(now, InputFault::jumped);
}

ForeignStream::Event ForeignStream::follow(Leg& leg, Piece piece) {
  leg.stray.bytes.clear();
  leg.stranger.bytes.clear();
  if (is_outvoted(leg) && (framed() || std::abs(piece.jump) > 1)) {
    take(leg, piece);
    return Event::none;
  }
  // Some senders round each timestamp of sound by itself. One packet of another size is no rounding.
  if (!framed() && piece.jump != 0 && piece.jump == -leg.sequence.odd_excess()) {
    buffer_->drop_from(piece.place.ticks);
  } else if (!framed() && !flow_.locked_within && std::abs(piece.jump) == 1) {
    piece.place.next -= piece.jump;
    piece.place.ticks -= std::exchange(piece.jump, 0);
  }
  // A pause leaves a hole, which outputs mark. Sound that overlaps is given one.
  const bool overlaps =
      piece.jump < 0 && (!framed() || (flow_.locked_within && -time_of(piece.jump) > frame() / 2));
  const bool early = piece.earliness > time_of(piece.jump) / 2;
  const bool leaps =
      piece.jump > 0 && (framed() ? flow_.locked_within && early && time_of(piece.jump) > frame() / 2
                                  : early || !flow_.locked_within);
  if (overlaps) withheld_ = piece.place.ticks - piece.jump;
  if (overlaps || leaps) note_step(piece.arrived);
  const bool rephased = framed() && follow_phase(leg, piece);
  if (rephased) locate(piece, leg);
  take(leg, piece);
  return overlaps || leaps || rephased ? Event::stepped : Event::none;
}

// Whether the other leg has brought the same pictures on the grid, so that their capture has not moved.
bool ForeignStream::is_only_stamped_apart(const Leg& leg) const {
  return !likeness_.differ() && leg.off_grid_from && std::ranges::any_of(legs_, [&](const Leg& each) {
    return &each != &leg && each.on_grid_at > leg.off_grid_from;
  });
}

// Such a step of the leg that is not believed is taken off too, as that of its sound is.
bool ForeignStream::follow_lone_step(Leg& leg, const Piece& piece, std::int64_t change) {
  if (!leg.on_grid_at || !is_only_stamped_apart(leg) || !may_bridge(change)) return false;
  const std::int64_t since = piece.place.ticks - leg.off_grid_from.value_or(0);
  if (std::abs(off_grid(since)) > 2 || frame_index(flow_.format, since) + 1 < kSureOfPhase) return false;
  if (!comes_as_before(leg.on_grid_origin - leg.off_grid_origin, time_of(change))) return false;
  take_off_alone(leg, change);
  leg.off_grid_from.reset();
  note_step(piece.arrived);
  return true;
}

// Pictures that have left their grid by less than a frame, and keep to another. If they come as they did
// before, only the timestamps have stepped. Otherwise they are captured at another phase.
bool ForeignStream::follow_phase(Leg& leg, const Piece& piece) {
  const std::int64_t ticks = piece.place.ticks;
  if (piece.second_field) return false;
  const std::int64_t change = off_grid(ticks - phase_ticks_);
  const bool on_grid = std::abs(change) <= 2 + (flow_.locked_within ? 0 : ticks_in(kRounding));
  if (on_grid) {
    leg.on_grid_at = ticks;
    leg.on_grid_origin = leg.origin.value_or(arrival_origin_);
  }
  if (!leg.off_grid_from || piece.punctual_origin < leg.off_grid_origin)
    leg.off_grid_origin = piece.punctual_origin;
  leg.off_grid_from =
      on_grid || ticks <= withheld_ ? std::nullopt : std::optional(leg.off_grid_from.value_or(ticks));
  const Leg& believed = legs_[trial_ ? legs_.size() - 1 : 0];
  if (&leg != &believed && follow_lone_step(leg, piece, change)) return true;
  if (ticks <= drifted_.ticks) return false;
  // Where the legs disagree, the phase is that of the one whose sound would be believed.
  if (&leg != &believed && !believed.dead && (is_only_stamped_apart(leg) || is_only_stamped_apart(believed)))
    return false;
  if (on_grid || std::abs(off_grid(ticks - drifted_.phase)) > 2) {
    drifted_ = {.phase = off_grid(ticks), .earliness = Nanos::min()};
    std::ranges::transform(legs_, drifted_.usual_origins.begin(),
                           [&](const Leg& each) { return each.origin.value_or(arrival_origin_); });
  }
  drifted_.ticks = ticks;
  drifted_.earliness =
      std::max(drifted_.earliness, drifted_.usual_origins[&leg - legs_.data()] - piece.punctual_origin);
  if (on_grid || ++drifted_.frames < kSureOfPhase) return false;

  const Nanos earliness = drifted_.earliness;
  const bool shown =
      !flow_.locked_within || abs(time_of(change)) > kLeastStep;  // as a step of the sound would be
  const bool is_put_right = flow_.locked_within && std::abs(off_grid(ticks)) <= 2;
  const bool same_capture = is_only_stamped_apart(leg) && !is_put_right;
  const bool stepped =
      may_bridge(change) && shown && (same_capture || comes_as_before(earliness, time_of(change)));
  if (stepped && same_capture) {
    take_off_alone(leg, change);
  } else if (stepped) {
    for (Leg& each : legs_) each.first_timestamp += static_cast<std::uint32_t>(change);
    first_timestamp_ += static_cast<std::uint32_t>(change);
    bridged_ += change;
  } else {
    phase_ticks_ = flow_.locked_within ? off_grid(ticks) : phase_ticks_ + change;
    placement_.set_phase(time_of(phase_ticks_));
  }
  for (Leg& each : legs_) each.off_grid_from.reset();
  drifted_ = {.ticks = ticks};
  withheld_ = ticks - (stepped ? change : 0);
  note_step(piece.arrived);
  return true;
}

}  // namespace fabric::edge
