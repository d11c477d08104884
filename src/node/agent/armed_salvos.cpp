#include "node/agent/armed_salvos.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric {

void ArmedSalvos::begin(PlantTime now, ProcessId leader, const pb::Hint& hint) {
  Salvo& salvo = salvos_.emplace_back();
  salvo.leader = leader;
  salvo.not_before = std::clamp(decode_time(hint.not_before()), now, now + timing::kRequestLife);
  salvo.answer.set_key(hint.key());
  salvo.answer.set_round(hint.round());
  salvo.answer.set_asked(epoch_ns(now));
}

void ArmedSalvos::await(DestinationId id, const Destination& destination, const Flows& flows) {
  Salvo& salvo = salvos_.back();
  const PlantTime written = due_at(destination, media_.next_frame(id) - 1);
  salvo.answer.set_written(std::max(salvo.answer.written(), epoch_ns(written)));
  for (const FlowId flow : flows) {
    if (is_flow(flow))
      salvo.awaited.push_back({id, whole_flow(flow), first_due(destination, salvo.not_before)});
  }
}

bool ArmedSalvos::is_ready(Salvo& salvo) const {
  // One flow is watched at a time, so a turn costs the same however many are awaited.
  for (; !salvo.awaited.empty(); salvo.awaited.pop_back()) {
    const auto [destination, flow, from] = salvo.awaited.back();
    if (media_.is_secure(destination, flow, std::max(from, media_.next_frame(destination)))) continue;
    salvo.answer.set_last_destination(destination);
    salvo.answer.set_last_flow(flow);
    return false;
  }
  return true;
}

void ArmedSalvos::poll(PlantTime now) {
  std::erase_if(salvos_, [&](Salvo& salvo) {
    // Its hint has then expired, and holds the media no longer.
    if (now >= salvo.not_before + timing::kHintLife || salvo.not_before > now + timing::kFarAhead)
      return true;
    if (!is_ready(salvo)) return false;
    pb::Control message;
    *message.mutable_ready() = salvo.answer;
    message.mutable_ready()->set_sent(epoch_ns(now));
    channel_.send(salvo.leader, message);
    return true;
  });
}

}  // namespace fabric
