// The manual's rules for fallbacks, as the judge reads them.
#pragma once

#include "lab/judge/hearing.h"

namespace fabric::lab {

// A bit for each level of that route whose loss counts as its failure.
std::uint32_t watched_levels(const Destination& destination, std::span<const FlowId> flows);

// For which a source may have to stay well before that run's fallback gives way to it.
Nanos longest_wait(const Destination& destination, const Tape& tape, const FrameSpan& run);

void check_fallbacks(Hearing& hearing);

}  // namespace fabric::lab
