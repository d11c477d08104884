#include "nmos_registry/outbox.h"

namespace fabric::nmos {
namespace {

constexpr std::size_t kBatchBytes = 128 << 10;
constexpr std::size_t kMaxQueuedBytes = 16 << 20;
constexpr Nanos kPatience = 2s;  // a node gives a registry about 5 s before it tries the next
constexpr Nanos kRepeat = 250ms;
constexpr Nanos kOutboxPoll = 10ms;

}  // namespace

void send_gossip(registry::Context& context, ProcessId to, const stored::Gossip& gossip) {
  pb::Control message;
  message.set_annex(gossip.SerializeAsString());
  context.channel.send(to, message);
}

void Outbox::submit(stored::Change change, OnVerdict done) {
  const std::size_t bytes = change.ByteSizeLong() + sizeof(Waiting);
  if (queued_bytes_ + bytes > kMaxQueuedBytes) return done({503, "too many changes are waiting; try again"});
  queued_bytes_ += bytes;
  queued_.push_back({std::move(change), std::move(done), bytes, context_.steady() + kPatience});
}

void Outbox::on_applied(const stored::Batch& batch, const std::vector<Verdict>& verdicts) {
  if (batch.run() != run_ || batch.number() != number_ || verdicts.size() != sent_.size()) return;
  const std::vector<OnVerdict> answered = std::exchange(sent_, {});
  for (std::size_t i = 0; i < answered.size(); ++i) answered[i](verdicts[i]);
}

SteadyTime Outbox::poll() {
  const SteadyTime now = context_.steady();
  if (now >= deadline_) {
    for (const OnVerdict& done : std::exchange(sent_, {}))
      done({503, "no quorum answered in time; the change may still be made"});
  }
  while (!queued_.empty() && now >= queued_.front().deadline) {
    const Waiting late = std::move(queued_.front());
    queued_.pop_front();
    queued_bytes_ -= late.bytes;
    late.done(no_quorum());
  }
  if (const auto leader = context_.log->leader(); leader && context_.log->serving()) {
    if (sent_.empty() && !queued_.empty()) gather();
    if (!sent_.empty() && (sent_to_ != leader || now >= repeat_at_)) send(*leader);
  }
  return sent_.empty() && queued_.empty() ? SteadyTime::max() : now + kOutboxPoll;
}

void Outbox::gather() {
  if (number_ == 0) run_ = context_.io.random();
  stored::Batch batch;
  batch.set_run(run_);
  batch.set_number(++number_);
  for (std::size_t bytes = 0; !queued_.empty() && bytes < kBatchBytes; queued_.pop_front()) {
    Waiting& next = queued_.front();
    bytes += next.bytes;
    queued_bytes_ -= next.bytes;
    *batch.add_changes() = std::move(next.change);
    sent_.push_back(std::move(next.done));
  }
  batch_ = batch.SerializeAsString();
  sent_to_.reset();
  deadline_ = context_.steady() + kPatience;
}

void Outbox::send(log::Replica leader) {
  sent_to_ = leader;
  repeat_at_ = context_.steady() + kRepeat;
  if (context_.plant.replicas[leader] == context_.self) return propose(batch_);
  stored::Gossip gossip;
  gossip.set_batch(batch_);
  send_gossip(context_, context_.plant.replicas[leader], gossip);
}

void Outbox::propose(const std::string& batch) {
  if (!context_.log->leading() || !context_.in_service()) return;
  pb::Entry entry;
  entry.set_format(registry::kStoredFormat);
  entry.set_made(epoch_ns(context_.time()));
  entry.set_annex(batch);
  context_.log->propose(context_.now, entry.SerializeAsString());
}

}  // namespace fabric::nmos
