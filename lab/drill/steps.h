// The steps that a drill on one machine shares with one across hosts.
#pragma once

#include "lab/drill/clients.h"
#include "lab/drill/drill.h"

namespace fabric::lab {

JudgeOptions judge_options(const Plant& plant, const Drill& drill, bool real);

// Ends in bounded time, and returns how many salvos it had no time to look up.
std::size_t ask_last_questions(const Plant& plant, Harness& harness, Clients& clients);

boost::json::object report_head(const Plant& plant, const Drill& drill, bool simulated);
boost::json::object report_findings(const Verdict& verdict, const Usage& spent, Nanos length,
                                    std::size_t unasked);

// Lets time pass until the request is answered, or has timed out.
std::optional<web::Response> await_reply(Harness& harness, ProcessId to, web::Request request);

}  // namespace fabric::lab
