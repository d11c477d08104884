#include "web/nmos_node/panel.h"

#include <system_error>

#include "control/codec.h"
#include "control/digest.h"
#include "control/input_stream.h"
#include "plant/networks.h"
#include "plant/sdp.h"
#include "web/nmos_node/keys.h"
#include "web/nmos_node/timing.h"

namespace fabric::nmos_node {
namespace {

Flows put_back_of(const Crosspoint& crosspoint) {
  if (crosspoint.active() == nullptr) return {};
  Flows flows = crosspoint.expected();
  for (std::size_t level = 0; level < flows.size(); ++level) {
    if (flows[level] == (*crosspoint.active())[level]) flows[level] = kKeepFlow;
  }
  return flows;
}

DestinationView view_of(const Crosspoint& crosspoint, const Destination& destination) {
  const Timeline& timeline = crosspoint.timeline();
  DestinationView view{crosspoint.id(), whole_flows(*crosspoint.active())};
  Timeline played{
      .base = timeline.base, .cut = timeline.cut, .tags = timeline.tags, .level_cuts = timeline.level_cuts};
  for (const Take& take : timeline.takes) {
    view.takes.push_back(
        {take.key, take.flows, due_at(destination, take.frame), crosspoint.has_fired(view.takes.size())});
    if (view.takes.back().fired) fold(played, take, view.takes.back().due);
  }
  view.cut = played.cut;
  view.level_cuts = std::move(played.level_cuts);
  view.put_back = whole_flows(put_back_of(crosspoint));
  view.routed = *crosspoint.active();
  return view;
}

}  // namespace

Panel::Panel(const Plant& plant, ProcessId self, Io& io, const Clock& clock, Agent& agent, Edges& edges,
             Capture& capture)
    : plant_(&plant),
      node_(&plant.processes[self]),
      io_(io),
      clock_(clock),
      agent_(agent),
      edges_(edges),
      capture_(capture) {
  agent.watch(*this);
}

void Panel::take_edition(const Plant& plant, ProcessId self) {
  plant_ = &plant;
  node_ = &plant.processes[self];
  const auto removed = [&](const auto& each) { return plant.flows[each.first].removed; };
  std::erase_if(delays_, removed);
  std::erase_if(spares_, removed);
  std::erase_if(asked_,
                [&](const auto& each) { return plant.destinations[each.second.destination].removed; });
  std::erase_if(changed_destinations_, [&](DestinationId id) { return plant.destinations[id].removed; });
  uses_.clear();
  for (const auto& [key, value] : agent_.settings()) changed_settings_.insert(key);
  publish_due_ = true;
  const auto adopts = [&](FlowId flow) { return !plant.source_of(flow).sender.empty(); };
  if (on_sender_added && std::ranges::any_of(node_->flows, adopts)) on_sender_added();
}

void Panel::keep_delays_in(NodeFile file) {
  delay_copy_.emplace(io_, std::move(file));
  const std::optional<SettingsByKey> delays = delay_copy_->read();
  capture_.withhold_sound(!delays);  // which could be out of lip sync by any delay
  stand_ins_ = delays.value_or(SettingsByKey());
  copy_due_ = true;  // even of no delays, so that the next run knows that there are none
  for (const auto& [key, value] : stand_ins_) changed_settings_.insert(key);
}

SettingPtr Panel::setting(const std::string& key) const {
  const SettingPtr stored = find_setting(agent_.settings(), key);
  return stored ? stored : find_setting(stand_ins_, key);
}

void Panel::copy_delays() {
  std::vector<SettingPtr> delays;
  for (const auto& [key, value] : agent_.settings()) {
    const auto use = uses_.find(key);
    if (use != uses_.end() && use->second.first == Use::delay) delays.push_back(value);
  }
  if (delay_copy_) delay_copy_->keep(delays);
  capture_.withhold_sound(false);
}

void Panel::keep_staged(std::string text, const KeptFile::Done& done) {
  staged_copy_ ? staged_copy_->keep(std::move(text), done) : done("");
}

void Panel::keep_admissions_in(NodeFile file) {
  edges_.inputs().recall(admission_copy_.emplace(io_, std::move(file)).port_senders());
}

void Panel::copy_admissions() {
  if (!admission_copy_) return;
  admission_copy_->keep(edges_.inputs().port_senders());
  for (const auto& [flow, spare] : spares_)
    admission_copy_->keep(input_key(*plant_, flow), edges_.inputs().admissions(flow));
}

void Panel::on_takes(DestinationId destination) {
  if (publish_) changed_destinations_.insert(destination);
  if (!spares_.empty()) next_binding_ = {};
}

void Panel::on_loans() {
  publish_due_ = true;
  next_binding_ = {};
}

void Panel::poll(LocalTime now) {
  if (delay_copy_) delay_copy_->poll(now);
  if (admission_copy_) admission_copy_->poll(now);
  if (staged_copy_) staged_copy_->poll(now);
  if (!publish_ && uses_.empty() && changed_settings_.empty() && !copy_due_) return;
  const PlantTime time = clock_.locked() ? clock_.plant_time(now) : PlantTime{};
  if (!stand_ins_.empty() && agent_.is_informed()) {
    for (const auto& [key, value] : std::exchange(stand_ins_, {})) changed_settings_.insert(key);
    copy_due_ = true;
  }
  for (; !coming_.empty() && coming_.begin()->first <= time; coming_.erase(coming_.begin()))
    changed_settings_.insert(coming_.begin()->second);
  for (const std::string& key : changed_settings_) apply(key, time);
  if (agent_.is_informed() && std::exchange(copy_due_, false)) copy_delays();
  if (time >= next_binding_) bind_spares(time);
  if (!locked_ && clock_.locked()) locked_ = publish_due_ = true;
  if (!current_ && clock_.locked() && agent_.is_informed()) current_ = publish_due_ = true;
  if (edges_.inputs().take_news_of_strangers()) publish_due_ = true;
  if (std::exchange(era_, agent_.era()) != agent_.era()) publish_due_ = true;
  if (publish_ && (publish_due_ || !changed_settings_.empty() || !changed_destinations_.empty()))
    publish(time);
  changed_settings_.clear();
}

void Panel::apply(const std::string& key, PlantTime now) {
  if (uses_.empty()) {
    for (const FlowId id : node_->flows) {
      const Flow& flow = plant_->flows[id];
      uses_.emplace(sender_key(*plant_, id), std::pair(Use::sender, id));
      if (flow.spare) uses_.emplace(input_key(*plant_, id), std::pair(Use::input, id));
      if (is_spare_picture(flow)) uses_.emplace(colour_key(*plant_, id), std::pair(Use::colour, id));
      if (flow.format.essence == Essence::audio)
        uses_.emplace(delay_key(*plant_, plant_->flow_sources[id]), std::pair(Use::delay, id));
    }
  }
  for (auto [each, end] = uses_.equal_range(key); each != end; ++each) {
    const auto [use, flow] = each->second;
    const SettingPtr found = setting(key);
    const pb::Setting& values = found ? *found : pb::Setting::default_instance();
    if (use == Use::sender) set_sender(flow, values, now);
    if (use == Use::delay) set_delay(flow, values);
    if (use == Use::colour) note_coming(values, now);
    if (use != Use::input && use != Use::colour) continue;
    if (const SettingPtr sender = setting(sender_key(*plant_, flow))) set_sender(flow, *sender, now);
    if (use != Use::input) continue;
    if (admission_copy_ && !spares_.contains(flow)) edges_.inputs().recall(flow, admission_copy_->of(key));
    spares_[flow].begins =
        values.values().empty() ? PlantTime::max() : decode_time(values.values(0).begins());
    spares_[flow].stored.tag = tag_of(found);
    const pb::Connection connection = latest_connection(found);
    spares_[flow].stored.sender_id = connection.peer();
    spares_[flow].stored.doubted = !values.values().empty() && values.values(0).doubted();
    spares_[flow].stored.binding = binding_of(input_of(found, plant_->flows[flow].format), *node_);
    std::erase_if(spares_[flow].stored.binding, [&](const edge::LegAddress& leg) {
      const std::string& address = leg.port.address;
      const bool own = address == address_of_leg(*node_, 0) || address == address_of_leg(*node_, 1);
      return !own && !may_reach(*plant_, address);
    });
    next_binding_ = {};
  }
}

// Addresses are checked again, because the plant file may have changed since they were stored.
void Panel::set_sender(FlowId flow, const pb::Setting& setting, PlantTime now) {
  edge::Schedule<edge::FlowOutput::Legs> schedule;
  LateStarts late;
  std::erase_if(coming_, [&](const auto& each) { return each.second == setting.key(); });
  for (const pb::Setting::Value& value : setting.values()) {
    const pb::Connection connection = connection_of(value);
    const PlantTime time = start_of(setting.key(), value, connection.salvo(), now);
    if (time != decode_time(value.time())) late[connection.salvo()] = time;
    if (time > now) coming_.emplace(time, setting.key());
    edge::FlowOutput::Legs& legs = schedule[time] = {};
    for (int index = 0; index < connection.legs_size(); ++index) {
      const pb::Connection::Leg& leg = connection.legs(index);
      if (!connection.enabled() || !leg.enabled() || !may_reach(*plant_, leg.address())) continue;
      legs.push_back({leg.address(), static_cast<std::uint16_t>(leg.port()),
                      usual_payload_type(plant_->flows[flow].format.essence)});
      legs.back().plane = plane_of(leg, index);
    }
  }
  late_starts_[setting.key()] = std::move(late);
  followed_[setting.key()] = this->setting(setting.key());
  edge::FlowOutput& output = edges_.flow_output(*plant_, flow);
  output.set_segmented(picture_of(*plant_, flow, agent_.settings(), now).colour.segmented);
  output.set(std::move(schedule));
  capture_.set_tap(flow, output);
}

// An activation that a running node hears of after its frame begins on the next, and is shown so.
PlantTime Panel::start_of(const std::string& key, const pb::Setting::Value& value, const std::string& salvo,
                          PlantTime now) {
  const PlantTime named = decode_time(value.time());
  const LateStarts& late = late_starts_[key];
  if (const auto began = late.find(salvo); began != late.end())
    return began->second > now + timing::kFarAhead ? named
                                                   : std::max(named, began->second);  // or time went back
  const SettingPtr followed = find_setting(followed_, key);
  const bool is_known =
      followed && std::ranges::count(followed->values(), value.content(), &pb::Setting::Value::content) != 0;
  if (!current_ || is_known || named >= now) return named;
  return frame_start(frame_at(now, plant_->house_rate) + 1, plant_->house_rate);
}

void Panel::note_coming(const pb::Setting& setting, PlantTime now) {
  std::erase_if(coming_, [&](const auto& each) { return each.second == setting.key(); });
  for (const pb::Setting::Value& value : setting.values()) {
    if (const PlantTime time = decode_time(value.time()); time > now) coming_.emplace(time, setting.key());
  }
}

void Panel::set_delay(FlowId flow, const pb::Setting& setting) {
  copy_due_ = true;
  edge::Schedule<std::int64_t> schedule;
  for (const pb::Setting::Value& value : setting.values())
    schedule[decode_time(value.time())] = delay_of(value);
  edge::AudioDelay& delay =
      delays_.try_emplace(flow, capture_.input(flow), plant_->flows[flow].format).first->second;
  delay.set(std::move(schedule));
  capture_.set_input(flow, delay);
}

// A receiver's stream is left when nothing plays it. A source that takes a registered sender keeps it.
// One that a restore has left with no stream keeps its last until the restore's salvo has left it.
void Panel::bind(FlowId flow, Spare& spare, PlantTime now) {
  const bool is_open = plant_->is_open_spare(flow);
  const bool wanted = is_wanted(flow);
  const bool is_cleared = spare.begins == PlantTime::max();
  const bool is_early =
      now < spare.begins && spare.begins < now + timing::kFarAhead;  // or time has gone back
  if (is_early) next_binding_ = std::min(next_binding_, spare.begins);
  if (!wanted || spare.captured.tag == kUntagged || !(is_early || (is_cleared && is_open))) {
    // The next stream may come to the same port, and nothing of the last may leave with its tag.
    if (spare.captured.tag != spare.stored.tag && spare.captured.tag != kUntagged)
      edges_.inputs().bind(flow, {});
    spare.captured = spare.stored;
    capture_.set_tag(flow, spare.captured.tag);
    edges_.inputs().set_stream(flow, spare.captured.tag, spare.captured.doubted);
    edges_.inputs().name_sender(flow, spare.captured.sender_id);
  }
  edges_.inputs().bind(flow, wanted || !is_open ? spare.captured.binding : edge::Binding());
}

void Panel::bind_spares(PlantTime now) {
  next_binding_ = PlantTime::max();
  review_asked(now);
  for (auto& [flow, spare] : spares_) {
    try {
      bind(flow, spare, now);
    } catch (const std::system_error&) {
      ++binds_failed_;
      next_binding_ = std::min(next_binding_, now + timing::kBindAgain);
    }
  }
  if (!spares_.empty()) keep_spares_in_step(now);
}

// What plays comes before what is to come.
void Panel::keep_spares_in_step(PlantTime now) {
  const auto is_open = [&](FlowId flow) { return spares_.contains(flow) && plant_->is_open_spare(flow); };
  std::vector<std::vector<FlowId>> routes;
  std::vector<std::vector<FlowId>> coming;
  const auto note = [&](const auto& flows, auto& list) {
    std::vector<FlowId> open;
    std::ranges::copy_if(whole_flows(flows), std::back_inserter(open), is_open);
    if (!open.empty()) list.push_back(std::move(open));
  };
  const auto is_near = [&](PlantTime captured) {
    const PlantTime from = captured - timing::kPairAhead;
    if (from > now) next_binding_ = std::min(next_binding_, from);
    return from <= now;
  };
  for (const DestinationId destination : node_->destinations) {
    const Crosspoint& crosspoint = agent_.crosspoint(destination);
    if (crosspoint.active() == nullptr) continue;
    Route route = *crosspoint.active();
    note(route, routes);
    const auto& takes = crosspoint.timeline().takes;
    for (std::size_t take = 0; take < takes.size(); ++take) {
      if (crosspoint.has_fired(take)) continue;
      for (std::size_t level = 0; level < route.size(); ++level) {
        if (takes[take].flows[level] != kKeepFlow) route[level] = takes[take].flows[level];
      }
      const Destination& spec = plant_->destinations[destination];
      if (is_near(frame_start(takes[take].frame, spec.rate))) note(route, coming);
    }
  }
  for (const auto& [from, flows] : agent_.lent_together()) {
    if (is_near(from)) note(flows, from == PlantTime{} ? routes : coming);
  }
  const std::size_t playing = routes.size();
  std::ranges::move(coming, std::back_inserter(routes));
  const auto is_picture = [&](FlowId flow) { return plant_->flows[flow].format.essence == Essence::video; };
  const Leaders leaders = pair_spares(routes, edges_.inputs().leaders(), is_picture);
  if (std::exchange(leaders_, leaders) != leaders) publish_due_ = true;
  for (const auto& [flow, spare] : spares_) {
    if (!is_open(flow)) continue;
    const FlowId leader = leader_of(leaders, flow);
    const std::span on_air = std::span(routes).first(playing);
    edges_.inputs().pair(flow, leader, plays_without(on_air, flow, leader),
                         plays_without(on_air, leader, flow));
  }
}

// A spare's last receiver may leave it while the salvo is on its way, and the forced take would then cut to
// an empty buffer. So the stream is kept for the take, or is given time to come back if it has just been
// left.
void Panel::keep_running(PlantTime now, Order& order) {
  const SalvoRequest& request = order.request;
  if (request.dry_run) return;
  for (const Order::Running& each : order.running) {
    if (order.immediate && !is_wanted(each.spare))
      order.after = std::max(order.after.value_or(0ns), each.lead);
  }
  for (const Order::Running& each : order.running) {
    const DestinationId destination = request.routes[each.route].destination;
    if (plant_->destinations[destination].removed) continue;
    asked_.emplace(each.spare, Asked{digest(request.id), destination, now + timing::kActivationPatience});
    next_binding_ = {};
  }
}

void Panel::review_asked(PlantTime now) {
  std::erase_if(asked_, [&](const auto& each) {
    const Asked& asked = each.second;
    const auto& takes = agent_.crosspoint(asked.destination).timeline().takes;
    return std::ranges::count(takes, asked.salvo, &Take::key) != 0 || asked.until <= now ||
           asked.until > now + timing::kFarAhead;  // time has gone back
  });
  for (const auto& [spare, asked] : asked_) next_binding_ = std::min(next_binding_, asked.until);
}

bool Panel::is_wanted(FlowId flow) const {
  const auto has_flow = [flow](const auto& flows) { return uses_flow(flows, flow); };
  if (has_flow(agent_.lent()) || asked_.contains(flow)) return true;
  return std::ranges::any_of(node_->destinations, [&](DestinationId destination) {
    const Crosspoint& crosspoint = agent_.crosspoint(destination);
    const auto& takes = crosspoint.timeline().takes;
    for (std::size_t take = 0; take < takes.size(); ++take) {
      if (!crosspoint.has_fired(take) && has_flow(takes[take].flows)) return true;
    }
    return crosspoint.active() != nullptr &&
           (has_flow(*crosspoint.active()) || has_flow(crosspoint.expected()));
  });
}

void Panel::subscribe(std::function<void(Update)> publish) {
  publish_ = std::move(publish);
  publish_due_ = true;
  changed_destinations_.insert(node_->destinations.begin(), node_->destinations.end());
  for (const auto& [key, value] : agent_.settings()) changed_settings_.insert(key);
}

void Panel::publish(PlantTime now) {
  copy_admissions();
  if (std::exchange(publish_due_, false)) source_port_ = io_.edge_port(edges_.sending_socket());
  Update update{now, source_port_, current_};
  for (const DestinationId id : std::exchange(changed_destinations_, {})) {
    if (agent_.active(id) != nullptr)
      update.destinations.push_back(view_of(agent_.crosspoint(id), plant_->destinations[id]));
  }
  for (const std::string& key : changed_settings_) {
    update.settings.emplace(key, setting(key));
    if (const auto late = late_starts_.find(key); late != late_starts_.end() && !late->second.empty())
      update.late_starts.insert(*late);
  }
  update.locked = locked_;
  update.era = agent_.era();
  update.lent = agent_.lent();
  update.busy = agent_.busy();
  update.strangers = edges_.inputs().strangers();
  if (const edge::PortSenders& now_known = edges_.inputs().port_senders();
      !port_senders_ || *port_senders_ != now_known)
    port_senders_ = std::make_shared<const edge::PortSenders>(now_known);
  update.port_senders = port_senders_;
  update.others_groups = agent_.others_groups();
  update.leaders = leaders_;
  update.plant = keep_alive(*plant_);
  publish_(std::move(update));
}

void Panel::submit(LocalTime now, Order order, const SalvoCallback& done) {
  SalvoRequest& request = order.request;
  if (clock_.locked()) keep_running(clock_.plant_time(now), order);
  if (order.after && (!clock_.locked() || clock_.has_lost_time(now)))
    return done(bare_result(request.id, Outcome::rejected, Refusal::unavailable,
                            "this node does not know the time yet"));
  for (const Order::Probe& probe : order.probes) {
    try {
      edges_.inputs().probe(probe.binding);
    } catch (const std::system_error& error) {
      request.routes[probe.route].refusal = error.what();
    }
  }
  for (const EdgePort& group : order.rejoins) io_.rejoin_edge(group);
  if (order.after) {
    const FrameNumber frame = frame_at(clock_.plant_time(now) + *order.after, plant_->house_rate);
    order.at = std::max(order.at.value_or(PlantTime{}), frame_start(frame, plant_->house_rate));
  }
  if (order.immediate) {
    request.not_before = order.at.value_or(PlantTime{});
  } else if (order.at) {
    request.frame = frame_at(*order.at - 1ns, plant_->house_rate) + 1;
  }
  requests_.submit_no_sooner(std::move(request), done);
}

void Panel::note_verdict(FlowId flow, const edge::Identity& sender, edge::PortVerdict verdict) {
  edges_.inputs().note_verdict(flow, sender, verdict);
  publish_due_ = true;
}

}  // namespace fabric::nmos_node
