// The plant file's small notations. Each throws std::invalid_argument with the cause.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/time/rate.h"

namespace fabric {

double parse_number(std::string_view text);
std::uint32_t parse_whole(std::string_view text, std::uint32_t most = ~0U);
Nanos parse_duration(std::string_view text);         // "1.5ms", or a sum: "9ms + 3ms"
std::int64_t parse_bit_rate(std::string_view text);  // "10Gbit/s"
Rate parse_rate(std::string_view text);              // "50", "59.94", "60000/1001"

bool is_ipv4(const std::string& address);
bool is_multicast(const std::string& address);

// "cam{01..12}" and "{red,blue}-core", as a shell expands them.
std::vector<std::string> expand_braces(std::string_view pattern);

std::string_view trim(std::string_view text);
std::vector<std::string_view> split(std::string_view text, char separator);  // trims each part

// The text that patterns and lists may give at once. As many names as a plant may have fit, at their longest.
inline constexpr std::size_t kMaxExpandedBytes = 64 << 20;
inline constexpr const char* kExpandsTooFar = "it gives more than 64 MiB of names";

}  // namespace fabric
