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
constexpr std::size_t kBands = 8;

bool is_flat(const Format& format, Bytes payload) {
  if (format.essence != Essence::video) return false;
  const std::size_t group = std::min<std::size_t>(format.group_bytes(), payload.size());
  return std::ranges::equal(payload.subspan(group), payload.first(payload.size() - group));
}

}  // namespace

struct Likeness::Part {
  PlantTime now;
  Nanos patience;
  std::size_t leg;
  const Format& format;
  Bytes bytes;
  std::int64_t first;  // byte
  std::int64_t picture = 0;
};

void Likeness::compare(PlantTime now, Nanos patience, std::size_t leg, const Format& format,
                       std::int64_t ticks, Bytes payload) {
  if (format.essence == Essence::data) return;  // whose packets may rightly be cut in other ways
  Part part{now, patience, leg, format, payload, static_cast<std::int64_t>(ticks * format.instant_bytes())};
  Watch* band = nullptr;
  if (format.essence == Essence::video) {
    const std::size_t headers = wire::row_headers_end(payload);
    if (headers == 0) return;
    const wire::RowHeader row(&payload[wire::kSequenceBytes]);
    part.picture = 2 * ticks + (row.second_field ? 1 : 0);
    part.first =
        static_cast<std::int64_t>(row.row * format.row_bytes() + row.pixel / 2 * format.group_bytes());
    part.bytes = payload.subspan(headers, std::min<std::size_t>(row.length, payload.size() - headers));
    bands_.resize(kBands);
    band = &bands_[std::min(row.row * kBands * (format.interlaced ? 2 : 1) / format.height, kBands - 1)];
  }
  reached_[leg] = {part.picture, part.first + std::ssize(part.bytes)};

  // The bands only add doubt, once for each picture, so those that are alike hide nothing.
  Verdict verdict = look(whole_, part);
  if (band != nullptr && look(*band, part) == Verdict::different && blamed_ != part.picture)
    verdict = Verdict::different;
  if (verdict == Verdict::none) return;
  if (verdict == Verdict::different) {
    doubt_ = std::min(doubt_ + kDifference, kMostDoubt);
    blamed_ = part.picture;
  }
  if (verdict == Verdict::same && doubt_ > 0) --doubt_;
  weighed_ = true;
  differ_ = doubt_ >= (differ_ ? 1 : kSureToDiffer);
}

Likeness::Verdict Likeness::look(Watch& watch, const Part& part) const {
  const auto& [now, patience, leg, format, bytes, first, picture] = part;
  Verdict verdict = Verdict::none;
  Kept& other = watch[1 - leg];
  const std::int64_t from = std::max(first, other.first);
  const std::int64_t size = std::min(first + std::ssize(bytes), other.first + std::ssize(other.bytes)) - from;
  if (size > 0 && picture == other.picture && abs(now - other.at) <= patience) {
    const Bytes shared = bytes.subspan(from - first, size);
    // Silence is alike from any two senders, and so clears nothing.
    verdict = std::ranges::all_of(shared, std::logical_not()) ? Verdict::silent : Verdict::same;
    if (!std::ranges::equal(shared, Bytes(other.bytes).subspan(from - other.first, size)))
      verdict = Verdict::different;
    other.bytes.clear();
  }

  // What the other leg has passed, as when the two are read in turns, would wait in vain.
  if (reached_[leg] <= reached_[1 - leg]) return verdict;
  Kept& own = watch[leg];
  const bool waits = !own.bytes.empty() && reached_[1 - leg] <= std::pair(own.picture, own.first);
  const bool says_more = own.flat && own.picture == picture && !is_flat(format, bytes);
  if (!says_more && abs(now - own.at) < (waits ? patience : kBetweenLooks)) return verdict;
  own.flat = is_flat(format, bytes);
  own.at = now;
  own.picture = picture;
  own.first = first;
  own.bytes.assign(bytes.begin(), bytes.end());
  return verdict;
}

void Likeness::take_as_differing() {
  doubt_ = std::max(doubt_, kSureToDiffer);
  differ_ = true;
}

}  // namespace fabric::edge
