// Words in the record of a failed take, on which other parts of the registry act.
#pragma once

#include <string_view>

namespace fabric::registry {

inline constexpr std::string_view kSourceWasAbsent = "its source was absent for a second";

}  // namespace fabric::registry
