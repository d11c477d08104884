// Whether what clients saw of one level of one destination could have happened one step at a time.
#pragma once

#include <string>
#include <vector>

#include "base/time/instant.h"

namespace fabric::lab {

struct LevelTake {
  std::string source;
  FrameNumber place;  // the frame first named
  bool immediate = false;
  PlantTime instant;      // of its salvo
  bool unplayed = false;  // an answer said that it was replaced or withdrawn
};

// Each takes effect at one instant from `from` to `until`.
struct Step {
  enum class Kind : std::uint8_t {
    commit,    // a take enters the log; an immediate one is wanted from now
    come_due,  // a scheduled one is wanted from now
    withdraw,  // it is cancelled, or fails
    read,
  };

  Kind kind = Kind::read;
  TrueTime from;
  TrueTime until;
  std::size_t take = 0;
  std::string source;  // that a read showed as wanted
};

// The model: the wanted source is that of the take with the latest place, and on one frame of the later
// instant, and then commit. Immediate takes of one frame go by commit alone. No immediate take is placed
// before an immediate one that was committed earlier, but it may take an unplayed one along, if it was sent
// before that was answered. Returns null, or the step at which every order was stuck.
const Step* find_unexplained(const std::string& first_source, const std::vector<LevelTake>& takes,
                             const std::vector<Step>& steps);

}  // namespace fabric::lab
