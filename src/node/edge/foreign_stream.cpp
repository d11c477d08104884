// A foreign stream's place on the timeline, and what it tells of itself. See foreign_intake.cpp for its
// packets.
#include "node/edge/foreign_stream.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>

#include "plant/coded.h"

namespace fabric::edge {

ForeignStream::ForeignStream(const Flow& flow, Counts& counts, bool beside_fields)
    : flow_(flow),
      counts_(counts),
      beside_fields_(beside_fields),
      legs_(flow_, {}, counts),
      steps_(flow_),
      placement_(flow),
      resampler_(flow.format),
      survey_(new_survey()),
      other_legs_survey_(new_survey()) {
  reset(flow, {});
}

void ForeignStream::reset(const Flow& flow, const Binding& binding) {
  const bool resized = !buffer_ || flow.input_buffer != flow_.input_buffer;
  flow_ = flow;
  if (resized)
    buffer_ = make_buffer(flow.format, flow.lag + flow.input_buffer + headroom(flow_) + 2 * frame());
  buffer_->clear();
  if (flow.format.compressed()) {
    const auto stated = flow.colour.coding.find("sprop-parameter-sets");
    coded().assume(parse_parameter_sets(stated != flow.colour.coding.end() ? stated->second : ""));
  }
  placement_ = Placement(flow);
  read_by_ = {};
  running_ = false;
  legs_ = Legs(flow_, binding, counts_);
  steps_ = StepBridge(flow_);
  survey_ = other_legs_survey_ = new_survey();
  held_back_ = false;
  troubles_ = {};
  last_heard_.reset();
}

Survey ForeignStream::new_survey() const {
  Format expected = flow_.format;
  expected.interlaced |= expected.essence == Essence::data && beside_fields_;
  return Survey(expected);
}

bool ForeignStream::active(PlantTime now) const {
  return running_ && abs(now - last_arrival_) < kSilence + frame();
}

bool ForeignStream::assumed() const {
  if (!flow_.locked_within || has_stepped_ || is_unsure_ || last_arrival_ < doubted_until_) return true;
  return !framed() && running_ && origin() != locked_origin_;  // it has been moved to stay with its picture
}

InputTrouble ForeignStream::trouble(PlantTime now) const {
  const bool playing = active(now);
  InputTrouble noted = troubles_.gravest(now);
  if (noted.fault == InputFault::none) noted = legs_.trouble(now, playing);
  if (noted.fault != InputFault::none || !playing) return noted;
  return {flow_.locked_within && assumed() ? InputFault::unlocked : InputFault::none};
}

// While the stream plays, what a filter drops is only another sender.
void ForeignStream::note_refused(PlantTime now, InputFault why, std::uint32_t host) {
  ++(why == InputFault::filtered ? counts_.filtered : counts_.stray);
  if (!active(now)) troubles_.note(now, why, boost::endian::big_to_native(host));
}

PlantTime ForeignStream::stamped_origin() const {
  return PlantTime{time_of(on_plant_time(flow_, first_timestamp(), steps_.arrival_origin())) +
                   steps_.residue()};
}

void ForeignStream::on_rtcp(PlantTime arrived, std::size_t leg_index, Bytes bytes) {
  if (!is_rtcp(bytes)) ++counts_.malformed;
  const std::optional<SenderReport> report = parse_sender_report(bytes);
  if (!report) return;
  ++counts_.reports;
  last_heard_ = Heard{*report, arrived, leg_index};
  if (running_) take_report();
}

// The last that was heard, if it is from a sender in use.
void ForeignStream::take_report() {
  if (!last_heard_) return;
  const auto& [report, arrived, leg] = *last_heard_;
  const std::optional<std::uint32_t> offset = legs_.report_offset(leg, report.ssrc);
  if (!offset) return;
  const Nanos since_first = time_of(steps_.ticks_of(report.timestamp + *offset));
  const Nanos lead = steps_.arrival_origin() + since_first - arrived;
  // A sender that has stalled goes on reporting its present, however far behind that its packets are.
  const Nanos most = reported_.origin() ? kReportLeadsBy : kFirstReportLeadsBy;
  const bool fits =
      (lead <= most && lead >= -kReportTrailsBy) || reported_.agrees(arrived, report.wall - since_first);
  if (fits) reported_.add(arrived, report.wall - since_first);
  if (!fits || reported_.erratic()) ++counts_.reports_ignored;
}

bool ForeignStream::move_to(PlantTime now, PlantTime origin, Nanos longer_gap) {
  const PlantTime before = this->origin();
  const bool playing = active(now) && !unplayed(now);
  // One that has stopped may be back, or have content left, within the frame that its partner plays unmoved.
  running_ && !unplayed(now) ? placement_.move(now, origin, longer_gap) : placement_.put(origin);
  if (this->origin() == before) return false;
  late_ = 0;
  resampler_.coast();
  read_by_ = {};
  doubted_until_ = now + flow_.lag + kTroubleLasts;
  if (playing) troubles_.note(now, InputFault::slipped);
  return playing;
}

Nanos ForeignStream::misplaced(PlantTime due) const {
  const PlantTime plays = sample_time(first_sample_at(placement_.start())) - waits() - phase();
  return due - plays - duration_cast<Nanos>(kOneSample * resampler_.fraction());
}

void ForeignStream::steer(PlantTime due, Steering steering) {
  set_due_origin(due);
  steering_ = steering;
  late_ = std::chrono::duration<double>(misplaced(due)) / kOneSample + resampler_.fraction();
}

bool ForeignStream::creep(PlantTime now) {
  if (!active(now)) return false;
  const Nanos before = phase();
  if (const PlantTime pulled = now - flow_.lag; pulled >= next_frame_ || pulled < next_frame_ - frame()) {
    next_frame_ = frame_start(frame_at(pulled, flow_.format.rate) + 1, flow_.format.rate);
    const Nanos count = next_frame_ - placement_.start() - wait();
    // A picture is one instant.
    steps_.play(framed() ? count + frame() / 2 : count, count + (framed() ? frame() / 2 : frame()));
    placement_.set_phase(steps_.phase_at(count));
  }
  const bool is_unsure = flow_.format.essence != Essence::data && (clock().doubts() || is_vague());
  if (std::exchange(is_unsure_, is_unsure) == is_unsure) return phase() != before;
  placement_.leave_cohort();
  return true;
}

void ForeignStream::wait_as_long_as(const Flow& leader) {
  const Nanos hold = framed() || flow_.locked_within ? 0ns : leader.input_buffer - flow_.input_buffer;
  if (hold == placement_.hold()) return;
  const PlantTime before = origin();
  placement_.set_hold(hold);
  move_to(last_arrival_, before);
}

void ForeignStream::hold_back(PlantTime now, Nanos apart) {
  held_back_ = true;
  note_apart(now, apart);
}

void ForeignStream::note_apart(PlantTime now, Nanos apart) {
  troubles_.note(now, apart > 0ns ? InputFault::late : InputFault::early, abs(apart));
}

// Data belongs to its nearest frame, whatever its phase.
bool ForeignStream::plays_at_own_time() const {
  if (!flow_.locked_within) return false;
  if (is_unsure_) return false;
  if (framed()) return flow_.format.essence == Essence::data || abs(phase()) <= kOneTick;
  return abs(placement_.due_origin() - locked_origin_) <= kOneTick &&
         abs(misplaced(locked_origin_)) < 2 * kOneSample;
}

// Capture takes a sample no sooner than the flow's lag after its place on the timeline, and within a packet.
void ForeignStream::plan_read(PlantTime now, Nanos longest) {
  read_by_ = now;
  const SampleNumber next = sample_at(now - flow_.lag) - flow_.format.samples_per_packet - 1;
  if (framed() || !running_ || !placement_.settled(sample_time(next))) return;
  const SampleNumber start = first_sample_at(placement_.start());
  const std::int64_t reach = steering_.leeway == Nanos::max() ? 0 : 2 * Resampler::kReach;
  read_by_ = std::clamp(sample_time(start + buffer_->held_until(next - start) - reach) + flow_.lag, now,
                        now + longest);
}

// A paced picture is of use only once its last packet is in. The loss of the faster leg is no drift, and
// moves nothing while the buffer can bear it. Nothing excuses missing the buffer.
Nanos ForeignStream::buffer_used() const {
  const Nanos spread = steps_.spread();
  return std::max(lateness() + std::max(spread - flow_.input_buffer * 2 / 5, 0ns) +
                      std::max(steps_.skew() - bearable_skew(), 0ns),
                  lateness() + steps_.skew() + spread - flow_.input_buffer / 2);
}

// A leg that would cost a slip by itself protects nothing.
void ForeignStream::close_window(PlantTime now) {
  steps_.close_window();
  const Nanos in_time = std::max(flow_.input_buffer - lateness() - steps_.spread(), frame() / 2);
  const Nanos unmoved = bearable_skew() + std::max(flow_.input_buffer / 2 - buffer_used(), 0ns);
  legs_.close_window(now, {flow_.locked_within ? flow_.input_buffer - lateness() - steps_.spread()
                                               : std::min(in_time, unmoved),
                           in_time});
}

bool ForeignStream::samples(SampleNumber first, TrueTime /*captured*/, MutableBytes out) {
  const PlantTime time = sample_time(first);
  const std::optional<PlantTime> start = placement_.start_at(time);
  if (!start || held_back_) return false;
  SampleNumber began = first_sample_at(*start);
  const bool was_engaged = resampler_.is_engaged();
  counts_.resampled += was_engaged ? 1 : 0;
  if (!placement_.settled(time))
    return resampler_.fetch(*buffer_, first - began, 0, {.fastest = 0}, out).has_value();
  const auto slide = [&](std::int64_t samples) {
    placement_.slide(sample_time(began + samples) - sample_time(began));
    began = began + samples;
    late_ -= static_cast<double>(samples);
  };
  const double drifted =
      steering_.drift * (std::chrono::duration<double>(time - steering_.from) / kOneSample);
  // What follows a gap need not run on from anything.
  if (resampler_.is_coasting()) {
    resampler_.stop();
    if (steering_.leeway < kRounding && std::abs(late_ + drifted) > 0.6) slide(std::llround(late_ + drifted));
  }
  const std::optional<std::int64_t> moved =
      resampler_.fetch(*buffer_, first - began, late_ + drifted, steering_, out);
  counts_.resampled += !was_engaged && resampler_.is_engaged() ? 1 : 0;
  if (!moved) resampler_.coast();
  if (moved.value_or(0) != 0) slide(moved.value_or(0));
  return moved.has_value();
}

std::optional<std::int64_t> ForeignStream::index_of(FrameNumber frame) const {
  const Rate rate = flow_.format.rate;
  const std::optional<PlantTime> start = placement_.start_at(frame_start(frame, rate));
  return start && !held_back_ ? std::optional(frame - frame_at(*start + wait(), rate)) : std::nullopt;
}

std::size_t ForeignStream::picture(FrameNumber frame, TrueTime /*captured*/, MutableBytes out) {
  const std::optional<std::int64_t> index = index_of(frame);
  if (!index || survey_.is_dependent()) return 0;
  const std::size_t size = buffer_->fetch(*index, out);
  if (size == 0 && flow_.format.compressed()) note_refused_frame(*index);
  return size;
}

void ForeignStream::note_refused_frame(std::int64_t index) {
  using enum wire::FrameFault;
  const wire::FrameVerdict& verdict = coded().verdict();
  if (verdict.fault == none) return;
  ++(verdict.fault == oversized ? counts_.frames_oversized : counts_.frames_malformed);
  if (verdict.fault == oversized) {
    const Rate rate = flow_.format.rate;
    troubles_.note_most(last_arrival_, InputFault::oversized_frame,
                        scale_ceil(8 * coded().bytes_sent(index), rate.num, rate.den * 1'000'000));
  } else if (verdict.fault == other_picture) {
    troubles_.note(last_arrival_,
                   verdict.other_sampling ? InputFault::wrong_sampling : InputFault::wrong_picture,
                   SentPicture{verdict.width, verdict.height, verdict.depth, verdict.interlaced}.packed());
  } else {
    troubles_.note(last_arrival_, verdict.fault == dependent           ? InputFault::not_intra
                                  : verdict.fault == no_parameter_sets ? InputFault::no_parameter_sets
                                                                       : InputFault::malformed_frame);
  }
}

std::size_t ForeignStream::data(FrameNumber frame, TrueTime /*captured*/, MutableBytes out) {
  const std::optional<std::int64_t> index = index_of(frame);
  return index ? buffer_->fetch(*index, out) : 0;
}

std::shared_ptr<const std::uint8_t> ForeignStream::lend_picture(FrameNumber frame) {
  const std::optional<std::int64_t> index = index_of(frame);
  return index ? buffer_->lend(*index) : nullptr;
}

}  // namespace fabric::edge
