// Recent salvos, and undoing one.
#include "control/digest.h"
#include "web/api/field.h"
#include "web/api/front.h"
#include "web/api/known.h"
#include "web/api/level_runs.h"
#include "web/api/operations_json.h"
#include "web/api/words.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

using registry::Record;

constexpr std::size_t kMaxListed = 1'000;
constexpr std::string_view kUndoKeys[] = {"id",      "salvo",    "require",     "force",
                                          "dry_run", "override", "destinations"};

struct Choice {
  Choice(const Call& call, const Names& all)
      : names(&all),
        user(call.find("who")),
        limit(read_query_limit(call, 50, kMaxListed)),
        only_open(read_query_flag(call, "waiting")) {}

  web::Response operator()(const StatusSnapshot& status) const {
    const registry::History::Records& records = status.contents().records;
    std::vector<const Record*> chosen;
    for (std::size_t at = records.first(); at < records.end(); ++at) {
      const Record& salvo = *records[at];
      if ((!user || user_of(salvo.result.who) == *user) && (!only_open || is_open(status, salvo)))
        chosen.push_back(&salvo);
    }
    // A salvo that outwaits the history's limit is moved to its end, so the order there is not the log's.
    const auto last = chosen.begin() + static_cast<std::ptrdiff_t>(std::min(limit, chosen.size()));
    if (only_open) {
      const auto due = [](const Record* salvo) { return std::pair(salvo->result.time, salvo->entry); };
      std::ranges::nth_element(chosen, last, {}, due);
    }
    std::ranges::partial_sort(chosen.begin(), last, only_open ? last : chosen.end(), std::greater(),
                              &Record::entry);
    JsonText json;
    json.open('[');
    std::for_each(chosen.begin(), last, [&](const Record* salvo) {
      write_summary(json.open('{'), *names, status, *salvo).close('}');
    });
    return finish(json.close(']'), status);
  }

  const Names* names;
  std::optional<std::string> user;
  std::size_t limit = 0;
  bool only_open = false;
};

web::Response write_one(const Names& names, SalvoKey key, const StatusSnapshot& status) {
  const registry::History::Records& records = status.contents().records;
  for (std::size_t at = records.end(); at-- > records.first();) {
    const Record& salvo = *records[at];
    if (salvo.key != key) continue;
    JsonText json;
    write_summary(json.open('{'), names, status, salvo).key("routes").open('[');
    for (const RouteResult& route : salvo.result.routes)
      write_route(json.open('{'), salvo.result, &route - salvo.result.routes.data(),
                  status.as_run(salvo, route), names)
          .key("result")
          .plain(word(status.progress(salvo, route)))
          .close('}');
    return finish(json.close(']').close('}'), status);
  }
  if (!status.confirmed())
    return http::error_response(
        503, "this replica has no quorum, or a request with this id may still be under way");
  return unless_known(status, status.contents().unadopted)
      .value_or(http::error_response(404, "no recent salvo has this id"));
}

void show_one(const Front& front, const Call& call, const web::Reply& reply) {
  const SalvoKey key = digest(checked_id(call.arguments.at("id")));
  front.show(std::bind_front(write_one, std::cref(*front.names), key), reply, key);
}

void undo(const Front& front, const Call& call, const web::Reply& reply) {
  front.submit(read_undo(call, *front.names), reply);
}

}  // namespace

SalvoRequest read_undo(const Call& call, const Names& names) {
  Body body = read_body(call, names, ask::Undo{}, kUndoKeys);
  if (const auto& salvo = body.members["salvo"]; !salvo.is_null())
    body.request.intent = ask::Undo{checked_id(Field(salvo, "salvo").name(), "\"salvo\"")};
  if (const auto& listed = body.members["destinations"]; !listed.is_null())
    body.request.routes = read_targets(listed, names);
  return std::move(body.request);
}

bool is_open(const StatusSnapshot& status, const Record& salvo) {
  return std::ranges::any_of(salvo.result.routes, [&](const RouteResult& route) {
    if (!is_pending(route.state) && route.state != TakeState::relayed) return false;
    const Progress progress = status.progress(salvo, route);
    return progress == Progress::waiting || progress == Progress::missed || progress == Progress::unconfirmed;
  });
}

JsonText& write_summary(JsonText& json, const Names& names, const StatusSnapshot& status,
                        const Record& salvo) {
  std::map<Progress, std::int64_t> counts;
  for (const RouteResult& route : salvo.result.routes) ++counts[status.progress(salvo, route)];
  if (!salvo.result.called_off.empty()) counts[Progress::cancelled] += std::ssize(salvo.result.called_off);
  write_heading(json, salvo.result, names.plant()).key("count").number(std::ssize(salvo.result.routes));
  if (salvo.result.routes.size() == 1) {
    const RouteResult only = status.as_run(salvo, salvo.result.routes[0]);
    write_destination_of(json, only, names);
    if (!only.levels.empty()) write_level_runs(json.key("levels"), level_runs(names, salvo.result, only));
  }
  json.key("renamed").number(std::ranges::count(salvo.result.routes, true, &RouteResult::rescheduled));
  json.key("results").open('{');
  for (const auto& [progress, count] : counts) json.key(word(progress)).number(count);
  return json.close('}');
}

void add_history_routes(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/history", {"limit", "who", "waiting"}},
            [](const Front& via, const Call& call, const web::Reply& reply) {
              via.show(Choice(call, *via.names), reply);
            });
  front.add(router, {"GET", "/api/v1/history/{id}"}, show_one);
  front.add(router, {"POST", "/api/v1/undo"}, undo);
}

}  // namespace fabric::api
