#include "node/edge/foreign_source.h"

#include <algorithm>

namespace fabric::edge {
namespace {

// Long enough that a sender's stall and catching up do not look like drift.
constexpr Nanos kWindow = 500ms;

// Reports are good to about a millisecond, and a move is heard as a click.
constexpr Nanos kReportTolerance = 3ms;

// Wall clocks that differ by more belong to unrelated senders, or are wrong guesses.
constexpr Nanos kSameWallClock = 100ms;

std::optional<PlantTime> reported_origin(const ForeignStream& stream, const ForeignStream& leader) {
  const auto own = stream.wall_clock();
  const auto leaders = leader.wall_clock();
  if (abs(own.lead - leaders.lead) > kSameWallClock) return std::nullopt;
  const PlantTime origin = leader.origin() + (own.origin - leaders.origin);
  // Reports that part the streams by more than the buffers hold would leave one of them mute.
  const Nanos parted = stream.lateness() + (stream.origin() - origin) - leader.lateness();
  if (abs(parted) > stream.flow().input_buffer + 100ms) return std::nullopt;
  return origin;
}

}  // namespace

ForeignStream& ForeignSource::add(const Flow& flow) {
  return *streams_.emplace_back(std::make_unique<ForeignStream>(flow, counts_));
}

void ForeignSource::on_rtp(PlantTime arrived, ForeignStream& stream, Bytes packet) {
  const bool started = stream.on_rtp(arrived, packet);
  if (stream.flow().locked_within) return;
  if (started) {
    align(arrived, &stream);
    if (window_end_ < arrived) window_end_ = arrived + kWindow;
  }
  if (arrived < window_end_) return;
  window_end_ = arrived + kWindow;
  for (const auto& each : streams_) each->close_window();
  align(arrived, nullptr);
  follow_drift(arrived);
}

void ForeignSource::on_rtcp(PlantTime arrived, ForeignStream& stream, Bytes packet) {
  stream.on_rtcp(arrived, packet);
  if (!stream.flow().locked_within) align(arrived, nullptr);
}

void ForeignSource::align(PlantTime now, const ForeignStream* started) {
  const ForeignStream* leader = nullptr;
  for (const auto& stream : streams_) {
    if (!stream->active(now)) continue;
    if (!leader) {
      leader = stream.get();
      continue;
    }
    const std::optional<PlantTime> reported = reported_origin(*stream, *leader);
    const PlantTime before = stream->origin();
    const PlantTime target = reported.value_or(before + stream->lateness() - leader->lateness());
    const Nanos tolerance = reported
                                ? kReportTolerance
                                : stream->flow().input_buffer / 2 + frame_period(stream->flow().format.rate);
    const bool unplayed = now < before + stream->flow().input_buffer;  // so a move costs nothing
    if (unplayed || started == leader || abs(target - before) > tolerance) stream->move_to(target);
    if (!unplayed && stream->origin() != before) ++counts_.slips;
  }
}

void ForeignSource::follow_drift(PlantTime now) {
  Nanos latest = Nanos::min();
  Nanos margin = Nanos::max();
  for (const auto& stream : streams_) {
    if (!stream->active(now)) continue;
    // A paced picture is of use only once its last packet is in.
    latest = std::max(
        latest, stream->lateness() + std::max(stream->spread() - stream->flow().input_buffer * 2 / 5, 0ns));
    margin = std::min(margin, stream->flow().input_buffer / 2);
  }
  const Nanos frame = frame_period(streams_.front()->flow().format.rate);
  if (latest == Nanos::min() || (latest <= margin && latest >= -margin - frame)) return;
  const std::int64_t frames =
      latest > 0ns ? scale_ceil((latest - margin / 2).count(), 1, frame.count()) : (latest + margin) / frame;
  for (const auto& stream : streams_) stream->move_to(stream->origin() + frames * frame);
  ++counts_.slips;
}

}  // namespace fabric::edge
