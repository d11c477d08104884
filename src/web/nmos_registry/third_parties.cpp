#include "web/nmos_registry/third_parties.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/json.hpp>
#include <boost/url/parse.hpp>

#include "control/timing.h"
#include "plant/networks.h"
#include "registry/planning/sources.h"

namespace fabric::nmos {
namespace {

namespace json = boost::json;

constexpr int kMaxOrders = 16;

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

// "cam1" stands for its first flow of that essence, and "cam1:audio2" for that level. Nothing if the plant
// has no such source, and kNoFlow if that has no such flow.
std::optional<FlowId> own_flow(const Plant& plant, const std::string& name, const std::string& essence) {
  const std::size_t colon = plant.source_ids.contains(name) ? std::string::npos : name.rfind(':');
  const auto source = plant.source_ids.find(name.substr(0, colon));
  if (source == plant.source_ids.end()) return std::nullopt;
  for (const FlowId flow : plant.sources[source->second].flows) {
    const std::string& level = plant.flows[flow].level;
    if (level.starts_with(essence) && (colon == std::string::npos || level == name.substr(colon + 1)))
      return flow;
  }
  return kNoFlow;
}

bool choose_own_sender(const Resources& resources, const stored::Resource& receiver, stored::Order& order) {
  const auto flow = own_flow(resources.plant(), order.source(), receiver.essence());
  if (!flow) return false;
  if (*flow == kNoFlow) throw Refused(fmt::format("\"{}\" sends no {}", order.source(), receiver.essence()));
  check_media_type(receiver, media_type(resources.plant().flows[*flow].format), order.source());
  order.set_sender(resources.sender_id(*flow));
  order.set_manifest(resources.manifest_href(*flow));
  order.set_own_sender(true);
  return true;
}

void choose_registered_sender(const Plant& plant, const Ledger& ledger, const stored::Resource& receiver,
                              stored::Order& order) {
  const std::string& essence = receiver.essence();
  const Record sender = ledger.named(Kind::sender, order.source());
  if (!sender)
    throw Refused(fmt::format("no source, and no one registered sender, is called \"{}\"", order.source()));
  const Record flow = ledger.find(sender->peer());
  if (!sender->rtp() || !flow || flow->essence() != essence)
    throw Refused(fmt::format("\"{}\" sends no {} over RTP", order.source(), essence));
  if (sender->hrefs_size() == 0 || !may_call(plant, sender->hrefs(0)))
    throw Refused(fmt::format("\"{}\" has no manifest_href within allowed_networks", order.source()));
  for (const std::string& offered : flow->media_types()) check_media_type(receiver, offered, order.source());
  order.set_sender(sender->id());
  order.set_manifest(sender->hrefs(0));
}

// A device holds one scheduled activation, so a take must follow any that it may be handed before this one is
// stored. Each is handed over once the one before has cut.
PlantTime earliest_for(const stored::Routing& routing, PlantTime now) {
  PlantTime free = std::max(now, time_of(routing.delivered()));
  for (const stored::Order& order : routing.waiting()) {
    if (std::max(free, time_of(order) - timing::kRelayLead) < now + kDeliveryTime)
      free = std::max(free, time_of(order));
  }
  return free + kDeliveryTime;
}

stored::Order make_order(const Ledger& ledger, const Resources& resources, const stored::Resource& receiver,
                         const RouteRequest& route) {
  if (!receiver.rtp()) throw Refused("the receiver does not take RTP");
  if (connection_api(resources.plant(), ledger, receiver).empty())
    throw Refused("its device has no IS-05 Connection API at an address within allowed_networks");
  if (receiver.routing().waiting_size() >= kMaxOrders)
    throw Refused(fmt::format("the destination already has {} takes waiting", kMaxOrders));
  stored::Order order;
  order.set_receiver(receiver.id());
  order.set_name(route.name);
  order.set_outlasts(true);
  order.set_source(wanted_source(route.asked, receiver.essence()));
  if (!order.source().empty() && !choose_own_sender(resources, receiver, order))
    choose_registered_sender(resources.plant(), ledger, receiver, order);
  return order;
}

ThirdParty row_of(const Plant& plant, const stored::Resource& receiver, bool unique_label, PlantTime now) {
  const stored::Routing& routing = receiver.routing();
  const std::string& label = receiver.label();
  const bool obeys = receiver.peer() == routing.delivered().sender();
  ThirdParty row{.name = !label.empty() && unique_label && !plant.destination_ids.contains(label)
                             ? label
                             : receiver.id(),
                 .id = receiver.id(),
                 .level = receiver.essence(),
                 .wanted = routing.delivered().source(),
                 .active = obeys ? routing.delivered().source() : receiver.peer(),
                 .alarm = routing.alarm()};
  for (const stored::Order& order : routing.waiting()) {
    if (time_of(order) <= now + kDeliveryTime) row.wanted = order.source();
    row.awaited.push_back(flow_of(plant, order, receiver.essence()));
  }
  if (time_of(routing.delivered()) > now)
    row.awaited.push_back(flow_of(plant, routing.delivered(), receiver.essence()));
  return row;
}

}  // namespace

bool may_call(const Plant& plant, std::string_view href) {
  const auto url = boost::urls::parse_absolute_uri(href);
  return url && (url->scheme() == "http" || url->scheme() == "https") && !url->has_userinfo() &&
         url->host_type() == boost::urls::host_type::ipv4 && may_reach(plant, url->host_address());
}

std::string connection_api(const Plant& plant, const Ledger& ledger, const stored::Resource& receiver) {
  const Record device = ledger.find(receiver.parent());
  for (const std::string& href : device->hrefs()) {
    if (may_call(plant, href) && href.find('?') == std::string::npos)
      return href.ends_with('/') ? href : href + '/';
  }
  return "";
}

FlowId flow_of(const Plant& plant, const stored::Order& order, const std::string& essence) {
  return order.own_sender() ? own_flow(plant, order.source(), essence).value_or(kNoFlow) : kNoFlow;
}

const RouteResult* route_of(const registry::State& state, const stored::Order& order) {
  const auto record = state.history().record(order.salvo());
  if (!record) return nullptr;
  const auto route = std::ranges::find_if(record->result.routes, [&](const RouteResult& each) {
    return each.name == order.name() && each.state != TakeState::rejected;
  });
  return route == record->result.routes.end() ? nullptr : &*route;
}

std::string obstacle_to(const registry::Context& context, const Ledger& ledger, const stored::Order& order) {
  const Record receiver = ledger.find(order.receiver());
  if (!receiver || kind_of(*receiver) != Kind::receiver) return "the receiver is no longer registered";
  const FlowId flow = flow_of(context.plant, order, receiver->essence());
  return flow == kNoFlow || order.forced() || !order.outlasts() ? "" : registry::absence(context, flow);
}

std::optional<registry::Relay> check_order(const Ledger& ledger, const Resources& resources,
                                           const RouteRequest& route, bool force, PlantTime now) try {
  const Record receiver = ledger.named(Kind::receiver, route.name);
  if (!receiver) return std::nullopt;
  stored::Order order = make_order(ledger, resources, *receiver, route);
  order.set_forced(force);
  return registry::Relay{.earliest = earliest_for(receiver->routing(), now),
                         .order = order.SerializeAsString(),
                         .id = receiver->id(),
                         .flow = flow_of(resources.plant(), order, receiver->essence())};
} catch (const Refused& refused) {
  return registry::Relay{.refusal = refused.what()};
}

// Only on the device's word, since another controller may have switched it before the take, or since.
std::string undo_order(const Ledger& ledger, const Resources& resources, SalvoKey salvo, RouteRequest& route,
                       PlantTime now) try {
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
  if (receiver->peer() != last.sender()) return "skipped: its device does not say that it plays that take";
  if (!routing.has_before())
    return "skipped: nobody can say what it played before; take the source that you want";
  const std::string& source = routing.before().source();
  const RouteRequest back{
      .name = route.name,
      .asked =
          json::serialize(json::object{{"source", source.empty() ? json::value() : json::value(source)}})};
  if (make_order(ledger, resources, *receiver, back).sender() != routing.before().sender())
    return fmt::format("skipped: \"{}\" is now the name of another sender", source);
  route.asked = back.asked;
  return {};
} catch (const Refused& refused) {
  return fmt::format("skipped: {}", refused.what());
}

std::vector<ThirdParty> list_receivers(const Plant& plant, const registry::Paged<Record>& records,
                                       std::span<const Record> departed, PlantTime now) {
  std::unordered_map<std::string_view, const stored::Resource*> by_id;
  std::unordered_map<std::string_view, int> labels;
  std::vector<const stored::Resource*> receivers;
  for (std::size_t i = 0; i < records.size(); ++i) {
    if (!records[i]) continue;
    by_id[records[i]->id()] = records[i].get();
    if (kind_of(*records[i]) != Kind::receiver) continue;
    ++labels[records[i]->label()];
    if (records[i]->rtp() && records[i]->essence() != "mux") receivers.push_back(records[i].get());
  }
  std::ranges::sort(receivers, {}, &stored::Resource::created);

  std::vector<ThirdParty> rows;
  for (const stored::Resource* receiver : receivers) {
    rows.push_back(row_of(plant, *receiver, labels[receiver->label()] == 1, now));
    rows.back().node = by_id.at(by_id.at(receiver->parent())->parent())->label();
  }
  for (const Record& receiver : departed) {
    rows.push_back(row_of(plant, *receiver, labels[receiver->label()]++ == 0, now));
    rows.back().active.clear();
    rows.back().alarm = "it is no longer registered, and has a take waiting";
  }
  return rows;
}

}  // namespace fabric::nmos
