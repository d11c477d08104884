#include "mesh/slices.h"

#include <algorithm>
#include <utility>

namespace fabric {
namespace {

constexpr Nanos kStuckAfter = 2s;    // as for a direct connection
constexpr Nanos kLeastGrace = 10ms;  // beyond the round trip: a receiver may be in the middle of a turn
constexpr Nanos kFirstGrace = 50ms;  // likewise, before any is measured
constexpr int kMostDoublings = 2;    // so that several resends fit within a node's lease
constexpr double kLeastWindow = 4;
constexpr Nanos kSliceBurst = 4ms;  // of the way's rate, sent at once
constexpr std::size_t kPartHeading = 4;

}  // namespace

bool SliceSender::add(std::string message) {
  if (message.size() > kMaxSlicedBytes || waiting_bytes_ >= kMaxWaitingBytes) return false;
  waiting_bytes_ += message.size();
  waiting_.push_back(std::move(message));
  return true;
}

wire::Slice SliceSender::cut(std::size_t room) {
  wire::Slice slice;
  slice.set_run(run_);
  slice.set_number(oldest_ + unanswered_.size());
  slice.set_continues(cut_from_first_ > 0);
  while (!waiting_.empty() && room > kPartHeading) {
    const std::string& message = waiting_.front();
    const std::size_t size = std::min(room - kPartHeading, message.size() - cut_from_first_);
    slice.add_parts(message.data() + cut_from_first_, size);
    room -= kPartHeading + size;
    waiting_bytes_ -= size;
    cut_from_first_ += size;
    if (cut_from_first_ < message.size()) break;
    cut_from_first_ = 0;
    waiting_.pop_front();
  }
  slice.set_unfinished(cut_from_first_ > 0);
  return slice;
}

// As in RFC 6298.
void SliceSender::time_round_trip(Nanos sample) {
  variation_ = round_trip_ ? (3 * variation_ + abs(sample - *round_trip_)) / 4 : sample / 2;
  round_trip_ = round_trip_ ? (7 * *round_trip_ + sample) / 8 : sample;
}

void SliceSender::on_receipt(Nanos now, const wire::Receipt& receipt) {
  if (receipt.run() != run_ || receipt.next() < oldest_ || receipt.next() - oldest_ > unanswered_.size())
    return;
  if (const Nanos sent{receipt.echo()}; sent <= now && sent > now - kStuckAfter) time_round_trip(now - sent);
  for (; oldest_ < receipt.next(); ++oldest_) {
    unanswered_.pop_front();
    progressed_ = now;
    window_ = std::min<double>(window_ + (narrowed_ ? 1 / window_ : 1), kMostSlicesAhead);
  }
  // Earlier receipts count for nothing, since a receiver that restarts forgets what it held.
  for (std::size_t i = 0; i < unanswered_.size(); ++i) unanswered_[i].held = (receipt.held() >> i & 1U) != 0;
  if (is_idle()) progressed_.reset();
}

bool SliceSender::is_stuck(Nanos now) {
  if (is_idle()) return false;
  if (!progressed_) progressed_ = now;
  return now - *progressed_ > kStuckAfter;
}

Nanos SliceSender::poll(Nanos now, const Way& way, const std::function<void(const wire::Slice&)>& send) {
  const Nanos patience =
      round_trip_ ? *round_trip_ + std::max(4 * variation_, kLeastGrace) : 2 * way.round_trip + kFirstGrace;
  const auto due = [&](const Sent& sent) {
    return Nanos{sent.slice.sent()} + patience * (1 << std::min(sent.resends, kMostDoublings));
  };
  const auto is_paid = [&] { return paid_to_ <= now + kSliceBurst; };
  const auto transmit = [&](wire::Slice& slice) {
    slice.set_oldest(oldest_);
    slice.set_sent(now.count());
    const auto bits = static_cast<std::int64_t>(8 * slice.ByteSizeLong());
    paid_to_ = std::max(paid_to_, now) + Nanos{1s} * bits / way.bits_per_s;
    send(slice);
  };

  Nanos next = Nanos::max();
  std::size_t on_the_way = 0;
  for (Sent& sent : unanswered_) {
    if (sent.held && &sent != &unanswered_.front()) continue;
    ++on_the_way;
    if (due(sent) <= now && is_paid()) {
      if (!narrowed_ || Nanos{sent.slice.sent()} > *narrowed_) {  // once for all that were lost together
        window_ = std::max(window_ / 2, kLeastWindow);
        narrowed_ = now;
      }
      ++sent.resends;
      ++resent_;
      transmit(sent.slice);
    }
    next = std::min(next, due(sent));
  }
  while (!waiting_.empty() && unanswered_.size() < kMostSlicesAhead &&
         static_cast<double>(on_the_way++) < window_) {
    if (!is_paid()) return paid_to_ - kSliceBurst / 2;
    unanswered_.push_back({cut(way.room)});
    transmit(unanswered_.back().slice);
    next = std::min(next, due(unanswered_.back()));
  }
  return std::max(next, paid_to_ - kSliceBurst / 2);
}

void SliceReceiver::on_slice(const wire::Slice& slice, const std::function<void(std::string_view)>& deliver) {
  // Should the former run be the later one after all, its sender is soon stuck, and begins another.
  if (slice.run() == former_run_) return;
  if (slice.run() != run_) {
    const std::optional<std::uint64_t> former = run_;
    *this = {};
    former_run_ = former;
    run_ = slice.run();
  }
  if (slice.oldest() > next_) {  // an earlier life of this process had those between
    next_ = slice.oldest();
    ahead_.erase(ahead_.begin(), ahead_.lower_bound(next_));
    begun_.reset();
  }
  // The other plane's copy needs no receipt, but a resend does.
  owes_receipt_ = owes_receipt_ || slice.sent() > latest_sent_;
  latest_sent_ = std::max(latest_sent_, slice.sent());
  if (slice.number() >= next_ && slice.number() - next_ < kMostSlicesAhead &&
      ahead_.try_emplace(slice.number(), slice).second)
    owes_receipt_ = true;
  for (; !ahead_.empty() && ahead_.begin()->first == next_; ++next_)
    join(ahead_.extract(ahead_.begin()).mapped(), deliver);
}

void SliceReceiver::join(const wire::Slice& slice, const std::function<void(std::string_view)>& deliver) {
  for (int i = 0; i < slice.parts_size(); ++i) {
    if (i > 0 || !slice.continues()) begun_.emplace();
    if (begun_ && begun_->size() + slice.parts(i).size() > kMaxSlicedBytes) begun_.reset();
    if (!begun_) continue;
    begun_->append(slice.parts(i));
    if (i + 1 == slice.parts_size() && slice.unfinished()) return;
    deliver(*begun_);
    begun_.reset();
  }
}

std::optional<wire::Receipt> SliceReceiver::take_receipt() {
  if (!std::exchange(owes_receipt_, false)) return std::nullopt;
  wire::Receipt receipt;
  receipt.set_run(run_.value_or(0));
  receipt.set_next(next_);
  receipt.set_echo(latest_sent_);
  for (const auto& [number, slice] : ahead_) receipt.set_held(receipt.held() | 1ULL << (number - next_));
  return receipt;
}

}  // namespace fabric
