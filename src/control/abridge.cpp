#include "control/abridge.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/codec.h"

namespace fabric {
namespace {

// A timeline this short goes whole, and so is of use to a node that has lost the push before.
constexpr std::size_t kAlwaysWhole = 8;

// In `order`, a take that is left out is known by the entry that made it.
constexpr std::uint64_t kSent = 0;
constexpr std::uint64_t refer(Revision revision, Revision entry, bool late) {
  return 2 * (revision - entry + 1) + (late ? 1 : 0);
}
constexpr Revision entry_of(Revision revision, std::uint64_t reference) {
  return revision + 1 - reference / 2;
}
constexpr bool says_late(std::uint64_t reference) { return reference % 2 != 0; }

// Of what is left out. Entry numbers alone would not show that two ends mean different takes by them.
class Checksum {
 public:
  void add(const Take& take) {
    add(take.key + static_cast<std::uint64_t>(take.frame.value));
    add(take.named_by);
    for (const FlowId flow : take.flows) add(flow);
    for (const StreamTag tag : take.tags) add(tag);
  }
  void add(const Withdrawal& withdrawal) { add(withdrawal.key + withdrawal.entry); }
  std::uint64_t value() const { return sum_; }

 private:
  void add(std::uint64_t number) { sum_ = sum_ * 31 + number; }

  std::uint64_t sum_ = 0;
};

}  // namespace

void abridge(DestinationId destination, const Timeline& timeline, Revision since, const IsLate& is_late,
             pb::Timeline& out) {
  const bool whole = since == 0 || timeline.takes.size() + timeline.withdrawn.size() <= kAlwaysWhole;
  Checksum left_out;
  encode_base(destination, timeline, out);
  if (!whole) out.mutable_order()->Reserve(static_cast<int>(timeline.takes.size()));
  for (const Take& take : timeline.takes) {
    if (whole || take.named_by > since || take.closing || take.is_open()) {
      pb::Take& sent = *out.add_takes();
      encode(take, sent);
      sent.set_late(is_late(take));
      if (!whole) out.add_order(kSent);
    } else {
      out.add_order(refer(timeline.revision, take.entry, is_late(take)));
      left_out.add(take);
    }
  }
  for (const Withdrawal& withdrawal : timeline.withdrawn) {
    if (whole || withdrawal.entry > since) {
      encode(withdrawal, *out.add_withdrawn());
    } else {
      out.set_withdrawals_held(out.withdrawals_held() + 1);
      out.set_last_held(withdrawal.key);
      left_out.add(withdrawal);
    }
  }
  out.set_checksum(left_out.value());
}

// Takes keep their order, and withdrawals are confirmed in theirs.
std::optional<Timeline> fill_out(const pb::Timeline& message, const Timeline& held) {
  Timeline timeline = decode(message);
  Checksum left_out;
  if (!message.order().empty()) {
    if (std::ranges::count(message.order(), kSent) != message.takes_size()) return std::nullopt;
    auto sent = std::exchange(timeline.takes, {});
    timeline.takes.reserve(message.order_size());
    auto next_sent = sent.begin();
    auto next_held = held.takes.begin();
    for (const std::uint64_t reference : message.order()) {
      if (reference == kSent) {
        timeline.takes.push_back(std::move(*next_sent++));
        continue;
      }
      next_held = std::ranges::find(next_held, held.takes.end(), entry_of(message.revision(), reference),
                                    &Take::entry);
      if (next_held == held.takes.end()) return std::nullopt;
      Take& take = timeline.takes.emplace_back(*next_held++);
      take.late = says_late(reference);
      take.closing = false;
      left_out.add(take);
    }
  }
  if (const std::ptrdiff_t count = message.withdrawals_held(); count > 0) {
    const Withdrawal* last = held.find_withdrawn(message.last_held());
    if (last == nullptr || last + 1 - held.withdrawn.data() < count) return std::nullopt;
    const std::span kept(last + 1 - count, last + 1);
    for (const Withdrawal& withdrawal : kept) left_out.add(withdrawal);
    timeline.withdrawn.insert(timeline.withdrawn.begin(), kept.begin(), kept.end());
  }
  if (left_out.value() != message.checksum()) return std::nullopt;
  return timeline;
}

void accept_vouching(const pb::Timeline& message, Timeline& held) {
  boost::unordered_flat_map<Revision, Revision> timely;  // by a take's entry: the last whose frame is known
  for (const pb::Take& take : message.takes()) {
    if (!take.late()) timely[take.entry()] = take.entry() + take.named_by();
  }
  for (const std::uint64_t reference : message.order()) {
    if (reference != kSent && !says_late(reference))
      timely[entry_of(message.revision(), reference)] = message.revision();
  }
  for (Take& take : held.takes) {
    const auto known = timely.find(take.entry);
    if (known != timely.end() && take.named_by <= known->second) take.late = false;
  }
}

}  // namespace fabric
