#include "node/edge/cohorts.h"

#include <algorithm>
#include <set>

#include "node/edge/lip_sync.h"

namespace fabric::edge {
namespace {

bool follows(const Spare& spare) { return spare.leader != spare.stream; }

bool is_data(const Spare& spare) { return spare.stream->flow().format.essence == Essence::data; }

Cohort kept_by(const Spare& spare) {
  const Placement& placement = spare.stream->placement();
  return placement.has_left_cohort() ? Cohort{} : placement.cohort();
}

// Data comes last, since it is in step with anything within half a frame.
auto precedence(const Spare& spare) {
  return std::tuple(is_data(spare), kept_by(spare).family == 0, follows(spare),
                    spare.stream->flow().format.essence);
}

std::optional<bool> are_in_step(const Spare& one, const Spare& other) {
  if (one.stream == other.stream || !wait_alike(one.stream->flow(), other.stream->flow()))
    return std::nullopt;
  return LipSync::are_in_step(*one.stream, *other.stream);
}

// Streams are of one family if evidence relates them, though only through others. The first is its head.
void find_families(std::span<Spare> spares) {
  for (std::size_t index = 0; index < spares.size(); ++index) {
    Spare& spare = spares[index];
    spare.head = index;
    for (const Spare& other : spares.first(index)) {
      if (other.head == spare.head || !are_in_step(spare, other).has_value()) continue;
      const std::size_t kept = std::min(spare.head, other.head);
      const std::size_t gone = std::max(spare.head, other.head);
      for (Spare& each : spares.first(index + 1)) each.head = each.head == gone ? kept : each.head;
    }
  }
}

// Of that family, or of a new one.
Cohort unused(const std::set<Cohort>& used, std::uint8_t family) {
  for (Cohort next{family}; family != 0 && next.rank < 1 << Cohort::kRankBits; ++next.rank) {
    if (!used.contains(next)) return next;
  }
  for (Cohort next{1}; family == 0 && next.family < 1 << Cohort::kFamilyBits; ++next.family) {
    if (!next.is_overflow() && std::ranges::count(used, next.family, &Cohort::family) == 0) return next;
  }
  Cohort next{Cohort::kFirstOverflow};
  while (next != Cohort::last_resort() && used.contains(next)) next = Cohort::unpack(next.packed() + 1);
  return next;
}

// An earlier one that it is in step with. If only a third relates the two, both must be in step with that.
const Spare* find_match(std::span<const Spare> spares, std::size_t index) {
  const Spare& spare = spares[index];
  std::vector<const Spare*> unrelated;
  std::set<Cohort> apart;
  for (const Spare& other : spares.first(index)) {
    if (other.head != spare.head || other.cohort.family == 0) continue;
    const std::optional<bool> in_step = are_in_step(spare, other);
    if (in_step == true) return &other;
    if (in_step) apart.insert(other.cohort);
    if (!in_step && !is_data(other)) unrelated.push_back(&other);
  }
  std::erase_if(unrelated, [&](const Spare* other) { return apart.contains(other->cohort); });
  for (const Spare& third : spares.subspan(index)) {
    if (unrelated.empty() || is_data(third) || are_in_step(third, spare) != true) continue;
    for (const Spare* other : unrelated) {
      if (are_in_step(third, *other) == true) return other;
    }
  }
  return nullptr;
}

Cohort choose(std::span<const Spare> spares, std::size_t index, const std::set<Cohort>& used) {
  const Spare& spare = spares[index];
  const std::span sorted = spares.first(index);
  if (std::ranges::count(spares, spare.head, &Spare::head) == 1) return {};
  // Data may be in step with streams of several ranks, so it has none unless that keeps it from one.
  const auto is_apart = [&](const Spare& other) { return are_in_step(spare, other) == false; };
  if (is_data(spare) && std::ranges::none_of(spares, is_apart)) return {};
  if (const Spare* match = find_match(spares, index)) return match->cohort;
  std::uint8_t family = 0;
  for (const Spare& other : sorted) {
    if (family == 0 && other.head == spare.head && !other.cohort.is_overflow()) family = other.cohort.family;
  }
  const Cohort kept = kept_by(spare);
  const auto has_taken_it = [&](const Spare& other) {
    return family == 0 && !kept.is_overflow() ? other.cohort.family == kept.family : other.cohort == kept;
  };
  const bool fits = kept.is_overflow() ? kept != Cohort::last_resort()
                    : family == 0      ? kept.family != 0
                                       : kept.family == family;
  return fits && std::ranges::none_of(sorted, has_taken_it) ? kept : unused(used, family);
}

}  // namespace

void sort_into_cohorts(PlantTime now, std::vector<Spare> spares) {
  std::set<Cohort> used;  // frames with the old ones are still on their way
  for (const Spare& spare : spares) used.insert(spare.stream->placement().cohort());
  std::ranges::stable_sort(spares, {}, precedence);
  find_families(spares);
  for (std::size_t index = 0; index < spares.size(); ++index)
    used.insert(spares[index].cohort = choose(spares, index, used));

  // Those that are placed together are in step, even where a step has made their timestamps say otherwise.
  std::ranges::stable_sort(spares, {}, follows);
  for (auto spare = spares.begin(); spare != spares.end(); ++spare) {
    const auto mate = std::find_if(spares.begin(), spare, [&](const Spare& other) {
      return other.leader == spare->leader && other.cohort.is_out_of_step_with(spare->cohort);
    });
    // Another family's number would not keep it from its own.
    const Cohort theirs = mate->cohort;
    if (!spare->cohort.is_overflow() || theirs.is_overflow() || mate->head == spare->head)
      spare->cohort = theirs;
    for (Spare& other : std::span(spares.begin(), spare)) {
      if (other.leader == spare->leader && other.cohort.is_out_of_step_with(spare->cohort))
        other.cohort = spare->cohort;
    }
  }
  for (const Spare& spare : spares) spare.stream->set_cohort(now, spare.cohort);
}

}  // namespace fabric::edge
