#include "registry/core/voter.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "registry/core/timing.h"
#include "registry/planning/intents.h"
#include "registry/planning/later_takes.h"
#include "registry/planning/trust.h"
#include "registry/planning/warnings.h"

namespace fabric::registry {
namespace {

constexpr Nanos kHoldFor = timing::kRequestLife + timing::kVoteWait;  // no decision is taken later
constexpr Nanos kHintAgain = timing::kArmingWait / 2;
constexpr Nanos kLongestWaitForAnother = 600ms;  // several round trips, and well within the home's wait

std::vector<DestinationId> accepted_in(const SalvoResult& part) {
  std::vector<DestinationId> destinations;
  for (const RouteResult& route : part.routes) {
    if (route.state == TakeState::accepted) destinations.push_back(route.destination);
  }
  std::ranges::sort(destinations);
  return destinations;
}

bool names_any(const SalvoRequest& request, const std::vector<DestinationId>& sorted) {
  return std::ranges::any_of(request.routes, [&](const RouteRequest& route) {
    return std::ranges::binary_search(sorted, route.destination);
  });
}

void for_each_flow(const SalvoRequest& request, const SalvoResult& result, auto each) {
  for (std::size_t i = 0; i < result.routes.size(); ++i) {
    for (const FlowId flow : request.routes[i].flows) {
      if (result.routes[i].state == TakeState::accepted && is_flow(flow))
        each(request.routes[i].destination, flow);
    }
  }
}

// The record keeps the salvo's frame, and its routes get the later one, as a slow node's do.
void mark_as_late(SalvoResult& part, FrameNumber frame, Rate house) {
  part.frame = frame;
  part.time = frame_start(frame, house);
  for (RouteResult& route : part.routes) {
    if (route.state != TakeState::accepted) continue;
    route.rescheduled = true;
    add_warning(route.reason, "it was late because its region could not log the frame in time");
  }
}

}  // namespace

std::optional<Wait> Voter::hold(const ForwardedRequest& ask, Nanos waited) {
  const SalvoKey key = digest(ask.request->id);
  const auto known = holds_.find(key);
  if (known != holds_.end() && known->second.request->fingerprint == ask.request->fingerprint &&
      (known->second.request->span->asked() >= ask.request->span->asked() ||
       context_.steady() - known->second.began < timing::kVoteWait)) {
    known->second.owes_vote = true;
    vote_if_due(known->second);
    return std::nullopt;
  }
  release(key);
  const auto request = resolve(context_, under_way_, ask.request);
  Plan plan = planner_.plan(*request, ask.hinted);
  if (plan.undecided || (plan.settling && waited < timing::kSparePatience)) {
    under_way_.release(*request, plan);
    return Wait{Awaits::node, request};
  }
  for_each_flow(*request, plan.result, [&](DestinationId destination, FlowId flow) {
    context_.reservations.admission().reserve(destination, flow, Use::planned);
  });
  under_way_.release(*request, plan);
  publisher_.revoke_hints(plan.result);

  pb::Span span = *request->span;
  const auto earlier = promises_.find(key);  // of an earlier sending, or an earlier leader's
  const bool is_known = earlier != promises_.end();
  span.set_since(epoch_ns(is_known ? earlier->second.since : ask.asked.value_or(context_.time())));
  plan.result.span = std::make_shared<const pb::Span>(std::move(span));
  promise(plan.result, false);

  Hold& hold = holds_[key] = {request, std::move(plan), {}, context_.steady(), SteadyTime::max()};
  for (const RouteResult& route : hold.plan.result.routes) {
    hold.armed.routes.push_back(route.state == TakeState::accepted);
    if (hold.armed.routes.back())
      hold.armed.unready.insert(context_.plant.destinations[route.destination].node);
  }
  // A cue that is further off fetches its own media. Its nodes are not asked, as within one region.
  if (request->frame && hold.plan.result.time > context_.time() + kHoldFor) hold.armed.unready.clear();
  if (!hold.armed.unready.empty()) {
    hold.plan.round = context_.io.random() | 1U;
    hint(hold);
  }
  vote_if_due(hold);
  return std::nullopt;
}

void Voter::hint(Hold& hold) {
  Plan asked{.result = hold.plan.result,
             .fetch = hold.plan.fetch,
             .round = hold.plan.round,
             .roomy = hold.plan.roomy && hold.next_hint == SteadyTime::max()};
  asked.result.time = {};  // for the soonest cut
  const Hinted hinted = publisher_.send_hints(digest(hold.request->id), *hold.request, asked);
  if (hold.next_hint == SteadyTime::max()) hold.armed.hinted = hinted;
  hold.next_hint = context_.steady() + kHintAgain;
}

// Of salvos across regions, only those that one replica took have an order, so two never wait for each other.
std::vector<SalvoKey> Voter::undecided_before(const Hold& hold, bool of_its_home) const {
  const pb::Span& span = *hold.plan.result.span;
  std::vector<SalvoKey> keys;
  for (const auto& [key, other] : promises_) {
    if (span.at_once() && other.at_once && !other.is_logged && other.via == span.via() &&
        other.asked < decode_time(span.asked()) && (other.home == span.home()) == of_its_home &&
        key != digest(hold.request->id) && context_.time() - other.since < kLongestWaitForAnother &&
        names_any(*hold.request, other.destinations))
      keys.push_back(key);
  }
  return keys;
}

// The home orders its own salvos, which spares each a round trip. False while one has yet to be decided.
bool Voter::follow_earlier(pb::Span& span) const {
  for (const SalvoKey key : span.after()) {
    const auto earlier = context_.state.history().record(key);
    if (!earlier && context_.time() - decode_time(span.asked()) < kLongestWaitForAnother) return false;
    if (earlier && earlier->result.span && earlier->result.span->refusal().empty())
      span.set_frame(std::max(span.frame(), earlier->result.span->frame()));
  }
  span.clear_after();
  return true;
}

// An earlier take for one of its destinations has no frame yet, and this one must not go before it.
bool Voter::follows_another(const Hold& hold) const {
  const pb::Span& span = *hold.plan.result.span;
  if (!span.at_once() || context_.steady() - hold.began > kLongestWaitForAnother) return false;
  return !undecided_before(hold, false).empty() ||
         follows_open_take(context_, *hold.request, decode_time(span.since())) ||
         proposals_.any_plan([&](const Plan& each) {
           return each.opens != PlantTime{} && each.result.asked <= decode_time(span.since()) &&
                  names_any(*hold.request, accepted_in(each.result));
         });
}

void Voter::vote_if_due(Hold& hold) {
  const SalvoRequest& request = *hold.request;
  const bool awaits_nodes = request.require_all && !request.frame && !hold.armed.unready.empty();
  if (!hold.owes_vote || (awaits_nodes && context_.steady() - hold.began < timing::kArmingAll) ||
      follows_another(hold))
    return;
  hold.owes_vote = false;
  SalvoResult vote = hold.plan.result;
  if (vote.outcome == Outcome::accepted && !request.frame &&
      (request.require_all || context_.steady() > hold.began)) {
    Armed armed = hold.armed;
    armed.unready.clear();
    Plan again = planner_.plan(request, std::nullopt, &armed);
    if (awaits_nodes) {
      planner_.reject_unready(request, again, hold.armed.unready);
    } else {
      under_way_.release(request, again);
    }
    if (!hold.armed.unready.empty()) again.result.frame = std::max(again.result.frame, vote.frame);
    again.result.span = vote.span;
    vote = std::move(again.result);
  }
  // The part may come by way of any replica.
  Nanos lead = frames_.earliest(accepted_in(vote)) - context_.time();
  Nanos way{0};
  for (const ProcessId replica : context_.plant.replicas)
    way = std::max(way, context_.transit.between(replica, context_.self).value_or(0ns));
  lead += way + timing::kEntryPerRoute * static_cast<int>(request.routes.size());
  pb::Span span = *vote.span;
  span.set_lead(lead.count());
  for (const SalvoKey key : undecided_before(hold, true)) span.add_after(key);
  vote.span = std::make_shared<const pb::Span>(std::move(span));

  pb::Entry entry;
  encode(vote, *entry.mutable_vote()->mutable_result());
  entry.mutable_vote()->set_content(request.fingerprint);
  if (entry.ByteSizeLong() < log::kMaxEntryBytes) proposals_.propose(entry, [] {});
}

// The home's leader names the frame last of all, so that whatever held the decision up delays every region
// alike.
void Voter::name_frame(SalvoRequest& request, pb::Span& span, const std::optional<Armed>& armed) const {
  const Rate house = context_.plant.house_rate;
  const PlantTime now = context_.time_after_work();
  const FrameNumber soonest =
      frame_from(now + context_.transit.commit(context_.self) + Nanos{span.lead()}, house);
  span.set_decided(epoch_ns(now));
  if (span.at_once()) span.set_frame(std::max(span.frame(), soonest.value));
  if (!span.refusal().empty()) return;
  if (armed && armed->called_off) {
    span.set_refusal("it was cancelled before its regions had agreed on a frame");
  } else if (span.frame() < soonest.value) {
    span.set_refusal(fmt::format("frame {} is too soon: the earliest that every region can make is {}",
                                 span.frame(), soonest.value));
  }
  request.frame = decode_frame(span.frame());
}

Plan Voter::plan_part(SalvoRequest& request, const pb::Span& span, const std::optional<Armed>& armed) {
  const std::vector<std::size_t> replaced =
      request.refusal.empty() ? yield_to_later_takes(context_, span, request) : std::vector<std::size_t>();
  const bool require_all = std::exchange(request.require_all, false);  // the others do without those
  const Armed* held = armed && armed->routes.size() == request.routes.size() ? &*armed : nullptr;
  Plan plan = planner_.plan(request, std::nullopt, held);
  if (plan.result.refusal == Refusal::too_late && (span.at_once() || span.step() == pb::Span::TELL)) {
    request.not_before = frame_start(*std::exchange(request.frame, std::nullopt), context_.plant.house_rate);
    plan = planner_.plan(request, std::nullopt, held);
    request.frame = plan.result.frame;
  }
  request.require_all = plan.result.require_all = require_all;
  const auto rejected = std::ranges::count(plan.result.routes, TakeState::rejected, &RouteResult::state);
  if (require_all && plan.result.outcome == Outcome::accepted && rejected > std::ssize(replaced)) {
    under_way_.release(request, plan);
    return planner_.plan(request, std::nullopt, held);
  }
  if (!replaced.empty() && replaced.size() == request.routes.size()) {
    plan.result.outcome = Outcome::accepted;
    plan.result.refusal = Refusal::none;
    plan.result.reason.clear();
    plan.result.frame = decode_frame(span.frame());
    plan.result.time = frame_start(plan.result.frame, context_.plant.house_rate);
  }
  for (const std::size_t place : plan.result.outcome == Outcome::accepted ? replaced : decltype(replaced)()) {
    RouteResult& route = plan.result.routes[place];
    route.state = TakeState::replaced;
    route.frame = first_due(context_.plant.destinations[route.destination],
                            frame_start(decode_frame(span.frame()), context_.plant.house_rate));
  }
  return plan;
}

std::optional<Wait> Voter::propose_part(ForwardedRequest forwarded) {
  const SalvoKey key = digest(forwarded.request->id);
  const Rate house = context_.plant.house_rate;
  pb::Span span = *forwarded.request->span;
  if (!follow_earlier(span))  // with no claim on its destinations
    return Wait{Awaits::entry,
                std::make_shared<const SalvoRequest>(SalvoRequest{.id = forwarded.request->id})};
  const auto request = std::make_shared<SalvoRequest>(*resolve(context_, under_way_, forwarded.request));
  if (proposals_.any_plan([&](const Plan& each) {
        return (each.result.span || each.result.asked > decode_time(span.since())) &&
               names_any(*request, accepted_in(each.result));
      }))
    return Wait{Awaits::entry, request};  // only its entry says which levels it takes

  std::optional<Armed> armed;
  if (const auto hold = holds_.find(key);
      hold != holds_.end() && hold->second.request->fingerprint == request->fingerprint) {
    armed = hold->second.armed;
    armed->unready.clear();
    armed->hinted = {context_.self, context_.time(), context_.time()};  // they have been repeated
  }
  if (span.step() == pb::Span::DECIDE) name_frame(*request, span, armed);
  if (armed) armed->called_off = false;  // it is decided, and so are the others' parts
  if (!span.refusal().empty()) {
    request->refusal = span.refusal();
  } else if (span.parts_size() > 0 && !span.parts(0).left_out().empty()) {
    request->refusal = span.parts(0).left_out();
  } else if (context_.time() > frame_start(decode_frame(span.frame()), house) + timing::kLatePart) {
    request->refusal = "its region heard of it over a minute after its frame";
  }
  Plan plan = plan_part(*request, span, armed);
  if (plan.undecided && request->refusal.empty()) {
    under_way_.release(*request, plan);
    return Wait{Awaits::entry, request};
  }
  if (plan.result.outcome == Outcome::accepted && plan.result.frame.value > span.frame()) {
    if (span.step() == pb::Span::DECIDE) span.set_frame(plan.result.frame.value);
    if (span.step() == pb::Span::TELL) mark_as_late(plan.result, decode_frame(span.frame()), house);
  }
  if (span.step() == pb::Span::DECIDE && request->require_all && plan.result.outcome != Outcome::accepted &&
      span.refusal().empty()) {
    span.set_refusal(plan.result.reason);
    for (int i = 0;
         span.parts_size() > 0 && i < span.parts(0).routes_size() && i < std::ssize(plan.result.routes); ++i)
      span.mutable_parts(0)->mutable_routes(i)->set_refusal(plan.result.routes[i].reason);
  }
  plan.result.asked = decode_time(span.asked());
  plan.result.span = std::make_shared<const pb::Span>(std::move(span));
  if (plan.needs_hint) publisher_.hint(key, *request, plan);
  publisher_.revoke_hints(plan.result);
  frames_.note_proposed(*request, plan);
  release(key);
  promise(plan.result, true);
  forwarded.request = request;
  takes_.propose(forwarded, std::move(plan), false);
  return std::nullopt;
}

void Voter::promise(const SalvoResult& part, bool is_logged) {
  const pb::Span& span = *part.span;
  const Promise& made =
      promises_[digest(part.id)] = {accepted_in(part),
                                    decode_time(span.asked()),
                                    decode_time(span.since()),
                                    span.via(),
                                    span.home(),
                                    span.at_once(),
                                    part.require_all,
                                    is_logged,
                                    is_logged ? part.time : decode_time(span.since()) + kHoldFor};
  // Takes that are asked for from now on go after it.
  if (is_logged && span.at_once()) frames_.note_picked(made.destinations, part.time);
}

bool Voter::delays(const SalvoRequest& lock, Nanos waited) const {
  const auto is_at_stake = [&](const auto& each) {
    const auto& [key, promise] = each;
    if (!promise.require_all || !names_any(lock, promise.destinations)) return false;
    const auto part = context_.state.history().record(key);
    if (!part) return promise.at_once;
    return part->result.span && is_near_for_regions(*part->result.span, promise.until, context_.time());
  };
  return waited < kLongestWaitForAnother && std::ranges::any_of(promises_, is_at_stake);
}

void Voter::call_off(SalvoKey key) {
  if (const auto hold = holds_.find(key); hold != holds_.end()) hold->second.armed.called_off = true;
}

void Voter::on_ready(ProcessId node, const pb::Ready& ready) {
  const auto found = holds_.find(ready.key());
  if (found == holds_.end() || found->second.plan.round != ready.round()) return;
  Armed& armed = found->second.armed;
  if (armed.unready.erase(node) == 0) return;
  // A node whose clock is far out must not put the others off.
  armed.written =
      std::max(armed.written, std::min(decode_time(ready.written()), context_.time() + timing::kHintWait));
}

void Voter::on_applied(const pb::Entry& entry) {
  const pb::Result& result = (entry.has_vote() ? entry.vote() : entry.salvo()).result();
  if (!result.has_span() || (entry.has_vote() && context_.state.history().knows(digest(result.id())))) return;
  if (const SalvoResult part = decode(result); part.span) promise(part, entry.has_salvo());
}

SteadyTime Voter::poll() {
  const SteadyTime now = context_.steady();
  std::erase_if(promises_, [&](const auto& each) { return each.second.until < context_.time(); });
  SteadyTime next = SteadyTime::max();
  for (auto at = holds_.begin(); at != holds_.end();) {
    auto& [key, hold] = *at++;
    if (now > hold.began + kHoldFor) {
      release(key);
      continue;
    }
    if (now >= hold.next_hint) hint(hold);
    vote_if_due(hold);
    next = std::min({next, hold.next_hint, now + (hold.owes_vote ? timing::kRequestRetry : kHintAgain)});
  }
  return next;
}

void Voter::forget() {
  while (!holds_.empty()) release(holds_.begin()->first);
}

void Voter::release(SalvoKey key) {
  const auto hold = holds_.extract(key);
  if (!hold) return;
  for_each_flow(*hold.mapped().request, hold.mapped().plan.result,
                [&](DestinationId id, FlowId flow) { context_.reservations.adopt(id, whole_flow(flow)); });
}

}  // namespace fabric::registry
