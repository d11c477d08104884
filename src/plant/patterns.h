// Shell patterns, by which lists and `fabric watch` choose their rows, and users are limited.
#pragma once

#include <string>
#include <vector>

namespace fabric {

using Patterns = std::vector<std::string>;

Patterns split_patterns(const std::string& list);

// Any one will do, in any letter case, however its accents are stored. With none, everything matches.
bool matches_any(const Patterns& patterns, const std::string& text);

}  // namespace fabric
