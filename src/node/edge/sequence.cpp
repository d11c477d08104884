#include "node/edge/sequence.h"

#include <algorithm>
#include <cmath>

namespace fabric::edge {

constexpr int kSureOfSize = 32;  // packets

// The packets of a frame share a timestamp, and some senders' packets of sound differ in size.
bool Sequence::accounts_for(const Place& place) const {
  if (most_packets_ != 0) {  // each frame has a packet at least, and may have twice as many of half the size
    const double frames =
        static_cast<double>(place.next - newest_.value_or(place).next) / static_cast<double>(frame_ticks_);
    const double packets =
        frames == 0 ? std::abs(lead(place.sequence)) : std::copysign(1, frames) * lead(place.sequence);
    return packets > std::abs(frames) - 0.5 && packets <= (std::abs(frames) + 1) * 2 * most_packets_;
  }
  const double expected =
      static_cast<double>(place.ticks - newest_.value_or(place).ticks) * packets_per_tick_;
  const double tolerance = (uneven_ ? 2 + std::abs(expected) / 2 : 0.5 + std::abs(expected) / 8) +
                           static_cast<double>(frame_ticks_) * packets_per_tick_;
  return packets_per_tick_ == 0 ||
         std::abs(std::remainder(lead(place.sequence) - expected, 65'536)) <= tolerance;
}

std::int64_t Sequence::jump(const Place& place) const {
  if (!newest_) return 0;
  const bool begins_picture = frame_ticks_ != 0 && !uneven_ && place.along == 0;
  if (!is_next(place.sequence) && (begins_picture ? accounts_for_rows(place) : accounts_for(place))) return 0;
  const bool same_frame =
      place.next == newest_->next || (place.ticks >= newest_->ticks && place.ticks < newest_->next);
  if (newest_->open && same_frame) return 0;
  if (place.may_trail && trails(place)) return 0;
  // The leap was one odd packet, if the next is in order without it.
  if (before_leap_ && place.next >= before_leap_->next && place.ticks < newest_->ticks) return 0;
  return place.ticks - newest_->next;
}

std::optional<double> Sequence::surplus(const Place& place) const {
  if (!newest_ || uneven_ || is_next(place.sequence)) return std::nullopt;
  const auto beyond = [&](double packets) { return std::remainder(packets - lead(place.sequence), 65'536); };
  if (frame_ticks_ == 0) {
    const auto size = static_cast<double>(newest_->next - newest_->ticks);
    if (size == 0 || packets_per_tick_ == 0) return std::nullopt;
    return beyond(static_cast<double>(place.ticks - newest_->ticks) / size);
  }
  if (packets_per_picture_ == 0 || may_be_odd_) return std::nullopt;
  const auto each = static_cast<double>(packets_per_picture_);
  const double pictures =
      std::round(static_cast<double>(place.next - newest_->next) / static_cast<double>(frame_ticks_));
  return std::round(beyond((pictures + place.along - newest_->along) * each) / each);
}

bool Sequence::reopens_frame(const Place& place) const {
  if (!is_next(place.sequence) || !newest_->marker || place.next != newest_->next) return false;
  return !has_fields_ || std::abs(place.next - place.ticks - frame_ticks_ / 2) > frame_ticks_ / 16;
}

bool Sequence::belies(const Place& place) const {
  if (!newest_ || frame_ticks_ == 0) return false;
  if (place.next == newest_->next) return place.along != 0 && surplus(place).value_or(0) != 0;
  if (uneven_) return is_next(place.sequence) && !newest_->marker;
  return place.along != 0 && (is_next(place.sequence) || !accounts_for_rows(place));
}

// Rows place a packet within its picture, so a timestamp that is one frame out shows.
bool Sequence::accounts_for_rows(const Place& place) const {
  if (const std::optional<double> pictures = surplus(place)) return *pictures == 0;
  const Place from = newest_.value_or(place);
  const auto frame = static_cast<double>(frame_ticks_);
  const double ticks = static_cast<double>(place.next - from.next) + (place.along - from.along) * frame;
  const double unexplained = std::remainder(lead(place.sequence) - ticks * packets_per_tick_, 65'536);
  return packets_per_tick_ == 0 ||
         std::abs(unexplained) <= (frame / 2 + std::abs(ticks) / 8) * packets_per_tick_;
}

void Sequence::add(const Place& place) {
  const bool in_step = newest_ && (is_next(place.sequence) || accounts_for(place));
  const std::int64_t number = number_ + lead(place.sequence);
  // A large picture may be out for longer than half the sequence numbers last.
  if (!in_step || (number <= number_ && place.ticks > newest_->ticks)) {
    first_number_ = number_ = number;
    first_ticks_ = place.ticks;
  }
  if (number < number_) return;

  if (frame_ticks_ != 0 && !uneven_ && place.along == 0 && number > number_) count_picture(place, number);
  const bool advances = newest_ && place.ticks > newest_->ticks;
  if (advances && place.ticks - first_ticks_ > 2 * frame_ticks_)
    packets_per_tick_ =
        static_cast<double>(number - first_number_) / static_cast<double>(place.ticks - first_ticks_);
  if (frame_ticks_ == 0 && newest_) {
    const std::int64_t excess = (place.next - place.ticks) - (newest_->next - newest_->ticks);
    uneven_ |= excess != 0;
    odd_excess_ = of_one_size_ == kSureOfSize ? excess : 0;
    of_one_size_ = excess == 0 ? std::min(of_one_size_ + 1, kSureOfSize) : 0;
  }
  const bool leaps =
      frame_ticks_ != 0 && uneven_ && newest_ && place.ticks - newest_->next > frame_ticks_ / 2;
  has_fields_ |= advances && place.next == newest_->next;
  before_leap_ = leaps ? newest_ : std::nullopt;
  may_be_odd_ = place.along == 0 && std::abs(place.ticks - reached()) > frame_ticks_ / 4;
  newest_ = place;
  number_ = number;
}

void Sequence::count_picture(const Place& place, std::int64_t number) {
  const bool follows = std::abs(place.ticks - beginning_.next) < frame_ticks_ / 2;
  const std::int64_t packets = follows ? number - beginning_.number : 0;
  if (packets != 0 && beginning_.packets != 0)
    packets_per_picture_ = packets == beginning_.packets ? packets : 0;
  beginning_ = {number, place.next, packets};
}

}  // namespace fabric::edge
