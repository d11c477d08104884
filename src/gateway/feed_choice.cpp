#include "gateway/feed_choice.h"

#include "gateway/times.h"

namespace fabric::gateway {
namespace {

// A moving picture counts first, and then each level that has its sound.
std::pair<int, std::size_t> worth_of(const Synchroniser::Played& played) {
  const int picture = !played.picture ? 0 : played.frozen ? 1 : 2;
  return {picture, played.levels_fed};
}

}  // namespace

bool FeedChoice::takes_backup(const Synchroniser::Played& main, const Synchroniser::Played& backup,
                              Nanos period) {
  const auto of_main = worth_of(main), of_backup = worth_of(backup);
  worse_for_ = (on_backup_ ? of_backup < of_main : of_main < of_backup) ? worse_for_ + period : 0ns;
  const bool is_good = of_main >= of_backup && of_main > worth_of({}) && !main.frozen;
  main_good_for_ = is_good ? main_good_for_ + period : 0ns;
  if (worse_for_ >= kLeaveFeedAfter || (on_backup_ && main_good_for_ >= kReturnToMainAfter)) {
    on_backup_ = !on_backup_;
    worse_for_ = 0ns;
  }
  return on_backup_;
}

}  // namespace fabric::gateway
