// Takes a loop out of real time while its host is overloaded.
//
// Real-time threads that fill a host starve those that carry control. Takes that missed then never end, and
// nor does the load of carrying both their old flows and their new.
#pragma once

#include "base/time/instant.h"

namespace fabric::runtime {

class Brake {
 public:
  // Tells how late one turn began. Returns whether to give up real time for now.
  bool woke(TrueTime now, Nanos late);

  std::uint64_t uses() const { return uses_; }

 private:
  TrueTime last_;
  TrueTime until_;
  Nanos debt_{0};
  std::uint64_t uses_ = 0;
};

}  // namespace fabric::runtime
