// Between the protocol's types and their messages. Decoding checks ranges, but knows nothing of the plant.
#pragma once

#include <span>

#include "control/control.pb.h"
#include "control/observation.h"
#include "control/timeline.h"

namespace fabric {

using WireFlows = google::protobuf::RepeatedField<std::uint32_t>;

constexpr std::uint32_t encode_flow(FlowId flow) { return flow - kKeepFlow; }
constexpr FlowId decode_flow(std::uint32_t wire) { return wire + kKeepFlow; }

template <class Range>
void append_flows(WireFlows& out, const Range& flows) {
  out.Reserve(out.size() + static_cast<int>(flows.size()));
  for (FlowId flow : flows) out.AddAlreadyReserved(encode_flow(flow));
}

Flows decode_flows(std::span<const std::uint32_t> wire);
inline Flows decode_flows(const WireFlows& wire) {
  return decode_flows({wire.data(), std::size_t(wire.size())});
}

using WireTags = google::protobuf::RepeatedField<StreamTag>;

inline void encode(const StreamTags& tags, WireTags& out) { out.Assign(tags.begin(), tags.end()); }
inline StreamTags decode(const WireTags& wire) { return {wire.begin(), wire.end()}; }

// Adds nothing for a route that has no tag.
void append_tags(google::protobuf::RepeatedPtrField<pb::RouteTags>& out, std::size_t route,
                 const StreamTags& tags);

// Times and frames from outside are kept to a range in which no arithmetic on them overflows.
inline constexpr std::int64_t kMaxWireTime = 4'000'000'000'000'000'000;
inline constexpr std::int64_t kMaxWireFrame = 4'000'000'000'000;
constexpr PlantTime decode_time(std::int64_t wire) {
  return PlantTime{Nanos{std::clamp(wire, -kMaxWireTime, kMaxWireTime)}};
}
constexpr FrameNumber decode_frame(std::int64_t wire) {
  return {std::clamp(wire, -kMaxWireFrame, kMaxWireFrame)};
}

template <class Enum>
constexpr Enum decode_enum(std::uint32_t wire, Enum last) {
  return static_cast<Enum>(std::min(wire, static_cast<std::uint32_t>(last)));
}

void encode(const Era& era, pb::Era& out);
Era decode(const pb::Era& era);

void encode(const Standin& standin, pb::Standin& out);
Standin decode(const pb::Standin& standin);

void encode(const SettingChange& change, pb::SettingChange& out);
void encode(const Intent& intent, pb::Intent& out);
Intent decode(const pb::Intent& intent);
void encode(const SalvoRequest& request, pb::Request& out);
std::optional<SalvoRequest> decode(const pb::Request& request);

void encode(const SalvoResult& result, pb::Result& out);
SalvoResult decode(const pb::Result& result);

void encode(const Take& take, pb::Take& out);
void encode(const Withdrawal& withdrawal, pb::Withdrawal& out);
void encode_base(DestinationId destination, const Timeline& timeline, pb::Timeline& out);  // all but those
void encode(DestinationId destination, const Timeline& timeline, pb::Timeline& out);
Timeline decode(const pb::Timeline& timeline);

// An answer that says nothing about any route.
std::shared_ptr<const SalvoResult> bare_result(std::string id, Outcome outcome, Refusal refusal,
                                               std::string reason);

// It tells the sender the plant's time, in `asked`.
std::shared_ptr<const SalvoResult> untimely_result(const SalvoRequest& request, PlantTime now);

}  // namespace fabric
