// The names of levels, as plant files, routes and sheets use them.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/io/ids.h"

namespace fabric {

inline constexpr std::string_view kLevelNames[kMaxLevels] = {
    "video",  "audio",   "audio2",  "audio3",  "audio4",  "audio5",  "audio6",  "audio7",  "audio8",
    "audio9", "audio10", "audio11", "audio12", "audio13", "audio14", "audio15", "audio16", "data"};

constexpr bool is_level(std::string_view name) {
  return std::ranges::find(kLevelNames, name) != std::end(kLevelNames);
}

}  // namespace fabric
