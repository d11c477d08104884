#include "gateway/ancillary.h"

#include <bit>

#include "base/wire/anc.h"

namespace fabric::gateway {
namespace {

// DID and SDID.
constexpr std::uint16_t kCaptionsId = 0x6101, kSplicesId = 0x4107;
constexpr std::uint8_t kWholeSplice = 0x08;  // its first word: version 1, and neither continued nor a repeat
constexpr std::size_t kSplicesInAFrame = 3, kMostSplicesWaiting = 32;

// With even parity in bit 8, and its inverse in bit 9.
std::uint32_t anc_word(std::uint8_t byte) { return byte | (std::popcount(byte) % 2 != 0 ? 0x100U : 0x200U); }

void append_anc(std::vector<std::uint8_t>& payload, std::uint32_t line, std::uint16_t id,
                std::vector<std::uint8_t> bytes) {
  const auto count = static_cast<std::uint8_t>(bytes.size());
  bytes.insert(bytes.begin(), {static_cast<std::uint8_t>(id >> 8U), static_cast<std::uint8_t>(id), count});
  const std::size_t start = payload.size();
  payload.resize(start + (32 + 10 * (bytes.size() + 1) + 31) / 32 * 4);
  std::uint8_t* packet = &payload[start];
  wire::put32(packet, line << 20U);
  std::uint32_t sum = 0;
  for (std::size_t at = 0; at <= bytes.size(); ++at) {
    const std::uint32_t word =
        at < bytes.size() ? anc_word(bytes[at]) : (sum & 0x1FFU) | (~sum & 0x100U) << 1U;
    sum += word & 0x1FFU;
    const std::size_t bit = 32 + 10 * at;
    wire::put16(&packet[bit / 8], wire::get16(&packet[bit / 8]) | word << (6 - bit % 8));
  }
}

// DID, SDID, the count, and the data. Nothing if its checksum is wrong.
std::vector<std::uint8_t> bytes_of_anc(Bytes packet) {
  const auto word_at = [&](std::size_t word) {
    const std::size_t bit = 32 + 10 * word;
    return static_cast<std::uint32_t>(wire::get16(&packet[bit / 8]) >> (6 - bit % 8)) & 0x1FFU;
  };
  std::vector<std::uint8_t> bytes(3 + (word_at(2) & 0xFFU));
  std::uint32_t sum = 0;
  for (std::size_t word = 0; word < bytes.size(); ++word) {
    bytes[word] = static_cast<std::uint8_t>(word_at(word));
    sum += word_at(word);
  }
  if ((sum & 0x1FFU) != word_at(bytes.size())) bytes.clear();
  return bytes;
}

}  // namespace

void PictureData::add(const PictureData& more) {
  std::ranges::copy(more.captions, std::back_inserter(captions));
  std::ranges::copy(more.splices, std::back_inserter(splices));
}

void DataQueue::add(PlantTime time, const PictureData& data) {
  captions_.add(data.captions);
  const std::lock_guard lock(mutex_);
  for (const SpliceBytes& message : data.splices) splices_.push_back({time, message});
  while (splices_.size() > kMostSplicesWaiting) splices_.pop_front();
}

std::vector<DataQueue::Splice> DataQueue::take_splices() {
  const std::lock_guard lock(mutex_);
  std::vector<Splice> taken;
  for (; !splices_.empty() && taken.size() < kSplicesInAFrame; splices_.pop_front())
    taken.push_back(std::move(splices_.front()));
  return taken;
}

std::vector<std::uint8_t> write_ancillary(const PictureData& data, FrameNumber frame, Rate rate) {
  std::vector<std::uint8_t> payload(wire::kAncHeaderBytes);
  std::uint32_t line = 9;
  if (!data.captions.empty()) append_anc(payload, line, kCaptionsId, write_cdp(data.captions, frame, rate));
  for (SpliceBytes message : data.splices) {
    message.insert(message.begin(), kWholeSplice);
    append_anc(payload, ++line, kSplicesId, std::move(message));
  }
  wire::write_anc_header(payload.data(), data.splices.size() + (data.captions.empty() ? 0 : 1),
                         payload.size() - wire::kAncHeaderBytes);
  return payload;
}

PictureData read_ancillary(Bytes payload) {
  PictureData data;
  for (Bytes rest = wire::parse_anc(payload).value_or(wire::AncPayload{}).packets; !rest.empty();
       rest = rest.subspan(wire::anc_packet_bytes(rest))) {
    const std::vector<std::uint8_t> bytes = bytes_of_anc(rest);
    if (bytes.size() <= 3) continue;
    if (wire::get16(bytes.data()) == kCaptionsId)
      std::ranges::copy(read_cdp(Bytes(bytes).subspan(3)), std::back_inserter(data.captions));
    if (wire::get16(bytes.data()) == kSplicesId && bytes[3] == kWholeSplice)
      data.splices.emplace_back(bytes.begin() + 4, bytes.end());
  }
  return data;
}

}  // namespace fabric::gateway
