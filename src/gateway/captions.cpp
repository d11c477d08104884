#include "gateway/captions.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/wire/anc.h"
#include "gateway/times.h"

namespace fabric::gateway {
namespace {

constexpr std::uint8_t kCaptionDid = 0x61, kCaptionSdid = 0x01;
constexpr std::uint8_t kTripletMark = 0xF8, kTripletValid = 0x04;
constexpr std::uint8_t kCdpTimecode = 0x71, kCdpTriplets = 0x72, kCdpFooter = 0x74;
constexpr std::size_t kCdpHeaderBytes = 7;

// ST 334-2 numbers them from 1.
constexpr Rate kCaptionRates[] = {{24'000, 1001}, {24, 1}, {25, 1}, {30'000, 1001}, {30, 1}, {50, 1}, {60'000, 1001}, {60, 1}};

std::size_t caption_rate_code(Rate rate) { return (std::ranges::find(kCaptionRates, rate) - kCaptionRates + 1) % (std::size(kCaptionRates) + 1); }

// With even parity in bit 8, and its inverse in bit 9.
std::uint32_t anc_word(std::uint8_t byte) { return byte | (std::popcount(byte) % 2 != 0 ? 0x100U : 0x200U); }

// DID, SDID, the count, and the data.
std::vector<std::uint8_t> bytes_of_anc(Bytes packet) {
  const auto byte_at = [&](std::size_t word) {
    const std::size_t bit = 32 + 10 * word;
    return static_cast<std::uint8_t>(wire::get16(&packet[bit / 8]) >> (6 - bit % 8));
  };
  std::vector<std::uint8_t> bytes(3 + byte_at(2));
  for (std::size_t word = 0; word < bytes.size(); ++word) bytes[word] = byte_at(word);
  return bytes;
}

Bytes triplets_in(Bytes cdp) {
  if (cdp.size() < kCdpHeaderBytes || wire::get16(cdp.data()) != 0x9669 || cdp[2] > cdp.size() || cdp[2] < kCdpHeaderBytes) return {};
  cdp = cdp.first(cdp[2]);
  if (std::accumulate(cdp.begin(), cdp.end(), 0) % 256 != 0) return {};
  Bytes rest = cdp.subspan(kCdpHeaderBytes);
  if (rest.size() >= 5 && rest[0] == kCdpTimecode) rest = rest.subspan(5);
  if (rest.size() < 2 || rest[0] != kCdpTriplets) return {};
  const std::size_t bytes = 3 * std::size_t{rest[1] & 0x1FU};
  return bytes <= rest.size() - 2 ? rest.subspan(2, bytes) : Bytes();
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
    waiting_[kind].push_back({static_cast<std::uint8_t>(triplets[0] | kTripletMark), triplets[1], triplets[2]});
  }
}

// There are 600 triplets a second. CEA-608's come first: one for each field, and at 24 frames a second one more
// in every other frame.
Triplets CaptionQueue::take(FrameNumber frame, Rate rate) {
  const std::lock_guard lock(mutex_);
  lasts_ = std::max(lasts_ - frame_period(rate), 0ns);
  if (caption_rate_code(rate) == 0 || (lasts_ == 0ns && std::ranges::all_of(waiting_, [](const auto& each) { return each.empty(); })))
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
  const std::int64_t fields_per_second = per_second == 24 ? 60 : per_second <= 30 ? 2 * per_second : per_second;
  const auto first_field = [&](std::int64_t number) { return number * fields_per_second / per_second; };
  for (std::int64_t field = first_field(frame.value); field < first_field(frame.value + 1); ++field)
    deal(field % 2, {static_cast<std::uint8_t>(kTripletMark | kTripletValid | field % 2), 0x80, 0x80});
  while (std::ssize(triplets) < 3 * (600 / per_second)) deal(2, {kTripletMark | 2, 0, 0});
  return triplets;
}

std::vector<std::uint8_t> write_captions(const Triplets& triplets, FrameNumber frame, Rate rate) {
  std::vector<std::uint8_t> payload(wire::kAncHeaderBytes);
  if (!triplets.empty()) {
    const auto byte = [](auto value) { return static_cast<std::uint8_t>(value); };
    const std::uint8_t length = byte(kCdpHeaderBytes + 2 + triplets.size() + 4);
    constexpr std::uint8_t kActiveWithTriplets = 0x43;
    std::vector<std::uint8_t> bytes{kCaptionDid, kCaptionSdid, length, 0x96, 0x69, length, byte(caption_rate_code(rate) << 4U | 0xFU),
         kActiveWithTriplets, byte(frame.value >> 8), byte(frame.value), kCdpTriplets, byte(0xE0U | triplets.size() / 3)};
    std::ranges::copy(triplets, std::back_inserter(bytes));
    for (const std::uint8_t each : {kCdpFooter, byte(frame.value >> 8), byte(frame.value)}) bytes.push_back(each);
    bytes.push_back(byte(-std::accumulate(bytes.begin() + 3, bytes.end(), 0)));

    payload.resize(payload.size() + (32 + 10 * (bytes.size() + 1) + 31) / 32 * 4);
    std::uint8_t* packet = &payload[wire::kAncHeaderBytes];
    constexpr std::uint32_t kLine = 9;
    wire::put32(packet, kLine << 20U);
    std::uint32_t sum = 0;
    for (std::size_t at = 0; at <= bytes.size(); ++at) {
      const std::uint32_t word = at < bytes.size() ? anc_word(bytes[at]) : (sum & 0x1FFU) | (~sum & 0x100U) << 1U;
      sum += word & 0x1FFU;
      const std::size_t bit = 32 + 10 * at;
      wire::put16(&packet[bit / 8], wire::get16(&packet[bit / 8]) | word << (6 - bit % 8));
    }
  }
  wire::write_anc_header(payload.data(), triplets.empty() ? 0 : 1, payload.size() - wire::kAncHeaderBytes);
  return payload;
}

Triplets read_captions(Bytes payload) {
  Triplets triplets;
  for (Bytes rest = wire::parse_anc(payload).value_or(wire::AncPayload{}).packets; !rest.empty(); rest = rest.subspan(wire::anc_packet_bytes(rest))) {
    const std::vector<std::uint8_t> bytes = bytes_of_anc(rest);
    if (bytes[0] == kCaptionDid && bytes[1] == kCaptionSdid) std::ranges::copy(triplets_in(Bytes(bytes).subspan(3)), std::back_inserter(triplets));
  }
  return triplets;
}

}  // namespace fabric::gateway
