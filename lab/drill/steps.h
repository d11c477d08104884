// The steps that a drill on one machine shares with one across hosts.
#pragma once

#include "lab/drill/clients.h"
#include "lab/drill/drill.h"

namespace fabric::lab {

JudgeOptions judge_options(const Plant& plant, const Drill& drill, bool real);

// Ends in bounded time, and returns how many salvos it had no time to look up. A real plant that is kept to
// some of `all_cpus`, and leaves any lookup unanswered, is given them all and asked again, so that its cuts
// can be checked. Those lookups still count as not made.
std::size_t ask_last_questions(const Plant& plant, Harness& harness, Clients& clients,
                               const std::vector<int>& all_cpus = {});

boost::json::object report_head(const Plant& plant, const Drill& drill, bool simulated);
boost::json::object report_findings(const Verdict& verdict, const Usage& spent, Nanos length,
                                    std::size_t unasked);

// Lets time pass until the request is answered, or has timed out.
std::optional<web::Response> await_reply(Harness& harness, ProcessId to, web::Request request);

}  // namespace fabric::lab
