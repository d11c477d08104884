// The whole plant's lists, made of each region's own.
#pragma once

#include "web/api/router.h"
#include "web/regions/envoy.h"

namespace fabric::regions {

enum class Listed : std::uint8_t { destinations, sources, nodes };

// `answers` is by region. One that has none gets its rows from the plant file, as `stale`.
web::Response join_lists(const Plant& plant, Listed listed, const api::Call& call, web::Response own,
                         std::span<const http::Result> answers);

// For example: the region "east" cannot be reached: connection refused
std::string out_of_reach(const Plant& plant, RegionNumber region, const http::Result& result);

}  // namespace fabric::regions
