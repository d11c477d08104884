#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>
#include <regex>

#include "control/digest.h"
#include "control/span.pb.h"
#include "plant/channel_map.h"
#include "plant/describe.h"
#include "plant/level_names.h"
#include "registry/state/content.h"
#include "routing/requests.h"
#include "web/api/field.h"
#include "web/api/fingerprint.h"
#include "web/api/json_text.h"
#include "web/api/router.h"
#include "web/api/salvo_json.h"

namespace fabric::api {
namespace {

namespace json = boost::json;

constexpr int kMaxSuggestions = 8;  // each visits every name, while other requests wait
constexpr std::int64_t kLastSecond = std::int64_t{1} << 33;  // in 2242: nanoseconds still fit 64 bits

constexpr std::string_view kSalvoKeys[] = {"id",    "frame",   "timecode", "require",
                                           "force", "dry_run", "override", "routes"};
constexpr std::string_view kRouteKeys[] = {"destination", "source", "video", "audio", "data"};

FrameNumber read_frame(const json::value& value, Rate rate) {
  Field(value, "frame").require_kind(value.is_number(), "a number");
  const std::int64_t last = scale_floor(kLastSecond, rate.num, rate.den);
  json::error_code error;
  const auto frame = value.to_number<std::int64_t>(error);
  if (error || frame < 0 || frame > last)
    throw BadRequest(fmt::format("\"frame\" must be a whole number from 0 to {}", last));
  return {frame};
}

// Frames since midnight.
std::int64_t read_timecode(const json::value& value, Rate rate) {
  static const std::regex kTimecode("([01]?[0-9]|2[0-3]):([0-5][0-9]):([0-5][0-9])(:([0-9]{1,3}))?");
  const std::int64_t per_second = whole_frames_per_second(rate);
  const std::string text(Field(value, "timecode").name());
  std::smatch parts;
  const auto part = [&](int i) { return parts[i].matched ? std::stoll(parts[i]) : 0; };
  if (!std::regex_match(text, parts, kTimecode) || part(5) >= per_second)
    throw BadRequest(fmt::format("\"timecode\" must be HH:MM:SS:FF, with FF below {}", per_second));
  return ((part(1) * 60 + part(2)) * 60 + part(3)) * per_second + part(5);
}

bool read_require_all(const json::value& value) {
  const std::string_view word = Field(value, "require").name();
  if (word != "all" && word != "any") throw BadRequest(R"("require" must be "all" or "any")");
  return word == "all";
}

// Throws unless the route has the right shape. Its names are not looked at.
const json::object& checked_route(const json::value& value) {
  const json::object& route = Field(value, "a route").object();
  for (const auto& [key, name] : route) {
    if (key != "destination" && key != "source" && !is_level(key)) unknown_key(key, kRouteKeys);
    if (key == "destination" || !name.is_null()) Field(name, key).name();
  }
  if (!route.contains("destination")) throw BadRequest("\"destination\" is missing");
  return route;
}

// Each step returns why the route is refused, or nothing.
class Resolver {
 public:
  explicit Resolver(const Names& names) : names_(names) {}

  RouteRequest resolve(const json::object& route) {
    const std::string_view name = route.at("destination").get_string();
    const auto id = names_.destinations().find(name);
    if (!id)
      return {.refusal = unknown(names_.destinations(), name),
              .name = std::string(name),
              .asked = json::serialize(route)};

    RouteRequest request{.destination = *id, .flows = Route(names_.levels_of(*id).size(), kKeepFlow)};
    request.refusal = set_flows(route, *id, request.flows);
    if (!request.refusal.empty()) std::ranges::fill(request.flows, kKeepFlow);
    return request;
  }

 private:
  std::string set_flows(const json::object& route, DestinationId destination, Route& flows) {
    if (route.size() == 1) return "the route names no source, video, audio or data";
    std::string refusal;
    if (const json::value* source = route.if_contains("source"))
      refusal = set_all(*source, destination, flows);
    for (const auto& [key, name] : route) {
      if (!refusal.empty() || key == "destination" || key == "source") continue;
      const auto levels = names_.levels_of(destination);
      const auto level = std::ranges::find(levels, std::string_view(key));
      if (level == levels.end()) {
        if (!name.is_null())
          refusal = fmt::format("\"{}\" has no {} level", name_of(destination), std::string_view(key));
      } else {
        refusal = set_one(name, key, flows[level - levels.begin()]);
      }
    }
    return refusal;
  }

  // A level that the source lacks stays as it is, so that cutting to a silent camera keeps the programme's
  // sound.
  std::string set_all(const json::value& name, DestinationId destination, Route& flows) {
    if (name.is_null()) {
      std::ranges::fill(flows, kNoFlow);
      return {};
    }
    const auto source = names_.sources().find(name.get_string());
    if (!source) return unknown(names_.sources(), name.get_string());
    for (std::size_t i = 0; i < flows.size(); ++i)
      flows[i] = flow_on_level(names_.plant(), *source, names_.levels_of(destination)[i]);
    std::ranges::replace(flows, kNoFlow, kKeepFlow);
    if (std::ranges::count(flows, kKeepFlow) < std::ssize(flows)) return {};
    return fmt::format(R"("{}" and "{}" share no level)", names_.plant().sources[*source].name,
                       name_of(destination));
  }

  std::string set_one(const json::value& given, std::string_view level, FlowId& flow) {
    flow = kNoFlow;
    if (given.is_null()) return {};
    std::string_view name = given.get_string();
    auto source = names_.sources().find(name);
    const std::optional<ChannelRange> channels = source ? std::nullopt : strip_channels(name);
    if (channels) source = names_.sources().find(name);
    const std::size_t colon = name.rfind(':');
    const auto is_exact = [&](std::string_view text) {
      return names_.plant().source_ids.contains(std::string(text));
    };
    // Status writes a level in this way, so an exact name before it goes before a whole one in another case.
    const bool names_level = colon != std::string_view::npos && is_level(name.substr(colon + 1)) &&
                             (!source || (!is_exact(name) && is_exact(name.substr(0, colon))));
    if (names_level) {
      level = name.substr(colon + 1);
      name = without_colons(names_.plant(), name.substr(0, colon));
      source = names_.sources().find(name);
    }
    if (!source && name.find('@') != std::string_view::npos)
      return names_.sources().unknown(name, false) + R"(; channels are written "@3" or "@3-4", from 1 to 64)";
    if (!source) return unknown(names_.sources(), name);
    flow = names_level ? flow_on_level(names_.plant(), *source, level) : names_.flow_for(*source, level);
    flow = with_channels(flow, channels);
    return flow == kNoFlow ? fmt::format("\"{}\" sends no {}", name, level) : "";
  }

  const std::string& name_of(DestinationId id) const { return names_.plant().destinations[id].name; }

  // One misspelt source is often on many routes, and costs one search.
  std::string unknown(const NameIndex& index, std::string_view name) {
    std::string plain = index.unknown(name, false);
    if (const auto found = suggested_.find(plain); found != suggested_.end()) return found->second;
    if (suggested_.size() == kMaxSuggestions) return plain;
    return suggested_[std::move(plain)] = index.unknown(name, true);
  }

  const Names& names_;
  std::map<std::string, std::string> suggested_;
};

// A flag, or the `since` of each lock that may be overridden.
void read_override(const json::value& value, SalvoRequest& request) {
  const Field field(value, "override");
  if (!value.is_array()) {
    request.override_locks = field.flag();
    return;
  }
  field.each([&](const Field& since) {
    request.seen_locks.push_back(read_time_ns("override", std::string(since.name())));
  });
  std::ranges::sort(request.seen_locks);
  request.override_locks = !request.seen_locks.empty();
}

void read_member(std::string_view key, const json::value& value, const Names& names, SalvoRequest& request) {
  if (key == "id") request.id = checked_id(Field(value, key).name());
  if (key == "frame" && !value.is_null()) request.frame = read_frame(value, names.plant().house_rate);
  if (key == "require") request.require_all = read_require_all(value);
  if (key == "force") request.force = Field(value, key).flag();
  if (key == "dry_run") request.dry_run = Field(value, key).flag();
  if (key == "routes") request.routes = read_routes(value, names);
  if (key == "override") read_override(value, request);
  if (key == "timecode") request.timecode = read_timecode(value, names.plant().house_rate);
}

SalvoRequest read_members(const json::value& root, const Names& names,
                          std::span<const std::string_view> keys) {
  SalvoRequest request{.edition = names.plant().edition.number()};
  for (const auto& [key, value] : Field(root, "a salvo").object()) {
    if (std::ranges::count(keys, std::string_view(key)) == 0) unknown_key(key, keys);
    read_member(key, value, names, request);
  }
  if (request.id.empty()) request.id = routing::fresh_id("api");
  if (request.frame && request.timecode) throw BadRequest(R"(give "frame" or "timecode", not both)");
  return request;
}

std::optional<PlantTime> time_in_header(const web::Request& request, const std::string& name) {
  const auto header = request.headers.find(boost::algorithm::to_lower_copy(name));
  if (header == request.headers.end()) return std::nullopt;
  const std::string& text = header->second;
  std::int64_t time = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), time);
  if (error != std::errc() || end != text.data() + text.size() || time < 0)
    throw BadRequest(
        fmt::format("the {} header must be a plant time in nanoseconds, as in \"time_ns\"", name));
  return PlantTime{std::min<Nanos>(Nanos{time}, Nanos::max() - 24h)};
}

// In 0.5.0 a route's `source` cleared the levels that it lacked, and a salvo was stored with a digest of its
// flows. Returns 0 if those are the request's own.
std::uint64_t digest_with_levels_cleared(const json::array& given, const SalvoRequest& request,
                                         const Plant& plant) {
  std::optional<SalvoRequest> then;
  for (std::size_t i = 0; i < given.size(); ++i) {
    const RouteRequest& route = request.routes[i];
    if (std::ranges::count(route.flows, kKeepFlow) == 0 || !route.refusal.empty() ||
        !given[i].get_object().contains("source"))
      continue;
    if (!then) then.emplace(request).fingerprint = 0;
    std::ranges::replace(then->routes[i].flows, kKeepFlow, kNoFlow);
  }
  return then ? registry::content_digest(plant, *then) : 0;
}

}  // namespace

json::value with_lacking_levels_cleared(json::value routes, const Names& names) {
  const auto find = [](const json::value& route, std::string_view key, const NameIndex& index) {
    const json::value* name = route.is_object() ? route.get_object().if_contains(key) : nullptr;
    return name != nullptr && name->is_string() ? index.find(name->get_string()) : std::nullopt;
  };
  if (!routes.is_array()) return routes;
  for (json::value& route : routes.get_array()) {
    const auto destination = find(route, "destination", names.destinations());
    const auto source = find(route, "source", names.sources());
    if (!destination || !source) continue;
    for (const std::string& level : names.levels_of(*destination)) {
      if (flow_on_level(names.plant(), *source, level) == kNoFlow) route.get_object().emplace(level, nullptr);
    }
  }
  return routes;
}

std::vector<RouteRequest> read_routes(const json::value& value, const Names& names, std::size_t most) {
  const json::array& given = Field(value, "routes").array();
  if (given.size() > most) throw BadRequest(fmt::format("a salvo has at most {} routes", most));
  names.destinations().prefetch_for(given.size());
  names.sources().prefetch_for(given.size());
  Resolver resolver(names);
  std::vector<RouteRequest> routes;
  routes.reserve(given.size());
  try {
    for (const json::value& route : given) routes.push_back(resolver.resolve(checked_route(route)));
  } catch (const BadRequest& error) {
    throw BadRequest(fmt::format("routes[{}]: {}", routes.size(), error.what()));
  }
  return routes;
}

SalvoRequest read_salvo(std::string_view body, const Names& names) {
  json::monotonic_resource memory(4 * body.size());
  const json::value root = parse_json(body, &memory);
  SalvoRequest request = read_members(root, names, kSalvoKeys);
  if (request.routes.empty()) throw BadRequest("\"routes\" is missing or empty");
  request.fingerprint = fingerprint_of(root.get_object(), request, "");
  request.former_fingerprint =
      request.timecode ? digest(json::serialize(root))
                       : digest_with_levels_cleared(root.at("routes").get_array(), request, names.plant());
  return request;
}

Body read_body(const Call& call, const Names& names, Intent intent, std::span<const std::string_view> keys) {
  json::value root = parse_json(call.request.body);
  SalvoRequest request = read_members(root, names, keys);
  request.intent = std::move(intent);
  read_sender(call.request, request);
  const std::string name = call.find("name").value_or("");
  request.fingerprint = fingerprint_of(root.get_object(), request, name);
  request.former_fingerprint =
      digest(fmt::format("{} {} {}", request.intent.index(), name, json::serialize(root)));
  return {std::move(request), std::move(root.get_object())};
}

std::string checked_id(std::string_view id, std::string_view what) {
  if (id.empty() || id.size() > kMaxSalvoIdBytes || !is_plain_text(id)) {
    throw BadRequest(
        fmt::format("{} must have 1 to {} bytes and no control characters", what, kMaxSalvoIdBytes));
  }
  if (id == "." || id == "..")
    throw BadRequest(fmt::format("{} cannot be . or .., which no URL could look up", what));
  return std::string(id);
}

bool read_query_flag(const Call& call, const std::string& key) {
  const std::string given = call.find(key).value_or("false");
  if (given != "true" && given != "false") throw BadRequest(quote(key) + " must be true or false");
  return given == "true";
}

std::size_t read_query_limit(const Call& call, std::size_t usual, std::size_t most) {
  const std::string given = call.find("limit").value_or(std::to_string(usual));
  std::size_t limit = 0;
  const auto [end, error] = std::from_chars(given.data(), given.data() + given.size(), limit);
  if (error != std::errc() || end != given.data() + given.size() || limit == 0 || limit > most)
    throw BadRequest(fmt::format("\"limit\" must be from 1 to {}", most));
  return limit;
}

std::string who_asks(const web::Request& request) {
  if (request.user) return fmt::format("{} at {}{}", request.user->name(), request.peer, kOwnToken);
  const auto from = request.headers.find("from");
  std::string known =
      request.rank.empty() ? request.peer : fmt::format("{} ({})", request.peer, request.rank);
  if (from == request.headers.end()) return known;
  if (from->second.size() > kMaxWhoBytes || !is_plain_text(from->second)) {
    throw BadRequest(fmt::format("the From header must be UTF-8 text of at most {} bytes", kMaxWhoBytes));
  }
  // So it owns none of that user's locks and salvos. A refusal would shut out whoever logs in under that
  // name.
  return fmt::format("{}{} at {}", from->second, request.claims_a_user ? " (unproven)" : "", known);
}

SalvoRequest Asker::sign(SalvoRequest request) const {
  request.who = who;
  if (user) request.caller.token_hash = user->token_hash();
  return request;
}

SalvoRequest read_cancel(const Call& call) {
  SalvoRequest request =
      Asker(call.request).sign({.id = checked_id(call.arguments.at("id")), .patience = {call.request.age}});
  if (const auto sent = time_in_header(call.request, kCancelledHeader)) {
    const auto span = std::make_shared<pb::Span>();
    span->set_step(pb::Span::CANCEL);
    span->set_cancelled(sent->time_since_epoch().count());
    request.span = span;
  }
  return request;
}

void read_sender(const web::Request& from, SalvoRequest& request) {
  request = Asker(from).sign(std::move(request));
  request.patience.age = from.age;
  request.patience.on_queued = from.on_queued;
  request.patience.until = time_in_header(from, "Fabric-Deadline");
  if (const auto sent = time_in_header(from, "Fabric-Sent"))
    request.patience.senders_time = [sent, age = from.age] { return *sent + (age ? age() : 0ns); };
}

}  // namespace fabric::api
