#include "control/codec.h"
#include "web/api/field.h"
#include "web/api/front.h"
#include "web/api/operations_json.h"
#include "web/api/words.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

constexpr std::string_view kLockKeys[] = {"id", "destinations", "reason", "override"};
constexpr std::string_view kUnlockKeys[] = {"id", "destinations", "override"};
constexpr std::string_view kAcknowledgeKeys[] = {"id", "destinations"};

void check_list(std::string_view key, const boost::json::value& value) {
  Field(value, key).require_kind(value.is_array(), "a list of destinations' names");
  if (value.get_array().empty()) throw BadRequest(quote(key) + " is empty");
}

web::Response write_lock_reply(const SalvoResult& result, const Names& names) {
  if (result.refusal == Refusal::invalid && result.routes.empty() && !is_forbidden(result))
    return http::error_response(400, result.reason);
  return write_salvo(result, SalvoVerb::submit, names);
}

void lock(const Front& front, const Call& call, const web::Reply& reply) {
  Body body = read_body(call, *front.names, ask::Lock{}, kLockKeys);
  body.request.routes = read_targets(body.members["destinations"], *front.names);
  const boost::json::value& given = body.members["reason"];
  const std::string_view reason = given.is_null() ? "" : Field(given, "reason").name();
  if (reason.empty()) throw BadRequest("a lock needs a \"reason\", for whoever meets it");
  body.request.intent = ask::Lock{std::string(reason)};
  front.submit(std::move(body.request), reply, write_lock_reply);
}

void unlock(const Front& front, const Call& call, const web::Reply& reply) {
  Body body = read_body(call, *front.names, ask::Unlock{}, kUnlockKeys);
  body.request.routes = read_targets(body.members["destinations"], *front.names);
  front.submit(std::move(body.request), reply, write_lock_reply);
}

void acknowledge(const Front& front, const Call& call, const web::Reply& reply) {
  Body body = read_body(call, *front.names, ask::Acknowledge{}, kAcknowledgeKeys);
  body.request.routes = read_targets(body.members["destinations"], *front.names);
  front.submit(std::move(body.request), reply, write_lock_reply);
}

// Every console lists the locks each second, so only the timelines that have been replaced since are read.
class LockFinder {
 public:
  std::vector<DestinationId> locked_in(const registry::Timelines& timelines) {
    const std::lock_guard lock(mutex_);
    locked_.resize(timelines.size());
    std::vector<DestinationId> ids;
    for (DestinationId id = 0; id < timelines.size(); ++id) {
      const bool is_same = id < seen_.size() && (&seen_[id] == &timelines[id] || seen_[id] == timelines[id]);
      if (!is_same) locked_[id] = timelines[id]->lock != nullptr;
      if (locked_[id]) ids.push_back(id);
    }
    seen_ = timelines;
    return ids;
  }

 private:
  std::mutex mutex_;
  registry::Timelines seen_;
  std::vector<bool> locked_;
};

JsonText& write_locks_of(JsonText& json, const Names& names, const StatusSnapshot& status,
                         const std::vector<DestinationId>& locked) {
  const registry::Timelines& timelines = status.contents().timelines;
  json.open('[');
  for (const DestinationId id : locked) {
    write_lock(json.open('{').key("destination").raw(names.quoted_destination(id)), *timelines[id]->lock)
        .close('}');
  }
  const registry::ThirdPartyLocks& others = *status.contents().third_party_locks;
  const auto guests = others.empty() ? std::vector<ThirdParty>() : status.third_parties();
  for (const auto& [id, held] : others) {
    // Each is listed under a name that would unlock it.
    const ThirdParty* guest = find_third_party(guests, id);
    const bool is_anothers = guest == nullptr && (find_third_party(guests, held->name()) != nullptr ||
                                                  names.destinations().find(held->name()));
    const std::string& former = is_anothers ? id : held->name();
    write_lock(json.open('{')
                   .key("destination")
                   .text(guest != nullptr ? guest->name : former)
                   .key("receiver_id")
                   .text(id),
               held->lock())
        .close('}');
  }
  return json.close(']');
}

void list_locks(const std::shared_ptr<LockFinder>& finder, const Front& front, const Call&,
                const web::Reply& reply) {
  front.show(
      [finder, &names = *front.names](const StatusSnapshot& status) {
        JsonText json;
        return finish(write_locks_of(json, names, status, finder->locked_in(status.contents().timelines)),
                      status);
      },
      reply);
}

web::Response write_overrides(const StatusSnapshot& status) {
  const registry::Overrides& overrides = status.contents().overrides;
  JsonText json;
  json.open('[');
  for (std::size_t at = overrides.end(); at-- > overrides.first();) {
    const pb::Override& each = *overrides[at];
    json.open('{').key("time").plain(time_text(decode_time(each.time()))).key("who").text(each.who());
    json.key("salvo").text(each.salvo()).key("action").plain(word(decode_enum(each.verb(), kLastVerb)));
    write_lock(json.key("destination").text(each.destination()), each.lock()).close('}');
  }
  return finish(json.close(']'), status);
}

}  // namespace

// Only the leader can tell whether a name that the plant file lacks is a third-party receiver's.
std::vector<RouteRequest> read_targets(const boost::json::value& list, const Names& names) {
  check_list("destinations", list);
  std::set<DestinationId> ids;
  std::set<std::string> others;
  for (const boost::json::value& each : list.get_array()) {
    const std::string_view name = Field(each, "destinations").name();
    if (const auto id = names.destinations().find(name)) {
      ids.insert(*id);
    } else {
      others.emplace(name);
    }
  }
  std::vector<RouteRequest> routes;
  routes.reserve(ids.size() + others.size());
  for (const DestinationId id : ids) routes.push_back({.destination = id});
  for (const std::string& name : others)
    routes.push_back(
        {.refusal = names.destinations().unknown(name, routes.size() == ids.size()), .name = name});
  return routes;
}

JsonText& write_lock(JsonText& json, const pb::Lock& lock) {
  json.key("owner").text(lock.owner()).key("reason").text(lock.reason());
  return json.key("since").plain(time_text(decode_time(lock.since())));
}

JsonText& write_locks(JsonText& json, const Names& names, const StatusSnapshot& status) {
  return write_locks_of(json, names, status, LockFinder().locked_in(status.contents().timelines));
}

std::vector<DestinationId> read_destinations(std::string_view key, const boost::json::value& value,
                                             const Names& names) {
  check_list(key, value);
  std::set<DestinationId> ids;
  for (const boost::json::value& each : value.get_array()) {
    const std::string_view name = Field(each, key).name();
    const auto id = names.destinations().find(name);
    if (!id) throw cannot_save(names.destinations().unknown(name, true), name);
    ids.insert(*id);
  }
  return {ids.begin(), ids.end()};
}

void read_locks(const boost::json::value& list, const Names& names, registry::Restored& into,
                std::vector<std::string>& skipped) {
  into.locks.emplace();
  for (const boost::json::value& each : Field(list, "locks").array()) {
    const auto text = [&](std::string_view key) { return std::string(Field(each, "locks[]")[key].name()); };
    pb::Lock lock;
    lock.set_owner(text("owner"));
    lock.set_reason(text("reason"));
    lock.set_since(read_time_ns("since", text("since")));
    if (each.as_object().contains("receiver_id")) {
      into.third_party_locks[text("receiver_id")] =
          registry::third_party_lock(text("receiver_id"), text("destination"), std::move(lock));
    } else if (const auto id = names.destinations().find(text("destination"))) {
      (*into.locks)[*id] = std::make_shared<const pb::Lock>(std::move(lock));
    } else {
      skipped.push_back("a lock: " + names.destinations().unknown(text("destination"), false));
    }
  }
}

void add_lock_routes(Router& router, const Front& front) {
  front.add(router, {"GET", "/api/v1/locks"}, std::bind_front(list_locks, std::make_shared<LockFinder>()));
  front.add(router, {"POST", "/api/v1/locks"}, lock);
  front.add(router, {"POST", "/api/v1/unlock"}, unlock);
  front.add(router, {"POST", "/api/v1/acknowledge"}, acknowledge);
  front.add(router, {"GET", "/api/v1/overrides"},
            [](const Front& via, const Call&, const web::Reply& reply) { via.show(write_overrides, reply); });
}

}  // namespace fabric::api
