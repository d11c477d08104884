#include "web/regions/whole_plant.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <set>

#include "registry/state/library.h"
#include "web/api/origins.h"
#include "web/http/error.h"
#include "web/http/server.h"
#include "web/regions/events.h"
#include "web/regions/lists.h"
#include "web/regions/records.h"
#include "web/regions/relay.h"
#include "web/regions/spanning.h"

namespace fabric::regions {
namespace {

namespace json = boost::json;
using api::BadRequest;
using api::Call;

BadRequest for_one_region() {
  return BadRequest(fmt::format("this can only be asked of one region: {}", kNameIt));
}

// Those of its routes, or its list of them. A body that cannot be read is left for its region to refuse.
std::vector<std::string> destinations_in(const json::object& body) {
  std::vector<std::string> names;
  for (const char* list : {"routes", "destinations", "current"}) {
    const json::value* items = body.if_contains(list);
    if (items == nullptr || !items->is_array()) continue;
    for (const json::value& item : items->get_array())
      names.push_back(item.is_string() ? std::string(item.get_string()) : text_at(item, "destination"));
  }
  return names;
}

// A read by the same caller.
web::Request read_of(const web::Request& request, std::string_view list, const std::string& name) {
  web::Request read{
      "GET", fmt::format("/api/v1/{}/{}", list, boost::urls::encode(name, boost::urls::unreserved_chars))};
  if (const auto from = request.headers.find("from"); from != request.headers.end())
    read.headers.insert(*from);
  read.peer = request.peer;
  read.rank = request.rank;
  read.user = request.user;
  return read;
}

std::string home_in(const http::Result& answer) {
  return answer.response && answer.response->status != 403
             ? header_of(answer.response->headers, api::kHomeHeader)
             : "";
}

// A region that refuses the whole of its share of an edit lists no routes, and the others' would hide that.
http::Result with_refused(http::Result answer, const json::array& destinations) {
  if (!answer.response || answer.response->status >= 500) return answer;
  const json::object body = object_in(answer.response->body);
  if (text_at(body, "outcome") != "rejected" || !array_at(body, "routes").empty()) return answer;
  json::array routes;
  for (const json::value& name : destinations) {
    routes.push_back(json::object{{"destination", name},
                                  {"state", "rejected"},
                                  {"frame", nullptr},
                                  {"reason", text_at(body, "reason")}});
  }
  answer.response = with_routes(*std::move(answer.response), routes);
  return answer;
}

void or_refuse(const web::Reply& reply, const std::function<void()>& act) try {
  act();
} catch (const BadRequest& error) {
  reply(web::Ready{http::error_response(error.status, error.what())});
}

class WholePlant : public std::enable_shared_from_this<WholePlant> {
 public:
  WholePlant(const api::Front& front, ProcessId self, Transport transport, web::Handler own)
      : relay(front.names->plant(),
              std::make_shared<Envoy>(front.names->plant().region, std::move(transport)), std::move(own)),
        registry_(front.registry),
        spanning_(std::make_shared<Spanning>(front, self, relay.envoy, directory_)) {}

  // A take belongs to its destination's region.
  void take(const Call& call, web::Reply reply) {
    const std::set<RegionNumber> regions = regions_of(object_in(call.request.body));
    if (regions.size() > 1) return spanning_->take(call, responding(std::move(reply)));
    relay.pass_to(regions.empty() ? plant_.region->number : *regions.begin(), call.request, std::move(reply));
  }

  // Each region judges its own destinations. None needs the others' word, since nothing has to cut together.
  void edit(const Call& given, web::Reply reply) {
    const std::set<RegionNumber> regions = regions_of(object_in(given.request.body));
    if (regions.size() <= 1) return take(given, std::move(reply));
    web::Request request = with_id(given).request;
    json::object body = object_in(request.body);
    const json::array names = array_at(body, "destinations");
    const Note note = gather(plant_.region->all.size(),
                             [&plant = plant_, id = text_at(body, "id"), reply](const Answers& answers) {
                               reply(web::Ready{join_edits(plant, id, answers)});
                             });
    std::map<RegionNumber, json::array> parts;
    for (const json::value& name : names) {
      const auto region =
          name.is_string() ? directory_.region_of(std::string(name.get_string())) : std::nullopt;
      parts[region.value_or(*regions.begin())].push_back(name);
    }
    for (RegionNumber region = 0; region < plant_.region->all.size(); ++region) {
      body["destinations"] = parts[region];
      request.body = json::serialize(body);
      if (parts[region].empty()) {
        note(region, {});
        continue;
      }
      relay.ask(region, request, [note, region, own = parts[region]](http::Result answer) {
        note(region, with_refused(std::move(answer), own));
      });
    }
  }

  // This region would call another's destination unknown, and suggest one of its own in its place.
  void only_here(const Call& call, web::Reply reply) {
    std::vector<std::string> names;
    if (!call.request.headers.contains(api::kCheckedHeader))
      names = destinations_in(object_in(call.request.body));
    if (const auto asked = call.find("destination")) names.push_back(*asked);
    for (const std::string& name : names) {
      if (const auto region = directory_.region_of(name); region && !relay.is_own(*region))
        throw BadRequest(
            fmt::format(R"("{}" is in the region "{}": {})", name, relay.name_of(*region), kNameIt));
    }
    relay.answer_here(call.request, std::move(reply));
  }

  void by_destination(const Call& call, web::Reply reply) {
    relay.pass_to(directory_.region_of(call.arguments.at("name")).value_or(plant_.region->number),
                  call.request, std::move(reply));
  }

  // One that this region neither has nor imports could be any other's.
  void by_source(const Call& call, const web::Reply& reply) {
    if (const auto known = plant_.source_ids.find(call.arguments.at("name"));
        known != plant_.source_ids.end())
      return relay.pass_to(plant_.processes[plant_.sources[known->second].node].region, call.request, reply);
    web::Request read = read_of(call.request, "sources", call.arguments.at("name"));
    read.target += "/audio-delay";
    locate(read, reply, [self = shared_from_this(), call, reply](RegionNumber region, const json::object&) {
      self->relay.pass_to(region, call.request, reply);
    });
  }

  // Nothing in it says which region it is for, so a resend through another would meet another log.
  void needs_region(const Call& call, web::Reply reply) {
    if (plant_.region->all.size() > 1) throw for_one_region();
    relay.answer_here(call.request, std::move(reply));
  }

  // Any region may have a salvo with this id, since none asks another before it accepts one. All are asked at
  // once, so that none delays another's cancel. Only the answer waits.
  void by_salvo(const Call& call, const web::Reply& reply) {
    if (call.request.method == "GET") return seek(call, std::nullopt, reply);
    spanning_->with_time([self = shared_from_this(), stamped = call, reply](PlantTime now) mutable {
      stamped.request.headers[api::kCancelledHeader] = std::to_string(epoch_ns(now));
      self->seek(stamped, now, reply);
    });
  }

  // One that names its salvo goes to wherever that is.
  void undo(const Call& call, const web::Reply& reply) {
    const std::string salvo = text_at(object_in(call.request.body), "salvo");
    if (salvo.empty() || plant_.region->all.size() == 1) return needs_region(call, reply);
    locate(read_of(call.request, "salvos", salvo), reply,
           [self = shared_from_this(), call, reply](RegionNumber region, const json::object& found) {
             if (found.contains("home")) return self->spanning_->undo(call, found, responding(reply));
             self->relay.pass_to(region, call.request, reply);
           });
  }

  // With no quorum, the region's own answer says so.
  void undo_here(const Call& call, const web::Reply& reply) {
    const std::string salvo = text_at(object_in(call.request.body), "salvo");
    if (salvo.empty()) return only_here(call, reply);
    spanning_->if_part(salvo, [self = shared_from_this(), call, reply](const json::object& found) {
      or_refuse(reply, [&] {
        found.empty() ? self->only_here(call, reply) : self->spanning_->undo(call, found, responding(reply));
      });
    });
  }

  // It is kept by the first region that has one of its destinations.
  void save(const Call& call, const web::Reply& reply) {
    const std::set<RegionNumber> regions = regions_of(object_in(call.request.body));
    if (regions.empty() && header_of(call.request.headers, kRegionHeader) == kEveryRegion)
      throw for_one_region();
    save_in(regions.empty() ? plant_.region->number : *regions.begin(), regions, call, reply);
  }

  void save_here(const Call& call, const web::Reply& reply) {
    const std::set<RegionNumber> regions = regions_of(object_in(call.request.body));
    if (regions.size() <= 1 || !regions.contains(plant_.region->number) ||
        call.request.headers.contains(api::kCheckedHeader))
      return only_here(call, reply);
    save_in(plant_.region->number, regions, call, reply);
  }

  // A fire within the region asks no quorum first. One across regions must have the latest routes before it
  // asks them all.
  void fire_here(const Call& call, const web::Reply& reply) {
    const auto library = registry_.library();
    const pb::Saved* saved = library->find(call.arguments.at("name"));
    if (saved == nullptr || regions_of(object_in("{\"routes\":" + saved->routes() + "}")).size() <= 1)
      return fire_within(call, reply);
    relay.ask(plant_.region->number, read_of(call.request, "saved", saved->name()),
              [self = shared_from_this(), call, reply](const http::Result& result) {
                const web::Response& latest = *result.response;
                const json::object body = object_in(latest.body);
                if (header_of(latest.headers, "fabric-confirmed") == "false")
                  return reply(web::Ready{without_outcome(text_at(object_in(call.request.body), "id"), false,
                                                          "this replica has no quorum")});
                if (self->regions_of(body).size() <= 1) return self->fire_within(call, reply);
                or_refuse(reply, [&] { self->spanning_->fire(call, body, responding(reply)); });
              });
  }

  void as_run(const Call& call, const web::Reply& reply) {
    const auto destination = call.find("destination");
    if (!destination) return joined<join_as_run>(call, reply);
    relay.pass_to(directory_.region_of(*destination).value_or(plant_.region->number), call.request, reply);
  }

  template <Join join>
  void joined(const Call& call, const web::Reply& reply) {
    relay.ask_all(
        call.request, gather(plant_.region->all.size(), [&plant = plant_, call, reply](Answers answers) {
          web::Response own = answers[plant.region->number].response.value_or(web::Response{});
          if (own.again || own.status == 400) return reply(web::Ready{std::move(own)});
          reply([&plant, call, answers = std::move(answers)] { return join(plant, call, answers); });
        }));
  }

  template <Listed listed>
  void list(const Call& call, const web::Reply& reply) {
    ask_others(call.request, {}, [self = shared_from_this(), call, reply](Answers answers) {
      // Last, so that its rows are not aged by the wait.
      self->relay.answer_here(
          call.request, [self, call, reply, answers = std::move(answers)](const auto& build) {
            reply([self, call, answers, build] { return self->stale_.join(listed, call, build(), answers); });
          });
    });
  }

  void events(const Call& call, web::Reply reply) {
    follow_all(relay, stale_, shared_from_this(), call.request, std::move(reply));
  }

  void between_regions(const Call& call, const web::Reply& reply) {
    spanning_->serve(call, responding(reply));
  }

  const Relay relay;

 private:
  std::set<RegionNumber> regions_of(const json::object& body) {
    std::set<RegionNumber> regions;
    for (const std::string& name : destinations_in(body)) {
      if (const auto region = directory_.region_of(name)) regions.insert(*region);
    }
    return regions;
  }

  // A resend is of the salvo that its id fired, which may have spanned regions, whatever is saved now.
  void fire_within(const Call& call, const web::Reply& reply) {
    relay.ask(plant_.region->number, call.request,
              [self = shared_from_this(), call, reply](http::Result own) {
                const std::string home = header_of(own.response->headers, api::kHomeHeader);
                const json::object part = object_in(home.empty() ? "" : own.response->body);
                if (!part.contains("resent")) return reply(web::Ready{*std::move(own.response)});
                Call look_up = call;
                const std::string id = look_up.arguments["id"] = text_at(part, "id");
                self->spanning_->ask_home(home, look_up, std::nullopt, [home, id, reply](http::Result whole) {
                  json::object body = object_in(whole.response ? whole.response->body : "");
                  if (!body.contains("home"))
                    return reply(web::Ready{without_outcome(id, true, out_of_reach(home, whole))});
                  body["resent"] = true;
                  whole.response->body = json::serialize(body);
                  reply(web::Ready{as_answered(*std::move(whole.response))});
                });
              });
  }

  // Rows that have waited for another region's silence might say `live` of what no longer is, so they are
  // read again. `earlier` is empty the first time.
  void ask_others(const web::Request& request, const Answers& earlier,
                  const std::function<void(Answers)>& done) {
    constexpr Nanos kLongestWait = 300ms;
    spanning_->with_time([=, self = shared_from_this()](PlantTime began) {
      const Note note = gather(self->plant_.region->all.size(), [=](Answers answers) {
        if (!earlier.empty()) return done(std::move(answers));
        self->spanning_->with_time([=, answers = std::move(answers)](PlantTime now) {
          now - began > kLongestWait ? self->ask_others(request, answers, done) : done(answers);
        });
      });
      for (RegionNumber region = 0; region < self->plant_.region->all.size(); ++region) {
        const bool has_failed =
            !earlier.empty() && !(earlier[region].response && earlier[region].response->status == 200);
        if (self->relay.is_own(region) || has_failed) {
          note(region, has_failed ? earlier[region] : http::Result{});
        } else {
          self->relay.ask(region, request, std::bind_front(note, region));
        }
      }
    });
  }

  // Once any region says that the salvo has a home, that answers for it. A cancel then waits for no other
  // region. A look-up does, since another may have a second salvo with the id.
  void seek(const Call& call, std::optional<PlantTime> cancelled, const web::Reply& reply) {
    struct Search {
      std::mutex mutex;
      std::string home;
      std::optional<http::Result> whole;  // the home's answer
      std::optional<Answers> answers;
      bool is_over = false;
    };
    const auto search = std::make_shared<Search>();
    const auto conclude = [&plant = plant_, call, cancelled, reply,
                           search](const std::function<void()>& change) {
      std::unique_lock lock(search->mutex);
      change();
      const std::optional<http::Result> whole = search->whole;
      const bool is_told = whole && whole->response && object_in(whole->response->body).contains("home");
      const bool is_known = (is_told && cancelled) || (search->answers && (whole || search->home.empty()));
      if (!is_known || std::exchange(search->is_over, true)) return;
      lock.unlock();
      if (is_told && cancelled) return reply(web::Ready{as_answered(*whole->response)});
      web::Response joined = join_salvos(plant, call, *search->answers);
      if (!cancelled && joined.status == 409) return reply(web::Ready{std::move(joined)});
      if (is_told) return reply(web::Ready{as_answered(*whole->response)});
      if (whole) {
        const std::string doubt =
            fmt::format("{}, and it is the salvo's home. To ask one region about its part, {}",
                        out_of_reach(search->home, *whole), kNameIt);
        return reply(web::Ready{with_routes(without_outcome(call.arguments.at("id"), true, doubt),
                                            array_at(object_in(joined.body), "routes"))});
      }
      web::Response own = (*search->answers)[plant.region->number].response.value_or(web::Response{});
      reply(web::Ready{own.again || own.status == 400 ? std::move(own) : std::move(joined)});
    };
    const Note note = gather(plant_.region->all.size(), [=, self = shared_from_this()](Answers answers) {
      conclude([&] { search->answers = std::move(answers); });
    });
    relay.ask_all(call.request, [=, self = shared_from_this()](RegionNumber region, http::Result result) {
      std::unique_lock lock(search->mutex);
      const std::string home = home_in(result);
      const bool is_first = !home.empty() && search->home.empty();
      if (is_first) search->home = home;
      lock.unlock();
      note(region, std::move(result));
      if (!is_first) return;
      self->spanning_->ask_home(home, call, cancelled, [=](http::Result whole) {
        conclude([&] { search->whole = std::move(whole); });
      });
    });
  }

  // Calls `use` with the one region that has what `read` asks for, or says why it cannot.
  void locate(const web::Request& read, const web::Reply& reply,
              std::function<void(RegionNumber, const json::object&)> use) {
    const auto done = [self = shared_from_this(), reply, use = std::move(use)](const Answers& answers) {
      const auto part =
          std::ranges::find_if(answers, [](const auto& each) { return !home_in(each).empty(); });
      web::Response found = join_one(self->plant_, {}, answers);
      if (part != answers.end() && found.status != 409) found = *part->response;
      if (found.status != 200) return reply(web::Ready{std::move(found)});
      if (const std::string unreached = header_of(found.headers, kUnreachedHeader); !unreached.empty()) {
        return reply(web::Ready{http::error_response(
            503,
            fmt::format("a region that cannot be reached may have one too ({}): {}", unreached, kNameIt))});
      }
      or_refuse(reply, [&] {
        use(self->relay.number_of(header_of(found.headers, kRegionHeader)), object_in(found.body));
      });
    };
    relay.ask_all(read, gather(plant_.region->all.size(), done));
  }

  void save_in(RegionNumber keeper, const std::set<RegionNumber>& regions, const Call& call,
               const web::Reply& reply) {
    if (regions.size() <= 1) return keep(keeper, call, reply);
    if (!object_in(call.request.body).contains("routes"))
      throw BadRequest(R"(a salvo across regions is saved by its "routes", and not as "current")");
    spanning_->check(
        call, [self = shared_from_this(), keeper, checked = call, reply](web::Response refusal) mutable {
          if (refusal.status != 200) return reply(web::Ready{std::move(refusal)});
          checked.request.headers[api::kCheckedHeader] = "true";
          self->keep(keeper, checked, reply);
        });
  }

  // A save replaces only its keeper's copy. One in another region would stay, and could still be fired.
  void keep(RegionNumber keeper, const Call& save, const web::Reply& reply) {
    if (const std::string named = header_of(save.request.headers, kRegionHeader);
        !named.empty() && named != kEveryRegion)
      return relay.pass_to(keeper, save.request, reply);
    const auto done = [self = shared_from_this(), keeper, save, reply](const Answers& copies) {
      const auto has_one = [](const http::Result& each) {
        return each.response && each.response->status == 200;
      };
      const auto other = std::ranges::find_if(copies, has_one);
      if (other == copies.end() || has_one(copies[keeper]))
        return self->relay.pass_to(keeper, save.request, reply);
      reply(web::Ready{http::error_response(
          409, fmt::format(R"("{}" is kept by the region "{}", and these routes would be kept by "{}". )"
                           "Delete it there first. To have one in each, {}",
                           save.arguments.at("name"), self->relay.name_of(other - copies.begin()),
                           self->relay.name_of(keeper), kNameIt))});
    };
    relay.ask_all(read_of(save.request, "saved", save.arguments.at("name")),
                  gather(plant_.region->all.size(), done));
  }

  const Plant& plant_ = relay.plant;
  Registry& registry_;
  Directory directory_{plant_};
  StaleRows stale_{plant_};
  std::shared_ptr<Spanning> spanning_;
};

struct Routers {
  api::Router whole;   // for a request that names no region
  api::Router named;   // for one that names this region
  api::Router common;  // whichever it names
};

Routers routes_of(const std::shared_ptr<WholePlant>& front) {
  Routers routes;
  const auto add = [&](api::Router& router, const char* method, std::initializer_list<const char*> paths,
                       auto action) {
    for (const char* path : paths) router.add({method, path, {"*"}}, std::bind_front(action, front));
  };
  using Of = WholePlant;
  api::Router& whole = routes.whole;
  add(whole, "POST", {"/api/v1/salvos", http::kLargeSalvosPath}, &Of::take);
  add(whole, "POST", {"/api/v1/locks", "/api/v1/unlock", "/api/v1/acknowledge"}, &Of::edit);
  add(whole, "POST", {"/api/v1/undo"}, &Of::undo);
  for (const char* method : {"GET", "DELETE"}) add(whole, method, {"/api/v1/salvos/{id}"}, &Of::by_salvo);
  for (const char* method : {"GET", "PUT"})
    add(whole, method, {"/api/v1/sources/{name}/audio-delay"}, &Of::by_source);
  add(whole, "GET", {"/api/v1/destinations"}, &Of::list<Listed::destinations>);
  add(whole, "GET", {"/api/v1/sources"}, &Of::list<Listed::sources>);
  add(whole, "GET", {"/api/v1/nodes"}, &Of::list<Listed::nodes>);
  add(whole, "GET",
      {"/api/v1/destinations/{name}", "/api/v1/destinations/{name}/why", "/api/v1/destinations/{name}/sdp",
       "/api/v1/destinations/{name}/sdp/{level}"},
      &Of::by_destination);
  add(whole, "GET", {"/api/v1/locks", "/api/v1/overrides", "/api/v1/links", "/api/v1/saved"},
      &Of::joined<join_rows>);
  add(whole, "GET", {"/api/v1/history"}, &Of::joined<join_history>);
  add(whole, "GET", {"/api/v1/history/{id}", "/api/v1/saved/{name}"}, &Of::joined<join_one>);
  add(whole, "GET", {"/api/v1/events"}, &Of::events);
  add(whole, "GET", {"/api/v1/as-run"}, &Of::as_run);
  add(whole, "PUT", {"/api/v1/saved/{name}"}, &Of::save);
  add(whole, "POST", {"/api/v1/saved/{name}/fire"}, &Of::needs_region);
  add(whole, "DELETE", {"/api/v1/saved/{name}"}, &Of::needs_region);
  for (const char* method : {"PUT", "DELETE"})
    add(whole, method, {"/api/v1/bookings/{name}"}, &Of::needs_region);

  api::Router& named = routes.named;
  add(named, "POST",
      {"/api/v1/salvos", http::kLargeSalvosPath, "/api/v1/locks", "/api/v1/unlock", "/api/v1/acknowledge"},
      &Of::only_here);
  add(named, "GET",
      {"/api/v1/as-run", "/api/v1/destinations/{destination}", "/api/v1/destinations/{destination}/why"},
      &Of::only_here);
  add(named, "PUT", {"/api/v1/bookings/{name}"}, &Of::only_here);
  add(named, "POST", {"/api/v1/undo"}, &Of::undo_here);
  add(named, "PUT", {"/api/v1/saved/{name}"}, &Of::save_here);
  add(named, "POST", {"/api/v1/saved/{name}/fire"}, &Of::fire_here);
  add(named, "POST", {kSpanPath}, &Of::between_regions);

  // Or a revoked token would still be good in the other regions.
  for (const char* method : {"PUT", "DELETE"})
    add(routes.common, method, {"/api/v1/admin/users/{name}"}, &Of::joined<join_changes>);
  return routes;
}

}  // namespace

web::Handler for_whole_plant(const api::Front& own_front, ProcessId self, Transport transport,
                             web::Handler own) {
  const auto front = std::make_shared<WholePlant>(own_front, self, std::move(transport), std::move(own));
  const auto handle = [front, routes = routes_of(front)](web::Request request, const web::Reply& reply) {
    or_refuse(reply, [&] {
      const std::string region = header_of(request.headers, kRegionHeader);
      api::who_asks(request);  // so that a bad name is refused here, and not once it is to be passed on
      if (!request.headers.contains(kPassedOnHeader)) {
        request.headers.erase(api::kCheckedHeader);
        request.headers.erase(api::kCancelledHeader);
        if (routes.common.takes(request)) return routes.common(std::move(request), reply);
      }
      if (!region.empty() && region != kEveryRegion) {
        const RegionNumber named = front->relay.number_of(region);
        if (front->relay.is_own(named) && routes.named.takes(request))
          return routes.named(std::move(request), reply);
        return front->relay.pass_to(named, std::move(request), reply);
      }
      if (routes.whole.takes(request)) return routes.whole(std::move(request), reply);
      // Its name, rate and time are every region's.
      if (!region.empty() && request.target != "/api/v1/plant") throw for_one_region();
      front->relay.answer_here(std::move(request), reply);
    });
  };
  return api::guard_origins(handle, front->relay.plant);
}

}  // namespace fabric::regions
