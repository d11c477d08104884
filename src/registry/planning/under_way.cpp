#include "registry/planning/under_way.h"

#include <fmt/format.h>

#include "control/connection.pb.h"
#include "control/setting.h"

namespace fabric::registry {
namespace {

std::vector<std::string> ports_of(const SettingChange& change, bool only_automatic) {
  pb::Connection connection;
  if (!change.key.starts_with("sender ") || !connection.ParseFromString(change.value)) return {};
  std::vector<std::string> ports;
  for (const pb::Connection::Leg& leg : connection.legs()) {
    if (connection.enabled() && leg.enabled() && (leg.automatic() || !only_automatic))
      ports.push_back(fmt::format("{}:{}", leg.address(), leg.port()));
  }
  return ports;
}

}  // namespace

void UnderWay::hold(const RouteRequest& route, FrameNumber place, bool immediate) {
  takes_[route.destination].push_back({&route, place, immediate});
  Admission& admission = reservations_.admission();
  for (const FlowId flow : route.flows) {
    if (is_flow(flow)) admission.reserve(route.destination, flow, Use::planned);
    if (is_flow(flow) && plant_.flows[flow].spare) spares_.insert(whole_flow(flow));
  }
}

Flows UnderWay::wanted_at(DestinationId destination, const Timeline& timeline, FrameNumber frame) const {
  if (!is_changing(destination)) return fabric::wanted_at(timeline, frame);
  Timeline expected{.base = timeline.base, .takes = timeline.takes};
  for (const Held& held : takes_[destination]) {
    Take take{.place = held.place,
              .flows = {held.route->flows.begin(), held.route->flows.end()},
              .immediate = held.immediate};
    for (const Take& earlier : expected.takes) {  // takes that are asked for at once keep their order
      if (take.immediate && earlier.immediate) take.place = std::max(take.place, earlier.place);
    }
    expected.takes.insert(std::ranges::upper_bound(expected.takes, take.place, {}, &Take::place), take);
  }
  return fabric::wanted_at(expected, frame);
}

void UnderWay::borrow(FlowId spare, Plan& plan) {
  spares_.insert(spare);
  plan.borrowed.push_back(spare);
}

void UnderWay::release(const SalvoRequest& request, const Plan& plan) {
  for (const FlowId spare : plan.borrowed) spares_.erase(spares_.find(spare));
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted) continue;
    auto& takes = takes_[request.routes[i].destination];
    const auto held = std::ranges::find(takes, &request.routes[i], &Held::route);
    assert(held != takes.end());
    takes.erase(held);
    if (takes.empty()) {
      reservations_.expect_no_take(request.routes[i].destination);
      swapping_.erase(request.routes[i].destination);
    }
    for (FlowId flow : request.routes[i].flows) {
      if (is_flow(flow)) reservations_.adopt(request.routes[i].destination, whole_flow(flow));
      if (is_flow(flow) && plant_.flows[flow].spare) spares_.erase(spares_.find(whole_flow(flow)));
    }
  }
}

void UnderWay::note_settings(const SalvoRequest& request, int entries) {
  for (const SettingChange& change : request.settings) {
    if (is_input(change.key) && (inputs_[change.key] += entries) == 0) inputs_.erase(change.key);
    for (const std::string& port : ports_of(change, false)) {
      if (entries > 0) ports_.emplace(port, change.node);
      if (entries < 0) ports_.erase(ports_.find({port, change.node}));
    }
  }
}

bool UnderWay::contests_a_port(const SalvoRequest& request) const {
  if (ports_.empty()) return false;
  for (const SettingChange& change : request.settings) {
    for (const std::string& port : ports_of(change, true)) {
      for (auto each = ports_.lower_bound({port, ""}); each != ports_.end() && each->first == port; ++each) {
        if (each->second != change.node) return true;
      }
    }
  }
  return false;
}

void UnderWay::note_locking(std::span<const DestinationId> destinations, int entries) {
  for (DestinationId destination : destinations) {
    if ((locking_[destination] += entries) == 0) locking_.erase(destination);
  }
}

}  // namespace fabric::registry
