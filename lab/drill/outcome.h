// Whether a drill passed: its limits, and what the host may be to blame for.
#pragma once

#include "lab/drill/drill.h"
#include "lab/judge/verdict.h"

namespace fabric::lab {

void add_violation(boost::json::object& report, const Violation& violation);

// What a missed limit may be put down to.
enum class Leeway : std::uint8_t {
  none,
  stalls,  // if it holds in the report's `but_for_stalls`
  any,
};

// For a part of a report that the host is given no leeway in.
void check_limits(std::span<const Limit> limits, const boost::json::value& figures,
                  boost::json::object& report);

// Checks the limits, and adds `doubts` and `outcome`: "passed", "failed" or "inconclusive".
void conclude(const Drill& drill, Leeway leeway, boost::json::object& report);

}  // namespace fabric::lab
