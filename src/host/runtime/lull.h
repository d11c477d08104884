// Rations the wake-ups that joins and backfill cause.
//
// A big salvo's joins split at every hop, into thousands of small datagrams. Passing each on alone would
// double a router's work just when it is needed most. So a lone datagram wakes a process at once, but a
// stream of them is left to gather.
#pragma once

#include "base/time/instant.h"

namespace fabric::runtime {

class Lull {
 public:
  explicit Lull(Nanos length) : length_(length) {}

  // For a step that met urgent traffic, from `began` to `ended`.
  void note(TrueTime began, TrueTime ended) {
    if (began < last_ + 2 * length_) until_ = ended + length_;
    last_ = ended;
  }

  TrueTime until() const { return until_; }

 private:
  Nanos length_;
  TrueTime last_;
  TrueTime until_;
};

}  // namespace fabric::runtime
