#include "node/edge/twins.h"

#include <bit>
#include <cstring>

#include "base/wire/video.h"

namespace fabric::edge {
namespace {

constexpr std::size_t kMostCopies = 1 << 20;  // a little over a second of 2160p50
constexpr int kLooksAfterGap = 8;             // packets, since the other leg may have lost the first few

// It is 0 for silence and for empty data. No payload's own part of the sequence number counts.
std::uint32_t digest_of(Essence essence, Bytes payload) {
  if (essence != Essence::audio) payload = payload.subspan(std::min(payload.size(), wire::kSequenceBytes));
  const auto mix = [](std::uint64_t& into, std::uint64_t word) {
    into = std::rotl((into ^ word) * 0x9E37'79B9'7F4A'7C15, 29);
  };
  std::array<std::uint64_t, 4> lanes{};  // so that no product waits for the one before
  const auto add = [&](std::size_t at, std::size_t size) {
    decltype(lanes) words{};
    std::memcpy(words.data(), &payload[at], size);
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) mix(lanes[lane], words[lane]);
  };
  std::size_t at = 0;
  for (; at + sizeof lanes <= payload.size(); at += sizeof lanes) add(at, sizeof lanes);
  if (at < payload.size()) add(at, payload.size() - at);
  std::uint64_t digest = 0;
  for (const std::uint64_t lane : lanes) mix(digest, lane);
  return static_cast<std::uint32_t>(digest ^ digest >> 32);
}

}  // namespace

const Twins::Copy* Twins::History::find(std::int64_t number) const {
  if (number < first || number - first >= std::ssize(copies)) return nullptr;
  const Copy& copy = copies[number - first];
  return copy.came ? &copy : nullptr;
}

bool Twins::History::add(std::int64_t number, const Copy& copy) {
  while (!copies.empty() &&
         (abs(copy.arrived - copies.front().arrived) > kLongestSkew || copies.size() > kMostCopies)) {
    copies.pop_front();
    ++first;
  }
  if (copies.empty()) {
    first = number;
    beginnings.clear();
  }
  while (!beginnings.empty() && beginnings.front() < first) beginnings.pop_front();
  if (number < first) return false;
  if (number - first < std::ssize(copies)) {
    Copy& place = copies[number - first];
    const bool used = place.used;
    place = copy;
    place.used = used;
    return false;
  }
  const bool begins = copies.empty() || copies.back().timestamp != copy.timestamp;
  copies.resize(number - first, {copy.arrived});
  copies.push_back(copy);
  if (begins) beginnings.push_back(number);
  return begins;
}

bool Twins::has_skipped(std::size_t leg, std::int64_t number, const Arrival& arrival) {
  History& own = histories_[leg];
  if (!proven() || own.copies.empty()) return false;
  if (const std::int64_t gap = number - own.first - std::ssize(own.copies); gap > 0) {
    own.gap = gap + (own.looks_left > 0 ? own.gap : 0);
    own.looks_left = kLooksAfterGap;
  }
  if (own.looks_left == 0) return false;
  --own.looks_left;
  const Offset offset = to_other(leg);
  const std::uint32_t digest = digest_of(flow_->format.essence, arrival.packet.payload);
  const std::uint32_t timestamp = arrival.packet.header.timestamp + offset.ticks;
  const History& others = histories_[1 - leg];
  // Two packets in one frame of data may be the same, so the twin must have got past that frame.
  if (flow_->format.essence == Essence::data && !others.copies.empty() &&
      others.copies.back().timestamp == timestamp)
    return false;
  for (std::int64_t back = 0; back <= own.gap; ++back) {
    const Copy* other = others.find(number + offset.numbers - back);
    if (other == nullptr || other->digest != digest || other->timestamp != timestamp) continue;
    own.looks_left = 0;
    return back != 0;
  }
  return false;
}

Twins::Comparison Twins::compare(std::size_t leg, std::int64_t number, const Arrival& arrival) {
  const Copy copy{arrival.time, arrival.packet.header.timestamp,
                  digest_of(flow_->format.essence, arrival.packet.payload), true};
  const bool begins = histories_[leg].add(number, copy);
  histories_[leg].ssrc = arrival.packet.header.ssrc;
  if (!proven()) try_one_numbering(leg, number, copy);
  if (begins && !match_) search(leg, number, copy);
  if (!match_) return {};
  const Offset offset = to_other(leg);
  const Copy* other = histories_[1 - leg].find(number + offset.numbers);
  if (other == nullptr) return {};
  const Verdict verdict = other->digest != copy.digest                        ? Verdict::different
                          : other->timestamp != copy.timestamp + offset.ticks ? Verdict::restamped
                                                                              : Verdict::same;
  if (verdict == Verdict::same) {
    match_->agreed_to = std::max(match_->agreed_to, leg == 0 ? number : number + offset.numbers);
    agree(*match_, copy);
  }
  return {verdict, copy.arrived - other->arrived, other->used};
}

// As ST 2022-7 has it. Legs that lose in turn share no packet, but each runs on from the other. With one SSRC
// that makes them one sender at once, as it would at a new address.
void Twins::try_one_numbering(std::size_t leg, std::int64_t number, const Copy& copy) {
  const History& others = histories_[1 - leg];
  const std::int64_t newest = others.first + std::ssize(others.copies) - 1;
  const std::int64_t theirs =
      newest + wrapped_lead(static_cast<std::uint16_t>(number), static_cast<std::uint16_t>(newest));
  const Offset offset{theirs - number};
  if (match_ && (to_other(leg).numbers != offset.numbers || to_other(leg).ticks != 0)) return;
  if (const Copy* same = others.find(theirs)) {
    if (match_ || same->timestamp != copy.timestamp) return;
    if (same->digest == copy.digest) {
      match(leg, number, offset);
    } else {
      ++differences_;
    }
    return;
  }
  const Copy* before = others.find(theirs - 1);
  if (differences_ > 0 || before == nullptr || histories_[leg].find(number - 1) != nullptr) return;
  const Nanos advance = time_of(*flow_, wrapped_lead(copy.timestamp, before->timestamp));
  const bool is_the_same = advance == 0ns && before->digest == copy.digest;  // under another number
  if (is_the_same || advance < 0ns || advance > frame_time(*flow_) + kRounding) return;
  Match& found = match_ ? *match_ : match(leg, number, offset);
  found.proven = histories_[0].ssrc == histories_[1].ssrc;
  agree(found, copy);
}

Twins::Match& Twins::match(std::size_t leg, std::int64_t number, Offset to_other) {
  return match_.emplace(leg == 0
                            ? Match{to_other, number - 1}
                            : Match{{-to_other.numbers, -to_other.ticks}, number + to_other.numbers - 1});
}

// The same payload under another timestamp is a match only if it has come once in a second, since bars, tone
// or a short loop would match anywhere.
void Twins::search(std::size_t leg, std::int64_t number, const Copy& copy) {
  if (abs(copy.arrived - histories_[leg].searched) < kBetweenSearches) return;
  histories_[leg].searched = copy.arrived;
  const History& others = histories_[1 - leg];
  if (others.copies.empty() || abs(copy.arrived - others.copies.back().arrived) > kLongestSkew) return;
  std::optional<Offset> found;
  int alike = 0;
  for (const std::int64_t candidate : others.beginnings) {
    const Copy* other = others.find(candidate);
    if (other == nullptr || other->digest != copy.digest) continue;
    const Offset offset{candidate - number, other->timestamp - copy.timestamp};
    if (offset.ticks == 0) {
      found = offset;
      break;
    }
    const bool telling = ++alike == 1 && copy.digest != 0 &&
                         abs(copy.arrived - other->arrived) <= patience(*flow_) &&
                         copy.arrived - others.copies.front().arrived >= kFarJump;
    found = telling ? std::optional(offset) : std::nullopt;
  }
  if (found) match(leg, number, *found);
}

// Silence is alike from any two senders, so it clears no doubt.
void Twins::agree(Match& match, const Copy& copy) {
  const bool doubted = differences_ > 0;
  if (match.proven || (doubted && copy.digest == 0)) return;
  match.agreed_since = match.agreed_since.value_or(copy.arrived);
  match.proven =
      abs(copy.arrived - *match.agreed_since) >= (doubted ? kProofAfterParting : frame_time(*flow_) * 3 / 2);
  if (match.proven) differences_ = 0;
}

void Twins::use(std::size_t leg, std::int64_t number) {
  History& history = histories_[leg];
  if (history.find(number) != nullptr) history.copies[number - history.first].used = true;
  history.used_to = std::max(history.used_to.value_or(number), number);
}

// The match outlasts the first difference, unproven, so that the packets after it are compared too.
void Twins::part(bool differ) {
  if (differ && ++differences_ == 1 && match_) {
    match_ = Match{match_->offset, match_->agreed_to};
  } else {
    match_.reset();
  }
}

void Twins::forget(std::size_t leg) {
  histories_[leg] = {};
  match_.reset();
}

Twins::Offset Twins::to_other(std::size_t leg) const {
  const Offset offset = match_ ? match_->offset : Offset{};
  return leg == 0 ? offset : Offset{-offset.numbers, -offset.ticks};
}

std::optional<std::int64_t> Twins::used_to(std::size_t leg) const {
  const std::optional<std::int64_t>& number = histories_[leg].used_to;
  return number && proven() ? std::optional(*number + to_other(leg).numbers) : std::nullopt;
}

std::optional<std::uint32_t> Twins::last_used(std::size_t leg) const {
  const History& history = histories_[leg];
  const Copy* copy = history.used_to ? history.find(*history.used_to) : nullptr;
  return copy != nullptr ? std::optional(copy->timestamp) : std::nullopt;
}

std::optional<std::uint32_t> Twins::first_unchecked(std::size_t leg) const {
  const History& history = histories_[leg];
  if (!match_ || !match_->proven || !history.used_to) return std::nullopt;
  const std::int64_t agreed_to = match_->agreed_to + (leg == 0 ? 0 : match_->offset.numbers);
  for (std::int64_t number = std::max(agreed_to + 1, history.first); number <= *history.used_to; ++number) {
    if (const Copy* copy = history.find(number); copy != nullptr && copy->used) return copy->timestamp;
  }
  return std::nullopt;
}

}  // namespace fabric::edge
