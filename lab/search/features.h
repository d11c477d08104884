// What a seed may add to any story on the usual plant. Each is drawn apart from the theme and from the
// others, so that it meets every theme's locks, cancels, recoveries and failovers.
#pragma once

#include "lab/search/pen.h"

namespace fabric::lab {

struct Theme;

struct Features {
  bool maps_sound = false;
  bool compresses = false;
  bool arms = false;
  bool moves_offsets = false;
  bool falls_back = false;
  bool picks = false;  // every salvo that can be is open
  bool has_twins = false;
};

Features features_of(std::uint64_t seed);

// The keys of a picture format.
std::string draw_compressed_format(std::uint64_t seed);

// These follow the story, since they aim at its events.
void add_armed_salvos(Pen& pen, const Theme& theme);
void add_open_salvos(Pen& pen, const Theme& theme);
void add_offset_changes(Pen& pen, int least_ms);

// An offset starts to move this long after it is asked to, so a story that is to meet it waits as long.
inline constexpr Nanos kSlewNotice = 2s;

}  // namespace fabric::lab
