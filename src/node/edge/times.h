// The times by which foreign streams are judged.
#pragma once

#include "plant/plant.h"

namespace fabric::edge {

// A stream that has brought nothing for this long, and a frame, has stopped.
inline constexpr Nanos kSilence = 1s;

// A timestamp this far from where its arrival puts it is of another timeline.
inline constexpr Nanos kFarJump = 1s;

// Senders that play from a file round their timestamps to this.
inline constexpr Nanos kRounding = 1ms;

// Any other sender's pictures keep to their period by this, in ticks of 90 kHz, which is about a sample.
inline constexpr std::int64_t kExactTicks = 2;
inline constexpr int kSureOfPhase = 3;  // frames

inline constexpr Nanos kOneSample{kNanosPerSecond / kSampleRate};
inline constexpr Nanos kOneTick{kNanosPerSecond / kVideoClockRate};

// Arrival tells a smaller jump from a pause only over many packets, and never beyond doubt.
inline constexpr Nanos kSmallJump = 2ms;
inline constexpr Nanos kSmallJumpsTrial = 500ms;
inline constexpr Nanos kLeastPause = 200us;  // and a smaller one than this, not at all

// The sound of a clip ends within a coded frame or two of its picture.
inline constexpr Nanos kLongestJoin = 100ms;

// With no sequence number to say that nothing is missing at a step, it must come this near to its time.
inline constexpr Nanos kInCadence = 8ms;

// A queue that built up in an outage has drained by then, and a few pictures have begun at their usual time.
inline constexpr Nanos kTrial = 120ms;

// Nothing arrives before it is captured. These allow for the node's own clock, and then for a sender's
// rounding.
inline constexpr Nanos kDoubtfullyEarly = 1ms;
inline constexpr Nanos kImpossiblyEarly = 5ms;

// A report's timestamp is its sender's present, which leads its packets by the latency of its pipeline, or
// trails those of a sender that has started with a burst.
inline constexpr Nanos kReportLeadsBy = 2500ms;
inline constexpr Nanos kReportTrailsBy = 1s;

// A first report may lead by all the stalls that its sender has had, before this node heard it.
inline constexpr Nanos kFirstReportLeadsBy = 600s;

// A missing packet has at least this long to turn up before it counts as lost.
inline constexpr Nanos kReorderWindow = 250ms;

// A leg's packets are remembered for this long, which is well over the 450 ms of skew that ST 2022-7 allows.
inline constexpr Nanos kLongestSkew = 1200ms;

// Looking for one leg's packet among all the other's is costly, so it is done this seldom.
inline constexpr Nanos kBetweenSearches = 10ms;

// Legs that have differed must agree for this long, since two programmes may be alike for a moment.
inline constexpr Nanos kProofAfterParting = 500ms;

// Senders that are first heard this close came together: joining two groups, or restarting, takes so long.
inline constexpr Nanos kHeardTogether = 500ms;

// Reading inputs.
// Even the smallest usual socket buffer holds this much and a tick, in packets of 125 us.
inline constexpr Nanos kLongestUnread = 15ms;
inline constexpr Nanos kPortRetry = 1s;  // another program has the port, and gives no sign when it lets go
inline constexpr Nanos kCohortsLast = 250ms;  // unless a stream moves
// So that jitter hardly shows in the sample rate that is measured.
inline constexpr Nanos kSoundTiming = 500ms;
// Long enough that a sender's stall and catching up do not look like drift.
inline constexpr Nanos kDriftWindow = 500ms;

// Lip sync.
inline constexpr Nanos kNearPlantTime = 45s;  // so UTC will do
// Streams that are further apart than this, by their own account, are from unrelated clocks. Nearer ones that
// the buffers cannot hold are marked. Random timestamps pass for the plant's once in five million starts.
inline constexpr Nanos kMostApartByEpoch = 10s;
inline constexpr Nanos kMostApartByReports = 2s;
inline constexpr Nanos kMostApartByCommonEpoch = 2s;  // random ones pass for that once in 1,500
// Steps this close in two streams are one step of their sender's clock.
inline constexpr Nanos kStepsTogether = 1s;
inline constexpr Nanos kSuddenShift = 5ms;  // in a window, no clock drifts so far

// Delaying sound.
inline constexpr Nanos kLongestSoundPacket = 10ms;  // the delay line has room for two more
inline constexpr Nanos kHeardLate = 200ms;          // a node may hear of a setting after its frame

// Outputs.
inline constexpr Nanos kSenderReportPeriod = 1s;  // a new receiver needs one before it can align streams
// Packets closer together than this are not each worth a wake-up, even on a node with one output.
inline constexpr Nanos kShortestTurn = 100us;

inline Nanos frame_time(const Flow& flow) { return frame_period(flow.format.rate); }

// With a leg or a sender that is silent.
inline Nanos patience(const Flow& flow) { return flow.input_buffer + frame_time(flow); }

// How early content may come.
inline Nanos headroom(const Flow& flow) { return patience(flow) + frame_time(flow) + 200ms; }

inline Nanos time_of(const Flow& flow, std::int64_t ticks) {
  return Nanos{scale_ceil(ticks, kNanosPerSecond, clock_rate(flow.format.essence))};
}

inline std::int64_t ticks_in(const Flow& flow, Nanos time) {
  return scale_floor(time.count(), clock_rate(flow.format.essence), kNanosPerSecond);
}

// From the nearest frame, of plant time or of a stream's own count.
inline std::int64_t off_grid(const Flow& flow, std::int64_t ticks) {
  return ticks - frame_ticks(frame_of(RtpTicks{ticks}, flow.format.rate), flow.format.rate).value;
}

// The timestamp, as ticks since the epoch.
inline std::int64_t on_plant_time(const Flow& flow, std::uint32_t timestamp, PlantTime near) {
  return unwrap(timestamp, RtpTicks{ticks_in(flow, near.time_since_epoch())}).value;
}

// A registry that can be reached has said who a new sender is by then, even one across an ocean.
inline constexpr Nanos kLongestLookUp = 1s;

}  // namespace fabric::edge
