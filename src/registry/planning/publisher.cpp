#include "registry/planning/publisher.h"

#include <boost/container/flat_set.hpp>

#include "base/io/sabotage.h"
#include "control/abridge.h"
#include "control/codec.h"
#include "control/digest.h"
#include "control/timing.h"
#include "registry/planning/head_start.h"
#include "registry/planning/timing.h"
#include "registry/state/heading.h"

namespace fabric::registry {
namespace {

// Calls `each(node, items)` once for every node that any of `items` concerns.
template <class Each>
void for_each_node(std::vector<std::pair<ProcessId, std::uint32_t>> items, Each each) {
  std::ranges::sort(items);
  std::vector<std::uint32_t> group;
  for (std::size_t i = 0; i < items.size(); ++i) {
    group.push_back(items[i].second);
    if (i + 1 < items.size() && items[i + 1].first == items[i].first) continue;
    each(items[i].first, group);
    group.clear();
  }
}

void add_route(pb::Hint& hint, const RouteRequest& route) {
  hint.add_destinations(route.destination);
  append_flows(*hint.mutable_flows(), route.flows);
}

}  // namespace

std::vector<RouteRequest> routes_in(const Plant& plant, const pb::Hint& notice) {
  std::vector<RouteRequest> routes;
  std::span<const std::uint32_t> rest(notice.flows().data(), notice.flows_size());
  for (const DestinationId id : notice.destinations()) {
    if (id >= plant.destinations.size() || plant.destinations[id].levels.size() > rest.size()) return {};
    const Flows flows = decode_flows(rest.first(plant.destinations[id].levels.size()));
    rest = rest.subspan(flows.size());
    routes.push_back({id, Route(flows.begin(), flows.end())});
  }
  return routes;
}

Publisher::Publisher(Context& context, const Rush& rush) : context_(context), rush_(rush) { take_edition(); }

PlantTime Publisher::earliest_cut(const SalvoRequest& request, const Plan& plan,
                                  std::span<const ProcessId> nodes) {
  if (request.frame) return frame_start(*request.frame, context_.plant.house_rate);
  if (plan.result.time != PlantTime{}) return plan.result.time;
  const ProcessId leader = context_.log->leader().value_or(context_.self);
  const Nanos entry =
      context_.transit.at_least(context_.self, leader) + context_.transit.entry(leader, nodes).assured;
  return context_.time() + std::max(entry, time_for_media(context_, context_.self, request, plan)) -
         timing::kHintDoubt;
}

// A connection that has lately failed may still be holding messages back.
bool Publisher::is_in_touch(ProcessId node) const {
  return context_.log->leading() ||
         context_.evidence.age(node) <=
             3 * timing::kReportPeriod + 2 * context_.transit.between(context_.self, node).value_or(0ns);
}

std::optional<Hinted> Publisher::hint(SalvoKey key, const SalvoRequest& request, const Plan& plan) {
  const Hinted hinted = send_hints(key, request, plan);
  for (std::size_t i = 0; i < request.routes.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted ||
        !is_in_touch(context_.node_for(request.routes[i].destination)))
      return std::nullopt;
  }
  return hinted;
}

Hinted Publisher::send_hints(SalvoKey key, const SalvoRequest& request, const Plan& plan) {
  std::vector<std::pair<ProcessId, std::uint32_t>> routes;
  boost::container::flat_set<ProcessId, std::less<>, std::vector<ProcessId>> nodes;
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    if (plan.result.routes[i].state != TakeState::accepted) continue;
    for (const ProcessId node : context_.plant.destinations[request.routes[i].destination].nodes()) {
      routes.emplace_back(node, i);
      nodes.insert(node);
    }
  }
  const Hinted hinted{context_.self, context_.time(), earliest_cut(request, plan, nodes.sequence())};
  // First, since they have furthest to go. An armed salvo's frame does not rest on them, so they need no
  // second.
  if (plan.round == 0 || !plan.seconding) send_head_starts(context_, request, plan, hinted.not_before);

  pb::Control message;
  pb::Hint& hint = *message.mutable_hint();
  hint.set_key(key);
  hint.set_round(plan.round);
  hint.set_not_before(epoch_ns(hinted.not_before));
  const bool several = routes.size() > 1;
  if (routes.size() == 1 && plan.round == 0) {
    const bool named = request.frame || plan.result.time != PlantTime{};
    hint.set_overdue(epoch_ns(hinted.not_before + (named ? 0ns : timing::kHintDoubt + timing::kWakeUp)));
  }
  for_each_node(std::move(routes), [&](ProcessId node, const std::vector<std::uint32_t>& group) {
    hint.clear_destinations();
    hint.clear_flows();
    for (std::uint32_t i : group) add_route(hint, request.routes[i]);
    send_to_node(node, message, true);
  });
  // From its election on: it hints what it holds a round trip before it can plan, and then counts on those.
  if (several && context_.log->leader() == context_.self && !plan.seconding)
    tell_followers(message, request, plan);
  return hinted;
}

// A leader cannot tell how long it was held up before its hints left, so its followers time this word. Each
// seconds them, since the leader may reach no other, and its push would cut the warm routes.
void Publisher::tell_followers(pb::Control& message, const SalvoRequest& request, const Plan& plan) {
  pb::Hint& notice = *message.mutable_hint();
  notice.clear_destinations();
  notice.clear_flows();
  for (std::size_t i = 0; i < plan.result.routes.size(); ++i) {
    if (plan.result.routes[i].state == TakeState::accepted) add_route(notice, request.routes[i]);
  }
  for (ProcessId replica : context_.plant.replicas) {
    if (replica != context_.self) context_.channel.send(replica, message);
  }
}

void Publisher::revoke_hints(const SalvoResult& result) {
  if (result.routes.size() > timing::kMostHinted || result.verb > Verb::fire) return;
  std::vector<std::pair<ProcessId, DestinationId>> rejected;
  std::set<DestinationId> standing;  // a destination that is listed twice has one route rejected
  for (const RouteResult& route : result.routes) {
    if (route.state != TakeState::rejected || route.destination >= context_.plant.destinations.size())
      continue;
    for (const ProcessId node : context_.plant.destinations[route.destination].nodes())
      rejected.emplace_back(node, route.destination);
  }
  for (std::size_t i = 0; !rejected.empty() && i < result.routes.size(); ++i) {
    if (result.routes[i].state != TakeState::rejected) standing.insert(result.routes[i].destination);
  }
  std::erase_if(rejected, [&](const auto& each) { return standing.contains(each.second); });
  for_each_node(std::move(rejected), [&](ProcessId node, const std::vector<DestinationId>& group) {
    pb::Control message;
    message.mutable_hint()->set_key(digest(result.id));
    message.mutable_hint()->mutable_revoked()->Add(group.begin(), group.end());
    context_.channel.send(node, message);
  });
}

void Publisher::on_hinted(ProcessId leader, SalvoKey key) {
  if (!context_.knows_time()) return;
  const PlantTime now = context_.time();
  while (!hinted_.empty() && abs(now - hinted_.front().second) > timing::kHintWait) hinted_.pop_front();
  hinted_.emplace_back(key, now - context_.transit.at_least(leader, context_.self));
}

// Late hints would let a salvo's warm routes cut while its cold ones miss.
bool Publisher::hints_were_late(const pb::Entry& entry) {
  if (entry.hints_by() == 0) return false;
  const PlantTime deadline = decode_time(entry.hints_by());

  // They left before the entry did, which has since been to another replica.
  Nanos way = Nanos::max();
  for (ProcessId other : context_.plant.replicas) {
    if (other != context_.self && context_.transit.between(other, context_.self))
      way = std::min(way, context_.transit.at_least(other, context_.self));
  }
  if (way == Nanos::max()) way = 0ns;
  if (context_.time() - way * (context_.log->leading() ? 2 : 1) <= deadline) return false;
  const SalvoKey key = digest(entry.salvo().result().id());
  // A new leader hints again once it can plan, and that repeat takes nothing from the hints before it.
  return std::ranges::none_of(
      hinted_, [&](const auto& notice) { return notice.first == key && notice.second <= deadline; });
}

// Of three replicas, a follower as a rule knows of a commit before the leader, whose push is then only a
// copy. In a flood that waits for many more, which spares the thread that all the log's messages pass.
bool Publisher::pushes_only_copies() const {
  const auto reaches_all = [&](ProcessId replica) {
    return replica == context_.self ||
           (context_.log->hears(replica) && context_.evidence.of(replica).locked &&
            context_.evidence.of(replica).silent.empty());
  };
  return context_.log->leading() && context_.plant.replicas.size() == 3 &&
         std::ranges::all_of(context_.plant.replicas, reaches_all);
}

void Publisher::push(const pb::Entry& applied, const std::vector<DestinationId>& changed) {
  const bool gathers = rush_.is_flood(context_.steady()) &&
                       (applied.has_settle() || (applied.has_forecast() && is_small(changed.size())));
  if (!gathers) send_gathered();
  if (applied.amend().has_picked()) last_heading_.Clear();
  std::vector<std::pair<ProcessId, DestinationId>> destinations;
  destinations.reserve(changed.size());
  Nanos longest_transit{0};
  for (DestinationId destination : changed) {
    if (context_.state.timeline(destination).revision != context_.state.revision()) continue;  // only settled
    for (const ProcessId node : context_.plant.destinations[destination].nodes()) {
      destinations.emplace_back(node, destination);
      longest_transit =
          std::max(longest_transit, context_.transit.between(context_.self, node).value_or(0ns));
    }
  }
  const bool lingers = gathers && !destinations.empty() && pushes_only_copies();
  if (gathers && !destinations.empty()) {
    send_by_ =
        std::min(send_by_, context_.steady() + (lingers ? timing::kCopiesGather : timing::kPushGather));
    if (!lingers) longest_transit += std::max(send_by_ - context_.steady(), 0ns);
  }

  const PlantTime now = context_.time();
  const Revision revision = context_.state.revision();
  while (!late_.empty() && late_.begin()->second.kept_until < now) late_.erase(late_.begin());
  const bool may_split = applied.reach_by() != 0 && changed.size() > 1;
  const PlantTime arrival = now + longest_transit + timing::push_noise(changed.size());
  if (may_split && (arrival > decode_time(applied.reach_by()) || hints_were_late(applied))) {
    late_[revision] = {applied.has_amend() ? applied.amend().key() : digest(applied.salvo().result().id()),
                       now + timing::kRequestLife};
    ++context_.counts.late_entries;
  } else if (may_split && lingers) {
    lingering_.push_back(
        {revision, digest(applied.salvo().result().id()), decode_time(applied.reach_by()) - (arrival - now)});
  }
  pb::Push heading;
  if (applied.has_forecast() && !lingers) {
    heading.set_salvo(digest(applied.salvo().result().id()));
    *heading.mutable_forecast() = applied.forecast();
    heading.set_behind((arrival - decode_time(applied.forecast().entry_at())).count());
  }
  for (const auto& [node, destination] : destinations) {
    Gathered& gathered = gathered_[node];
    if (gathered.destinations.empty()) {
      waiting_.push_back(node);
      gathered.since = std::exchange(revisions_[node], revision);
      gathered.heading = heading;
      gathered.entries = 1;
    }
    if (std::exchange(revisions_[node], revision) != revision) ++gathered.entries;
    gathered.destinations.push_back(destination);
  }
  if (!gathers) send_gathered();
  for (const auto& [name, settings] : context_.state.settings().nodes()) {
    if (settings.revision != revision) continue;
    const auto node = context_.plant.process_ids.find(name);
    if (node != context_.plant.process_ids.end() && revisions_[node->second] != revision)
      send(node->second, std::exchange(revisions_[node->second], revision), {});
  }
}

SteadyTime Publisher::poll() {
  if (context_.steady() >= send_by_) send_gathered();
  return send_by_;
}

// A replica that has left service meanwhile sends what a node lacks once it is back.
void Publisher::send_gathered() {
  send_by_ = SteadyTime::max();
  for (const Lingering& each : lingering_) {
    if (context_.time() > each.leave_by)
      late_[each.entry] = {each.salvo, context_.time() + timing::kRequestLife};
  }
  lingering_.clear();
  std::ranges::sort(waiting_);
  for (const ProcessId node : waiting_) {
    for (const DestinationId id : gathered_[node].destinations) context_.state.prefetch_for(id);
  }
  for (const ProcessId node : waiting_) {
    Gathered& gathered = gathered_[node];
    std::erase_if(gathered.destinations,
                  [&](DestinationId id) { return context_.plant.destinations[id].removed; });
    if (gathered.entries > 1) {
      std::ranges::sort(gathered.destinations);
      gathered.destinations.erase(std::unique(gathered.destinations.begin(), gathered.destinations.end()),
                                  gathered.destinations.end());
    }
    for (const DestinationId id : gathered.destinations) context_.state.prefetch_takes(id);
    if (context_.in_service()) send(node, gathered.since, gathered.destinations, gathered.heading);
    gathered.destinations.clear();
  }
  waiting_.clear();
}

void Publisher::note_report(ProcessId node, const pb::Report& report) {
  followed_by_[node] = {decode(report.era()), report.revision(), report.sitting()};
}

// A node takes any later revision, and with it forgets the sitting that shows a history to be lost. One that
// is in a later sitting than this replica knows has nothing to learn from it.
bool Publisher::follows_this_log(ProcessId node) const {
  const std::optional<Followed>& said = followed_by_[node];
  return said &&
         (said->era != context_.era() || (said->sitting <= context_.sittings.last() &&
                                          !context_.sittings.has_lost(said->revision, said->sitting)));
}

void Publisher::catch_up(ProcessId node, const pb::Report& report) {
  const bool same_era = decode(report.era()) == context_.era();
  const Revision has = same_era ? std::max(report.revision(), report.taking_in()) : 0;
  if (report.revision() > 0) ran_through_[node] = context_.state.revision();
  wants_whole_[node] = report.wants_whole();
  // Even an empty push makes a node drop what it has from another era.
  const bool holds_the_past = !same_era && report.revision() > 0;
  if (!report.locked() || (has >= revisions_[node] && !holds_the_past)) return;
  // The followers see to it. From here, this node alone might hear of a salvo in time.
  if (has > 0 && !lingering_.empty()) return;
  if (!lingering_.empty()) send_gathered();
  std::vector<DestinationId> lacking;
  for (DestinationId destination : context_.plant.processes[node].destinations) {
    if (context_.state.timeline(destination).revision > has) lacking.push_back(destination);
  }
  send(node, has, lacking);
}

// Before the time went back, so a node that starts must do so on it. If the node has run since and still
// waits with the take, only the leader had that time. So may a take have come due by a jump forward alone,
// unless it was asked for under the wrong date, or its own period reached it.
bool Publisher::came_due_unheard(DestinationId destination, const pb::Take& take) const {
  const Destination& spec = context_.plant.destinations[destination];
  const auto& [from, after] = context_.sittings.reached().jump;
  if (take.closing() || std::max(take.entry(), ran_through_[context_.node_for(spec)]) > after ||
      due_at(spec, decode_frame(take.place())) > from || !context_.knows_time())
    return false;
  const auto salvo = context_.state.history().record(take.key());
  const Period period = context_.sittings.reached().period_of(take.entry());
  return (salvo && salvo->result.asked > context_.time() + timing::kLeastJump) ||
         (period.founded != PlantTime{} && due_at(spec, decode_frame(take.place())) <= period.latest);
}

// It is withdrawn whole unless its locked part has cut, so a node starts on no part that has not.
bool Publisher::hangs_on_closing_take(SalvoKey key) const {
  if (!context_.state.closing().contains(key)) return false;
  const auto salvo = context_.state.history().record(key);
  return salvo && salvo->closes_whole && !has_partly_aired(salvo->result);
}

void Publisher::send(ProcessId node, Revision since, std::span<const DestinationId> destinations,
                     const pb::Push& heading) {
  if (SABOTAGED("lone-push") && !context_.log->leading()) return;
  if (context_.is_estranged(node) || context_.awaits_adoption(node) || !follows_this_log(node)) return;
  Pooled<pb::Control> message;
  pb::Push& push = *message->mutable_push() = heading;
  encode(context_.era(), *push.mutable_era());
  push.set_since(since);
  push.set_revision(revisions_[node]);
  push.set_sitting(context_.sittings.of(revisions_[node]));
  push.set_term(context_.log->applied_term());
  boost::container::small_vector<SalvoKey, 32> salvos;  // that are new to the node
  Pooled<pb::Timeline> timeline;
  for (DestinationId destination : destinations) {
    timeline->Clear();
    abridge(
        destination, context_.state.timeline(destination), wants_whole_[node] ? 0 : since,
        [&](const Take& take) { return is_late(destination, take); }, *timeline);
    for (pb::Take& sent : *timeline->mutable_takes()) {
      // A pick changes the frame in a heading.
      const Revision headed =
          sent.entry() + (sent.immediate() && sent.reschedules() == 0 ? sent.named_by() : 0);
      if (headed > since && (salvos.empty() || salvos.back() != sent.key())) salvos.push_back(sent.key());
      const auto take = [&]() -> const Take& {
        return *context_.state.timeline(destination).find(sent.entry(), decode_frame(sent.place()));
      };
      if (since == 0 && hangs_on_closing_take(sent.key())) sent.set_closing(true);
      if (sent.closing() &&
          context_.evidence.takes().has_ever_aired(context_.plant, context_.era(), destination, take()))
        sent.set_aired(true);
      if (since == 0 && came_due_unheard(destination, sent)) sent.set_aired(true);
    }
    timeline->SerializeToString(push.add_timelines());
  }
  if (const auto& settings = settings_of(node); settings.revision > since) {
    for (const auto& [key, setting] : settings.by_key) {
      if (setting->revision() <= since) continue;
      *push.add_settings() = *setting;
      for (const pb::Setting::Value& value : setting->values()) salvos.push_back(value.salvo());
    }
  }
  std::ranges::sort(salvos);
  salvos.erase(std::unique(salvos.begin(), salvos.end()), salvos.end());
  for (const SalvoKey key : salvos) add_heading(key, push);
  send_to_node(node, *message, heading.has_forecast());
}

// Where packets are being lost, a stream's resend would cost a take a frame or more. Elsewhere the copies
// would only be work for the routers and the node, since several replicas send each of these already.
void Publisher::send_to_node(ProcessId node, pb::Control& message, bool is_awaited) {
  if (is_awaited && context_.doubts.any_link(context_.steady()))
    return context_.channel.send_urgent(node, message);
  context_.channel.send(node, message);
}

// It is made once for all the nodes of a salvo.
void Publisher::add_heading(SalvoKey key, pb::Push& push) {
  if (last_heading_.key() != key) {
    const auto record = context_.state.history().record(key);
    if (!record) return;
    Pooled<pb::Record> heading;
    encode_heading(*record, *heading);
    list_needed(context_.state, *record, *heading);
    last_heading_.set_key(key);
    heading->SerializeToString(last_heading_.mutable_record());
  }
  *push.add_salvos() = last_heading_;
}

const Settings::OfNode& Publisher::settings_of(ProcessId node) const {
  return context_.state.settings().of(context_.plant.processes[node].name);
}

bool Publisher::is_late(DestinationId destination, const Take& take) const {
  if (SABOTAGED("lone-push") || SABOTAGED("always-vouch")) return false;
  if (take.named_by > unseen_through_) {
    const auto late = late_.find(take.named_by);
    return late != late_.end() && late->second.salvo == take.key;
  }
  const Destination& spec = context_.plant.destinations[destination];
  return due_at(spec, take.frame) < std::min(resumed_at_, context_.time()) +
                                        timing::prefetch(spec.times().longest_from(context_.time()));
}

void Publisher::offer_edition(ProcessId to) {
  if (to == context_.self) return;
  pb::Control message;
  message.set_edition(context_.plant.edition.record);
  context_.channel.send(to, message);
}

void Publisher::probe(ProcessId node) {
  pb::Control message;
  message.set_probe(true);
  context_.channel.send(node, message);
}

void Publisher::resume() {
  for (const ProcessId node : std::exchange(waiting_, {})) gathered_[node].destinations.clear();
  late_.clear();
  lingering_.clear();
  last_heading_.Clear();
  unseen_through_ = context_.state.revision();
  resumed_at_ = context_.time();
  for (ProcessId node = 0; node < revisions_.size(); ++node) {
    revisions_[node] = settings_of(node).revision;
    for (DestinationId destination : context_.plant.processes[node].destinations) {
      revisions_[node] = std::max(revisions_[node], context_.state.timeline(destination).revision);
    }
    if (revisions_[node] != 0) probe(node);
  }
}

}  // namespace fabric::registry
