#include "registry/core/request_tracker.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "control/span.h"
#include "registry/core/timing.h"
#include "registry/planning/intents.h"
#include "registry/planning/lost_salvos.h"
#include "registry/planning/rights.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kMaxWaiting = 4096;
constexpr std::size_t kMaxWhoBytes = 256;
constexpr Nanos kSoon = 2s;
constexpr const char* kNoQuorum = "this replica has no quorum, so the request was not passed on";

// Whether its sender's limits leave nothing of it to take.
bool is_beyond_limits(const SalvoRequest& request) {
  const auto is_cause = [](const RouteRequest& route) { return is_forbidden(route.refusal); };
  const auto is_refused = [](const RouteRequest& route) {
    return !route.refusal.empty() && route.asked.empty();
  };
  return is_forbidden(request.refusal) ||
         (std::ranges::any_of(request.routes, is_cause) &&
          (request.require_all || std::ranges::all_of(request.routes, is_refused)));
}

// The refusal goes on record under an id of its own. Or whoever could guess the id of another's take, as
// automation's often can be, could have that refused too.
SalvoCallback leave_id_free(SalvoRequest& request, SalvoCallback done) {
  std::string own =
      fmt::format("refused-{:016x}",
                  digest(fmt::format("{} {} {}", user_of(request.who), request.id, request.fingerprint)));
  return [id = std::exchange(request.id, std::move(own)), done = std::move(done)](const auto& result) {
    SalvoResult answer = *result;
    answer.id = id;
    done(std::make_shared<const SalvoResult>(std::move(answer)));
  };
}

}  // namespace

std::string check_request(const SalvoRequest& request, bool cancel) {
  if (request.id.size() > kMaxSalvoIdBytes || (request.id.empty() && !request.dry_run)) {
    return fmt::format("an id must have 1 to {} bytes", kMaxSalvoIdBytes);
  }
  if (request.who.size() > kMaxWhoBytes) return fmt::format("who asks must fit in {} bytes", kMaxWhoBytes);
  const auto too_long = [](const SettingChange& change) { return change.value.size() > kMaxSettingBytes; };
  if (std::ranges::any_of(request.settings, too_long)) {
    return fmt::format("a setting must fit in {} bytes", kMaxSettingBytes);
  }
  const bool empty = request.routes.empty() && request.settings.empty() &&
                     verb_of(request.intent) == Verb::take && !request.span;
  if (!cancel && (empty || request.routes.size() > kMaxSalvoRoutes)) {
    return fmt::format("a salvo must have 1 to {} routes", kMaxSalvoRoutes);
  }
  return {};
}

void RequestTracker::submit(SalvoRequest request, SalvoCallback done) {
  if (std::string flaw = check_request(request, false); !flaw.empty()) {
    return done(bare_result(request.id, Outcome::rejected, Refusal::invalid, std::move(flaw)));
  }
  if (const auto timecode = request.timecode) {
    if (!context_.knows_time())
      return done(unavailable(request.id, "this replica does not know the time yet"));
    const Rate house = context_.plant.house_rate;
    const std::int64_t per_second = whole_frames_per_second(house);
    request.frame = context_.plant.time_zone.next_frame(
        {*timecode / per_second % (24h / 1s), *timecode % per_second}, context_.time(), house);
    if (!request.frame && (request.dry_run || !context_.state.history().knows(digest(request.id)))) {
      return done(bare_result(request.id, Outcome::rejected, Refusal::invalid,
                              "the clocks go forward over that time of day"));
    }
  }
  apply_limits(request);
  if (!request.dry_run && !context_.state.history().knows(digest(request.id))) {
    if (request.span || !(is_beyond_limits(request) || is_lock_beyond_limits(context_, request)))
      return wait_for_entry(std::move(request), false, std::move(done));
    done = leave_id_free(request, std::move(done));
    if (!context_.state.history().knows(digest(request.id)))
      return wait_for_entry(std::move(request), false, std::move(done));
  }
  const auto shared = std::make_shared<const SalvoRequest>(std::move(request));
  if (shared->dry_run) return dry_run(shared, std::move(done));
  confirm_resend(shared, context_.steady() + timing::kRequestLife, std::move(done));
}

// The leader has the last word. But a route that it will refuse must not be hinted, and fetch media,
// meanwhile.
void RequestTracker::apply_limits(SalvoRequest& request) const {
  const pb::User* user = request.caller.is_anyone() ? nullptr : user_behind(context_, request.caller);
  if (user == nullptr) return;
  if (user->has_panel()) request.who += " at " + user->name();  // its locks still go by its address
  if (verb_of(request.intent) <= Verb::fire)
    request = *within_rights(context_, std::make_shared<const SalvoRequest>(std::move(request)));
}

// A cancel's entry names only an id, so it is judged here, once a quorum has confirmed the users and the
// record.
void RequestTracker::cancel_within_limits(SalvoRequest request, SalvoCallback done) {
  const SalvoKey key = digest(request.id);
  const SteadyTime deadline = context_.steady() + request.patience.left();
  auto judge = [this, key, deadline, request = std::move(request),
                done = std::move(done)](bool confirmed) mutable {
    if (!confirmed) return done(no_answer(request.id));
    if (std::string refusal = check_cancel(context_, request); !refusal.empty())
      return done(bare_result(request.id, Outcome::rejected, Refusal::invalid, std::move(refusal)));
    const pb::User* user = user_behind(context_, request.caller);
    if (!context_.state.history().record(key) && user->rank() != pb::User::ADMIN)
      return done(on_record(context_, request.id));  // nothing says whose it would stop
    request.patience.age = [left = deadline - context_.steady()] { return timing::kRequestLife - left; };
    wait_for_entry(std::move(request), true, std::move(done));
  };
  confirm(deadline - context_.steady(), std::move(judge), {}, key);
}

// The entry may be older than the resend, and so may a cancel that this replica has yet to apply.
void RequestTracker::confirm_resend(const std::shared_ptr<const SalvoRequest>& request, SteadyTime deadline,
                                    SalvoCallback done) {
  confirm(deadline - context_.steady(), [this, request, deadline, done = std::move(done)](bool confirmed) {
    if (!confirmed) return done(no_answer(request->id));
    const auto answer = answer_resend(context_, *request);
    if (answer->resent && answer->stopped.empty())
      return open_.add(
          request->id, deadline, done, [this, request] { return answer_resend(context_, *request); },
          [this, request, came = deadline - timing::kRequestLife, said = Reassurance()]() mutable {
            said.offer(context_, request->patience, came);
          });
    if (!answer->resent || is_full()) return done(answer);
    // A lock's answer waits for the nodes, whichever sending it is to.
    stops_.add_lock(request, true, deadline, done);
    stops_.answer_those_due();
  });
}

void RequestTracker::cancel(SalvoRequest request, SalvoCallback done) {
  if (std::string flaw = check_request(request, true); !flaw.empty()) {
    return done(bare_result(request.id, Outcome::rejected, Refusal::invalid, std::move(flaw)));
  }
  if (!request.caller.token_hash.empty()) return cancel_within_limits(std::move(request), std::move(done));
  wait_for_entry(std::move(request), true, std::move(done));
}

void RequestTracker::lookup(std::string id, SalvoCallback done, bool awaits_others) {
  const SalvoKey key = digest(id);
  const SteadyTime now = context_.steady();
  auto answer = [this, now, id = std::move(id), done = std::move(done)](bool confirmed) {
    if (!confirmed) return done(no_answer(id));
    open_.add(id, now + timing::kRequestLife, done, [this, id] { return with_levels(context_, id); });
  };
  reads_.begin({now + timing::kRequestLife, std::move(answer), {}, key, awaits_others ? now : SteadyTime{}});
}

// Any replica that is current knows all that the leader would judge by.
void RequestTracker::dry_run(const std::shared_ptr<const SalvoRequest>& request, SalvoCallback done) {
  confirm(timing::kRequestLife, [this, request, done = std::move(done)](bool confirmed) {
    if (!confirmed) return done(unavailable(request->id, "this replica has no quorum"));
    if (is_stale(context_, *request)) return done(read_too_early(request->id));
    done(std::make_shared<const SalvoResult>(planner_.dry_run(request)));
  });
}

// Judging a change to a large plant can take seconds. That time does not count against the request if this
// replica was in touch throughout, since the others then knew of it, and said of no id that it would never
// act.
void RequestTracker::excuse_judging(SalvoRequest& request) const {
  const auto came = forwarder_.expected_since(digest(request.id));
  if (!came || *came < last_away_ || !request.patience.age) return;
  const Nanos judged_for = std::min(context_.steady() - *came, request.patience.age());
  request.patience.age = [age = request.patience.age, judged_for] { return age() - judged_for; };
}

void RequestTracker::wait_for_entry(SalvoRequest request, bool cancel, SalvoCallback done) {
  if (!cancel) excuse_judging(request);
  const SalvoKey key = digest(request.id);
  const SteadyTime deadline = context_.steady() + request.patience.left();
  Patience& patience = request.patience;
  const bool past = context_.knows_time() && patience.is_past(context_.time());
  const bool untimely = context_.knows_time() && patience.is_untimely(context_.time());
  if (patience.senders_time && !patience.until && !context_.knows_time())  // so the leader must tell
    patience.until = patience.senders_time() + timing::kTimeToArrive + patience.left();
  OpenRequest open{.forwarded = {.request = std::make_shared<const SalvoRequest>(std::move(request)),
                                 .cancel = cancel,
                                 .call = context_.io.random(),
                                 .expires = deadline,
                                 .via = context_.self},
                   .done = std::move(done),
                   .came = context_.steady()};
  if (context_.knows_time()) open.forwarded.asked = context_.earliest_time();
  if (untimely && !may_be_under_way(key)) return open.done(untimely_result(open.request(), context_.time()));
  if (untimely || past || deadline <= context_.steady())
    return give_up(open, "the request was held up for too long, so it was not passed on");
  if (quorum_.is_cut_off()) return give_up(open, kNoQuorum);
  const bool may_shed = !cancel && !is_voted_on(open.request());  // other regions are about to cut
  if (is_full() || (may_shed && overload_.refuses(context_.steady(), forwarder_.size()))) {
    ++context_.counts.requests_shed;
    return give_up(open, "the registry is overloaded, so the request was not passed on");
  }
  if (may_shed && is_of_a_flood(open.request())) {
    ++context_.counts.requests_shed;
    return give_up(
        open, "the plant has no CPU time for so many takes from one user, so the request was not passed on");
  }
  const std::optional<Nanos> wait = forwarder_.reserve(open);
  if (!wait) {
    ++context_.counts.requests_shed;
    return over_budget_.push_back(std::move(open));
  }
  open.held_for = *wait;
  forwarder_.add(std::move(open));
}

// A running order may be loaded at any speed, since its cues make no work yet.
bool RequestTracker::is_of_a_flood(const SalvoRequest& request) {
  const auto* fire = std::get_if<ask::Fire>(&request.intent);
  const pb::Saved* saved = fire != nullptr ? context_.state.library()->find(fire->name) : nullptr;
  if (saved == nullptr && verb_of(request.intent) != Verb::take) return false;
  if (request.frame && *request.frame > frame_at(context_.time() + kSoon, context_.plant.house_rate))
    return false;
  const Paths& paths = context_.transit.paths();
  const std::int64_t routes = saved != nullptr ? saved->count() : std::ssize(request.routes);
  return floods_.refuses(context_.steady(), {.who = request.who,
                                             .key = digest(request.id),
                                             .cost = time_to_earn(routes, context_.plant.destinations.size()),
                                             .strained = paths.crowded(),
                                             .others_wait = forwarder_.size() > 0,
                                             .burdens_any = [&](const std::set<ProcessId>& spared) {
                                               return burdens_any(context_.plant, paths, request, spared);
                                             }});
}

void RequestTracker::on_stall(Nanos length) {
  if (length > timing::kContact) last_away_ = context_.steady();
  quorum_.on_stall(length);
}

bool RequestTracker::is_full() const { return forwarder_.size() + stops_.size() >= kMaxWaiting; }

bool RequestTracker::may_be_under_way(SalvoKey key) const {
  return forwarder_.holds(key) || std::ranges::count(in_doubt_, key) != 0;
}

void RequestTracker::give_up(const OpenRequest& open, const char* cause) {
  const std::string& id = open.request().id;
  if (!open.sent_to && !may_be_under_way(digest(id))) return open.done(unavailable(id, cause));
  ++context_.counts.requests_unanswered;
  if (in_doubt_.size() == kMaxWaiting) in_doubt_.pop_front();
  in_doubt_.push_back(digest(id));
  const auto holder = may_hold(context_, open.request());
  if (!holder || open.forwarded.cancel || quorum_.lacks_quorum()) return open.done(no_answer(id));
  open.done(
      bare_result(id, Outcome::unknown, Refusal::none,
                  describe_unadopted(context_.plant.processes[*holder], "may hold a salvo with this id")));
}

void RequestTracker::on_applied(const pb::Entry& entry) {
  if (entry.amend().has_picked()) open_.answer_those_due();
  if (entry.has_amend() || entry.has_settle()) return stops_.answer_those_due();
  if (const pb::Result& salvo = entry.salvo().result();
      entry.salvo().immediate() && abs(context_.time() - decode_time(salvo.asked())) < kSoon &&
      !forwarder_.holds(digest(salvo.id())))
    floods_.count(context_.steady(), salvo.who(),
                  time_to_earn(salvo.destinations_size(), context_.plant.destinations.size()));
  if (forwarder_.size() == 0 || !context_.log->serving() || !(entry.has_salvo() || entry.has_cancel()))
    return;
  for (const OpenRequest& open : forwarder_.take_answered(entry)) answer(open, entry);
  if (entry.has_cancel() || entry.salvo().has_intent()) stops_.answer_those_due();
}

void RequestTracker::on_vote(const pb::SalvoEntry& vote) {
  if (!context_.log->serving()) return;
  for (const OpenRequest& open : forwarder_.take_asks(vote))
    open.done(std::make_shared<const SalvoResult>(decode(vote.result())));
}

void RequestTracker::answer(const OpenRequest& open, const pb::Entry& entry) {
  const SalvoRequest& request = open.request();
  const SalvoKey key = digest(request.id);
  const SteadyTime now = context_.steady();
  overload_.note_answer(now, now - open.came - open.held_for - context_.transit.longest_round_trip());
  // The leader's word of that may have overtaken these hints.
  if (const auto record = open.has_hinted ? context_.state.history().record(key) : nullptr)
    publisher_.revoke_hints(record->result);
  if (entry.has_cancel() && !context_.state.history().knows(key)) {
    cancel_if_it_comes(open);
  } else if (entry.has_cancel()) {
    stops_.add_cancel(open.forwarded.request, entry.cancel().near(), open.deadline(), open.done);
  } else if (open.forwarded.call != entry.salvo().call()) {
    confirm_resend(open.forwarded.request, open.deadline(), open.done);
  } else if (verb_of(request.intent) == Verb::lock) {
    stops_.add_lock(open.forwarded.request, false, open.deadline(), open.done);
  } else if (!context_.same_plant() && !quorum_.is_closed()) {
    // Its client may use the new edition at once, so this replica must have taken it up.
    confirm(open.deadline() - now, [this, open](bool) { answer_once_named(open); });
  } else {
    answer_once_named(open);
  }
}

void RequestTracker::answer_once_named(const OpenRequest& open) {
  const std::string& id = open.request().id;
  open_.add(
      id, open.deadline(), open.done, [this, id] { return on_record(context_, id); },
      [this, open = open]() mutable { open.reassure(context_); });
}

void RequestTracker::answer_without_entry(const OpenRequest& open) {
  if (!open.forwarded.cancel && context_.state.history().knows(digest(open.request().id))) {
    confirm_resend(open.forwarded.request, open.deadline(), open.done);
  } else if (quorum_.known_leader() && is_stale(context_, open.request())) {
    open.done(read_too_early(open.request().id));
  } else {
    give_up(open, kNoQuorum);
  }
}

SteadyTime RequestTracker::poll() {
  if (is_expecting() && quorum_.lacks_quorum()) last_away_ = context_.steady();
  for (const OpenRequest& open : forwarder_.survey()) answer_without_entry(open);
  // A client that was refused at once would ask again at once, and its requests are costly even to read.
  constexpr Nanos kRefusalDelay = 1s;
  constexpr std::size_t kMostDelayed = 256;
  while (over_budget_.size() > kMostDelayed ||
         (!over_budget_.empty() && context_.steady() - over_budget_.front().came >= kRefusalDelay)) {
    const OpenRequest open = std::move(over_budget_.front());
    over_budget_.pop_front();
    give_up(open,
            "the registry is overloaded with big salvos from this client or for these nodes, so the request "
            "was not passed on");
  }
  stops_.poll();
  open_.answer_those_due();
  reads_.poll();
  const bool is_idle =
      forwarder_.size() + stops_.size() + open_.size() + over_budget_.size() == 0 && !reads_.needs_polling();
  return is_idle ? SteadyTime::max() : context_.steady() + timing::kRequestRetry;
}

// It may have overtaken its salvo.
void RequestTracker::cancel_if_it_comes(const OpenRequest& cancel) {
  const SalvoKey key = digest(cancel.forwarded.request->id);
  auto answer = [this, key, cancel](bool confirmed) {
    SalvoRequest request = *cancel.forwarded.request;
    if (!confirmed) return cancel.done(no_answer(request.id));
    if (!context_.state.history().knows(key)) return cancel.done(on_record(context_, request.id));
    request.patience.age = [left = cancel.deadline() - context_.steady()] {
      return timing::kRequestLife - left;
    };
    wait_for_entry(std::move(request), true, cancel.done);
  };
  confirm(cancel.deadline() - context_.steady(), std::move(answer), {}, key);
}

void RequestTracker::confirm(Nanos patience, std::function<void(bool)> done, LocalTime dated,
                             std::optional<SalvoKey> sought) {
  reads_.begin({context_.steady() + patience, std::move(done), dated, sought, context_.steady()});
}

}  // namespace fabric::registry
