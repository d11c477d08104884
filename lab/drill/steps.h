// The steps that a drill on one machine shares with one across hosts.
#pragma once

#include "lab/drill/clients.h"
#include "lab/drill/drill.h"

namespace fabric::lab {

JudgeOptions judge_options(const Plant& plant, const Drill& drill, bool real);
void ask_last_questions(const Plant& plant, Harness& harness, Clients& clients);

boost::json::object report_head(const Plant& plant, const Drill& drill, bool simulated);
boost::json::object report_findings(const Verdict& verdict, const Usage& spent, Nanos length);

}  // namespace fabric::lab
