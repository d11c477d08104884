#include "node/edge/survey.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/wire/codec.h"
#include "node/edge/arrival.h"
#include "node/edge/times.h"

namespace fabric::edge {
namespace {

// Loss makes a picture look small, or a rate low, but hardly in the same way so many times in a row.
constexpr int kSureOfShape = 4;
constexpr int kSureOfRate = 8;

// An encoder of long groups may begin a few in a row, at a flash or a quick cut.
constexpr int kSureOfIntra = 4;

constexpr int kLongestTiming = 64;                                  // pictures
constexpr std::int64_t kRoundedTicks = kVideoClockRate / 1000 + 1;  // senders that play a file round to 1 ms

constexpr int kLongestSteady = 2048;  // pictures
constexpr std::int64_t kEvenTicks = 8;

// Only arrival shows the rate of sound. A sender that stalls or catches up hardly keeps to one of these for
// so long.
constexpr std::int64_t kOtherSampleRates[] = {8'000,  11'025, 16'000, 22'050,  24'000, 32'000,
                                              44'100, 88'200, 96'000, 176'400, 192'000};
constexpr double kRoughly = 0.035;  // each time
constexpr double kClosely = 0.008;  // on average
constexpr int kSureOfSampleRate = 3;

double period_of(Rate rate) { return static_cast<double>(kVideoClockRate * rate.den) / rate.num; }
double sibling_period(Rate rate) {
  return rate.den == 1001 ? period_of(rate) / 1.001 : period_of(rate) * 1.001;
}

}  // namespace

bool Survey::check(PlantTime now, const wire::RtpPacket& packet, Troubles& troubles) {
  if (expected_.essence == Essence::audio) {
    check_sound(packet);
    time_sound(now, packet.header.timestamp);
    const bool wrong_width =
        instant_bytes_ != 0 && std::cmp_not_equal(instant_bytes_, expected_.instant_bytes());
    if (wrong_width) troubles.note(now, InputFault::wrong_sound, instant_bytes_);
    if (wrong_rate_ != 0) troubles.note(now, InputFault::wrong_sample_rate, wrong_rate_);
    return !wrong_width && wrong_rate_ == 0;
  }
  if (expected_.compressed()) return check_coded(now, packet, troubles);
  if (expected_.essence == Essence::data) {
    time_data(packet);
    if (wrong_rate_ != 0) troubles.note(now, InputFault::wrong_rate, wrong_rate_);
    return wrong_rate_ == 0;
  }
  if (wire::row_headers_end(packet.payload) == 0) return true;
  const bool second_field = wire::RowHeader(&packet.payload[wire::kSequenceBytes]).second_field;
  if (!second_field && packet.header.timestamp != began_) end_picture(now, packet.header.timestamp, troubles);
  if (wrapped_lead(packet.header.sequence, std::exchange(last_, packet.header).sequence) != 1)
    extent_.previous.reset();
  measure_rows(packet.payload);
  return wrong_rate_ == 0;
}

bool Survey::check_coded(PlantTime now, const wire::RtpPacket& packet, Troubles& troubles) {
  const std::optional<wire::PayloadFacts> facts = wire::operations_of(expected_).read_payload(packet.payload);
  if (!facts) return true;
  if (!facts->second_field && packet.header.timestamp != began_) {
    frames_to_prove_ = std::max(frames_to_prove_ - 1, 0);
    time_picture(packet.header.timestamp);
    began_ = packet.header.timestamp;
    if (wrong_rate_ != 0) troubles.note(now, InputFault::wrong_rate, wrong_rate_);
  }
  if (facts->dependent) {
    frames_to_prove_ = kSureOfIntra;
    troubles.note(now, InputFault::not_intra);
  }
  return wrong_rate_ == 0 && !is_dependent();
}

void Survey::time_sound(PlantTime now, std::uint32_t timestamp) {
  if (abs(now - timed_since_) < kSoundTiming) return;
  const std::chrono::duration<double> took = now - std::exchange(timed_since_, now);
  const double rate = wrapped_lead(timestamp, std::exchange(timed_from_, timestamp)) / took.count();
  const auto near = [](double seen, std::int64_t usual, double tolerance) {
    return std::abs(seen / static_cast<double>(usual) - 1) < tolerance;
  };
  const auto* other = std::ranges::find_if(kOtherSampleRates,
                                           [&](std::int64_t usual) { return near(rate, usual, kRoughly); });
  const std::int64_t found = other == std::end(kOtherSampleRates) ? 0 : *other;
  const int count = rates_.add(found);
  mean_rate_ += (rate - mean_rate_) / count;
  if (near(rate, kSampleRate, kRoughly) ||
      (count >= kSureOfSampleRate && (found == 0 || near(mean_rate_, found, kClosely))))
    wrong_rate_ = found;
}

// Data may have nothing for some frames, so longer periods say nothing of its rate. One alone may be a loss.
void Survey::time_data(const wire::RtpPacket& packet) {
  const std::uint32_t timestamp = packet.header.timestamp;
  const std::int64_t period = wrapped_lead(timestamp, began_);
  const std::int64_t usual = frame_ticks(FrameNumber{1}, expected_.rate).value;
  const bool is_field = expected_.interlaced && std::abs(period - usual / 2) <= kRoundedTicks;
  if (period == 0 || is_field || is_second_field(expected_, packet.payload)) return;
  const bool is_sparse = period > usual * 3 / 2 - kRoundedTicks;
  if (shapes_.add(is_sparse ? 1 : 0) > 1 && is_sparse) wrong_rate_ = 0;
  is_sparse ? void(rates_ = {}) : time_picture(timestamp);
  began_ = timestamp;
}

// Rounding hides a rate that is one in a thousand out only until that adds up to its unevenness. Periods that
// stay even for longer are not rounded: the sender has changed, and is timed afresh.
void Survey::forget_old_periods(std::int64_t period) {
  const int count = even_.add(period, 1);
  const std::int64_t unevenness = std::max(unevenness_, steady_unevenness_);
  if (unevenness <= kExactTicks || count < kSureOfRate || count * period / 1000 <= 2 * unevenness) return;
  rates_ = {};
  steady_ = {};
  steady_unevenness_ = 0;
}

// By the mean of like periods, since each may be rounded.
void Survey::time_picture(std::uint32_t timestamp) {
  const std::int64_t period = wrapped_lead(timestamp, began_);
  forget_old_periods(period);
  if (std::abs(period - rates_.value) > kRoundedTicks || steady_.count == kLongestSteady) steady_ = {};
  steady_ = {steady_.count + 1, steady_.ticks + period};
  if (rates_.length == kLongestTiming) rates_ = {};
  const int count = rates_.add(period, kRoundedTicks);
  if (count == 1) {
    timed_from_ = began_;
    unevenness_ = 0;
  }
  unevenness_ = std::max(unevenness_, std::abs(period - rates_.value));
  const std::int64_t mean = (wrapped_lead(timestamp, timed_from_) + count / 2) / count;
  const std::int64_t usual = frame_ticks(FrameNumber{1}, expected_.rate).value;
  // Within 1% there is no standard rate but its sibling, and a sender's clock may be slewed that fast.
  if (std::abs(mean - usual) <= std::max(usual / 100, 2 + 2 * unevenness_ / count)) {
    // Periods that are rounded to 1 ms must be timed for longer.
    steady_unevenness_ = std::max(steady_.count > 1 ? steady_unevenness_ : 0, unevenness_);
    tell_from_sibling(steady_unevenness_ > kEvenTicks ? steady_
                                                      : Timed{count, wrapped_lead(timestamp, timed_from_)});
  } else if (count >= kSureOfRate && mean > 0 && std::abs(mean - wrong_rate_) > unevenness_) {
    wrong_rate_ = mean;
  }
}

bool Survey::has_sibling_rate() const {
  return expected_.essence == Essence::video && wrong_rate_ == std::llround(sibling_period(expected_.rate));
}

// Such as 60 from 59.94, whose periods differ by less than two ticks.
void Survey::tell_from_sibling(Timed timed) {
  const int count = timed.count;
  const double period = static_cast<double>(timed.ticks) / count;
  const double usual = period_of(expected_.rate);
  const double sibling = sibling_period(expected_.rate);
  const double doubt = 2.0 * static_cast<double>(steady_unevenness_) / count;
  const double off = std::abs(period - sibling);
  if (count >= kSureOfRate && off + doubt < std::abs(usual - sibling) / 3) {
    wrong_rate_ = std::llround(sibling);
  } else if (wrong_rate_ != std::llround(sibling) ||
             off > std::min(std::abs(period - usual), std::abs(usual - sibling)) + doubt) {
    wrong_rate_ = 0;
  }
}

// The next timestamp tells how many instants a packet held.
void Survey::check_sound(const wire::RtpPacket& packet) {
  const wire::RtpHeader before = std::exchange(last_, packet.header);
  const auto bytes = static_cast<std::int64_t>(std::exchange(last_bytes_, packet.payload.size()));
  last_width_ = Width::unknown;
  same_size_ = std::cmp_equal(bytes, last_bytes_);
  if (before.ssrc != last_.ssrc || wrapped_lead(last_.sequence, before.sequence) != 1) return;
  const std::int64_t instants = wrapped_lead(last_.timestamp, before.timestamp);
  if (instants <= 0 || bytes % instants != 0) return;
  last_width_ = std::cmp_equal(bytes / instants, expected_.instant_bytes()) ? Width::right : Width::wrong;
  if (shapes_.add(bytes / instants) >= kSureOfShape) instant_bytes_ = shapes_.value;
}

void Survey::measure_rows(Bytes payload) {
  wire::each_row_header(payload, [&](const wire::RowHeader& header) {
    // Where a row goes on in the next segment, its offset tells how many pixels the last one held.
    const std::optional<wire::RowHeader> before = std::exchange(extent_.previous, header);
    if (before && before->row == header.row && before->pixel < header.pixel) {
      const int pairs = (header.pixel - before->pixel) / 2;
      extent_.other_sampling |= before->length != 4 * pairs && before->length != 5 * pairs;
    }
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
  const bool other_sampling = std::exchange(extent_, {}).other_sampling;
  if (shapes_.add(other_sampling ? -1 : sent.packed()) >= kSureOfShape && (other_sampling || sent != wanted))
    troubles.note(now, other_sampling ? InputFault::wrong_sampling : InputFault::wrong_picture,
                  shapes_.value);

  time_picture(timestamp);
  began_ = timestamp;
  if (wrong_rate_ != 0) troubles.note(now, InputFault::wrong_rate, wrong_rate_);
}

}  // namespace fabric::edge
