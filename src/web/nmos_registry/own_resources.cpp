#include "web/nmos_registry/own_resources.h"

#include <boost/json/serialize.hpp>

#include "control/digest.h"
#include "web/nmos_node/keys.h"

namespace fabric::nmos {
namespace {

ItemPtr whole_item(Kind kind, const boost::json::object& json, Stamp created, Stamp updated) {
  auto record = std::make_shared<stored::Resource>();
  record->set_kind(static_cast<std::uint32_t>(kind));
  record->set_minor(kNewestMinor);
  record->set_id(json.at("id").as_string().c_str());
  record->set_json(boost::json::serialize(json).c_str());  // a copy, which has no spare room
  record->set_created(created);
  record->set_updated(updated);
  return item_of(std::move(record));
}

PlantTime version(Stamp stamp) { return PlantTime{Nanos{stamp}}; }

// As its node shows it: by the last IS-05 activation that still holds, or else by the flow alone.
Subscription subscription_of(const Resources& resources, const Switched& switched, std::size_t level) {
  const Plant& plant = resources.plant();
  const FlowId flow = whole_flow(switched.timeline.base[level]);
  Subscription shown{is_flow(flow), is_flow(flow) ? resources.sender_id(flow) : ""};
  const SettingPtr own =
      find_setting(switched.settings, nmos_node::receiver_key(plant, {switched.destination, level}));
  if (!own) return shown;
  const Process& node = plant.processes[plant.destinations[switched.destination].node];
  const pb::Connection input =
      is_flow(flow) ? nmos_node::input_of(find_setting(switched.settings, input_key(plant, flow)),
                                          plant.flows[flow].format)
                    : pb::Connection{};
  std::vector<const pb::Setting::Value*> past;
  for (const pb::Setting::Value& value : own->values()) {
    if (std::ranges::count(switched.timeline.takes, value.salvo(), &Take::key) == 0 &&
        version(value.time()) <= switched.timeline.cut)
      past.push_back(&value);
  }
  for (const pb::Setting::Value* value : those_that_count(past)) {
    const pb::Connection connection = nmos_node::connection_of(*value);
    if (nmos_node::still_holds(resources, node, connection, flow, input))
      shown = {connection.enabled(), connection.peer()};
  }
  return shown;
}

}  // namespace

stored::OwnSender sender_at(const Plant& plant, FlowId flow, const SettingsByKey& settings, PlantTime time) {
  stored::OwnSender sender;
  sender.set_flow(flow);
  if (settings.empty()) return sender;
  if (nmos_node::is_spare_picture(plant.flows[flow])) {
    const SparePicture picture = nmos_node::picture_of(plant, flow, settings, time);
    sender.mutable_picture()->set_since(epoch_ns(picture.since));
    sender.mutable_picture()->set_revision(picture.revision);
    sender.mutable_picture()->set_colorimetry(picture.colour.colorimetry);
    sender.mutable_picture()->set_transfer(picture.colour.transfer);
    sender.mutable_picture()->set_segmented(picture.colour.segmented);
  }
  const SettingPtr setting = find_setting(settings, nmos_node::sender_key(plant, flow));
  if (!setting) return sender;
  for (const pb::Setting::Value& value : setting->values()) {
    if (version(value.time()) > time) break;
    const Subscription shown = nmos_node::sender_subscription(nmos_node::connection_of(value));
    sender.set_active(shown.active);
    sender.set_peer(shown.peer);
    sender.set_version(version_of(value));
  }
  return sender;
}

Switched switch_of(const Plant& plant, DestinationId destination, const Timeline& timeline,
                   const registry::Settings& settings, Stamp stamp) {
  Switched switched{destination, timeline, {}, stamp};
  const SettingsByKey& all = settings.of(plant.processes[plant.destinations[destination].node].name).by_key;
  const auto keep = [&](const std::string& key) {
    if (const auto found = all.find(key); found != all.end()) switched.settings.insert(*found);
  };
  for (std::size_t level = 0; level < timeline.base.size() && !all.empty(); ++level) {
    keep(nmos_node::receiver_key(plant, {destination, level}));
    const FlowId flow = timeline.base[level];
    if (is_flow(flow) && plant.flows[flow].spare) keep(input_key(plant, flow));
  }
  return switched;
}

std::uint64_t description_of(const Resources& resources) {
  const Plant& plant = resources.plant();
  std::string text = plant.name;
  for (ProcessId id = 0; id < plant.processes.size(); ++id)
    text += resources.url_of(id) + plant.processes[id].site;
  for (const Source& source : plant.sources) text.append(source.label) += '\n';
  for (const Destination& destination : plant.destinations) text.append(destination.label) += '\n';
  return digest(text);
}

// Stamps need only be unique within a kind.
void OwnResources::list(const Ledger::Contents& ledger, const registry::Timelines& timelines,
                        const registry::Settings& settings, const ItemSink& sink) {
  const Plant& plant = resources_.plant();
  last_cuts_.assign(plant.processes.size(), {});
  firsts_.assign(plant.processes.size(), std::nullopt);
  for (const ProcessId id : present(plant.processes)) {
    const stored::Absence* absence = find_absence(ledger.head, plant.processes[id].name);
    if (plant.processes[id].role != Role::node || (absence != nullptr && absence->gone())) continue;
    const Stamp first = absence != nullptr ? absence->returned() : ledger.head.described() - kOwnStamps + 1;
    firsts_[id] = first;
    sink(whole_item(Kind::node, resources_.node(id, {}), first + id, first + id));
    renewed_.insert(id);
  }
  for (const FlowId id : present(plant.flows)) {
    const std::optional<Stamp> first = firsts_[plant.flows[id].node];
    if (!first) continue;
    sink(stencils_.item({Kind::source, kNewestMinor, *first + id, *first + id}, {id}));
    if (id < ledger.senders.size() && ledger.senders[id]) {
      list_sender(*ledger.senders[id], sink);
    } else {
      // The ledger forgets its senders whenever the plant is described.
      const SettingsByKey& all = settings.of(plant.processes[plant.flows[id].node].name).by_key;
      list_sender(sender_at(plant, id, all, version(ledger.head.clock())), sink);
    }
  }
  receivers_before_.clear();
  Stamp next = 0;
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    receivers_before_.push_back(next);
    const Stamp switched = id < ledger.switched.size() ? ledger.switched[id] : 0;
    list_receivers(switch_of(plant, id, *timelines[id], settings, switched), sink);
    next += std::ssize(plant.destinations[id].levels);
  }
  list_renewed_devices(sink);
}

void OwnResources::list_renewed_devices(const ItemSink& sink) {
  for (const ProcessId node : std::exchange(renewed_, {})) {
    const Stamp created = firsts_[node].value_or(0) + node;
    const AudioCut& cut = last_cuts_[node];
    sink(whole_item(Kind::device, resources_.device(node, cut.due), created, std::max(created, cut.stamp)));
  }
}

void OwnResources::list_sender(const stored::OwnSender& sender, const ItemSink& sink) {
  if (sender.flow() >= resources_.plant().flows.size() || resources_.plant().flows[sender.flow()].removed)
    return;
  const std::optional<Stamp> first = firsts_[resources_.plant().flows[sender.flow()].node];
  if (!first) return;
  const Stamp created = *first + sender.flow();
  const stored::OwnSender::Picture& picture = sender.picture();
  if (!sender.has_picture() && sender.version() == 0 && !sender.active()) {
    sink(stencils_.item({Kind::flow, kNewestMinor, created, created}, {sender.flow()}));
    sink(stencils_.item({Kind::sender, kNewestMinor, created, std::max(created, sender.updated())},
                        {sender.flow()}));
    return;
  }
  const SparePicture spare{{.colorimetry = picture.colorimetry(),
                            .transfer = picture.transfer(),
                            .segmented = picture.segmented()},
                           picture.revision(),
                           version(picture.since())};
  sink(whole_item(Kind::flow, resources_.flow(sender.flow(), spare), created,
                  std::max(created, picture.updated())));
  sink(whole_item(
      Kind::sender,
      resources_.sender(sender.flow(), version(sender.version()), {sender.active(), sender.peer()}), created,
      std::max(created, sender.updated())));
}

void OwnResources::list_receivers(const Switched& switched, const ItemSink& sink) {
  const Destination& destination = resources_.plant().destinations[switched.destination];
  const std::optional<Stamp> first = firsts_[destination.node];
  if (!first) return;
  if (has_sound(destination)) {
    AudioCut& last = last_cuts_[destination.node];
    last = {std::max(last.due, switched.timeline.cut), std::max(last.stamp, switched.stamp)};
    renewed_.insert(destination.node);
  }
  for (std::size_t level = 0; level < switched.timeline.base.size(); ++level) {
    const Stamp created = *first + receivers_before_[switched.destination] + static_cast<Stamp>(level);
    const Stamp updated = std::max(created, switched.stamp + static_cast<Stamp>(level));
    if (switched.settings.empty()) {
      sink(stencils_.item(
          {Kind::receiver, kNewestMinor, created, updated},
          {whole_flow(switched.timeline.base[level]), {switched.destination, level}, switched.timeline.cut}));
      continue;
    }
    sink(whole_item(Kind::receiver,
                    resources_.receiver({switched.destination, level}, switched.timeline.cut,
                                        subscription_of(resources_, switched, level)),
                    created, updated));
  }
}

}  // namespace fabric::nmos
