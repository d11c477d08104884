// The margins and periods of the salvo protocol. docs/salvos.md explains how they add up.
#pragma once

#include <algorithm>

#include "base/time/instant.h"
#include "base/time/rate.h"

namespace fabric::timing {

// Naming a frame. Margins are measured (registry/evidence/margin.h), and these are what the plant file leaves
// out.
inline constexpr Nanos kDiskSync = 500us;  // paid twice: by the leader, then by a follower
inline constexpr Nanos kLastChance =
    1ms;                                  // a replica vouches for an entry that reaches every node this early
inline constexpr Nanos kWakeUp = 300us;   // the least margin: what a message takes to wake its process
inline constexpr Nanos kPerHop = 300us;   // each way, for a join and its backfill
inline constexpr Nanos kMoving = 1800ms;  // after links are added or removed, until flows have moved
inline constexpr Nanos kPushGather = 2ms;  // in a flood: see registry/planning/rush.h
inline constexpr Nanos kRepairLead = 100ms;

// A take for a third-party destination is handed to its device this long ahead, and is then past cancelling.
inline constexpr Nanos kRelayLead = 1s;

// The margins of a calm machine. They stand in until salvos of a size have been measured.
inline constexpr Nanos kNoise = 2500us;
inline constexpr Nanos kEntryPerRoute = 13us;
inline constexpr Nanos kMediaPerRoute = 3us;
inline constexpr Nanos kHintNoise = 1ms;
inline constexpr Nanos kHintPerRoute = 3us;
inline constexpr Nanos kNoisePerRoute = 8us;  // for an entry whose routes need no checks

constexpr Nanos noise(std::size_t routes) { return kNoise + kNoisePerRoute * static_cast<int>(routes); }

// The part of that margin which a replica must still have in hand to vouch for a frame.
constexpr Nanos push_noise(std::size_t routes) { return noise(routes) / 4; }

// Hints and holds.
inline constexpr std::size_t kMostHinted = 1000;  // a larger salvo's hints would only hold up its entry

// Both count from the earliest cut that the hint expects. A hinted destination writes no frame early for the
// first.
inline constexpr Nanos kHintWait = 100ms;
inline constexpr Nanos kHintLife = 500ms;

// How long before its frame a take's flows are joined: the round trip to the farthest source that the link
// offset admits, and time for a big salvo's backfill.
constexpr Nanos prefetch(Nanos link_offset) { return std::max<Nanos>(300ms, 2 * link_offset + 200ms); }

// Arming. The wait counts from when the media should have come. It outlasts a stall, which is 250 ms at most,
// and ends while the hints still hold the media.
inline constexpr Nanos kArmingWait = 300ms;
static_assert(kArmingWait + kHintWait < kHintLife);
// An armed salvo's frame is named late, and would otherwise have to wait for what its nodes write ahead too.
constexpr Nanos hint_wait(bool armed) { return armed ? kArmingWait : kHintWait; }
inline constexpr Nanos kLeastArmingWait = 40ms;  // for a salvo that has spent its wait behind another
// A salvo that requires all is armed again until a dead node or source would be known as such.
inline constexpr Nanos kArmingAll = 1200ms;
// A take is refused for want of a path only once the path has been down for this long. A burst of loss or a
// stall takes a link down too, and an operator's next take must not wait long behind this one.
inline constexpr Nanos kPathPatience = 500ms;

// Open salvos. One waits for its nodes as long as an armed one does.
inline constexpr Nanos kReadyRepeat = 20ms;  // at first, and then doubled: a frame, which is all a loss costs
inline constexpr Nanos kLastCall = 30ms;     // for a message about its bound, beyond the way
inline constexpr Nanos kLongestOpen = 1500ms;  // its answer waits, and must come well within kRequestLife
// A pick costs a second entry, so a forecast stands unless its margins are this much wider than a pick's.
inline constexpr Nanos kWorthPicking = 8ms;

// Doubt of a forecast. Trouble within kSpell is one event, and a second event shows that it is no accident.
inline constexpr Nanos kSpell = 1s;
inline constexpr Nanos kBriefDoubt = 5s;
inline constexpr Nanos kLastingDoubt = 60s;
inline constexpr Nanos kDoubtfulStall = 40ms;  // past its margin: it costs more than arming does
inline constexpr Nanos kDoubtfulChange = 4ms;  // in a link's delay: more than a calm margin covers

// Takes that miss.
inline constexpr Nanos kMissRepeat = 25ms;  // at first: a node's reports of one grow rarer
inline constexpr Nanos kRescheduleLead =
    12ms;  // added for a frame that is named again, and doubled each time
inline constexpr int kMostDoublings = 4;
inline constexpr Nanos kMissGather = 120ms;  // the longest wait to hear from every node of the salvo
inline constexpr Nanos kStarvation = 1s;     // then the take fails
// A source that is present gets longer: it may have come back within the link offset, or links may be coming
// up.
constexpr Nanos starvation_if_present(Nanos link_offset) { return 3 * kStarvation + link_offset; }
inline constexpr Nanos kHearsayWait = 250ms;  // for the other replicas to say what a silent node told them
inline constexpr Nanos kSettlePeriod = 100ms;

// Requests.
inline constexpr Nanos kHorizon = 24h * 366;  // the farthest frame that one may name
inline constexpr Nanos kForwardRepeat = 100ms;
inline constexpr Nanos kTimeToArrive = 500ms;  // for one that says when it was sent
inline constexpr Nanos kRequestLife = 2500ms;  // then the answer is `unknown`, and no leader takes it up

// No take at once, nor any hint, is for a frame that is due this far ahead, unless the time has gone back.
inline constexpr Nanos kFarAhead = 10s;

// Clocks that are both taken to be right differ by less, so a jump of less is waited out.
inline constexpr Nanos kLeastJump = 1s;

// Contact. A node's lease ends at most kLease + kQuorumAge after its replica last heard from a quorum.
inline constexpr Nanos kReportPeriod = 200ms;
inline constexpr Nanos kHeartbeatPeriod = 1s;
inline constexpr Nanos kLease = 600ms;
inline constexpr Nanos kQuorumAge = 350ms;
inline constexpr Nanos kContact = 1s;  // routes to a node that has been silent for longer are rejected

// Status. A frame is at most kFrameAge + kReportPeriod old when reported, so `live` rests on the last 2.7 s.
inline constexpr Nanos kFrameAge = 500ms;
inline Nanos frame_age(Rate rate) {
  return std::max(kFrameAge, frame_period(rate) + kReportPeriod);
}  // at any rate
inline constexpr Nanos kEvidenceAge = 2s;
inline constexpr Nanos kProcessAge = 4s;
inline constexpr Nanos kBlemishesKept = 5s;  // by a node, for replicas that have not heard of them
inline constexpr Nanos kRunReminder = 1min;  // a node tells of a run again at each multiple that it spans

inline constexpr Nanos kTimeToTakeUp = 2s;  // an edition: a node that has not done so by then may never

// An output is `degraded` while it has lost this many frames, in this many separate runs, within kLossWindow,
// and until it has lost none for kLossRecovery. These are what a viewer notices, so no plant changes them.
inline constexpr std::int64_t kLossFrames = 3;
inline constexpr std::size_t kLossRuns = 2;
inline constexpr Nanos kLossWindow = 10s;
inline constexpr Nanos kLossRecovery = 4s;
inline constexpr Nanos kLateFrame = 20ms;        // a frame that is written later than this counts as lost
inline constexpr Nanos kLongestCatchUp = 200ms;  // one stall leaves fewer late frames than fill this
// A plane's spells of loss are counted over this, so that a burst a minute shows as several.
inline constexpr Nanos kSpellWindow = 5min;

}  // namespace fabric::timing
