#include "clock/doubts.h"

#include <algorithm>
#include <utility>

namespace fabric::clock {
namespace {

constexpr int kLastingRun = 3;  // messages

}  // namespace

void Doubts::on_late(LocalTime before, LocalTime arrived, double lateness, bool held_up) {
  if (!std::exchange(running_, true) || runs_.empty()) runs_.push_back({before});
  Spell& run = runs_.back();
  run.until = arrived;
  run.lateness = std::max(run.lateness, lateness);
  if (!held_up) ++run.messages;
}

void Doubts::on_inward(std::optional<Nanos> gap) {
  running_ = false;
  if (!gap) return;
  for (auto run = runs_.rbegin(); run != runs_.rend() && !std::exchange(run->measured, true); ++run)
    run->brief = *gap <= kShortestBlip;
}

void Doubts::clear_through(LocalTime left) {
  std::erase_if(runs_, [left](const Spell& run) { return run.until <= left; });
  for (Spell& run : runs_) run.from = std::max(run.from, left);
}

double Doubts::most_late() const {
  return runs_.empty() ? 0 : std::ranges::max(runs_, {}, &Spell::lateness).lateness;
}

std::optional<LocalTime> Doubts::latest(Nanos negligible) const {
  const auto counts = [&](const Spell& run) { return run.lateness > to_double(negligible); };
  const auto run = std::find_if(runs_.rbegin(), runs_.rend(), counts);
  return run != runs_.rend() ? std::optional(run->until) : std::nullopt;
}

template <class Counts>
std::optional<LocalTime> Doubts::since_first(Counts counts) const {
  const auto run = std::ranges::find_if(runs_, counts);
  return run != runs_.end() ? std::optional(run->from) : std::nullopt;
}

std::optional<LocalTime> Doubts::since(Nanos negligible) const {
  return since_first([&](const Spell& run) { return !run.brief || run.lateness >= to_double(negligible); });
}

std::optional<LocalTime> Doubts::since_barring_noise() const {
  return since_first([](const Spell& run) { return run.messages >= kLastingRun; });
}

}  // namespace fabric::clock
