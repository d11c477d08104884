#include "node/core/repair_budget.h"

#include <algorithm>

namespace fabric {
namespace {

// A small share of what it receives, and a few packets more in any case.
constexpr double kShare = 0.02;
constexpr double kPerSecond = 2000;
constexpr double kMostSaved = 1000;

}  // namespace

void RepairBudget::earn(std::uint64_t packets_received, Nanos elapsed) {
  saved_ +=
      kShare * packets_received + kPerSecond * std::chrono::duration<double>(std::max(elapsed, 0ns)).count();
  const double each = saved_ / std::max<std::size_t>(debts_.size(), 1);
  for (auto& [account, debt] : debts_) {
    const double paid = std::min(debt, each);
    debt -= paid;
    saved_ -= paid;
  }
  std::erase_if(debts_, [](const auto& each_debt) { return each_debt.second <= 0; });
  saved_ = std::clamp(saved_, 0.0, kMostSaved);
}

void RepairBudget::spend(Account account, double packets) {
  if (packets > saved_) debts_[account] += packets - saved_;
  saved_ = std::max(saved_ - packets, 0.0);
}

}  // namespace fabric
