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

void Disputes::inherit(PortId port, Objection objection) {
  if (objection.doubt <= doubt_of(port)) return;
  disputes_.push_back({.ports = {port, kAnyPort},
                       .apart = objection.doubt,
                       .doubt = objection.doubt,
                       .lasting = true,
                       .witness = objection.witness});
}

void Disputes::forget(PortId port) {
  std::erase_if(disputes_,
                [port](const Dispute& dispute) { return dispute.concerns(port) || dispute.witness == port; });
}

double Disputes::doubt_of(PortId port) const {
  double doubt = 0;
  for (const Dispute& dispute : disputes_) {
    if (dispute.concerns(port)) doubt = std::max(doubt, dispute.doubt);
  }
  return doubt;
}

PortId Disputes::Dispute::witness_against(PortId port) const {
  if (ports.second == kAnyPort) return witness;
  return ports.first == port ? ports.second : ports.first;
}

Objection Disputes::objection_to(PortId port) const {
  Objection objection;
  for (const Dispute& dispute : disputes_) {
    if (!dispute.lasting || !dispute.concerns(port)) continue;
    const PortId witness = dispute.witness_against(port);
    objection.witness = objection.doubt == 0 || objection.witness == witness ? witness : Objection::kSeveral;
    objection.doubt = std::max(objection.doubt, dispute.doubt);
  }
  return objection;
}

}  // namespace fabric::clock
