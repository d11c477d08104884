#include "node/edge/cohorts.h"

#include <algorithm>
#include <set>

#include "node/edge/lip_sync.h"

namespace fabric::edge {
namespace {

bool follows(const Spare& spare) { return spare.leader != spare.stream; }

Cohort kept_by(const Spare& spare) {
  const Placement& placement = spare.stream->placement();
  return placement.has_left_cohort() ? Cohort{} : placement.cohort();
}

// Data comes last, since it is in step with anything within half a frame.
auto precedence(const Spare& spare) {
  const Essence essence = spare.stream->flow().format.essence;
  return std::tuple(essence == Essence::data, kept_by(spare).family == 0, follows(spare), essence);
}

std::optional<bool> are_in_step(const Spare& one, const Spare& other) {
  if (one.stream == other.stream || !wait_alike(one.stream->flow(), other.stream->flow()))
    return std::nullopt;
  return LipSync::are_in_step(*one.stream, *other.stream);
}

// Of that family, or of a new one. None if all are used.
Cohort unused(const std::set<Cohort>& used, std::uint8_t family) {
  for (Cohort next{family}; family != 0 && next.rank < 1 << Cohort::kRankBits; ++next.rank) {
    if (!used.contains(next)) return next;
  }
  for (Cohort next{1}; family == 0 && next.family < 1 << Cohort::kFamilyBits; ++next.family) {
    if (std::ranges::count(used, next.family, &Cohort::family) == 0) return next;
  }
  return {};
}

Cohort choose(std::span<const Spare> spares, std::size_t index, const std::set<Cohort>& used) {
  const Spare& spare = spares[index];
  const std::span sorted = spares.first(index);
  // Data may be in step with streams of several ranks, so it has none unless that keeps it from one.
  const auto is_apart = [&](const Spare& other) { return are_in_step(spare, other) == false; };
  if (spare.stream->flow().format.essence == Essence::data && std::ranges::none_of(spares, is_apart))
    return {};
  std::uint8_t family = 0;
  for (const Spare& other : sorted) {
    const std::optional<bool> in_step = are_in_step(spare, other);
    if (in_step == true) return other.cohort;
    if (in_step && family == 0) family = other.cohort.family;
  }
  const auto is_related = [&](const Spare& other) { return are_in_step(spare, other).has_value(); };
  if (family == 0 && std::ranges::none_of(spares.subspan(index), is_related)) return {};
  const Cohort kept = kept_by(spare);
  const auto has_taken_it = [&](const Spare& other) {
    return family == 0 ? other.cohort.family == kept.family : other.cohort == kept;
  };
  const bool fits = family == 0 ? kept.family != 0 : kept.family == family;
  return fits && std::ranges::none_of(sorted, has_taken_it) ? kept : unused(used, family);
}

}  // namespace

void sort_into_cohorts(PlantTime now, std::vector<Spare> spares) {
  std::set<Cohort> used;  // frames with the old ones are still on their way
  for (const Spare& spare : spares) used.insert(spare.stream->placement().cohort());
  std::ranges::stable_sort(spares, {}, precedence);
  for (std::size_t index = 0; index < spares.size(); ++index)
    used.insert(spares[index].cohort = choose(spares, index, used));

  // Those that are placed together are in step, even where a step has made their timestamps say otherwise.
  std::ranges::stable_sort(spares, {}, follows);
  for (auto spare = spares.begin(); spare != spares.end(); ++spare) {
    const auto mate = std::find_if(spares.begin(), spare, [&](const Spare& other) {
      return other.leader == spare->leader && other.cohort.is_out_of_step_with(spare->cohort);
    });
    spare->cohort = mate->cohort;
    spare->stream->set_cohort(now, spare->cohort);
  }
}

}  // namespace fabric::edge
