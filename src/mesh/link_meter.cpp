#include "mesh/link_meter.h"

#include <algorithm>

#include "plant/figure_step.h"

namespace fabric {
namespace {

// Several exchanges on the quietest link. The first figure is needed before the first take, and comes sooner.
constexpr Nanos kMeterWindow = 250ms;
constexpr int kFirstWindowsOneIn = 5;

// More than the figures' rounding, or the wander of two clocks across a noisy link, can make.
constexpr Nanos kStandingQueue = 3ms;

Nanos in_steps(Nanos time) {
  if (abs(time) < kFigureStep) return 0ns;
  return kFigureStep * scale_ceil(time.count(), 1, kFigureStep.count());
}

}  // namespace

void SettledFigure::add(LocalTime now, Nanos value, Nanos window) {
  const Nanos sample = std::clamp(value, -kLongestMeasured, kLongestMeasured);
  if (windows_ > 0 && abs(now - opened_) < (value_ ? window : kMeterWindow / kFirstWindowsOneIn)) {
    least_.front() = std::min(least_.front(), sample);
    return;
  }
  if (windows_ >= least_.size()) {
    const auto [low, high] = std::ranges::minmax(least_);
    if (!value_ || low >= *value_ + kFigureStep) {
      settle_on(low);
    } else if (high <= *value_ - 2 * kFigureStep || std::max(abs(high), abs(low)) < kFigureStep / 2) {
      settle_on(high);
    }
  }
  std::shift_right(least_.begin(), least_.end(), 1);
  least_.front() = sample;
  opened_ = now;
  ++windows_;
}

void SettledFigure::settle_on(Nanos sample) {
  value_ = in_steps(sample);
  least_value_ = std::min(least_value_.value_or(*value_), *value_);
}

void JitterFigure::add(LocalTime now, Nanos value) {
  if (windows_ > 0 && abs(now - opened_) < kMeterWindow) {
    low_ = std::min(low_, value);
    high_ = std::max(high_, value);
    return;
  }
  spans_[windows_++ % spans_.size()] = std::min(high_ - low_, kLongestMeasured);
  low_ = high_ = value;
  opened_ = now;
  auto sorted = spans_;
  std::ranges::sort(sorted);
  // It moves only once all but one of the windows are plainly on one side of it.
  if (sorted[1] >= value_ * 5 / 4 + 2 * kFigureStep || sorted[sorted.size() - 2] < value_ / 2)
    value_ = in_steps(sorted[sorted.size() / 2]);
}

void LinkMeter::take_edition(const Plant& plant) {
  const Process& self = plant.processes[self_];
  captures_ = !self.flows.empty();
  outputs_ = !self.destinations.empty();
  for (std::size_t port = links_.size(); port < self.ports.size(); ++port) {
    const Link& link = plant.links[self.ports[port].link];
    links_.push_back({.stated = link.a_to_b.steady + link.b_to_a.steady,
                      .stated_in = link.a == self_ ? link.b_to_a : link.a_to_b});
  }
}

// A step spoils the exchanges that are under way, so a window lasts a round trip at least.
void LinkMeter::note_exchange(LocalTime now, PortId port, const clock::Exchange& exchange) {
  Metered& link = links_[port];
  const Nanos window = std::max(kMeterWindow, link.stated + 2 * link.deviation.value().value_or(0ns));
  const Nanos deviation = (exchange.round_trip - link.stated) / 2;
  // A switch that reports its queue hides it from the clocks, but media waits in it all the same.
  const Nanos queued = std::max(exchange.held - link.stated_in.spread, 0ns);
  link.deviation.add(now, deviation, window);
  link.excess.add(now, excess_of(link, exchange, deviation) + queued, window);
  link.jitter.add(now, exchange.inward + exchange.held);

  // A longer path delays both ways, and a full link only the way that is full. If it has been so from the
  // start, clocks that have their time by another path can tell. If no hello has ever passed, nor can they,
  // and all that shows is the queue's rise and fall with each slot.
  const Nanos uneven = link.excess.value().value_or(0ns) - link.deviation.value().value_or(0ns);
  const Nanos queue =
      link.course ? 2 * std::max(link.excess.rise() - link.deviation.rise(), uneven) : link.jitter.value();
  link.traffic.judge_rate(now, queue >= kStandingQueue, link.loss.figure().ppm());
}

// A step moves one end's readings and leaves the round trip alone. So while a clock is in doubt, the way in
// is believed to have changed only by some part of what the round trip has.
Nanos LinkMeter::excess_of(Metered& link, const clock::Exchange& exchange, Nanos deviation) const {
  const Nanos grown = 2 * (deviation - link.sure_deviation);
  if (!course_ || !link.course) return link.sure_excess + grown / 2;
  const Nanos excess = exchange.inward + course_->offset - link.course->offset - link.stated_in.steady;
  if (!exchange.agreed || !course_->trusted || !link.course->trusted)
    return link.sure_excess +
           std::clamp(excess - link.sure_excess, std::min(grown, 0ns), std::max(grown, 0ns));
  link.sure_deviation = deviation;
  return link.sure_excess = excess;
}

void LinkMeter::on_hello(LocalTime now, PortId port, const wire::Hello& hello) {
  Metered& link = links_[port];
  link.traffic.on_hello(now, hello.live_datagrams());
  constexpr std::int64_t kFurthest = std::int64_t{1} << 61;  // so that sums of them cannot overflow
  link.course.reset();
  if (hello.has_course_ns() && hello.course_ns() > -kFurthest && hello.course_ns() < kFurthest)
    link.course = {Nanos{hello.course_ns()}, hello.course_trusted()};
}

void LinkMeter::fill(wire::Hello& hello) const {
  if (!course_) return;
  hello.set_course_ns(course_->offset.count());
  hello.set_course_trusted(course_->trusted);
}

std::optional<WayFigures> LinkMeter::way_in(PortId port) const {
  const Metered& link = links_[port];
  if (!link.deviation.value() || !link.excess.value()) return std::nullopt;
  const Nanos deviation = *link.deviation.value();
  // The two are rounded apart, which must not make an even link uneven.
  const Nanos excess = abs(*link.excess.value() - deviation) > kFigureStep ? *link.excess.value() : deviation;
  const Nanos jitter = link.jitter.value();
  // The Syncs time a burst better, and the media is counted sooner.
  const LossFigure& loss = link.loss.figure().ppm() > 0 ? link.loss.figure() : link.traffic.loss();
  return WayFigures{
      .deviation = deviation,
      .excess = std::min(excess - std::min(deviation, 0ns), kLongestMeasured),  // the file is a floor
      .jitter = jitter > link.stated_in.spread + kFigureStep ? jitter : 0ns,
      .loss_ppm = std::max(link.loss.figure().ppm(), link.traffic.loss().ppm()),
      .burst = loss.burst(),
      .rate = link.traffic.rate()};
}

void LinkMeter::note_lean(LocalTime now, Lean lean) {
  captures_late_.add(now, captures_ ? lean.captures_late : 0ns, kMeterWindow);
  outputs_early_.add(now, outputs_ ? lean.outputs_early : 0ns, kMeterWindow);
}

std::optional<Lean> LinkMeter::lean() const {
  if (!captures_late_.value() || !outputs_early_.value()) return std::nullopt;
  return Lean{*captures_late_.value(), *outputs_early_.value()};
}

}  // namespace fabric
