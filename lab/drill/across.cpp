#include "lab/drill/across.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "host/faults/json_fields.h"
#include "lab/judge/ledger.h"
#include "lab/workload/popularity.h"
#include "lab/workload/reach.h"
#include "web/regions/envoy.h"

namespace fabric::lab {
namespace {

constexpr Nanos kAllSteps = 260ms;  // of a salvo across three hubs
constexpr Nanos kMishapLength = 1500ms;
constexpr Nanos kPatience = 500ms;
constexpr Nanos kAskAgain = 300ms;
constexpr std::size_t kMostSendings = 5;

bool has_levels_of(const Plant& plant, SourceId source, const Destination& destination) {
  return std::ranges::all_of(destination.levels, [&](const Level& level) {
    const FlowId flow = flow_on_level(plant, source, level.name);
    return flow != kNoFlow && can_feed(plant.flows[flow].format, level.format);
  });
}

boost::json::object body_of(const AcrossSalvo& salvo, std::span<const Plant> regions,
                            std::optional<std::size_t> only) {
  boost::json::object body{{"id", salvo.id}, {"require", salvo.requires_all ? "all" : "any"}};
  if (salvo.frame) body["frame"] = *salvo.frame;
  if (only) body["part"] = true;
  boost::json::array routes;
  for (const AcrossSalvo::Route& route : salvo.routes) {
    const Plant& plant = regions[route.region];
    if (only.value_or(route.region) == route.region)
      routes.push_back({{"destination", plant.destinations[route.destination].name},
                        {"source", plant.sources[route.source].name}});
  }
  body["routes"] = std::move(routes);
  return body;
}

}  // namespace

Across::Across(std::span<const Plant> regions, const Drill& drill)
    : regions_(regions), seats_(regions.size()) {
  const AcrossSpec& spec = drill.across.value();
  Dice dice(drill.seed, 50);
  const Nanos gap{std::llround(1e9 / spec.salvos_per_s)};
  Nanos next_mishap = spec.mishap_interval ? 1s : Nanos::max();
  for (Nanos at = dice.between(0ns, gap); at < *drill.length; at += dice.between(0ns, 2 * gap)) {
    draw_salvo(drill, at, dice);
    if (at < next_mishap || at + kMishapLength > *drill.length) continue;
    const std::size_t region = dice.pick(record_.salvos.back().routes).region;
    record_.mishaps.push_back(
        {at + dice.between(0ns, kAllSteps), kMishapLength, region, static_cast<Mishap::Kind>(dice.below(3))});
    next_mishap = at + *spec.mishap_interval;
  }
  for (const EventLine& line : drill.events) {
    JsonFields fields(line.json);
    record_.mishaps.push_back(
        {fields.time("at").value_or(0ns), fields.time("duration").value_or(0ns), 0, Mishap::Kind::stated});
  }
}

void Across::draw_salvo(const Drill& drill, Nanos at, Dice& dice) {
  const AcrossSpec& spec = *drill.across;
  AcrossSalvo salvo{
      .id = fmt::format("across-{}", record_.salvos.size()), .at = at, .from = dice.below(regions_.size())};
  salvo.replica = dice.below(regions_[salvo.from].replicas.size());
  salvo.requires_all = dice.chance(spec.all_share);
  if (dice.chance(spec.cue_share)) salvo.notice = dice.between(500ms, 1200ms);
  if (dice.chance(spec.cancel_share))
    salvo.cancel_after = dice.between(0ms, salvo.notice.value_or(0ms) + kAllSteps);
  const std::size_t left_out =
      regions_.size() > 2 && dice.chance(0.3) ? dice.below(regions_.size()) : regions_.size();
  const bool may_be_far = dice.chance(spec.far_share);
  const double fixed = spec.apart && drill.traffic ? drill.traffic->fixed_share : 1;
  for (std::size_t region = 0; region < regions_.size(); ++region) {
    const Plant& plant = regions_[region];
    std::vector<DestinationId> destinations;
    for (DestinationId id = 0; id < plant.destinations.size() && region != left_out; ++id) {
      if (std::floor((id + 1) * fixed) > std::floor(id * fixed)) destinations.push_back(id);  // as Desk does
    }
    const std::size_t count = std::min(spec.routes, destinations.size());
    shuffle_front(destinations, count, dice);
    destinations.resize(count);
    const Reach reach(plant);
    for (const DestinationId id : destinations) {
      const Destination& destination = plant.destinations[id];
      std::vector<SourceId> sources;
      for (SourceId source = 0; source < plant.sources.size(); ++source) {
        if ((may_be_far || !plant.processes[plant.sources[source].node].remote) &&
            has_levels_of(plant, source, destination) &&
            reach.needs(destination.node, source) <= destination.link_offset)
          sources.push_back(source);
      }
      if (!sources.empty()) salvo.routes.push_back({region, id, dice.pick(sources)});
    }
  }
  if (salvo.routes.empty()) throw std::invalid_argument("`across` has no destination that it may switch");
  record_.salvos.push_back(std::move(salvo));
}

std::vector<EventLine> Across::mishaps() const {
  std::vector<EventLine> lines;
  for (const Mishap& each : record_.mishaps) {
    if (each.kind == Mishap::Kind::stated) continue;
    const std::string& region = regions_[each.region].region->name();
    boost::json::object event{{"at_s", to_seconds(each.at)}, {"duration_s", to_seconds(each.length)}};
    if (each.kind == Mishap::Kind::partition) {
      event["kind"] = "partition";
      event["target"] = "region:" + region;
    } else {
      event["kind"] = each.kind == Mishap::Kind::leader_killed ? "kill" : "pause";
      event["target"] = "registry:leader";
      event["region"] = region;
    }
    lines.push_back({"a mishap of `across`", std::move(event)});
  }
  return lines;
}

void Across::join(std::size_t region, Harness& harness, Clients& clients) {
  seats_[region] = {&harness, &clients};
}

void Across::play(std::size_t region, TrueTime begin) {
  const std::lock_guard lock(mutex_);
  record_.begin = begin;
  for (std::size_t at = 0; at < record_.salvos.size(); ++at) {
    const AcrossSalvo& salvo = record_.salvos[at];
    if (salvo.from != region) continue;
    seats_[region].harness->at(begin + salvo.at, [this, at] { post(at); });
    if (!salvo.cancel_after) continue;
    const std::size_t other = (region + at) % regions_.size();
    seats_[other].harness->at(begin + salvo.at + *salvo.cancel_after, [this, at, other] {
      show_regions(at, "DELETE");
      send(other, at, salvo_request("DELETE", record_.salvos[at].id), 0);
    });
  }
}

void Across::post(std::size_t at) {
  AcrossSalvo& salvo = record_.salvos[at];
  if (salvo.notice) {
    const std::lock_guard lock(mutex_);
    const PlantTime due{(record_.begin + salvo.at + *salvo.notice).time_since_epoch()};
    salvo.frame = frame_at(due, regions_[0].house_rate).value;
  }
  show_regions(at, "POST");
  const web::Request request = post_salvo(serialize(body_of(salvo, regions_, std::nullopt)));
  send(salvo.from, at, request, 0);
  // An impatient operator sends it again through another region, while the first sending is still under way.
  const std::size_t other = (salvo.from + 1) % regions_.size();
  seats_[other].harness->at(record_.begin + salvo.at + kPatience, [=, this] {
    std::unique_lock lock(mutex_);
    const bool is_answered =
        std::ranges::count(record_.salvos[at].answers, "POST", &AcrossSalvo::Answer::method) > 0;
    lock.unlock();
    if (!is_answered) send(other, at, request, kMostSendings - 1);
  });
}

// As a request that got no answer, so that its judge looks it up there.
void Across::show_regions(std::size_t at, const std::string& method) {
  const std::lock_guard lock(mutex_);
  const AcrossSalvo& salvo = record_.salvos[at];
  const TrueTime due = record_.begin + salvo.at + (method == "POST" ? 0ns : *salvo.cancel_after);
  for (std::size_t region = 0; region < regions_.size(); ++region) {
    if (std::ranges::count(salvo.routes, region, &AcrossSalvo::Route::region) == 0) continue;
    const web::Request part = method == "POST" ? post_salvo(serialize(body_of(salvo, regions_, region)))
                                               : salvo_request(method, salvo.id);
    seats_[region].harness->at(
        due, [clients = seats_[region].clients, part, due] { clients->note_unanswered(part, due); });
  }
}

// An operator who gets no outcome turns to the next replica, and then to another region's.
void Across::send(std::size_t region, std::size_t at, web::Request request, std::size_t tries) {
  Seat& seat = seats_[region];
  const std::vector<ProcessId>& replicas = regions_[region].replicas;
  const bool is_whole =
      request.headers.emplace(regions::kRegionHeader, regions::kEveryRegion).first->second ==
      regions::kEveryRegion;
  request.headers["content-type"] = "application/json";
  request.headers["from"] = "across";
  ++seat.waiting;
  seat.harness->request(
      replicas[(record_.salvos[at].replica + tries) % replicas.size()], request,
      [=, this, &seat, sent = seat.harness->now()](const std::optional<web::Response>& response) {
        --seat.waiting;
        std::unique_lock lock(mutex_);
        record_.salvos[at].answers.push_back(
            {is_whole ? request.method : "PART", sent, seat.harness->now(), response ? response->status : 0,
             boost::json::value(parse_or_null(response ? response->body : ""), {})});
        lock.unlock();
        if (request.method == "DELETE") show_regions(at, "DELETE");  // it may have acted until now
        if ((response && response->status < 500) || tries + 1 == kMostSendings) return;
        const std::size_t next =
            tries == 1 && request.method != "GET" ? (region + 1) % regions_.size() : region;
        seats_[next].harness->at(seat.harness->now() + kAskAgain,
                                 [=, this] { send(next, at, request, tries + 1); });
      });
}

void Across::look_up_all(std::size_t region) {
  constexpr Nanos kLook = 20ms;
  Seat& seat = seats_[region];
  const auto await = [&] {
    do {
      seat.harness->run_until(seat.harness->now() + kAskAgain + kLook);
    } while (seat.waiting > 0);
  };
  await();
  for (std::size_t at = 0; at < record_.salvos.size(); ++at) {
    web::Request request = salvo_request("GET", record_.salvos[at].id);
    if (at % regions_.size() == region) send(region, at, request, 0);
    request.headers[regions::kRegionHeader] = regions::kOwnRegion;
    send(region, at, request, 0);
    seat.harness->run_until(seat.harness->now() + kLook);
  }
  await();
}

void Across::note_outputs(std::size_t region, const Judge& judge) {
  const std::lock_guard lock(mutex_);
  record_.tapes.resize(regions_.size());
  for (DestinationId id = 0; id < regions_[region].destinations.size(); ++id)
    record_.tapes[region].push_back(judge.tape(id));
}

}  // namespace fabric::lab
