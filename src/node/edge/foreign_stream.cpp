// A foreign stream's place on the timeline, and what it tells of itself. See foreign_intake.cpp,
// foreign_legs.cpp and foreign_steps.cpp for its packets.
#include "node/edge/foreign_stream.h"

#include <algorithm>

namespace fabric::edge {
namespace {

constexpr Nanos kSilence = 1s;

// A report's timestamp is its sender's present, which leads its packets by the latency of its pipeline, or
// trails those of a sender that has started with a burst.
constexpr Nanos kReportLeadsBy = 2500ms;
constexpr Nanos kReportTrailsBy = 1s;

}  // namespace

ForeignStream::ForeignStream(const Flow& flow, Counts& counts)
    : flow_(flow), counts_(counts), placement_(flow) {
  reset(flow, {});
}

void ForeignStream::reset(const Flow& flow, const Binding& binding) {
  const bool resized = !buffer_ || flow.input_buffer != flow_.input_buffer;
  flow_ = flow;
  if (resized) buffer_ = make_buffer(flow.format, flow.lag + flow.input_buffer + headroom() + 2 * frame());
  buffer_->clear();
  placement_ = Placement(flow);
  read_by_ = {};
  running_ = false;
  legs_.clear();
  for (const LegAddress& address : binding) legs_.push_back({address});
  surveys_.assign(binding.size(), Survey(flow.format));
  likeness_ = {};
  rival_.reset();
  claimant_.reset();
  echo_.reset();
  trial_.reset();
  lost_first_.reset();
  kinship_ = {};
  held_back_ = false;
  troubles_ = {};
  last_heard_.reset();
}

bool ForeignStream::active(PlantTime now) const {
  return running_ && abs(now - last_arrival_) < kSilence + frame();
}

bool ForeignStream::assumed() const {
  if (!flow_.locked_within || has_stepped_ || last_arrival_ < doubted_until_) return true;
  return !framed() && running_ && origin() != locked_origin_;  // it has been moved to stay with its picture
}

bool ForeignStream::unprotected(PlantTime now) const {
  return legs_.size() > 1 &&
         (likeness_.differ() || keeps_data_out() || legs_[0].weak(now) || legs_[1].weak(now));
}

InputTrouble ForeignStream::trouble(PlantTime now) const {
  const InputTrouble noted = troubles_.gravest(now);
  if (noted.fault != InputFault::none) return noted;
  if (likeness_.differ() || (has_rival() && abs(now - rival_->last) < kTroubleLasts))
    return {InputFault::unlike_legs};
  if (!active(now)) return noted;
  if (unprotected(now)) return {InputFault::weak_leg, legs_[0].weak(now) ? 1 : 2};
  return {flow_.locked_within && assumed() ? InputFault::unlocked : InputFault::none};
}

Nanos ForeignStream::time_of(std::int64_t ticks) const {
  return Nanos{scale_ceil(ticks, kNanosPerSecond, clock_rate(flow_.format.essence))};
}

std::int64_t ForeignStream::ticks_in(Nanos time) const {
  return scale_floor(time.count(), clock_rate(flow_.format.essence), kNanosPerSecond);
}

RtpTicks ForeignStream::on_plant_time(std::uint32_t timestamp, PlantTime near) const {
  return unwrap(timestamp, RtpTicks{ticks_in(near.time_since_epoch())});
}

PlantTime ForeignStream::stamped_origin() const {
  return PlantTime{time_of(on_plant_time(first_timestamp_, arrival_origin_).value)};
}

void ForeignStream::on_rtcp(PlantTime arrived, std::size_t leg_index, Bytes bytes) {
  if (!is_rtcp(bytes)) ++counts_.malformed;
  const std::optional<SenderReport> report = parse_sender_report(bytes);
  if (!report) return;
  ++counts_.reports;
  last_heard_ = Heard{*report, arrived};
  if (running_ && legs_[leg_index].has_ssrc(report->ssrc)) take_report(arrived, legs_[leg_index], *report);
}

void ForeignStream::take_report(PlantTime arrived, const Leg& leg, const SenderReport& report) {
  const std::uint32_t timestamp = report.timestamp - leg.address.epoch_timestamp - leg.first_timestamp;
  const Nanos since_first = time_of(unwrap(timestamp, RtpTicks{last_ticks_}).value);
  const Nanos lead = arrival_origin_ + since_first - arrived;
  const bool fits = lead <= kReportLeadsBy && lead >= -kReportTrailsBy;
  if (fits) reported_.add(arrived, report.wall - since_first);
  if (!fits || reported_.erratic()) ++counts_.reports_ignored;
}

bool ForeignStream::move_to(PlantTime now, PlantTime origin, Nanos longer_gap) {
  const PlantTime before = this->origin();
  const bool playing = active(now) && !unplayed(now);
  playing ? placement_.move(now, origin, longer_gap) : placement_.put(origin);
  if (this->origin() == before) return false;
  read_by_ = {};
  doubted_until_ = now + flow_.lag + kTroubleLasts;
  if (playing) troubles_.note(now, InputFault::slipped);
  return playing;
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
  troubles_.note(now, apart > 0ns ? InputFault::late : InputFault::early, abs(apart));
}

// Capture takes a sample no sooner than the flow's lag after its place on the timeline, and within a packet.
void ForeignStream::plan_read(PlantTime now, Nanos longest) {
  read_by_ = now;
  const SampleNumber next = sample_at(now - flow_.lag) - flow_.format.samples_per_packet - 1;
  if (framed() || !running_ || !placement_.settled(sample_time(next))) return;
  const SampleNumber start = sample_at(origin() + waits());
  read_by_ =
      std::clamp(sample_time(start + buffer_->held_until(next - start)) + flow_.lag, now, now + longest);
}

// A paced picture is of use only once its last packet is in. Nothing excuses its missing the buffer.
Nanos ForeignStream::buffer_used() const {
  return std::max(lateness() + std::max(spread_ - flow_.input_buffer * 2 / 5, 0ns) - excused_,
                  lateness() + spread_ - flow_.input_buffer / 2);
}

void ForeignStream::close_window(PlantTime now) {
  if (window_.any_packet != PlantTime::max()) arrival_origin_ = window_.any_packet;
  if (window_.last_packet != PlantTime::max()) spread_ = window_.last_packet - window_.any_packet;
  window_ = {};
  close_leg_windows(now);
}

bool ForeignStream::samples(SampleNumber first, TrueTime /*captured*/, MutableBytes out) {
  const std::optional<PlantTime> start = placement_.start_at(sample_time(first));
  return start && !held_back_ && buffer_->fetch(first - sample_at(*start + wait()), out) > 0;
}

std::optional<std::int64_t> ForeignStream::index_of(FrameNumber frame) const {
  const Rate rate = flow_.format.rate;
  const std::optional<PlantTime> start = placement_.start_at(frame_start(frame, rate));
  return start && !held_back_ ? std::optional(frame - frame_at(*start + wait(), rate)) : std::nullopt;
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
