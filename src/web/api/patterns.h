// Shell patterns, by which lists and `fabric watch` choose their rows.
#pragma once

#include <fnmatch.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <string>
#include <vector>

namespace fabric::api {

using Patterns = std::vector<std::string>;

inline Patterns split_patterns(const std::string& list) {
  Patterns patterns;
  return boost::split(patterns, list, [](char c) { return c == ','; });
}

// Any one will do, in any letter case. With none, everything matches.
inline bool matches_any(const Patterns& patterns, const std::string& text) {
  return patterns.empty() || std::ranges::any_of(patterns, [&](const std::string& pattern) {
           return fnmatch(pattern.c_str(), text.c_str(), FNM_CASEFOLD) == 0;
         });
}

}  // namespace fabric::api
