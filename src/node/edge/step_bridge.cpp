#include "node/edge/step_bridge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/wire/codec.h"
#include "base/wire/video.h"
#include "node/edge/buffers.h"

namespace fabric::edge {
namespace {

// A tiny step is judged again once a whole window has passed, and until drift could have hidden it.
constexpr Nanos kReviewedFrom = 1s;
constexpr Nanos kReviewedUntil = 3s;

// Where a packet's rows lie in their picture. They are sent in order, one field after the other.
struct Rows {
  double along = 0;
  bool reach_end = false;  // of their field
};

Rows rows_of(const Format& format, Bytes payload) {
  if (format.compressed()) {  // its packets show only whether they may come first or last
    const auto facts = wire::operations_of(format).read_payload(payload);
    return {!facts || (facts->begins_field && !facts->second_field) ? 0 : 0.5,
            !facts || facts->may_end_field};
  }
  const std::uint32_t field_rows = format.interlaced ? format.height / 2 : format.height;
  std::optional<Rows> rows;
  wire::each_row_header(payload, [&](const wire::RowHeader& header) {
    const double row = header.row + (header.second_field ? field_rows : 0);
    if (!rows) rows = {(row + header.pixel / static_cast<double>(format.width)) / format.height};
    rows->reach_end = header.row + 1U >= field_rows &&
                      header.pixel + header.length / format.group_bytes() * 2 >= format.width;
  });
  return rows.value_or(Rows{});
}

}  // namespace

StepBridge::StepBridge(const Flow& flow)
    : flow_(&flow),
      sequence_(framed() ? ticks_in(flow, frame()) : 0,
                flow.format.essence == Essence::data || flow.format.compressed(),
                flow.format.compressed() ? wire::most_fragments(flow.format) : 0) {}

Piece StepBridge::read(const Arrival& arrival) const {
  const Format& format = flow_->format;
  Piece piece{arrival};
  // Some senders set the marker on other packets than a picture's last.
  const Rows rows =
      format.essence == Essence::video ? rows_of(format, arrival.packet.payload) : Rows{0, true};
  piece.ends_field = arrival.packet.header.marker && rows.reach_end;
  piece.place.along = rows.along;
  locate(piece);
  return piece;
}

// A locked picture counts from the plant's nearest frame, and any other from its own first.
void StepBridge::begin(Piece& first) {
  StepBridge fresh(*flow_);
  fresh.stray_ = std::move(stray_);  // which may hold that packet's payload
  fresh.spread_ = spread_;
  *this = std::move(fresh);
  stray_.clear();
  const std::uint32_t timestamp = first.packet.header.timestamp;
  if (locked() && framed()) phase_ticks_ = off_grid(on_plant_time(*flow_, timestamp, first.time));
  first_timestamp_ = timestamp - static_cast<std::uint32_t>(phase_ticks_);
  if (std::abs(phase_ticks_) <= 1) phase_ticks_ = 0;
  locate(first);
  arrival_origin_ = first.punctual_origin;
  skew_ = first.skew;
}

void StepBridge::locate(Piece& piece) const {
  const Format& format = flow_->format;
  const wire::RtpHeader& header = piece.packet.header;
  const std::int64_t ticks = ticks_of(header.timestamp);
  piece.place.sequence = header.sequence;
  piece.place.ticks = ticks;
  piece.place.marker = header.marker;
  if (framed()) {
    piece.place.next =
        frame_ticks(FrameNumber{frame_index(format, ticks - phase_ticks_) + 1}, format.rate).value +
        phase_ticks_;
    piece.place.open = format.essence == Essence::data || !piece.ends_field ||
                       (format.sent_by_field() && !piece.second_field);
  } else {
    piece.place.next =
        ticks + static_cast<std::int64_t>(piece.packet.payload.size() / format.instant_bytes());
  }
  piece.jump = sequence_.jump(piece.place);
  piece.punctual_origin = piece.time - piece.skew - time_of(ticks);
  piece.earliness = usual_origin() - piece.punctual_origin;
  // Only its arrival shows that a packet of data is the next frame's.
  if (const std::int64_t back = ticks - piece.place.next;
      format.essence == Essence::data && !piece.second_field && sequence_.reopens_frame(piece.place) &&
      piece.earliness < time_of(back) / 2)
    piece.jump = back;
  piece.counted = sequence_.is_next(header.sequence);
  if (!piece.counted) count_across_gap(piece);
  if (!framed()) find_creep(piece);
}

std::int64_t StepBridge::advance_of(const Piece& sound) const {
  return sound.counted
             ? std::max<std::int64_t>(sound.place.next - sound.jump - sequence_.reached(), 0)
             : std::max<std::int64_t>(sound.place.ticks - std::max(last_ticks_, sequence_.reached()), 0);
}

void StepBridge::find_creep(Piece& sound) const {
  sound.crept = 0;
  if (sound.jump == 0 || !sound.counted || follows_odd_size(sound)) return;
  if (advance_of(sound) > 0) {
    if (sound_creep_.explains(sound.jump, advance_of(sound))) sound.crept = std::exchange(sound.jump, 0);
  } else if (sound_creep_.has_begun() && is_part_of_a_packet(sound, sound.jump)) {
    // It was sent before they last crept, so its number places it.
    sound.place.next -= sound.jump;
    sound.place.ticks -= std::exchange(sound.jump, 0);
  }
}

bool StepBridge::has_whole_periods() const {
  const auto [frames, seconds] = flow_->format.rate;
  return std::int64_t{kVideoClockRate} * seconds % frames == 0;
}

Phase StepBridge::phase() const {
  if (!framed()) return sound_creep_.phase(phase_ticks_);
  return {time_of(phase_ticks_) +
          duration_cast<Nanos>(kOneTick * creep_.part_of_a_tick(has_whole_periods()))};
}

bool StepBridge::is_part_of_a_packet(const Piece& piece, std::int64_t jump) const {
  return !framed() && abs(time_of(jump)) <= kSmallJump &&
         std::abs(jump) < piece.place.next - piece.place.ticks;
}

// A step may come while packets are lost. The sequence numbers then measure it, unless the sender has
// renumbered its packets, which only their arrival can tell.
void StepBridge::count_across_gap(Piece& piece) const {
  const Place& place = piece.place;
  const std::optional<double> surplus = sequence_.surplus(place);
  if (!surplus || *surplus == 0 || piece.second_field) return;
  const Rate rate = flow_->format.rate;
  const FrameNumber stamped{framed() ? frame_index(flow_->format, place.ticks - phase_ticks_) : 0};
  const std::int64_t step =
      framed() ? place.ticks - phase_ticks_ - frame_ticks(stamped - std::llround(*surplus), rate).value
               : std::llround(*surplus * static_cast<double>(place.next - place.ticks));
  const Nanos misfit = abs(piece.earliness - time_of(step));
  // A packet may be late for many reasons, but is never early: one that is on time has not stepped back.
  const bool numbers_run_on =
      !framed() && piece.jump == 0 && place.ticks != sequence_.reached() &&
      (step > 0 || is_part_of_a_packet(piece, step) || piece.earliness < time_of(step) / 2);
  piece.counted =
      numbers_run_on ||
      misfit < std::min({abs(piece.earliness), abs(piece.earliness - time_of(piece.jump)), patience(*flow_)});
  if (piece.counted) piece.jump = step;
}

bool StepBridge::is_plausible(const Piece& piece) const {
  return abs(arrival_origin_ - piece.punctual_origin) < std::max(kFarJump, headroom(*flow_));
}

StepBridge::Fit StepBridge::fit(const Piece& piece) const {
  if (sequence_.belies(piece.place)) return Fit::belied;
  if (is_step(piece)) return Fit::steps;
  // Data may have nothing more to send for long.
  const bool leaps =
      framed() ? flow_->format.essence == Essence::video && time_of(piece.jump) > frame() / 2 - kRounding
               : std::abs(piece.jump) > 1;
  return leaps ? Fit::leaps : Fit::fits;
}

// Its number and its timestamp follow the last, whenever it comes: the sender has stalled, or is catching up.
// A wild timestamp can pass for a loss, but nothing comes early because of one.
bool StepBridge::runs_on(const Piece& piece) const {
  if (abs(time_of(piece.jump)) > (framed() ? kRounding : time_of(1)) || piece.place.ticks < last_ticks_)
    return false;
  return sequence_.is_next(piece.place.sequence) || piece.punctual_origin > arrival_origin_;
}

Nanos StepBridge::usual_scatter() const {
  return scatters_.front() == Nanos::max() ? window_.scatter() : std::ranges::min(scatters_);
}

bool StepBridge::believes(std::int64_t jump, Nanos scatter) const {
  const Nanos unmeasured = std::clamp(2 * scatter, kSmallJump, kLongestJoin);
  return reported_ && !framed() && abs(time_of(jump)) <= unmeasured;
}

bool StepBridge::wobbles(const Piece& piece, std::int64_t jump) const {
  return last_step_ && piece.time - last_step_->at < kFarJump && is_part_of_a_packet(piece, jump);
}

// A sender that has paused comes back as late as its timestamps say. One whose clock has stepped does not.
bool StepBridge::is_step(const Piece& piece) const {
  if (!is_plausible(piece)) return !runs_on(piece);
  if (piece.jump == 0) return false;
  const Nanos jump = time_of(piece.jump);
  if (!framed()) {
    // Only the clips of a playlist overlap. One sample is rounding.
    if (std::abs(piece.jump) == 1 || (abs(jump) <= kSmallJump && (follows_odd_size(piece) || !piece.counted)))
      return false;
    // Timestamps that wobble must be taken off both ways, or their errors would add up.
    if (wobbles(piece, piece.jump)) return true;
    if (believes(piece.jump, usual_scatter())) return false;
    if (reported_ && jump < 0ns && -jump <= kLongestJoin) return piece.earliness < jump / 2;
    return jump < kLeastPause ||
           (!sequence_.is_next(piece.place.sequence) && is_part_of_a_packet(piece, piece.jump)) ||
           piece.earliness > jump / 2;
  }
  // From half a frame on, a picture would be filed with its neighbour, and data that goes back from a
  // quarter. A second field may rightly be that far out.
  const bool data_goes_back = flow_->format.essence == Essence::data && jump < 0ns && !piece.second_field;
  const Nanos share = frame() / (data_goes_back ? 4 : 2);
  if (abs(jump) <= share + (piece.second_field ? kSmallJump : -kRounding)) return false;
  if (jump > 0ns) return piece.earliness > jump / 2;
  // A picture that follows the last too soon, and comes as early as it says, is captured at another phase.
  return -jump > frame() - kRounding || piece.earliness < jump / 2;
}

// One that was sent before the last step has the old timestamps, which may put it anywhere.
bool StepBridge::has_place(const Piece& filling) const {
  if (last_step_ && filling.time - filling.skew <= last_step_->at && filling.time >= last_step_->at)
    return false;
  const std::optional<double> surplus = sequence_.surplus(filling.place);
  if (surplus) return std::abs(*surplus) < 0.1 && is_plausible(filling);
  return is_plausible(filling) && (!last_step_ || abs(filling.time - last_step_->at) > kLongestSkew ||
                                   abs(filling.earliness) < frame() / 2);
}

std::optional<Piece> StepBridge::confirmed_by(const Piece& piece) const {
  const std::optional<Arrival> held = stray_.before(piece.packet.header);
  if (!held) return std::nullopt;
  Piece stray = read(*held);
  stray.doubtful = piece.doubtful;
  const std::int64_t advance = wrapped_lead(piece.packet.header.timestamp, stray.packet.header.timestamp);
  const auto near = [&](Nanos time) { return abs(time_of(advance) - time) <= kRounding; };
  const auto agrees = [&] {
    if (!is_plausible(piece)) return abs(time_of(advance)) < kFarJump;
    // Sound that is back where the stream had got to bears out no jump, however small.
    if (!framed())
      return near(time_of(stray.place.next - stray.place.ticks)) &&
             (stray.jump == 0 || piece.place.ticks != stray.place.next - stray.jump);
    if (advance == 0) return !stray.ends_field || piece.second_field;
    const bool has_fields = flow_->format.interlaced || flow_->format.essence == Essence::data;
    return stray.ends_field && (near(frame()) || (has_fields && near(frame() / 2)));
  };
  return agrees() ? std::optional(stray) : std::nullopt;
}

void StepBridge::take_off(std::int64_t step) {
  first_timestamp_ += static_cast<std::uint32_t>(step);
  bridged_ += step;
  believed_ = 0;
}

void StepBridge::note_small_step(PlantTime now, std::int64_t step) {
  if (!framed() && abs(time_of(step)) <= kSmallJump) noise_.add(now, step);
}

bool StepBridge::is_rounding(const Piece& piece) const {
  return !locked() && noise_.is_rounding() && sequence_.is_next(piece.place.sequence) &&
         is_part_of_a_packet(piece, piece.jump);
}

// Once noise is over, the sound must lie where its timestamps put it.
bool StepBridge::is_noisy() const {
  return noise_.goes_on() || (noise_.has_been_found() &&
                              std::abs(noise_.taken_off() + sound_creep_.unbelieved(phase_ticks_)) > 1);
}

bool StepBridge::bridge(const Piece& piece) {
  const Nanos lateness = time_of(piece.jump) - piece.earliness;
  if (piece.jump == 0 || abs(lateness) > (piece.counted ? patience(*flow_) : kInCadence)) return false;
  // After a few packets of another's, the stream is just where it was.
  const bool is_next = sequence_.is_next(piece.place.sequence);
  const bool returns = !is_next && abs(time_of(piece.jump + last_bridged_)) < frame() && last_step_ &&
                       piece.time - last_step_->at < kFarJump && !piece.counted;
  const bool is_rounded = is_rounding(piece);
  const std::int64_t step = returns ? -last_bridged_ : piece.jump;
  stray_.clear();
  // A small pause or overlap that another jump follows so soon was a wobble too.
  const std::int64_t before = trial_ ? trial_->pause : wobbles(piece, step) ? believed_ : 0;
  const bool wobbled = before != 0 && is_part_of_a_packet(piece, before);
  if (wobbled) {
    take_off(before);
    note_small_step(piece.time, before);
    believed_jumps_.settle(time_of(before));
    if (!trial_) misfiled_ = believed_from_;
  }
  const Nanos taken_back = wobbled && !trial_ ? time_of(before) : 0ns;
  const Step last = wobbles(piece, step) ? last_step_.value_or(Step{}) : Step{};
  const Nanos earlier = last.earlier + last.taken_off + (wobbled ? time_of(before) : 0ns);
  // Unless it just undoes the last, it may as well be the end of a short clip.
  if (reported_ && wobbles(piece, step) &&
      abs(time_of(step) + last_step_.value_or(Step{}).size) > kOneSample / 2) {
    believed_jumps_.add(piece.time, 0ns, {});
  } else if (wobbles(piece, step)) {
    believed_jumps_.settle(0ns);
  }
  trial_.reset();
  if (piece.counted && !is_next && step < 0 && !is_part_of_a_packet(piece, step))
    trial_ = {piece.time, usual_origin()};
  take_off(step);
  note_small_step(piece.time, step);
  if (!framed()) sound_creep_.note_step(step);
  last_bridged_ = step;
  last_step_ = {piece.time,           time_of(step), time_of(step), piece.counted,
                wobbles(piece, step), taken_back,    earlier};
  Piece first = piece;
  locate(first);
  // A measured step moves nothing. If this one would, the count is lost and the stream must start afresh.
  if (!framed() && is_next && !wobbled && first.place.ticks != sequence_.reached()) return false;
  if (is_rounded) return true;  // it is followed like any other
  withheld_ = first.place.ticks;
  sequence_.add(first.place);
  return true;
}

bool StepBridge::follows_odd_size(const Piece& piece) const {
  return !framed() && piece.jump != 0 && piece.jump == -sequence_.odd_excess();
}

// Returns whether the verdict is overturned: by it, a packet has come sooner than the path allows.
bool StepBridge::try_step(Piece& piece) {
  if (!trial_ || piece.second_field || piece.place.along != 0) return false;
  const std::int64_t pause = trial_->pause;
  const std::int64_t missed = pause != 0 ? pause : -last_bridged_;
  if (reported_ && !framed()) window_.any_packet = std::min(window_.any_packet, piece.punctual_origin);
  if (pause != 0 && believes(pause, std::max(usual_scatter(), window_.scatter()))) {
    believed_jumps_.add(piece.time, time_of(pause), origins_);
    trial_.reset();
    return false;
  }
  if (trial_->usual_origin - piece.punctual_origin <= time_of(missed) / 2) {
    const bool is_small = pause != 0 && time_of(pause) <= kSmallJump;
    if (abs(piece.time - trial_->began) > (is_small ? kSmallJumpsTrial : kTrial)) trial_.reset();
    return false;
  }
  take_off(missed);
  note_small_step(piece.time, missed);
  last_bridged_ = pause;
  if (framed() && pause != 0) misfiled_ = trial_->from;
  usual_origin_ = trial_->usual_origin;
  trial_.reset();
  window_ = {};
  last_step_ = {piece.time, time_of(pause), time_of(pause), true};
  locate(piece);
  if (pause != 0) withheld_ = piece.place.ticks;
  return true;
}

// One late packet makes a step look like a pause, unless it would have to be too late to play.
void StepBridge::try_pause(const Piece& piece) {
  const std::int64_t least = framed() ? ticks_in(*flow_, frame() / 2) : 1;
  if (flow_->format.essence == Essence::data || piece.second_field) return;
  if (trial_ || !piece.counted || piece.jump <= least || follows_odd_size(piece)) return;
  if (time_of(piece.jump) / 2 < patience(*flow_))
    trial_ = {piece.time, usual_origin(), piece.jump, piece.place.ticks};
}

bool StepBridge::follow(Piece& piece) {
  stray_.clear();
  if (!is_plausible(piece)) arrival_origin_ = piece.punctual_origin;
  if (try_step(piece)) return true;
  if (!framed() && !follows_odd_size(piece)) {
    sound_creep_.follow(piece.jump + piece.crept, advance_of(piece), piece.crept != 0);
    phase_ticks_ += piece.crept;
    piece.doubtful |= locked() && phase_ticks_ != 0;
  }
  // Some senders round each timestamp of sound by itself. One packet of another size is no rounding.
  if (!framed() && std::abs(piece.jump) == 1 && !follows_odd_size(piece)) {
    piece.doubtful |= locked();
    piece.place.next -= piece.jump;
    piece.place.ticks -= std::exchange(piece.jump, 0);
  }
  // A pause leaves a hole, which outputs mark. Sound that overlaps is given one.
  const Nanos jump = piece.jump == 0 ? 0ns : time_of(piece.jump);
  const bool overlaps = jump < 0ns && (!framed() || (locked() && -jump > frame() / 2));
  const bool early = piece.earliness > jump / 2;
  const bool leaps = jump > 0ns && (framed() ? locked() && early && jump > frame() / 2
                                             : early || !locked() || jump <= kSmallJump);
  try_pause(piece);
  if (overlaps) withheld_ = piece.place.ticks - piece.jump;
  if (overlaps || leaps) {
    last_step_ = {piece.time, jump};
    believed_ = believes(piece.jump, 0ns) ? piece.jump : 0;
    believed_from_ = piece.place.ticks;
    const bool is_tried = trial_ && trial_->pause != 0 && trial_->from == piece.place.ticks;
    if (!piece.counted && believes(piece.jump, kLongestJoin)) {
      believed_jumps_.add(piece.time, jump, {});  // packets that it overtook hide its size from arrival
    } else if (!is_tried && !follows_odd_size(piece) && believes(piece.jump, usual_scatter())) {
      believed_jumps_.add(piece.time, jump, origins_);
    }
  }
  const bool rephased = framed() && follow_phase(piece);
  if (rephased && !on_trial()) trial_.reset();
  if (rephased) locate(piece);
  return overlaps || leaps || rephased;
}

// A locked picture that creeps past half a frame belongs to the next, which is a new phase.
void StepBridge::follow_creep(Piece& piece) {
  const std::int64_t periods =
      frame_of(RtpTicks{piece.place.ticks - drifted_.ticks}, flow_->format.rate).value;
  const std::int64_t phase =
      phase_ticks_ + creep_.follow(off_grid(piece.place.ticks - phase_ticks_), periods, has_whole_periods());
  if (phase == phase_ticks_ || (locked() && off_grid(phase) != phase)) return;
  crept_ += phase - std::exchange(phase_ticks_, phase);
  locate(piece);
}

// Returns whether the pictures now come as their own timestamps say, so that the step was a new phase.
bool StepBridge::put_back(PlantTime now) {
  if (overruled_ && abs(now - overruled_->at) > kReviewedUntil) overruled_.reset();
  if (!overruled_ || now - overruled_->at < kReviewedFrom) return false;
  const std::int64_t ticks = overruled_->ticks;
  const Nanos later = usual_origin() - overruled_->usual_origin;
  if (abs(later) < abs(later - time_of(ticks))) return false;
  usual_origin_ = overruled_->usual_origin;
  overruled_.reset();
  take_off(-ticks);
  phase_ticks_ += ticks;
  window_ = {};
  drifted_ = {.ticks = drifted_.ticks + ticks};
  last_step_ = {now, time_of(ticks)};
  return true;
}

// Pictures that have left their grid by less than a frame, and keep to another. If they come as they did
// before, only the timestamps have stepped. Otherwise they are captured at another phase.
bool StepBridge::follow_phase(Piece& piece) {
  const std::int64_t ticks = piece.place.ticks;
  if (piece.second_field || ticks <= drifted_.ticks) return false;
  const bool is_picture = flow_->format.essence == Essence::video;
  if (is_picture) follow_creep(piece);
  const bool exact = is_picture && creep_.is_exact();
  const std::int64_t change = off_grid(ticks - phase_ticks_);
  const bool tiny = std::abs(change) <= kExactTicks + ticks_in(*flow_, kRounding);
  const bool on_grid = locked() || exact ? std::abs(change) <= creep_.tolerance() : tiny;
  piece.off_phase = exact && !on_grid;
  if (on_grid || drifted_.frames == 0 || std::abs(off_grid(ticks - drifted_.phase)) > kExactTicks) {
    // A change that had yet to be judged is part of this one, and must not pass for the usual.
    const bool adds_to_last = !on_grid && drifted_.frames >= (exact ? 1 : kSureOfPhase);
    const PlantTime usual = adds_to_last ? drifted_.usual_origin : usual_origin();
    drifted_ = {.phase = off_grid(ticks), .earliness = Nanos::min(), .usual_origin = usual};
  }
  drifted_.ticks = ticks;
  if (exact) drifted_.phase = off_grid(ticks);  // the new phase may creep too
  drifted_.earliness = std::max(drifted_.earliness, drifted_.usual_origin - piece.punctual_origin);
  if (on_grid) return put_back(piece.time);
  if (++drifted_.frames < kSureOfPhase) return false;

  const Nanos size = time_of(change);
  // The best of three arrivals is no finer than a path's jitter.
  if (tiny && drifted_.frames * frame() < kSmallJumpsTrial) return false;
  // A change that undoes the last is judged as that was, or errors that jitter causes would add up.
  const auto undoes = [&](std::int64_t earlier) {
    return abs(size) <= kSmallJump && std::abs(earlier + change) <= kExactTicks;
  };
  const bool stepped = undoes(bridged_) || (!undoes(phase_ticks_ - crept_) &&
                                            abs(drifted_.earliness - size) < abs(drifted_.earliness));
  const std::int64_t unwrapped = phase_ticks_ + change;
  overruled_.reset();
  const std::int64_t step = stepped ? change - creep_.settle_step() : 0;
  if (stepped) {
    if (tiny && !undoes(bridged_)) overruled_ = {piece.time, drifted_.usual_origin, step};
    take_off(step);
    phase_ticks_ += change - step;
    crept_ += change - step;
    window_ = {};  // those frames seemed to come early or late by that much
    usual_origin_ = drifted_.usual_origin;
  } else {
    phase_ticks_ = locked() ? off_grid(ticks) : unwrapped;
    creep_.settle(change);
  }
  drifted_ = {.ticks = ticks};
  // After a tiny change each picture keeps its frame, so none need be black.
  if (!tiny || (!stepped && std::abs(phase_ticks_ - unwrapped) > kExactTicks)) withheld_ = ticks - step;
  last_step_ = {piece.time, stepped ? time_of(step) : size, time_of(step), stepped};
  return true;
}

bool StepBridge::withholds(const Place& place) const {
  if (on_trial()) return true;
  return withheld_ &&
         (framed() ? *withheld_ == place.ticks : *withheld_ >= place.ticks && *withheld_ < place.next);
}

// Only a frame's beginning comes at the same time whether or not its sender paces it.
void StepBridge::count(const Piece& piece) {
  if (!piece.fills) sequence_.add(piece.place);
  if (piece.second_field || piece.place.along != 0) return;
  window_.first_packet = std::min(window_.first_packet, piece.punctual_origin);
  if (!usual_origin_) usual_origin_ = piece.punctual_origin;
}

void StepBridge::note_stored(const Piece& piece) {
  last_ticks_ = piece.place.ticks;
  window_.any_packet = std::min(window_.any_packet, piece.punctual_origin);
  noise_.note_arrival(piece.time);
  believed_jumps_.note_arrival(piece.time, piece.punctual_origin);
  window_.latest = std::max(window_.latest, piece.punctual_origin);
  window_.skew = std::min(window_.skew, piece.skew);
  if (!piece.ends_field || !framed()) return;
  window_.last_packet = std::min(window_.last_packet, piece.punctual_origin);
  if (!piece.second_field) return;
  const Nanos into_frame = frame() - time_of(piece.place.next - piece.place.ticks);
  window_.last_of_second_field = std::min(window_.last_of_second_field, piece.punctual_origin + into_frame);
}

void StepBridge::close_window() {
  const Window window = std::exchange(window_, {});
  if (window.first_packet != PlantTime::max()) usual_origin_ = window.first_packet;
  if (window.any_packet == PlantTime::max()) return;
  arrival_origin_ = window.any_packet;
  origins_ = {arrival_origin_, origins_[0], origins_[1]};
  skew_ = window.skew;
  scatters_ = {window.scatter(), scatters_[0], scatters_[1]};
  const PlantTime last =
      window.last_of_second_field != PlantTime::max() ? window.last_of_second_field : window.last_packet;
  if (last != PlantTime::max()) spread_ = last - window.any_packet;
}

}  // namespace fabric::edge
