// Reading the members of a request's JSON. Each throws BadRequest, with the member's name.
#pragma once

#include <boost/json/value.hpp>
#include <span>

#include "web/api/router.h"

namespace fabric::api {

inline constexpr std::size_t kMaxNameBytes = 256;

[[noreturn]] void wrong_type(std::string_view what, std::string_view wanted, const boost::json::value& given);
[[noreturn]] void unknown_key(std::string_view key, std::span<const std::string_view> known);

std::string_view read_text(std::string_view key, const boost::json::value& value);
bool read_flag(std::string_view key, const boost::json::value& value);
std::uint64_t read_count(std::string_view key, const boost::json::value& value);

const boost::json::value& member(const boost::json::value& object, std::string_view key);

bool is_plain_text(std::string_view text);

// As "SECONDS:NANOSECONDS", or whole seconds.
std::int64_t read_time_ns(std::string_view key, const std::string& text);

}  // namespace fabric::api
