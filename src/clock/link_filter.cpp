#include "clock/link_filter.h"

#include <limits>
#include <span>
#include <utility>
#include <vector>

#include "base/io/sabotage.h"
#include "plant/timing.h"

namespace fabric::clock {
namespace {

constexpr std::size_t kBlockSize = 8;
constexpr double kBlockSpan = 50e6;
constexpr std::size_t kNoiseBlocks = 16;

// A best sample gives way at least this fast, so that a step too small to detect is soon measured.
constexpr double kLeastDecay = 1e-6;

// Beyond this round trip, other exchanges come between the two directions of one.
constexpr double kLongRoundTrip = 4e6;

// Warm-ups that are thrown away in a row, before what they show is taken for the nature of the path.
constexpr int kMostStrays = 4;
constexpr std::size_t kFewestToJudge = 3;  // blocks

// Exchanges that have one message on each side of a step: an outward one is used up to three times.
constexpr std::size_t kMostSpoiled = 3;

// A link that has been silent for this long may have been recabled, and a clock may have stepped meanwhile.
constexpr Nanos kDown = 2s;

constexpr int kJumpCount = 8;
constexpr Nanos kJumpSpan = 100ms;
constexpr double kSlightlyLate = 2;  // in tolerances

// A round trip this much longer than the plant file says is a queue, even if no shorter one was ever seen.
constexpr Nanos kPlainQueue = 4ms;

// Likewise, where the file gives the whole delay. This much is left for the way between two kernel stamps.
constexpr Nanos kStampTransit = 10us;

// The shortest round trip that no step can have made, and the median.
std::pair<double, double> low_and_usual(std::vector<double> trips) {
  std::ranges::sort(trips);
  return {trips[kMostSpoiled], trips[trips.size() / 2]};
}

bool on_one_host(const Plant& plant, const Link& link) {
  const Process& a = plant.processes[link.a];
  const Process& b = plant.processes[link.b];
  return a.host == b.host && a.address == b.address;
}

// What the file states as `latency`, each way.
std::array<Nanos, 2> latencies(const Link& link) {
  return {link.a_to_b.steady - link.injected.a_to_b.delay, link.b_to_a.steady - link.injected.b_to_a.delay};
}

bool is_real(const Plant& plant, const Link& link) {
  return !on_one_host(plant, link) || std::ranges::max(latencies(link)) > 0ns;
}

Nanos longest_round_trip(const Plant& plant, const Link& link) {
  const bool stated = on_one_host(plant, link) || std::ranges::min(latencies(link)) > 0ns;
  if (!stated) return worst_delay(link.a_to_b) + worst_delay(link.b_to_a) + kPlainQueue;
  return link.a_to_b.steady + link.b_to_a.steady + kStampTransit;
}

}  // namespace

// A round trip is measured on an oscillator that drifts, by 12 us over a link of 300 ms.
LinkFilter::LinkFilter(const Plant& plant, const Link& link, const Assumptions& assumed)
    : asymmetry_(to_double(link.max_asymmetry)),
      trusts_asymmetry_(link.asymmetry_stated || !is_real(plant, link)),
      injected_round_trip_(2 * to_double(std::min(link.injected.a_to_b.delay, link.injected.b_to_a.delay)) *
                           (1 - assumed.drift)),
      longest_round_trip_(to_double(longest_round_trip(plant, link)) * (1 + 2 * assumed.drift)),
      shortest_(std::min(link.a_to_b.steady, link.b_to_a.steady) > 0ns ? longest_round_trip_ : kUnknown),
      wander_(assumed.wander),
      symmetry_(injected_round_trip_, wander_) {
  restart();
}

void LinkFilter::restart() {
  symmetry_.on_change();
  pairs_seen_ = 0;
  inward_.clear();
  warm_trips_.clear();
  blocks_seen_ = 0;
  block_size_ = 0;
  disagreement_ = 0;
  slipping_ = false;
  rate_ = 0;
  rate_error_ = kAnyRate;
  rate_at_ = 0;
}

LinkFilter::Verdict LinkFilter::add(const Crossing& in, const Crossing& out) {
  const bool first = !measuring();
  if (first) origin_ = in;
  const Pair pair{inward(in), outward(out)};
  const LocalTime when = std::min(in.here, out.here);
  if (abs(when - std::exchange(checked_, when)) > kDown && first) symmetry_.on_long_silence();
  symmetry_.on_exchange(in, out);

  // A step delays one direction and advances the other. Noise can hide the advance, but never the delay.
  if (ready() && !SABOTAGED("clock-follows-steps")) {
    const double late_in = excess_in(in);
    const double late_out = excess_out(out);
    if (std::abs(late_in) > tolerance_ || std::abs(late_out) > tolerance_)
      return is_noise(in.here, late_in, late_out) ? Verdict::discarded : disagree(in, out, late_in, late_out);
    disagreement_ = std::max(disagreement_ - 1, 0);
  }

  confirmed_ = first ? when : std::max(confirmed_, when);
  agreed_at_ = in.here;
  last_excess_in_ = 0;
  recovered_ = std::exchange(slipping_, false);
  if (first) {
    // A long link's estimate is a round trip old, so its rate must be known that much better.
    long_ = round_trip(pair) > kLongRoundTrip;
    const double extra = long_ ? std::min(round_trip(pair) / kBlockSpan, kBlocks / 2.0) : 0;
    warm_blocks_ = kWarmBlocks + static_cast<std::size_t>(extra);
  }
  const std::optional<Pair> usable = long_ ? contemporary(pair) : pair;
  return usable ? measure(in.here, *usable) : Verdict::agreed;
}

// Confirmation of an outward message takes a round trip. Set against the latest inward one, its round trip
// would depend on the rate, which depends on the round trip. So it is set against the one that came in as it
// left.
std::optional<LinkFilter::Pair> LinkFilter::contemporary(const Pair& pair) {
  constexpr std::size_t kMostWaiting = 2048;
  inward_.push_back(pair.in);
  while (inward_.size() > kMostWaiting || (inward_.size() > 1 && inward_[1].at <= pair.out.at))
    inward_.pop_front();
  if (inward_.front().at > pair.out.at) return std::nullopt;
  return Pair{inward_.front(), pair.out};
}

LinkFilter::Verdict LinkFilter::measure(LocalTime now, const Pair& pair) {
  if (pairs_seen_ == 0) best_ = pair;
  round_trips_[pairs_seen_++ % round_trips_.size()] = round_trip(pair);
  if (!ready()) warm_trips_.push_back(round_trip(pair));
  keep_better(best_, pair, std::max(rate_error_, kLeastDecay));
  if (!ready() && (spans_a_step() || began_in_a_queue())) {
    restart();
    return Verdict::discarded;
  }
  if (block_size_++ == 0) {
    block_ = pair;
    block_began_ = pair.in.at;
  }
  keep_better(block_, pair, 0);
  if (block_size_ < kBlockSize || pair.in.at - block_began_ < kBlockSpan) return Verdict::agreed;
  close_block(now);
  return ready() && is_blunted_by_its_past() ? Verdict::rerouted : Verdict::agreed;
}

// A change that came while the link was noisy or warming up has disagreed with nothing. It leaves the floor
// far under every round trip, or the first blocks far over them, and that passes for noise until they have
// gone.
bool LinkFilter::is_blunted_by_its_past() const {
  if (sharp() || SABOTAGED("clock-follows-steps")) return false;
  const auto [low, usual] = low_and_usual({round_trips_.begin(), round_trips_.end()});
  const bool warmed_lately = blocks_seen_ < warm_blocks_ + kWarmBlocks;
  const double above = std::max(low - floor_, warmed_lately ? round_trip(blocks_[0]) - usual : 0);
  return above > 2 * to_double(kAgreement) && usual - low < std::max(kDelayDeadband, above / 32);
}

// Noise scatters the latest round trips above the floor. A creep lifts them all, and beside a change of rate
// it can be all in one way and still keep to the line.
bool LinkFilter::is_creeping() const {
  constexpr double kSudden = 40e3;  // any more is a change that came while the link was warming up
  const double least = std::ranges::min(round_trips_);
  return least - floor_ < kSudden &&
         least - floor_ > std::max(to_double(kAgreement), 3 * (usual_round_trip() - least));
}

// On a busy host most of one end's messages can be a little late for a while. Those that still agree show
// that the path is as it was, and to measure afresh would leave the link without confirmation for half a
// second.
bool LinkFilter::is_noise(LocalTime now, double excess_in, double excess_out) const {
  const auto [least, most] = std::minmax(excess_in, excess_out);
  return std::abs(least) < tolerance_ / 2 && most < kSlightlyLate * tolerance_ && !slipping_ &&
         abs(now - agreed_at_) < kJumpSpan;
}

LinkFilter::Verdict LinkFilter::disagree(const Crossing& in, const Crossing& out, double excess_in,
                                         double excess_out) {
  if (disagreement_++ == 0) {
    disagreeing_since_ = in.here;
    settled_ = opposed_ = skewed_ = 0;
    first_levels_ = {};
  }
  first_levels_[0].add(in.here, excess_in, tolerance_);
  first_levels_[1].add(out.here, excess_out, tolerance_);
  // Exchanges straddle the change for a round trip, or for as long as a step back makes readings repeat.
  const bool straddles = out.here < disagreeing_since_ && in.here >= disagreeing_since_;
  const bool alike = std::abs(excess_in - excess_out) < tolerance_;
  // A step that has come back says nothing of the path that is left.
  const bool level = alike && std::abs(excess_in - last_excess_in_) < tolerance_;
  if (level && settled_ > 0 &&
      std::min(least_excess_.in.transit, least_excess_.out.transit) < excess_in - 2 * tolerance_)
    settled_ = opposed_ = 0;
  if (!straddles && disagreement_ > kJumpCount / 2) {
    double& least_in = least_excess_.in.transit;
    double& least_out = least_excess_.out.transit;
    const auto [under, over] = std::minmax({excess_in - least_in, excess_out - least_out});
    const double near = to_double(kAgreement);
    near_least_ = settled_ == 0 || under < -near ? 1 : near_least_ + (over < near ? 1 : 0);
    least_in = settled_ == 0 ? excess_in : std::min(least_in, excess_in);
    least_out = settled_ == 0 ? excess_out : std::min(least_out, excess_out);
    if (settled_++ == 0) settled_since_ = in.here;
  }
  last_excess_in_ = excess_in;
  // On a path that has just grown, a step makes neither way early.
  const double skew = (excess_in - excess_out) / 2;
  const bool steady = std::abs(skew - std::exchange(last_skew_, skew)) < tolerance_ / 2;
  const bool both_late = std::min(excess_in, excess_out) > 2 * tolerance_;
  skewed_ = both_late && steady && std::abs(skew) > blind_spot() ? skewed_ + 1 : 0;
  const bool early = skewed_ > 1 || (!alike && std::min(excess_in, excess_out) < -blind_spot());
  if (early) {
    opposed_ += 4 * std::abs(excess_in + excess_out) < std::abs(excess_in - excess_out) ? 1 : 0;
    // Readings from while the oscillator was behind are too early.
    slipped_at_ = std::max(std::exchange(slipping_, true) ? slipped_at_ : agreed_at_, in.here);
    slip_ = to_nanos(both_late ? std::abs(skew) : -std::min(excess_in, excess_out));
  }
  // What a queue held comes at once, with corrections that date it earlier and earlier. That is no span, and
  // other links would have had no time to clear this clock.
  const bool lasts = disagreement_ >= kJumpCount && in.here - disagreeing_since_ >= kJumpSpan;
  // On a long link that time is over before any has settled, and in jitter the least of a few is far out.
  const bool has_least =
      !long_ || near_least_ >= kJumpCount / 2 || abs(in.here - settled_since_) >= kJumpSpan;
  const bool measured = settled_ >= kJumpCount / 2 && has_least;
  if (lasts && measured) return conclude();
  if (early) return Verdict::slipped;
  return alike && excess_in < -tolerance_ ? Verdict::shifted : Verdict::discarded;
}

void LinkFilter::FirstLevel::add(LocalTime at, double excess, double tolerance) {
  if (std::exchange(latest_at, at) == at) return;
  const bool steady = std::abs(excess - std::exchange(latest, excess)) < tolerance;
  if (!level && steady && std::abs(excess) > 2 * tolerance) level = excess;
}

// Each way first moved by that much, so whatever parted them afterwards kept the round trip, as a step does.
bool LinkFilter::first_shifted_by(double each_way) const {
  return std::ranges::all_of(first_levels_, [&](const FirstLevel& way) {
    return way.level && std::abs(*way.level - each_way) < to_double(kAgreement);
  });
}

LinkFilter::Verdict LinkFilter::conclude() {
  const double by_in = least_excess_.in.transit;
  const double by_out = least_excess_.out.transit;
  const auto [least, most] = std::minmax(by_in, by_out);
  const bool stepped = opposed_ >= kJumpCount / 2 || (least < -tolerance_ / 2 && most > tolerance_ / 2);
  if (!stepped) grown_evenly_ = std::max(grown_evenly_ + 2 * least, 0.0);
  // The line that the two were measured against has aged since it last agreed.
  const double aged = 2 * rate_error_ * std::abs(to_double(disagreeing_since_ - confirmed_));
  if (stepped || !first_trip().now || most - least >= kDelayDeadband + std::min(aged, kDelayDeadband)) {
    // Another change may come before the link is measured, and the two together could pass for a step.
    const double mean = (first_levels_[0].latest + first_levels_[1].latest) / 2;
    // Slight jitter that has just begun can make two messages each way equally late.
    const bool plain = stepped || std::abs(mean) > kPlainChange;
    if (first_trip().now && plain && first_shifted_by(mean)) {
      symmetry_.on_jump(reading(confirmed_), mean, mean);
    } else if (first_trip().now && 2 * near_least_ > settled_) {
      symmetry_.on_jump(reading(confirmed_), by_in, by_out);
    }
    return stepped ? Verdict::stepped : Verdict::rerouted;
  }
  symmetry_.on_shift(reading(confirmed_), least + most);
  if (least > -tolerance_ && most < tolerance_) return Verdict::rerouted;  // it is the noise that changed
  follow_shift(least_excess_.in.transit, least_excess_.out.transit);
  return Verdict::shifted;
}

// To measure afresh would leave the link blind to a step meanwhile. What is known is moved to the new path
// instead, and made a little later, so that it can only loosen the limits that it sets.
void LinkFilter::follow_shift(double by_in, double by_out) {
  const auto move = [&](Pair& pair, double later) {
    pair.in.transit += by_in + later;
    pair.out.transit += by_out + later;
  };
  move(best_, 0);
  for (Pair& block : blocks_) move(block, kDelayDeadband / 2);
  for (Sample& sample : inward_) sample.transit += by_in + kDelayDeadband / 2;
  for (double& trip : round_trips_) trip += by_in + by_out;
  floor_ += by_in + by_out;
  held_floor_ += by_in + by_out;
  long_ = long_ || floor_ > kLongRoundTrip;
  block_size_ = 0;
  disagreement_ = 0;
  slipping_ = false;
}

// Until there is something to disagree with, a step shows only as a round trip of less than no time.
bool LinkFilter::spans_a_step() const {
  return round_trip(best_) < -to_double(kAgreement) - rate_error_ * std::abs(best_.in.at - best_.out.at);
}

// Blocks from behind a queue that has since emptied would pass for noise, and leave the rate unknown for
// seconds.
bool LinkFilter::began_in_a_queue() const {
  constexpr double kPlainlyLonger = 100e3;
  if (warm_trips_.size() < 2 * kBlockSize) return false;
  const auto [least, most] = std::ranges::minmax(std::span(warm_trips_).last(kBlockSize));
  return std::ranges::min(std::span(warm_trips_).first(2)) - most > kPlainlyLonger + 32 * (most - least);
}

// No two messages of a warm-up can make a shorter round trip than this, unless a step came between them. It
// is judged by single exchanges, of which a step spoils only the few that it falls in.
double LinkFilter::least_credible_round_trip() const {
  const auto [low, usual] = low_and_usual(warm_trips_);
  const double scatter = 2 * (usual - low);
  const std::optional<RoundTrip>& known = first_trip().now ? first_trip().now : told_.now;
  if (!known) return low - scatter - to_double(kAgreement);
  const double shortest_known = std::min(known->value - known->doubt, low) - to_double(kAgreement);
  return std::max(low - scatter - kDelayDeadband, shortest_known);
}

// A step within a block makes its round trip too short, and one between two blocks bends the line through
// them. Either would spoil the link for as long as those blocks are kept.
bool LinkFilter::fits_no_rate() const {
  const double lowest = least_credible_round_trip();
  const auto blocks = std::span(blocks_).first(blocks_seen_);
  RateLimits limits;
  for (const Pair& one : blocks) {
    for (const Pair& other : blocks) {
      const double span = other.out.at - one.in.at;
      const double room = one.in.transit + other.out.transit - lowest + wander_ * span * span;
      if (span > 0) limits.high = std::min(limits.high, room / span);
      if (span < 0) limits.low = std::max(limits.low, room / span);
    }
  }
  return limits.low > limits.high;
}

// A step that is too small to disagree still shortens the round trip of the block that it falls in. As the
// floor, that would make all the others look noisy.
bool LinkFilter::holds_small_step(const Pair& block) const {
  constexpr double kHarmless = 800;
  const double trip = round_trip(block) + kHarmless;
  if (trip >= floor_) return false;
  // Jitter scatters single exchanges by more than such a step, but hardly the best of each block.
  if (!sharp() && trip < floor_ - 2 * slack_) return true;
  const auto [low, usual] = low_and_usual({round_trips_.begin(), round_trips_.end()});
  return trip < low - 2 * (usual - low);
}

void LinkFilter::keep_better(Pair& kept, const Pair& pair, double decay) const {
  if (level_in(pair.in) <= level_in(kept.in) + decay * (pair.in.at - kept.in.at)) kept.in = pair.in;
  if (level_out(pair.out) <= level_out(kept.out) + decay * (pair.out.at - kept.out.at)) kept.out = pair.out;
}

void LinkFilter::close_block(LocalTime now) {
  block_size_ = 0;
  // One step spoils one block. If the next is as short, it is the rate that is wrong, and only blocks mend
  // that.
  left_out_ = ready() && !left_out_ && holds_small_step(block_);
  if (left_out_) return;
  blocks_[blocks_seen_++ % kBlocks] = block_;
  measure_noise();
  if (blocks_seen_ > 1) measure_rate(since_origin(now));
  if (blocks_seen_ >= kFewestToJudge && blocks_seen_ <= warm_blocks_ && strays_ < kMostStrays &&
      fits_no_rate()) {
    ++strays_;
    return restart();
  }
  if (blocks_seen_ == warm_blocks_) {
    strays_ = 0;
    warm_trips_ = std::vector<double>();
    ready_since_ = now;
  }
  if (ready()) compare_delay(now);
}

// The further the blocks' round trips lie above the best, the less likely it is that the best was undelayed.
void LinkFilter::measure_noise() {
  const std::size_t held = std::min(blocks_seen_, kBlocks);
  floor_ = round_trip(blocks_[0]);
  for (const Pair& block : std::span(blocks_).first(held)) floor_ = std::min(floor_, round_trip(block));

  const std::size_t recent = std::min(held, kNoiseBlocks);
  double spread = 0;
  for (std::size_t age = 1; age <= recent; ++age) {
    spread += round_trip(blocks_[(blocks_seen_ - age) % kBlocks]) - floor_;
  }
  spread /= static_cast<double>(recent);

  slack_ = to_double(kStampSlack) + spread * (0.5 + 12.0 / static_cast<double>(held));
  tolerance_ = std::max(to_double(kAgreement), 2 * (usual_round_trip() - floor_));
  noise_ = (round_trip(best_) - lowest_round_trip()) / 2;

  // In noise, a block from across a step can become the floor.
  const bool holds = !sharp() && blocks_seen_ > warm_blocks_ && blocks_seen_ < held_since_ + kBlocks;
  if (holds && floor_ - slack_ < held_floor_) return;
  held_floor_ = floor_ - slack_;
  held_since_ = blocks_seen_;
}

double LinkFilter::usual_round_trip() const {
  auto copy = round_trips_;
  const std::size_t held = std::min(pairs_seen_, copy.size());
  std::nth_element(copy.begin(), copy.begin() + held / 2, copy.begin() + held);
  return copy[held / 2];
}

double LinkFilter::lowest_round_trip() const { return std::min(floor_, round_trip(best_)) - slack_; }

// An old crossing one way and a new one the other way limit the mean rate between them.
void LinkFilter::limit_rate(RateLimits& limits, const Pair& old, const Pair& recent, double lowest,
                            double now) const {
  const auto limit = [&](const Sample& from, const Sample& to) {
    const double span = to.at - from.at;
    if (span < kBlockSpan / 2) return kAnyRate;
    return (from.transit + to.transit - lowest) / span + wander_ * (now - (from.at + to.at) / 2);
  };
  limits.high = std::min(limits.high, limit(old.in, recent.out));
  limits.low = std::max(limits.low, -limit(old.out, recent.in));
}

void LinkFilter::measure_rate(double now) {
  const double lowest = lowest_round_trip();
  RateLimits limits;
  for (const Pair& block : std::span(blocks_).first(std::min(blocks_seen_, kBlocks)))
    limit_rate(limits, block, best_, lowest, now);
  rate_ = std::clamp((limits.high + limits.low) / 2, -kAnyRate, kAnyRate);
  rate_error_ = std::min(std::abs(limits.high - limits.low) / 2, kAnyRate);
  rate_at_ = now;
}

RoundTrip LinkFilter::delay() const {
  const double ceiling = longest_undelayed();
  return {ceiling, std::max(slack_ + ceiling - floor_, kDelayDeadband)};
}

// A best pair that is under the floor has its two ways from different paths, or from the two sides of a step
// that noise has hidden. Its line is out by half as much.
double LinkFilter::shortfall(double floor) const { return std::max(floor - round_trip(best_), 0.0); }

Reading LinkFilter::reading(LocalTime now) const { return {delay(), line(now, shortfall(floor_ - slack_))}; }

Estimate<LocalTime> LinkFilter::estimate(LocalTime now) const {
  return line(now, hidden_asymmetry() + (ready() ? shortfall(held_floor_) : 0));
}

void LinkFilter::measure_afresh() {
  const FirstTrip& latest = told_.supersedes(first_trip()) ? told_ : first_trip();
  symmetry_.start_from({.now = delay(), .survey = static_cast<std::uint8_t>(latest.survey + 1)});
  path_change_ = 0;
}

// Its figure counts if this end has none, or if it has measured afresh since. It may also have followed a
// change of path that this end was stopped before it could keep, and the path may yet come back. Or it may
// have seen both ways even out, where this end missed one of the changes.
void LinkFilter::heed_other_end(const RoundTrip& delay) {
  const bool starting = !std::exchange(compared_, true);
  if (!told_.now) return;
  // Each end's round trip is in the other's nanoseconds.
  const RoundTrip theirs{told_.now->value * (1 + rate_), told_.now->doubt};
  const FirstTrip& own = first_trip();
  if (told_.supersedes(own)) return symmetry_.start_from({.now = theirs, .survey = told_.survey});
  if (told_.survey != own.survey || !own.now) return;
  if (Symmetry::same(*own.now, theirs)) shared_ = own.now;
  if (Symmetry::same(*own.now, theirs) || Symmetry::same(*own.now, delay)) return;
  // A figure that was not seen to move may be an old one, which a queue has made again.
  const bool has_followed = shared_ && Symmetry::same(*shared_, *own.now) && Symmetry::same(theirs, delay);
  if ((starting && own.since == PathChange{}) || (has_followed && symmetry_.may_have_evened_out(delay)))
    symmetry_.start_from({theirs, own.home ? own.home : own.now, own.survey});
}

// The declared asymmetry is of the path as it first was.
void LinkFilter::compare_delay(LocalTime now) {
  const Reading latest = reading(now);
  if (!compared_) shortest_ = std::min(shortest_, told_length_);
  shortest_ = std::clamp(latest.trip.value, 0.0, shortest_);
  grown_evenly_ = std::clamp(latest.trip.value - shortest_, 0.0, grown_evenly_);
  heed_other_end(latest.trip);
  if (!first_trip().now && is_longer_than_stated()) {
    path_change_ = floor_ - injected_round_trip_;
    return;
  }
  if (is_creeping()) symmetry_.forget_line();
  symmetry_.add(latest, round_trip(best_) - floor_ < slack_ + kDelayDeadband);
  path_change_ = SABOTAGED("clock-ignores-path-change")
                     ? 0
                     : std::max(symmetry_.asymmetry(latest.trip), asymmetry_told(latest.trip));
}

// The other end may have seen which way changed while this one was down. If it knows of a shorter way than
// this end ever has, the round trip counts from that.
double LinkFilter::asymmetry_told(const RoundTrip& trip) {
  const FirstTrip& own = first_trip();
  if (!own.now) return 0;
  shortest_known_ = std::min(shortest_known_, own.to_tell()->value);
  if (!told_.now || told_.survey != own.survey) return 0;
  const RoundTrip theirs{told_.now->value * (1 + rate_), told_.now->doubt};
  const bool shorter = shortest_known_ - theirs.value > std::max(kPlainChange, own.now->doubt);
  return shorter && !Symmetry::same(theirs, trip) ? trip.value - theirs.value : 0;
}

// The most that the two directions can differ.
double LinkFilter::hidden_asymmetry() const {
  const double declared = asymmetry_ + path_change_;
  return trusts_asymmetry_ ? declared : std::max(floor_ - injected_round_trip_, asymmetry_);
}

double LinkFilter::error_of_length() const {
  const double queue = std::max(floor_ - own_length(), 0.0);
  return std::max(hidden_asymmetry() - asymmetry_ - queue, 0.0) / 2;
}

// The best block's round trip, at the least favourable rate.
double LinkFilter::longest_undelayed() const {
  double least = std::numeric_limits<double>::max();
  for (const Pair& block : std::span(blocks_).first(std::min(blocks_seen_, kBlocks)))
    least = std::min(least, round_trip(block) + rate_error_ * std::abs(block.in.at - block.out.at));
  return least;
}

double LinkFilter::ageing(const Sample& sample, double now) const {
  const double age = std::abs(now - sample.at);
  return age * (rate_error_ + wander_ * (age + std::abs(now - rate_at_)));
}

Estimate<LocalTime> LinkFilter::line(LocalTime now, double asymmetry) const {
  const double at = since_origin(now);
  const double in = level_in(best_.in);
  const double out = level_out(best_.out);
  const double aged = std::max(ageing(best_.in, at), ageing(best_.out, at));
  return {.at = now,
          .value = origin_.there + (now - origin_.here) + to_nanos((out - in) / 2 + rate_ * at),
          .rate = rate_,
          .error = (in + out - lowest_round_trip() + asymmetry) / 2 + aged,
          .rate_error = rate_error_ + wander_ * std::abs(at - rate_at_)};
}

}  // namespace fabric::clock
