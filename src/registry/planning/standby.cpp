#include "registry/planning/standby.h"

#include "registry/planning/context.h"

namespace fabric::registry {
namespace {

// Standby flows are not reserved, so they refuse no take. The rest is for a take and its backfill while they
// are being shed. Those that nobody named leave more.
constexpr double kFullestIfNamed = 0.7;
constexpr double kFullest = 0.5;

// Unless they were named, their links must carry this share of them already, which bounds their cost in CPU
// time. It is lower once they flow, so that they do not come and go with every salvo.
constexpr double kCarriedToStart = 0.6;
constexpr double kCarriedToGoOn = 0.5;
constexpr int kFewestFlows = 32;  // among fewer, a take or two would swing that share

// They may have caused the trouble that stopped them, and it would then come back with them.
constexpr Nanos kRestAfterStrain = 10s;
constexpr Nanos kRestAfterLoss = 60s;

// A drained router has nobody to keep a flow for.
std::vector<ProcessId> last_routers(const Context& context) {
  const Plant& plant = context.plant;
  std::set<ProcessId> routers;
  for (const Process& process : plant.processes) {
    if (process.destinations.empty()) continue;
    for (const Port& port : process.ports) {
      if (plant.processes[port.peer].role == Role::router && !context.is_drained(port.peer))
        routers.insert(port.peer);
    }
  }
  return {routers.begin(), routers.end()};
}

Nanos rest_for_trouble(const Context& context, LinkId id) {
  const Paths& paths = context.transit.paths();
  const auto is_congested = [](const WayFigures& way) { return way.rate > 0 || way.loss() >= kDoubtfulLoss; };
  if (std::ranges::any_of(std::span(paths.measurements().ways).subspan(2 * std::size_t{id}, 2), is_congested))
    return kRestAfterLoss;
  const Link& link = context.plant.links[id];
  return std::max(paths.strain(link.a), paths.strain(link.b)) > Strain::none ? kRestAfterStrain : 0ns;
}

}  // namespace

// Returns whether there are new lists.
bool Standby::follow_paths(Context& context) {
  const std::pair version(context.transit.paths().shape_version(), context.state.drains()->revision);
  if (!draft_ && std::exchange(followed_, version) != version)
    draft_.emplace(context.plant, last_routers(context));
  auto lists = draft_ ? draft_->advance(context.plant, context.transit.paths()) : std::nullopt;
  if (!lists) return false;
  draft_.reset();
  if (followed_ != version) return false;  // its loads are of paths that have changed since
  named_ = lists->named;
  loads_ = std::move(lists->loads);
  for (auto& [id, router] : routers_) router.list = {};
  for (auto& [id, list] : lists->of_router) routers_[id].list = std::move(list);
  return true;
}

bool Standby::has_room(Context& context, const Router& router) const {
  return std::ranges::all_of(router.list.links, [&](LinkId link) {
    return static_cast<double>(context.reservations.admission().load(link) + loads_[link]) <=
           (named_ ? kFullestIfNamed : kFullest) * static_cast<double>(context.plant.links[link].capacity);
  });
}

bool Standby::is_cheap(Context& context, Router& router) const {
  if (router.list.flows.red_size() + router.list.flows.blue_size() < kFewestFlows) return false;
  std::int64_t all = 0;
  std::int64_t carried = 0;
  for (const LinkId link : router.list.links) {
    all += loads_[link];
    carried += std::min(context.reservations.admission().load(link), loads_[link]);
    if (const Nanos rest = rest_for_trouble(context, link); rest > 0ns)
      router.rests_until = std::max(router.rests_until, context.steady() + rest);
  }
  return context.steady() >= router.rests_until &&
         static_cast<double>(carried) >=
             (router.has_room ? kCarriedToGoOn : kCarriedToStart) * static_cast<double>(all);
}

void Standby::poll(Context& context) {
  const bool remade = follow_paths(context);
  if (routers_.empty()) return;
  if (remade) context.reservations.admission().is_standing_by = std::bind_front(&Standby::is_flowing, this);
  for (auto& [id, router] : routers_) {
    const bool room = (named_ || is_cheap(context, router)) && has_room(context, router);
    router.may_hold_list = router.may_hold_list || room || named_;
    if (std::exchange(router.has_room, room) != room || remade) send(context, id, router);
  }
}

void Standby::on_report(Context& context, ProcessId router, std::uint64_t flowing) {
  if (flowing == 0 && !routers_.contains(router)) return;
  routers_[router].flowing = flowing;
  if (context.in_service()) send(context, router, routers_[router]);
}

void Standby::send(Context& context, ProcessId id, const Router& router) {
  if (!context.log->leading() || (router.has_room && router.flowing == router.wanted())) return;
  if (router.flowing == 0 && (router.list.links.empty() || !router.may_hold_list)) return;
  pb::Control message;
  *message.mutable_standby() = router.has_room ? router.list.flows : pb::Standby();
  context.channel.send(id, message);
}

bool Standby::is_flowing(ProcessId router, FlowId flow, Plane plane) const {
  const auto found = routers_.find(router);
  if (found == routers_.end() || found->second.flowing == 0 ||
      found->second.flowing != found->second.wanted())
    return false;
  const pb::Standby& list = found->second.list.flows;
  return std::ranges::binary_search(plane == Plane::red ? list.red() : list.blue(), flow);
}

}  // namespace fabric::registry
