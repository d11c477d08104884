// One answer for a salvo across regions, made of the home's record and each region's own.
#pragma once

#include "web/regions/span_member.h"

namespace fabric::regions {

// `answers` is by part. It is `accepted` only once every region that takes part has its own in its log.
web::Response join_parts(const SalvoResult& decision, const Answers& answers, api::SalvoVerb verb,
                         const Plant& plant);

web::Response join_dry_runs(const pb::Span& span, const std::vector<std::string>& bodies, const Plant& plant);

}  // namespace fabric::regions
