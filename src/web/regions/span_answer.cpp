#include "web/regions/span_answer.h"

#include <fmt/format.h>

#include "control/users.h"

namespace fabric::regions {
namespace {

namespace json = boost::json;

// In the request's order. An undo's have none, and go by region.
class Routes {
 public:
  void add(const pb::Span::Part& part, const json::array& routes) {
    for (std::size_t i = 0; i < routes.size(); ++i) {
      const bool is_placed = std::cmp_less(i, part.routes_size());
      by_place_.emplace(is_placed ? part.routes(static_cast<int>(i)).place() : 0, routes[i]);
    }
  }

  // For a part of which its region has no routes to show.
  void add(const pb::Span::Part& part, const char* state, const std::string& reason) {
    for (const pb::Span::Route& route : part.routes()) {
      const bool is_refused = !route.refusal().empty();
      by_place_.emplace(route.place(), json::object{{"destination", route.destination()},
                                                    {"state", is_refused ? "rejected" : state},
                                                    {"frame", nullptr},
                                                    {"reason", is_refused ? route.refusal() : reason}});
    }
  }

  web::Response write(const SalvoResult& heading, int status, const Plant& plant) const {
    api::JsonText text;
    web::Response response = api::write_heading(text.open('{'), heading, plant).close('}').finish(status);
    response.headers["fabric-time-zone"] = plant.time_zone.name();
    response.headers[api::kHomeHeader] = response.headers[kRegionHeader] = heading.span->home();
    json::array routes;
    for (const auto& [place, route] : by_place_) routes.push_back(route);
    return with_routes(std::move(response), routes);
  }

 private:
  std::multimap<std::uint32_t, json::value> by_place_;
};

SalvoResult heading_of(const std::shared_ptr<const pb::Span>& span, const Plant& plant) {
  return {.id = span->id(),
          .outcome = Outcome::accepted,
          .frame = decode_frame(span->frame()),
          .time = frame_start(decode_frame(span->frame()), plant.house_rate),
          .dry_run = span->dry_run(),
          .who = span->who(),
          .asked = decode_time(span->asked()),
          .verb = span->undo()            ? Verb::undo
                  : span->saved().empty() ? Verb::take
                                          : Verb::fire,
          .subject = span->saved(),
          .span = span};
}

void refuse(SalvoResult& heading, const std::string& reason) {
  heading.outcome = Outcome::rejected;
  heading.refusal = Refusal::invalid;
  heading.reason = reason;
  heading.frame = {};
}

// What the parts' answers add up to.
struct Tally {
  std::string doubt;
  std::string refusal;   // of a part that was voted for
  std::string too_late;  // for a cancel
  std::string warning;
  bool has_accepted = false;

  void add(const pb::Span::Part& part, const http::Result& answer, bool is_home, Routes& routes) {
    if (!part.left_out().empty()) return routes.add(part, "rejected", part.left_out());
    const int status = answer.response ? answer.response->status : 0;
    const json::value body = object_in(status != 0 ? answer.response->body : "");
    const json::array own = array_at(body.get_object(), "routes");
    const std::string reason = text_at(body, "reason");
    if (own.empty() && (status == 0 || status >= 500 || !body.get_object().contains("outcome"))) {
      doubt = out_of_reach(part.region(), answer);
      return routes.add(part, "unknown", doubt);
    }
    if (reason == kCalledOff) {
      has_accepted = true;
      return routes.add(part, "cancelled", reason);
    }
    own.empty() ? routes.add(part, "rejected", reason) : routes.add(part, own);
    if (status >= 500) {
      doubt = reason;
    } else if (text_at(body, "outcome") == "accepted") {
      has_accepted = true;
      if (!reason.empty()) warning = reason;
    } else if (status == 409 && std::ranges::any_of(own, [](const json::value& route) {
                 return text_at(route, "state") != "rejected";
               })) {
      too_late = reason;
    } else {
      refusal =
          is_home ? reason : fmt::format("the region \"{}\" refused its part: {}", part.region(), reason);
    }
  }
};

}  // namespace

web::Response join_parts(const SalvoResult& decision, const Answers& answers, api::SalvoVerb verb,
                         const Plant& plant) {
  const pb::Span& span = *decision.span;
  const bool cancels = verb == api::SalvoVerb::cancel;
  const int refused = cancels ? 409 : verb == api::SalvoVerb::submit && is_forbidden(decision) ? 403 : 200;
  SalvoResult heading = heading_of(decision.span, plant);
  heading.resent = decision.resent;
  if (span.undo()) heading.subject = decision.subject;
  Routes routes;
  if (!span.refusal().empty()) {
    refuse(heading, cancels ? decision.reason : span.refusal());
    for (const pb::Span::Part& part : span.parts())
      routes.add(part, "rejected", part.left_out().empty() ? heading.reason : part.left_out());
    return routes.write(heading, refused, plant);
  }

  Tally tally;
  for (int place = 0; place < span.parts_size(); ++place)
    tally.add(span.parts(place), answers[place], place == 0, routes);
  int status = verb == api::SalvoVerb::submit && !decision.resent ? 201 : 200;
  heading.reason = tally.refusal.empty() ? tally.warning : tally.refusal;
  if (!tally.doubt.empty()) {
    heading.outcome = Outcome::unknown;
    heading.reason = tally.doubt + ". Ask again with the same id";
    status = 504;
  } else if (!tally.too_late.empty()) {
    heading.outcome = Outcome::rejected;
    heading.refusal = Refusal::too_late;
    heading.reason = tally.too_late;
    status = 409;
  } else if (!tally.has_accepted) {
    refuse(heading, tally.refusal);
    status = refused;
  }
  return routes.write(heading, status, plant);
}

web::Response join_dry_runs(const pb::Span& span, const std::vector<std::string>& bodies,
                            const Plant& plant) {
  SalvoResult heading = heading_of(std::make_shared<const pb::Span>(span), plant);
  if (!span.refusal().empty()) refuse(heading, span.refusal());
  Routes routes;
  for (int place = 0; place < span.parts_size(); ++place) {
    const pb::Span::Part& part = span.parts(place);
    if (part.left_out().empty() && span.refusal().empty()) {
      routes.add(part, array_at(object_in(bodies[place]), "routes"));
    } else {
      routes.add(part, "rejected", part.left_out().empty() ? span.refusal() : part.left_out());
    }
  }
  return routes.write(heading, 200, plant);
}

}  // namespace fabric::regions
