#include "registry/core/request_tracker.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "control/digest.h"
#include "control/timing.h"
#include "registry/planning/intents.h"
#include "registry/planning/lost_salvos.h"

namespace fabric::registry {
namespace {

constexpr std::size_t kMaxWaiting = 4096;
constexpr std::size_t kQuickToSurvey = 32;
constexpr std::size_t kQuickToPlan = 24;  // routes
constexpr std::size_t kMaxWhoBytes = 256;
constexpr Nanos kRetry = 10ms;
constexpr Nanos kSoon = 2s;
constexpr Nanos kRepeatPerByte = 800ns;  // so that copies of a large request do not pile up on a slow link
constexpr const char* kNoQuorum = "this replica has no quorum, so the request was not passed on";

auto no_answer(std::string id) {
  return bare_result(std::move(id), Outcome::unknown, Refusal::none,
                     "this replica could not reach a quorum in time: look the id up, or send it again");
}

auto unavailable(std::string id, const char* reason) {
  return bare_result(std::move(id), Outcome::rejected, Refusal::unavailable, reason);
}

auto read_too_early(std::string id) {
  SalvoResult result =
      *unavailable(std::move(id), "the plant or the saved salvo has just been changed; ask again");
  result.stale = true;
  return std::make_shared<const SalvoResult>(std::move(result));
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
  const bool empty =
      request.routes.empty() && request.settings.empty() && verb_of(request.intent) == Verb::take;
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
  if (!request.dry_run && !context_.state.history().knows(digest(request.id))) {
    return wait_for_entry(std::move(request), false, std::move(done));
  }
  const auto shared = std::make_shared<const SalvoRequest>(std::move(request));
  if (shared->dry_run) return dry_run(shared, std::move(done));
  confirm_resend(shared, timing::kRequestLife, std::move(done));
}

// The entry may be older than the resend, and so may a cancel that this replica has yet to apply.
void RequestTracker::confirm_resend(const std::shared_ptr<const SalvoRequest>& request, Nanos patience,
                                    SalvoCallback done) {
  const SteadyTime deadline = context_.steady() + patience;
  confirm(patience, [this, request, deadline, done = std::move(done)](bool confirmed) {
    if (!confirmed) return done(no_answer(request->id));
    const auto answer = answer_resend(*request);
    if (!answer->resent || answer->stopped.empty() || is_full()) return done(answer);
    // A lock's answer waits for the nodes, whichever sending it is to.
    stopping_.push_back({.waiting = {.forwarded = {request}, .done = done, .deadline = deadline},
                         .key = digest(request->id),
                         .resent = true});
    answer_stopped();
  });
}

void RequestTracker::cancel(SalvoRequest request, SalvoCallback done) {
  if (std::string flaw = check_request(request, true); !flaw.empty()) {
    return done(bare_result(request.id, Outcome::rejected, Refusal::invalid, std::move(flaw)));
  }
  wait_for_entry(std::move(request), true, std::move(done));
}

void RequestTracker::lookup(std::string id, SalvoCallback done, bool awaits_others) {
  const SalvoKey key = digest(id);
  auto answer = [this, id = std::move(id), done = std::move(done)](bool confirmed) {
    done(confirmed ? with_levels(id) : no_answer(id));
  };
  const SteadyTime now = context_.steady();
  begin_confirming(
      {now + timing::kRequestLife, std::move(answer), {}, key, awaits_others ? now : SteadyTime{}});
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
  const auto expected = expected_.find(digest(request.id));
  if (expected == expected_.end() || expected->second < last_away_ || !request.patience.age) return;
  const Nanos judged_for = std::min(context_.steady() - expected->second, request.patience.age());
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
  Waiting waiting{.forwarded = {.request = std::make_shared<const SalvoRequest>(std::move(request)),
                                .cancel = cancel,
                                .call = context_.io.random(),
                                .expires = deadline,
                                .via = context_.self},
                  .done = std::move(done),
                  .deadline = deadline,
                  .came = context_.steady(),
                  .turn = ++turns_};
  if (context_.knows_time()) waiting.forwarded.asked = context_.earliest_time();
  if (untimely && !may_be_under_way(key))
    return waiting.done(untimely_result(*waiting.forwarded.request, context_.time()));
  if (untimely || past || deadline <= context_.steady())
    return give_up(key, waiting, "the request was held up for too long, so it was not passed on");
  if (is_cut_off()) return give_up(key, waiting, kNoQuorum);
  if (is_full() || (!cancel && overload_.refuses(context_.steady(), waiting_.size()))) {
    ++context_.counts.requests_shed;
    return give_up(key, waiting, "the registry is overloaded, so the request was not passed on");
  }
  if (!cancel && is_of_a_flood(*waiting.forwarded.request)) {
    ++context_.counts.requests_shed;
    return give_up(
        key, waiting,
        "the plant has no CPU time for so many takes from one user, so the request was not passed on");
  }
  calls_[waiting.turn] = waiting.forwarded.call;
  Waiting& kept = waiting_.emplace(key, std::move(waiting))->second;
  const auto leader = known_leader();
  if (leader && (leader == all_sent_to_ || waiting_.size() == 1)) return forward(kept, *leader);
  next_survey_ = {};  // earlier requests go first
}

// A running order may be loaded at any speed, since its cues make no work yet.
bool RequestTracker::is_of_a_flood(const SalvoRequest& request) {
  const auto* fire = std::get_if<ask::Fire>(&request.intent);
  const pb::Saved* saved = fire != nullptr ? context_.state.library()->find(fire->name) : nullptr;
  if (saved == nullptr && verb_of(request.intent) != Verb::take) return false;
  if (request.frame && *request.frame > frame_at(context_.time() + kSoon, context_.plant.house_rate))
    return false;
  const auto carries_media = [&](ProcessId id) {
    return id < context_.plant.processes.size() && context_.plant.processes[id].role != Role::registry;
  };
  return floods_.refuses(
      context_.steady(),
      {.who = request.who,
       .key = digest(request.id),
       .routes = saved != nullptr ? saved->count() : std::ssize(request.routes),
       .is_strained = std::ranges::any_of(context_.transit.paths().crowded(), carries_media),
       .others_wait = !waiting_.empty()});
}

bool RequestTracker::is_full() const { return waiting_.size() + stopping_.size() >= kMaxWaiting; }

// Longer than any election takes.
bool RequestTracker::lacks_quorum() const {
  return !context_.log->has_quorum(context_.now, timing::kLease + timing::kQuorumAge);
}

// A replica that has only just started or woken gets the benefit of the doubt.
bool RequestTracker::is_cut_off() const {
  return closed_ || (lacks_quorum() && context_.evidence.clock().uptime() > timing::kRequestLife &&
                     context_.steady() >= waking_until_);
}

// After a longer one, the requests that it finds are those whose clients have given up.
void RequestTracker::on_stall(Nanos length) {
  if (length > timing::kContact) last_away_ = context_.steady();
  if (length < timing::kRequestLife) waking_until_ = context_.steady() + timing::kQuorumAge;
}

// One that has just woken may think that it still leads. It keeps its requests, so that it can yet refuse
// them.
std::optional<log::Replica> RequestTracker::known_leader() const {
  if (!context_.log->serving() || (context_.steady() < waking_until_ && lacks_quorum())) return std::nullopt;
  return context_.log->leader();
}

// Hints go before the leader's checks, so that the joins overlap those as well as the commit.
void RequestTracker::forward(Waiting& waiting, log::Replica leader) {
  ForwardedRequest& forwarded = waiting.forwarded;
  const SalvoRequest& request = *forwarded.request;
  waiting.sent_to = leader;
  waiting.next_try = context_.steady() + timing::kForwardRepeat;

  const Rate house = context_.plant.house_rate;
  const bool leads = leader == context_.self;
  const bool plan_will_hint =
      leads && request.routes.size() <= kQuickToPlan;  // as soon, and with one check less
  const bool hints =
      !forwarded.cancel && !plan_will_hint && !planner_.gets_no_hints(request) &&
      verb_of(request.intent) <= Verb::fire && context_.in_service() &&
      request.routes.size() <= timing::kMostHinted &&
      (!request.frame || (*request.frame > frame_at(context_.time(), house) &&
                          *request.frame <= frame_at(context_.time() + timing::kHintWait, house)));
  const auto plan = hints ? planner_.worth_hinting(request) : std::nullopt;
  forwarded.hinted = plan ? publisher_.hint(digest(request.id), request, *plan) : std::nullopt;
  waiting.has_hinted = waiting.has_hinted || plan;
  if (!leads) {
    pb::Control message;
    pb::Request& out = *message.mutable_request();
    encode(request, out);
    out.set_cancel(forwarded.cancel);
    out.set_call(forwarded.call);
    if (const auto own = calls_.find(waiting.turn); own != calls_.begin())
      out.set_after(std::prev(own)->second);
    if (forwarded.asked) out.set_asked(epoch_ns(*forwarded.asked));
    if (forwarded.hinted) {
      out.set_hinted(epoch_ns(forwarded.hinted->at));
      out.set_not_before(epoch_ns(forwarded.hinted->not_before));
    }
    contacts_.set_life(context_.now, leader, waiting.deadline - context_.steady(), out);
    context_.channel.send(leader, message);
    waiting.next_try += kRepeatPerByte * message.GetCachedSize();
  }
  if (leads) leader_.consider(forwarded);
}

bool RequestTracker::may_be_under_way(SalvoKey key) const {
  return waiting_.contains(key) || std::ranges::count(in_doubt_, key) != 0;
}

void RequestTracker::give_up(SalvoKey key, const Waiting& waiting, const char* cause) {
  const std::string& id = waiting.forwarded.request->id;
  if (!waiting.sent_to && !may_be_under_way(key)) return waiting.done(unavailable(id, cause));
  ++context_.counts.requests_unanswered;
  if (in_doubt_.size() == kMaxWaiting) in_doubt_.pop_front();
  in_doubt_.push_back(key);
  const auto holder = may_hold(context_, *waiting.forwarded.request);
  if (!holder || waiting.forwarded.cancel || lacks_quorum()) return waiting.done(no_answer(id));
  waiting.done(
      bare_result(id, Outcome::unknown, Refusal::none,
                  describe_unadopted(context_.plant.processes[*holder], "may hold a salvo with this id")));
}

void RequestTracker::on_applied(const pb::Entry& entry) {
  if (entry.has_amend() || entry.has_settle()) return answer_stopped();
  if (const pb::Result& salvo = entry.salvo().result();
      entry.salvo().immediate() && abs(context_.time() - decode_time(salvo.asked())) < kSoon &&
      !waiting_.contains(digest(salvo.id())))
    floods_.count(context_.steady(), salvo.who(), salvo.destinations_size());
  if (waiting_.empty() || !context_.log->serving() || !(entry.has_salvo() || entry.has_cancel())) return;
  const SalvoKey key = entry.has_salvo() ? digest(entry.salvo().result().id()) : entry.cancel().key();
  std::vector<Waiting> answered;
  for (auto [at, end] = waiting_.equal_range(key); at != end;) {
    const ForwardedRequest& forwarded = at->second.forwarded;
    const bool answers = entry.has_salvo() ? !forwarded.cancel : forwarded.call == entry.cancel().call();
    if (answers) calls_.erase(at->second.turn);
    if (answers) answered.push_back(std::move(at->second));
    at = answers ? waiting_.erase(at) : std::next(at);
  }
  for (const Waiting& waiting : answered) {
    const SalvoRequest& request = *waiting.forwarded.request;
    const Nanos waited = context_.steady() - waiting.came;
    overload_.note_answer(context_.steady(), waited - context_.transit.longest_round_trip());
    // The leader's word of that may have overtaken these hints.
    if (const auto record = waiting.has_hinted ? context_.state.history().record(key) : nullptr)
      publisher_.revoke_hints(record->result);
    if (entry.has_cancel() && !context_.state.history().knows(key)) {
      cancel_if_it_comes(waiting);
    } else if (entry.has_cancel()) {
      const bool near = entry.cancel().near();
      stopping_.push_back({waiting, key, near, !near && is_past_stopping(request)});
    } else if (waiting.forwarded.call == entry.salvo().call() && verb_of(request.intent) == Verb::lock) {
      stopping_.push_back({waiting, key});
    } else if (waiting.forwarded.call == entry.salvo().call() && !context_.same_plant() && !closed_) {
      // Its client may use the new edition at once, so this replica must have taken it up.
      confirm(waiting.deadline - context_.steady(),
              [done = waiting.done, answer = on_record(request.id)](bool) { done(answer); });
    } else if (waiting.forwarded.call == entry.salvo().call()) {
      waiting.done(on_record(request.id));
    } else {
      confirm_resend(waiting.forwarded.request, waiting.deadline - context_.steady(), waiting.done);
    }
  }
  if (entry.has_cancel() || entry.salvo().has_intent()) answer_stopped();
}

// With many waiting, not at every wake-up, which would cost the most when the replica is furthest behind.
void RequestTracker::survey() {
  const SteadyTime now = context_.steady();
  const auto leader = known_leader();
  if (waiting_.size() > kQuickToSurvey && now < next_survey_) return;
  next_survey_ = now + kRetry / 2;
  // Its entry, if it had one, would come before the change that outdated it. So no leader will take it up.
  const auto is_outdated = [&](const Waiting& each) {
    return leader && is_stale(context_, *each.forwarded.request);
  };
  std::vector<decltype(waiting_)::node_type> ended;
  std::vector<Waiting*> due;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto at = next++;
    Waiting& waiting = at->second;
    // An entry may have come inside a snapshot, or before this replica was serving.
    const bool recorded = leader && !waiting.forwarded.cancel && context_.state.history().knows(at->first);
    if (recorded || now >= waiting.deadline || is_outdated(waiting) || (!waiting.sent_to && is_cut_off())) {
      calls_.erase(waiting.turn);
      ended.push_back(waiting_.extract(at));
    } else if (leader && (waiting.sent_to != leader || now >= waiting.next_try)) {
      due.push_back(&waiting);
    } else if (!leader) {
      waiting.next_try = {};  // the same one may be elected again
    }
  }
  std::ranges::sort(due, {}, &Waiting::turn);
  for (Waiting* waiting : due) forward(*waiting, *leader);
  all_sent_to_ = leader;
  for (const auto& each : ended) {
    const Waiting& waiting = each.mapped();
    if (!waiting.forwarded.cancel && context_.state.history().knows(each.key())) {
      confirm_resend(waiting.forwarded.request, waiting.deadline - now, waiting.done);
    } else if (is_outdated(waiting)) {
      waiting.done(read_too_early(waiting.forwarded.request->id));
    } else {
      give_up(each.key(), waiting, kNoQuorum);
    }
  }
}

SteadyTime RequestTracker::poll() {
  const SteadyTime now = context_.steady();
  if (is_expecting() && lacks_quorum()) last_away_ = now;
  survey();
  if (now >= next_look_) answer_stopped();
  if (now >= next_confirmation_) {
    for (Confirmation& confirmation : std::exchange(unconfirmed_, {})) ask_quorum(std::move(confirmation));
  }
  return waiting_.empty() && stopping_.empty() && unconfirmed_.empty() ? SteadyTime::max() : now + kRetry;
}

void RequestTracker::answer_stopped() {
  next_look_ = context_.steady() + kRetry;
  for (Stopping& each : std::exchange(stopping_, {})) {
    const Waiting& waiting = each.waiting;
    if (!each.began) each.began = context_.steady();
    if (context_.steady() < waiting.deadline && awaits_nodes(each)) {
      stopping_.push_back(std::move(each));
    } else if (each.resent) {
      waiting.done(answer_resend(*waiting.forwarded.request));
    } else {
      waiting.done(waiting.forwarded.cancel ? answer_cancel(each) : on_record(waiting.forwarded.request->id));
    }
  }
}

// It may have overtaken its salvo.
void RequestTracker::cancel_if_it_comes(const Waiting& cancel) {
  const SalvoKey key = digest(cancel.forwarded.request->id);
  auto answer = [this, key, cancel](bool confirmed) {
    SalvoRequest request = *cancel.forwarded.request;
    if (!confirmed) return cancel.done(no_answer(request.id));
    if (!context_.state.history().knows(key)) return cancel.done(on_record(request.id));
    request.patience.age = [left = cancel.deadline - context_.steady()] {
      return timing::kRequestLife - left;
    };
    wait_for_entry(std::move(request), true, cancel.done);
  };
  confirm(cancel.deadline - context_.steady(), std::move(answer), {}, key);
}

Nanos RequestTracker::open_for() const {
  Nanos longest = std::max(contacts_.open_for(context_.io, {}), sendings_.open_at_nodes());
  for (const auto& [key, waiting] : waiting_) longest = std::max(longest, context_.steady() - waiting.came);
  for (const auto& [key, came] : expected_) longest = std::max(longest, context_.steady() - came);
  return longest;
}

// Only the leader knows which destinations an undo or a cancel concerns.
bool RequestTracker::is_switching(std::span<const DestinationId> destinations) const {
  if (waiting_.empty()) return false;
  std::vector<DestinationId> sorted(destinations.begin(), destinations.end());
  std::ranges::sort(sorted);
  return std::ranges::any_of(waiting_, [&](const auto& each) {
    const ForwardedRequest& forwarded = each.second.forwarded;
    return forwarded.cancel || verb_of(forwarded.request->intent) == Verb::undo ||
           std::ranges::any_of(forwarded.request->routes, [&](const RouteRequest& route) {
             return std::ranges::binary_search(sorted, route.destination);
           });
  });
}

void RequestTracker::stop_expecting(SalvoKey key) {
  if (const auto found = expected_.lower_bound(key); found != expected_.end() && found->first == key)
    expected_.erase(found);
}

void RequestTracker::on_leading() {
  for (auto& [key, waiting] : waiting_) waiting.next_try = {};
  all_sent_to_.reset();
}

void RequestTracker::confirm(Nanos patience, std::function<void(bool)> done, LocalTime dated,
                             std::optional<SalvoKey> sought) {
  begin_confirming({context_.steady() + patience, std::move(done), dated, sought, context_.steady()});
}

void RequestTracker::begin_confirming(Confirmation confirmation) {
  if (confirming_ + unconfirmed_.size() >= kMaxWaiting) return confirmation.done(false);
  ask_quorum(std::move(confirmation));
}

// Whether an entry that is still being written could put it on record, or cancel it.
bool RequestTracker::may_change(SalvoKey key) const {
  const auto record = context_.state.history().record(key);
  if (!record) return !context_.state.history().knows(key);
  return record->result.time > context_.time() ||
         std::ranges::any_of(record->result.routes, is_pending, &RouteResult::state);
}

void RequestTracker::ask_quorum(Confirmation confirmation) {
  if (context_.steady() >= confirmation.deadline || is_cut_off()) return confirmation.done(false);
  ++confirming_;
  const bool thorough = confirmation.sought && may_change(*confirmation.sought);
  const auto is_unknown = [this, key = confirmation.sought] { return !context_.state.history().knows(*key); };
  const bool held_here =
      thorough && (waiting_.contains(*confirmation.sought) || expected_.contains(*confirmation.sought));
  const bool held_elsewhere = thorough && is_unknown() && !sendings_.have_ended(confirmation.began);
  auto on_read = [=, this, confirmation = std::move(confirmation)](LocalTime, bool current) mutable {
    --confirming_;
    if (current && held_elsewhere && context_.steady() - confirmation.began < timing::kRequestLife)
      confirmation.deadline = std::max(confirmation.deadline, context_.steady() + timing::kLease);
    if (held_here || held_elsewhere) current = current && !is_unknown();
    if (current && context_.in_service() && context_.clock.leap(confirmation.dated) == 0ns)
      return confirmation.done(true);
    next_confirmation_ = context_.steady() + kRetry;
    unconfirmed_.push_back(confirmation);
  };
  thorough ? context_.log->read_thoroughly(context_.now, std::move(on_read))
           : context_.log->read(context_.now, std::move(on_read));
}

}  // namespace fabric::registry
