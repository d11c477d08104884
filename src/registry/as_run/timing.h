// The as-run log's periods and limits.
#pragma once

#include "control/timing.h"

namespace fabric::as_run {

inline constexpr Nanos kSurveyPeriod = 50ms;  // of the nodes' silences: a quarter of their reports' period

// One sync a second costs the registry's own disk writes nothing, and makes blocks that compress well.
inline constexpr Nanos kWritePeriod = 1s;
inline constexpr Nanos kWriteRetry = 5s;  // a disk that has failed seldom mends sooner

// While the disk fails, so many routes and events wait in memory: about 100 MB, or 14 minutes of Larkspur.
// The rest becomes a gap.
inline constexpr std::size_t kMostWaiting = 500'000;

// Nodes repeat their marked runs for longer than this, so a replica that is away for less misses nothing.
inline constexpr Nanos kHarmlessAbsence = timing::kBlemishesKept - timing::kEvidenceAge;

// Of a longer one, what was covered before still counts: it may rather be that a slow date has been put
// right.
inline constexpr Nanos kLongestDoubtedAbsence = 24h;

// Reports that are further apart than this leave their node unheard. The one after tells of all between.
inline constexpr Nanos kLongestSilence = timing::kEvidenceAge;

// While reports are unbroken, no item is filed further than this from the report that told of it.
inline constexpr Nanos kToldWithin = 2 * kLongestSilence;

// The ledger is written whole, and a node that keeps failing adds 40 bytes each time. So beyond this many,
// its account keeps only the long stretches.
inline constexpr std::size_t kMostStretches = 500;
inline constexpr Nanos kLongStretch = 1h;

// Of all nodes' accounts together, for one page, since the search holds up the writes.
inline constexpr Nanos kMostSearched = 100 * 24h;

// By then a replica has heard of everything that happened at an instant. A node's silence takes longest, and
// the replica may have lost its quorum a lease before it knew.
inline constexpr Nanos kSettledAfter = timing::kEvidenceAge + timing::kLease + timing::kReportPeriod;

// A replica that has come back asks often at first, since the others' disks are kSettledAfter behind. After
// that a gap can be filled only by a replica that was itself away, which is rare.
inline constexpr Nanos kEagerFor = 15s;
inline constexpr Nanos kEagerAsk = 500ms;
inline constexpr Nanos kIdleAsk = 10s;
inline constexpr Nanos kPagePatience = 5s;

// Pages share a connection with the registry's entries, and this much holds one up for 1 ms at 1 Gbit/s.
inline constexpr std::size_t kPageBytes = 128 << 10;

}  // namespace fabric::as_run
