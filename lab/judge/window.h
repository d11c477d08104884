// Stretches of true time.
#pragma once

#include <algorithm>
#include <vector>

#include "base/time/instant.h"

namespace fabric::lab {

struct Window {
  TrueTime from;
  TrueTime until;
};

// Lengthens the last window if the next starts inside it.
inline void add_window(std::vector<Window>& windows, Window next) {
  if (windows.empty() || next.from < windows.back().from || next.from > windows.back().until)
    windows.push_back(next);
  windows.back().until = std::max(windows.back().until, next.until);
}

// In order, with those that overlap made one.
inline std::vector<Window> merged(std::vector<Window> windows) {
  std::ranges::sort(windows, {}, &Window::from);
  std::vector<Window> apart;
  for (const Window& window : windows) add_window(apart, window);
  return apart;
}

// For windows that are in order, and apart.
inline bool meets(const std::vector<Window>& windows, Window other) {
  const auto next = std::ranges::lower_bound(windows, other.from, {}, &Window::until);
  return next != windows.end() && next->from <= other.until;
}

}  // namespace fabric::lab
