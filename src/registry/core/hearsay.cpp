#include "registry/core/hearsay.h"

#include "control/timing.h"

namespace fabric::registry {

bool Hearsay::inquire(ProcessId node, SteadyTime since) {
  const SteadyTime now = context_.steady();
  const Nanos patience = timing::kHearsayWait + 2 * context_.transit.to_farthest_node(context_.self);
  auto [found, is_new] = inquiries_.try_emplace(node);
  Inquiry& inquiry = found->second;
  const bool asks = is_new || inquiry.began < since || now - inquiry.began > 2 * patience;
  if (asks) inquiry.began = now;
  bool answered = true;
  for (const ProcessId replica : context_.plant.replicas) {
    if (replica == context_.self) continue;
    const auto answer = inquiry.answers.find(replica);
    answered = answered && answer != inquiry.answers.end() && answer->second.asked >= inquiry.began;
    if (!asks) continue;
    pb::Control question;
    question.mutable_hearsay()->set_node(node);
    context_.evidence.clock().issue(*question.mutable_hearsay()->mutable_asked());
    context_.channel.send(replica, question);
  }
  return answered || now - inquiry.began >= patience;
}

bool Hearsay::is_complete(ProcessId node, Nanos past) const {
  const auto& answers = inquiries_.at(node).answers;
  const SteadyTime since = context_.steady() - past;
  return std::ranges::all_of(context_.plant.replicas, [&](ProcessId replica) {
    if (replica == context_.self) return context_.evidence.clock().uptime() >= past;
    const auto answer = answers.find(replica);
    return (answer != answers.end() && answer->second.asked >= since && answer->second.started <= since) ||
           context_.evidence.silent_for(replica, past + timing::kProcessAge);
  });
}

void Hearsay::on_message(ProcessId replica, const pb::Hearsay& message) {
  if (!message.has_report()) return answer(replica, message);
  const auto inquiry = inquiries_.find(message.node());
  const auto asked = context_.evidence.clock().redeem(message.asked());
  if (inquiry == inquiries_.end() || !asked) return;
  Answer& answer = inquiry->second.answers[replica];
  if (*asked < answer.asked) return;
  answer.asked = *asked;
  answer.started = context_.steady() - std::clamp<Nanos>(Nanos{message.uptime()}, 0s, timing::kHorizon);
  answer.reports.hear(context_.plant, message.node(), message.report());
}

void Hearsay::answer(ProcessId leader, const pb::Hearsay& question) {
  pb::Control out;
  *out.mutable_hearsay() = question;
  out.mutable_hearsay()->set_uptime(context_.evidence.clock().uptime().count());
  context_.evidence.takes().repeat(question.node(), *out.mutable_hearsay()->mutable_report());
  context_.channel.send(leader, out);
}

ReportedTake Hearsay::of(DestinationId destination, const Take& take) const {
  const auto inquiry = inquiries_.find(context_.node_for(destination));
  if (inquiry == inquiries_.end()) return {};
  for (const auto& [replica, answer] : inquiry->second.answers) {
    const ReportedTake reported = answer.reports.of(context_.plant, context_.era(), destination, take);
    if (has_aired(reported.state)) return reported;
  }
  return {};
}

}  // namespace fabric::registry
