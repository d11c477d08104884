// Output for terminals and for programs.
#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace fabric::cli {

// Without the control characters by which a name or a reason could drive the terminal.
std::string printable(std::string_view text);

// On one line.
void print_json(const boost::json::value& value);

using Cells = std::vector<std::string>;

// In aligned columns.
void print_table(const std::vector<Cells>& rows);

// A member's string, or any other value as JSON. Empty if it is null or absent.
std::string text_of(const boost::json::value& object, std::string_view key);

// A destination's `wanted` or `active`: "cam1", or "video=cam1 audio=cam2".
std::string describe_route(const boost::json::value& levels);

// "1 route", "2 routes".
std::string counted(std::size_t count, std::string_view noun);

}  // namespace fabric::cli
