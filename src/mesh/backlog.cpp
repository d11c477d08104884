#include "mesh/backlog.h"

#include "base/time/rate.h"

namespace fabric {

void Backlog::keep(LocalTime now, const BufferHold& hold) {
  if (kept_.empty() || kept_.back().time != now || kept_.back().hold != hold)
    kept_.push_back({hold, now, next_});
}

void Backlog::expire(LocalTime now, std::uint64_t most) {
  while (!kept_.empty() && abs(now - kept_.front().time) > retention_) kept_.pop_front();
  while (kept_.size() > 1 && next_ - kept_[1].first >= most) kept_.pop_front();
  oldest_ = kept_.empty() ? next_ : kept_.front().first;
}

void Backlog::grow() {
  Table<Entry> larger(std::max<std::size_t>(2 * entries_.size(), 256));
  const std::uint64_t mask = larger.size() - 1;
  for (std::uint64_t at = oldest_; at != next_; ++at) larger[at & mask] = entries_[at & mask_];
  entries_ = std::move(larger);
  mask_ = mask;
}

template <class Visit>
void Backlog::walk(Chain chain, Visit visit) const {
  for (std::uint64_t at = chain.newest; at >= oldest_;) {
    const Entry& entry = entries_[at & mask_];
    if (!visit(entry) || entry.back == 0) return;
    at -= entry.back;
  }
}

Backlog::Found Backlog::find(Chain chain, PacketRange range) {
  found_.clear();
  bool reaches_back = false;  // to before the range, so an open range that is empty lies in the future
  walk(chain, [&](const Entry& entry) {
    if (range.contains(entry.sequence)) {
      const std::size_t offset = range.offset(entry.sequence);
      if (offset >= found_.size()) found_.resize(offset + 1);
      found_[offset] = Bytes(entry.data, entry.size_and_order >> 1);
      __builtin_prefetch(entry.data);
    }
    reaches_back = entry.in_order() && wrapped_lead(entry.sequence, range.first) < 0;
    return !reaches_back;
  });

  Found found;
  if (range.count != 0) found_.resize(range.count);
  const auto absent = [](Bytes packet) { return packet.empty(); };
  const auto first = std::find_if(found_.begin(), found_.end(), absent);
  if (first != found_.end()) {
    const auto end = std::find_if(found_.rbegin(), found_.rend(), absent).base();
    found.missing = PacketRange{static_cast<std::uint16_t>(range.first + (first - found_.begin())),
                                static_cast<std::uint16_t>(end - first)};
    std::erase_if(found_, absent);
  } else if (found_.empty() && !reaches_back) {
    found.missing = range;
  }
  found.packets = found_;
  return found;
}

std::optional<std::uint16_t> Backlog::next_sequence(Chain chain) const {
  std::optional<std::uint16_t> next;
  walk(chain, [&](const Entry& entry) {
    if (entry.in_order()) next = entry.sequence + 1;
    return !next;
  });
  return next;
}

}  // namespace fabric
