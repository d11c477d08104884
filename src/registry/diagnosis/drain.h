// What would be lost if a process were switched off, along with those that are drained already.
#pragma once

#include "registry/evidence/status.h"

namespace fabric::diagnosis {

// Of a drain, or of a change to the plant.
struct Harm {
  std::string objection;        // empty if it may go ahead
  std::size_t unprotected = 0;  // destinations that would lose their second plane

  // Unless it is objected to: the objection, if any, for a timeline that has changed since. It is quick, and
  // needs the plants and the status that were judged.
  std::function<std::string(DestinationId, const Timeline&)> judge_later;

  // Of a change that was judged only for the routes that it affects: how much every link must still have to
  // spare.
  std::function<std::int64_t()> room_needed;

  // As `judge_later`, for takes to third parties, which are on no timeline.
  std::function<std::string(std::span<const ThirdParty>)> judge_third_parties;
};

// `links_up` is by link. For any thread, and too slow for the machine's.
Harm judge_drain(const Plant& plant, const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                 ProcessId process);

}  // namespace fabric::diagnosis
