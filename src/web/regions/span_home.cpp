#include "web/regions/span_home.h"

#include <fmt/format.h>

#include "control/digest.h"
#include "control/users.h"
#include "registry/planning/context.h"
#include "web/regions/span_answer.h"

namespace fabric::regions {
namespace {

// With the wait for votes, within what a replica that passed the request on will wait.
constexpr Nanos kTellPatience = 1200ms;
constexpr Nanos kStopPatience = 3s;  // a cancel waits for its nodes

bool is_yes(const pb::Vote& vote) { return vote.outcome() == static_cast<std::uint32_t>(Outcome::accepted); }

}  // namespace

// Only the machine's thread uses it until it is over.
struct Home::Poll {
  pb::Span span;
  Respond respond;
  PlantTime began;
  int awaited = 0;
  bool is_on_record = false;
  bool is_forbidden = false;               // some of it, to its sender
  std::vector<std::string> dry_runs = {};  // by part
};

void Home::serve(const pb::Span& message, const Respond& respond) {
  const auto self = shared_from_this();
  const api::Front& front = member_->front;
  if (message.step() == pb::Span::CANCEL) return cancel(message, respond);
  if (message.step() == pb::Span::LOOK_UP) {
    return front.service.look_up(message.id(), [self, respond](const Record& record) {
      self->answer(record, {}, api::SalvoVerb::look_up, respond);
    });
  }
  // So that no look-up calls its id unknown while the votes are out.
  const web::Reply reply =
      front.expecting({.id = message.id()}, [respond](const auto& build) { respond(build()); });
  const auto poll = std::make_shared<Poll>(
      Poll{message, [reply](web::Response response) { reply(web::Ready{std::move(response)}); }});
  front.io.post(std::bind_front(&Home::gather_votes, self, poll));
}

void Home::gather_votes(const std::shared_ptr<Poll>& poll, LocalTime now) {
  poll->began = member_->time(now);
  poll->awaited = poll->span.parts_size();
  poll->dry_runs.resize(poll->awaited);
  for (int place = 0; place < poll->span.parts_size(); ++place) {
    member_->envoy->post([self = shared_from_this(), poll, place,
                          ask = message_for(poll->span, pb::Span::ASK, &poll->span.parts(place))] {
      self->member_->send(
          ask.parts(0).region(), ask, timing::vote_wait(ask.require_all()),
          [self, poll, place](const http::Result& result) {
            self->member_->front.io.post(std::bind_front(&Home::on_vote, self, poll, place, result));
          });
    });
  }
}

void Home::on_vote(const std::shared_ptr<Poll>& poll, int place, const http::Result& result, LocalTime now) {
  if (poll->awaited == 0) return;
  pb::Span& span = poll->span;
  pb::Span::Part& part = *span.mutable_parts(place);
  pb::Vote vote;
  const bool has_voted =
      result.response && result.response->status == 200 && vote.ParseFromString(result.response->body);
  if (!has_voted) {
    part.set_left_out(out_of_reach(part.region(), result));
  } else if (!is_yes(vote)) {
    part.set_left_out(fmt::format("in the region \"{}\", {}", part.region(), vote.reason()));
  } else {
    // The decision goes the way that the question went. A stall in either direction counts as distance.
    const Nanos way = std::clamp<Nanos>(
        std::max(decode_time(vote.heard()) - poll->began, member_->time(now) - decode_time(vote.sent())), 0ns,
        timing::kVoteWait);
    span.set_lead(
        std::max(span.lead(), place == 0 ? vote.lead() : (way + timing::kWakeUp).count() + vote.lead()));
    span.set_frame(std::max(span.frame(), vote.frame()));
    span.mutable_after()->MergeFrom(vote.after());
    part.set_since(vote.since());
  }
  if (span.undo()) *part.mutable_routes() = vote.routes();
  for (int i = 0; i < std::min(part.routes_size(), vote.routes_size()); ++i) {
    part.mutable_routes(i)->set_refusal(vote.routes(i).refusal());
    part.mutable_routes(i)->set_overrides(vote.routes(i).overrides());
  }
  poll->dry_runs[place] = vote.dry_run();

  const bool is_doomed = span.require_all() && !part.left_out().empty();
  if (is_doomed) span.set_refusal("all routes were required, and " + part.left_out());
  const bool is_decided =
      place == 0 && (vote.on_record() || vote.refusal() == static_cast<std::uint32_t>(Refusal::id_reused));
  poll->is_on_record = poll->is_on_record || is_decided;
  poll->is_forbidden =
      poll->is_forbidden ||
      std::ranges::any_of(vote.routes(),
                          [](const pb::Span::Route& route) { return is_forbidden(route.refusal()); }) ||
      is_forbidden(vote.reason());
  poll->awaited = (is_doomed && !span.dry_run() && !poll->is_forbidden) || is_decided ? 0 : poll->awaited - 1;
  if (poll->awaited == 0) member_->envoy->post([self = shared_from_this(), poll] { self->decide(*poll); });
}

void Home::decide(const Poll& poll) try {
  pb::Span span = poll.span;
  const auto is_in = [](const pb::Span::Part& part) { return part.left_out().empty(); };
  if (std::ranges::none_of(span.parts(), is_in) && span.refusal().empty())
    span.set_refusal(span.parts(0).left_out());
  // What its sender may not take uses up no id, or anyone who could guess one could have another's salvo
  // refused.
  const bool is_turned_away = poll.is_forbidden && !poll.is_on_record && !span.refusal().empty();
  if (span.dry_run() || is_turned_away) {
    web::Response answer = join_dry_runs(span, poll.dry_runs, member_->plant());
    if (is_turned_away) answer.status = 403;
    return poll.respond(std::move(answer));
  }
  span.clear_regions();
  for (const pb::Span::Part& part : span.parts()) {
    if (is_in(part) || part.region() == span.home()) span.add_regions(part.region());
  }
  span.set_since(span.parts(0).since());
  member_->front.service.submit(member_->request_of(span),
                                [self = shared_from_this(), respond = poll.respond](const Record& record) {
                                  self->answer(record, {}, api::SalvoVerb::submit, respond);
                                });
} catch (const api::BadRequest& error) {
  poll.respond(without_outcome(poll.span.id(), false, error.what()));
}

// The home's own part first, since that judges whether the caller may.
void Home::cancel(const pb::Span& message, const Respond& respond) {
  SalvoRequest request{.id = message.id(), .who = message.canceller()};
  request.caller.token_hash = message.cancellers_token();
  request.span = std::make_shared<const pb::Span>(message);
  member_->front.service.cancel(std::move(request),
                                [self = shared_from_this(), message, respond](const Record& record) {
                                  self->answer(record, message, api::SalvoVerb::cancel, respond);
                                });
}

void Home::answer(const Record& record, const pb::Span& message, api::SalvoVerb verb,
                  const Respond& respond) {
  member_->front.io.post([=, self = shared_from_this()](LocalTime now) {
    const auto kept = self->member_->front.registry.wake(now).state.history().record(digest(record->id));
    const bool is_stopped =
        kept && kept->result.span && stops_other_parts(kept->result, !kept->cancelled_by.empty());
    self->member_->envoy->post([=] { self->ask_parts(record, is_stopped, message, verb, respond); });
  });
}

void Home::ask_parts(const Record& record, bool is_stopped, const pb::Span& message, api::SalvoVerb verb,
                     const Respond& respond) {
  const std::shared_ptr<Member>& member = member_;
  web::Response own = write_salvo(*record, verb, *member->front.names);
  // A decision is answered for whole, whatever became of the home's own part: the others may cut without it.
  if (!record->span || record->span->step() != pb::Span::DECIDE) return respond(std::move(own));
  const pb::Span& span = *record->span;
  const Note note = gather(span.parts_size(), [member, record, verb, respond](const Answers& answers) {
    respond(join_parts(*record, answers, verb, member->plant()));
  });
  const bool cancels = verb == api::SalvoVerb::cancel;
  for (int place = 1; place < span.parts_size(); ++place) {
    const pb::Span::Part& part = span.parts(place);
    if (!part.left_out().empty() || !span.refusal().empty()) {
      note(place, {});
      continue;
    }
    pb::Span sent = message_for(span, cancels ? pb::Span::STOP : pb::Span::TELL, &part);
    if (is_stopped && !cancels) sent.set_refusal(kCalledOff);  // if it has yet to log its part
    sent.set_cancelled(is_stopped ? 0 : message.cancelled());
    sent.set_canceller(message.canceller());
    sent.set_cancellers_token(message.cancellers_token());
    member->send(part.region(), sent, cancels ? kStopPatience : kTellPatience, std::bind_front(note, place));
  }
  note(0, {std::move(own)});
}

}  // namespace fabric::regions
