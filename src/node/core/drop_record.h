// What one leg has lately lost, beside what its links are measured to lose. The link offset that a route
// needs follows from those figures, so it says nothing of a leg that loses more, or in longer runs.
#pragma once

#include "base/time/instant.h"

namespace fabric {

class DropRecord {
 public:
  struct Drop {
    std::int64_t first = 0;  // packet numbers
    std::int64_t end = 0;
    PlantTime at;     // of its last packet
    Nanos length{0};  // from its first packet to its last
  };

  void expect(double loss) { expected_ = loss; }  // along the leg's path
  double expected() const { return expected_; }
  void note(const Drop& drop);

  bool is_as_expected(PlantTime now) const;
  Nanos longest(PlantTime now) const;  // of the last 10 s at least, outages aside
  Nanos watched_for(PlantTime now);    // since this was first asked

 private:
  double expected_ = 0;
  double excess_ = 0;  // in drops
  std::int64_t last_end_ = 0;
  PlantTime unexpected_at_;
  PlantTime watched_from_;
  PlantTime period_from_;
  Nanos longest_{0};         // in that period,
  Nanos longest_before_{0};  // and the one before
};

}  // namespace fabric
