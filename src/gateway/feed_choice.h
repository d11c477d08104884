// Chooses between a main feed and its backup, frame by frame. It does no I/O.
#pragma once

#include "gateway/synchroniser.h"

namespace fabric::gateway {

class FeedChoice {
 public:
  // Whether to play the backup. Each call stands for `period`.
  bool takes_backup(const Synchroniser::Played& main, const Synchroniser::Played& backup, Nanos period);

 private:
  bool on_backup_ = false;
  Nanos worse_for_{0};  // the one that plays, than the other
  Nanos main_good_for_{0};
};

}  // namespace fabric::gateway
