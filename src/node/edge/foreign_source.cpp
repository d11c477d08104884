#include "node/edge/foreign_source.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace fabric::edge {
namespace {

// Long enough that a sender's stall and catching up do not look like drift.
constexpr Nanos kWindow = 500ms;

}  // namespace

void ForeignSource::add(ForeignStream& stream, bool leads) {
  members_.insert(leads ? members_.begin() : members_.end(), {&stream});
  has_newcomer_ = true;
}

void ForeignSource::remove(const ForeignStream& stream) {
  std::erase_if(members_, [&](const Member& each) { return each.stream == &stream; });
  if (!members_.empty() && std::ranges::none_of(members_, &Member::apart)) members_.front().stream->release();
}

void ForeignSource::shield(const ForeignStream& stream, bool shielded, bool leader_too) {
  Member& member = *std::ranges::find(members_, &stream, &Member::stream);
  member.shielded = shielded;
  member.leader_too = leader_too;
}

const ForeignStream& ForeignSource::placed_by(PlantTime now, const ForeignStream& stream) const {
  const ForeignStream* leader = this->leader(now);
  return leader != nullptr && std::ranges::find(members_, &stream, &Member::stream)->placed ? *leader
                                                                                            : stream;
}

bool ForeignSource::on_rtp(PlantTime arrived, ForeignStream& stream, std::size_t leg, Bytes packet,
                           EdgePeer from) {
  const ForeignStream::Event event = stream.on_rtp(arrived, leg, packet, from);
  const bool started = event == ForeignStream::Event::started;
  const bool is_due = std::exchange(has_newcomer_, false) || event != ForeignStream::Event::none;
  if (is_due) align(arrived, started ? &stream : nullptr);
  if (abs(arrived - window_began_) < kWindow) return is_due;
  window_began_ = arrived;
  if (started) return true;
  for (const Member& each : members_) each.stream->close_window(arrived);
  align(arrived, nullptr);
  if (!stream.flow().locked_within) follow_drift(arrived);
  return true;
}

void ForeignSource::on_rtcp(PlantTime arrived, ForeignStream& stream, std::size_t leg, Bytes packet) {
  stream.on_rtcp(arrived, leg, packet);
  align(arrived, nullptr);
}

ForeignStream* ForeignSource::leader(PlantTime now) const {
  const auto first =
      std::ranges::find_if(members_, [&](const Member& each) { return each.stream->active(now); });
  return first == members_.end() ? nullptr : first->stream;
}

void ForeignSource::align(PlantTime now, const ForeignStream* started) {
  ForeignStream* leader = this->leader(now);
  for (Member& member : members_) {
    member.apart = false;
    member.stream->release();
  }
  for (Member& member : members_) {
    auto& [stream, sync, placed, shielded, leader_too, given_up, apart] = member;
    if (stream == leader || !stream->active(now)) continue;
    const Flow& flow = stream->flow();
    if (flow.locked_within && flow.format.essence != Essence::audio) continue;
    const bool newcomer = !std::exchange(placed, true);
    const bool afresh = newcomer || started == leader || started == stream || stream->unplayed(now);
    const PlantTime target =
        flow.locked_within ? sync.place_locked(*stream, *leader) : sync.place(now, *stream, *leader, afresh);
    if (!flow.sync_by_arrival && !flow.locked_within && sync.is_by_arrival())
      stream->hold_back(now, InputFault::unrelated);
    if (sync.is_disputed()) stream->hold_back(now, InputFault::jumped);
    if (stays_apart(now, member, *leader, target)) continue;
    // Arrival alone is no reason to interrupt sound that has just been given a picture.
    if (newcomer && !flow.locked_within && sync.is_by_arrival() && !stream->unplayed(now) && flow.spare &&
        abs(target - stream->origin()) < frame_period(flow.format.rate))
      continue;
    // What the buffers hold from before a step was in step where it lay.
    const bool stepped = now - std::max(leader->disturbed(), stream->disturbed()) < kWindow;
    if (abs(target - stream->origin()) > 2us &&
        stream->move_to(now, target, stepped ? flow.input_buffer : 0ns))
      ++counts_.slips;
  }
}

bool ForeignSource::stays_apart(PlantTime now, Member& member, ForeignStream& leader, PlantTime target) {
  const ForeignStream& stream = *member.stream;
  const Flow& flow = stream.flow();
  const Nanos later = parted(stream, leader, target);
  const bool holds = can_hold(flow, later);
  member.given_up = !holds && (member.given_up || !member.shielded);
  if (holds || member.given_up || flow.locked_within || &leader != members_.front().stream) return false;
  member.apart = true;
  member.placed = false;
  if (!member.leader_too) leader.hold_back(now, -later);
  return true;
}

void ForeignSource::follow_drift(PlantTime now) {
  const ForeignStream* leader = this->leader(now);
  if (leader == nullptr) return;
  boost::container::small_vector<ForeignStream*, 8> together;
  for (const Member& each : members_) {
    each.apart ? follow_drift(now, *each.stream, {&each.stream, 1}) : together.push_back(each.stream);
  }
  follow_drift(now, *leader, {together.data(), together.size()});
}

void ForeignSource::follow_drift(PlantTime now, const ForeignStream& leader,
                                 std::span<ForeignStream* const> streams) {
  Nanos latest = Nanos::min();
  for (const ForeignStream* stream : streams) {
    // The picture is not given up for a stream that comes far behind it.
    if (!stream->active(now) || stream->lateness() - leader.lateness() > holdable(stream->flow())) continue;
    latest = std::max(latest, stream->buffer_used());
  }
  const Nanos margin = leader.flow().input_buffer / 2;
  const Rate rate = leader.flow().format.rate;
  const Nanos frame = frame_period(rate);
  if (latest <= margin && latest >= -margin - frame) return;
  const std::int64_t frames =
      latest > 0ns ? scale_ceil((latest - margin / 2).count(), 1, frame.count()) : (latest + margin) / frame;
  const Nanos move = frame_start(FrameNumber{frames}, rate).time_since_epoch();
  for (ForeignStream* stream : streams) stream->move_to(now, stream->origin() + move);
  ++counts_.slips;
}

}  // namespace fabric::edge
