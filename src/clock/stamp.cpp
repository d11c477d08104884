#include "clock/stamp.h"

#include <utility>

#include "base/io/sabotage.h"
#include "base/time/rate.h"
#include "base/wire/trunk.h"
#include "clock/advert.h"
#include "plant/in_step.h"

namespace fabric {
namespace {

// A stream that is placed by arrival is out by milliseconds already, and nobody hears one more against a
// picture. One that plays on evidence has no such slack.
constexpr Nanos kArrivalBudget = 1ms;

// A bound's byte counts units up to 20 us, where each matters. Then it grows by eighths, to 11 ms.
constexpr unsigned kExactCodes = 200;
constexpr unsigned kNoBound = 1U << 24U;  // in units
constexpr auto kUnitsOfCode = [] {
  std::array<unsigned, ClockStamp::kNoBound + 1> units{};
  for (unsigned code = 0; code < units.size(); ++code)
    units[code] = code <= kExactCodes ? code : units[code - 1] * 9 / 8;
  units.back() = kNoBound;
  return units;
}();

// Rounds up.
unsigned code_of(unsigned units) {
  if (units <= kExactCodes) return units;
  return std::ranges::lower_bound(kUnitsOfCode, std::min(units, kNoBound)) - kUnitsOfCode.begin();
}

constexpr unsigned kTenureMask = (1U << clock::kTenureBits) - 1;

// What two bounds may sum to. Rounding down to whole units leaves room for the nanoseconds of the sample
// grid.
constexpr unsigned kBudget =
    (Nanos{kNanosPerSecond / kSampleRate} - clock::kUndetectableStep) / ClockStamp::kBoundUnit;

// Of an assumed stamp's previous tenure.
constexpr unsigned kHasCohort = 1U << (clock::kTenureBits - 1);
constexpr int kCohortShift = clock::kTenureBits - 1 - Cohort::kFamilyBits - Cohort::kRankBits;

// The first eight bytes of a stamp.
struct Claim {
  bool assumed;
  unsigned pass;
  unsigned run;
  unsigned tenure;
  unsigned previous_tenure;
  unsigned bound;
  unsigned bridge;
  Cohort cohort{};

  static Claim of(std::uint64_t bits) {
    const auto field = [bits](int shift, unsigned mask) {
      return static_cast<unsigned>(bits >> shift) & mask;
    };
    Claim claim{field(63, 1) != 0,          field(48, ClockStamp::kPassMask), field(44, 15),
                field(30, kTenureMask),     field(16, kTenureMask),           kUnitsOfCode[field(8, 255)],
                kUnitsOfCode[field(0, 255)]};
    if (claim.assumed && claim.previous_tenure >= kHasCohort)
      claim.cohort = Cohort::unpack(claim.previous_tenure >> kCohortShift);
    return claim;
  }

  unsigned previous_mask() const {
    return !assumed ? kTenureMask : (cohort.family == 0 ? kHasCohort : 1U << kCohortShift) - 1;
  }

  std::uint64_t bits() const {
    const auto field = [](unsigned value, int shift) { return std::uint64_t{value} << shift; };
    const unsigned spared = cohort.family == 0 ? 0 : kHasCohort | cohort.packed() << kCohortShift;
    return field(assumed, 63) | field(pass & ClockStamp::kPassMask, 48) | field(run & 15, 44) |
           field(tenure & kTenureMask, 30) | field(spared | (previous_tenure & previous_mask()), 16) |
           field(code_of(bound), 8) | code_of(bridge);
  }

  unsigned bound_from(unsigned some_tenure) const {
    if (some_tenure == tenure) return bound;
    return ((some_tenure ^ previous_tenure) & previous_mask()) == 0 ? bound + bridge : kNoBound;
  }

  // A claim that is true of both, counted from a tenure that both know.
  Claim with(const Claim& added) const {
    Claim both = *this;
    if (added.bound_from(tenure) >
        std::max(added.bound_from(previous_tenure), kUnitsOfCode[ClockStamp::kWidestNarrow]))
      both.tenure = previous_tenure;
    const auto worst_from = [&](unsigned some) { return std::max(bound_from(some), added.bound_from(some)); };
    both.bound = run == added.run ? worst_from(both.tenure) : kNoBound;
    both.bridge = std::max(worst_from(both.previous_tenure), both.bound) - both.bound;
    return both;
  }
};

unsigned least_sum(std::uint64_t a, std::uint64_t b) {
  const Claim first = Claim::of(a);
  const Claim second = Claim::of(b);
  const auto sum_from = [&](unsigned tenure) { return first.bound_from(tenure) + second.bound_from(tenure); };
  // An assumed claim does not have the whole of its previous tenure.
  const Claim& whole = first.assumed ? second : first;
  return std::min({sum_from(first.tenure), sum_from(second.tenure), sum_from(whole.previous_tenure)});
}

unsigned in_units(Nanos bound) {
  return static_cast<unsigned>(std::min<std::int64_t>(bound / ClockStamp::kBoundUnit + 1, kNoBound));
}

std::int64_t in_units(PlantTime time) { return epoch_ns(time) >> ClockStamp::kTimeShift; }

std::uint32_t wrapped(PlantTime time) { return in_units(time) & ((1U << ClockStamp::kTimeBits) - 1); }

// A time further ahead than any link offset is left from a fault of this node's own clock.
bool shortly_after(std::int64_t later, std::int64_t earlier) {
  return later > earlier && later - earlier < Nanos{60s}.count() >> ClockStamp::kTimeShift;
}

// A withheld confirmation is void and thin, with all the breaks that there can be, so no gate can undo that.
static_assert(wire::kWithheld << 16U == (ClockStamp::kMostBreaks << ClockStamp::kBreaksShift |
                                         (ClockStamp::void_ | ClockStamp::thin) << ClockStamp::kTimeBits));

constexpr unsigned kWithAnyBreaks = 0b0101'0101;  // the first plane's bits of a Standing

// The ledger's time may be this far behind.
constexpr Nanos kLedgerLag = 50ms;

}  // namespace

ClockStamp ClockStamp::of(const Fields& fields) {
  const Claim claim{false,
                    fields.pass,
                    fields.run,
                    fields.tenure,
                    fields.previous_tenure,
                    in_units(fields.bound),
                    in_units(fields.bridge)};
  ClockStamp stamp;
  boost::endian::store_big_u64(stamp.bytes.data(), claim.bits());
  boost::endian::store_big_u24(&stamp.bytes[8], wrapped(fields.confirmed));
  return stamp;
}

ClockStamp::Gate::Gate(unsigned flaws, std::optional<PlantTime> limit)
    : flaws_(flaws << kTimeBits), limit_(wrapped(limit.value_or(PlantTime{}))), limits_(limit.has_value()) {}

ClockStamp::Gate ClockStamp::Gate::broken(bool outward, bool objects) {
  Gate gate(objects ? objected : 0);
  gate.breaks_ = true;
  gate.outward_ = outward;
  return gate;
}

std::uint32_t ClockStamp::Gate::with_break(std::uint32_t confirmation) const {
  const unsigned breaks = confirmation >> kBreaksShift;
  const bool counts = breaks < kMostBreaks && (outward_ || breaks > 0);
  return counts ? confirmation + (1U << kBreaksShift) : confirmation | void_ << kTimeBits;
}

Nanos ClockStamp::budget(Nanos tolerance, bool by_arrival) {
  return std::max<Nanos>(
      {kBudget * kBoundUnit, tolerance - clock::kUndetectableStep, by_arrival ? kArrivalBudget : 0ns});
}

bool has_only_hosted_sources(const Plant& plant) {
  return std::ranges::all_of(plant.processes,
                             [](const Process& each) { return each.flows.empty() || each.clock.host; });
}

bool are_confirmable(const Plant& plant, ProcessId a, ProcessId b) {
  return a == b || !(plant.processes[a].remote || plant.processes[b].remote) ||
         has_only_hosted_sources(plant);
}

bool has_clocks_too_wide(const Plant& plant, std::span<const FlowId> route, Nanos tolerance,
                         const std::function<Nanos(ProcessId)>& bound_of) {
  for (std::size_t level = 0; level < route.size(); ++level) {
    const FlowId b = route[level];
    for (const FlowId a : route.first(level)) {
      if (!plant.has_flow(a) || !plant.has_flow(b) || plant.flows[a].node == plant.flows[b].node) continue;
      const Nanos budget = ClockStamp::budget(tolerance, accepts_arrival(plant, a, b));
      if (bound_of(plant.flows[a].node) + bound_of(plant.flows[b].node) > budget) return true;
    }
  }
  return false;
}

// Essences that name one clock are not judged by their bounds, so the worst such pair is judged here.
ClockStamp ClockStamp::widened(Nanos bound) const {
  ClockStamp stamp = *this;
  stamp.bytes[6] = std::min(bytes[6] + in_units(bound), kNoBound);
  return stamp.bytes[6] + in_units(bound) <= kBudget ? stamp : as_assumed();
}

ClockStamp ClockStamp::unbounded() const {
  ClockStamp stamp = *this;
  stamp.bytes[6] = kNoBound;
  return stamp;
}

ClockStamp ClockStamp::as_assumed(Cohort cohort) const {
  Claim assumed = Claim::of(claim());
  assumed.assumed = true;
  assumed.cohort = cohort;
  ClockStamp stamp = *this;
  boost::endian::store_big_u64(stamp.bytes.data(), assumed.bits());
  return stamp;
}

Cohort StampSpan::cohort() const { return Claim::of(claim_).cohort; }

// Where the tenure changes within the frame, each tenure's packets keep a claim of their own. One claim for
// both would count the bridge against packets that have no need of it.
void StampSpan::merge(std::uint64_t claim) {
  Claim held = Claim::of(claim_);
  const Claim added = Claim::of(claim);
  if (held.pass != added.pass) sources_ = Sources::several;
  if (added.tenure == held.tenure || added.run != held.run) {
    held = held.with(added);
  } else {
    other_tenure_ = other_tenure_ ? Claim::of(*other_tenure_).with(added).bits() : claim;
  }
  held.assumed = held.assumed || added.assumed;
  claim_ = held.bits();
}

ClockLedger::ClockLedger(const Plant& plant) { take_edition(plant); }

// Stamps come late and out of order. One with no bound may be from a clock that is far out.
void ClockLedger::note_news(ProcessId node, const ClockStamp& stamp, Plane plane) {
  if (node >= clocks_.size() || !stamp.bounded()) return;
  // It has passed some links unseen, so it cannot end their objection.
  if (wire::is_withheld(stamp.bytes) && !stamp.has(ClockStamp::objected)) return;
  Record& record = (stamp.narrow() ? clocks_ : wide_clocks_)[node];
  const auto by = static_cast<std::size_t>(plane);
  record.objected[by] = stamp.has(ClockStamp::objected) ? now_ : 0;
  if (stamp.has(ClockStamp::void_)) return;
  Confirmations& confirmations = record.runs[stamp.run() % record.runs.size()];
  if (confirmations.run != stamp.run()) confirmations = {stamp.run()};
  const std::int64_t through = stamp.confirmed(now_);
  if (!stamp.narrow() && !shortly_after(record.widest_through, through)) {
    record.widest_through = through;
    record.widest = kUnitsOfCode[stamp.bytes[6]];
  }
  if (stamp.breaks() > 0) {
    if (stamp.has(ClockStamp::thin)) return;
    const bool as_before = std::exchange(confirmations.breaks[by], stamp.breaks()) == stamp.breaks();
    if (!as_before || !shortly_after(confirmations.firm_before_breaks[by], through))
      confirmations.firm_before_breaks[by] = through;
    return;
  }
  if (!shortly_after(confirmations.any[by], through)) confirmations.any[by] = through;
  if (!stamp.has(ClockStamp::thin) && !shortly_after(confirmations.firm[by], through))
    confirmations.firm[by] = through;
}

Nanos ClockLedger::summed_bounds(const StampSpan& a, const StampSpan& b) {
  const auto with_b = [&](std::uint64_t claim) {
    return std::max(least_sum(claim, b.claim_), b.other_tenure_ ? least_sum(claim, *b.other_tenure_) : 0);
  };
  return std::max(with_b(a.claim_), a.other_tenure_ ? with_b(*a.other_tenure_) : 0) * ClockStamp::kBoundUnit;
}

// If a clock's bound has grown since the frame, what confirms the frame may be that much blinder to a step.
Nanos ClockLedger::most_apart(const StampSpan& a, const StampSpan& b, PlantTime start) const {
  if (a.shares_clock(b)) return 0ns;
  const auto growth = [&](const StampSpan& span) {
    if (span.clock() >= wide_clocks_.size()) return 0U;
    const Record& record = wide_clocks_[span.clock()];
    const unsigned own = Claim::of(span.claim_).bound;
    return shortly_after(record.widest_through, in_units(start)) ? std::max(record.widest, own) - own : 0;
  };
  return summed_bounds(a, b) + (growth(a) + growth(b)) * ClockStamp::kBoundUnit + clock::kUndetectableStep;
}

Agreement ClockLedger::judge_two_clocks(const StampSpan& a, const StampSpan& b, PlantTime start,
                                        PlantTime end, bool suspect, Nanos tolerance, bool by_arrival) const {
  using enum StampSpan::Sources;
  if (a.sources_ == none || b.sources_ == none) return Agreement::unconfirmed;
  const Claim first = Claim::of(a.claim_);
  const Claim second = Claim::of(b.claim_);
  if (SABOTAGED("clock-ignores-bounds") || SABOTAGED("clock-handover-jumps")) return Agreement::proven;

  const bool assumed = first.assumed || second.assumed;
  const Agreement agreed = assumed ? Agreement::assumed : Agreement::proven;
  const Nanos bounds = summed_bounds(a, b);
  const Nanos budget = ClockStamp::budget(tolerance, assumed && by_arrival);
  if (a.sources_ == several || b.sources_ == several || bounds > budget) return Agreement::too_wide;
  // The sound's clock may have stepped with the router that they share, after the picture was taken.
  const auto needed = [&](const StampSpan& span) { return suspect ? end : std::min(end, span.captured_by_); };
  const auto confirm = [&](const Standing& of_a, const Standing& of_b) {
    const bool unopposed = of_a.any != 0 && of_b.any != 0 && !of_a.objected && !of_b.objected && !suspect;
    return (of_a.firm & of_b.firm) != 0 || unopposed;
  };
  if (bounds <= ClockStamp::budget() &&
      confirm(standing(clocks_, a, start, needed(a)), standing(clocks_, b, start, needed(b))))
    return agreed;
  if (budget == ClockStamp::budget() ||
      !confirm(loose_standing(a, start, needed(a)), loose_standing(b, start, needed(b))))
    return Agreement::unconfirmed;
  return most_apart(a, b, start) <= budget + clock::kUndetectableStep ? agreed : Agreement::too_wide;
}

bool ClockLedger::has_confirmation(const StampSpan& span, PlantTime start, PlantTime end, Nanos beyond,
                                   Plane plane) const {
  const Standing found = loose_standing(span, start, std::min(end, span.captured_by_) + beyond);
  return ((found.any | found.firm) >> static_cast<int>(plane) & kWithAnyBreaks) != 0;
}

bool ClockLedger::confirms_alike(const StampSpan& a, const StampSpan& b, PlantTime start, PlantTime end,
                                 Plane plane) const {
  const Standing of_a = loose_standing(a, start, std::min(end, a.captured_by_));
  const Standing of_b = loose_standing(b, start, std::min(end, b.captured_by_));
  return (((of_a.any & of_b.any) | (of_a.firm & of_b.firm)) >> static_cast<int>(plane) & kWithAnyBreaks) != 0;
}

bool ClockLedger::is_doubly_confirmed(const StampSpan& span, PlantTime start, PlantTime end) const {
  return loose_standing(span, start, std::min(end, span.captured_by_)).any == 0b11 &&
         clocks_[span.clock()].objected == ByPlane{};
}

ClockLedger::Standing ClockLedger::loose_standing(const StampSpan& span, PlantTime start,
                                                  PlantTime end) const {
  const Standing narrow = standing(clocks_, span, start, end);
  const Standing wide = standing(wide_clocks_, span, start, end);
  return {narrow.any | wide.any, narrow.firm | wide.firm, narrow.objected || wide.objected};
}

ClockLedger::Standing ClockLedger::standing(std::span<const Record> records, const StampSpan& span,
                                            PlantTime start, PlantTime end) {
  if (span.clock() >= records.size()) return {};
  const Record& record = records[span.clock()];
  const unsigned run = ClockStamp::run_of(span.claim_);
  const Confirmations& confirmations = record.runs[run % record.runs.size()];
  if (confirmations.run != run) return {};
  // Both times were rounded down, so only a later unit is sure to be later.
  const std::int64_t captured = in_units(end);
  Standing standing;
  for (std::size_t by = 0; by < confirmations.any.size(); ++by) {
    const bool any = shortly_after(confirmations.any[by], captured);
    standing.any |= unsigned{any} << by;
    standing.firm |= unsigned{shortly_after(confirmations.firm[by], captured)} << by;
    standing.firm |= unsigned{shortly_after(confirmations.firm_before_breaks[by], captured)}
                     << (2 * confirmations.breaks[by] + by);
    standing.objected |= !any && shortly_after(record.objected[by], in_units(start - kLedgerLag));
  }
  return standing;
}

}  // namespace fabric
