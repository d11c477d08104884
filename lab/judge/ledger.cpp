#include "lab/judge/ledger.h"

#include <algorithm>
#include <boost/json.hpp>
#include <boost/url/pct_string_view.hpp>
#include <utility>

#include "lab/judge/grid.h"
#include "plant/describe.h"

namespace fabric::lab {
namespace {

namespace json = boost::json;

constexpr std::string_view kSalvos = "/api/v1/salvos";

constexpr std::size_t kRememberedRoutes = 10'000;
constexpr std::size_t kRememberedSalvos = 1'000;

const json::value* find(const json::value& object, std::string_view key) {
  return object.is_object() ? object.get_object().if_contains(key) : nullptr;
}

const json::value& field(const json::value& object, std::string_view key) {
  static const json::value kNull;
  const json::value* found = find(object, key);
  return found ? *found : kNull;
}

std::string_view text(const json::value& value) {
  return value.is_string() ? std::string_view(value.get_string()) : "";
}

std::optional<std::int64_t> number(const json::value& value) {
  return value.is_int64() ? std::optional(value.get_int64()) : std::nullopt;
}

std::span<const json::value> items(const json::value& value) {
  if (!value.is_array()) return {};
  return {value.get_array().data(), value.get_array().size()};
}

template <class Id>
std::optional<Id> id_of(const std::unordered_map<std::string, Id>& ids, const json::value& name) {
  const auto found = ids.find(std::string(text(name)));
  return found == ids.end() ? std::nullopt : std::optional(found->second);
}

// A source's name means its flow on that level, or its only audio. "source:level" names any flow.
FlowId flow_of(const Plant& plant, const json::value& name, std::string_view level) {
  if (const auto source = id_of(plant.source_ids, name)) {
    const FlowId same = flow_on_level(plant, *source, level);
    return same == kNoFlow && level.starts_with("audio") ? flow_on_level(plant, *source, "audio") : same;
  }
  const std::size_t colon = text(name).rfind(':');
  const auto source = plant.source_ids.find(std::string(text(name).substr(0, colon)));
  return source == plant.source_ids.end()
             ? kNoFlow
             : flow_on_level(plant, source->second, text(name).substr(colon + 1));
}

FlowId asked_flow(const Plant& plant, const json::value& route, const Level& level) {
  if (const json::value* name = find(route, level.name)) return flow_of(plant, *name, level.name);
  if (!find(route, "source")) return kLeftAlone;
  const auto source = id_of(plant.source_ids, field(route, "source"));
  return source ? flow_on_level(plant, *source, level.name) : kNoFlow;
}

Take::State state_of(std::string_view word) {
  if (word == "rejected") return Take::State::rejected;
  if (word == "cancelled") return Take::State::cancelled;
  return word == "failed" ? Take::State::failed : Take::State::accepted;
}

void name_frame(Take& take, std::int64_t frame) {
  const auto at = std::ranges::lower_bound(take.named, frame);
  if (at == take.named.end() || *at != frame) take.named.insert(at, frame);
  take.planned = take.named.front();
}

}  // namespace

json::value parse_or_null(std::string_view text) {
  json::error_code error;
  return json::parse(text, error, json::make_shared_resource<json::monotonic_resource>());
}

bool Take::rejected() const { return state == State::rejected || salvo->all_attempts_rejected; }

bool Take::precedes(const Take& other) const {
  if (named.empty() || other.named.empty()) return false;
  return planned != other.planned ? planned < other.planned : salvo->acknowledged < other.salvo->due;
}

void Ledger::record(const Exchange& exchange, const json::value& reply) {
  const std::string_view target = exchange.target;
  if (target == kSalvos) {
    if (exchange.method == "POST") record_attempt(exchange, reply);
  } else if (target == kListPutBacks) {
    if (exchange.status == 200) list_put_backs(reply);
  } else if (exchange.status == 200 && unread_put_backs_.contains(text(field(reply, "id")))) {
    record_put_back(reply);
  } else if (target.starts_with(kSalvos) && target[kSalvos.size()] == '/') {
    const auto id = boost::urls::make_pct_string_view(target.substr(kSalvos.size() + 1));
    if (id) record_question(salvo_named(id->decode()), exchange, reply);
  } else if (exchange.status == 200 && (target == "/api/v1/destinations" || target == "/api/v1/nodes")) {
    record_status(exchange, reply, target == "/api/v1/destinations");
  }
}

void Ledger::list_put_backs(const json::value& reply) {
  for (const json::value& salvo : items(reply)) unread_put_backs_.emplace(text(field(salvo, "id")));
  put_backs_listed_ = items(reply).size() < kRememberedSalvos;
}

void Ledger::record_put_back(const json::value& reply) {
  unread_put_backs_.erase(std::string(text(field(reply, "id"))));
  for (const json::value& route : items(field(reply, "routes"))) {
    const auto destination = id_of(plant_.destination_ids, field(route, "destination"));
    const auto frame = number(field(route, "frame"));
    if (destination && frame) put_backs_[*destination].push_back(*frame);
  }
}

bool Ledger::must_remember(TrueTime asked, TrueTime now) const {
  std::size_t count = 0;
  std::size_t routes = 0;
  for (const Salvo& later : salvos) {
    if (later.due < asked || later.due > now) continue;
    ++count;
    routes += later.takes.size();
    if (count > kRememberedSalvos || routes > kRememberedRoutes) return false;
  }
  return true;
}

Salvo& Ledger::salvo_named(const std::string& id) {
  Salvo*& salvo = by_id_[id];
  if (!salvo) salvo = &salvos.emplace_back(Salvo{.id = id});
  return *salvo;
}

void Ledger::record_attempt(const Exchange& exchange, const json::value& reply) {
  const json::value request = parse_or_null(exchange.body);
  if (field(request, "dry_run") == true || items(field(request, "routes")).empty()) return;
  const std::string id(text(field(find(request, "id") ? request : reply, "id")));
  const std::string_view outcome = text(field(reply, "outcome"));
  const bool rejected = outcome == "rejected" || exchange.status / 100 == 4;

  // An id used again with other contents makes a salvo of its own, unless it was refused.
  const std::size_t body_hash = std::hash<std::string>()(exchange.body);
  if (!salvo_named(id).takes.empty() && salvo_named(id).body_hash != body_hash) {
    if (outcome != "accepted") return;
    salvo_named(id).settled = true;
    by_id_.erase(id);
  }
  Salvo& salvo = salvo_named(id);
  salvo.body_hash = body_hash;
  salvo.due = std::min(salvo.due, exchange.due);
  salvo.all_attempts_rejected &= rejected;
  salvo.settled = false;
  if (salvo.takes.empty()) add_takes(salvo, request);
  apply(salvo, exchange, reply);
  for (const Exchange& early : std::exchange(salvo.early, {}))
    record_question(salvo, early, parse_or_null(early.reply));
}

void Ledger::add_takes(Salvo& salvo, const json::value& request) {
  salvo.asked_frame = number(field(request, "frame"));
  for (const json::value& route : items(field(request, "routes"))) {
    Take& take =
        salvo.takes.emplace_back(Take{&salvo, id_of(plant_.destination_ids, field(route, "destination"))});
    if (!take.destination) continue;
    for (const Level& level : plant_.destinations[*take.destination].levels) {
      take.flows.push_back(asked_flow(plant_, route, level));
    }
  }
  for (Take& take : salvo.takes) {
    if (take.destination) timelines_[*take.destination].push_back(&take);
  }
}

void Ledger::record_question(Salvo& salvo, const Exchange& exchange, const json::value& reply) {
  if (salvo.takes.empty()) return salvo.early.push_back(exchange);
  const std::string_view outcome = text(field(reply, "outcome"));
  if (exchange.method == "GET") salvo.sought = std::max(salvo.sought, exchange.due);
  if (exchange.method == "DELETE") {
    salvo.cancel_sent = std::min(salvo.cancel_sent.value_or(exchange.due), exchange.due);
    salvo.settled = false;
    if (outcome != "accepted" && exchange.status / 100 != 4 && outcome != "rejected")
      salvo.cancel_unanswered = exchange.answered;
  } else if (exchange.status == 404) {
    salvo.forgotten = std::max(salvo.forgotten, exchange.due);
  } else if (exchange.status == 200) {
    salvo.found = std::max(salvo.found, exchange.due);
    salvo.contradicted |= outcome == "rejected" && salvo.acknowledged < exchange.due;
    for (Take& take : salvo.takes) {
      if (outcome == "rejected" && take.state == Take::State::unknown) take.state = Take::State::rejected;
    }
  }
  apply(salvo, exchange, reply);
}

void Ledger::apply(Salvo& salvo, const Exchange& exchange, const json::value& reply) {
  const auto frame = number(field(reply, "frame"));
  const auto routes = items(field(reply, "routes"));
  if (text(field(reply, "outcome")) != "accepted") return;
  salvo.acknowledged = std::min(salvo.acknowledged, exchange.answered);
  // Of an old salvo the registry keeps no routes, so there is nothing more to ask.
  const bool aged = routes.empty() && !must_remember(salvo.due, exchange.answered);
  salvo.settled |= aged;
  salvo.misnamed |= !frame || (routes.size() != salvo.takes.size() && !aged) ||
                    salvo.asked_frame.value_or(*frame) != *frame;
  if (!frame || routes.size() != salvo.takes.size()) return;

  const Nanos instant = Grid(plant_.house_rate, 0ns).start(*frame);
  for (std::size_t i = 0; i < routes.size(); ++i) {
    Take& take = salvo.takes[i];
    const Take::State state = state_of(text(field(routes[i], "state")));
    const bool rejected = state == Take::State::rejected;
    salvo.contradicted |=
        take.state != Take::State::unknown && (take.state == Take::State::rejected) != rejected;
    take.state = std::max(take.state, state);
    take.replaced |= field(routes[i], "replaced") == true;
    take.stopped |= state == Take::State::cancelled && field(routes[i], "unconfirmed") != true &&
                    field(routes[i], "fired") != true;
    if (rejected || !take.destination) continue;

    const std::int64_t planned = grid_of(plant_.destinations[*take.destination]).first_due_at(instant);
    const std::int64_t named = number(field(routes[i], "frame")).value_or(planned);
    salvo.misnamed |= named < planned || (named != planned && field(routes[i], "renamed") != true);
    name_frame(take, planned);
    name_frame(take, named);
  }
}

void Ledger::record_status(const Exchange& exchange, const json::value& reply, bool destinations) {
  using Word = StatusAnswer::Word;
  StatusAnswer& answer = (destinations ? destination_answers : process_answers)
                             .emplace_back(StatusAnswer{exchange.via, exchange.due, exchange.answered});
  answer.rows.resize(destinations ? plant_.destinations.size() : plant_.processes.size());
  for (const json::value& item : items(reply)) {
    const auto id = id_of(destinations ? plant_.destination_ids : plant_.process_ids, field(item, "name"));
    if (!id) continue;
    StatusAnswer::Row& row = answer.rows[*id];
    const std::string_view status = text(field(item, "status"));
    row.word = status == "live"       ? Word::live
               : status == "degraded" ? Word::degraded
               : status == "failed"   ? Word::failed
               : status == "stale"    ? Word::stale
                                      : Word::other;
    if (row.word != Word::live || !destinations) continue;

    const std::string_view protection = text(field(item, "protection"));
    row.protection = protection == "both"     ? Protection::both
                     : protection == "single" ? Protection::single
                                              : Protection::none;
    row.wanted = keep_wanted(*id, field(item, "wanted"));
  }
}

// Most rows repeat the last, so a long run stores each route once.
std::uint32_t Ledger::keep_wanted(DestinationId destination, const json::value& wanted) {
  const auto start = static_cast<std::uint32_t>(wanted_.size());
  for (const Level& level : plant_.destinations[destination].levels)
    wanted_.push_back(flow_of(plant_, field(wanted, level.name), level.name));
  std::optional<std::uint32_t>& last = last_wanted_[destination];
  if (last && std::equal(wanted_.begin() + start, wanted_.end(), wanted_.begin() + *last)) {
    wanted_.resize(start);
  } else {
    last = start;
  }
  return *last;
}

}  // namespace fabric::lab
