#include "web/api/bookings.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "plant/dates.h"
#include "plant/level_names.h"
#include "registry/planning/booked_load.h"
#include "routing/requests.h"
#include "web/api/field.h"
#include "web/api/front.h"
#include "web/api/words.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

using BookedStep = pb::Booking::Step;

constexpr std::string_view kBookKeys[] = {"id",          "routes", "start",    "end",    "then",
                                          "description", "new",    "override", "dry_run"};
constexpr std::string_view kStepWords[] = {"waiting", "sent", "cut", "left"};

BookingStage stage_of(const pb::Booking& booking, PlantTime now) {
  const auto& routes = booking.routes();
  const auto has_cut = [](const pb::Booking::Route& route) {
    return route.start().state() == BookedStep::CUT;
  };
  const auto is_settled = [](const pb::Booking::Route& route) { return registry::is_final(route.start()); };
  const bool any_cut = std::ranges::any_of(routes, has_cut);
  if (!registry::is_open(booking))
    return booking.cancelled() != 0 ? BookingStage::cancelled
           : any_cut                ? BookingStage::ended
                                    : BookingStage::missed;
  if (now >= registry::end_of(booking)) return BookingStage::ending;
  if (now < registry::start_of(booking) && !any_cut) return BookingStage::booked;
  return any_cut && std::ranges::all_of(routes, is_settled) ? BookingStage::started : BookingStage::starting;
}

// The first route that has not done as it was booked to. An end that found other sources is no trouble.
std::string trouble_in_routes(const pb::Booking& booking, PlantTime now) {
  for (const pb::Booking::Route& route : booking.routes()) {
    const BookedStep& start = route.start();
    const BookedStep& end = route.end();
    if (start.state() != BookedStep::CUT && !start.reason().empty())
      return fmt::format("\"{}\" was not taken: {}", route.destination(), start.reason());
    if (end.state() == BookedStep::LEFT ? end.reason().starts_with("locked")
                                        : end.state() == BookedStep::WAITING && !end.reason().empty())
      return fmt::format("\"{}\" was not released: {}", route.destination(), end.reason());
    const bool is_overdue =
        registry::is_final(start)
            ? !registry::is_final(end) && now > registry::end_of(booking) + registry::kBookingLead
            : now > registry::start_of(booking) + registry::kBookingLead;
    if (is_overdue) return fmt::format("\"{}\" is not known to have cut", route.destination());
  }
  return {};
}

void write_step(JsonText& json, const BookedStep& step) {
  json.open('{').key("state").plain(kStepWords[step.state()]);
  if (step.state() == BookedStep::CUT) json.key("time").plain(time_text(PlantTime{Nanos{step.time()}}));
  if (!step.salvo().empty()) json.key("salvo").text(step.salvo());
  if (!step.reason().empty()) json.key("reason").text(step.reason());
  json.close('}');
}

void write_booked_route(JsonText& json, const pb::Booking::Route& route) {
  json.open('{').key("destination").text(route.destination()).key("levels").open('{');
  for (const pb::Booking::Level& level : route.levels()) {
    const bool names_level = level.source_level() != level.level() || !level.channels().empty();
    json.key(level.level());
    level.source().empty()
        ? json.null()
        : json.text(level.source() + (names_level ? ":" + level.source_level() + level.channels() : ""));
  }
  write_step(json.close('}').key("start"), route.start());
  write_step(json.key("end"), route.end());
  json.close('}');
}

void write_booking(JsonText& json, const Plant& plant, const SeenBooking& seen) {
  const pb::Booking& booking = *seen.booking;
  const auto write_time = [&](const std::string& key, std::int64_t nanos) {
    const PlantTime time{Nanos{nanos}};
    json.key(key).plain(time_text(time)).key("local_" + key).plain(plant.time_zone.format("%FT%T%Ez", time));
  };
  json.open('{').key("name").text(booking.name()).key("owner").text(user_of(booking.who()));
  json.key("status").plain(kBookingWords[static_cast<int>(seen.stage)]);
  if (!seen.trouble.empty()) json.key("trouble").text(seen.trouble);
  write_time("start", booking.start());
  write_time("end", booking.end());
  json.key("description").text(booking.description()).key("then");
  booking.then().empty() ? json.null() : json.text(booking.then());
  if (booking.cancelled() != 0) {
    write_time("cancelled", booking.cancelled());
    json.key("cancelled_by").text(booking.cancelled_by());
  }
  json.key("routes").open('[');
  for (const pb::Booking::Route& route : booking.routes()) write_booked_route(json, route);
  json.close(']').close('}');
}

std::int64_t read_booked_time(const Plant& plant, std::string_view key, const std::string& text) try {
  if (const auto time = read_date(plant.time_zone, text)) return epoch_ns(*time);
  if (text.find('-') == std::string::npos) return read_time_ns(key, text);
  throw std::invalid_argument(R"(write a date and time such as "2027-03-01 19:45")");
} catch (const std::invalid_argument& error) {
  throw BadRequest(fmt::format("\"{}\": {}", key, error.what()));
}

std::string booking_named(const Call& call) {
  return checked_id(call.arguments.at("name"), "a booking's name");
}

pb::Booking read_terms(const boost::json::object& given, const Names& names) {
  pb::Booking terms;
  for (const auto& [key, value] : given) {
    if (key != "start" && key != "end" && key != "description" && key != "then") continue;
    const std::string text(key == "then" && value.is_null() ? "" : Field(value, key).name());
    if (key == "start") terms.set_start(read_booked_time(names.plant(), key, text));
    if (key == "end") terms.set_end(read_booked_time(names.plant(), key, text));
    if (key == "description") terms.set_description(text);
    if (key != "then") continue;
    const auto source = names.sources().find(text);
    if (!source && !value.is_null()) throw NotInPlant(names.sources().unknown(text, true));
    terms.set_then(source ? names.plant().sources[*source].name : "");
  }
  return terms;
}

void put_booking(const Front& front, const Call& call, const web::Reply& reply) {
  Body body = read_body(call, *front.names, ask::Book{booking_named(call)}, kBookKeys);
  if (body.members.contains("routes") && body.request.routes.empty()) throw BadRequest("\"routes\" is empty");
  front.unless_resent(body.request, reply, [&] {
    auto& asked = std::get<ask::Book>(body.request.intent);
    asked.changes = read_terms(body.members, *front.names).SerializeAsString();
    asked.is_new = body.members.contains("new") && Field(body.members["new"], "new").flag();
    front.submit(body.request, reply);
  });
}

void delete_booking(const Front& front, const Call& call, const web::Reply& reply) {
  const std::string name = booking_named(call);
  SalvoRequest request{.id = checked_id(call.find("id").value_or(routing::fresh_id("api"))),
                       .intent = ask::Unbook{name},
                       .override_locks = read_query_flag(call, "override")};
  request.fingerprint = digest(fmt::format("unbook {} {}", request.override_locks, name));
  read_sender(call.request, request);
  front.submit(std::move(request), reply);
}

// Unlike status, these are asked for seldom and can be long, so they are written on the lowly thread.
void show_bookings(const Front& front, const web::Reply& reply, StatusView view) {
  front.with_status([front, reply, view = std::move(view)](std::shared_ptr<const StatusSnapshot> status) {
    const auto write = [names = front.names, reply, view, status = std::move(status)] {
      reply(web::Ready{view(*status)});
    };
    front.in_background(write);
  });
}

void list_bookings(const Front& front, const Call& call, const web::Reply& reply) {
  const auto bound = [&](const char* key, std::int64_t usual) {
    const auto given = call.find(key);
    return given ? read_booked_time(front.names->plant(), key, *given) : usual;
  };
  show_bookings(
      front, reply,
      [only_trouble = read_query_flag(call, "trouble"), since = bound("since", 0),
       until = bound("until", epoch_ns(PlantTime::max()))](const StatusSnapshot& status) {
        JsonText json;
        json.open('[');
        for (const SeenBooking& seen : survey_bookings(status)) {
          const pb::Booking& booking = *seen.booking;
          if (only_trouble && !seen.is_in_trouble()) continue;
          if (booking.start() < until && (booking.end() > since || seen.stage == BookingStage::ending))
            write_booking(json, status.plant(), seen);
        }
        return finish(json.close(']'), status);
      });
}

void show_booking(const Front& front, const Call& call, const web::Reply& reply) {
  show_bookings(front, reply, [name = booking_named(call)](const StatusSnapshot& status) {
    for (const SeenBooking& seen : survey_bookings(status)) {
      if (seen.booking->name() != name) continue;
      JsonText json;
      write_booking(json, status.plant(), seen);
      return finish(json, status);
    }
    return status.confirmed() ? http::error_response(404, fmt::format("no booking is called \"{}\"", name))
                              : http::error_response(503, "this replica has no quorum");
  });
}

}  // namespace

std::vector<SeenBooking> survey_bookings(const StatusSnapshot& status) {
  const StatusSnapshot::Contents& contents = status.contents();
  std::vector<SeenBooking> all;
  if (contents.bookings->empty()) return all;
  registry::BookedLoad load(status.plant());
  if (contents.timelines.size() > 0) load.follow(contents.bookings);
  auto risks = registry::find_risks(
      status.plant(), load, [&](DestinationId id) -> const Timeline& { return *contents.timelines[id]; },
      status.time());
  for (const auto& [name, booking] : *contents.bookings) {
    SeenBooking& seen = all.emplace_back(SeenBooking{booking, stage_of(*booking, status.time())});
    if (seen.stage == BookingStage::cancelled && booking->cancelled() < booking->start()) continue;
    seen.trouble = trouble_in_routes(*booking, status.time());
    const auto add = [&seen](const std::string& more) {
      seen.trouble += (seen.trouble.empty() ? "" : "; ") + more;
    };
    if (seen.stage <= BookingStage::starting && !risks[name].empty()) add(risks[name]);
    if (const std::string& then = booking->then();
        registry::is_open(*booking) && !then.empty() && !status.plant().source_ids.contains(then))
      add(fmt::format("the plant no longer has \"{}\", which is to follow it", then));
  }
  std::ranges::stable_sort(all, {}, [](const SeenBooking& seen) { return seen.booking->start(); });
  return all;
}

// Those that are still to end. A step that is under way is of the log that was backed up, so it is left out,
// and taken afresh after a restore.
void back_up_bookings(JsonText& json, const registry::Bookings& bookings) {
  json.open('[');
  for (const auto& [name, booking] : bookings) {
    if (!registry::is_open(*booking) || booking->cancelled() != 0) continue;
    json.open('{').key("name").text(name).key("who").text(booking->who());
    json.key("start")
        .plain(time_text(registry::start_of(*booking)))
        .key("end")
        .plain(time_text(registry::end_of(*booking)));
    json.key("description")
        .text(booking->description())
        .key("then")
        .text(booking->then())
        .key("routes")
        .open('[');
    for (const pb::Booking::Route& route : booking->routes()) {
      json.open('{').key("destination").text(route.destination()).key("levels").open('[');
      for (const pb::Booking::Level& level : route.levels()) {
        json.open('{').key("level").text(level.level()).key("source").text(level.source());
        json.key("source_level").text(level.source_level()).key("channels").text(level.channels()).close('}');
      }
      json.close(']');
      if (registry::is_final(route.start())) write_step(json.key("start"), route.start());
      json.close('}');
    }
    json.close(']').close('}');
  }
  json.close(']');
}

registry::Bookings read_bookings(const boost::json::value& backed_up) {
  const auto text = [](const Field& of, std::string_view key) { return std::string(of[key].name()); };
  const auto read_route = [&](const Field& given, pb::Booking::Route& route) {
    route.set_destination(text(given, "destination"));
    if (const auto start = given.find("start")) {
      BookedStep& step = *route.mutable_start();
      (*start)["state"].one_of({"cut", "left"});
      step.set_state(text(*start, "state") == "cut" ? BookedStep::CUT : BookedStep::LEFT);
      if (step.state() == BookedStep::CUT) step.set_time(read_time_ns("time", text(*start, "time")));
      if (const auto reason = start->find("reason")) step.set_reason(std::string(reason->text()));
    }
    given["levels"].require(given["levels"].array().size() <= kMaxLevels, "no longer than a destination's");
    given["levels"].each([&](const Field& each) {
      pb::Booking::Level& level = *route.add_levels();
      each["level"].require(is_level(each["level"].name()), "the name of a level");
      level.set_level(text(each, "level"));
      level.set_source(text(each, "source"));
      level.set_source_level(text(each, "source_level"));
      level.set_channels(text(each, "channels"));
    });
  };
  registry::Bookings bookings;
  std::size_t routes = 0;
  Field(backed_up, "bookings").each([&](const Field& given) {
    const auto booking = std::make_shared<pb::Booking>();
    booking->set_name(checked_id(text(given, "name"), "a booking's name"));
    booking->set_who(text(given, "who"));
    booking->set_start(read_time_ns("start", text(given, "start")));
    booking->set_end(read_time_ns("end", text(given, "end")));
    booking->set_description(text(given, "description"));
    booking->set_then(text(given, "then"));
    booking->set_serial(digest(routing::fresh_id(booking->name())));
    const std::size_t count = given["routes"].array().size();
    routes += count;
    given.require(count <= registry::kMaxBookingRoutes && routes <= registry::kMaxBookedRoutes &&
                      bookings.size() < registry::kMaxOpenBookings,
                  "within the limits on bookings");
    given["routes"].each([&](const Field& route) { read_route(route, *booking->add_routes()); }, 1);
    bookings[booking->name()] = booking;
  });
  return bookings;
}

void add_booking_routes(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/bookings", {"since", "until", "trouble"}}, list_bookings);
  front.add(router, {"GET", "/api/v1/bookings/{name}"}, show_booking);
  front.add(router, {"PUT", "/api/v1/bookings/{name}"}, put_booking);
  front.add(router, {"DELETE", "/api/v1/bookings/{name}", {"id", "override"}}, delete_booking);
}

}  // namespace fabric::api
