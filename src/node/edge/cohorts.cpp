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
  return placement.has_left_cohort() || placement.cohort().is_unsorted() ? Cohort{} : placement.cohort();
}

bool has_rank(Cohort cohort) { return cohort.is_overflow() || cohort.rank != Cohort::kAnyRank; }

// Data comes last, since it is in step with anything within half a frame.
auto precedence(const Spare& spare) {
  return std::tuple(is_data(spare), kept_by(spare).family == 0, follows(spare),
                    spare.stream->flow().format.essence);
}

std::optional<LipSync::Gap> gap_between(const Spare& one, const Spare& other) {
  if (one.stream == other.stream || !wait_alike(one.stream->flow(), other.stream->flow()))
    return std::nullopt;
  const auto gap = LipSync::gap(*one.stream, *other.stream, one.stepped - other.stepped);
  // What placed two together holds while they run on, though a step has since hidden it.
  return !gap && one.leader == other.leader && one.shown && other.shown ? LipSync::Gap{} : gap;
}

// For two of one family, though only others relate them.
LipSync::Gap gap_in_family(const Spare& one, const Spare& other) {
  return gap_between(one, other).value_or(LipSync::Gap{one.later - other.later});
}

bool is_in_step(const Spare& spare, const LipSync::Gap& gap) {
  return abs(gap.later) <= (is_data(spare) ? frame_period(spare.stream->flow().format.rate) / 2 : kOneSample);
}

// A step that was taken off has moved no content. But a stream that has since been placed by the new
// timestamps must be judged by them.
void discount_steps(std::span<Spare> spares) {
  for (Spare& spare : spares) {
    if (spare.stream->bridged() == 0ns) continue;
    const auto refutes = [&](const Spare& other) {
      return LipSync::refutes_steps(*spare.stream, *other.stream);
    };
    const auto believes = [&](const Spare& other) {
      if (other.leader != spare.leader || other.stream->bridged() != 0ns || is_data(other)) return false;
      const auto gap = gap_between(spare, other);
      return gap && gap->exact && is_in_step(spare, *gap);
    };
    if (std::ranges::any_of(spares, refutes) && std::ranges::none_of(spares, believes))
      spare.stepped = spare.stream->bridged();
  }
}

// Streams are of one family if evidence relates them, though only through others. The first is its head.
void find_families(std::span<Spare> spares) {
  for (std::size_t index = 0; index < spares.size(); ++index) {
    Spare& spare = spares[index];
    spare.head = index;
    for (const Spare& other : spares.first(index)) {
      const auto gap = other.head == spare.head ? std::nullopt : gap_between(spare, other);
      if (!gap) continue;
      const auto [kept, gone] = std::minmax({spare.head, other.head});
      const Nanos shift = (other.later + gap->later - spare.later) * (spare.head == gone ? 1 : -1);
      for (Spare& each : spares.first(index + 1)) {
        if (each.head != gone) continue;
        each.head = kept;
        each.later += shift;
      }
    }
  }
}

// Arrival places two streams together, though a third may be related to both and show how far apart they are.
void find_mixed(std::span<Spare> spares) {
  std::set<const ForeignStream*> leaders;
  for (const Spare& spare : spares) {
    if (!follows(spare) || is_data(spare)) continue;
    const auto leader = std::ranges::find(spares, spare.leader, &Spare::stream);
    if (leader != spares.end() && leader->head == spare.head && !gap_between(spare, *leader) &&
        !is_in_step(spare, gap_in_family(spare, *leader)))
      leaders.insert(spare.leader);
  }
  for (Spare& spare : spares) spare.mixed = leaders.contains(spare.leader);
}

// Of that family, or of a new one.
Cohort unused(const std::set<Cohort>& used, std::uint8_t family) {
  for (Cohort next{family, Cohort::kAnyRank + 1}; family != 0 && next.rank < 1 << Cohort::kRankBits;
       ++next.rank) {
    if (!used.contains(next)) return next;
  }
  for (Cohort next{1, Cohort::kAnyRank + 1}; family == 0 && next.family < 1 << Cohort::kFamilyBits;
       ++next.family) {
    if (!next.is_overflow() && !next.is_unsorted() &&
        std::ranges::count(used, next.family, &Cohort::family) == 0)
      return next;
  }
  Cohort next{Cohort::kFirstOverflow};
  while (next != Cohort::last_resort() && used.contains(next)) next = Cohort::unpack(next.packed() + 1);
  return next;
}

// An earlier one that it is in step with. A near match must suit all its cohort, or errors would add up.
const Spare* find_match(const Spare& spare, std::span<const Spare> sorted) {
  std::vector<const Spare*> near;
  std::vector<const Spare*> indirect;
  std::set<Cohort> apart;
  for (const Spare& other : sorted) {
    if (other.head != spare.head || !has_rank(other.cohort) || other.cohort == Cohort::last_resort())
      continue;
    if ((spare.mixed || other.mixed) && other.leader != spare.leader) continue;
    const std::optional<LipSync::Gap> gap = gap_between(spare, other);
    if (!gap) {
      if (!is_data(other) && is_in_step(spare, {spare.later - other.later})) indirect.push_back(&other);
    } else if (is_in_step(spare, *gap)) {
      if (gap->exact) return &other;
      near.push_back(&other);
    } else {
      apart.insert(other.cohort);
    }
  }
  near.insert(near.end(), indirect.begin(), indirect.end());
  std::erase_if(near, [&](const Spare* other) { return apart.contains(other->cohort); });
  return near.empty() ? nullptr : near.front();
}

// Whether no other could share its cohort. Data has many to choose from.
bool is_alone(const Spare& spare, std::span<const Spare> spares) {
  return std::ranges::none_of(spares, [&](const Spare& other) {
    if (&other == &spare) return false;
    return other.leader == spare.leader ||
           (other.head == spare.head && !is_data(other) && is_in_step(spare, gap_in_family(spare, other)));
  });
}

Cohort choose(std::span<const Spare> spares, std::size_t index, const std::set<Cohort>& used) {
  const Spare& spare = spares[index];
  const std::span sorted = spares.first(index);
  if (std::ranges::count(spares, spare.head, &Spare::head) == 1) {
    // With no cohort, a locked stream would pass for one that plays at its own time.
    const Flow& flow = spare.stream->flow();
    return flow.locked_within ? Cohort::in_own_source(static_cast<std::size_t>(flow.format.essence))
                              : Cohort{};
  }
  std::uint8_t family = 0;
  for (const Spare& other : sorted) {
    if (family == 0 && other.head == spare.head && !other.cohort.is_overflow()) family = other.cohort.family;
  }
  // Data may be in step with streams of several ranks, so it has none unless that keeps it from one.
  const auto is_apart = [&](const Spare& other) {
    return other.head == spare.head && !is_in_step(spare, gap_in_family(spare, other));
  };
  if (is_data(spare) && family != 0 && std::ranges::none_of(spares, is_apart))
    return {family, Cohort::kAnyRank};
  if (const Spare* match = find_match(spare, sorted)) return match->cohort;
  const Cohort kept = kept_by(spare);
  const auto has_taken_it = [&](const Spare& other) {
    return family == 0 && !kept.is_overflow() ? other.cohort.family == kept.family : other.cohort == kept;
  };
  const bool fits = kept.is_overflow() ? kept != Cohort::last_resort()
                    : family == 0      ? kept.family != 0
                                       : kept.family == family;
  const Cohort own =
      fits && has_rank(kept) && std::ranges::none_of(sorted, has_taken_it) ? kept : unused(used, family);
  // Numbers that may run out are left to those that have to be told from each other.
  const bool is_scarce = own.is_overflow() && spares.size() > Cohort::kOverflows;
  return is_scarce && is_alone(spare, spares) ? Cohort::last_resort() : own;
}

}  // namespace

void sort_into_cohorts(PlantTime now, std::vector<Spare> spares) {
  std::set<Cohort> used;  // frames with the old ones are still on their way
  for (const Spare& spare : spares) used.insert(spare.stream->placement().cohort());
  std::ranges::stable_sort(spares, {}, precedence);
  discount_steps(spares);
  find_families(spares);
  find_mixed(spares);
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
