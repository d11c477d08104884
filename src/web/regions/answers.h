// Reading and passing on what other regions have answered.
#pragma once

#include <boost/json/value.hpp>

#include "web/regions/envoy.h"

namespace fabric::regions {

using Respond = std::function<void(web::Response)>;

// For example: the region "east" cannot be reached: connection refused
std::string out_of_reach(const std::string& region, const http::Result& result);

// As a replica answers a change for which it has no quorum, or whose fate it does not know.
web::Response without_outcome(std::string_view id, bool in_doubt, const std::string& reason);

// What to tell a client whose change was passed to that region.
web::Response answer_to_change(const std::string& region, std::string_view id, http::Result result);

// Without the headers that were about its connection.
web::Response as_answered(web::Response response);

std::string header_of(const web::Headers& headers, const char* name);  // or nothing

// These give an empty one for anything else.
boost::json::object object_in(std::string_view text);
boost::json::array array_at(const boost::json::object& object, std::string_view key);
std::string text_at(const boost::json::value& object, std::string_view key);

web::Response with_routes(web::Response salvo, const boost::json::array& routes);

// Gathers one result for each of `count` places, from any threads, and calls `done` once it has them all, or
// `suffice` says of one that it need wait no longer.
using Answers = std::vector<http::Result>;
using Note = std::function<void(std::size_t place, http::Result)>;
Note gather(std::size_t count, std::function<void(Answers)> done,
            std::function<bool(const http::Result&)> suffices = {});

}  // namespace fabric::regions
