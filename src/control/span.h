// The rules that every region of a salvo across regions must apply alike.
#pragma once

#include "control/salvo.h"
#include "control/span.pb.h"

namespace fabric {

namespace timing {
// The home waits this long for a vote, beyond the wait for nodes: an election, and the longest round trips.
inline constexpr Nanos kVoteWait = 900ms;
constexpr Nanos vote_wait(bool require_all) { return kVoteWait + (require_all ? kArmingAll : 0ns); }

// A region that hears of its part late still cuts it, as a cut-off node does. After this long that would
// surprise its operators more than help them.
inline constexpr Nanos kLatePart = 60s;
}  // namespace timing

inline bool is_ask(const SalvoRequest& request) {
  return request.span && request.span->step() == pb::Span::ASK;
}

// Its frame is given, or the salvo is refused. It must not wait for anything.
inline bool is_voted_on(const SalvoRequest& request) { return request.span && !is_ask(request); }

// Whether a cancel might reach only some of its regions in time. They all reckon from the same instants, so
// either each stops its part, or each lets it cut. One that overtook the part is tried again only once that
// has come, hence `decided`.
bool is_near_for_regions(const pb::Span& span, PlantTime cut, PlantTime cancelled);

// By the record of one region's part: the others should stop theirs.
bool stops_other_parts(const SalvoResult& part, bool cancelled_whole);

}  // namespace fabric
