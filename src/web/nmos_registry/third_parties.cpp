#include "web/nmos_registry/third_parties.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/json.hpp>

#include "control/timing.h"
#include "registry/planning/sources.h"
#include "web/nmos/calls.h"

namespace fabric::nmos {
namespace {

namespace json = boost::json;

constexpr int kMaxOrders = 16;
constexpr std::size_t kMostServers = 6;  // of one device, since all are asked at once

struct Refused : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A receiver has one level, which is named after its essence. Null disconnects it.
std::string wanted_source(const std::string& asked, const std::string& level) {
  json::error_code error;
  const json::value route = json::parse(asked, error);
  if (!route.is_object()) throw Refused("the route cannot be read");
  const json::value* source = nullptr;
  for (const auto& [key, name] : route.get_object()) {
    if (key == level || (key == "source" && source == nullptr)) source = &name;
    if (key != level && key != "source" && key != "destination" && !name.is_null())
      throw Refused(fmt::format("the receiver takes {} only", level));
  }
  if (source == nullptr) throw Refused(fmt::format("the route names no source or {}", level));
  if (*source == "") throw Refused("the source's name is empty");
  return source->is_string() ? std::string(source->get_string()) : "";
}

// A device would refuse it only when it is handed over, and seldom says why.
void check_media_type(const stored::Resource& receiver, std::string_view offered, const std::string& source) {
  const auto& taken = receiver.media_types();
  if (taken.empty() ||
      std::ranges::any_of(taken, [&](const auto& type) { return boost::iequals(type, offered); }))
    return;
  throw Refused(
      fmt::format("\"{}\" sends {}, but the receiver takes {}", source, offered, fmt::join(taken, ", ")));
}

void use_own_sender(const OwnNames& names, FlowId flow, const stored::Resource& receiver,
                    stored::Order& order) {
  if (flow == kNoFlow) throw Refused(fmt::format("\"{}\" sends no {}", order.source(), receiver.essence()));
  check_media_type(receiver, media_type(names.plant().flows[flow].format), order.source());
  order.set_source(names.name_of(flow, receiver.essence()));
  order.set_sender(names.resources().sender_id(flow));
  order.set_manifest(names.resources().manifest_href(flow));
  order.set_own_sender(true);
  order.set_spare(names.plant().flows[flow].spare);
}

void use_registered_sender(const Plant& plant, const FindRecord& find, const Record& sender,
                           const stored::Resource& receiver, stored::Order& order) {
  if (!sender || kind_of(*sender) != Kind::sender)
    throw Refused(fmt::format("\"{}\" is no longer registered", order.source()));
  const std::string& essence = receiver.essence();
  const Record flow = find(sender->peer());
  if (!sender->rtp() || !flow || flow->essence() != essence)
    throw Refused(fmt::format("\"{}\" sends no {} over RTP", order.source(), essence));
  if (sender->hrefs_size() == 0 || !may_call(plant, sender->hrefs(0)))
    throw Refused(fmt::format("\"{}\" has no manifest_href within allowed_networks", order.source()));
  for (const std::string& offered : flow->media_types()) check_media_type(receiver, offered, order.source());
  order.set_sender(sender->id());
  order.set_manifest(sender->hrefs(0));
}

// An exact name goes before one in another case, and then the plant's before a registered one.
void choose_sender(const Ledger& ledger, const OwnNames& names, const stored::Resource& receiver,
                   stored::Order& order) {
  const std::string name = order.source();
  const Record sender = ledger.named(Kind::sender, name);
  const bool exact = (sender && sender->id() == name) || ledger.knows_label(Kind::sender, name);
  auto flow = names.flow(name, receiver.essence());
  if (!flow && !exact) flow = names.flow_in_any_case(name, receiver.essence());
  if (flow) return use_own_sender(names, *flow, receiver, order);
  if (!sender) throw Refused(fmt::format("no source, and no one registered sender, is called \"{}\"", name));
  if (!exact) order.set_source(sender->label());
  use_registered_sender(names.plant(), finder(ledger), sender, receiver, order);
}

void check_receiver(const Plant& plant, const FindRecord& find, const stored::Resource& receiver) {
  if (!receiver.rtp()) throw Refused("the receiver does not take RTP");
  if (connection_apis(plant, find, receiver).empty())
    throw Refused("its device has no IS-05 Connection API at an address within allowed_networks");
}

// A device holds one scheduled activation, so a take must follow any that it may be handed before this one is
// stored. Each is handed over once the one before has cut. Takes at once keep their order.
PlantTime earliest_for(const stored::Routing& routing, PlantTime now) {
  PlantTime free = std::max(now, time_of(routing.delivered()));
  for (const stored::Order& order : routing.waiting()) {
    const bool at_once =
        !order.scheduled() && !is_of_an_earlier_release(order) && time_of(order) < now + timing::kFarAhead;
    if (at_once || std::max(free, time_of(order) - timing::kRelayLead) < now + kDeliveryTime)
      free = std::max(free, time_of(order));
  }
  return free + kDeliveryTime;
}

stored::Order make_order(const Ledger& ledger, const OwnNames& names, const stored::Resource& receiver,
                         const RouteRequest& route) {
  check_receiver(names.plant(), finder(ledger), receiver);
  if (receiver.routing().waiting_size() >= kMaxOrders)
    throw Refused(fmt::format("the destination already has {} takes waiting", kMaxOrders));
  stored::Order order;
  order.set_receiver(receiver.id());
  order.set_name(route.name);
  order.set_outlasts(true);
  order.set_watched(true);
  order.set_source(wanted_source(route.asked, receiver.essence()));
  if (!order.source().empty()) choose_sender(ledger, names, receiver, order);
  return order;
}

}  // namespace

std::vector<std::string> connection_apis(const Plant& plant, const FindRecord& find,
                                         const stored::Resource& receiver) {
  const Record device = find(receiver.parent());
  std::vector<std::string> apis;
  for (const std::string& href : device->hrefs()) {
    if (apis.size() < kMostServers && may_call(plant, href) && href.find('?') == std::string::npos &&
        std::ranges::count(apis, server_of(href), server_of) == 0)
      apis.push_back(href.ends_with('/') ? href : href + '/');
  }
  return apis;
}

FlowId flow_of(const OwnNames& names, const stored::Order& order, const std::string& essence) {
  return order.own_sender() ? names.flow(order.source(), essence).value_or(kNoFlow) : kNoFlow;
}

const RouteResult* route_of(const registry::Record* record, const stored::Order& order) {
  if (record == nullptr) return nullptr;
  const auto route = std::ranges::find_if(record->result.routes, [&](const RouteResult& each) {
    return each.name == order.name() && each.state != TakeState::rejected;
  });
  return route == record->result.routes.end() ? nullptr : &*route;
}

std::string renew(const registry::Context& context, const Ledger& ledger, const OwnNames& names,
                  stored::Order& order) try {
  const Record receiver = ledger.find(order.receiver());
  if (!receiver || kind_of(*receiver) != Kind::receiver) return kDeparted;
  check_receiver(names.plant(), finder(ledger), *receiver);
  if (order.sender().empty()) return "";
  if (!order.own_sender()) {
    use_registered_sender(names.plant(), finder(ledger), ledger.find(order.sender()), *receiver, order);
    return "";
  }
  const FlowId flow = flow_of(names, order, receiver->essence());
  use_own_sender(names, flow, *receiver, order);
  return order.forced() || is_of_an_earlier_release(order) ? "" : registry::absence(context, flow);
} catch (const Refused& refused) {
  return refused.what();
}

bool can_take(const OwnNames& names, const FindRecord& find, const stored::Resource& receiver,
              const std::string& sender) try {
  check_receiver(names.plant(), find, receiver);
  if (sender.empty()) return true;
  stored::Order order;
  const FlowId flow = names.flow_of_sender(sender);
  if (flow == kNoFlow) {
    use_registered_sender(names.plant(), find, find(sender), receiver, order);
    return true;
  }
  use_own_sender(names, flow, receiver, order);
  return flow_of(names, order, receiver.essence()) == flow;
} catch (const Refused&) {
  return false;
}

std::optional<registry::Relay> check_order(const Ledger& ledger, const OwnNames& names,
                                           const RouteRequest& route, bool force, PlantTime now,
                                           const StreamOf& stream_of) try {
  const Record receiver = ledger.named(Kind::receiver, route.name);
  if (!receiver) return std::nullopt;
  stored::Order order = make_order(ledger, names, *receiver, route);
  order.set_forced(force);
  const FlowId flow = flow_of(names, order, receiver->essence());
  if (order.spare() && stream_of) order.set_stream(stream_of(flow));
  return registry::Relay{.earliest = earliest_for(receiver->routing(), now),
                         .order = order.SerializeAsString(),
                         .id = receiver->id(),
                         .flow = flow};
} catch (const Refused& refused) {
  return registry::Relay{.refusal = refused.what()};
}

// Only on the device's word, since another controller may have switched it before the take, or since.
std::string undo_order(const Ledger& ledger, const OwnNames& names, SalvoKey salvo, RouteRequest& route,
                       PlantTime now, const StreamOf& stream_of) try {
  const Record receiver = ledger.named(Kind::receiver, route.name);
  if (!receiver) return "skipped: it is no longer registered under that name";
  const stored::Routing& routing = receiver->routing();
  const stored::Order& last = routing.delivered();
  const auto& waiting = routing.waiting();
  if (std::ranges::count(waiting, salvo, &stored::Order::salvo) != 0 ||
      (last.salvo() == salvo && time_of(last) > now))
    return "skipped: its take has not fired yet";
  if (last.salvo() != salvo || (!waiting.empty() && time_of(waiting[0]) < now + 2 * kDeliveryTime))
    return "skipped: changed since";
  if (!plays(*receiver, last)) return "skipped: its device does not say that it plays that take";
  if (!routing.followed())
    return "skipped: nobody can say what it played before; take the source that you want";
  const std::string& source = routing.before().source();
  const RouteRequest back{
      .name = route.name,
      .asked =
          json::serialize(json::object{{"source", source.empty() ? json::value() : json::value(source)}})};
  if (make_order(ledger, names, *receiver, back).sender() != routing.before().sender())
    return fmt::format("skipped: \"{}\" is now the name of another sender", source);
  const StreamTag carried =
      stream_of ? stream_of(flow_of(names, routing.before(), receiver->essence())) : kUntagged;
  if (carried != kUntagged && carried != routing.before().stream())
    return fmt::format("skipped: \"{}\" has been given another stream since", source);
  route.asked = back.asked;
  return {};
} catch (const Refused& refused) {
  return fmt::format("skipped: {}", refused.what());
}

}  // namespace fabric::nmos
