#include "web/regions/whole_plant.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <set>

#include "plant/names.h"
#include "web/api/json_text.h"
#include "web/api/origins.h"
#include "web/api/salvo_json.h"
#include "web/http/error.h"
#include "web/http/server.h"
#include "web/regions/lists.h"

namespace fabric::regions {
namespace {

using api::BadRequest;
using api::Call;
using Answers = std::vector<http::Result>;  // by region
using Build = std::function<web::Response()>;

constexpr const char* kNameIt = "give its folder as --dir, or its name as Fabric-Region";

BadRequest for_one_region() {
  return BadRequest(fmt::format("this can only be asked of one region: {}", kNameIt));
}

// As a replica answers a change for which it has no quorum, or whose fate it does not know.
web::Response without_outcome(const boost::json::value& id, bool in_doubt, const std::string& reason) {
  api::JsonText json;
  json.open('{').key("id").text(id.is_string() ? std::string_view(id.get_string()) : "");
  json.key("outcome").plain(in_doubt ? "unknown" : "rejected").key("reason").text(reason);
  return json.raw(R"("frame":null,"time":null,"time_ns":null,"rejected":0,"routes":[])")
      .close('}')
      .finish(in_doubt ? 504 : 503);
}

// Without the headers that were about its connection.
web::Response as_answered(web::Response response) {
  std::erase_if(response.headers, [](const auto& header) {
    return !header.first.starts_with("fabric-") && header.first != "cache-control" &&
           header.first != "retry-after";
  });
  return response;
}

boost::json::object object_in(const web::Response& response) {
  boost::json::error_code not_json;
  const boost::json::value body = boost::json::parse(response.body, not_json);
  return body.is_object() ? body.get_object() : boost::json::object();
}

boost::json::array routes_in(const web::Response& salvo) {
  boost::json::object body = object_in(salvo);
  return body["routes"].is_array() ? body["routes"].get_array() : boost::json::array();
}

web::Response with_routes(web::Response salvo, const boost::json::array& routes) {
  boost::json::object body = object_in(salvo);
  body["routes"] = routes;
  body["rejected"] = std::ranges::count_if(routes, [](const boost::json::value& route) {
    boost::json::error_code error;
    const boost::json::value* state = route.find_pointer("/state", error);
    return state != nullptr && *state == "rejected";
  });
  salvo.body = boost::json::serialize(body);
  return salvo;
}

// Those of its routes, or its list of them. A body that cannot be read is left for its region to refuse.
std::vector<std::string> destinations_in(const web::Request& request) {
  boost::json::error_code error;
  const boost::json::value body = boost::json::parse(api::without_byte_order_mark(request.body), error);
  std::vector<std::string> names;
  for (const auto& [list, place] : {std::pair("/routes", "/destination"), std::pair("/destinations", "")}) {
    const boost::json::value* items = body.find_pointer(list, error);
    if (items == nullptr || !items->is_array()) continue;
    for (const boost::json::value& item : items->get_array()) {
      if (const auto* name = item.find_pointer(place, error); name != nullptr && name->is_string())
        names.emplace_back(name->get_string());
    }
  }
  return names;
}

class WholePlant : public std::enable_shared_from_this<WholePlant> {
 public:
  WholePlant(const Plant& plant, Transport transport, web::Handler own)
      : plant_(plant),
        own_(std::move(own)),
        directory_(plant),
        envoy_(std::make_shared<Envoy>(plant.region, std::move(transport))) {}

  RegionNumber number_of(const std::string& name) const {
    if (name == kOwnRegion) return plant_.region->number;
    const std::vector<RegionAddress>& all = plant_.region->all;
    const auto found = std::ranges::find(all, name, &RegionAddress::name);
    if (found == all.end()) throw BadRequest(unknown_name_message("region", name, {}), 404);
    return found - all.begin();
  }

  bool is_own(RegionNumber region) const { return region == plant_.region->number; }

  void answer_here(web::Request request, web::Reply reply) const {
    own_(std::move(request), [reply = std::move(reply), name = plant_.region->name()](Build build) {
      if (auto* ready = build.target<web::Ready>()) {
        ready->response.headers[kRegionHeader] = name;
        return reply(std::move(build));
      }
      reply([build = std::move(build), name] {
        web::Response response = build();
        response.headers[kRegionHeader] = name;
        return response;
      });
    });
  }

  void pass_to(RegionNumber region, web::Request request, web::Reply reply) {
    if (is_own(region)) return answer_here(std::move(request), std::move(reply));
    boost::json::error_code not_json;
    const boost::json::value body = boost::json::parse(request.body, not_json);
    const boost::json::value* given = body.is_object() ? body.get_object().if_contains("id") : nullptr;
    const boost::json::value id = given != nullptr ? *given : nullptr;
    const bool reads = request.method == "GET";
    const bool repeatable = reads || id.is_string() || request.method == "DELETE";
    envoy_->send(
        region, std::move(request), repeatable,
        [self = shared_from_this(), region, id, reads, reply = std::move(reply)](http::Result result) {
          // One replica's refusal says nothing of what another, which fell silent, may have done.
          if (result.response && !(result.sent && result.response->status == 503))
            return reply(web::Ready{as_answered(*std::move(result.response))});
          const std::string cause = out_of_reach(self->plant_, region, result);
          reply(
              web::Ready{reads ? http::error_response(503, cause) : without_outcome(id, result.sent, cause)});
        });
  }

  // A take belongs to its destination's region.
  void take(const Call& call, web::Reply reply) {
    std::set<RegionNumber> regions;
    for (const std::string& name : destinations_in(call.request)) {
      if (const auto region = directory_.region_of(name)) regions.insert(*region);
    }
    if (regions.size() > 1) {
      throw BadRequest(fmt::format(
          R"(it has destinations in "{}" and "{}", and a salvo cannot yet span regions: send each region its own, )"
          "for one `frame`",
          plant_.region->all[*regions.begin()].name, plant_.region->all[*regions.rbegin()].name));
    }
    pass_to(regions.empty() ? plant_.region->number : *regions.begin(), call.request, std::move(reply));
  }

  // This region would call another's destination unknown, and suggest one of its own in its place.
  void only_here(const Call& call, web::Reply reply) {
    std::vector<std::string> names = destinations_in(call.request);
    if (const auto asked = call.find("destination")) names.push_back(*asked);
    for (const std::string& name : names) {
      if (const auto region = directory_.region_of(name); region && !is_own(*region)) {
        throw BadRequest(fmt::format(R"("{}" is in the region "{}": {})", name,
                                     plant_.region->all[*region].name, kNameIt));
      }
    }
    answer_here(call.request, std::move(reply));
  }

  void by_destination(const Call& call, web::Reply reply) {
    pass_to(directory_.region_of(call.arguments.at("name")).value_or(plant_.region->number), call.request,
            std::move(reply));
  }

  // Nothing in it says which region it is for, so a resend through another would meet another log.
  void needs_region(const Call& call, web::Reply reply) const {
    if (plant_.region->all.size() > 1) throw for_one_region();
    answer_here(call.request, std::move(reply));
  }

  // Any region may have a salvo with this id, since none asks another before it accepts one. All are asked at
  // once, so that none delays another's cancel. Only the answer waits.
  void by_salvo(const Call& call, const web::Reply& reply) { to_all(call, reply, &WholePlant::join_salvos); }

  // Whatever region it names, or a revoked token would still be good in the others.
  void change_user(const Call& call, const web::Reply& reply) {
    to_all(call, reply, &WholePlant::join_changes);
  }

  template <Listed listed>
  void list(const Call& call, const web::Reply& reply) {
    const Transport::Done note =
        ask_all(call.request, [self = shared_from_this(), call, reply](Answers answers) {
          // Last, so that its rows are not aged by the wait.
          self->own_(call.request, [self, call, reply, answers = std::move(answers)](const Build& build) {
            reply([self, call, answers, build] {
              return join_lists(self->plant_, listed, call, build(), answers);
            });
          });
        });
    note({});
  }

 private:
  using Join = web::Response (WholePlant::*)(const Call&, const Answers&) const;

  void to_all(const Call& call, const web::Reply& reply, Join join) {
    const Transport::Done note =
        ask_all(call.request, [self = shared_from_this(), call, reply, join](const Answers& answers) {
          web::Response own = answers[self->plant_.region->number].response.value_or(web::Response{});
          const bool is_unread = own.again || own.status == 400;
          reply(web::Ready{is_unread ? std::move(own) : (*self.*join)(call, answers)});
        });
    answer_here(call.request, [envoy = envoy_, note](const Build& build) {
      envoy->post([note, build] { note({build()}); });
    });
  }

  // It is done only if it is done in every region. One that lacks the user has none to revoke.
  web::Response join_changes(const Call& call, const Answers& answers) const {
    const web::Response* done = nullptr;
    std::vector<std::string> failures;
    for (RegionNumber region = 0; region < answers.size(); ++region) {
      const std::optional<web::Response>& answer = answers[region].response;
      if (answer && answer->status < 300) {
        done = &*answer;
      } else if (!answer || call.request.method != "DELETE" ||
                 answer->body.find("there is no user") == std::string::npos) {
        failures.push_back(out_of_reach(plant_, region, answers[region]));
      }
    }
    const web::Response own = answers[plant_.region->number].response.value_or(web::Response{});
    if (failures.empty()) return done != nullptr ? as_answered(*done) : own;
    const auto is_alike = [&](const http::Result& each) {
      return each.response && each.response->status == own.status;
    };
    if (std::ranges::all_of(answers, is_alike)) return own;
    return http::error_response(504,
                                fmt::format("it is not known to be done in every region, so repeat it: {}",
                                            fmt::join(failures, "; ")));
  }

  web::Response join_salvos(const Call& call, const Answers& answers) const {
    std::vector<std::string> holders;
    std::string doubt;
    boost::json::array routes;
    const web::Response* worst = nullptr;  // of the holders' answers
    for (RegionNumber region = 0; region < answers.size(); ++region) {
      const std::optional<web::Response>& answer = answers[region].response;
      if (answer && answer->status == 404) continue;
      const boost::json::array own = answer ? routes_in(*answer) : boost::json::array();
      // A region that does not know the user has no salvo of theirs.
      if (answer && answer->status == 403 && !is_own(region) && !object_in(*answer).contains("id")) continue;
      if (!answer || (answer->status >= 500 && own.empty())) {
        doubt = out_of_reach(plant_, region, answers[region]);
        continue;
      }
      holders.push_back(plant_.region->all[region].name);
      routes.insert(routes.end(), own.begin(), own.end());
      if (worst == nullptr || answer->status > worst->status) worst = &*answer;
    }
    if (holders.size() > 1 && call.request.method == "GET") {
      return http::error_response(
          409, fmt::format(R"("{}" and "{}" each have a salvo with this id. Choose one: {})", holders[0],
                           holders[1], kNameIt));
    }
    if (!doubt.empty()) {
      doubt += ". It may have a salvo with this id";
      if (worst != nullptr)
        doubt += fmt::format(R"(. To ask only "{}", which has one, {})", holders[0], kNameIt);
      return with_routes(without_outcome(boost::json::string(call.arguments.at("id")), true, doubt), routes);
    }
    if (worst == nullptr) return answers[plant_.region->number].response.value_or(web::Response{});
    return as_answered(holders.size() == 1 ? *worst : with_routes(*worst, routes));
  }

  // Calls `done` once all have answered, or been given up. The caller gives this region's answer to what is
  // returned.
  Transport::Done ask_all(const web::Request& request, std::function<void(Answers)> done) {
    struct Round {
      std::mutex mutex;
      Answers answers;
      std::size_t awaited = 0;
      std::function<void(Answers)> done;
    };
    const std::size_t count = plant_.region->all.size();
    const auto round = std::make_shared<Round>();
    round->answers.resize(count);
    round->awaited = count;
    round->done = std::move(done);
    const auto note = [round](RegionNumber region, http::Result result) {
      std::unique_lock lock(round->mutex);
      round->answers[region] = std::move(result);
      if (--round->awaited > 0) return;
      lock.unlock();
      round->done(std::move(round->answers));
    };
    for (RegionNumber region = 0; region < count; ++region) {
      if (!is_own(region)) envoy_->send(region, request, true, std::bind_front(note, region));
    }
    return std::bind_front(note, plant_.region->number);
  }

  const Plant& plant_;
  web::Handler own_;
  Directory directory_;
  std::shared_ptr<Envoy> envoy_;
};

api::Router routes_of(const std::shared_ptr<WholePlant>& front) {
  api::Router router;
  const auto add = [&](const char* method, const char* path, auto action) {
    router.add({method, path, {"*"}}, std::bind_front(action, front));
  };
  add("POST", "/api/v1/salvos", &WholePlant::take);
  add("GET", "/api/v1/salvos/{id}", &WholePlant::by_salvo);
  add("DELETE", "/api/v1/salvos/{id}", &WholePlant::by_salvo);
  add("POST", http::kLargeSalvosPath, &WholePlant::take);
  add("GET", "/api/v1/destinations", &WholePlant::list<Listed::destinations>);
  add("GET", "/api/v1/destinations/{name}", &WholePlant::by_destination);
  add("GET", "/api/v1/destinations/{name}/why", &WholePlant::by_destination);
  add("GET", "/api/v1/destinations/{name}/sdp", &WholePlant::by_destination);
  add("GET", "/api/v1/destinations/{name}/sdp/{level}", &WholePlant::by_destination);
  add("GET", "/api/v1/sources", &WholePlant::list<Listed::sources>);
  add("GET", "/api/v1/nodes", &WholePlant::list<Listed::nodes>);
  return router;
}

api::Router routes_that_name_no_region(const std::shared_ptr<WholePlant>& front) {
  api::Router router;
  const api::Action action = std::bind_front(&WholePlant::needs_region, front);
  router.add({"POST", "/api/v1/undo", {"*"}}, action);
  router.add({"POST", "/api/v1/saved/{name}/fire", {"*"}}, action);
  router.add({"DELETE", "/api/v1/saved/{name}", {"*"}}, action);
  for (const char* method : {"PUT", "DELETE"}) router.add({method, "/api/v1/bookings/{name}", {"*"}}, action);
  return router;
}

api::Router routes_for_every_region(const std::shared_ptr<WholePlant>& front) {
  api::Router router;
  for (const char* method : {"PUT", "DELETE"})
    router.add({method, "/api/v1/admin/users/{name}", {"*"}},
               std::bind_front(&WholePlant::change_user, front));
  return router;
}

api::Router routes_for_one_region(const std::shared_ptr<WholePlant>& front) {
  api::Router router;
  const api::Action action = std::bind_front(&WholePlant::only_here, front);
  for (const char* path : {"/api/v1/salvos", http::kLargeSalvosPath, "/api/v1/locks", "/api/v1/unlock",
                           "/api/v1/acknowledge", "/api/v1/undo"})
    router.add({"POST", path, {"*"}}, action);
  router.add({"PUT", "/api/v1/saved/{name}", {"*"}}, action);
  router.add({"PUT", "/api/v1/bookings/{name}", {"*"}}, action);
  for (const char* path :
       {"/api/v1/as-run", "/api/v1/destinations/{destination}", "/api/v1/destinations/{destination}/why"})
    router.add({"GET", path, {"*"}}, action);
  return router;
}

}  // namespace

web::Handler for_whole_plant(const Plant& plant, Transport transport, web::Handler own) {
  const auto front = std::make_shared<WholePlant>(plant, std::move(transport), std::move(own));
  const auto handle = [front, router = routes_of(front), local = routes_for_one_region(front),
                       common = routes_for_every_region(front), unplaced = routes_that_name_no_region(front)](
                          web::Request request, const web::Reply& reply) {
    const auto header = request.headers.find(kRegionHeader);
    const std::string region = header == request.headers.end() ? "" : header->second;
    try {
      api::who_asks(request);  // so that a bad name is refused here, and not once it is to be passed on
      if (!request.headers.contains(kPassedOnHeader) && common.takes(request))
        return common(std::move(request), reply);
      if (!region.empty() && region != kEveryRegion) {
        const RegionNumber named = front->number_of(region);
        if (front->is_own(named) && local.takes(request)) return local(std::move(request), reply);
        return front->pass_to(named, std::move(request), reply);
      }
      if (router.takes(request)) return router(std::move(request), reply);
      if (unplaced.takes(request)) return unplaced(std::move(request), reply);
      if (region.empty() && local.takes(request)) return local(std::move(request), reply);
      // Its name, rate and time are every region's.
      if (region.empty() || request.target == "/api/v1/plant")
        return front->answer_here(std::move(request), reply);
      throw for_one_region();
    } catch (const BadRequest& error) {
      reply(web::Ready{http::error_response(error.status, error.what())});
    }
  };
  return api::guard_origins(handle, plant);
}

}  // namespace fabric::regions
