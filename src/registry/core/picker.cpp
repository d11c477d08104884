#include "registry/core/picker.h"

#include "control/digest.h"
#include "registry/planning/trust.h"
#include "registry/planning/twins.h"
#include "registry/planning/warnings.h"

namespace fabric::registry {
namespace {

// A pick is put off by a frame while that would spare this share of salvos a miss (journal/picking.md).
constexpr double kWorthAFrame = 0.03;
constexpr int kMostFramesPutOff = 2;  // as for a slow node's forecast

}  // namespace

void pass_on_pick(Context& context, const pb::Pick& pick) {
  pb::Control message;
  *message.mutable_pick() = pick;
  message.mutable_pick()->clear_nodes();
  for (const ProcessId node : pick.nodes()) {
    if (node < context.plant.processes.size() && context.plant.processes[node].role == Role::node)
      context.channel.send_urgent(node, message);
  }
}

Picker::Salvo& Picker::add(SalvoKey key, const SalvoResult& result, PlantTime opens, bool alone) {
  forget(key);
  Salvo& salvo = salvos_[key] = {.opens = opens, .bound = result.time, .alone = alone};
  for (const RouteResult& route : result.routes) {
    if (!is_pending(route.state) || route.destination == kNoDestination) continue;
    for (const ProcessId node : context_.plant.destinations[route.destination].nodes()) {
      salvo.parties[node].destinations.push_back(route.destination);
      Open& open = open_[route.destination];
      open = {open.salvos + 1, std::max(open.bound, result.time)};
    }
  }
  Nanos way{0};
  for (const auto& [node, party] : salvo.parties) way = std::max(way, way_to(node));
  // A lone node may pick until the bound, and its word must then come back. Others must hear by the bound.
  const PlantTime last_call = salvo.bound + (alone ? 1 : -1) * (way + timing::kLastCall);
  // By the steady clock, since the plant's time may go back.
  salvo.last_call =
      context_.steady() + std::clamp<Nanos>(last_call - context_.time(), 0ns, timing::kRequestLife);
  return salvo;
}

void Picker::begin(const Plan& plan, PlantTime forecast) {
  Salvo& salvo = add(digest(plan.result.id), plan.result, plan.opens, plan.alone);
  salvo.own = true;
  salvo.begun = context_.time();
  salvo.forecast = forecast;
  salvo.entry_at = decode_time(plan.forecast.entry_at());
}

// Those of earlier leaders. Their nodes are asked for a promise, and get the time to give it.
void Picker::find_all() {
  if (std::exchange(knows_all_, true)) return;
  term_ = context_.log->status().term;
  for (const DestinationId id : context_.state.busy().all()) {
    for (const Take& take : context_.state.timeline(id).takes) {
      if (!take.is_open()) continue;
      // An adoption may bring an open take of a salvo that is closed.
      if (const auto known = salvos_.find(take.key); known != salvos_.end() && !known->second.closed)
        continue;
      const auto record = context_.state.history().record(take.key);
      if (!record) continue;
      Salvo& salvo = add(take.key, record->result, take.opens, take.alone);
      salvo.last_call = std::max(salvo.last_call, context_.steady() + 2 * timing::kLastCall +
                                                      2 * context_.transit.to_farthest_node(context_.self));
      tell(take.key, salvo);
    }
  }
}

void Picker::release(Salvo& salvo) {
  if (std::exchange(salvo.closed, true)) return;
  for (const auto& [node, party] : salvo.parties) {
    for (const DestinationId id : party.destinations) {
      if (--open_[id].salvos == 0) open_.erase(id);
    }
  }
}

void Picker::forget(SalvoKey key) {
  if (auto found = salvos_.extract(key)) release(found.mapped());
}

void Picker::on_deposed() {
  salvos_.clear();
  open_.clear();
  knows_all_ = false;
}

PlantTime Picker::last_bound(const SalvoRequest& request) {
  find_all();
  PlantTime last;
  for (std::size_t i = 0; !open_.empty() && i < request.routes.size(); ++i) {
    if (const auto open = open_.find(request.routes[i].destination); open != open_.end())
      last = std::max(last, open->second.bound);
  }
  return last;
}

void Picker::on_ready(ProcessId node, const pb::Ready& ready) {
  find_all();
  const auto found = salvos_.find(ready.key());
  if (found == salvos_.end() || !found->second.parties.contains(node)) return;
  auto& [key, salvo] = *found;
  Party& party = salvo.parties[node];
  if (salvo.picked) return;
  const PlantTime held = decode_time(ready.picked());
  const bool holds_pick = salvo.opens <= held && held <= salvo.bound;
  if (!holds_pick && ready.term() != term_) return send(node, key, {});
  if (!std::exchange(party.ready, true)) {
    const PlantTime now = context_.time();
    score_forecast(context_, salvo.forecast, node, ready);
    salvo.written = std::max(salvo.written, decode_time(ready.written()));
    // A stall may have held up the entry, or the answer. What both had is distance.
    const Nanos back =
        now - decode_time(ready.sent()) - context_.transit.between(context_.self, node).value_or(0ns);
    party.detour = std::min(decode_time(ready.asked()) - salvo.entry_at, back);
  }
  holds_pick ? name(key, salvo, held, !salvo.alone) : decide(key, salvo);
}

bool Picker::has_ready_twins(const Salvo& salvo, ProcessId node) const {
  return is_covered(context_.plant, node, salvo.parties.at(node).destinations,
                    [&](ProcessId twin) { return salvo.parties.at(twin).ready; });
}

// Only the leader that proposed it knows that a silent node holds no pick.
void Picker::decide(SalvoKey key, Salvo& salvo) {
  const auto is_awaited = [&](const auto& each) {
    return !each.second.ready &&
           !(salvo.own && (is_past_waiting_for(context_, each.first) || has_ready_twins(salvo, each.first)));
  };
  if (!salvo.alone && std::ranges::none_of(salvo.parties, is_awaited)) {
    name(key, salvo, soonest(salvo), true);
  } else if (context_.steady() >= salvo.last_call && salvo.alone && !std::exchange(salvo.asked_again, true)) {
    // Its word may have come while this leader could not act, and its repeats have grown rare.
    salvo.last_call = context_.steady() + timing::kLastCall;
    for (const auto& [node, party] : salvo.parties) salvo.last_call += 2 * way_to(node);
    tell(key, salvo);
  } else if (context_.steady() >= salvo.last_call) {
    name(key, salvo, salvo.bound, salvo.own);
  }
}

// As it is measured. The margin is at least enough for a follower's copy, in case the leader fails between
// two nodes.
Nanos Picker::way_to(ProcessId node) const {
  Transit& transit = context_.transit;
  const Nanos least = transit.at_least(context_.self, node);
  const Nanos direct = std::max(
      transit.between(context_.self, node).value_or(0ns) - context_.lateness.in_hand(node) / 2, least);
  std::optional<Nanos> longer;
  for (const ProcessId follower : context_.plant.replicas) {
    if (follower == context_.self || !context_.log->hears(follower) || !transit.between(follower, node))
      continue;
    const Nanos by = transit.at_least(context_.self, follower) + transit.at_least(follower, node) - least;
    longer = std::min(longer.value_or(by), by);
  }
  return direct + std::max(timing::kNoise, longer.value_or(0ns) + 2 * timing::kWakeUp);
}

// The pick is all that is still to come, so the margin is for that alone, and for these nodes alone.
PlantTime Picker::soonest(const Salvo& salvo) const {
  const Plant& plant = context_.plant;
  const Nanos period = frame_period(plant.house_rate);
  const PlantTime now = context_.time_after_work();
  PlantTime time = std::max(salvo.opens, salvo.written + 1ns);
  std::vector<std::pair<ProcessId, PlantTime>> reached;
  const auto reach = [&](ProcessId node) {
    const Nanos delay = context_.lateness.of_node(context_.steady(), node).delay;
    return std::pair(way_to(node) + std::max(delay, salvo.parties.at(node).detour), node);
  };
  for (const auto& [node, party] : salvo.parties) {
    const auto is_quicker = [&, node = node](ProcessId twin) {
      return salvo.parties.at(twin).ready && (!salvo.parties.at(node).ready || reach(twin) < reach(node));
    };
    if (is_covered(plant, node, party.destinations, is_quicker)) {
      // It gets no margin, but a twin that is only further off must not have written the frame.
      const PlantTime told = std::max(now, salvo.begun + kWriteAhead) + way_to(node);
      for (const DestinationId id : party.destinations)
        time = std::max(time, instant_for(plant.destinations[id], told));
      continue;
    }
    if (!party.ready) continue;
    reached.emplace_back(node, now + reach(node).first);
    for (const DestinationId id : party.destinations)
      time = std::max(time, instant_for(plant.destinations[id], reached.back().second));
  }
  FrameNumber frame = frame_from(std::max(time, now), plant.house_rate);
  for (int put_off = 0; put_off < kMostFramesPutOff; ++put_off, ++frame) {
    // The nodes of one host are held up together, and only half of a round trip is on the way to them.
    std::map<std::pair<std::string_view, std::string_view>, std::pair<double, int>> hosts;
    for (const auto& [node, at] : reached) {
      const Destination& one = plant.destinations[salvo.parties.at(node).destinations.front()];
      const Nanos in_hand = due_at(one, first_due(one, frame_start(frame, plant.house_rate))) - at;
      auto& [shares, nodes] = hosts[{plant.processes[node].site, plant.processes[node].host}];
      shares += context_.lateness.share_held_up(node, in_hand, in_hand + period) / 2;
      ++nodes;
    }
    double spared = 0;
    for (const auto& [name, host] : hosts) spared += host.first / host.second;
    if (spared < kWorthAFrame) break;
  }
  return std::min(frame_start(frame, plant.house_rate), salvo.bound);
}

// A leader that leads again has applied all that it proposed, so it cannot pick twice.
void Picker::name(SalvoKey key, Salvo& salvo, PlantTime time, bool tells_nodes) {
  // A bound that some nodes would hear of too late goes by the log alone, whose replicas then vouch for it.
  const auto is_reached = [&](const auto& each) {
    return context_.time_after_work() + way_to(each.first) < time;
  };
  tells_nodes = tells_nodes && (time < salvo.bound || std::ranges::all_of(salvo.parties, is_reached));
  pb::Entry entry;
  if (!tells_nodes && !salvo.alone) entry.set_reach_by(epoch_ns(time - timing::kLastChance));
  entry.mutable_amend()->set_key(key);
  pb::AmendEntry::Picked& picked = *entry.mutable_amend()->mutable_picked();
  picked.set_frame(frame_from(time, context_.plant.house_rate).value);
  picked.set_time(epoch_ns(time));
  const bool has_waited = !salvo.called_off && (salvo.own || time == salvo.bound);
  for (const auto& [node, party] : salvo.parties) {
    if (has_ready_twins(salvo, node)) continue;
    for (std::size_t i = 0; has_waited && !party.ready && i < party.destinations.size(); ++i) {
      pb::Note& warning = *picked.add_warnings();
      warning.set_route(party.destinations[i]);
      warning.set_reason(describe_unready(context_.plant, node) + ", so it may cut later than the rest");
    }
  }
  const auto close = [this, key] {
    if (const auto found = salvos_.find(key); found != salvos_.end()) release(found->second);
    on_closed_();
  };
  if (!proposals_.propose(entry, close)) return;
  salvo.picked = time;
  if (tells_nodes) tell(key, salvo);
  for (const auto& [node, party] : salvo.parties) {
    if (!salvo.called_off) frames_.note_picked(party.destinations, time);
  }
}

// The followers first, so that all the nodes hear of it if any does.
void Picker::tell(SalvoKey key, const Salvo& salvo) {
  std::vector<ProcessId> nodes;
  for (const auto& [node, party] : salvo.parties) nodes.push_back(node);
  const PlantTime time = salvo.picked.value_or(PlantTime{});
  for (const ProcessId follower : context_.plant.replicas) {
    if (follower != context_.self) send(follower, key, time, nodes);
  }
  for (const ProcessId node : nodes) send(node, key, time);
}

void Picker::send(ProcessId to, SalvoKey key, PlantTime time, std::span<const ProcessId> nodes) {
  pb::Control message;
  pb::Pick& pick = *message.mutable_pick();
  pick.set_key(key);
  pick.set_term(term_);
  pick.set_time(epoch_ns(time));
  pick.mutable_nodes()->Add(nodes.begin(), nodes.end());
  context_.channel.send_urgent(to, message);
}

bool Picker::call_off(SalvoKey key) {
  find_all();
  const auto found = salvos_.find(key);
  if (found == salvos_.end()) return true;
  Salvo& salvo = found->second;
  if (salvo.own && !salvo.alone && !salvo.picked) {
    salvo.called_off = true;
    name(key, salvo, salvo.bound, false);
    salvo.called_off = salvo.picked.has_value();
  }
  return salvo.called_off;
}

SteadyTime Picker::poll() {
  find_all();
  std::erase_if(salvos_, [&](const auto& each) {
    const Salvo& salvo = each.second;
    return salvo.closed && (context_.time() > salvo.picked || context_.steady() > salvo.last_call);
  });
  SteadyTime next = SteadyTime::max();
  for (auto& [key, salvo] : salvos_) {
    if (!salvo.picked) decide(key, salvo);
    if (!salvo.picked) next = std::min(next, std::max(salvo.last_call, context_.steady() + 1ms));
  }
  return next;
}

}  // namespace fabric::registry
