#include "registry/evidence/margin.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/time/stalls.h"
#include "registry/evidence/timing.h"

namespace fabric::registry {
namespace {

using Span = std::chrono::duration<double, std::nano>;

constexpr double kEnoughSalvos = 8;  // for the prior to count for nothing
constexpr double kTailShare = 0.1;   // of the salvos: one-off faults are fewer, and move nothing

Nanos whole(Span span) { return std::chrono::round<Nanos>(span); }

// The lateness past the slowest tenth is taken to fall off exponentially, as it does from the median to
// there.
Margin fit_tail(std::span<const Observed> salvos, Nanos frame, double& weight) {
  std::vector<std::pair<Nanos, double>> sorted;
  sorted.reserve(salvos.size());
  for (const Observed& each : salvos) {
    sorted.emplace_back(each.late, std::exp2(-Span(std::min<Nanos>(each.age, 1h)) / timing::kMarginHalfLife));
    weight += sorted.back().second;
  }
  std::ranges::sort(sorted);
  const auto quantile = [&](double share) {
    double left = share * weight;
    for (const auto& [late, its_weight] : sorted) {
      if ((left -= its_weight) <= 0) return late;
    }
    return sorted.back().first;
  };
  const Nanos median = quantile(0.5);
  const Nanos high = quantile(1 - kTailShare);
  // A step that is very late is never so by the same amount twice.
  const Span scale = std::max(Span(high - median) / std::log(0.5 / kTailShare), Span(median) / 4);
  const double share = std::max(kTailShare, 1 / (weight + 1));
  const double beyond = std::log(std::max(share * (scale / frame) / kChanceOfMissing, 1.0));
  return {median, std::min(high + whole(scale * beyond), sorted.back().first + whole(scale))};
}

// The share of the window in which the rest of some stall would outlast `margin` and the wait for the frame.
double chance_of_stall(std::span<const Nanos> stalls, Nanos margin, Nanos frame) {
  Span exposed{0};
  for (const Nanos stall : stalls) {
    const Span over = std::max(stall - margin, 0ns);
    exposed += over < frame ? over * (over / frame) / 2 : over - Span(frame) / 2;
  }
  return exposed / Stalls::kWindow;
}

}  // namespace

Margin margin_from(std::vector<Observed> salvos, Nanos prior, Nanos one_off, Nanos frame) {
  if (salvos.empty()) return {prior / 2, prior};
  Observed& top = *std::ranges::max_element(salvos, {}, &Observed::late);
  const Nanos top_late = std::exchange(top.late, prior);
  top.late = std::min(top_late, std::ranges::max(salvos, {}, &Observed::late).late + one_off);

  double weight = 0;
  Margin margin = fit_tail(salvos, frame, weight);

  // It falls soon after trouble ends, since the last few salvos then bound it.
  constexpr std::size_t kLastFew = 4;
  const auto last = std::span(salvos).first(std::min(salvos.size(), kLastFew));
  const Nanos worst = std::ranges::max(last, {}, &Observed::late).late;
  margin.safe = std::min(margin.safe, prior + 2 * std::max(worst, 0ns));
  margin.typical = std::min(margin.typical, margin.safe);

  // Old news of trouble fades toward the prior, and so does thin news of calm.
  const double trust = std::min(margin.safe > prior ? 2 * weight : weight / kEnoughSalvos, 1.0);
  margin = {prior / 2 + whole(trust * (margin.typical - prior / 2)),
            prior + whole(trust * (margin.safe - prior))};

  // It rises at once to cover two of the last three. One alone is the tail that was fitted, unless it was so
  // late that it would probably have missed, and then adds `one_off` at most.
  std::array<Nanos, 3> latest{};
  latest.fill(margin.safe);
  for (std::size_t i = 0; i < std::min(latest.size(), salvos.size()) && salvos[i].age < timing::kJustNow; ++i)
    latest[i] = std::max(latest[i], salvos[i].late);
  std::ranges::sort(latest);
  const bool trouble = latest[2] > margin.safe + frame / 2;
  margin.safe = std::max(latest[1], std::min(latest[2], margin.safe + (trouble ? one_off : 0ns)));
  return margin;
}

std::vector<Nanos> habitual(std::vector<Nanos> stalls) {
  if (stalls.size() < 3) return {};
  std::ranges::sort(stalls, std::greater{});
  for (Nanos& stall : std::span(stalls).first(2)) stall = std::min(stall, 2 * stalls[2]);
  return stalls;
}

Nanos margin_for_stalls(std::span<const Nanos> stalls, Nanos frame) {
  if (chance_of_stall(stalls, 0ns, frame) <= kChanceOfMissing) return 0ns;
  Nanos short_of{0};
  Nanos enough = std::ranges::max(stalls);
  while (enough - short_of > 250us) {
    const Nanos middle = (short_of + enough) / 2;
    (chance_of_stall(stalls, middle, frame) <= kChanceOfMissing ? enough : short_of) = middle;
  }
  return enough;
}

// The longest may have been a one-off fault. Few are seen, and their tail is long, so the next counts double.
Nanos margin_for_hold_ups(std::vector<Nanos> hold_ups) {
  if (hold_ups.size() < 2) return 0ns;
  std::ranges::nth_element(hold_ups, hold_ups.begin() + 1, std::greater{});
  return std::min(2 * hold_ups[1], timing::kMostForHoldUps);
}

Margin margin_for(Margin earlier, std::span<const Nanos> stalls, Nanos frame) {
  return {earlier.typical, std::max(earlier.safe, earlier.typical + margin_for_stalls(stalls, frame))};
}

}  // namespace fabric::registry
