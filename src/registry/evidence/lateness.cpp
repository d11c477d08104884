#include "registry/evidence/lateness.h"

#include "base/time/stalls.h"
#include "control/codec.h"
#include "control/timing.h"
#include "registry/evidence/timing.h"

namespace fabric::registry {
namespace {

Nanos prior_for(Step step, std::size_t routes) {
  const std::array per_route{timing::kEntryPerRoute, timing::kMediaPerRoute, timing::kHintPerRoute};
  return (step == Step::hint ? timing::kHintNoise : timing::kNoise) +
         per_route[static_cast<int>(step)] * routes;
}

Nanos rescale(Nanos time, Step step, std::size_t from_routes, std::size_t to_routes) {
  const double ratio = static_cast<double>(prior_for(step, to_routes).count()) /
                       static_cast<double>(prior_for(step, from_routes).count());
  return std::chrono::round<Nanos>(time * ratio);
}

Nanos believable(std::int64_t time) { return std::clamp(Nanos{time}, -timing::kMostLate, timing::kMostLate); }

}  // namespace

// One salvo's nodes make one sample. So do all the salvos that one stall held up.
void Lateness::Series::add(Sample sample, Nanos frame) {
  const auto same = std::ranges::find_if(samples, [&](const Sample& other) {
    return other.forecast == sample.forecast ||
           (std::min(other.late, sample.late) > frame / 2 && other.forecast < sample.forecast + sample.late &&
            sample.forecast < other.forecast + other.late);
  });
  if (same == samples.end()) {
    samples.push_front(sample);
  } else if (sample.late > same->late) {
    *same = sample;
  }
}

void Lateness::hear(SteadyTime now, ProcessId from, const pb::Report& report, Nanos round_trip) {
  std::vector<Nanos> stalls;
  for (const std::uint32_t stall : report.stalls_us()) {
    if (stalls.size() < Stalls::kMost) stalls.push_back(std::min<Nanos>(1us * stall, timing::kMostLate));
  }
  hear_stalls(now, from, std::move(stalls));
  if (plant_.processes[from].role != Role::node) return;

  set_round_trip(now, from, round_trip);
  OfProcess& node = processes_[from];
  std::shift_right(node.delays.begin(), node.delays.end(), 1);
  node.delays.front() = std::max(believable(report.round_trip()) - round_trip - timing::kAnswering, 0ns);
  if (report.round_trip() > 0) {
    std::shift_right(node.last_trips.begin(), node.last_trips.end(), 1);
    node.last_trips.front() = believable(report.round_trip());
    if (node.last_trips.back() > 0ns)
      node.trips.push_back(node.last_trips.front() - std::ranges::min(node.last_trips));
  }
  // One that the next round trip no longer has. A delay that stays is allowed for by itself.
  if (const Nanos length = node.delays[1] - node.delays[0];
      length > timing::kShortestHoldUp && length < timing::kLongestHoldUp)
    node.hold_ups.push_back({now, length});
  node.write_ahead = std::max(believable(report.write_ahead()), 0ns);
  if (now < node.outdated_until) return;
  for (const pb::Arrival& arrival : report.arrivals()) {
    const std::size_t routes = std::clamp<std::size_t>(arrival.routes(), 1, kMaxSalvoRoutes);
    note(now, from, Step::entry, routes, decode_time(arrival.entry_at()), believable(arrival.entry_late()));
    if (size_of(routes) < 2) flood_.note(now, believable(arrival.entry_late()) - of_node(now, from).own());
    if (arrival.hint_at() != 0)
      note(now, from, Step::hint, routes, decode_time(arrival.hint_at()), believable(arrival.hint_late()));
    if (arrival.has_media_late())
      note(now, from, Step::media, routes, decode_time(arrival.media_at()), believable(arrival.media_late()));
  }
}

// Once its links account for a node's lateness, it must not be allowed for twice.
void Lateness::set_round_trip(SteadyTime now, ProcessId id, Nanos round_trip) {
  if (id >= processes_.size()) return;
  OfProcess& node = processes_[id];
  const Nanos growth = round_trip - std::exchange(node.round_trip, round_trip).value_or(round_trip);
  if (growth <= 2 * timing::kDoubtfulChange) return;
  for (Nanos& delay : node.delays) delay = std::max(delay - growth, 0ns);
  for (Series& lags : node.lags) lags.samples.clear();
  node.outdated_until = now + timing::kReportPeriod + round_trip;
}

void Lateness::hear_stalls(SteadyTime now, ProcessId from, std::vector<Nanos> stalls) {
  processes_.resize(plant_.processes.size());
  OfProcess& process = processes_[from];
  process.heard = now;
  process.stalls = habitual(std::move(stalls));
  process.stalled = margin_for_stalls(process.stalls, frame());
}

// What a node's own slowness explains is not held against the rest of the plant.
void Lateness::note(SteadyTime now, ProcessId node, Step step, std::size_t routes, PlantTime forecast,
                    Nanos late) {
  const Slowness slowness = of_node(now, node);
  const Margin before = of_salvos(now, step, routes);
  // Media that is far later than the rest has met trouble on its own path, where salvos are then armed.
  if (step == Step::media && late > before.safe + slowness.own() + frame() / 2) return;
  const Nanos lag = late - before.typical - slowness.stalled;
  processes_[node].lags[static_cast<int>(step)].add({forecast, lag, now}, frame());

  const Nanos explained = std::max(slowness.lag, slowness.delay) + slowness.stalled;
  const Nanos rest = std::max(late - explained, std::min(late, before.typical));
  Size& size = sizes_[static_cast<int>(step)][size_of(routes)];
  size.series.add({forecast, rescale(rest, step, routes, kSizes[size_of(routes)]), now}, frame());
  if (rest > before.safe || size.series.samples.size() < size.series.samples.capacity()) size.worked_out = {};
}

std::size_t Lateness::size_of(std::size_t routes) {
  return std::min<std::size_t>(std::ranges::lower_bound(kSizes, routes) - kSizes.begin(), kSizes.size() - 1);
}

Margin Lateness::of_salvos(SteadyTime now, Step step, std::size_t routes) {
  const std::size_t index = size_of(routes);
  const std::size_t largest = kSizes[index];
  Size& size = sizes_[static_cast<int>(step)][index];
  if (now - size.worked_out > timing::kMarginLife) {
    Nanos prior = prior_for(step, largest);
    // Whatever holds up single takes, which are many, holds up a salvo in more places.
    if (index > 0) prior += std::max(of_salvos(now, step, 1).safe - prior_for(step, 1), 0ns);
    std::vector<Observed> salvos;
    salvos.reserve(size.series.samples.size());
    for (const Sample& sample : size.series.samples) salvos.push_back({sample.late, now - sample.heard});
    // Small salvos are many, so a second soon shows whether one that was late was alone.
    const Nanos one_off = index < 2 ? 0ns : 2 * frame();
    size.margin = margin_from(std::move(salvos), prior, one_off, rescale(frame(), step, routes, largest));
    size.worked_out = now;
  }
  const auto to_size = [&](Nanos time) {
    return std::min(rescale(time, step, largest, routes), timing::kMostLate + prior_for(step, routes));
  };
  return {to_size(size.margin.typical), to_size(size.margin.safe)};
}

Slowness Lateness::of_node(SteadyTime now, ProcessId node) const {
  if (node >= processes_.size() || now - processes_[node].heard > Stalls::kWindow) return {};
  const OfProcess& process = processes_[node];
  Slowness slowness{.delay = std::ranges::min(process.delays),
                    .stalled = process.stalled,
                    .write_ahead = process.write_ahead};
  for (const Series& series : process.lags) {
    std::array<Nanos, 3> last{};
    for (std::size_t i = 0; i < series.samples.size() && now - series.samples[i].heard < timing::kLagLife;
         ++i)
      last[i] = series.samples[i].late;
    std::ranges::sort(last);
    if (last[1] > frame() / 2) slowness.lag = std::max(slowness.lag, last[1]);
  }
  return slowness;
}

void Lateness::add_hold_ups(SteadyTime now, ProcessId node, std::vector<Nanos>& lengths) const {
  if (node >= processes_.size()) return;
  for (const HoldUp& each : processes_[node].hold_ups) {
    if (now - each.heard < timing::kHoldUpLife) lengths.push_back(each.length);
  }
}

Nanos Lateness::in_hand(ProcessId node) const {
  if (node >= processes_.size() || processes_[node].trips.empty()) return 0ns;
  const OfProcess& of = processes_[node];
  return std::max(of.round_trip.value_or(0ns) - std::ranges::min(of.last_trips), 0ns);
}

double Lateness::share_held_up(ProcessId node, Nanos least, Nanos most) const {
  if (node >= processes_.size() || processes_[node].trips.empty()) return 0;
  const auto& trips = processes_[node].trips;
  const auto count = std::ranges::count_if(trips, [&](Nanos each) { return least < each && each <= most; });
  return static_cast<double>(count) / static_cast<double>(trips.size());
}

Nanos Lateness::stalled(SteadyTime now, ProcessId node) const {
  return stalls(now, node).empty() ? 0ns : processes_[node].stalled;
}

std::span<const Nanos> Lateness::stalls(SteadyTime now, ProcessId process) const {
  if (process >= processes_.size() || now - processes_[process].heard > Stalls::kWindow) return {};
  return processes_[process].stalls;
}

}  // namespace fabric::registry
