#include "node/edge/foreign_stream.h"

#include <algorithm>

namespace fabric::edge {
namespace {

constexpr Nanos kFarJump = 1s;  // a timestamp this far from where its arrival puts it is another timeline
constexpr Nanos kSilence = 1s;
constexpr Nanos kReportLife = 30s;

bool is_second_field(const Format& format, Bytes payload) {
  if (format.essence == Essence::data) return payload.size() > 5 && payload[5] >> 6 == 3;
  return format.interlaced && payload.size() > 4 && payload[4] >> 7 == 1;
}

}  // namespace

ForeignStream::ForeignStream(const Flow& flow, Counts& counts)
    : flow_(flow),
      counts_(counts),
      headroom_(flow.input_buffer + 2 * frame_period(flow.format.rate) + 200ms),
      buffer_(make_buffer(flow.format,
                          flow.lag + flow.input_buffer + headroom_ + 2 * frame_period(flow.format.rate))) {}

void ForeignStream::reset(std::uint8_t payload_type, std::uint32_t epoch_timestamp) {
  epoch_timestamp_ = epoch_timestamp;
  payload_type_ = payload_type;
  buffer_->clear();
  read_by_ = {};
  ssrc_.reset();
  stray_.clear();
  last_heard_.reset();
}

bool ForeignStream::active(PlantTime now) const {
  return ssrc_ && now - last_arrival_ < kSilence + frame_period(flow_.format.rate);
}

std::int64_t ForeignStream::ticks_of(std::uint32_t timestamp) const {
  return unwrap(timestamp - first_timestamp_, RtpTicks{last_ticks_}).value;
}

Nanos ForeignStream::time_of(std::int64_t ticks) const {
  return Nanos{scale_ceil(ticks, kNanosPerSecond, clock_rate(flow_.format.essence))};
}

bool ForeignStream::belongs(PlantTime arrived, const wire::RtpHeader& header) const {
  return header.ssrc == ssrc_ &&
         abs(arrived - time_of(ticks_of(header.timestamp)) - arrival_origin_) < kFarJump;
}

// Two packets in a row must agree, and the old stream must have stopped, so a second sender takes nothing
// over.
bool ForeignStream::confirms_restart(PlantTime arrived, const wire::RtpHeader& header) const {
  const std::optional<wire::RtpPacket> before = wire::parse_rtp(stray_);
  if (!before || before->header.ssrc != header.ssrc) return false;
  if (wrapped_lead(header.sequence, before->header.sequence) != 1) return false;
  return header.ssrc == ssrc_ ||
         arrived - last_arrival_ > flow_.input_buffer + frame_period(flow_.format.rate);
}

bool ForeignStream::on_rtp(PlantTime arrived, Bytes bytes) {
  ++counts_.received;
  const std::optional<wire::RtpPacket> packet = wire::parse_rtp(bytes);
  if (!packet || packet->header.payload_type != payload_type_) {
    ++(packet ? counts_.wrong_type : counts_.malformed);
    return false;
  }
  if (belongs(arrived, packet->header)) {
    stray_.clear();
    take(arrived, *packet);
    return false;
  }
  if (!active(arrived)) return start(arrived, *packet);
  if (confirms_restart(arrived, packet->header)) {
    const std::optional<wire::RtpPacket> before = wire::parse_rtp(stray_);
    if (before && start(arrived, *before)) {
      if (belongs(arrived, packet->header)) take(arrived, *packet);
      return true;
    }
  } else {
    ++counts_.stray;
  }
  stray_.assign(bytes.begin(), bytes.end());
  return false;
}

bool ForeignStream::start(PlantTime arrived, const wire::RtpPacket& packet) {
  if (is_second_field(flow_.format, packet.payload)) {
    ++counts_.stray;
    return false;
  }
  const bool announced = last_heard_ && last_heard_->said.ssrc == packet.header.ssrc &&
                         (ssrc_ != packet.header.ssrc || last_heard_->arrived > last_arrival_);
  report_ = announced && !flow_.locked_within ? last_heard_ : std::nullopt;
  buffer_->clear();
  ssrc_.reset();
  first_timestamp_ = packet.header.timestamp;
  last_ticks_ = 0;
  arrival_origin_ = arrived;
  window_ = {};
  move_to(flow_.locked_within ? PlantTime{wall_clock().origin} : arrived);
  if (!take(arrived, packet)) return false;
  ssrc_ = packet.header.ssrc;
  ++counts_.starts;
  return true;
}

bool ForeignStream::take(PlantTime arrived, const wire::RtpPacket& packet) {
  const std::int64_t ticks = ticks_of(packet.header.timestamp);
  const PlantTime punctual_origin = arrived - time_of(ticks);
  if (punctual_origin - origin_ < -headroom_) {
    ++counts_.early;
  } else if (const Buffer::Stored stored = buffer_->store(ticks, packet); stored != Buffer::Stored::yes) {
    ++(stored == Buffer::Stored::repeated ? counts_.repeated : counts_.malformed);
    return false;
  } else if (punctual_origin - origin_ > flow_.input_buffer && ticks != 0) {
    ++counts_.late;
  }
  last_ticks_ = ticks;
  last_arrival_ = arrived;
  window_.any_packet = std::min(window_.any_packet, punctual_origin);
  if (packet.header.marker && flow_.format.essence != Essence::audio)
    window_.last_packet = std::min(window_.last_packet, punctual_origin);
  return true;
}

void ForeignStream::on_rtcp(PlantTime arrived, Bytes bytes) {
  if (!is_rtcp(bytes)) ++counts_.malformed;
  const std::optional<SenderReport> report = parse_sender_report(bytes);
  if (!report) return;
  ++counts_.reports;
  last_heard_ = Report{*report, arrived};
  if (report->ssrc == ssrc_) report_ = last_heard_;
}

ForeignStream::WallClock ForeignStream::wall_clock() const {
  if (!report_ || last_arrival_ - report_->arrived > kReportLife) {
    const RtpTicks near{
        scale_floor(epoch_ns(arrival_origin_), clock_rate(flow_.format.essence), kNanosPerSecond)};
    const Nanos origin = time_of(unwrap(first_timestamp_ - epoch_timestamp_, near).value);
    return {origin, origin - arrival_origin_.time_since_epoch()};
  }
  return WallClock{.origin = report_->said.wall - time_of(ticks_of(report_->said.timestamp)),
                   .lead = report_->said.wall - report_->arrived.time_since_epoch()};
}

void ForeignStream::move_to(PlantTime origin) {
  const Rate rate = flow_.format.rate;
  const bool audio = flow_.format.essence == Essence::audio;
  if (origin != origin_) read_by_ = {};
  origin_ = audio ? origin : frame_start(frame_at(origin + frame_period(rate) / 2, rate), rate);
}

// Capture takes a sample no sooner than the flow's lag after its place on the timeline, and within a packet.
void ForeignStream::plan_read(PlantTime now, Nanos longest) {
  read_by_ = now;
  if (flow_.format.essence != Essence::audio || !ssrc_) return;
  const SampleNumber start = sample_at(start_on_timeline());
  const std::int64_t next = sample_at(now - flow_.lag) - start - flow_.format.samples_per_packet - 1;
  read_by_ = std::clamp(sample_time(start + buffer_->held_until(next)) + flow_.lag, now, now + longest);
}

void ForeignStream::close_window() {
  if (window_.any_packet != PlantTime::max()) arrival_origin_ = window_.any_packet;
  if (window_.last_packet != PlantTime::max()) spread_ = window_.last_packet - window_.any_packet;
  window_ = {};
}

bool ForeignStream::samples(SampleNumber first, TrueTime /*captured*/, MutableBytes out) {
  return buffer_->fetch(first - sample_at(start_on_timeline()), out) > 0;
}

std::size_t ForeignStream::data(FrameNumber frame, TrueTime /*captured*/, MutableBytes out) {
  return buffer_->fetch(frame - frame_at(start_on_timeline(), flow_.format.rate), out);
}

}  // namespace fabric::edge
