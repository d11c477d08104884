#include "web/nmos_registry/routing.h"

#include <boost/json.hpp>

#include "control/timing.h"

namespace fabric::nmos {
namespace {

// The leader may be calling the device with it.
bool may_be_on_its_way(const stored::Order& order, Stamp time) {
  return order.watched() && order.time() - time <= Nanos{timing::kRelayLead}.count();
}

void recall(stored::Routing& routing) {
  auto& waiting = *routing.mutable_waiting();
  *waiting.Add() = routing.delivered();
  std::rotate(waiting.begin(), std::prev(waiting.end()), waiting.end());
  *routing.mutable_delivered() = routing.before();
  routing.clear_before();
  routing.clear_followed();
  routing.clear_word();
}

bool may_play(const stored::Resource& receiver, const stored::Order& order) {
  return plays(receiver, order) || (!order.sender().empty() && plays_an_unnamed_sender(receiver));
}

}  // namespace

bool plays_an_unnamed_sender(const stored::Resource& receiver) {
  if (!receiver.peer().empty()) return false;
  boost::json::error_code error;
  const boost::json::value data = boost::json::parse(receiver.json(), error);
  const boost::json::value* active = data.find_pointer("/subscription/active", error);
  return active != nullptr && *active == true;
}

bool holds_spare(const stored::Resource& receiver, const stored::Order& order) {
  const bool may_be_spare = order.spare() || (is_of_an_earlier_release(order) && order.own_sender());
  return may_be_spare && (!has_spoken_since(receiver, order) || may_play(receiver, order));
}

void note_delivery(stored::Resource& receiver, const stored::Delivery& delivery) {
  stored::Routing& routing = *receiver.mutable_routing();
  auto& waiting = *routing.mutable_waiting();
  const auto found = std::find_if(waiting.begin(), waiting.end(),
                                  [&](const auto& each) { return each.salvo() == delivery.salvo(); });
  if (found == waiting.end() || (delivery.failure().empty() && found->recalls() != delivery.recalls()))
    return;
  stored::Order order = std::move(*found);
  waiting.erase(found);
  if (!delivery.needless()) routing.set_alarm(delivery.failure());
  if (!delivery.failure().empty()) return;
  routing.set_alarm(delivery.alarm());
  routing.clear_earlier();
  if (routing.has_before()) *routing.mutable_earlier() = routing.before();
  routing.set_earlier_followed(routing.followed());
  routing.set_followed(delivery.followed());
  const bool has_word =
      has_spoken_since(receiver, order) ? may_play(receiver, order) : plays(receiver, order);
  routing.set_word(order.watched() && !has_word ? stored::Routing::AWAITED : stored::Routing::SETTLED);
  if (routing.has_delivered()) *routing.mutable_before() = routing.delivered();
  *routing.mutable_delivered() = std::move(order);
}

void note_word(stored::Resource& receiver) {
  if (receiver.routing().word() == stored::Routing::SETTLED) return;
  stored::Routing& routing = *receiver.mutable_routing();
  routing.set_word(may_play(receiver, routing.delivered()) ? stored::Routing::SETTLED
                                                           : stored::Routing::DOUBTED);
}

bool minds_a_restart(const stored::Routing& routing, Stamp time) {
  return (routing.delivered().watched() && routing.delivered().time() > time) ||
         routing.word() == stored::Routing::AWAITED ||
         (!routing.waiting().empty() && may_be_on_its_way(routing.waiting(0), time));
}

void note_restart(stored::Routing& routing, Stamp time) {
  auto& waiting = *routing.mutable_waiting();
  if (routing.delivered().time() > time) recall(routing);
  if (routing.word() == stored::Routing::AWAITED) routing.set_word(stored::Routing::DOUBTED);
  if (!waiting.empty() && may_be_on_its_way(waiting[0], time))
    waiting[0].set_recalls(waiting[0].recalls() + 1);
}

bool has_order_of(const stored::Routing& routing, std::uint64_t salvo) {
  return routing.delivered().salvo() == salvo ||
         std::ranges::count(routing.waiting(), salvo, &stored::Order::salvo) != 0;
}

// It counts as a recall, so that a call which is under way does not settle it.
void withdraw(stored::Routing& routing, std::uint64_t salvo) {
  if (routing.delivered().salvo() == salvo) {
    recall(routing);
    if (routing.has_earlier()) *routing.mutable_before() = routing.earlier();
    routing.set_followed(routing.earlier_followed());
    routing.clear_earlier();
    routing.clear_earlier_followed();
  }
  for (stored::Order& order : *routing.mutable_waiting()) {
    if (order.salvo() != salvo) continue;
    order.set_withdrawn(true);
    order.set_recalls(order.recalls() + 1);
  }
}

}  // namespace fabric::nmos
