#include "lab/sim/weather.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fabric::lab {
namespace {

constexpr double kPerShortest = 1.0 / kShortestStall.count();

double per(Nanos length) { return 1 / static_cast<double>(length.count()); }

template <class Pattern>
HostReplay replay_of(const Pattern& pattern, std::size_t /*turn*/, Dice& dice, TrueTime from,
                     TrueTime until) {
  constexpr Nanos kLongestDrawn = 1h;  // then it repeats, which bounds the memory
  HostTrace trace{.length = std::clamp<Nanos>(until - from, 1ms, kLongestDrawn)};
  for (Nanos at = 1ns + pattern.draw_gap(dice); at < trace.length; at += pattern.draw_gap(dice)) {
    const Nanos end = std::min(at + pattern.draw_length(dice), trace.length);
    trace.in.push_back({std::exchange(at, end), end});
  }
  trace.out = trace.in;
  trace.cpus = {trace.in};
  return {{}, std::make_shared<const HostTrace>(std::move(trace)), from, until};
}

// The machines are dealt in turn, so that every seed has the bad ones too.
HostReplay replay_of(const HostTraces& recorded, std::size_t turn, Dice& dice, TrueTime from,
                     TrueTime until) {
  const auto& trace = recorded[turn % recorded.size()];
  return {{}, trace, from - dice.between(0ns, trace->length), until};
}

}  // namespace

std::vector<std::shared_ptr<const HostReplay>> HostStalls::draw(Dice& dice, TrueTime from,
                                                                TrueTime until) const {
  std::vector<std::shared_ptr<const HostReplay>> replays;
  std::size_t turn = dice.next() / 2;
  for (const std::vector<ProcessId>& processes : hosts) {
    HostReplay replay =
        std::visit([&](const auto& each) { return replay_of(each, turn++, dice, from, until); }, pattern);
    replay.processes = processes;
    replays.push_back(std::make_shared<const HostReplay>(std::move(replay)));
  }
  return replays;
}

// The density falls with the square of the length, so the length's inverse is uniform.
Nanos Stalls::draw_length(Dice& dice) const {
  return Nanos{std::llround(1 / std::lerp(kPerShortest, per(longest), dice.fraction()))};
}

Nanos Stalls::draw_gap(Dice& dice) const {
  const double mean_length = std::log(kPerShortest / per(longest)) / (kPerShortest - per(longest));
  return Nanos{std::llround(-std::log(1 - dice.fraction()) * mean_length * (1 - share) / share)};
}

std::vector<std::vector<ProcessId>> stalled_sets(const Weather& weather) {
  if (std::get<Stalls>(weather.trouble).together) return {weather.targets};
  std::vector<std::vector<ProcessId>> sets;
  sets.reserve(weather.targets.size());
  for (const ProcessId id : weather.targets) sets.push_back({id});
  return sets;
}

}  // namespace fabric::lab
