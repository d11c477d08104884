#include "registry/evidence/flood_margin.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "registry/evidence/timing.h"

namespace fabric::registry {
namespace {

constexpr std::chrono::duration<double> kFloodHalfLife = 2s;
constexpr double kFloodMisses = 0.0001;  // the share of takes that may miss, since each miss is more work
constexpr double kEnoughArrivals = 1 / kFloodMisses;
constexpr Nanos kMostInAFlood =
    30ms;  // every take pays it. A longer delay is a stall, and has a margin of its own

}  // namespace

void FloodMargin::age(SteadyTime now) {
  if (now - aged_ < timing::kFloodStep) return;
  const double left = std::exp2(-((now - aged_) / kFloodHalfLife));
  for (double& count : counts_) count = count * left < 1e-6 ? 0 : count * left;
  aged_ = now;
  margin_.reset();
}

void FloodMargin::note(SteadyTime now, Nanos late) {
  age(now);
  ++counts_[std::clamp<std::int64_t>(std::chrono::ceil<std::chrono::milliseconds>(late).count(), 0,
                                     std::ssize(counts_) - 1)];
}

// A take also waits for its frame, so an entry that is past the margin by a tenth of a frame misses one time
// in ten.
Nanos FloodMargin::at(SteadyTime now, Nanos frame) {
  age(now);
  if (margin_) return *margin_;
  const double all = std::accumulate(counts_.begin(), counts_.end(), 0.0);
  const auto misses = [&](Nanos margin) {
    double missed = 0;
    for (std::int64_t ms = 0; ms < std::ssize(counts_); ++ms)
      missed += counts_[ms] * std::clamp(1.0 * (1ms * ms - margin) / frame, 0.0, 1.0);
    return missed;
  };
  Nanos margin = all < kEnoughArrivals ? timing::kFloodPrior : 0ms;
  while (margin < kMostInAFlood && misses(margin) > kFloodMisses * all) margin += 1ms;
  margin_ = margin;
  return margin;
}

}  // namespace fabric::registry
