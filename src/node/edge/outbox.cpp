#include "node/edge/outbox.h"

#include "base/wire/rtp.h"

namespace fabric::edge {
namespace {

constexpr std::size_t kGatheredBytes = 32 << 10;  // few enough to stay in the cache
constexpr std::size_t kMostBytes = kGatheredBytes + kMaxBatchBytes;

}  // namespace

Outbox::Outbox(Io& io, EdgeSocket socket)
    : io_(io), socket_(socket), bytes_(kMostBytes + wire::kMaxRtpBytes) {}

void Outbox::make_room() {
  if (used_ >= kGatheredBytes) send();
}

void Outbox::add(const EdgeAddress& to, std::size_t size, const EdgeAddress* second) {
  Datagrams* last = !batches_.empty() && batches_.back().to == &to ? &batches_.back().datagrams : nullptr;
  if (last != nullptr && last->segment == size &&
      last->bytes.size() + size <= std::min(kMaxBatchBytes, kMaxBatchDatagrams * size)) {
    last->bytes = {last->bytes.data(), last->bytes.size() + size};
  } else {
    if (second != nullptr) second_legs_.emplace_back(batches_.size(), second);
    batches_.push_back({&to, {{next(), size}, size}});
  }
  used_ += size;
  if (used_ > kMostBytes) send();
}

bool Outbox::unsent(const EdgeAddress& to) const {
  return io_.edge_unsent(to) || (metronome_ != nullptr && metronome_->unsent(to));
}

void Outbox::send_alone(const EdgeAddress& to, Bytes packet) {
  const EdgeBatch batch{&to, {packet, packet.size()}};
  metronome_ != nullptr ? metronome_->send({&batch, 1}) : io_.send_edge(socket_, to, batch.datagrams);
}

void Outbox::send() {
  for (const auto& [batch, to] : second_legs_) batches_.push_back({to, batches_[batch].datagrams});
  second_legs_.clear();
  if (!batches_.empty())
    metronome_ != nullptr ? metronome_->send(batches_) : io_.send_edges(socket_, batches_);
  batches_.clear();
  used_ = 0;
}

}  // namespace fabric::edge
