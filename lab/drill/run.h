// Runs a drill from launch to report.
#pragma once

#include "lab/drill/drill.h"
#include "lab/harness/harness.h"

namespace fabric::lab {

class Across;

// Simulates, unless `real` is given. Returns the report, whose `outcome` says whether the drill passed.
boost::json::object run_drill(const Plant& plant, const Drill& drill,
                              const std::optional<RealOptions>& real = {}, Company* company = nullptr,
                              Across* across = nullptr);

// A few lines for a person.
std::string summarise(const boost::json::object& report);
std::string describe_violation(const boost::json::value& violation);

}  // namespace fabric::lab
