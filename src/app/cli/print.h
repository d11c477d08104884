// Output for terminals and for programs.
#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

#include "app/cli/clock_time.h"
#include "app/cli/exit.h"
#include "app/cli/replicas.h"
#include "base/io/printable.h"

namespace fabric::cli {

// A file's text, such as a sheet: exact when it is redirected, and made printable for a terminal.
void print_file(std::string text);

// On one line.
void print_json(const boost::json::value& value);

// For a command whose output is its result. Throws Failure if some of it was not written.
Exit all_printed();

using Cells = std::vector<std::string>;

// In aligned columns.
void print_table(const std::vector<Cells>& rows);

// A member's string, or any other value as JSON. Empty if it is null or absent.
std::string text_of(const boost::json::value& object, std::string_view key);

// A destination's `wanted` or `active`: "cam1", or "video=cam1 audio=cam2".
std::string describe_route(const boost::json::value& levels);

// A destination's lock, as "ada (on air)". Empty if it has none.
std::string describe_lock(const boost::json::value& destination);

// A route's `levels`: "cam1 -> cam2 (video, audio)". Empty if it has none.
std::string describe_change(const boost::json::value& route);

// The frame from which a route played, or else the one named for it. They differ if its node restarted on it.
std::string first_frame_of(const boost::json::value& route);

// Asks a replica that has a quorum for a list, and prints these members of each row, or else the JSON.
Exit print_list(const ClientOptions& client, const std::string& target, const Cells& members);

// "1 route", "2 routes".
std::string counted(std::size_t count, std::string_view noun);

}  // namespace fabric::cli
