#include "node/edge/likeness.h"

#include <algorithm>
#include <functional>

#include "base/wire/video.h"

namespace fabric::edge {
namespace {

// Two pictures may well be alike in most places, so a difference weighs more. One alone may be a sender's
// rounding.
constexpr int kDifference = 8;
constexpr int kSureToDiffer = 3 * kDifference;
constexpr int kMostDoubt = 8 * kDifference;

constexpr Nanos kBetweenLooks = 900us;

bool is_flat(const Format& format, Bytes payload) {
  if (format.essence != Essence::video) return false;
  const std::size_t group = std::min<std::size_t>(format.group_bytes(), payload.size());
  return std::ranges::equal(payload.subspan(group), payload.first(payload.size() - group));
}

}  // namespace

void Likeness::compare(PlantTime now, Nanos patience, std::size_t leg, const Format& format,
                       std::int64_t ticks, Bytes payload) {
  if (format.essence == Essence::data) return;  // whose packets may rightly be cut in other ways
  std::int64_t picture = 0;
  auto first = static_cast<std::int64_t>(ticks * format.instant_bytes());
  if (format.essence == Essence::video) {
    const std::size_t headers = wire::row_headers_end(payload);
    if (headers == 0) return;
    const wire::RowHeader row(&payload[wire::kSequenceBytes]);
    picture = 2 * ticks + (row.second_field ? 1 : 0);
    first = static_cast<std::int64_t>(row.row * format.row_bytes() + row.pixel / 2 * format.group_bytes());
    payload = payload.subspan(headers, std::min<std::size_t>(row.length, payload.size() - headers));
  }

  Kept& other = kept_[1 - leg];
  const std::int64_t from = std::max(first, other.first);
  const std::int64_t size =
      std::min(first + std::ssize(payload), other.first + std::ssize(other.bytes)) - from;
  if (size > 0 && picture == other.picture && abs(now - other.at) <= patience) {
    weigh(payload.subspan(from - first, size), Bytes(other.bytes).subspan(from - other.first, size));
    other.bytes.clear();
  }

  // What the other leg has passed, as when the two are read in turns, would wait in vain.
  reached_[leg] = {picture, first + std::ssize(payload)};
  if (reached_[leg] <= reached_[1 - leg]) return;
  Kept& own = kept_[leg];
  const bool waits = !own.bytes.empty() && reached_[1 - leg] <= std::pair(own.picture, own.first);
  const bool says_more = own.flat && own.picture == picture && !is_flat(format, payload);
  if (!says_more && abs(now - own.at) < (waits ? patience : kBetweenLooks)) return;
  own.flat = is_flat(format, payload);
  own.at = now;
  own.picture = picture;
  own.first = first;
  own.bytes.assign(payload.begin(), payload.end());
}

void Likeness::take_as_differing() {
  doubt_ = std::max(doubt_, kSureToDiffer);
  differ_ = true;
}

// Silence is alike from any two senders, and so clears nothing.
void Likeness::weigh(Bytes one, Bytes other) {
  if (!std::ranges::equal(one, other)) {
    doubt_ = std::min(doubt_ + kDifference, kMostDoubt);
  } else if (doubt_ > 0 && !std::ranges::all_of(one, std::logical_not())) {
    --doubt_;
  }
  weighed_ = true;
  differ_ = doubt_ >= (differ_ ? 1 : kSureToDiffer);
}

}  // namespace fabric::edge
