#include "web/regions/records.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "web/api/field.h"
#include "web/api/salvo_json.h"
#include "web/http/error.h"

namespace fabric::regions {
namespace {

namespace json = boost::json;
using Rows = std::vector<json::value>;

const std::string& name_of(const Plant& plant, RegionNumber region) { return plant.region->all[region].name; }

web::Response own_in(const Plant& plant, const Answers& answers) {
  return answers[plant.region->number].response.value_or(web::Response{.status = 503});
}

// A replica with no quorum may lack what its region has stored.
bool is_whole(const http::Result& answer) {
  return answer.response && answer.response->status == 200 &&
         header_of(answer.response->headers, "fabric-confirmed") != "false";
}

std::int64_t time_at(const json::value& row, std::string_view key) try {
  return api::read_time_ns(key, text_at(row, key));
} catch (const api::BadRequest&) {
  return 0;
}

std::int64_t number_at(const json::value& row, std::string_view key) {
  const json::value* found = row.is_object() ? row.get_object().if_contains(key) : nullptr;
  return found != nullptr && found->is_int64() ? found->get_int64() : 0;
}

Rows rows_of(const Plant& plant, const Answers& answers) {
  Rows rows;
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    const std::optional<web::Response>& answer = answers[region].response;
    json::error_code not_json;
    json::value list = json::parse(answer && answer->status == 200 ? answer->body : "", not_json);
    if (!list.is_array()) continue;
    for (json::value& row : list.get_array()) {
      if (!row.is_object()) continue;
      row.get_object()["region"] = name_of(plant, region);
      rows.push_back(std::move(row));
    }
  }
  return rows;
}

web::Response as_list(const Plant& plant, const Answers& answers, const Rows& rows) {
  web::Response list = own_in(plant, answers);
  if (list.status != 200) return list;
  std::vector<std::string> unreached;
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    if (region != plant.region->number && !is_whole(answers[region]))
      unreached.push_back(name_of(plant, region));
  }
  if (!unreached.empty()) list.headers[kUnreachedHeader] = fmt::to_string(fmt::join(unreached, ", "));
  list.headers.erase("fabric-revision");  // each region has its own
  list.headers[kRegionHeader] = kEveryRegion;
  list.body = json::serialize(json::array(rows.begin(), rows.end()));
  return list;
}

void latest_first(Rows& rows, std::string_view key) {
  std::vector<std::pair<std::int64_t, std::size_t>> order;
  for (std::size_t i = 0; i < rows.size(); ++i) order.emplace_back(-time_at(rows[i], key), i);
  std::ranges::sort(order);
  Rows sorted;
  for (const auto& [time, place] : order) sorted.push_back(std::move(rows[place]));
  rows = std::move(sorted);
}

// Two regions' records of one salvo across regions. The home's has the heading.
void add_part(json::value& all, json::value part) {
  if (text_at(part, "home") == text_at(part, "region")) std::swap(all, part);
  json::object& sum = all.as_object();
  if (text_at(part, "outcome") == "accepted" && text_at(all, "outcome") != "accepted") {
    for (const char* key : {"outcome", "frame", "time", "time_ns", "timecode"})
      sum[key] = part.as_object()[key];
    for (const char* key : {"refusal", "reason"}) sum.erase(key);
  }
  for (const char* key : {"count", "renamed"}) sum[key] = number_at(all, key) + number_at(part, key);
  if (const json::value& results = part.as_object()["results"];
      results.is_object() && sum["results"].is_object()) {
    for (const auto& each : results.get_object()) {
      const std::int64_t count = number_at(sum["results"], each.key()) + number_at(results, each.key());
      sum["results"].get_object()[each.key()] = count;
    }
  }
  for (const char* key : {"destination", "levels"}) sum.erase(key);
  if (!sum.contains("routes")) return;
  json::array routes = array_at(sum, "routes");
  for (const json::value& route : array_at(part.as_object(), "routes")) routes.push_back(route);
  sum["routes"] = std::move(routes);
}

Rows with_parts_joined(Rows rows) {
  Rows joined;
  std::map<std::pair<std::string, std::string>, std::size_t> places;
  for (json::value& row : rows) {
    const std::string home = text_at(row, "home");
    const auto place = home.empty()
                           ? joined.size()
                           : places.try_emplace({home, text_at(row, "id")}, joined.size()).first->second;
    place == joined.size() ? joined.push_back(std::move(row)) : add_part(joined[place], std::move(row));
  }
  return joined;
}

}  // namespace

web::Response join_rows(const Plant& plant, const api::Call& call, const Answers& answers) {
  Rows rows = rows_of(plant, answers);
  if (call.request.target.starts_with("/api/v1/overrides")) latest_first(rows, "time");
  return as_list(plant, answers, rows);
}

web::Response join_history(const Plant& plant, const api::Call& call, const Answers& answers) {
  if (own_in(plant, answers).status != 200) return own_in(plant, answers);
  Rows rows = with_parts_joined(rows_of(plant, answers));
  const std::size_t limit = std::min(rows.size(), api::read_query_limit(call, 50, SIZE_MAX));
  if (api::read_query_flag(call, "waiting")) {  // the soonest are kept
    latest_first(rows, "time");
    rows.erase(rows.begin(), rows.end() - static_cast<std::ptrdiff_t>(limit));
  }
  latest_first(rows, "asked");
  rows.resize(limit);
  return as_list(plant, answers, rows);
}

// Each region has given its latest lines, up to the limit. The whole goes back only as far as all of them do,
// so that it has no hole and the next page begins where it ends.
web::Response join_as_run(const Plant& plant, const api::Call& call, const Answers& answers) {
  Rows rows = rows_of(plant, answers);
  latest_first(rows, "time");
  const auto is_more = [](const json::value& row) { return text_at(row, "result") == "more"; };
  std::optional<json::value> more;
  if (const auto found = std::ranges::find_if(rows, is_more); found != rows.end()) more = *found;
  std::int64_t from = more ? time_at(*more, "time") : 0;
  std::int64_t gaps = 0;
  bool has_more = false;
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    const web::Headers headers =
        answers[region].response ? answers[region].response->headers : web::Headers();
    gaps +=
        is_whole(answers[region]) ? std::strtoll(header_of(headers, "fabric-gaps").c_str(), nullptr, 10) : 1;
    if (header_of(headers, "fabric-more") != "true") continue;
    has_more = true;
    const auto oldest = std::find_if(rows.rbegin(), rows.rend(), [&](const json::value& row) {
      return text_at(row, "region") == name_of(plant, region) && text_at(row, "action") != "log";
    });
    if (!more && oldest != rows.rend()) from = std::max(from, time_at(*oldest, "time"));
  }
  std::erase_if(rows, [&](const json::value& row) {
    return is_more(row) || (text_at(row, "action") != "log" && time_at(row, "time") < from);
  });
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    if (region == plant.region->number || is_whole(answers[region])) continue;
    json::object note{
        {"salvo", ""},   {"who", ""},        {"action", "log"},     {"destination", ""},
        {"time", "0:0"}, {"local_time", ""}, {"result", "missing"}, {"region", name_of(plant, region)}};
    for (const char* key : {"level", "from", "to", "frame"}) note[key] = nullptr;
    note["reason"] = "lines may be missing: " + out_of_reach(name_of(plant, region), answers[region]);
    rows.emplace_back(std::move(note));
  }
  if (more) rows.push_back(*more);
  web::Response log = as_list(plant, answers, rows);
  if (log.status != 200) return log;
  log.headers["fabric-gaps"] = std::to_string(gaps);
  log.headers["fabric-more"] = has_more ? "true" : "false";
  if (!call.find("destination")) log.headers.erase("fabric-horizon");
  return log;
}

web::Response join_one(const Plant& plant, const api::Call& /*call*/, const Answers& answers) {
  Rows rows;
  std::string doubt;
  web::Response found;
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    const std::optional<web::Response>& answer = answers[region].response;
    if (answer && answer->status == 200) {
      found = as_answered(*answer);
      json::object row = object_in(answer->body);
      row["region"] = name_of(plant, region);
      rows.emplace_back(std::move(row));
    } else if (!answer || answer->status >= 500) {
      doubt += (doubt.empty() ? "" : ", ") + name_of(plant, region);
    }
  }
  rows = with_parts_joined(std::move(rows));
  if (rows.size() > 1) {
    return http::error_response(
        409, fmt::format(R"("{}" and "{}" each have one. Choose one: {})", text_at(rows[0], "region"),
                         text_at(rows[1], "region"), kNameIt));
  }
  if (rows.empty() && doubt.empty()) return own_in(plant, answers);
  if (rows.empty())
    return http::error_response(503, "it may be in a region that cannot be reached: " + doubt);
  if (!doubt.empty()) found.headers[kUnreachedHeader] = doubt;
  found.headers[kRegionHeader] = text_at(rows[0], "region");
  found.body = json::serialize(rows[0]);
  return found;
}

web::Response join_salvos(const Plant& plant, const api::Call& call, const Answers& answers) {
  std::vector<std::string> holders;
  std::set<std::string>
      kinds;  // for a lock, an unlock or an acknowledgement, which each region logs by itself
  std::string doubt;
  json::array routes;
  const web::Response* worst = nullptr;  // of the holders' answers
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    const std::optional<web::Response>& answer = answers[region].response;
    if (answer && answer->status == 404) continue;
    const json::object body = object_in(answer ? answer->body : "");
    const json::array own = array_at(body, "routes");
    // A region that does not know the user has no salvo of theirs.
    if (answer && answer->status == 403 && region != plant.region->number && !body.contains("id")) continue;
    if (!answer || (answer->status >= 500 && own.empty())) {
      doubt = out_of_reach(name_of(plant, region), answers[region]);
      continue;
    }
    holders.push_back(name_of(plant, region));
    const std::string action = text_at(body, "action");
    const bool is_shared =
        action == "lock" || action == "unlock" || action == "acknowledge" || body.contains("home");
    kinds.insert(is_shared ? action + text_at(body, "home") : holders.back() + " alone");
    routes.insert(routes.end(), own.begin(), own.end());
    if (worst == nullptr || answer->status > worst->status) worst = &*answer;
  }
  if (kinds.size() > 1 && call.request.method == "GET") {
    return http::error_response(
        409, fmt::format(R"("{}" and "{}" each have a salvo with this id. Choose one: {})", holders[0],
                         holders[1], kNameIt));
  }
  if (!doubt.empty()) {
    doubt += ". It may have a salvo with this id";
    if (worst != nullptr)
      doubt += fmt::format(R"(. To ask only "{}", which has one, {})", holders[0], kNameIt);
    return with_routes(without_outcome(call.arguments.at("id"), true, doubt), routes);
  }
  if (worst == nullptr) return own_in(plant, answers);
  return as_answered(holders.size() == 1 ? *worst : with_routes(*worst, routes));
}

web::Response join_edits(const Plant& plant, const std::string& id, const Answers& answers) {
  json::array routes;
  std::string doubt;
  std::optional<web::Response> best;
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    if (!answers[region].response && answers[region].error.empty()) continue;
    web::Response answer = answer_to_change(name_of(plant, region), id, answers[region]);
    const json::object body = object_in(answer.body);
    if (answer.status < 500 && !body.contains("routes")) return answer;  // the request is at fault
    if (answer.status >= 500) doubt = text_at(body, "reason");
    for (const json::value& route : array_at(body, "routes")) routes.push_back(route);
    if (answer.status < 500 && (!best || text_at(body, "outcome") == "accepted")) best = std::move(answer);
  }
  if (!doubt.empty() || !best)
    return with_routes(without_outcome(id, true, doubt + ". Send it again with the same id"), routes);
  best->headers[kRegionHeader] = kEveryRegion;
  return with_routes(*std::move(best), routes);
}

// It is done only if it is done in every region. One that lacks the user has none to revoke.
web::Response join_changes(const Plant& plant, const api::Call& call, const Answers& answers) {
  const web::Response* done = nullptr;
  std::vector<std::string> failures;
  for (RegionNumber region = 0; region < answers.size(); ++region) {
    const std::optional<web::Response>& answer = answers[region].response;
    if (answer && answer->status < 300) {
      done = &*answer;
    } else if (!answer || call.request.method != "DELETE" ||
               answer->body.find("there is no user") == std::string::npos) {
      failures.push_back(out_of_reach(name_of(plant, region), answers[region]));
    }
  }
  web::Response own = own_in(plant, answers);
  if (failures.empty()) return done != nullptr ? as_answered(*done) : own;
  const auto is_alike = [&](const http::Result& each) {
    return each.response && each.response->status == own.status;
  };
  if (std::ranges::all_of(answers, is_alike)) return own;
  return http::error_response(504, fmt::format("it is not known to be done in every region, so repeat it: {}",
                                               fmt::join(failures, "; ")));
}

}  // namespace fabric::regions
