#include "lab/sim/wan.h"

#include <algorithm>
#include <cmath>

namespace fabric::lab {
namespace {

constexpr Nanos kTimeToResend = 2ms;  // beyond the round trip, as for an injected loss

}  // namespace

Nanos draw_wait(Dice& dice, std::chrono::duration<double, std::nano> mean) {
  constexpr double kLongest = 1e17;  // three years, which no sum of times overflows
  return Nanos{std::llround(std::min(-std::log(1 - dice.fraction()) * mean.count(), kLongest))};
}

bool Wan::parts(ProcessId a, ProcessId b) const {
  return std::max(a, b) < sides.size() && sides[a] != sides[b] && sides[a] != kNoSide && sides[b] != kNoSide;
}

void WanLines::add(const Wan& wan, TrueTime until) { networks_.push_back({wan, until, dice_.next(), {}}); }

std::optional<WanLines::Ends> WanLines::Network::ends_of(ProcessId from, ProcessId to, TrueTime sent) const {
  if (sent >= until || !wan.parts(from, to)) return std::nullopt;
  if (wan.lines == Wan::Lines::by_processes) return Ends(from, to);
  return Ends(wan.sides[wan.lines == Wan::Lines::by_sides ? from : to], wan.sides[to]);
}

// Drawn afresh from the ends and the time, so that both directions agree without sharing any state.
Nanos WanLines::Network::delay(Ends ends, TrueTime sent) const {
  if (wan.reroute_every == 0ns) return wan.delay;
  Dice both_ways(seed + std::min(ends.first, ends.second), std::max(ends.first, ends.second));
  const Nanos phase = both_ways.between(0ns, wan.reroute_every);
  Dice route(both_ways.next(), (sent.time_since_epoch() + phase) / wan.reroute_every);
  return wan.delay + route.between(0ns, wan.reroute);
}

bool WanLines::splits_batches(ProcessId from, ProcessId to, TrueTime sent) const {
  return std::ranges::any_of(networks_, [&](const Network& each) {
    return (each.wan.splits_batches() || each.wan.jitter > 0ns) && each.ends_of(from, to, sent);
  });
}

Nanos WanLines::delay(ProcessId from, ProcessId to, TrueTime sent) const {
  Nanos sum{0};
  for (const Network& network : networks_) {
    if (const auto ends = network.ends_of(from, to, sent)) sum += network.delay(*ends, sent);
  }
  return sum;
}

bool WanLines::loses(const Wan& wan, Line& line, TrueTime sent) {
  if (wan.loss == 0) return false;
  if (wan.burst == 0ns) return dice_.chance(wan.loss);
  if (line.burst_until == TrueTime{}) line.burst_until = sent;
  while (line.burst_until <= sent) {
    line.burst_from = line.burst_until + draw_wait(dice_, wan.burst * (1 - wan.loss) / wan.loss);
    line.burst_until = line.burst_from + draw_wait(dice_, wan.burst);
  }
  return sent >= line.burst_from;
}

TrueTime WanLines::carry(Network& network, Ends ends, TrueTime sent, std::size_t bytes) {
  const Wan& wan = network.wan;
  Line& line = network.lines[ends];
  if (wan.bits_per_s) {
    const Nanos sending{std::llround(static_cast<double>(bytes) * 8e9 / *wan.bits_per_s)};
    sent = line.busy_until = std::max(line.busy_until, sent) + sending;
  }
  const TrueTime arrival = sent + network.delay(ends, sent) + dice_.between(0ns, wan.jitter);
  return line.last_arrival = std::max(line.last_arrival, arrival);
}

std::optional<TrueTime> WanLines::pass(ProcessId from, ProcessId to, TrueTime sent, std::size_t bytes) {
  for (Network& network : networks_) {
    const auto ends = network.ends_of(from, to, sent);
    if (!ends) continue;
    Line& line = network.lines[*ends];
    if (loses(network.wan, line, sent) || line.busy_until > sent + network.wan.queue) return std::nullopt;
    sent = carry(network, *ends, sent, bytes);
  }
  return sent;
}

TrueTime WanLines::pass_reliably(ProcessId from, ProcessId to, TrueTime sent, std::size_t bytes) {
  for (Network& network : networks_) {
    const auto ends = network.ends_of(from, to, sent);
    if (!ends) continue;
    const Nanos retry = 2 * network.delay(*ends, sent) + kTimeToResend;
    Nanos resending{0};
    if (loses(network.wan, network.lines[*ends], sent)) {
      Line ahead = network.lines[*ends];  // the line itself must stay in the present
      for (resending = retry; loses(network.wan, ahead, sent + resending);) resending += retry;
    }
    sent = carry(network, *ends, sent, bytes) + resending;
  }
  return sent;
}

}  // namespace fabric::lab
