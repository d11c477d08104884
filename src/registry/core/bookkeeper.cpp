#include "registry/core/bookkeeper.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "registry/planning/booking_terms.h"
#include "registry/planning/rights.h"
#include "registry/planning/sources.h"
#include "registry/state/content.h"

namespace fabric::registry {
namespace {

// Around its due time a booking is tried at every look, since the one before it is then leaving the link.
constexpr Nanos kLookAtBookings = 50ms;
constexpr Nanos kTryBookingAgain = 1s;

// A source's return is news in its node's next report, so such a wait is judged at that pace.
Nanos rest_before(const Context& context, const std::map<int, RouteRequest>& refused) {
  const auto is_absent = [&](FlowId flow) {
    return is_flow(flow) && !absence(context, whole_flow(flow)).empty();
  };
  const auto awaits_source = [&](const auto& each) {
    return std::ranges::any_of(each.second.flows, is_absent);
  };
  return std::ranges::any_of(refused, awaits_source) ? timing::kReportPeriod : kTryBookingAgain;
}

}  // namespace

bool Bookkeeper::is_busy(const pb::Booking& booking) const {
  const SalvoKey key = digest(next_salvo_id(booking));
  return storing_.contains(booking.name()) || proposals_.plan_of(key) != nullptr ||
         (sent_.contains(key) && !context_.state.history().knows(key));
}

std::optional<Wait> Bookkeeper::consider(const ForwardedRequest& forwarded) {
  const SalvoRequest& request = *forwarded.request;
  const std::string name(subject_of(request.intent));
  const auto old = context_.state.bookings()->find(name);
  if (editing_ || (old != context_.state.bookings()->end() && is_busy(*old->second)))
    return Wait{Awaits::entry};
  BookingVerdict verdict = judge_booking(context_, forwarded.request);
  if (forwarded.asked) verdict.result.asked = *forwarded.asked;
  pb::Entry entry;
  pb::SalvoEntry& salvo = *entry.mutable_salvo();
  encode(verdict.result, *salvo.mutable_result());
  encode(request.intent, *salvo.mutable_intent());
  salvo.set_content(content_digest(context_.plant, request));
  salvo.set_call(forwarded.call);
  if (verdict.result.outcome == Outcome::accepted) *salvo.mutable_booking() = std::move(verdict.booking);
  editing_ = true;
  storing_.insert(name);
  rest_until_.erase(name);
  proposals_.propose(entry, std::make_shared<const Plan>(Plan{.result = std::move(verdict.result)}),
                     [this, name] {
                       editing_ = false;
                       storing_.erase(name);
                       queue_.look_again();
                     });
  return std::nullopt;
}

void Bookkeeper::poll() {
  const SteadyTime now = context_.steady();
  if (now < next_look_ || context_.state.bookings()->empty()) return;
  next_look_ = now + kLookAtBookings;
  const auto has_lapsed = [now](const auto& each) { return each.second <= now; };
  std::erase_if(sent_, has_lapsed);
  std::erase_if(rest_until_, has_lapsed);
  const bool has_new_users = std::exchange(users_, context_.state.users()) != context_.state.users();
  std::vector<const BookedLoad::Hold*> due;
  for (const auto& [name, hold] : booked_load(context_).holds()) {
    if (has_begun(*hold.booking, context_.time())) {
      if (!rest_until_.contains(name) && !is_busy(*hold.booking)) due.push_back(&hold);
    } else if (has_new_users) {
      cancel_if_forbidden(hold);
    }
  }
  // Of two takes on one frame the later plays, so one booking's end must go before the next one's start.
  std::ranges::stable_sort(due, {}, &BookedLoad::Hold::end);
  for (const BookedLoad::Hold* hold : due) advance(*hold);
}

void Bookkeeper::cancel_if_forbidden(const BookedLoad::Hold& hold) {
  if (is_busy(*hold.booking)) return users_.reset();
  if (check_booker(context_, *hold.booking, hold.routes).empty()) return;
  pb::Booking booking = *hold.booking;
  cancel_booking(booking, fmt::format("a change to the rights of {}", user_of(booking.who())),
                 context_.time());
  store(booking);
}

// What has been learned is stored before anything more is sent.
void Bookkeeper::advance(const BookedLoad::Hold& hold) {
  BookingSteps steps(context_, under_way_, hold);
  steps.follow_record();
  if (steps.has_changed()) return store(steps.booking);
  if (const auto id = steps.salvo_to_cancel(); id && !sent_.contains(~digest(*id)))
    send({.id = *id, .who = sender_for(steps.booking)}, true);
  std::optional<SalvoRequest> salvo = prepare(steps, BookedEdge::start, hold.start());
  if (!salvo) salvo = prepare(steps, BookedEdge::end, hold.end());
  if (steps.has_changed()) return store(steps.booking);
  if (salvo) send(std::move(*salvo), false);
}

// It is tried first, so that a truck that is hours late leaves one reason on the booking, and not thousands
// of rejected salvos in the history.
std::optional<SalvoRequest> Bookkeeper::prepare(BookingSteps& steps, BookedEdge edge, PlantTime due) {
  std::map<int, RouteRequest> takes = steps.takes_due(edge);
  if (takes.empty()) return std::nullopt;
  const PlantTime now = context_.time();
  SalvoRequest salvo{.id = next_salvo_id(steps.booking), .who = sender_for(steps.booking)};
  if (due > now) salvo.frame = frame_from(due, context_.plant.house_rate);
  const auto attempt = [&] {
    SalvoRequest trial = salvo;
    for (const auto& [place, take] : takes) trial.routes.push_back(take);
    return planner_.dry_run(std::make_shared<const SalvoRequest>(std::move(trial)));
  };
  SalvoResult tried = attempt();
  if (tried.refusal == Refusal::too_late) return std::nullopt;  // for its frame; it goes at once after that
  // The link must be given up, even if what was to follow cannot be had.
  if (edge == BookedEdge::end && !steps.booking.then().empty() && !salvo.frame) {
    auto result = tried.routes.begin();
    for (auto& [place, take] : takes) {
      if (result++->state == TakeState::rejected && !steps.has_sent_end(place))
        take = route_after(context_.plant, take, "");
    }
  }
  const SalvoResult first = std::exchange(tried, edge == BookedEdge::end ? attempt() : tried);
  std::size_t at = 0;
  for (auto& [place, take] : takes) {
    if (tried.routes[at].state == TakeState::rejected) {
      steps.note_refusal(edge, place, tried.routes[at].reason);
    } else {
      if (first.routes[at].state == TakeState::rejected)
        steps.note_disconnect(place, first.routes[at].reason);
      salvo.routes.push_back(std::move(take));
    }
    ++at;
  }
  if (!salvo.routes.empty()) return salvo;
  if (now > due + kBookingLead && now < end_of(steps.booking) - 2 * kBookingLead)
    rest_until_[steps.booking.name()] = context_.steady() + rest_before(context_, takes);
  return std::nullopt;
}

// Straight into this leader's queue, which ends with its term. A request that was forwarded to the next
// leader could start a booking that the next has since cancelled.
void Bookkeeper::send(SalvoRequest request, bool cancel) {
  const SalvoKey key = digest(request.id);
  const SteadyTime expires = sent_[cancel ? ~key : key] = context_.steady() + timing::kRequestLife;
  queue_.add({.request = std::make_shared<const SalvoRequest>(std::move(request)),
              .cancel = cancel,
              .call = context_.io.random(),
              .expires = expires,
              .via = context_.self},
             0);
}

void Bookkeeper::store(const pb::Booking& booking) {
  pb::Entry entry;
  *entry.mutable_booking() = booking;
  const auto settled = [this, name = booking.name()] { storing_.erase(name); };
  if (proposals_.propose(entry, settled)) storing_.insert(booking.name());
}

void Bookkeeper::on_deposed() {
  sent_.clear();
  rest_until_.clear();
  users_.reset();
}

}  // namespace fabric::registry
