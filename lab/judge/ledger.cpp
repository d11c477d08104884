#include "lab/judge/ledger.h"

#include <algorithm>
#include <boost/json.hpp>
#include <boost/url/pct_string_view.hpp>
#include <utility>

#include "lab/judge/grid.h"
#include "lab/judge/reading.h"
#include "plant/channel_map.h"
#include "plant/describe.h"

namespace fabric::lab {
namespace {

namespace json = boost::json;
using namespace reading;

constexpr std::string_view kSalvos = "/api/v1/salvos";
constexpr std::string_view kUndo = "/api/v1/undo";

constexpr std::size_t kRememberedRoutes = 10'000;
constexpr std::size_t kRememberedSalvos = 1'000;

// A source's name means its flow on that level, or its only audio. "source:level" names any flow.
FlowId flow_of(const Plant& plant, const json::value& name, std::string_view level) {
  if (const auto source = id_of(plant.source_ids, name)) {
    const FlowId same = flow_on_level(plant, *source, level);
    return same == kNoFlow && level.starts_with("audio") ? flow_on_level(plant, *source, "audio") : same;
  }
  std::string_view whole = text(name);
  if (const auto channels = strip_channels(whole))
    return with_channels(flow_of(plant, json::value(whole), level), channels);
  const std::size_t colon = text(name).rfind(':');
  const auto source = plant.source_ids.find(std::string(text(name).substr(0, colon)));
  return source == plant.source_ids.end()
             ? kNoFlow
             : flow_on_level(plant, source->second, text(name).substr(colon + 1));
}

FlowId asked_flow(const Plant& plant, const json::value& route, const Level& level) {
  if (const json::value* name = member(route, level.name)) return flow_of(plant, *name, level.name);
  if (!member(route, "source")) return kLeftAlone;
  const auto source = id_of(plant.source_ids, field(route, "source"));
  if (!source) return kNoFlow;
  const FlowId flow = flow_on_level(plant, *source, level.name);
  return flow == kNoFlow ? kLeftAlone : flow;
}

Take::State state_of(std::string_view word) {
  if (word == "rejected") return Take::State::rejected;
  if (word == "cancelled") return Take::State::cancelled;
  return word == "failed" ? Take::State::failed : Take::State::accepted;
}

// Errs toward no: a request that this passes must not be refused as unreadable.
bool is_plainly_readable(const json::value& request) {
  const auto is_route = [](const json::value& route) {
    static const std::set<std::string_view> kKeys{"destination", "source", "video", "audio", "data"};
    return member(route, "destination") && std::ranges::all_of(route.get_object(), [](const auto& entry) {
             return kKeys.contains(entry.key()) && entry.value().is_string() &&
                    entry.value().get_string().size() < 64;
           });
  };
  const auto is_readable = [&](const json::key_value_pair& entry) {
    const json::value& value = entry.value();
    if (entry.key() == "id") return !text(value).empty() && text(value).size() <= 128;
    if (entry.key() == "frame") return number(value) > 0 && number(value) < std::int64_t{1} << 37;
    if (entry.key() == "require") return value == "any" || value == "all";
    if (entry.key() == "routes")
      return items(value).size() <= 10'000 && std::ranges::all_of(items(value), is_route);
    return (entry.key() == "force" || entry.key() == "override") && value.is_bool();
  };
  return member(request, "id") && std::ranges::all_of(request.get_object(), is_readable);
}

const json::value& said_of(const json::value& route, std::string_view level) {
  const auto levels = items(field(route, "levels"));
  const auto found =
      std::ranges::find(levels, level, [](const json::value& row) { return text(field(row, "level")); });
  return found == levels.end() ? field(route, "") : *found;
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

bool is_refusal(const Exchange& exchange, const json::value& reply) {
  return field(reply, "outcome") == "rejected" || exchange.status / 100 == 4;
}

bool Take::rejected() const { return state == State::rejected || salvo->all_attempts_rejected; }

bool Take::precedes(const Take& other) const {
  if (named.empty() || other.named.empty()) return false;
  // Of two that were asked for at once and were under way together, the later may take the destination over
  // before the other has a frame. The other's first answer must then say that it never plays.
  const bool took_over = other.taken_over && !salvo->asked_frame && !other.salvo->asked_frame &&
                         salvo->due < other.salvo->acknowledged && other.salvo->due < salvo->acknowledged;
  if (planned != other.planned) return planned < other.planned && !took_over;
  if (salvo->frame != other.salvo->frame && (salvo->asked_frame || other.salvo->asked_frame))
    return salvo->frame < other.salvo->frame;
  return salvo->acknowledged < other.salvo->due;
}

void Ledger::record(const Exchange& exchange, const json::value& reply) {
  const std::string_view target = exchange.target;
  if (exchange.method != "GET") changes.push_back({exchange.due, exchange.answered});
  if (target == kSalvos || target == kUndo) {
    if (exchange.method == "POST") record_attempt(exchange, reply);
  } else if (exchange.method == "POST") {
    record_other_change(exchange, reply);
  } else if (target.starts_with(kAsRun)) {
    if (exchange.status == 200) record_as_run(reply, exchange.answered);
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

// A lock withdraws takes as a cancel does, and only a new lookup tells which.
void Ledger::record_other_change(const Exchange& exchange, const json::value& reply) {
  if (exchange.target.starts_with("/api/v1/admin/plant") && field(reply, "outcome") != "rejected")
    editions_asked.push_back(exchange.due);
  if (field(reply, "outcome") == "accepted" && field(reply, "dry_run") != true) {
    for (const json::value& row : items(field(reply, "link_offsets"))) record_offset(exchange, row);
  }
  if (exchange.target == "/api/v1/admin/plant/link-offsets" && field(reply, "outcome") != "accepted" &&
      !is_refusal(exchange, reply))
    record_unanswered_offsets(exchange);
  if (exchange.target.starts_with("/api/v1/admin/recover") && field(reply, "outcome") == "accepted")
    recoveries.push_back(exchange.answered);
  if (exchange.target == "/api/v1/acknowledge") record_acknowledgement(exchange, reply);
  for (const json::value& route : items(field(reply, "routes"))) record_stoppages(route);
  for (const DestinationId locked : holds.record(exchange, reply)) {
    for (const Take* take : timelines_[locked]) {
      Salvo& salvo = salvo_named(take->salvo->id);
      if (!must_remember(salvo.due, exchange.answered)) continue;
      salvo.cancel_unanswered = exchange.answered;
      salvo.settled = false;
    }
  }
}

void Ledger::record_acknowledgement(const Exchange& exchange, const json::value& reply) {
  if (is_refusal(exchange, reply)) return;
  const TrueTime done = field(reply, "outcome") == "accepted" ? exchange.answered : TrueTime::max();
  const json::value request = parse_or_null(exchange.body);
  for (const json::value& name : items(field(request, "destinations"))) {
    if (const auto id = id_of(plant_.destination_ids, name))
      acknowledgements_[*id].push_back({exchange.due, done});
  }
}

// What one route of a lock's answer says, with no doubt, that it stopped.
void Ledger::record_stoppages(const json::value& route) {
  if (field(route, "unconfirmed") == true || field(route, "fired") == true) return;
  const auto locked = id_of(plant_.destination_ids, field(route, "destination"));
  for (const json::value& each : items(field(route, "withdrew"))) {
    Salvo* salvo = find(std::string(text(field(each, "salvo"))));
    if (salvo == nullptr || field(each, "state") != "cancelled") continue;
    for (Take& take : salvo->takes)
      take.stopped |= field(each, "whole") == true || take.destination == locked;
  }
}

void Ledger::record_as_run(const json::value& reply, TrueTime answered) {
  const Salvo* salvo = find(std::string(text(field(reply, "id"))));
  const auto routes = items(field(reply, "routes"));
  if (!salvo || salvo->takes.size() != routes.size()) return;
  for (std::size_t i = 0; i < routes.size(); ++i) {
    const Take& take = salvo->takes[i];
    if (!take.destination || take.named.empty()) continue;
    AsRun& row = as_run.emplace_back(AsRun{&take, field(routes[i], "result") == "cut", {}, answered});
    for (const Level& level : plant_.destinations[*take.destination].levels) {
      const json::value& said = said_of(routes[i], level.name);
      const auto flow = [&](std::string_view key) {
        return member(said, key) ? flow_of(plant_, field(said, key), level.name) : kLeftAlone;
      };
      row.levels.push_back({flow("from"), flow("to"), number(field(said, "frame"))});
    }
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
  const bool undo = exchange.target == kUndo;
  if (field(request, "dry_run") == true || (!undo && items(field(request, "routes")).empty())) return;
  const std::string id(text(field(member(request, "id") ? request : reply, "id")));

  // An id used again with other contents makes a salvo of its own, unless it was refused.
  const std::size_t body_hash = std::hash<std::string>()(exchange.body);
  if (Salvo& first = salvo_named(id); first.posted && first.body_hash != body_hash) {
    first.id_disputed = true;
    if (field(reply, "outcome") != "accepted") return;
    first.settled = true;
    by_id_.erase(id);
  }
  Salvo& salvo = salvo_named(id);
  salvo.body_hash = body_hash;
  if (exchange.due < salvo.due) salvo.sent_from = exchange.far_desk.value_or(exchange.via);
  salvo.due = std::min(salvo.due, exchange.due);
  salvo.all_attempts_rejected &= is_refusal(exchange, reply);
  salvo.settled = false;
  if (!std::exchange(salvo.posted, true)) {
    salvo.asked_frame = number(field(request, "frame"));
    salvo.forced = field(request, "force") == true;
    salvo.overrides = field(request, "override") == true;
    salvo.requires_all = field(request, "require") == "all";
    salvo.saved = field(request, "saved") == true;
    salvo.is_part = field(request, "part") == true;
    salvo.undoes_last = undo && !member(request, "salvo");
    if (undo) salvo.undoes = text(field(request, "salvo"));
    add_takes(salvo, field(request, "routes"));
  }
  if (exchange.status != 400 || (!undo && is_plainly_readable(request)))
    keep_refusals(salvo, exchange, reply);
  apply(salvo, exchange, reply);
  for (const Exchange& early : std::exchange(salvo.early, {}))
    record_question(salvo, early, parse_or_null(early.reply));
}

// An id is decided once, but a refusal that is not logged says nothing of the other attempts.
void Ledger::keep_refusals(Salvo& salvo, const Exchange& exchange, const json::value& reply) {
  const auto routes = items(field(reply, "routes"));
  const bool logged = exchange.status / 100 == 2;
  if (salvo.is_part) return;
  if (logged && std::exchange(salvo.refusals_kept, true)) return;
  const Refused whole{.salvo = &salvo,
                      .via = exchange.via,
                      .window = {logged ? salvo.due : exchange.due, exchange.answered},
                      .status = exchange.status};
  if (is_refusal(exchange, reply) && (!logged || routes.empty())) {
    refusals.emplace_back(whole).reason = text(field(reply, member(reply, "error") ? "error" : "reason"));
  }
  for (std::size_t i = 0; logged && i < routes.size(); ++i) {
    if (field(routes[i], "state") != "rejected") continue;
    Refused& refused = refusals.emplace_back(whole);
    if (!salvo.undoes && i < salvo.takes.size()) refused.route = i;
    refused.destination = id_of(plant_.destination_ids, field(routes[i], "destination"));
    refused.reason = text(field(routes[i], "reason"));
  }
}

void Ledger::add_takes(Salvo& salvo, const json::value& routes) {
  for (const json::value& route : items(routes)) {
    Take& take =
        salvo.takes.emplace_back(Take{&salvo, id_of(plant_.destination_ids, field(route, "destination"))});
    if (!take.destination) continue;
    std::size_t known_keys = member(route, "source") ? 2 : 1;
    for (const Level& level : plant_.destinations[*take.destination].levels) {
      take.flows.push_back(salvo.undoes ? kLeftAlone : asked_flow(plant_, route, level));
      known_keys += member(route, level.name) ? 1 : 0;
    }
    take.stray_level = route.get_object().size() > known_keys;
  }
  for (Take& take : salvo.takes) {
    if (take.destination) timelines_[*take.destination].push_back(&take);
  }
}

void Ledger::record_question(Salvo& salvo, const Exchange& exchange, const json::value& reply) {
  // A registry that knows of a loss says this with 504. It has forgotten the salvo all the same.
  constexpr std::string_view kNotOnRecord = "no salvo with this id is on record";
  if (!salvo.posted) return salvo.early.push_back(exchange);
  const std::string_view outcome = text(field(reply, "outcome"));
  if (exchange.method == "GET") salvo.sought = std::max(salvo.sought, exchange.due);
  if (exchange.method == "DELETE") {
    salvo.cancel_sent = std::min(salvo.cancel_sent.value_or(exchange.due), exchange.due);
    salvo.settled = false;
    if (exchange.status == 200 || exchange.status == 409)
      salvo.cancel_decided = std::min(salvo.cancel_decided.value_or(exchange.answered), exchange.answered);
    if (salvo.cancel_decided || text(field(reply, "reason")).starts_with("the cancel is on record"))
      salvo.cancel_stored = std::min(salvo.cancel_stored.value_or(exchange.answered), exchange.answered);
    if (outcome != "accepted" && exchange.status / 100 != 4 && outcome != "rejected")
      salvo.cancel_unanswered = exchange.answered;
  } else if (exchange.status == 404 || text(field(reply, "reason")).starts_with(kNotOnRecord)) {
    salvo.forgotten = std::max(salvo.forgotten, exchange.due);
  } else if (exchange.status == 200) {
    salvo.found = std::max(salvo.found, exchange.due);
    if (!items(field(reply, "routes")).empty() && !salvo.id_disputed) keep_refusals(salvo, exchange, reply);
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
  if (salvo.undoes && member(reply, "subject")) salvo.undoes = text(field(reply, "subject"));
  if (text(field(reply, "outcome")) != "accepted") return;
  if (salvo.undoes && salvo.takes.empty()) add_takes(salvo, field(reply, "routes"));
  salvo.acknowledged = std::min(salvo.acknowledged, exchange.answered);
  // Of an old salvo the registry keeps no routes, so there is nothing more to ask.
  const bool aged = routes.empty() && !must_remember(salvo.due, exchange.answered);
  salvo.settled |= aged;
  salvo.misnamed |= !frame || (routes.size() != salvo.takes.size() && !aged) ||
                    salvo.asked_frame.value_or(*frame) != *frame;
  if (!frame || routes.size() != salvo.takes.size()) return;

  salvo.frame = *frame;
  const Nanos instant = Grid(plant_.house_rate, 0ns).start(*frame);
  for (std::size_t i = 0; i < routes.size(); ++i) {
    Take& take = salvo.takes[i];
    const Take::State state = state_of(text(field(routes[i], "state")));
    const bool rejected = state == Take::State::rejected;
    salvo.contradicted |=
        take.state != Take::State::unknown && (take.state == Take::State::rejected) != rejected;
    take.state = std::max(take.state, state);
    take.replaced |= field(routes[i], "replaced") == true;
    if (exchange.answered == salvo.acknowledged) take.taken_over = field(routes[i], "replaced") == true;
    take.unchanged |= field(routes[i], "unchanged") == true;
    take.kept_out |= text(field(routes[i], "reason")).find("would have put other") != std::string_view::npos;
    take.said_cut |= std::ranges::any_of(items(field(routes[i], "levels")), [](const json::value& level) {
      return number(field(level, "frame")).has_value();
    });
    take.stopped |= state == Take::State::cancelled && field(routes[i], "unconfirmed") != true &&
                    field(routes[i], "fired") != true;
    if (rejected || !take.destination) continue;

    const Grid& grid = tapes_[*take.destination].grid();
    const std::int64_t planned = grid.first_due_at(instant);
    std::int64_t named = number(field(routes[i], "frame")).value_or(planned);
    const bool rescheduled = field(routes[i], "renamed") == true;
    // The answer, or the take's end, may be from before a change of link offset.
    if (!rescheduled && grid.was_first_due_at(named, instant) &&
        (exchange.due <= offset_learned_[*take.destination] || state == Take::State::cancelled))
      named = planned;
    // A node that was out of touch may have cut on a pick that the log lacked, or on the bound for want of
    // one. The entry gave it that frame before any withdrawal, and the record says which it was.
    constexpr Nanos kWidestBounds = 1500ms;
    const std::string_view reason = text(field(routes[i], "reason"));
    const bool was_picked = reason.find("was picked") != std::string_view::npos && !take.named.empty() &&
                            named < take.named.back();
    const bool was_bounded = rescheduled && !salvo.asked_frame &&
                             (named - planned) * grid.period() <= kWidestBounds &&
                             (was_picked || reason.find("its entry allowed") != std::string_view::npos);
    if (was_picked && !salvo.asked_frame) take.picked = named;
    if (named < planned || (named != planned && !rescheduled)) unexplained_frames_.emplace_back(&take, named);
    name_frame(take, planned);
    name_frame(take, named);
    if (named != planned) take.why_rescheduled = text(field(routes[i], "reason"));
    if (state >= Take::State::failed) {
      // A pick is sooner than the bound that it had when it was withdrawn, which does not become a new frame.
      const std::int64_t had = take.withdrawn_on.value_or(was_bounded ? take.named.back() : named);
      take.withdrawn_on = was_bounded ? std::max({planned, named, had}) : std::min(had, named);
    }
    take.blames_source |=
        state == Take::State::failed && text(field(routes[i], "reason")).starts_with("its source was absent");
    if (state == Take::State::failed) take.failed_by = std::min(take.failed_by, exchange.answered);
  }
}

void Ledger::record_status(const Exchange& exchange, const json::value& reply, bool destinations) {
  using Status = StatusAnswer::Status;
  StatusAnswer& answer = (destinations ? destination_answers : process_answers)
                             .emplace_back(StatusAnswer{exchange.via, exchange.due, exchange.answered});
  answer.rows.resize(destinations ? plant_.destinations.size() : plant_.processes.size());
  for (const json::value& item : items(reply)) {
    const auto id = id_of(destinations ? plant_.destination_ids : plant_.process_ids, field(item, "name"));
    if (!id) continue;
    if (destinations) record_offset(exchange, item);
    if (!destinations && field(item, "leader") == true) answer.leader = id;
    StatusAnswer::Row& row = answer.rows[*id];
    const std::string_view status = text(field(item, "status"));
    row.status = status == "live"       ? Status::live
                 : status == "degraded" ? Status::degraded
                 : status == "failed"   ? Status::failed
                 : status == "fallback" ? Status::fallback
                 : status == "stale"    ? Status::stale
                                        : Status::other;
    if (row.status > Status::failed || !destinations) continue;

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
