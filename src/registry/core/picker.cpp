#include "registry/core/picker.h"

#include "control/digest.h"
#include "registry/planning/trust.h"
#include "registry/planning/twins.h"
#include "registry/planning/warnings.h"

namespace fabric::registry {
namespace {

using Picked = pb::AmendEntry::Picked;

// A pick is put off by a frame if that would spare this share of salvos a miss, at nodes that it would reach
// with little in hand. More would fail fewer on starved hosts, and delay them all (journal/picking.md).
constexpr double kWorthAFrame = 0.03;
constexpr Nanos kMostInHand = 8ms;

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

Picker::Salvo& Picker::add(SalvoKey key, const SalvoResult& result, PlantTime opens, bool alone,
                           Revision entry) {
  forget(key);
  Salvo& salvo = salvos_[key] = {.opens = opens, .bound = result.time, .alone = alone, .turn = entry};
  turns_ = std::max(turns_, entry);
  const bool is_logged = context_.state.history().knows(key);
  for (const RouteResult& route : result.routes) {
    if (!is_pending(route.state) || route.destination == kNoDestination) continue;
    for (const ProcessId node : context_.plant.destinations[route.destination].nodes()) {
      salvo.parties[node].destinations.push_back(route.destination);
      open_[route.destination].push_back(key);
    }
    for (const Take& take : context_.state.timeline(route.destination).takes) {
      if (take.place > route.frame) break;
      // An earlier leader may have let a cue in ahead of it.
      const bool is_cue = is_logged && !take.immediate && !take.repair && take.entry > entry;
      if (const auto cue = is_cue ? context_.state.history().record(take.key) : nullptr;
          cue && cue->result.time < result.time)
        salvo.after = std::max(salvo.after, cue->result.time + 1ns);
      if (take.immediate && !take.is_open() && take.entry < entry)
        salvo.after = std::max(salvo.after,
                               due_at(context_.plant.destinations[route.destination], take.place - 1) + 1ns);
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
  Salvo& salvo = add(digest(plan.result.id), plan.result, plan.opens, plan.alone, turns_ + 1);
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
      Salvo& salvo = add(take.key, record->result, take.opens, take.alone, take.entry);
      salvo.last_call = std::max(salvo.last_call, context_.steady() + 2 * timing::kLastCall +
                                                      2 * context_.transit.to_farthest_node(context_.self));
      tell(take.key, salvo);
    }
  }
}

void Picker::release(SalvoKey key, Salvo& salvo) {
  if (std::exchange(salvo.closed, true)) return;
  for (const auto& [node, party] : salvo.parties) {
    for (const DestinationId id : party.destinations) {
      auto& keys = open_[id];
      keys.erase(std::ranges::find(keys, key));
      if (keys.empty()) open_.erase(id);
    }
  }
}

void Picker::forget(SalvoKey key) {
  if (auto found = salvos_.extract(key)) release(key, found.mapped());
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
    const auto open = open_.find(request.routes[i].destination);
    if (open == open_.end()) continue;
    for (const SalvoKey key : open->second) last = std::max(last, salvos_.at(key).bound);
  }
  return last;
}

std::set<SalvoKey> Picker::passing(const SalvoRequest& cue) {
  find_all();
  std::set<SalvoKey> keys;
  for (std::size_t i = 0; !open_.empty() && i < cue.routes.size(); ++i) {
    const auto open = open_.find(cue.routes[i].destination);
    if (open == open_.end()) continue;
    for (const SalvoKey key : open->second) {
      const Salvo& salvo = salvos_.at(key);
      if (!salvo.picked && *cue.frame < frame_from(salvo.bound, context_.plant.house_rate)) keys.insert(key);
    }
  }
  return keys;
}

bool Picker::may_pass(const SalvoRequest& cue) { return !passing(cue).empty(); }

// A salvo that only this leader can pick comes after the cue, and not on its instant, where it would be the
// earlier of the two. Any other may have a pick already, so the log must have its place before it has the
// cue.
void Picker::make_way(const SalvoRequest& cue) {
  for (const SalvoKey key : passing(cue)) {
    Salvo& salvo = salvos_.at(key);
    if (salvo.own && !salvo.alone) {
      salvo.after = std::max(salvo.after, frame_start(*cue.frame, context_.plant.house_rate) + 1ns);
    } else {
      give_up(key, salvo, context_.self);
    }
  }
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
  if (!holds_pick && ready.term() != term_) {
    pb::Control question = word_of(key, salvo);
    return context_.channel.send_urgent(node, question);
  }
  if (!std::exchange(party.ready, true)) {
    const PlantTime now = context_.time();
    score_forecast(context_, salvo.forecast, node, ready);
    if (const PlantTime written = decode_time(ready.written()); written > salvo.written)
      std::tie(salvo.written, salvo.writer) = std::pair(written, node);
    // A stall may have held up the entry, or the answer. What both had is distance.
    const Nanos back =
        now - decode_time(ready.sent()) - context_.transit.between(context_.self, node).value_or(0ns);
    party.detour = std::min(decode_time(ready.asked()) - salvo.entry_at, back);
  }
  holds_pick ? name(key, salvo, {held, Picked::NODE, node}, !salvo.alone) : decide(key, salvo);
}

bool Picker::has_ready_twins(const Salvo& salvo, ProcessId node) const {
  return has_stand_ins(context_.plant, node, salvo.parties.at(node).destinations,
                       [&](ProcessId twin) { return salvo.parties.at(twin).ready; });
}

// Only the leader that proposed it knows that a silent node holds no pick. And only a node's word lets a take
// pass an earlier one.
bool Picker::is_awaited(const Salvo& salvo, ProcessId node) const {
  const Party& party = salvo.parties.at(node);
  const auto follows_open = [&](DestinationId id) {
    return salvos_.at(open_.at(id).front()).turn < salvo.turn;
  };
  if (salvo.own && has_ready_twins(salvo, node)) return false;
  return !party.ready && (!salvo.own || !is_past_waiting_for(context_, node) ||
                          std::ranges::any_of(party.destinations, follows_open));
}

void Picker::decide(SalvoKey key, Salvo& salvo) {
  const auto awaited =
      std::ranges::find_if(salvo.parties, [&](const auto& each) { return is_awaited(salvo, each.first); });
  if (!salvo.alone && awaited == salvo.parties.end()) {
    name(key, salvo, soonest(salvo), true);
  } else if (context_.steady() >= salvo.last_call && salvo.alone && !std::exchange(salvo.asked_again, true)) {
    // Its word may have come while this leader could not act, and its repeats have grown rare.
    salvo.last_call = context_.steady() + timing::kLastCall;
    for (const auto& [node, party] : salvo.parties) salvo.last_call += 2 * way_to(node);
    tell(key, salvo);
  } else if (context_.steady() >= salvo.last_call) {
    give_up(key, salvo, awaited == salvo.parties.end() ? context_.self : awaited->first);
  }
}

// One that an earlier leader may have picked is dated by the salvos before it, so those go first.
void Picker::give_up(SalvoKey key, Salvo& salvo, ProcessId awaited) {
  if (salvo.picked) return;
  std::set<SalvoKey> earlier;
  for (const auto& [node, party] : salvo.parties) {
    for (std::size_t i = 0; !salvo.own && i < party.destinations.size(); ++i) {
      for (const SalvoKey other : open_.at(party.destinations[i])) {
        if (salvos_.at(other).turn < salvo.turn) earlier.insert(other);
      }
    }
  }
  for (const SalvoKey other : earlier) {
    give_up(other, salvos_.at(other), awaited);
    if (!salvos_.at(other).picked) return;
  }
  name(key, salvo, {salvo.bound, Picked::BOUND, awaited}, salvo.own);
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
Picker::Choice Picker::soonest(const Salvo& salvo) const {
  const Plant& plant = context_.plant;
  const Nanos period = frame_period(plant.house_rate);
  const PlantTime now = context_.time_after_work();
  Choice choice{now, Picked::WAY, context_.self};
  const auto wait_for = [&](Choice other) {
    other.time = frame_start(frame_from(other.time, plant.house_rate), plant.house_rate);
    if (other.time > choice.time) choice = other;
  };
  std::vector<std::pair<ProcessId, PlantTime>> reached;
  const auto reach = [&](ProcessId node) {
    const Nanos delay = context_.lateness.of_node(context_.steady(), node).delay;
    return std::pair(way_to(node) + std::max(delay, salvo.parties.at(node).detour), node);
  };
  for (const auto& [node, party] : salvo.parties) {
    const auto is_quicker = [&, node = node](ProcessId twin) {
      return salvo.parties.at(twin).ready && (!salvo.parties.at(node).ready || reach(twin) < reach(node));
    };
    if (has_stand_ins(plant, node, party.destinations, is_quicker)) {
      // It gets no margin, but a twin that is only further off must not have written the frame.
      const PlantTime told = std::max(now, salvo.begun + kWriteAhead) + way_to(node);
      for (const DestinationId id : party.destinations)
        wait_for({instant_for(plant.destinations[id], told), Picked::WAY, node});
      continue;
    }
    if (!party.ready) continue;
    // Where messages are often held up for as long, both of those may have been by chance.
    const bool is_habit =
        context_.lateness.share_held_up(node, party.detour / 2, Nanos::max()) > kWorthAFrame;
    const Nanos delay =
        std::max(context_.lateness.of_node(context_.steady(), node).delay, is_habit ? 0ns : party.detour);
    reached.emplace_back(node, now + way_to(node) + delay);
    PlantTime time = now;
    for (const DestinationId id : party.destinations)
      time = std::max(time, instant_for(plant.destinations[id], reached.back().second));
    wait_for({time, Picked::WAY, node});
  }
  wait_for({salvo.written + 1ns, Picked::WRITTEN, salvo.writer});
  wait_for({std::max({salvo.opens, salvo.after, now}), Picked::ORDER, context_.self});
  // The nodes of one host are held up together, and only half of a round trip is on the way to them.
  std::map<std::pair<std::string_view, std::string_view>, std::pair<double, int>> hosts;
  std::pair<double, ProcessId> worst;
  for (const auto& [node, at] : reached) {
    const Destination& one = plant.destinations[salvo.parties.at(node).destinations.front()];
    const Nanos in_hand = due_at(one, first_due(one, choice.time)) - at;
    if (in_hand >= kMostInHand || has_ready_twins(salvo, node)) continue;
    const double share = context_.lateness.share_held_up(node, in_hand, in_hand + period) / 2;
    auto& [shares, nodes] = hosts[{plant.processes[node].site, plant.processes[node].host}];
    shares += share;
    ++nodes;
    worst = std::max(worst, {share, node});
  }
  double spared = 0;
  for (const auto& [name, host] : hosts) spared += host.first / host.second;
  if (spared >= kWorthAFrame) wait_for({choice.time + 1ns, Picked::HOLD_UPS, worst.second});
  choice.time = std::min(choice.time, salvo.bound);
  return choice;
}

// The soonest instant that a node which was not heard may hold. If the salvo had a later one, that node's
// route could turn out to have cut before it. But it must keep its place behind the salvos before it.
PlantTime Picker::soonest_unheard(SalvoKey key, const Salvo& salvo) const {
  PlantTime time = salvo.opens;
  for (const auto& [node, party] : salvo.parties) {
    for (const DestinationId id : party.destinations) {
      for (const Take& take : context_.state.timeline(id).takes) {
        if (take.key == key) break;
        const auto record = take.repair ? nullptr : context_.state.history().record(take.key);
        if (!record) continue;
        const auto other = salvos_.find(take.key);
        const PlantTime dated =
            other != salvos_.end() && other->second.picked ? other->second.dated : record->result.time;
        const PlantTime placed = due_at(context_.plant.destinations[id], take.place - 1) + 1ns;
        const bool is_later_cue = !salvo.own && take.entry > salvo.turn;
        time = std::max(time, take.immediate ? std::min(dated, placed) : dated + (is_later_cue ? 1ns : 0ns));
      }
    }
  }
  const Rate house = context_.plant.house_rate;
  return std::min(frame_start(frame_from(time, house), house), salvo.bound);
}

// Of two open salvos for one destination, the later must not be picked for a sooner frame once the other has
// its own. If the later is picked first, it replaces that route.
void Picker::keep_order(SalvoKey key, const Salvo& salvo) {
  for (const auto& [node, party] : salvo.parties) {
    frames_.note_picked(party.destinations, *salvo.picked);
    for (const DestinationId id : party.destinations) {
      for (const SalvoKey other_key : open_.at(id)) {
        Salvo& other = salvos_.at(other_key);
        if (other.turn > salvo.turn) other.after = std::max(other.after, *salvo.picked);
        if (other.turn < salvo.turn && !other.picked) other.passed_by[key] = *salvo.picked;
      }
    }
  }
}

// A leader that leads again has applied all that it proposed, so it cannot pick twice.
void Picker::name(SalvoKey key, Salvo& salvo, Choice choice, bool tells_nodes) {
  const PlantTime time = choice.time;
  // A bound that some nodes would hear of too late goes by the log alone, whose replicas then vouch for it.
  const auto is_reached = [&](const auto& each) {
    return context_.time_after_work() + way_to(each.first) < time;
  };
  tells_nodes = tells_nodes && (time < salvo.bound || std::ranges::all_of(salvo.parties, is_reached));
  pb::Entry entry;
  if (!tells_nodes && !salvo.alone) entry.set_reach_by(epoch_ns(time - timing::kLastChance));
  entry.mutable_amend()->set_key(key);
  Picked& picked = *entry.mutable_amend()->mutable_picked();
  picked.set_frame(frame_from(time, context_.plant.house_rate).value);
  picked.set_time(epoch_ns(time));
  picked.set_holds_back_later(salvo.own && !salvo.called_off);
  picked.set_made(epoch_ns(context_.time()));
  picked.set_cause(choice.cause);
  picked.set_node(choice.node);
  PlantTime dated = time;
  if (choice.cause == Picked::BOUND && (salvo.alone || !salvo.own)) {
    dated = soonest_unheard(key, salvo);
    picked.set_soonest_time(epoch_ns(dated));
    picked.set_soonest_frame(frame_from(dated, context_.plant.house_rate).value);
  }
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
    if (const auto found = salvos_.find(key); found != salvos_.end()) release(key, found->second);
    on_closed_();
  };
  if (!proposals_.propose(entry, close)) return;
  salvo.picked = time;
  salvo.dated = dated;
  if (tells_nodes) tell(key, salvo);
  if (!salvo.called_off && !salvo.closed) keep_order(key, salvo);
}

// The followers first, so that all the nodes hear of it if any does.
void Picker::tell(SalvoKey key, const Salvo& salvo) {
  pb::Control message = word_of(key, salvo);
  for (const auto& [node, party] : salvo.parties) message.mutable_pick()->add_nodes(node);
  for (const ProcessId follower : context_.plant.replicas) {
    if (follower != context_.self) context_.channel.send_urgent(follower, message);
  }
  pass_on_pick(context_, message.pick());
}

pb::Control Picker::word_of(SalvoKey key, const Salvo& salvo) const {
  const auto fill = [&](pb::Pick& pick, SalvoKey of, PlantTime time) {
    pick.set_key(of);
    pick.set_term(term_);
    pick.set_time(epoch_ns(time));
  };
  pb::Control message;
  fill(*message.mutable_pick(), key, salvo.picked.value_or(PlantTime{}));
  for (const auto& [later, time] : salvo.passed_by)
    fill(*message.mutable_pick()->add_passed_by(), later, time);
  return message;
}

bool Picker::call_off(SalvoKey key) {
  find_all();
  const auto found = salvos_.find(key);
  if (found == salvos_.end()) return true;
  Salvo& salvo = found->second;
  if (salvo.own && !salvo.alone && !salvo.picked) {
    salvo.called_off = true;
    name(key, salvo, {salvo.bound, Picked::BOUND, context_.self}, false);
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
