// The as-run log: a line for each level of each take, in the order of output.
#include "registry/state/as_run.h"

#include "web/api/field.h"
#include "web/api/front.h"
#include "web/api/level_runs.h"
#include "web/api/words.h"

namespace fabric::api {
namespace {

constexpr std::size_t kMaxLines = 100'000;

class AsRunLog {
 public:
  AsRunLog(const Call& call, const Names& names)
      : names_(&names),
        name_(call.find("destination")),
        user_(call.find("who")),
        limit_(read_query_limit(call, 200, kMaxLines)) {
    if (name_) destination_ = names.destinations().find(*name_).value_or(kNoDestination);
    if (const auto since = call.find("since")) since_ = PlantTime{Nanos{read_time_ns("since", *since)}};
  }

  web::Response operator()(const StatusSnapshot& status) const {
    const auto guests =
        name_ && destination_ == kNoDestination ? status.third_parties() : std::vector<ThirdParty>();
    std::vector<Listed> takes = choose(status.contents().records, guests);
    // A name that the plant lacks may be a removed destination's, or a third party's.
    if (name_ && destination_ == kNoDestination && takes.empty() &&
        find_third_party(guests, *name_) == nullptr)
      return not_in_plant(NotInPlant(names_->destinations().unknown(*name_, true), 404), status);
    // What is still to come gets only the room that the past leaves.
    const auto future = std::partition(takes.begin(), takes.end(), [&](const Listed& take) {
      return take.time <= status.contents().time || has_aired(take.route->state);
    });
    std::size_t lines = 0;
    const auto past = fill({takes.begin(), future}, std::greater(), status, lines);
    const auto ahead = fill({future, takes.end()}, std::less(), status, lines);
    JsonText json;
    json.open('[');
    std::for_each(ahead.rbegin(), ahead.rend(), [&](const Listed& take) { write_take(json, status, take); });
    for (const Listed& take : past) write_take(json, status, take);
    return finish(json.close(']'), status);
  }

 private:
  struct Listed {
    PlantTime time;
    const registry::Record* salvo;
    const RouteResult* route;

    std::tuple<PlantTime, Revision, const RouteResult*> order() const { return {time, salvo->entry, route}; }
  };

  // The first takes in that order, until `lines` reaches the limit.
  std::span<Listed> fill(std::span<Listed> takes, auto order, const StatusSnapshot& status,
                         std::size_t& lines) const {
    const std::span first = takes.first(std::min(limit_, takes.size()));
    std::ranges::partial_sort(takes, first.end(), order, &Listed::order);
    std::size_t count = 0;
    for (; count < first.size() && lines < limit_; ++count)
      lines +=
          first[count].route->cancelled.size() +
          std::max<std::size_t>(status.as_run(*first[count].salvo, *first[count].route).levels.size(), 1);
    return first.first(count);
  }

  PlantTime output_time(const SalvoResult& salvo, const RouteResult& route, FrameNumber frame) const {
    if (route.aired_at != PlantTime{}) return route.aired_at;
    return route.destination == kNoDestination
               ? salvo.time
               : due_at(names_->plant().destinations[route.destination], frame);
  }

  std::vector<Listed> choose(const registry::History::Records& records,
                             std::span<const ThirdParty> guests) const {
    const ThirdParty* guest = name_ ? find_third_party(guests, *name_) : nullptr;
    std::unordered_map<std::string_view, bool> means_guest;  // by the names that routes have given
    const auto is_chosen = [&](const RouteResult& route) {
      if (!name_ || route.name == *name_) return true;
      if (route.destination != kNoDestination) return route.destination == destination_;
      const auto [known, fresh] = means_guest.try_emplace(route.name);
      if (fresh) known->second = guest != nullptr && find_third_party(guests, route.name) == guest;
      return known->second;
    };
    std::vector<Listed> takes;
    for (std::size_t at = records.first(); at < records.end(); ++at) {
      const SalvoResult& salvo = records[at]->result;
      if (is_edit(salvo.verb) || (user_ && user_of(salvo.who) != *user_)) continue;
      for (const RouteResult& route : salvo.routes) {
        if (is_one_of(route.state, {TakeState::rejected, TakeState::kept})) continue;
        if (!is_chosen(route)) continue;
        const PlantTime time =
            output_time(salvo, route, has_aired(route.state) ? route.aired_from : route.frame);
        if (time >= since_) takes.push_back({time, records[at].get(), &route});
      }
    }
    return takes;
  }

  // A take whose levels are not on record has one, without them.
  void write_take(JsonText& json, const StatusSnapshot& status, const Listed& take) const {
    const SalvoResult& salvo = take.salvo->result;
    const RouteResult route = status.as_run(*take.salvo, *take.route);
    const Progress progress = status.progress(*take.salvo, *take.route);
    std::vector<LevelRun> runs = asked_level_runs(*names_, salvo, route);
    if (runs.empty()) runs.emplace_back();
    for (const LevelRun& run : runs) {
      json.open('{').key("salvo").text(salvo.id).key("who").text(salvo.who).key("action").plain(
          word(salvo.verb));
      write_destination_of(json, route, *names_);
      for (const auto& [key, name] : {std::pair{"level", &run.level}, {"from", &run.from}, {"to", &run.to}})
        name->empty() ? json.key(key).null() : json.key(key).text(*name);
      const FrameNumber frame = run.frame.value_or(route.frame);
      frame.value == 0 ? json.key("frame").null() : json.key("frame").number(frame.value);
      write_time(json, output_time(salvo, route, frame));
      const bool beaten = has_aired(route.state) && !run.level.empty() && !run.frame;
      // A node that restarted cannot tell whether the take had played on a level that it did not resume.
      const Progress if_beaten = registry::was_resumed(route) ? Progress::unconfirmed : Progress::replaced;
      json.key("result").plain(word(run.cancelled ? Progress::cancelled : beaten ? if_beaten : progress));
      if (!route.reason.empty() && !run.cancelled) json.key("reason").text(route.reason);
      json.close('}');
    }
  }

  void write_time(JsonText& json, PlantTime time) const {
    const Plant& plant = names_->plant();
    const FrameNumber house = frame_at(time, plant.house_rate);
    json.key("time").plain(time_text(time)).key("local_time");
    json.plain(plant.time_zone.format("%F ", frame_start(house, plant.house_rate)) +
               timecode_text(plant.time_zone.time_of_day(house, plant.house_rate)));
  }

  const Names* names_;
  std::optional<std::string> name_;
  DestinationId destination_ = kNoDestination;
  std::optional<std::string> user_;
  std::size_t limit_;
  PlantTime since_;
};

}  // namespace

void add_as_run_route(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/as-run", {"destination", "who", "since", "limit"}},
            [](const Front& via, const Call& call, const web::Reply& reply) {
              via.show(AsRunLog(call, *via.names), reply);
            });
}

}  // namespace fabric::api
