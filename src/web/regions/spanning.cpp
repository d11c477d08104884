#include "web/regions/spanning.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "control/digest.h"
#include "registry/planning/context.h"
#include "routing/requests.h"
#include "web/api/field.h"
#include "web/http/error.h"

namespace fabric::regions {
namespace {

namespace json = boost::json;

// The home's entry holds the whole request, and the reasons for its rejected routes.
constexpr std::size_t kMostSpanningRoutes = 10'000;
constexpr std::size_t kMostSpanningBytes = 1U << 20U;

constexpr Nanos kAskOthers = 400ms;  // longer than a home on another continent takes to answer

}  // namespace

api::Call with_id(api::Call call) {
  json::value body = api::parse_json(call.request.body);
  if (body.is_object() && !body.get_object().contains("id")) {
    body.get_object()["id"] = routing::fresh_id("api");
    call.request.body = json::serialize(body);
  }
  return call;
}

Spanning::Spanning(const api::Front& front, ProcessId self, std::shared_ptr<Envoy> envoy,
                   Directory& directory)
    : member_(std::make_shared<Member>(front, std::move(envoy))),
      home_(std::make_shared<Home>(member_)),
      directory_(directory),
      number_((member_->plant().region->number + 1) * kMaxProcesses + self) {
  const std::vector<ProcessId>& replicas = member_->plant().replicas;
  const auto courier =
      std::make_shared<Courier>(member_, std::ranges::find(replicas, self) - replicas.begin());
  front.io.post([&registry = front.registry, courier](LocalTime) {
    registry.on_news_for_regions(std::bind_front(&Courier::carry, courier));
  });
}

void Spanning::take(const api::Call& given, const Respond& respond) {
  const api::Call call = with_id(given);
  SalvoRequest whole = api::read_salvo(call.request.body, *member_->front.names);
  api::read_sender(call.request, whole);
  pb::Span span;
  split(span, object_in(call.request.body), std::nullopt);
  begin(std::move(span), whole, respond);
}

void Spanning::fire(const api::Call& given, const json::object& saved, const Respond& respond) {
  const api::Call call = with_id(given);
  SalvoRequest whole = api::read_fire(call, *member_->front.names);
  json::object body = object_in(call.request.body);
  if (text_at(body, "require").empty()) body["require"] = text_at(saved, "require");
  whole.require_all = body["require"] == "all";
  const json::value revision = body["revision"];
  body.erase("revision");
  body["routes"] = array_at(saved, "routes");
  pb::Span span;
  span.set_saved(call.arguments.at("name"));
  if (!revision.is_null() && json::serialize(revision) != json::serialize(saved.at("revision")))
    span.set_refusal(
        fmt::format("the saved salvo \"{}\" has been changed since that revision", span.saved()));
  split(span, std::move(body), member_->plant().region->number);
  begin(std::move(span), whole, respond);
}

void Spanning::undo(const api::Call& given, const json::object& salvo, const Respond& respond) {
  const api::Call call = with_id(given);
  pb::Span span;
  span.set_undo(true);
  for (const json::value& region : array_at(salvo, "regions")) {
    pb::Span::Part& part = *span.add_parts();
    part.set_region(region.is_string() ? std::string(region.get_string()) : "");
    part.set_body(call.request.body);
  }
  begin(std::move(span), api::read_undo(call, *member_->front.names), respond);
}

// Unless it is given, the home is the first region in the file that has one of its destinations, so that a
// resend through any replica meets the same log. That also refuses the routes that no region has.
void Spanning::split(pb::Span& span, json::object body, std::optional<RegionNumber> home) {
  const json::array routes = array_at(body, "routes");
  if (routes.size() > kMostSpanningRoutes || json::serialize(body).size() > kMostSpanningBytes)
    throw api::BadRequest(
        fmt::format("a salvo across regions has at most {} routes, in 1 MiB", kMostSpanningRoutes));
  std::vector<std::optional<RegionNumber>> regions;
  std::set<RegionNumber> others;
  for (const json::value& route : routes) {
    if (regions.emplace_back(directory_.region_of(text_at(route, "destination"))))
      others.insert(*regions.back());
  }
  std::vector order{home.value_or(others.empty() ? member_->plant().region->number : *others.begin())};
  others.erase(order.front());
  order.insert(order.end(), others.begin(), others.end());
  for (const RegionNumber region : order) {
    pb::Span::Part& part = *span.add_parts();
    part.set_region(member_->plant().region->all[region].name);
    json::array own;
    for (std::size_t place = 0; place < routes.size(); ++place) {
      if (regions[place].value_or(order.front()) != region) continue;
      own.push_back(routes[place]);
      pb::Span::Route& route = *part.add_routes();
      route.set_place(place);
      route.set_destination(text_at(routes[place], "destination"));
    }
    body["routes"] = std::move(own);
    part.set_body(json::serialize(body));
  }
}

void Spanning::check(const api::Call& save, const Respond& respond) {
  pb::Span span;
  span.set_id("check");
  split(span, {{"routes", array_at(object_in(save.request.body), "routes")}}, std::nullopt);
  const Note note = gather(span.parts_size(), [span, respond](const Answers& answers) {
    for (int place = 0; place < span.parts_size(); ++place) {
      const std::optional<web::Response>& answer = answers[place].response;
      if (!answer)
        return respond(http::error_response(503, out_of_reach(span.parts(place).region(), answers[place])));
      if (answer->status != 200) return respond(as_answered(*answer));
    }
    respond({});
  });
  for (int place = 0; place < span.parts_size(); ++place) {
    member_->send(span.parts(place).region(), message_for(span, pb::Span::CHECK, &span.parts(place)),
                  timing::kVoteWait, std::bind_front(note, place));
  }
}

void Spanning::if_part(const std::string& id, std::function<void(const json::object&)> use) const {
  member_->front.io.post([member = member_, key = digest(id), use = std::move(use)](LocalTime now) {
    const auto record = member->front.registry.wake(now).state.history().record(key);
    member->envoy->post([use, span = record ? record->result.span : nullptr] {
      use(span ? json::object{{"regions", json::array(span->regions().begin(), span->regions().end())}}
               : json::object());
    });
  });
}

void Spanning::with_time(std::function<void(PlantTime)> use) const {
  member_->front.io.post([member = member_, use = std::move(use)](LocalTime now) {
    member->envoy->post(std::bind_front(use, member->time(now)));
  });
}

void Spanning::begin(pb::Span span, const SalvoRequest& whole, const Respond& respond) {
  if (span.parts().empty()) throw api::BadRequest("the salvo has no regions on record");
  span.set_step(pb::Span::DECIDE);
  span.set_home(span.parts(0).region());
  for (const pb::Span::Part& part : span.parts()) span.add_regions(part.region());
  span.set_via(number_);
  span.set_id(whole.id);
  span.set_who(whole.who);
  span.set_token_hash(whole.caller.token_hash);
  span.set_content(whole.fingerprint);
  span.set_at_once(!whole.frame && !whole.timecode);
  span.set_require_all(whole.require_all);
  span.set_dry_run(whole.dry_run);
  with_time([self = shared_from_this(), span = std::move(span), patience = whole.patience,
             respond](PlantTime now) mutable {
    span.set_asked(epoch_ns(now));
    // One that is out of time may still be a resend, which only its home can tell.
    const PlantTime until = patience.is_untimely(now) ? now - 1s : now + patience.left();
    span.set_until(epoch_ns(std::min(until, patience.until.value_or(until))));
    // The home asks again. These start the fetches, and take their turns, without the way round by it.
    for (int place = 1; place < span.parts_size() && !span.dry_run() && until > now; ++place) {
      const pb::Span::Part& part = span.parts(place);
      if (span.home() != self->member_->plant().region->name())
        self->member_->send(part.region(), message_for(span, pb::Span::ASK, &part), timing::vote_wait(true),
                            [](auto) {});
    }
    self->send_home(span, [home = span.home(), id = span.id(), respond](http::Result result) {
      respond(answer_to_change(home, id, std::move(result)));
    });
  });
}

void Spanning::ask_home(const std::string& home, const api::Call& call, std::optional<PlantTime> cancelled,
                        const Transport::Done& done) {
  const SalvoRequest asker = api::Asker(call.request).sign({});
  pb::Span message;
  message.set_step(cancelled ? pb::Span::CANCEL : pb::Span::LOOK_UP);
  message.set_home(home);
  message.set_id(call.arguments.at("id"));
  message.set_cancelled(epoch_ns(cancelled.value_or(PlantTime{})));
  message.set_canceller(asker.who);
  message.set_cancellers_token(asker.caller.token_hash);
  send_home(message, done);
}

void Spanning::send_home(const pb::Span& message, const Transport::Done& done) {
  const RegionNumber home = member_->number_of(message.home());
  if (home == member_->plant().region->all.size()) return done({.error = "it has left the plant"});
  if (home == member_->plant().region->number)
    return home_->serve(message, [done](web::Response response) { done({std::move(response)}); });
  // The replica that is asked may be frozen, so after a while they all are.
  struct Sendings {
    std::atomic<bool> is_repeated = false;
    std::atomic<bool> is_over = false;
  };
  const auto sendings = std::make_shared<Sendings>();
  const web::Request request = as_request(message);
  member_->envoy->send(home, request, true, [sendings, done](http::Result result) {
    if (sendings->is_over.exchange(true)) return;
    result.sent = result.sent || sendings->is_repeated;
    done(std::move(result));
  });
  const auto repeat = [envoy = member_->envoy, home, request, sendings, done] {
    sendings->is_repeated = true;
    if (sendings->is_over) return;
    envoy->send_to_all(home, request, timing::kRequestLife, [sendings, done](http::Result result) {
      if (result.response && result.response->headers.contains(api::kHomeHeader) &&
          !sendings->is_over.exchange(true))
        done(std::move(result));
    });
  };
  member_->front.io.post([member = member_, repeat](LocalTime now) {
    member->front.registry.after(now, kAskOthers,
                                 [envoy = member->envoy, repeat](LocalTime) { envoy->post(repeat); });
  });
}

void Spanning::serve(const api::Call& call, const Respond& respond) {
  pb::Span message;
  if (!message.ParseFromString(call.request.body) || !pb::Span::Step_IsValid(message.step()))
    throw api::BadRequest("this is only for other regions' replicas");
  api::checked_id(message.id());
  const bool is_for_member = message.step() != pb::Span::DECIDE && message.step() != pb::Span::LOOK_UP &&
                             message.step() != pb::Span::CANCEL;
  if (message.step() < pb::Span::STOP && message.parts().empty()) throw api::BadRequest("it has no part");
  if (message.lead() < 0 || Nanos{message.lead()} > timing::kFarAhead)
    throw api::BadRequest("its lead is too long");
  is_for_member ? member_->serve(message, respond) : home_->serve(message, respond);
}

}  // namespace fabric::regions
