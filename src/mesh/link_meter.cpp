#include "mesh/link_meter.h"

#include <algorithm>
#include <utility>

#include "plant/figure_step.h"

namespace fabric {
namespace {

// Several exchanges on the quietest link. The first figure is needed before the first take, and comes sooner.
constexpr Nanos kMeterWindow = 250ms;
constexpr int kFirstWindowsOneIn = 5;

Nanos in_steps(Nanos time) {
  if (abs(time) < kFigureStep) return 0ns;
  return kFigureStep * scale_ceil(time.count(), 1, kFigureStep.count());
}

}  // namespace

void SettledFigure::add(LocalTime now, Nanos value, Nanos window, Nanos tilt) {
  const Sample sample{std::clamp(value, -kLongestMeasured, kLongestMeasured), tilt};
  if (windows_ > 0 && abs(now - opened_) < (value_ ? window : kMeterWindow / kFirstWindowsOneIn)) {
    least_.front() = std::min(least_.front(), sample);
    return;
  }
  if (windows_ >= least_.size()) {
    const auto [low, high] = std::ranges::minmax(least_);
    if (!value_ || low.value >= *value_ + kFigureStep) {
      settle_on(low);
    } else if (high.value <= *value_ - 2 * kFigureStep ||
               (abs(high.value) < kFigureStep / 2 && abs(low.value) < kFigureStep / 2)) {
      settle_on(high);
    }
    if (abs(least_.front().value - *value_) < 2 * kFigureStep) last_tilt_ = least_.front().tilt;
  }
  std::shift_right(least_.begin(), least_.end(), 1);
  least_.front() = sample;
  opened_ = now;
  ++windows_;
}

void SettledFigure::settle_on(const Sample& sample) {
  const Nanos value = in_steps(sample.value);
  const Nanos moved = abs(value - value_.value_or(value));
  value_ = value;
  least_value_ = std::min(least_value_.value_or(value), value);
  const Nanos grown = value - *least_value_;
  tilt_ += std::clamp(sample.tilt - std::exchange(last_tilt_, sample.tilt), -moved, moved);
  tilt_ = std::clamp(tilt_, -grown, grown);
}

void LinkMeter::take_edition(const Plant& plant) {
  const Process& self = plant.processes[self_];
  captures_ = !self.flows.empty();
  outputs_ = !self.destinations.empty();
  for (std::size_t port = links_.size(); port < self.ports.size(); ++port) {
    const Link& link = plant.links[self.ports[port].link];
    links_.push_back({link.a_to_b.steady + link.b_to_a.steady});
  }
}

// A step spoils the exchanges that are under way, so a window lasts a round trip at least.
void LinkMeter::note_round_trip(LocalTime now, PortId port, Nanos round_trip, Nanos tilt,
                                Nanos seeming_tilt) {
  auto& [stated, deviation, seeming] = links_[port];
  const Nanos usual = stated + 2 * deviation.value().value_or(0ns);
  deviation.add(now, (round_trip - stated) / 2, std::max(kMeterWindow, usual), tilt);
  seeming.add(now, seeming_tilt, std::max(kMeterWindow, usual));
}

// A gain counts only as far as the clocks show it. Those that cannot go round the link come to hide it, and
// then lean by as much.
std::optional<Nanos> LinkMeter::spared(PortId port) const {
  const SettledFigure& deviation = links_[port].deviation;
  if (!deviation.value()) return std::nullopt;
  const Nanos gained = std::min(deviation.tilt(), links_[port].seeming_tilt.value().value_or(0ns));
  return gained > kFigureStep ? -in_steps(gained) : in_steps(std::max(-deviation.tilt(), 0ns));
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
