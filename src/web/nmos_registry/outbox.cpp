#include "web/nmos_registry/outbox.h"

#include "web/nmos_registry/timing.h"

namespace fabric::nmos {
namespace {

constexpr std::size_t kBatchBytes = 32 << 10;
constexpr std::size_t kMaxQueuedBytes = 16 << 20;
constexpr std::uint32_t kMostRemoved = 128;  // by one change: about 2 ms of work

}  // namespace

void send_gossip(registry::Context& context, ProcessId to, const stored::Gossip& gossip) {
  pb::Control message;
  message.set_annex(gossip.SerializeAsString());
  context.channel.send(to, message);
}

void Outbox::submit(stored::Change change, OnVerdict done) {
  change.set_keeps_orders(change.has_remove());
  if (change.has_remove()) {
    change.set_most(kMostRemoved);
    done = [this, rest = change, done = std::move(done)](const Verdict& verdict) mutable {
      if (verdict.status != kStillLeaving) return done(verdict);
      rest.set_goes_on(true);
      submit(std::move(rest), std::move(done));
    };
  }
  const std::size_t bytes = change.ByteSizeLong() + sizeof(Waiting);
  if (bytes + 2 * kBatchBytes > log::kMaxEntryBytes) return done({413, "the change is too large to record"});
  if (!is_sound(change)) return done({400, "the change cannot be applied"});
  if (queued_bytes_ + bytes > kMaxQueuedBytes) return done({503, "too many changes are waiting; try again"});
  queued_bytes_ += bytes;
  queued_.push_back({std::move(change), std::move(done), bytes, context_.steady() + timing::kOutboxPatience});
}

void Outbox::on_applied(const stored::Batch& batch, const std::vector<Verdict>& verdicts) {
  for (Lane& lane : lanes_) {
    if (batch.run() != lane.run || batch.number() != lane.number || verdicts.size() != lane.sent.size())
      continue;
    const std::vector<OnVerdict> answered = std::exchange(lane.sent, {});
    for (std::size_t i = 0; i < answered.size(); ++i) answered[i](verdicts[i]);
  }
}

SteadyTime Outbox::poll() {
  const SteadyTime now = context_.steady();
  while (!queued_.empty() && now >= queued_.front().deadline) {
    const Waiting late = std::move(queued_.front());
    queued_.pop_front();
    queued_bytes_ -= late.bytes;
    late.done(no_quorum());
  }
  const auto leader = context_.log->serving() ? context_.log->leader() : std::nullopt;
  bool busy = false;
  for (Lane& lane : lanes_) {
    if (now >= lane.deadline) {
      for (const OnVerdict& done : std::exchange(lane.sent, {}))
        done({503, "no quorum answered in time; the change may still be made"});
    }
    if (leader && lane.sent.empty() && !queued_.empty()) gather(lane);
    if (leader && !lane.sent.empty() && (lane.sent_to != leader || now >= lane.repeat_at))
      send(lane, *leader);
    busy = busy || !lane.sent.empty();
  }
  return busy || !queued_.empty() ? now + timing::kOutboxPoll : SteadyTime::max();
}

void Outbox::gather(Lane& lane) {
  if (lane.number == 0) lane.run = context_.io.random();
  stored::Batch batch;
  batch.set_run(lane.run);
  batch.set_number(++lane.number);
  for (std::size_t bytes = 0; !queued_.empty() && bytes < kBatchBytes; queued_.pop_front()) {
    Waiting& next = queued_.front();
    bytes += next.bytes;
    queued_bytes_ -= next.bytes;
    *batch.add_changes() = std::move(next.change);
    lane.sent.push_back(std::move(next.done));
  }
  lane.batch = batch.SerializeAsString();
  lane.sent_to.reset();
  lane.deadline = context_.steady() + timing::kOutboxPatience;
}

void Outbox::send(Lane& lane, log::Replica leader) {
  lane.sent_to = leader;
  lane.repeat_at = context_.steady() + timing::kOutboxRepeat;
  if (leader == context_.self) return propose(lane.batch);
  stored::Gossip gossip;
  gossip.set_batch(lane.batch);
  send_gossip(context_, leader, gossip);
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
