#include "gateway/captions.h"

#include <algorithm>
#include <numeric>

#include "base/wire/endian.h"
#include "gateway/times.h"

namespace fabric::gateway {
namespace {

constexpr std::uint8_t kTripletMark = 0xF8, kTripletValid = 0x04;
constexpr std::uint8_t kCdpTimecode = 0x71, kCdpTriplets = 0x72, kCdpFooter = 0x74;
constexpr std::size_t kCdpHeaderBytes = 7;

// ST 334-2 numbers them from 1.
constexpr Rate kCaptionRates[] = {{24'000, 1001}, {24, 1}, {25, 1},        {30'000, 1001},
                                  {30, 1},        {50, 1}, {60'000, 1001}, {60, 1}};

std::size_t caption_rate_code(Rate rate) {
  return (std::ranges::find(kCaptionRates, rate) - kCaptionRates + 1) % (std::size(kCaptionRates) + 1);
}

}  // namespace

void CaptionQueue::add(Bytes triplets) {
  constexpr std::size_t kMostWaiting[] = {120, 120, 2400};  // about 4 s
  const std::lock_guard lock(mutex_);
  if (!triplets.empty()) lasts_ = kLongestHold;
  for (; triplets.size() >= 3; triplets = triplets.subspan(3)) {
    const std::size_t kind = std::min(triplets[0] & 3, 2);
    const bool is_padding = kind < 2 && ((triplets[1] | triplets[2]) & 0x7F) == 0;
    if ((triplets[0] & kTripletValid) == 0 || is_padding) continue;
    if (waiting_[kind].size() == kMostWaiting[kind]) waiting_[kind].pop_front();
    waiting_[kind].push_back(
        {static_cast<std::uint8_t>(triplets[0] | kTripletMark), triplets[1], triplets[2]});
  }
}

// There are 600 triplets a second. CEA-608's come first: one for each field, and at 24 frames a second one
// more in every other frame.
Triplets CaptionQueue::take(FrameNumber frame, Rate rate) {
  const std::lock_guard lock(mutex_);
  lasts_ = std::max(lasts_ - frame_period(rate), 0ns);
  if (caption_rate_code(rate) == 0 ||
      (lasts_ == 0ns && std::ranges::all_of(waiting_, [](const auto& each) { return each.empty(); })))
    return {};
  Triplets triplets;
  const auto deal = [&](std::size_t kind, std::array<std::uint8_t, 3> next) {
    if (!waiting_[kind].empty()) {
      next = waiting_[kind].front();
      waiting_[kind].pop_front();
    }
    triplets.insert(triplets.end(), next.begin(), next.end());
  };
  const std::int64_t per_second = whole_frames_per_second(rate);
  const std::int64_t fields_per_second = per_second == 24   ? 60
                                         : per_second <= 30 ? 2 * per_second
                                                            : per_second;
  const auto first_field = [&](std::int64_t number) { return number * fields_per_second / per_second; };
  for (std::int64_t field = first_field(frame.value); field < first_field(frame.value + 1); ++field)
    deal(field % 2, {static_cast<std::uint8_t>(kTripletMark | kTripletValid | field % 2), 0x80, 0x80});
  while (std::ssize(triplets) < 3 * (600 / per_second)) deal(2, {kTripletMark | 2, 0, 0});
  return triplets;
}

std::vector<std::uint8_t> write_cdp(const Triplets& triplets, FrameNumber frame, Rate rate) {
  const auto byte = [](auto value) { return static_cast<std::uint8_t>(value); };
  constexpr std::uint8_t kActiveWithTriplets = 0x43;
  std::vector<std::uint8_t> cdp{0x96, 0x69, byte(kCdpHeaderBytes + 2 + triplets.size() + 4),
                                byte(caption_rate_code(rate) << 4U | 0xFU), kActiveWithTriplets};
  cdp.insert(cdp.end(),
             {byte(frame.value >> 8), byte(frame.value), kCdpTriplets, byte(0xE0U | triplets.size() / 3)});
  std::ranges::copy(triplets, std::back_inserter(cdp));
  cdp.insert(cdp.end(), {kCdpFooter, byte(frame.value >> 8), byte(frame.value)});
  cdp.push_back(byte(-std::accumulate(cdp.begin(), cdp.end(), 0)));
  return cdp;
}

Bytes read_cdp(Bytes cdp) {
  if (cdp.size() < kCdpHeaderBytes || wire::get16(cdp.data()) != 0x9669 || cdp[2] > cdp.size() ||
      cdp[2] < kCdpHeaderBytes)
    return {};
  cdp = cdp.first(cdp[2]);
  if (std::accumulate(cdp.begin(), cdp.end(), 0) % 256 != 0) return {};
  Bytes rest = cdp.subspan(kCdpHeaderBytes);
  if (rest.size() >= 5 && rest[0] == kCdpTimecode) rest = rest.subspan(5);
  if (rest.size() < 2 || rest[0] != kCdpTriplets) return {};
  const std::size_t bytes = 3 * std::size_t{rest[1] & 0x1FU};
  return bytes <= rest.size() - 2 ? rest.subspan(2, bytes) : Bytes();
}

}  // namespace fabric::gateway
