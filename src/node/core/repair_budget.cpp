#include "node/core/repair_budget.h"

#include <algorithm>

namespace fabric {
namespace {

// A small share of what it receives, and a few packets more in any case.
constexpr double kShare = 0.02;
constexpr double kPerSecond = 2000;

// It may save these, and its share of this long: enough to mend a burst of 100 ms in all its flows at once.
constexpr double kMostSaved = 1000;
constexpr std::chrono::duration<double> kSavingTime = 5s;

constexpr double kAsksForALoss = 4;  // with those that are repeated, and the error of the measure
constexpr double kLargestShare = 0.5;

}  // namespace

double RepairBudget::price_at(double loss) {
  return kShare / std::min(kShare + kAsksForALoss * loss, kLargestShare);
}

void RepairBudget::earn(std::uint64_t packets_received, Nanos elapsed) {
  lately_ = lately_ * std::clamp(1 - elapsed / kSavingTime, 0.0, 1.0) + packets_received;
  saved_ +=
      kShare * packets_received + kPerSecond * std::chrono::duration<double>(std::max(elapsed, 0ns)).count();
  const double each = saved_ / std::max<std::size_t>(debts_.size(), 1);
  for (auto& [account, debt] : debts_) {
    const double paid = std::min(debt, each);
    debt -= paid;
    saved_ -= paid;
  }
  std::erase_if(debts_, [](const auto& each_debt) { return each_debt.second <= 0; });
  saved_ = std::clamp(saved_, 0.0, kMostSaved + kShare * lately_);
}

void RepairBudget::spend(Account account, double packets) {
  if (account.second == Kind::outage) saved_ = std::min(saved_, kMostSaved);  // it may be a queue
  if (packets > saved_) debts_[account] += packets - saved_;
  saved_ = std::max(saved_ - packets, 0.0);
}

}  // namespace fabric
