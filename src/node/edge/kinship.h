// Whether two legs carry one sender's content, though their timestamps are too far apart to compare them.
#pragma once

#include <array>
#include <unordered_set>

#include "base/io/format.h"
#include "base/time/instant.h"
#include "base/wire/rtp.h"

namespace fabric::edge {

// Content that does not change, such as bars or tone, may be any sender's, and shows nothing.
class Kinship {
 public:
  // The legs may be up to `window` apart.
  void note(PlantTime now, Nanos window, std::size_t leg, const Format& format, Bytes payload);

  void note_loss() { blind_for_ = 3; }  // on the first leg, which then lacks what the second has

  bool is_shown() const { return credit_ > 0; }

 private:
  void judge();

  using Windows = std::array<std::unordered_set<std::size_t>, 3>;  // of packets' digests, the newest last
  std::array<Windows, 2> heard_;                                   // by leg
  PlantTime began_;                                                // the newest
  int credit_ = 0;
  int blind_for_ = 0;  // windows
};

}  // namespace fabric::edge
