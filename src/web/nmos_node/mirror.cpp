#include "web/nmos_node/mirror.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "control/digest.h"
#include "control/input_stream.h"
#include "plant/networks.h"
#include "plant/prune.h"
#include "plant/units.h"
#include "routing/requests.h"
#include "web/api/router.h"
#include "web/nmos_node/staging.h"

namespace fabric::nmos_node {
namespace {

using nmos::Kind;

constexpr std::uint32_t kUsualPort = 5004;

bool is_coming_to(const auto& view, FlowId flow) {
  const auto needs = [&](const TakeView& take) { return !take.fired && uses_flow(take.flows, flow); };
  return std::ranges::any_of(view.takes, needs) || std::ranges::count(view.put_back, flow) != 0;
}

}  // namespace

std::string Record::salvo_id() const { return routing::id_as_taken(connection.salvo(), salvo); }

const Record* End::scheduled_map() const {
  if (removed || !pending || pending->connection.mapped_channels() == 0) return nullptr;
  return pending->connection.mode() != kImmediate ? &*pending : nullptr;
}

Mirror::Mirror(nmos::Resources resources, ProcessId self) : resources_(std::move(resources)), self_(self) {
  add_ends(0, 0);
}

std::vector<std::pair<Kind, std::string>> Mirror::take_edition(nmos::Resources resources) {
  const nmos::Resources before = std::exchange(resources_, std::move(resources));
  std::vector<std::pair<Kind, std::string>> gone;
  for (End& end : ends_) {
    const bool removed = end.is_sender() ? plant().flows[end.flow].removed
                                         : plant().destinations[end.receiver.destination].removed;
    if (std::exchange(end.removed, removed) || !removed) continue;
    by_id_.erase(end.id);
    by_key_.erase(end.key);
    gone.emplace_back(end.kind, end.id);
    if (end.is_sender()) {
      gone.insert(gone.end(),
                  {{Kind::flow, before.flow_id(end.flow)}, {Kind::source, before.source_id(end.flow)}});
    } else {
      by_destination_.erase(end.receiver.destination);
      views_.erase(end.receiver.destination);
    }
  }
  std::erase_if(input_keys_, [&](const auto& each) { return plant().flows[each.second].removed; });
  senders_.clear();
  plant_ports_.reset();
  last_audio_cut_ = {};
  for (const auto& [id, view] : views_) note_cut(view);
  for (End& end : ends_) {
    if (end.removed) continue;
    end.planes = planes_of(end);
    fit_legs(end, end.active.connection);
    if (end.pending) fit_legs(end, end.pending->connection);
    for (Record& record : end.records) fit_legs(end, record.connection);
  }
  add_ends(before.plant().flows.size(), before.plant().destinations.size());
  note_kept_groups();
  return gone;
}

void Mirror::add_ends(std::size_t known_flows, std::size_t known_destinations) {
  for (const FlowId flow : node().flows) {
    if (flow < known_flows) continue;
    add({.id = resources_.sender_id(flow),
         .key = sender_key(plant(), flow),
         .flow = flow,
         .format = plant().flows[flow].format,
         .picture = {plant().flows[flow].colour}});
    if (plant().flows[flow].spare) input_keys_[input_key(plant(), flow)] = flow;
  }
  for (const DestinationId id : node().destinations) {
    const Destination& destination = plant().destinations[id];
    // A receiver belongs to one device, so a twin leaves it to the destination's first node.
    if (id < known_destinations || &plant().processes[destination.node] != &node()) continue;
    for (std::size_t level = 0; level < destination.levels.size(); ++level) {
      add({.kind = Kind::receiver,
           .id = resources_.receiver_id({id, level}),
           .key = receiver_key(plant(), {id, level}),
           .receiver = {id, level},
           .flow = destination.first_route[level],
           .format = destination.levels[level].format});
      by_destination_.emplace(id, &ends_.back());
    }
  }
}

void Mirror::add(End end) {
  End& kept = ends_.emplace_back(std::move(end));
  kept.planes = planes_of(kept);
  kept.active = made_up(kept);
  by_id_[kept.id] = by_key_[kept.key] = &kept;
}

std::vector<Plane> Mirror::planes_of(const End& end) const {
  std::vector<Plane> planes;
  for (const std::string_view name : end.is_sender() ? resources_.sender_legs(end.flow)
                                                     : resources_.receiver_legs(end.receiver.destination))
    planes.push_back(name == "red" ? Plane::red : Plane::blue);
  return planes;
}

// The plant file may have given it other legs since the activation.
void Mirror::fit_legs(const End& end, pb::Connection& connection) const {
  auto& legs = *connection.mutable_legs();
  while (std::cmp_greater(legs.size(), end.planes.size())) legs.RemoveLast();
  while (std::cmp_less(legs.size(), end.planes.size())) {
    pb::Connection::Leg added = usual_leg(end, legs.size());
    added.set_enabled(connection.mode().empty());  // one that IS-05 did not ask for has all its legs
    legs.Add(std::move(added));
  }
}

std::vector<const End*> Mirror::apply(const Update& update) {
  now_ = update.now;
  source_port_ = update.source_port;
  current_ = update.current;
  locked_ = update.locked;
  era_ = update.era;
  lent_ = update.lent;
  busy_ = update.busy;
  leaders_ = update.leaders;
  std::set<End*> touched;
  for (const auto& [key, setting] : update.settings) take_setting(key, setting, touched);
  for (const auto& [key, starts] : update.late_starts) {
    if (const auto sender = by_key_.find(key); sender != by_key_.end())
      note_late_starts(*sender->second, starts);
  }
  for (const DestinationView& view : update.destinations) {
    views_[view.id] = view;
    note_cut(view);
    for (auto [each, end] = by_destination_.equal_range(view.id); each != end; ++each)
      touched.insert(each->second);
  }
  std::vector<const End*> changed;
  for (End* end : touched) {
    if (judge(*end, update.now)) changed.push_back(end);
  }
  for (const auto& [key, setting] : update.settings) {
    if (const End* sender = take_picture(key)) changed.push_back(sender);
  }
  if (std::exchange(others_groups_, update.others_groups) != update.others_groups ||
      std::ranges::any_of(touched, &End::is_sender) ||
      std::ranges::any_of(update.settings,
                          [&](const auto& each) { return input_keys_.contains(each.first); }))
    note_kept_groups();
  return changed;
}

void Mirror::note_cut(const DestinationView& view) {
  if (nmos::has_sound(plant().destinations[view.id])) last_audio_cut_ = std::max(last_audio_cut_, view.cut);
}

void Mirror::take_setting(const std::string& key, const SettingPtr& setting, std::set<End*>& touched) {
  if (const auto spare = input_keys_.find(key); spare != input_keys_.end()) {
    inputs_.erase(spare->second);
    if (setting && !setting->values().empty())
      inputs_[spare->second] = input_of(setting, plant().flows[spare->second].format);
    if (plays(spare->second)) touch_receivers_of(spare->second, touched);
  }
  if (!setting) of_sources_.erase(key);
  if (setting && (is_delay(*setting) || is_input(*setting) || is_colour(*setting)))
    of_sources_[key] = setting;
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return;
  End& end = *found->second;
  touched.insert(&end);
  end.records.clear();
  if (!setting) return;
  for (const pb::Setting::Value& value : setting->values()) {
    Record record{value.salvo(), decode_time(value.time()), connection_of(value),
                  decode_time(version_of(value))};
    fit_legs(end, record.connection);
    end.records.push_back(std::move(record));
  }
  note_late_starts(end, std::exchange(end.late_starts, {}));
}

void Mirror::note_late_starts(End& sender, const LateStarts& starts) {
  for (Record& record : sender.records) {
    const auto began = starts.find(record.connection.salvo());
    if (began == starts.end() || began->second > now_ + timing::kFarAhead) continue;  // or time has gone back
    record.time = sender.late_starts[began->first] = std::max(record.time, began->second);
    if (sender.active.salvo == record.salvo) sender.active.time = record.time;
  }
}

// Returns the sender whose picture it has changed, if any.
End* Mirror::take_picture(const std::string& key) {
  const auto spare = std::ranges::find_if(input_keys_, [&](const auto& each) {
    return each.first == key || (key.starts_with("colour ") && colour_key(plant(), each.second) == key);
  });
  if (spare == input_keys_.end()) return nullptr;
  End* sender = by_key_.at(sender_key(plant(), spare->second));
  const nmos::SparePicture picture = picture_of(plant(), spare->second, of_sources_, now_);
  return std::exchange(sender->picture, picture).order() != picture.order() ? sender : nullptr;
}

bool Mirror::stays_coloured(FlowId spare, const pb::Connection& input, const Colorimetry& colour) const {
  const StreamTag stream = tag_of(input.SerializeAsString());
  bool stays = colour_of(input) == colour;
  const SettingPtr colours = find_setting(of_sources_, colour_key(plant(), spare));
  for (int at = 0; colours && at < colours->values_size(); ++at) {
    const pb::Connection said = connection_of(colours->values(at));
    if (said.stream() == stream)
      stays = colour_of(said) == colour && (stays || decode_time(colours->values(at).time()) <= now_);
  }
  return stays;
}

// A sender that was never activated shows what "auto" would give it, and a controller may restate that.
void Mirror::note_kept_groups() {
  kept_groups_ = {};
  for (const auto& [group, flow] : others_groups_) kept_groups_.add(group, flow);
  for (const End& end : ends_) {
    if (!end.is_sender() || end.removed) continue;
    for (const Record* record : {&end.active, end.pending ? &*end.pending : &end.active}) {
      if (record->salvo != 0) kept_groups_.add(record->connection, end.flow);
    }
    if (end.asked) kept_groups_.add_ports(*end.asked, end.flow);
  }
  for (End& end : ends_) {
    const auto may_move = [&](const pb::Connection::Leg& leg) {
      const bool has_moved = leg.port() >= kUsualPort + 4U;
      return has_moved || kept_groups_.is_anothers(end.flow, leg.address()) || is_port_taken(end, leg);
    };
    if (end.is_sender() && end.active.salvo == 0 &&
        std::ranges::any_of(end.active.connection.legs(), may_move))
      end.active.connection = made_up(end).connection;
  }
}

void Mirror::reserve_ports(End& sender, const pb::Connection& connection) {
  sender.asked = connection;
  kept_groups_.add_ports(connection, sender.flow);
}

void Mirror::release_ports(const std::vector<End*>& senders) {
  for (End* sender : senders) sender->asked.reset();
  if (!senders.empty()) note_kept_groups();
}

void Mirror::touch_receivers_of(FlowId flow, std::set<End*>& touched) {
  for (const auto& [destination, end] : by_destination_) {
    if (end->flow == flow) touched.insert(end);
  }
}

// A receiver's record counts only while the destination really plays what it asked for.
bool Mirror::judge(End& end, PlantTime now) {
  static const DestinationView none;
  const auto found = end.is_sender() ? views_.end() : views_.find(end.receiver.destination);
  const DestinationView& view = found == views_.end() ? none : found->second;
  const FlowId before = end.flow;
  if (!view.active.empty()) end.flow = view.active[end.receiver.level];

  if (!end.doubted.empty() && end.has_record(digest(end.doubted))) end.doubted.clear();
  std::vector<const Record*> past;
  end.pending.reset();
  for (const Record& record : end.records) {
    const auto take = std::ranges::find(view.takes, record.salvo, &TakeView::key);
    if (end.is_sender() ? record.time > now : take != view.takes.end() && !take->fired) {
      end.pending = record;
    } else if (end.is_sender() || record.time <= view.cut) {
      past.push_back(&record);
    }
  }
  const Record* latest = nullptr;
  for (const Record* record : those_that_count(past)) {
    if (end.is_sender() || still_holds(resources_, node(), record->connection, end.flow, input(end.flow)))
      latest = record;
  }
  // The version follows from the log alone, so that the replicas show the same one.
  const PlantTime version = end.is_sender() && latest != nullptr ? latest->version : view.cut;
  const bool renewed = std::exchange(end.version, version) != version;
  const bool same = end.flow == before && end.active.salvo == (latest != nullptr ? latest->salvo : 0);
  if (!same) end.active = latest != nullptr ? *latest : made_up(end);
  if (!end.is_sender()) date_activation(end, latest, view);
  if (same) return renewed;
  if (end.staged_salvo != 0 && end.staged_salvo != end.active.salvo && !end.pending) end.staged.reset();
  return true;
}

// From the timeline alone, so that a node shows the same once it has restarted. An activation that left its
// level as it was has only its own frame to go by.
void Mirror::date_activation(End& receiver, const Record* latest, const DestinationView& view) const {
  const LevelCut& cut = view.level_cuts[receiver.receiver.level];
  receiver.active.time = cut.due;
  if (latest == nullptr || cut.salvo == latest->salvo) return;
  const Destination& destination = plant().destinations[receiver.receiver.destination];
  const PlantTime own = std::min(due_at(destination, first_due(destination, latest->time)), view.cut);
  if (cut.salvo == 0 || cut.due <= own) {
    receiver.active.time = own;
  } else {  // a salvo has gone back to it
    receiver.active.connection.set_mode(std::string(kImmediate));
    receiver.active.connection.clear_requested_time();
  }
}

pb::Connection Mirror::usual_connection(const End& end, FlowId flow) const {
  pb::Connection connection;
  for (std::size_t leg = 0; leg < end.planes.size(); ++leg) *connection.add_legs() = usual_leg(end, leg);
  if (end.is_sender() || flow == kNoFlow) return connection;
  connection.set_enabled(true);
  connection.set_peer(resources_.sender_id(flow));
  return connection;
}

pb::Connection::Leg Mirror::usual_leg(const End& end, std::size_t leg) const {
  pb::Connection::Leg usual;
  usual.set_enabled(true);
  usual.set_blue(end.planes[leg] != plane_of_leg(leg));
  usual.set_port(kUsualPort + 2 * leg);
  if (!end.is_sender()) return usual;
  const auto& legs = end.active.connection.legs();
  const bool holds = end.active.salvo != 0 && std::cmp_less(leg, legs.size());
  const std::string group =
      kept_groups_.choose(plant(), end.flow, leg, holds ? legs[static_cast<int>(leg)].address() : "");
  usual.set_address(group.empty() ? address_in(end.planes[leg]) : group);
  if (holds && group.empty()) {  // its receivers still listen there
    const pb::Connection::Leg& held = legs[static_cast<int>(leg)];
    if (held.automatic() && held.address() == usual.address()) usual.set_port(held.port());
  }
  usual.set_port(free_port(end, usual));
  return usual;
}

std::uint32_t Mirror::free_port(const End& sender, pb::Connection::Leg leg) const {
  while (feeds_an_input(leg)) leg.set_port(leg.port() + 4);
  if (!is_port_taken(sender, leg)) return leg.port();

  // The nodes of one host share out the later ports, so that only the first is ever raced for.
  std::uint32_t nodes = 0;
  std::uint32_t place = 0;
  for (const ProcessId id : present(plant().processes)) {
    const Process& other = plant().processes[id];
    if (id == self_) place = nodes;
    if (id == self_ || (!other.flows.empty() && other.address == node().address)) ++nodes;
  }
  while (leg.port() / 4 % std::max(nodes, 1U) != place || is_port_taken(sender, leg))
    leg.set_port(leg.port() + 4);
  return leg.port();
}

bool Mirror::is_port_taken(const End& sender, const pb::Connection::Leg& leg) const {
  return feeds_an_input(leg) || kept_groups_.is_anothers_port(plant(), sender.flow, leg);
}

// Its stream would then play as that source, or wherever a destination's output does.
bool Mirror::feeds_an_input(const pb::Connection::Leg& leg) const {
  const auto is_near = [&](std::uint32_t port) { return port + 1 >= leg.port() && port <= leg.port() + 1; };
  if (!plant_ports_) {
    plant_ports_.emplace();
    for (const Flow& flow : plant().flows) {
      for (const auto* input : {&flow.input, &flow.second_input}) {
        if (*input && !flow.removed) plant_ports_->emplace((*input)->address, (*input)->port);
      }
    }
    for (const EdgeAddress& output : outputs_of(plant())) plant_ports_->emplace(output.address, output.port);
  }
  const auto is_listened_on = [&](const std::string& address) {
    const auto input = plant_ports_->lower_bound({address, leg.port() - 1});
    return input != plant_ports_->end() && input->first == address && is_near(input->second);
  };
  const auto has_it = [&](const auto& spare) {
    return std::ranges::any_of(spare.second.legs(), [&](const pb::Connection::Leg& each) {
      return each.address().empty() && is_near(each.port());
    });
  };
  const bool is_own = leg.address() == address_in(Plane::red) || leg.address() == address_in(Plane::blue);
  return is_listened_on(leg.address()) ||
         (is_own && (is_listened_on("0.0.0.0") || std::ranges::any_of(inputs_, has_it)));
}

End& Mirror::find(Kind kind, const std::string& id) const {
  End* found = find(id);
  if (found == nullptr || found->kind != kind)
    throw api::BadRequest(fmt::format("this node has no {} with that id", nmos::singular(kind)), 404);
  return *found;
}

End* Mirror::find(const std::string& id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

std::vector<End*> Mirror::receivers_of(DestinationId destination) const {
  std::vector<End*> receivers;
  for (auto [each, end] = by_destination_.equal_range(destination); each != end; ++each)
    receivers.push_back(each->second);
  return receivers;
}

FlowId Mirror::flow_of(const std::string& sender_id) {
  if (senders_.empty()) {
    for (const FlowId flow : present(plant().flows)) senders_[resources_.sender_id(flow)] = flow;
  }
  const auto found = senders_.find(sender_id);
  return found == senders_.end() ? kNoFlow : found->second;
}

const pb::Connection& Mirror::input(FlowId spare) const {
  const auto found = inputs_.find(spare);
  return found == inputs_.end() ? pb::Connection::default_instance() : found->second;
}

bool Mirror::plays(FlowId flow) const {
  if (is_lent(flow)) return true;
  return std::ranges::any_of(
      views_, [&](const auto& each) { return std::ranges::count(each.second.active, flow) != 0; });
}

// Whether the two are not kept in step, and of the destinations `but` that one, some play the flow and none
// plays it with the other.
bool Mirror::plays_only_apart(FlowId flow, FlowId other, DestinationId but) const {
  if (leader_of(leaders_, flow) == leader_of(leaders_, other)) return false;
  bool apart = is_lent(flow);
  for (const auto& [id, view] : views_) {
    if (id == but || std::ranges::count(view.active, flow) == 0) continue;
    if (std::ranges::count(view.active, other) != 0) return false;
    apart = true;
  }
  return apart;
}

FlowId Mirror::first_spare(nmos::ReceiverRef before) const {
  const auto view = views_.find(before.destination);
  for (std::size_t level = 0; view != views_.end() && level < before.level; ++level) {
    const FlowId flow = view->second.active[level];
    if (inputs_.contains(flow) && plant().is_open_spare(flow)) return flow;
  }
  return kNoFlow;
}

Route Mirror::route_of(DestinationId destination, SalvoKey after) const {
  const auto view = views_.find(destination);
  Route route(plant().destinations[destination].levels.size(), kNoFlow);
  if (view == views_.end()) return route;
  overlay(route, view->second.routed);
  for (const TakeView& take : view->second.takes) {
    if (after != 0 && take.key == after) overlay(route, take.flows);
  }
  return route;
}

FlowId Mirror::as_routed(nmos::ReceiverRef receiver, FlowId flow) const {
  const FlowId routed = route_of(receiver.destination)[receiver.level];
  return whole_flow(routed) == flow ? routed : flow;
}

bool Mirror::awaits_with(FlowId flow, FlowId other, DestinationId own) const {
  return std::ranges::any_of(views_, [&](const auto& each) {
    return is_coming_to(each.second, flow) && (each.first == own || is_coming_to(each.second, other) ||
                                               std::ranges::count(each.second.active, other) != 0);
  });
}

bool Mirror::awaits(FlowId flow) const {
  return std::ranges::any_of(views_, [&](const auto& each) { return is_coming_to(each.second, flow); });
}

bool Mirror::is_kept_elsewhere(FlowId spare) const {
  return is_lent(spare) || std::ranges::any_of(by_destination_, [&](const auto& each) {
           const End& end = *each.second;
           const auto view = views_.find(each.first);
           if (end.busy || view == views_.end()) return false;
           return end.flow == spare || std::ranges::any_of(view->second.takes, [&](const TakeView& take) {
                    return !take.fired && whole_flow(take.flows[end.receiver.level]) == spare;
                  });
         });
}

boost::json::object Mirror::resource(const End& end) const {
  const pb::Connection& connection = end.active.connection;
  return end.is_sender()
             ? resources_.sender(end.flow, end.version, sender_subscription(connection))
             : resources_.receiver(end.receiver, end.version, {connection.enabled(), connection.peer()});
}

void Mirror::each_resource(Kind kind, const std::function<void(boost::json::object)>& use) const {
  if (kind == Kind::node) return use(resources_.node(self_, {}, locked_));
  if (kind == Kind::device) return use(resources_.device(self_, last_audio_cut()));
  for (const End& end : ends_) {
    if (end.removed) continue;
    if (end.kind == kind) use(resource(end));
    if (end.is_sender() && kind == Kind::source) use(resources_.source(end.flow, {}));
    if (end.is_sender() && kind == Kind::flow) use(resources_.flow(end.flow, end.picture));
  }
}

}  // namespace fabric::nmos_node
