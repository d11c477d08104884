// The reason that is given for a destination whose route this registry no longer knows.
#pragma once

#include <string_view>

namespace fabric::registry {

inline constexpr std::string_view kEstranged =
    "its node plays routes that this registry has lost; see `fabric recover`";

}  // namespace fabric::registry
