#include "clock/disputes.h"

#include <algorithm>

namespace fabric::clock {
namespace {

// Parents disagree for less than this while a step is put right.
constexpr Nanos kPassing = 1s;

// Intervals that meet and are this narrow together leave no room for a misalignment.
constexpr double kNarrow = 16'000;

constexpr PortId kAnyPort = kMaxPorts;

}  // namespace

void Disputes::compare(LocalTime now, const Comparison& comparison) {
  const std::pair<PortId, PortId> ports = std::minmax(comparison.chosen, comparison.other);
  if (comparison.doubt > 0) {
    auto dispute = std::ranges::find(disputes_, ports, &Dispute::ports);
    if (dispute == disputes_.end()) dispute = disputes_.insert(dispute, {ports, now});
    dispute->apart = comparison.apart;
    dispute->doubt = comparison.doubt;
    dispute->lasting = dispute->lasting || (comparison.independent && abs(now - dispute->began) > kPassing);
    return;
  }
  // A witness clears nothing by repeating this side's time, or by growing so vague that it meets anything.
  std::erase_if(disputes_, [&](const Dispute& dispute) {
    const bool concerned = dispute.ports == ports || dispute.ports == std::pair(ports.first, kAnyPort) ||
                           dispute.ports == std::pair(ports.second, kAnyPort);
    const bool telling =
        comparison.independent && (comparison.apart < dispute.apart / 2 || comparison.reach < kNarrow);
    return concerned && (telling || !dispute.lasting);
  });
}

void Disputes::inherit(PortId port, double doubt) {
  if (doubt > doubt_of(port))
    disputes_.push_back({.ports = {port, kAnyPort}, .apart = doubt, .doubt = doubt, .lasting = true});
}

void Disputes::forget(PortId port) {
  std::erase_if(disputes_, [port](const Dispute& dispute) {
    return dispute.ports.first == port || dispute.ports.second == port;
  });
}

double Disputes::doubt_of(PortId port, bool only_lasting) const {
  double doubt = 0;
  for (const Dispute& dispute : disputes_) {
    if (only_lasting && !dispute.lasting) continue;
    if (dispute.ports.first == port || dispute.ports.second == port) doubt = std::max(doubt, dispute.doubt);
  }
  return doubt;
}

}  // namespace fabric::clock
