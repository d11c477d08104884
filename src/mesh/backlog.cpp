#include "mesh/backlog.h"

#include "base/time/rate.h"

namespace fabric {

void Backlog::keep(LocalTime now, const BufferHold& hold) {
  // A source goes to and fro between the buffers of its pictures and of its sound.
  constexpr std::ptrdiff_t kCompared = 3;
  const auto is_same = [&](const Kept& kept) { return kept.time == now && kept.hold == hold; };
  const auto lately =
      std::find_if(kept_.rbegin(), kept_.rbegin() + std::min(kCompared, std::ssize(kept_)), is_same);
  if (lately - kept_.rbegin() == std::min(kCompared, std::ssize(kept_)))
    kept_.push_back({hold, now, next_, packets_, bytes_});
}

void Backlog::expire(LocalTime now, std::uint64_t most) {
  while (!kept_.empty() && (abs(now - kept_.front().time) > retention_ ||
                            (kept_.size() > 1 && packets_ - kept_[1].packets_before >= most))) {
    Kept& old = past_use_.emplace_back(std::move(kept_.front()));
    old.time = std::min(now, old.time + retention_);
    kept_.pop_front();
  }
  const std::uint64_t in_use = kept_.empty() ? bytes_ : kept_.front().bytes_before;
  while (!past_use_.empty() && (abs(now - past_use_.front().time) >= grace_ ||
                                in_use - past_use_.front().bytes_before > kMostBytesPastUse))
    past_use_.pop_front();
  oldest_ = !past_use_.empty() ? past_use_.front().first : kept_.empty() ? next_ : kept_.front().first;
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
  const auto offset = [&](const Run& run) { return std::int64_t{wrapped_lead(run.first, range.first)}; };
  const std::int64_t length = range.length();
  found_.clear();
  bool reaches_back = false;  // to before the range, so an open range that is empty lies in the future
  walk(chain, [&](const Entry& entry) {
    const std::int64_t first = offset(entry.run);
    if (first < length && first + entry.run.count > 0) {
      found_.push_back(entry.run);
      prefetch(entry.run.data, 1);
    }
    reaches_back = entry.in_order && first < 0;
    return !reaches_back;
  });
  std::ranges::reverse(found_);
  if (!std::ranges::is_sorted(found_, {}, offset)) std::ranges::sort(found_, {}, offset);

  Found found;
  std::int64_t next = 0;
  const auto lacks_until = [&](std::int64_t end) {
    if (end <= next) return;
    if (!found.missing) found.missing = PacketRange{static_cast<std::uint32_t>(range.first + next)};
    found.missing->count = end - range.offset(found.missing->first);
    next = end;
  };
  std::size_t kept = 0;
  for (const Run& run : found_) {
    const std::int64_t first = offset(run);
    const std::int64_t end = std::min(first + run.count, length);
    lacks_until(first);
    if (end <= next) continue;
    found_[kept++] = run.part(next - first, end - next);
    next = end;
  }
  found_.resize(kept);
  lacks_until(range.count);
  if (range.count == 0 && found_.empty() && !reaches_back) found.missing = range;
  found.runs = found_;
  return found;
}

std::optional<std::uint32_t> Backlog::next_sequence(Chain chain) const {
  std::optional<std::uint32_t> next;
  walk(chain, [&](const Entry& entry) {
    if (entry.in_order) next = entry.run.end();
    return !next;
  });
  return next;
}

}  // namespace fabric
