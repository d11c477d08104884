// Helps with misspelt names.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace fabric {

// Insertions, deletions, changes and swaps of neighbours, ignoring case. Anything past `limit` is `limit`
// + 1.
std::size_t edit_distance(std::string_view a, std::string_view b, std::size_t limit);

// The nearest of a range of strings, or of a map's keys. Empty if none is near.
template <class Names>
std::string_view nearest_name(std::string_view wanted, const Names& names) {
  std::size_t limit = std::clamp<std::size_t>(wanted.size() / 2, 2, 6);
  std::string_view best;
  for (const auto& entry : names) {
    std::string_view name;
    if constexpr (requires { entry.first; }) {
      name = entry.first;
    } else {
      name = entry;
    }
    const std::size_t distance = edit_distance(wanted, name, limit);
    if (distance < limit || (distance == limit && (best.empty() || name < best))) {
      limit = distance;
      best = name;
    }
  }
  return best;
}

// For example: unknown source "cma1" (did you mean "cam1"?)
std::string unknown_name_message(std::string_view kind, std::string_view wanted, std::string_view nearest);

template <class Names>
std::string unknown_name(std::string_view kind, std::string_view wanted, const Names& names) {
  return unknown_name_message(kind, wanted, nearest_name(wanted, names));
}

}  // namespace fabric
