#include "web/regions/span_member.h"

#include "registry/planning/context.h"
#include "web/http/error.h"

namespace fabric::regions {
namespace {

pb::Vote vote_of(const SalvoResult& result, const api::Names& names) {
  pb::Vote vote;
  vote.set_outcome(static_cast<std::uint32_t>(result.outcome));
  vote.set_refusal(static_cast<std::uint32_t>(result.refusal));
  vote.set_reason(result.reason);
  vote.set_on_record(result.resent);
  vote.set_frame(result.frame.value);
  if (result.span) {
    vote.set_lead(result.span->lead());
    *vote.mutable_after() = result.span->after();
    vote.set_since(result.span->since());
  }
  for (const RouteResult& route : result.routes) {
    pb::Span::Route& each = *vote.add_routes();
    each.set_destination(route.destination == kNoDestination
                             ? route.name
                             : names.plant().destinations[route.destination].name);
    if (route.state == TakeState::rejected) each.set_refusal(route.reason);
    each.set_overrides(route.locked && route.state != TakeState::rejected);
  }
  if (result.dry_run) vote.set_dry_run(write_salvo(result, api::SalvoVerb::submit, names).body);
  return vote;
}

}  // namespace

pb::Span message_for(const pb::Span& whole, pb::Span::Step step, const pb::Span::Part* part) {
  pb::Span message = whole;
  message.set_step(step);
  message.clear_parts();
  if (part == nullptr) return message;
  *message.add_parts() = *part;
  message.set_since(part->since());
  if (step != pb::Span::TELL && step != pb::Span::STOP) return message;
  // Whoever stops one part stops them all, so each region must know what the others switch.
  for (const pb::Span::Part& other : whole.parts()) {
    if (other.region() == part->region() || !other.left_out().empty()) continue;
    pb::Span::Part& outline = *message.add_parts();
    outline.set_region(other.region());
    for (const pb::Span::Route& route : other.routes()) {
      if (!route.refusal().empty()) continue;
      pb::Span::Route& each = *outline.add_routes();
      each.set_destination(route.destination());
      each.set_overrides(route.overrides());
    }
  }
  return message;
}

web::Request as_request(const pb::Span& message) {
  return {"POST", kSpanPath, message.SerializeAsString(), {{"content-type", "application/x-protobuf"}}};
}

RegionNumber Member::number_of(const std::string& region) const {
  const std::vector<RegionAddress>& all = plant().region->all;
  return std::ranges::find(all, region, &RegionAddress::name) - all.begin();
}

PlantTime Member::time(LocalTime now) const { return front.registry.wake(now).time(); }

void Member::send(const std::string& region, const pb::Span& message, Nanos patience,
                  const Transport::Done& done) {
  const RegionNumber to = number_of(region);
  if (to == plant().region->all.size()) return done({.error = "it has left the plant"});
  if (message.step() == pb::Span::ASK && !message.require_all())
    patience = envoy->unless_silent(to, patience);
  if (to != plant().region->number) return envoy->send_to_all(to, as_request(message), patience, done);
  serve(message, [done](web::Response response) { done({std::move(response)}); });
}

SalvoRequest Member::request_of(const pb::Span& message) const {
  SalvoRequest request{.id = message.id()};
  if (message.parts_size() > 0) {
    const pb::Span::Part& part = message.parts(0);
    request = message.undo() ? api::read_undo({{.body = part.body()}}, *front.names)
                             : api::read_salvo(part.body(), *front.names);
    // The others have cut without it, and its media has not been fetched.
    for (std::size_t i = 0;
         !message.undo() && i < request.routes.size() && std::cmp_less(i, part.routes_size()); ++i) {
      if (const std::string& refusal = part.routes(static_cast<int>(i)).refusal(); !refusal.empty())
        request.routes[i].refusal = refusal;
    }
  }
  request.who = message.who();
  request.caller.token_hash = message.token_hash();
  request.fingerprint = request.former_fingerprint = message.content();
  request.require_all = message.require_all();
  if (message.step() != pb::Span::ASK) {
    request.timecode.reset();
    request.frame = decode_frame(message.frame());
  }
  if (message.step() <= pb::Span::DECIDE) request.patience.until = decode_time(message.until());
  pb::Span kept = message;
  kept.clear_cancellers_token();
  if (message.step() != pb::Span::DECIDE) {
    if (!kept.parts().empty()) kept.mutable_parts()->DeleteSubrange(0, 1);  // the record has its routes
    kept.clear_token_hash();
  }
  request.span = std::make_shared<const pb::Span>(std::move(kept));
  return request;
}

SalvoCallback Member::off_thread(Use use) const {
  return [envoy = envoy, use = std::move(use)](const std::shared_ptr<const SalvoResult>& result) {
    envoy->post([use, result] { use(*result); });
  };
}

void Member::serve(const pb::Span& message, const Respond& respond) try {
  if (message.step() == pb::Span::ASK) return ask(request_of(message), respond);
  if (message.step() == pb::Span::TELL) return tell(request_of(message), respond);
  if (message.step() == pb::Span::STOP) return stop(message, respond);
  const SalvoRequest request = request_of(message);
  const auto refused = std::ranges::find_if_not(request.routes, &std::string::empty, &RouteRequest::refusal);
  respond(refused == request.routes.end() ? web::Response{} : http::error_response(400, refused->refusal));
} catch (const api::BadRequest& error) {
  respond(http::error_response(error.status, error.what()));
}

void Member::ask(SalvoRequest request, const Respond& respond) {
  const auto heard = std::make_shared<PlantTime>();
  front.io.post([self = shared_from_this(), heard](LocalTime now) { *heard = self->time(now); });
  front.service.submit(std::move(request), [self = shared_from_this(), heard, respond](const auto& result) {
    self->front.io.post([self, heard, respond, result](LocalTime now) {
      self->envoy->post([self, heard, respond, result, sent = self->time(now)] {
        pb::Vote vote = vote_of(*result, *self->front.names);
        vote.set_heard(epoch_ns(*heard));
        vote.set_sent(epoch_ns(sent));
        const bool has_voted = result->outcome != Outcome::unknown && result->refusal != Refusal::unavailable;
        respond({has_voted ? 200 : 503, vote.SerializeAsString(), "application/x-protobuf"});
      });
    });
  });
}

// One that is on record is answered as a look-up is, with the levels that it is to change.
void Member::tell(SalvoRequest request, const Respond& respond) {
  const Use answer = [names = front.names, respond](const SalvoResult& result) {
    respond(write_salvo(result, api::SalvoVerb::look_up, *names));
  };
  front.service.submit(std::move(request), [self = shared_from_this(), answer](const auto& result) {
    if (!result->resent) return self->off_thread(answer)(result);
    self->front.service.look_up(result->id, self->off_thread(answer));
  });
}

// The id is decided first. If the part has not come, and every region can be stopped in time, it is logged as
// refused, so that it can never be logged to cut.
void Member::stop(const pb::Span& message, const Respond& respond) {
  const PlantTime cut = frame_start(decode_frame(message.frame()), plant().house_rate);
  const bool goes_on =
      message.refusal().empty() && is_near_for_regions(message, cut, decode_time(message.cancelled()));
  pb::Span part = message;
  if (goes_on) part.set_step(pb::Span::TELL);
  if (!goes_on && part.refusal().empty()) part.set_refusal(kCalledOff);
  if (goes_on && part.parts().empty()) return respond({});  // only the home can give it its part

  SalvoRequest cancel{.id = message.id(), .who = message.canceller()};
  cancel.caller.token_hash = message.cancellers_token();
  cancel.span = std::make_shared<const pb::Span>(message_for(message, pb::Span::CANCEL));
  const Use answer = [names = front.names, respond](const SalvoResult& result) {
    respond(write_salvo(result, api::SalvoVerb::cancel, *names));
  };
  const bool is_asked_for = !message.parts().empty();  // by a client, which awaits the nodes' word
  front.service.submit(request_of(part), [=, self = shared_from_this()](const auto& result) {
    const bool is_waiting = std::ranges::any_of(result->routes, is_pending, &RouteResult::state);
    if (result->outcome != Outcome::accepted || !(is_waiting || is_asked_for))
      return self->off_thread(answer)(result);
    self->front.service.cancel(cancel, self->off_thread(answer));
  });
}

}  // namespace fabric::regions
