#include "node/edge/step_bridge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/wire/codec.h"
#include "base/wire/video.h"
#include "node/edge/buffers.h"

namespace fabric::edge {
namespace {

// A small step is judged again once a whole window has passed, and until drift could have hidden it.
constexpr Nanos kReviewedFrom = 600ms;
constexpr Nanos kReviewedUntil = 3s;

constexpr Nanos kLongestBreak = 1s;
constexpr Nanos kBetweenFits = 20ms;  // of sound

// A sender that counts from a clock begins its packets on that clock's milliseconds, whose timestamps are
// multiples of this however often they have wrapped. One that stamps each by reading a clock may be out by
// another amount soon, so its timestamps must first hold for a while, and for longer once they have not.
constexpr std::uint32_t kOnTheMillisecond = 16;
constexpr Nanos kFirstProof = 1500ms;
constexpr Nanos kLaterProof = 6s;

// A file's rounding comes round in a second. A camera that drifts by over 35 ppm has left it by this.
constexpr Nanos kFilesProof = 2s;

// With the bound between these, a stream stays as it was, so that its sound does not come and go.
constexpr Nanos kSureWithin = 14us;
constexpr Nanos kUnsureBeyond = 18us;

// A smaller step cannot be told from the rounding of a creep, and is believed like one.
constexpr Nanos kLeastSoundStep = 40us;
constexpr Nanos kLeastPictureStep = 50us;

constexpr std::int64_t kMostCreptInAFrame = kMostCrept / 5;

ClockFit new_fit(const Flow& flow, std::int64_t phase) {
  // The timestamps of one coded frame of sound share their error.
  return {time_of(flow, 1), time_of(flow, phase), flow.format.essence == Essence::audio ? 3 : 1};
}

// Where a packet's rows lie in their picture. They are sent in order, one field after the other.
struct Rows {
  double along = 0;
  bool reach_end = false;  // of their field
  bool may_trail = false;
};

Rows rows_of(const Format& format, Bytes payload) {
  if (format.compressed()) {  // its packets show only whether they may come first or last
    const auto facts = wire::operations_of(format).read_payload(payload);
    return {!facts || (facts->begins_field && !facts->second_field) ? 0 : 0.5, !facts || facts->may_end_field,
            facts && format.codec == Codec::h264 &&
                (facts->has_picture ? !facts->begins_field : facts->has_parameter_sets)};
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
                flow.format.compressed() ? wire::most_fragments(flow.format) : 0),
      fit_(new_fit(flow, 0)) {}

Piece StepBridge::read(const Arrival& arrival) const {
  const Format& format = flow_->format;
  Piece piece{arrival};
  // Some senders set the marker on other packets than a picture's last.
  const Rows rows =
      format.essence == Essence::video ? rows_of(format, arrival.packet.payload) : Rows{0, true};
  piece.ends_field = arrival.packet.header.marker && rows.reach_end;
  piece.place.along = rows.along;
  piece.place.may_trail = rows.may_trail;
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
  if (std::abs(phase_ticks_) <= 1) first_error_ = std::exchange(phase_ticks_, 0);
  fit_ = new_fit(*flow_, phase_ticks_);
  fit_.add(0ns, time_of(phase_ticks_), kSmallJumpsTrial);
  if (!framed() && !locked() && timestamp % kOnTheMillisecond != 0) unproven_until_ = kFirstProof;
  // At other rates, rounding has so few values that it could hide a drift of many samples.
  if (flow_->format.essence == Essence::video && !locked() && flow_->format.rate.den == 1001)
    rounded_ = RoundedStamps::from(timestamp);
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
    // Parameter sets that trail a picture leave it as ended as it was.
    if (piece.place.may_trail && piece.place.along == 0 && sequence_.trails(piece.place)) {
      piece.place.open = false;
      piece.place.marker = true;
    }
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

void StepBridge::find_creep(Piece& sound) const {
  sound.crept = 0;
  const bool is_rounded = sequence_.is_next(sound.place.sequence) && abs(time_of(sound.jump)) < kRounding;
  const bool is_small =
      sound.counted ? is_rounded || is_part_of_a_packet(sound, sound.jump) : std::abs(sound.jump) == 1;
  if (sound.jump == 0 || !is_small || follows_odd_size(sound)) return;
  if (sound.place.next - sound.jump > sequence_.reached()) {
    sound.crept = std::exchange(sound.jump, 0);
  } else {  // it was sent before they last crept, so its number places it
    sound.place.next -= sound.jump;
    sound.place.ticks -= std::exchange(sound.jump, 0);
  }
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

// A sender that has paused comes back as late as its timestamps say. One whose clock has stepped does not.
bool StepBridge::is_step(const Piece& piece) const {
  if (!is_plausible(piece)) return !runs_on(piece);
  if (piece.jump == 0) return false;
  const Nanos jump = time_of(piece.jump);
  if (!framed()) {
    // Only the clips of a playlist overlap.
    if (abs(jump) <= kSmallJump && (follows_odd_size(piece) || !piece.counted)) return false;
    if (believes(piece.jump, usual_scatter())) return false;
    if (reported_ && jump < 0ns && -jump <= kLongestJoin) return piece.earliness < jump / 2;
    return jump < 0ns || piece.earliness > jump / 2;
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
}

void StepBridge::believe(Nanos jump) {
  steps_.jumped += last_believed_ = jump;
  ++steps_.count;
}

Steps StepBridge::steps() const {
  Steps all = steps_;
  all.jumped += all.taken_off = bridged();
  return all;
}

bool StepBridge::bridge(const Piece& piece) {
  const Nanos lateness = time_of(piece.jump) - piece.earliness;
  if (piece.jump == 0 || abs(lateness) > (piece.counted ? patience(*flow_) : kInCadence)) return false;
  // After a few packets of another's, the stream is just where it was.
  const bool is_next = sequence_.is_next(piece.place.sequence);
  const bool returns = !is_next && abs(time_of(piece.jump + last_bridged_)) < frame() && last_step_ &&
                       piece.time - last_step_->at < kFarJump && !piece.counted;
  const std::int64_t step = returns ? -last_bridged_ : piece.jump;
  stray_.clear();
  trial_.reset();
  if (piece.counted && !is_next && step < 0 && !is_part_of_a_packet(piece, step))
    trial_ = {piece.time, usual_origin()};
  // A clip that overlaps the last cannot leave before that has, so it is late until it has caught up.
  if (is_next && reported_ && !framed() && step < 0 && time_of(-step) <= kLongestJoin)
    trial_ = {.began = piece.time, .usual_origin = usual_origin(), .lasts = time_of(-step) + kInCadence};
  take_off(step);
  ++steps_.count;
  last_bridged_ = step;
  last_step_ = {piece.time, time_of(step), time_of(step), piece.counted};
  Piece first = piece;
  locate(first);
  // A measured step moves nothing. If this one would, the count is lost and the stream must start afresh.
  if (!framed() && is_next && first.place.ticks != sequence_.reached()) return false;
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
    if (abs(piece.time - trial_->began) > trial_->lasts) trial_.reset();
    return false;
  }
  take_off(missed);
  if (pause != 0) steps_.jumped -= std::exchange(last_believed_, 0ns);
  ++steps_.count;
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
  last_believed_ = 0ns;
  if (time_of(piece.jump) / 2 < patience(*flow_))
    trial_ = {piece.time, usual_origin(), piece.jump, piece.place.ticks,
              time_of(piece.jump) <= kSmallJump ? kSmallJumpsTrial : kTrial};
}

bool StepBridge::follow(Piece& piece) {
  stray_.clear();
  if (!is_plausible(piece)) arrival_origin_ = piece.punctual_origin;
  if (try_step(piece)) return true;
  phase_ticks_ += piece.crept;
  piece.doubtful |= !framed() && locked() && phase_ticks_ != 0;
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
    believe(framed() ? jump - time_of(off_grid(piece.jump)) : jump);  // the rest is a break of its clock
    const bool is_tried = trial_ && trial_->pause != 0 && trial_->from == piece.place.ticks;
    if (!piece.counted && believes(piece.jump, kLongestJoin)) {
      believed_jumps_.add(piece.time, jump, {});  // packets that it overtook hide its size from arrival
    } else if (!is_tried && !follows_odd_size(piece) && believes(piece.jump, usual_scatter())) {
      believed_jumps_.add(piece.time, jump, origins_);
    }
  }
  return follow_clock(piece) || overlaps || leaps;
}

// While rounding explains the timestamps, the fit is given none of it.
Nanos StepBridge::unrounded(Nanos count, Nanos lead) {
  if (!rounded_) return lead;
  if (rounded_->add(count, lead)) {
    unproven_until_ = std::max(unproven_until_, (rounded_->is_within_a_sample() ? 0ns : count) + kFilesProof);
    return 0ns;
  }
  rounded_.reset();
  unproven_until_ = 0ns;
  // It is no file, so the fit has no grounds for being as sure as it is.
  fit_ = new_fit(*flow_, 0);
  fit_.add(0ns, 0ns, kSmallJumpsTrial);
  return lead;
}

// Gives the fit each frame's first timestamp, or some of the sound's. Returns whether they have stepped.
bool StepBridge::follow_clock(Piece& piece) {
  const std::int64_t ticks = piece.place.ticks - phase_ticks_;
  const Format& format = flow_->format;
  const FrameNumber frame = format.essence == Essence::data ? FrameNumber{frame_index(format, ticks)}
                                                            : frame_of(RtpTicks{ticks}, format.rate);
  const Nanos count = framed() ? frame_start(frame, format.rate).time_since_epoch() : time_of(ticks);
  if (piece.second_field || count - fitted_ < (framed() ? 1ns : kBetweenFits)) return false;
  // A break lasts until arrival has shown what it was, or is not going to.
  const Nanos leap = abs(fit_.leap());
  const Nanos blur = floors_ ? floors_->blur(fit_.leap()) : 0ns;
  const Nanos holds = leap > kSmallJump && blur < leap / 8                       ? 0ns
                      : framed() && blur > leap / 3 && leap >= kLeastPictureStep ? kLongestBreak
                                                                                 : kSmallJumpsTrial;
  const Nanos lead = unrounded(count, time_of(piece.place.ticks - first_error_) - count);
  const std::optional<Nanos> step = fit_.add(count, lead, holds);
  const bool was_unproven = std::exchange(fitted_, count) < unproven_until_;
  is_noisy_ = fit_.bound() > (is_noisy_ ? kSureWithin : kUnsureBeyond);
  if (fit_.is_broken() && !floors_) {
    floors_ = {.usual = usual_origin(), .any_packet = arrival_origin_, .unproven = was_unproven};
    for (const std::optional<PlantTime>& each : calm_origins_)
      floors_->unsteady = std::max(floors_->unsteady, abs(each.value_or(floors_->usual) - floors_->usual));
  }
  if (floors_ && floors_->unproven) unproven_until_ = count + kLaterProof;
  const bool stepped = step && judge_step(piece, *step);
  if (floors_ && !fit_.is_broken()) {
    window_.is_calm = false;
    floors_.reset();
  }
  return (framed() && follow_frames(piece)) || stepped;
}

// If packets come as they did by their count, only the timestamps have stepped, and that is taken off. If
// they come as their timestamps say, the content has moved. Timestamps that were noisy, or had yet to be
// proven, are no better than the new ones, and reports will check those of sound better than arrival can.
bool StepBridge::judge_step(Piece& piece, Nanos size) {
  const Floors floors = floors_.value_or(Floors{});
  const bool is_slight = abs(size) < (framed() ? kLeastPictureStep : kLeastSoundStep);
  const bool noise_is_over = fit_.bound() > 0ns && !fit_.is_noisy();
  const bool is_clear = floors.blur(size) <= abs(size) / 3;
  const Nanos moved = floors.since - floors.usual;
  const bool is_for_reports = reported_ && !framed() && (!is_clear || abs(moved) > abs(moved - size));
  if (is_slight || floors.unproven || noise_is_over || is_for_reports) {
    believe(size);
    steps_.unchecked += size;
    return false;
  }
  const bool is_taken_off = (!framed() && abs(size) < kLeastPause) || abs(moved) <= abs(moved - size);
  if (framed() && !is_clear) {
    ++steps_.unsure;
    steps_.unchecked += size;
  }
  // A fast turn passes for noise and then a step. The other stream may be away, and not see that noise.
  steps_.unsure += fit_.is_noisy() ? 1 : 0;
  steps_.small += abs(size) <= kSmallJump ? 1 : 0;
  last_step_ = {piece.time, size, is_taken_off ? size : 0ns, is_taken_off};
  if (framed()) verdict_ = {piece.time, floors.usual, size};
  if (!is_taken_off) {
    believe(size);
    return true;
  }
  const std::int64_t ticks = ticks_in(*flow_, size + residue_ + time_of(1) / 2);
  residue_ += size - time_of(ticks);
  if (abs(residue_) < 1us) residue_ = 0ns;
  take_off(ticks);
  ++steps_.count;
  fit_.shift(-time_of(ticks));
  phase_ticks_ = framed() ? ticks_in(*flow_, fit_.phase_at(fitted_) + 1us) : phase_ticks_ - ticks;
  window_ = {};  // those packets seemed to come early or late by that much
  arrival_origin_ = floors.any_packet;
  piece.place.ticks -= ticks;
  piece.place.next -= ticks;
  piece.punctual_origin += time_of(ticks);
  if (framed()) locate(piece);
  return true;
}

// Keeps the grid on which frames are filed near their timestamps. Returns whether a locked picture has crept
// past half a frame, and so belongs to the next.
bool StepBridge::follow_frames(Piece& piece) {
  const std::int64_t before = phase_ticks_;
  const std::int64_t off = off_grid(piece.place.ticks - phase_ticks_);
  frames_off_ = abs(time_of(off)) > kSmallJump ? frames_off_ + 1 : 0;
  if (frames_off_ >= kSureOfPhase) {
    phase_ticks_ += off;
  } else if (!fit_.is_broken()) {
    phase_ticks_ += std::clamp(ticks_in(*flow_, fit_.phase_at(fitted_) + 1us) - phase_ticks_,
                               -kMostCreptInAFrame, kMostCreptInAFrame);
  }
  const std::int64_t beyond = locked() && !fit_.is_broken() ? phase_ticks_ - off_grid(phase_ticks_) : 0;
  if (beyond != 0) {
    phase_ticks_ -= beyond;
    fit_.shift(beyond > 0 ? -frame() : frame());
    withheld_ = piece.place.ticks;
    last_step_ = {piece.time};
  }
  if (phase_ticks_ != before) locate(piece);
  return beyond != 0;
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
  ++window_.beginnings;
  if (!usual_origin_) usual_origin_ = piece.punctual_origin;
  if (floors_) floors_->since = std::min(floors_->since, piece.punctual_origin + fit_.leap());
  if (verdict_ && (floors_ || piece.time - verdict_->at > kReviewedUntil)) verdict_.reset();
  if (verdict_ && piece.time - verdict_->at > kReviewedFrom &&
      abs(usual_origin() - verdict_->usual_origin) > abs(verdict_->size) / 2) {
    ++steps_.unsure;
    verdict_.reset();
  }
}

void StepBridge::note_stored(const Piece& piece) {
  last_ticks_ = piece.place.ticks;
  window_.any_packet = std::min(window_.any_packet, piece.punctual_origin);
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
  // One that a stall has filled has only the late packet that ends it, and says nothing of what is usual.
  const bool is_stall = flow_->format.essence == Essence::video && window.beginnings == 1;
  if (window.beginnings > 0 && !is_stall && window.is_calm && !floors_) {
    usual_origin_ = window.first_packet;
    calm_origins_ = {usual_origin_, calm_origins_[0], calm_origins_[1]};
  }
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
