#include "lab/drill/script.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <set>

#include "host/faults/json_fields.h"
#include "lab/drill/errors.h"
#include "lab/judge/grid.h"
#include "plant/region.h"
#include "web/api/plant_text.h"

namespace fabric::lab {
namespace {

using Anchor = Event::Anchor;

constexpr Nanos kAfterLastEvent = 3s;

// A fault timed from the start is handed out this early, so that real processes all begin it together.
constexpr Nanos kFaultNotice = 30ms;

// For a request that `asks_again`.
constexpr Nanos kBetweenAskings = 200ms;

bool allowed(const boost::json::value& wanted, const boost::json::value& shown) {
  if (const auto* choices = wanted.if_array())
    return std::ranges::any_of(*choices, [&](const auto& choice) { return allowed(choice, shown); });
  if (!wanted.is_string() || !shown.is_object()) return wanted == shown;
  return std::ranges::all_of(shown.get_object(), [&](const auto& level) { return level.value() == wanted; });
}

// Regions that are alike must not all switch alike.
std::uint64_t traffic_seed(const Plant& plant, const Drill& drill) {
  constexpr std::uint64_t kRegionsApart = 1'000'003;
  return drill.seed + (plant.region ? plant.region->number * kRegionsApart : 0);
}

}  // namespace

Script::Script(const Plant& plant, const Drill& drill)
    : editions_(plant, drill), drill_(drill), dice_(drill.seed, 1) {
  std::vector<Cue> cues;
  std::map<std::string, Nanos> salvo_times;
  for (const EventLine& line : drill.events) {
    Event& event = cues.emplace_back(Cue{&line, parse_event(plant_, line, plant.replicas.at(0))}).event;
    event.at += dice_.between(0ns, event.spread);
    if (const auto* weather = std::get_if<Weather>(&event.action)) {
      has_weather_ = true;
      if (const auto* wan = std::get_if<Wan>(&weather->trouble)) note_links(*wan);
      std::ranges::copy_if(weather->targets, std::inserter(slow_nodes_, slow_nodes_.end()),
                           [&](ProcessId id) { return plant_.processes[id].role == Role::node; });
    }
    if (auto* call = std::get_if<Call>(&event.action); call != nullptr && call->kind == Call::Kind::salvo) {
      if (call->drawn_routes > 0) placed(line.where, [&] { draw_routes(*call); });
      salvo_times[call->id] =
          salvo_times.contains(event.anchor_id) ? salvo_times[event.anchor_id] + event.at : event.at;
      event.duration = call->scheduled_in.value_or(0ns);
    } else if (call != nullptr && call->kind == Call::Kind::apply) {
      salvo_times[call->id] = event.at;
    } else if (call != nullptr) {
      has_cancels_ |= call->kind == Call::Kind::cancel || call->request.method == "DELETE";
    }
  }
  for (const Cue& cue : cues) {
    const Event& event = cue.event;
    const auto time_of = [&](const std::string& id) {
      if (salvo_times.contains(id)) return salvo_times[id];
      throw std::invalid_argument(fmt::format("{}: no salvo event has the id \"{}\"", cue.line->where, id));
    };
    const auto* call = std::get_if<Call>(&event.action);
    if (call != nullptr && call->kind == Call::Kind::resend) time_of(call->id);
    const Nanos from = event.anchor == Anchor::start ? 0ns : time_of(event.anchor_id);
    length_ = std::max(length_, from + event.at + event.duration);
    cues_.emplace(std::pair{event.anchor, event.anchor_id}, cue);
  }
  length_ = drill.length.value_or(length_ + kAfterLastEvent);
  if (drill.traffic)
    traffic_ = make_workload(editions_.lasting(), *drill.traffic, length_, traffic_seed(plant, drill));
}

// The drill's own seed keeps the destinations that never switch the same as in its traffic.
void Script::draw_routes(Call& call) {
  WorkloadSpec spec = drill_.traffic.value_or(WorkloadSpec{});
  spec.salvo_routes = call.drawn_routes;
  spec.salvo_interval = 1s;
  spec.changes_per_s = static_cast<double>(call.drawn_routes);
  spec.cold_share = call.cold ? 1 : 0;
  auto salvos = make_workload(editions_.lasting(), spec, 10s + 2s * draws_, traffic_seed(plant_, drill_));
  std::erase_if(salvos, [](const TimedSalvo& salvo) { return !salvo.big; });
  if (salvos.empty()) throw std::invalid_argument("no such salvo can be drawn for this plant");
  drawn_[call.id] = parse_json(salvos[draws_++ % salvos.size()].body).at("routes");
}

void Script::play(Harness& harness, Clients& clients, Injuries& injuries) {
  harness_ = &harness;
  clients_ = &clients;
  injuries_ = &injuries;
  start_ = harness.now();
  clients.count_from(start_);
  trigger(Anchor::start, "");
  send_traffic(0);
}

void Script::send_traffic(std::size_t index) {
  if (index == traffic_.size()) return;
  const TrueTime due = start_ + traffic_[index].at;
  harness_->at(due, [this, index, due] {
    TimedSalvo& salvo = traffic_[index];
    web::Request request = post_salvo(std::move(salvo.body));
    salvo.desk ? clients_->operate_from(*salvo.desk, salvo.via, std::move(request), due)
               : clients_->operate(salvo.via, std::move(request), due);
    send_traffic(index + 1);
  });
}

void Script::trigger(Anchor anchor, const std::string& id) {
  const TrueTime from = anchor == Anchor::start ? start_ : harness_->now();
  const auto [first, last] = cues_.equal_range({anchor, id});
  for (auto entry = first; entry != last; ++entry) {
    const TrueTime due = from + entry->second.event.at;
    const bool early = anchor == Anchor::start && std::holds_alternative<Fault>(entry->second.event.action);
    if (due > start_ + length_) continue;
    harness_->at(early ? due - kFaultNotice : due, [this, cue = entry->second, due] { fire(cue, due); });
  }
  cues_.erase(first, last);
}

void Script::fire(const Cue& cue, TrueTime due) {
  spdlog::debug("{:.4f} s: {}, with {} leading", to_seconds(due - start_), serialize(cue.line->json),
                plant_.processes[clients_->leader()].name);
  Event event = parse_event(plant_, *cue.line, clients_->leader());
  if (auto* call = std::get_if<Call>(&event.action))
    call->body.contains("saved") ? save_and_send(cue, *call, due) : send(cue, std::move(*call), due);
  if (const auto* expectation = std::get_if<Expectation>(&event.action)) check(cue, *expectation);
  if (const auto* change = std::get_if<ProcessChange>(&event.action)) injuries_->change(*change);
  if (auto* weather = std::get_if<Weather>(&event.action)) {
    weather->until = event.duration > 0ns ? due + event.duration : start_ + length_;
    harness_->begin(*weather);
    if (const auto* wan = std::get_if<Wan>(&weather->trouble)) {
      note_rate_limits(*wan, {due, weather->until});
    } else {
      for (const ProcessId id : weather->targets) starvation_[id].push_back({due, weather->until});
    }
  }
  if (auto* fault = std::get_if<Fault>(&event.action)) {
    if (fault->end != TrueTime::max()) fault->end = due + event.duration;
    fault->start = due;
    injuries_->inject(std::move(*fault));
  }
}

void Script::note_links(const Wan& wan) {
  std::set<LinkId>& links = wan_links_ ? *wan_links_ : wan_links_.emplace();
  for (LinkId id = 0; id < plant_.links.size(); ++id) {
    if (wan.parts(plant_.links[id].a, plant_.links[id].b)) links.insert(id);
  }
}

void Script::note_rate_limits(const Wan& wan, Window window) {
  if (!wan.bits_per_s) return;
  const auto crosses = [&](const Link& link) { return wan.parts(link.a, link.b); };
  const auto sharing =
      wan.lines == Wan::Lines::by_processes ? 1 : std::ranges::count_if(plant_.links, crosses);
  for (LinkId link = 0; link < plant_.links.size(); ++link) {
    if (crosses(plant_.links[link]))
      rate_limits_.push_back({link, window, *wan.bits_per_s / static_cast<double>(sharing)});
  }
}

void Script::save_and_send(const Cue& cue, Call call, TrueTime due) {
  const auto saved = [this, cue, call, due](const std::optional<web::Response>& response) mutable {
    const TrueTime now = harness_->now();
    if (call.scheduled_in) *call.scheduled_in -= now - due;
    if (outcome_of(response) == "accepted" && now < start_ + length_) send(cue, call, now);
  };
  clients_->operate(dice_.pick(editions_.lasting().replicas), save_salvo(call.id, call.body.at("routes")),
                    due, saved);
}

void Script::send(const Cue& cue, Call call, TrueTime due) {
  if (call.kind == Call::Kind::salvo) {
    if (call.drawn_routes > 0) call.body["routes"] = drawn_.at(call.id);
    if (call.scheduled_in) {
      call.body["frame"] =
          frame_at(PlantTime{due.time_since_epoch() + *call.scheduled_in}, plant_.house_rate).value;
    }
    bodies_[call.id] = serialize(call.body);
  }
  const bool posts = call.kind == Call::Kind::salvo || call.kind == Call::Kind::resend;
  if (posts && !bodies_.contains(call.id)) return;  // a resend before its salvo has nothing to repeat
  if (posts) call.request = post_salvo(bodies_[call.id]);
  if (call.kind == Call::Kind::cancel) call.request = salvo_request("DELETE", call.id);
  const bool applies = call.kind == Call::Kind::apply;
  if (applies) call.request = {"POST", api::kPlantFilePath, editions_.body_of(call.id)};
  if (call.body_from) call.request.body = replies_[*call.body_from];

  const auto done = [this, cue, call, posts, applies](const std::optional<web::Response>& response) {
    if (response && response->status == 503 && call.repeats > 0) {
      Call again = call;
      --again.repeats;
      const TrueTime then = harness_->now() + kBetweenAskings;
      return harness_->at(then, [this, cue, again, then] { send(cue, again, then); });
    }
    const std::string outcome = outcome_of(response);
    const std::string status = response ? std::to_string(response->status) : "no reply";
    if (response && call.kind == Call::Kind::other) replies_[call.id] = response->body;
    if (applies && outcome == "accepted" && editions_.made_by(call.id) != nullptr)
      harness_->take_edition(*editions_.made_by(call.id));
    if ((posts || applies) && outcome == "accepted") trigger(Anchor::acknowledged, call.id);
    if (call.expect && *call.expect != outcome && *call.expect != status) {
      report(cue, fmt::format("expected {}, got {}: {:.300}", *call.expect, status,
                              response ? response->body : ""));
    }
  };
  if (call.via || call.kind == Call::Kind::other) {
    clients_->ask(call.via ? *call.via : clients_->next_replica(), call.request, due, done);
  } else {
    const ProcessId home = dice_.pick(editions_.lasting().replicas);
    applies ? clients_->operate_once_connected(home, call.request, due, done)
            : clients_->operate(home, call.request, due, done);
  }
  if (posts || applies) trigger(Anchor::sent, call.id);
}

void Script::check(const Cue& cue, const Expectation& expectation) {
  const ProcessId via = expectation.via ? *expectation.via : clients_->next_replica();
  clients_->list_destinations(via, [this, cue, expectation](const std::optional<web::Response>& response) {
    if (!response || response->status != 200) return report(cue, "the replica gave no list of destinations");
    const std::set<std::string_view> names(expectation.destinations.begin(), expectation.destinations.end());
    const auto list = parse_json(response->body);
    for (const auto& shown : list.as_array()) {
      if (!names.empty() && !names.contains(shown.at("name").as_string())) continue;
      for (const auto& field : expectation.fields) {
        if (allowed(field.value(), shown.at(field.key()))) continue;
        return report(cue,
                      fmt::format("expected {}, got {}", serialize(expectation.fields), serialize(shown)));
      }
    }
  });
}

void Script::report(const Cue& cue, std::string what) {
  const double at_s = to_seconds(harness_->now() - start_);
  unmet_.push_back({"drill", "unexpected", cue.line->where, at_s, std::move(what)});
}

}  // namespace fabric::lab
