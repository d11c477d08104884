#include "node/agent/activations.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kMaxCalls = 4096;
constexpr Nanos kPatience = timing::kRequestLife + timing::kReportPeriod;

}  // namespace

void Activations::send(LocalTime now, pb::Request request, SalvoCallback done) {
  const Contacts::Replica* replica = contacts_.lessor(now);
  if (!replica || calls_.size() >= kMaxCalls) {
    return done(bare_result(request.id(), Outcome::rejected, Refusal::unavailable,
                            replica ? "too many requests are waiting at this node"
                                    : "this node has no contact with a replica that has a quorum"));
  }
  contacts_.set_life(now, replica->id, request.has_life() ? Nanos{request.life()} : timing::kRequestLife,
                     request);
  request.set_call(++next_call_);
  calls_[next_call_] = {request.id(), contacts_.clock().at(now), std::move(done)};
  pb::Control message;
  *message.mutable_request() = std::move(request);
  channel_.send(replica->id, message);
}

void Activations::on_answer(const pb::Answer& answer) {
  auto call = calls_.extract(answer.call());
  if (call) call.mapped().done(std::make_shared<const SalvoResult>(decode(answer.result())));
}

std::optional<SteadyTime> Activations::oldest() const {
  return calls_.empty() ? std::nullopt : std::optional(calls_.begin()->second.came);
}

void Activations::expire(LocalTime now) {
  while (!calls_.empty() && calls_.begin()->second.came + kPatience <= contacts_.clock().at(now)) {
    Call call = std::move(calls_.extract(calls_.begin()).mapped());
    call.done(bare_result(call.id, Outcome::unknown, Refusal::none, "the registry did not answer in time"));
  }
}

}  // namespace fabric
