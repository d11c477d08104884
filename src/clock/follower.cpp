#include "clock/follower.h"

#include <utility>

#include "base/io/sabotage.h"
#include "clock/expected_leans.h"
#include "clock/stamp.h"

namespace fabric::clock {
namespace {

// In nanoseconds of error: a parent is kept until another is clearly better, and a leaf is the last resort.
constexpr double kLoyalty = 200;
constexpr double kDetourCost = 4'000;  // well under one clock's share of what two may sum to

// Candidates for root wait their turn, so that as a rule only one steps forward.
constexpr Nanos kTurn = 100ms;
constexpr std::uint32_t kLastTurn = 12;

// A clock that knows of a sounder one gives it this long, which outlasts any turn.
constexpr Nanos kDeference = 3s;

constexpr Nanos kCheckWait = 500ms;
constexpr Nanos kMostGrowth = 3 * kLongestLink;

constexpr std::int32_t kUnbridgedGenerations = 10'000;
constexpr std::int64_t kMaxGeneration = 1 << 30;

Nanos turn(std::uint32_t place) { return kTurn * std::min(place, kLastTurn); }

// The best leader's time should be the plant's, even if its process starts a little late.
Nanos founding_wait(std::uint32_t place) { return kTurn + turn(place) + (place > 0 ? 600ms : 0ms); }

// Two intervals that do not meet cannot both be right, and nothing says which is. This much more covers both.
double doubt_from(const Estimate<BaseTime>& own, const Estimate<BaseTime>& other) {
  const double apart = to_double(abs(other.value - own.value));
  return apart > own.error + other.error ? apart + other.error - own.error : 0;
}

// Routers that are as central by their hops are as good, unless links of unstated length lie between them.
// Then the root decides whose sound is muted, so it goes back to where it began.
bool would_be_better_root(const Ranking& ranking, ProcessId self, const Timescale& timescale) {
  const std::optional<ProcessId> root = ranking.find(timescale.tenure.root);
  if (timescale.tenure.of_hosts()) return false;
  if (root && 2 * timescale.error_of_length > to_double(ClockStamp::budget()))
    return ranking.as_root(self) < ranking.as_root(*root);
  return ranking.reach(self) < ranking.reach_of_root(timescale.tenure.root);
}

}  // namespace

Follower::Follower(const Plant& plant, ProcessId self, const Assumptions& assumed, Io& io)
    : self_(self),
      router_(plant.processes[self].role == Role::router),
      assumed_(assumed),
      io_(io),
      ranking_(plant),
      election_(plant, self, ranking_, assumed),
      host_(plant.processes[self].clock.host, io) {}

void Follower::take_edition(const Plant& plant) {
  ranking_ = Ranking(plant);
  election_.take_edition(assumed_);
}

void Follower::update(LocalTime now, std::span<const Neighbour> neighbours, LocalTime confirmed,
                      Grade since) {
  if (abs(now - lurched_) > 2 * assumed_.reconciling()) lurch_ = 0;
  for (PortId port = 0; !has_time_ && port < neighbours.size(); ++port)
    disputes_.inherit(port, neighbours[port].returned_objection());
  // A removed link offers the time until it is closed, so a dispute can begin after the edition has come.
  for (PortId port = 0; port < neighbours.size(); ++port) {
    if (neighbours[port].closed()) disputes_.forget(port);
  }
  if (!trusted_) compare_grades(now, neighbours, since);
  if (is_root()) beat(now, confirmed);
  gather(now, neighbours);
  if (trusted_) consider_host(now, confirmed);
  const std::optional<Tenure> tenure = on_host_ ? timescale_.tenure : best_tenure(now);
  if (tenure) {
    follow(now, *tenure);
  } else if (trusted_) {
    follow(now, Tenure{timescale_.tenure});
  }
  if (trusted_) turn_flywheel(now);
  // A clock that may just have stepped must not define the time.
  if (!on_host_ && !astray_ && abs(now - confirmed) < assumed_.root_timeout() / 4) {
    consider_rooting(now, neighbours, tenure.has_value());
  } else if (has_time_ && !trusted_) {
    waiting_.reset();  // its wait is for a better time to reach it, which none can while it is cut off
  }
  if (!trusted_) return;

  const BaseTime base = timescale_.base.value_at(now);
  for (const Offer& offer : offers_) election_.hear(neighbours[offer.port].advert(now)->leader, base);
  Timescale steady = timescale_;
  steady.base = flywheel_.line();
  election_.update(now, steady, on_host_);
}

void Follower::turn_flywheel(LocalTime now) {
  Estimate<BaseTime> measured = timescale_.base.moved_to(now, assumed_.wander);
  measured.error = SABOTAGED("clock-follows-queues") ? 0 : measured.error + timescale_.doubt;
  // Noise can put the measured rate thousands of ppm out. As far as its error allows, it is taken to be one
  // that two oscillators can have.
  const double likely = std::clamp(measured.rate, -2 * assumed_.drift, 2 * assumed_.drift);
  if (measured.error > kSharp)
    measured.rate =
        std::clamp(likely, measured.rate - measured.rate_error, measured.rate + measured.rate_error);
  flywheel_.update(measured);
}

void Follower::distrust(LocalTime now) {
  if (std::exchange(on_host_, false)) host_.suspect(now);
  trusted_ = false;
  rooted_ = false;
  parent_.reset();
  checker_.reset();
  waiting_.reset();
  election_.forget_own_time();
}

bool Follower::stands_down(LocalTime now) const {
  return stood_down_ && abs(now - *stood_down_) < kLastTurn * kTurn + assumed_.root_timeout();
}

bool Follower::live(const Timescale& timescale, LocalTime now) const {
  return abs(timescale.silence(timescale.base.value_at(now))) < assumed_.root_timeout();
}

double Follower::base_error(const Timescale& timescale, LocalTime now) const {
  return timescale.base.error_at(now, assumed_.wander) + timescale.doubt;
}

// Doubt is left out: to flee from it would be to side with one of two parents that disagree.
double Follower::cost(const Timescale& timescale, LocalTime now) const {
  return timescale.base.error_at(now, assumed_.wander) + kDetourCost * timescale.detours;
}

void Follower::gather(LocalTime now, std::span<const Neighbour> neighbours) {
  offers_.clear();
  for (PortId port = 0; port < neighbours.size(); ++port) {
    const Advert* advert = neighbours[port].advert(now);
    if (advert == nullptr || !ranking_.is_known(advert->timescale.tenure.root)) continue;
    const bool direct =
        neighbours[port].is_router() || (advert->timescale.tenure.of_hosts() && advert->hops == 0);
    if (!direct && stands_down(now)) continue;
    Offer& offer = offers_.emplace_back(Offer{port, advert->timescale, direct, advert->hops});
    offer.timescale.base =
        through(neighbours[port].link().estimate(now), advert->timescale.base, assumed_.wander);
    offer.timescale.error_of_length += neighbours[port].link().error_of_length();
    offer.timescale.detours += offer.direct ? 0 : 1;
    offer.timescale.grown_ms =
        std::min<std::int64_t>(offer.timescale.grown_ms + neighbours[port].growth() / 1ms, kMostGrowth / 1ms);
    offer.cost = cost(offer.timescale, now) - (port == parent_ ? kLoyalty : 0);
  }
}

double Follower::error_by(LocalTime now, std::span<const Neighbour> neighbours, Plane plane) const {
  std::optional<double> least;
  for (const Offer& offer : offers_) {
    if (on_host_ || !neighbours[offer.port].carries(plane)) continue;
    least = std::min(least.value_or(kUnknown), offer.timescale.base.error_at(now, assumed_.wander));
  }
  return std::max(least.value_or(0), error_within(now, neighbours, plane));
}

// A router may have its narrow interval from the other plane, by way of a node. So the links of its own plane
// are summed too. Each leads to a better candidate for root, so no figure can come round again.
double Follower::error_within(LocalTime now, std::span<const Neighbour> neighbours, Plane plane) const {
  if (timescale_.tenure.of_hosts()) return 0;
  std::optional<double> least;
  for (const Neighbour& neighbour : neighbours) {
    if (!neighbour.is_router() || !neighbour.carries(plane) ||
        ranking_.as_root(neighbour.peer()) > ranking_.as_root(self_))
      continue;
    const Advert* advert = neighbour.advert(now);
    if (advert == nullptr) continue;
    // Enough exchanges narrow any link's interval, but one that could hide a step still confirms no sound.
    const LinkFilter& link = neighbour.link();
    const double error = std::max(link.estimate(now).error, link.sharp() ? 0 : link.blind_spot());
    least = std::min(least.value_or(kUnknown), error + advert->error_within[static_cast<int>(plane)]);
  }
  return least.value_or(0);
}

void Follower::compare_grades(LocalTime now, std::span<const Neighbour> neighbours, Grade since) {
  grade_ = has_time_ ? since : kBareOscillator;
  best_known_ = {grade_, 0};
  for (const Neighbour& neighbour : neighbours)
    best_known_ = std::min(best_known_, neighbour.best_known(now));
}

std::optional<Tenure> Follower::best_tenure(LocalTime now) const {
  const Timescale* best = fresh(now) ? &timescale_ : nullptr;
  for (const Offer& offer : offers_) {
    if (live(offer.timescale, now) && (best == nullptr || offer.timescale.precedes(*best, now)))
      best = &offer.timescale;
  }
  return best != nullptr ? std::optional(best->tenure) : std::nullopt;
}

// An echo of this clock's own interval is wider and no newer, so it never replaces it, and loops die out.
void Follower::follow(LocalTime now, const Tenure& tenure) {
  const bool member = trusted_ && timescale_.tenure.same(tenure);
  if (member && (rooted_ || on_host_)) return;
  std::erase_if(offers_, [&](const Offer& offer) { return !offer.timescale.tenure.same(tenure); });
  BaseTime newest = member ? timescale_.beat : BaseTime{};
  for (const Offer& offer : offers_) newest = std::max(newest, offer.timescale.beat);
  const BaseTime oldest = newest - 5 * kBeatPeriod / 2 - 2 * assumed_.longest_link;

  const Offer* best = nullptr;
  bool holding = member && timescale_.beat >= oldest;
  for (const Offer& offer : offers_) {
    if (offer.timescale.beat < oldest) continue;
    if (offer.port == parent_) holding = false;
    if (best == nullptr || offer.cost < best->cost) best = &offer;
  }
  if (best == nullptr || (holding && cost(timescale_, now) < best->cost)) {
    parent_.reset();
    checker_.reset();
    // What is held over may have stepped with a neighbour, and then only the others' offers can tell.
    for (const Offer& offer : offers_) {
      if (member && offer.direct)
        timescale_.doubt =
            std::max(timescale_.doubt,
                     doubt_from(timescale_.base.moved_to(now, assumed_.wander), offer.timescale.base));
    }
    return;
  }
  if (!member) joined_ = now;
  if (!trusted_) trusted_since_ = now;
  if (trusted_) check_continuity(now, best->timescale);
  // The new root's bridge is from the old tenure as it knew it, which may be one side of a dispute.
  if (!member) old_doubt_ = trusted_ ? std::max(timescale_.doubt, lurch_) : 0;
  timescale_ = best->timescale;
  timescale_.bridge = std::max(timescale_.bridge, old_doubt_);
  timescale_.last_bridge = std::max(timescale_.last_bridge, old_doubt_);
  has_time_ = trusted_ = true;
  rooted_ = false;
  parent_ = best->port;
  hops_ = best->hops + 1;
  cross_check(now, *best);
}

// If the root's time is not where this clock had proved it to be, a step has been taken for the truth. Other
// clocks still hold to the old time, with as good a proof, until they have heard too.
void Follower::check_continuity(LocalTime now, const Timescale& next) {
  const Tenure& tenure = timescale_.tenure;
  double bridge = kUnknown;
  if (tenure.same(next.tenure)) {
    bridge = 0;
  } else if (next.tenure.previous == tenure.id) {
    bridge = next.last_bridge;
  } else if (tenure.previous == next.tenure.id) {
    bridge = timescale_.last_bridge;
  } else if (tenure.previous == next.tenure.previous) {
    bridge = timescale_.last_bridge + next.last_bridge;
  }
  const double apart = to_double(abs(next.base.value_at(now) - timescale_.base.value_at(now)));
  if (apart <= base_error(timescale_, now) + base_error(next, now) + bridge + to_double(kUndetectableStep))
    return;
  lurch_ = std::max(lurch_, apart);
  lurched_ = now;
}

void Follower::cross_check(LocalTime now, const Offer& chosen) {
  const Estimate<BaseTime>& base = chosen.timescale.base;
  const Offer* second = nullptr;
  for (const Offer& offer : offers_) {
    const Estimate<BaseTime>& other = offer.timescale.base;
    if (&offer == &chosen) continue;
    const double doubt = doubt_from(base, other);
    if (offer.direct) {
      if (second == nullptr || offer.cost < second->cost) second = &offer;
      timescale_.doubt = std::max(timescale_.doubt, doubt);
    }
    // A leaf's time is second hand, so a dispute with one is not remembered.
    if (doubt > 0 && !(offer.direct && chosen.direct)) continue;
    // An echo of a leaf's own time has one more detour. Only a router must go by the hops.
    const bool independent =
        (!router_ || offer.hops <= chosen.hops + 1) && offer.timescale.detours <= chosen.timescale.detours;
    disputes_.compare(now, {chosen.port, offer.port, to_double(abs(other.value - base.value)),
                            base.error + other.error, doubt, independent});
  }
  timescale_.doubt = std::max(timescale_.doubt, disputes_.doubt_of(chosen.port));
  checker_ = second != nullptr ? std::optional(second->port) : std::nullopt;
}

void Follower::consider_rooting(LocalTime now, std::span<const Neighbour> neighbours, bool tenure_live) {
  // A root's time is exact by definition, so one that has only guessed it would carry the others off.
  const auto guesses = [&](double error) { return trusted_ && error > to_double(kGuess); };
  const Nanos by_rank = turn(ranking_.as_root(self_));
  if (tenure_live) {
    waiting_.reset();
    // Stamps bridge one change of tenure at a time, so each tenure but the first is left to spread.
    const Nanos settle = timescale_.tenure.began == timescale_.tenure.founded ? 0s : 2s;
    const bool guessing = guesses(flywheel_.line().error - timescale_.error_of_length);
    if (would_be_better_root(ranking_, self_, timescale_) && !guessing && now - joined_ >= settle + by_rank)
      begin_tenure(now, -1);
    return;
  }
  // The links' lengths count here: a root from across a long one would widen the bounds of every clock that
  // was beside the last.
  const Nanos own_turn = by_rank + (guesses(flywheel_.line().error) ? turn(kLastTurn) + kTurn : 0ms);
  // A neighbour that still has the time will make a better root, or soon offer one.
  const auto has_time = [now](const Neighbour& neighbour) { return neighbour.has_time(now); };
  if (!waiting_ || (!trusted_ && std::ranges::any_of(neighbours, has_time))) waiting_ = now;
  const Nanos wait = trusted_    ? own_turn
                     : has_time_ ? 1s + own_turn
                                 : founding_wait(ranking_.as_founder(self_));
  if (now - *waiting_ < wait) return;
  if (const auto host = host_.time(now)) return keep_host_time(*host, now);
  if (!trusted_ && best_known_.first < grade_ && now - *waiting_ < wait + kDeference) return;
  begin_tenure(now, trusted_ ? 1 + static_cast<std::int32_t>(ranking_.as_root(self_))
                             : kUnbridgedGenerations * (1 + grade_));
}

// The new tenure is the line that this clock held to be the old one, so nothing moves.
void Follower::begin_tenure(LocalTime now, std::int32_t generations) {
  previous_ = trusted_ ? std::optional(timescale_) : std::nullopt;
  Tenure& tenure = timescale_.tenure;
  if (!has_time_) {
    tenure.founded = BaseTime{now.time_since_epoch()};
    timescale_.base = {now, tenure.founded};
    timescale_.slew = {.from = tenure.founded};
    election_.on_founded(now);
    turn_flywheel(now);
  }
  const BaseTime shown = flywheel_.line().value_at(now);
  if (previous_) {
    previous_->doubt += to_double(abs(shown - previous_->base.value_at(now)));
    previous_->base.rate_error += std::abs(flywheel_.line().rate - previous_->base.rate);
  }
  timescale_.base = {now, shown, flywheel_.line().rate};
  constexpr std::uint32_t kTenures = kHostTenure;
  tenure.previous = tenure.id;
  tenure.id = static_cast<std::uint16_t>((tenure.id + 1 + io_.random() % (kTenures - 1)) % kTenures);
  tenure.root = ranking_.number_of(self_);
  tenure.began = timescale_.base.value;
  tenure.generation = static_cast<std::int32_t>(
      std::clamp(std::int64_t{tenure.generation} + generations, -kMaxGeneration, kMaxGeneration));
  has_time_ = trusted_ = rooted_ = true;
  parent_.reset();
  checker_.reset();
  hops_ = 0;
  joined_ = now;
  timescale_.doubt = timescale_.error_of_length = 0;
  timescale_.detours = timescale_.grown_ms = 0;
  timescale_.beat = {};
  beat(now, now);
}

// A beat is a time through which the root's oscillator is confirmed, so a root that steps falls silent.
void Follower::beat(LocalTime now, LocalTime confirmed) {
  const BaseTime vouched = timescale_.base.value_at(confirmed);
  if (vouched - timescale_.beat < kBeatPeriod * 3 / 4) return;
  timescale_.beat = vouched;
  // The root's line is exact by definition. Moving its anchor keeps the allowance for wander at nothing.
  timescale_.base = {now, timescale_.base.value_at(now), timescale_.base.rate};
  if (const auto slew = election_.next_slew(timescale_, timescale_.base.value)) timescale_.slew = *slew;

  const auto bridge_at = [&](LocalTime local) {
    if (!previous_) return kUnknown;
    return base_error(*previous_, local) +
           2 * missed_slews(timescale_.base.value_at(local) - previous_->beat);
  };
  timescale_.bridge = bridge_at(now);
  timescale_.last_bridge = bridge_at(now + assumed_.root_timeout());
}

// It grows ever faster, so it stays under the line between its two ends.
double Follower::bridge(LocalTime now) const {
  const double aged = to_double(abs(timescale_.base.value_at(now) - timescale_.beat));
  if (!fresh(now) || aged > to_double(assumed_.root_timeout())) return kUnknown;
  return std::lerp(timescale_.bridge, timescale_.last_bridge, aged / to_double(assumed_.root_timeout()));
}

Estimate<PlantTime> Follower::target(LocalTime now) const {
  const BaseTime base = timescale_.base.value_at(now);
  return {.at = now,
          .value = timescale_.slew.apply(base),
          .rate = timescale_.base.rate + timescale_.slew.rate_at(base),
          .error = base_error(timescale_, now) + missed_slews(base - timescale_.beat) + 2};
}

Estimate<PlantTime> Follower::aim(LocalTime now) const {
  const Estimate<PlantTime> middle = target(now);
  const BaseTime base = flywheel_.line().value_at(now);
  const PlantTime value = timescale_.slew.apply(base);
  return {.at = now,
          .value = value,
          .rate = flywheel_.line().rate + timescale_.slew.rate_at(base),
          .error = middle.error + to_double(abs(value - middle.value))};
}

// The time lies both in the interval and near the course that was held before it. Well past a guess it
// leans all the way, or media would be captured that much early, and frames that are on time would be late.
// To lean for the links' own lengths as well would cost every route of a far site twice its distance.
Follower::Guesswork Follower::guesswork(LocalTime now) const {
  const Estimate<BaseTime>& course = flywheel_.line();
  const double off_middle = to_double(course.value_at(now) - timescale_.base.value_at(now));
  const auto beyond_a_guess = [&](double to_edge) {
    return lean_for(to_nanos(std::min(to_edge, course.error) - timescale_.error_of_length) -
                    assumed_.loosest_host);
  };
  const double error = base_error(timescale_, now);
  return {.ahead = beyond_a_guess(error + off_middle), .behind = beyond_a_guess(error - off_middle)};
}

std::optional<bool> Follower::accords(LocalTime now, const Neighbour& neighbour) const {
  const Advert* advert = neighbour.advert(now);
  if (!trusted_ || advert == nullptr) return std::nullopt;
  const Estimate<BaseTime> theirs =
      through(neighbour.link().estimate(now), advert->timescale.base, assumed_.wander);
  const Nanos apart =
      advert->timescale.slew.apply(theirs.value) - timescale_.slew.apply(timescale_.base.value_at(now));
  const BaseTime oldest_beat = std::min(timescale_.beat, advert->timescale.beat);
  return to_double(abs(apart) - 2 * kUndetectableStep) <= theirs.error +
                                                              timescale_.base.error_at(now, assumed_.wander) +
                                                              missed_slews(theirs.value - oldest_beat);
}

// A neighbour that is being measured, and has not yet been compared, may show that the parent is wrong.
bool Follower::awaits_check(LocalTime now, std::span<const Neighbour> neighbours) const {
  if (!parent_ || checker_ || abs(now - trusted_since_) > kCheckWait) return false;
  return std::ranges::any_of(neighbours, [&](const Neighbour& neighbour) {
    return neighbour.is_router() && neighbour.link().measuring() && !neighbour.link().ready();
  });
}

Advert Follower::advert(LocalTime now, std::span<const Neighbour> neighbours) const {
  Advert advert{.has_time = trusted_, .hops = hops_, .leader = election_.leader()};
  if (!trusted_) {
    advert.grade = best_known_.first;
    advert.hops = static_cast<std::uint16_t>(best_known_.second);
    return advert;
  }
  for (const Plane plane : kPlanes)
    advert.error_within[static_cast<int>(plane)] = error_within(now, neighbours, plane);
  advert.timescale = timescale_;
  advert.timescale.base = timescale_.base.moved_to(now, assumed_.wander);
  return advert;
}

}  // namespace fabric::clock
