#include "clock/clock_log.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace fabric::clock {
namespace {

constexpr Nanos kLogPeriod = 1s;

// Two sound parents take turns all day, as noise favours one or the other.
constexpr Nanos kCalmParentPeriod = 60s;

// About half of what two clocks' bounds may sum to, in nanoseconds.
constexpr double kWorthALine = 8000;

}  // namespace

void ClockLog::take_edition(const Plant& plant, ProcessId self) {
  const std::vector<Port>& ports = plant.processes[self].ports;
  while (links_.size() < ports.size()) links_.push_back({plant.processes[ports[links_.size()].peer].name});
}

void ClockLog::review(LocalTime now, const Follower& follower, std::span<const Neighbour> neighbours) {
  if (abs(now - reviewed_) < kLogPeriod) return;
  reviewed_ = now;
  review_parent(now, follower);
  for (PortId port = 0; port < neighbours.size(); ++port) {
    Told& told = links_[port];
    review_link(neighbours[port], told);
    const double doubt = follower.disputes().doubt_of(port);
    if (std::exchange(told.disputed, doubt > 0) == (doubt > 0)) continue;
    if (told.disputed) {
      spdlog::info("clock: {} and another parent disagree, which adds {:.0f} us to the bound", told.peer,
                   doubt / 1e3);
    } else {
      spdlog::info("clock: the time from {} is no longer in dispute", told.peer);
    }
  }
}

void ClockLog::review_parent(LocalTime now, const Follower& follower) {
  if (follower.parent() == parent_) return;
  const double error = follower.target(now).error;
  const bool calm = parent_ && follower.parent() && error < kWorthALine;
  if (calm && parent_told_ && abs(now - *parent_told_) < kCalmParentPeriod) return;
  parent_ = follower.parent();
  parent_told_ = now;
  if (parent_) {
    spdlog::info("clock: takes the time from {}, within {:.1f} us", links_[*parent_].peer, error / 1e3);
  } else {
    spdlog::info("clock: {}", follower.on_host()   ? "keeps its host's time"
                              : follower.is_root() ? "is the root"
                                                   : "has no parent");
  }
}

void ClockLog::review_link(const Neighbour& neighbour, Told& told) {
  const LinkFilter& link = neighbour.link();
  if (const std::optional<RoundTrip>& first = link.first_trip().now) {
    told.round_trip = told.round_trip.value_or(first->value);
    if (std::abs(first->value - *told.round_trip) > kWorthALine) {
      spdlog::info(
          "clock: the link to {} is symmetric at a round trip of {:.0f} us, where it was at {:.0f} us",
          told.peer, first->value / 1e3, *told.round_trip / 1e3);
      told.round_trip = first->value;
    }
  }
  if (std::abs(link.path_change() - told.asymmetry) > std::max(kWorthALine, told.asymmetry / 2)) {
    told.asymmetry = link.path_change();
    spdlog::info("clock: the two ways of the link to {} may differ by {:.0f} us more than declared",
                 told.peer, told.asymmetry / 1e3);
  }
  const bool blunt = neighbour.step_detector().blunt();
  if (std::exchange(told.blunt, blunt) != blunt)
    spdlog::info("clock: the link to {} {} too much jitter to show a step", told.peer,
                 blunt ? "has" : "no longer has");
}

}  // namespace fabric::clock
