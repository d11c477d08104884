#include "node/edge/survey.h"

#include <utility>

#include "base/wire/video.h"

namespace fabric::edge {
namespace {

// Loss makes a picture look small, or a rate low, but hardly in the same way so many times in a row.
constexpr int kSureOfShape = 4;
constexpr int kSureOfRate = 8;

}  // namespace

bool Survey::check(PlantTime now, const wire::RtpPacket& packet, Troubles& troubles) {
  if (expected_.essence == Essence::audio) {
    check_sound(packet);
    if (instant_bytes_ == 0 || std::cmp_equal(instant_bytes_, expected_.instant_bytes())) return true;
    troubles.note(now, InputFault::wrong_sound, instant_bytes_);
    return false;
  }
  if (expected_.essence != Essence::video || wire::row_headers_end(packet.payload) == 0) return true;
  const bool second_field = wire::RowHeader(&packet.payload[wire::kSequenceBytes]).second_field;
  if (!second_field && packet.header.timestamp != began_) end_picture(now, packet.header.timestamp, troubles);
  measure_rows(packet.payload);
  return true;
}

// The next timestamp tells how many instants a packet held.
void Survey::check_sound(const wire::RtpPacket& packet) {
  const wire::RtpHeader before = std::exchange(last_, packet.header);
  const auto bytes = static_cast<std::int64_t>(std::exchange(last_bytes_, packet.payload.size()));
  if (before.ssrc != last_.ssrc || wrapped_lead(last_.sequence, before.sequence) != 1) return;
  const std::int64_t instants = wrapped_lead(last_.timestamp, before.timestamp);
  if (instants <= 0 || bytes % instants != 0) return;
  if (shapes_.add(bytes / instants) >= kSureOfShape) instant_bytes_ = shapes_.value;
}

void Survey::measure_rows(Bytes payload) {
  wire::each_row_header(payload, [&](const wire::RowHeader& header) {
    extent_.rows = std::max(extent_.rows, header.row + 1U);
    extent_.second_field |= header.second_field;
    if ((header.length % 4 == 0) != (header.length % 5 == 0))
      extent_.group_bytes = header.length % 4 == 0 ? 4 : 5;
    if (std::pair(header.pixel, header.length) > std::pair(extent_.last_pixel, extent_.last_length))
      std::tie(extent_.last_pixel, extent_.last_length) = std::pair(header.pixel, header.length);
  });
}

// Where the lengths suit both depths, the one that gives the level's width is the likelier.
SentPicture Survey::picture() const {
  const auto width = [&](std::uint32_t group) {
    return extent_.last_pixel + extent_.last_length / group * 2;
  };
  const std::uint32_t usual = expected_.group_bytes();
  const std::uint32_t other = usual == 4 ? 5 : 4;
  const bool other_fits = width(usual) != expected_.width && width(other) == expected_.width;
  const std::uint32_t group = extent_.group_bytes != 0 ? extent_.group_bytes : other_fits ? other : usual;
  return {width(group), extent_.rows * (extent_.second_field ? 2 : 1), group == 4 ? 8U : 10U,
          extent_.second_field};
}

void Survey::end_picture(PlantTime now, std::uint32_t timestamp, Troubles& troubles) {
  const SentPicture sent = picture();
  const SentPicture wanted{expected_.width, expected_.height, expected_.depth, expected_.interlaced};
  extent_ = {};
  if (shapes_.add(sent.packed()) >= kSureOfShape && sent != wanted)
    troubles.note(now, InputFault::wrong_picture, sent.packed());

  const std::int64_t period = wrapped_lead(timestamp, std::exchange(began_, timestamp));
  const std::int64_t usual = frame_ticks(FrameNumber{1}, expected_.rate).value;
  if (periods_.add(period, 1) >= kSureOfRate && period > 0 && std::abs(periods_.value - usual) > 2)
    troubles.note(now, InputFault::wrong_rate, periods_.value);
}

}  // namespace fabric::edge
