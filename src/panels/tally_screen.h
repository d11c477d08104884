// Tally for one receiver, such as a multiviewer. Each display stands for a destination, and has the label and
// lamps of the source that it plays.
#pragma once

#include "panels/matrix.h"
#include "panels/timing.h"

namespace fabric::panels {

// Make it again when the matrix's names change.
class TallyScreen {
 public:
  TallyScreen(const Matrix& matrix, TallyOutput output, Time now);

  const TallyOutput& output() const { return output_; }

  // The packets for the displays that have changed, and for those whose turn it is to be repeated.
  std::vector<std::string> advance(Time now);

 private:
  struct Shown {
    Number source = kNone;
    Lamps lamps;

    bool operator==(const Shown&) const = default;
  };
  struct Display {
    Number destination = kNone;
    std::optional<Shown> sent;
  };

  std::optional<Shown> to_show(Number destination) const;

  const Matrix& matrix_;
  TallyOutput output_;
  std::vector<Display> displays_;
  std::size_t next_repeat_ = 0;
  Time repeated_through_;
};

}  // namespace fabric::panels
