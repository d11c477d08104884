// Text on its way to a terminal. Names and reasons come from users and devices, and must not be able to drive
// it.
#pragma once

#include <string>
#include <string_view>

namespace fabric {

// With '?' for each control character, and for whatever is not UTF-8.
std::string printable_line(std::string_view text);

// The same, but line feeds stay.
std::string printable(std::string_view text);

// The same JSON value, with those characters escaped. `json` is on one line.
std::string printable_json(std::string_view json);

}  // namespace fabric
