#include "gateway/splices.h"

extern "C" {
#include <libavutil/crc.h>
}

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "gateway/tables.h"

namespace fabric::gateway {
namespace {

enum SpliceCommand : std::uint8_t {
  kSpliceNull = 0,
  kSpliceInsert = 5,
  kTimeSignal = 6,
  kBandwidthReservation = 7
};
enum SpliceOperation : std::uint16_t {
  kSpliceRequest = 0x101,
  kNullRequest = 0x102,
  kTimeSignalRequest = 0x104,
  kDescriptorsRequest = 0x108,
  kAvailsRequest = 0x10A,
  kSegmentationRequest = 0x10B,
  kTierRequest = 0x10F
};
enum SpliceKind : std::uint8_t { kStartLater = 1, kStartNow, kEndLater, kEndNow, kCancelSplice };

constexpr std::uint64_t kCuei = 0x43554549;
constexpr std::uint64_t kAnyTier = 0xFFF;
constexpr std::int64_t kTickWrap = std::int64_t{1} << 33;
constexpr std::int64_t kTicksInAMilli = kVideoClockRate / 1000;
constexpr std::int64_t kTicksInATenth = kVideoClockRate / 10;
constexpr std::size_t kLongestSpliceMessage = 254;             // that one ancillary packet holds
constexpr std::uint64_t kSplicePid = 0x1F4, kMapPid = 0x1000;  // the second is libavformat's

// Big-endian fields of whole bytes.
struct FieldReader {
  Bytes take(std::size_t bytes) {
    if (bytes > rest.size()) throw std::runtime_error("a splice message is cut short");
    return std::exchange(rest, rest.subspan(bytes)).first(bytes);
  }
  std::uint64_t number(std::size_t bytes) {
    std::uint64_t value = 0;
    for (const std::uint8_t byte : take(bytes)) value = value << 8U | byte;
    return value;
  }

  Bytes rest;
};

struct FieldWriter {
  FieldWriter& number(std::size_t count, std::uint64_t value) {
    while (count-- > 0) bytes.push_back(static_cast<std::uint8_t>(value >> 8 * count));
    return *this;
  }
  FieldWriter& add(Bytes more) {
    std::ranges::copy(more, std::back_inserter(bytes));
    return *this;
  }
  FieldWriter& sized(std::size_t count, Bytes more) { return number(count, more.size()).add(more); }
  FieldWriter& ticks(std::uint64_t flags, std::int64_t value) {
    return number(5, flags << 32U | (value & (kTickWrap - 1)));
  }

  // The table's id and the length go before it, and the CRC after.
  SpliceBytes as_section(std::uint8_t table, std::uint64_t flags) const {
    FieldWriter section;
    section.number(1, table).number(2, flags | (bytes.size() + 4)).add(bytes);
    const std::uint32_t crc =
        av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, section.bytes.data(), section.bytes.size());
    for (unsigned shift = 0; shift < 32; shift += 8) section.number(1, crc >> shift);
    return section.bytes;
  }

  SpliceBytes bytes;
};

// A splice_time(), as milliseconds after `ticks`. One that is past, or has no time, is for now.
std::int64_t read_pre_roll(FieldReader& in, std::int64_t ticks) {
  const std::uint64_t first = in.number(1);
  if ((first & 0x80U) == 0) return 0;
  const auto time = static_cast<std::int64_t>((first & 1U) << 32U | in.number(4));
  const std::int64_t ahead = ((time - ticks + kTickWrap / 2) & (kTickWrap - 1)) - kTickWrap / 2;
  return std::max<std::int64_t>((ahead + kTicksInAMilli / 2) / kTicksInAMilli, 0);
}

SpliceBytes request_of_insert(FieldReader& in, std::int64_t ticks, std::int64_t& pre_roll) {
  const std::uint64_t event = in.number(4);
  FieldWriter out;
  if ((in.number(1) & 0x80U) != 0)
    return out.number(1, kCancelSplice).number(4, event).number(8, 0).number(1, 0).bytes;
  const std::uint64_t flags = in.number(1);
  if ((flags & 0x40U) == 0) throw std::runtime_error("a splice is of components, and not of the programme");
  if ((flags & 0x10U) == 0) pre_roll = read_pre_roll(in, ticks);
  const std::uint64_t duration = (flags & 0x20U) != 0 ? in.number(5) : 0;
  const std::uint64_t tenths = (duration % kTickWrap + kTicksInATenth / 2) / kTicksInATenth;
  if (tenths > 0xFFFF) throw std::runtime_error("a break is too long");
  const int type = ((flags & 0x80U) != 0 ? kStartLater : kEndLater) + (pre_roll == 0 ? 1 : 0);
  out.number(1, type).number(4, event).add(in.take(2)).number(2, pre_roll).number(2, tenths);
  return out.add(in.take(2)).number(1, duration >> 39U).bytes;
}

SpliceBytes insert_of_request(FieldReader& in, std::int64_t ticks, std::int64_t& pre_roll) {
  const std::uint64_t type = in.number(1);
  FieldWriter out;
  out.add(in.take(4)).number(1, type == kCancelSplice ? 0xFF : 0x7F);
  if (type < kStartLater || type > kCancelSplice) throw std::runtime_error("a splice is of no known type");
  if (type == kCancelSplice) return out.bytes;
  const Bytes programme = in.take(2);
  const auto given = static_cast<std::int64_t>(in.number(2)),
             tenths = static_cast<std::int64_t>(in.number(2));
  const Bytes avails = in.take(2);
  const bool returns = !in.rest.empty() && in.number(1) != 0;
  pre_roll = type == kStartLater || type == kEndLater ? given : 0;
  out.number(1,
             (type <= kStartNow ? 0xCFU : 0x4FU) | (tenths != 0 ? 0x20U : 0U) | (pre_roll == 0 ? 0x10U : 0U));
  if (pre_roll != 0) out.ticks(0xFE, ticks + pre_roll * kTicksInAMilli);
  if (tenths != 0) out.ticks(returns ? 0xFE : 0x7E, tenths * kTicksInATenth);
  return out.add(programme).add(avails).bytes;
}

// As automation sends it. Its duration's odd frames are left out, since they need the frame rate of its
// sender.
SpliceBytes segmentation_of_request(FieldReader& in) {
  FieldWriter out;
  out.number(4, kCuei).add(in.take(4));
  if (in.number(1) != 0) return out.number(1, 0xFF).bytes;
  const std::uint64_t seconds = in.number(2), kind_of_id = in.number(1);
  const Bytes id = in.take(in.number(1)), type_and_numbers = in.take(3);
  in.take(1);
  std::uint64_t flags = seconds != 0 ? 0xC0 : 0x80;
  if (in.number(1) != 0) flags |= 0x3FU;  // its delivery is not restricted
  for (const unsigned bit : {0x10U, 0x08U, 0x04U}) flags |= in.number(1) != 0 ? bit : 0;
  out.number(1, 0x7F).number(1, flags | (in.number(1) & 3U));
  if (seconds != 0) out.number(5, seconds * kVideoClockRate);
  out.number(1, kind_of_id).sized(1, id).add(type_and_numbers);
  if (!in.rest.empty() && in.number(1) != 0) out.add(in.take(2));  // its sub-segment
  return out.bytes;
}

// A command, with the operations that follow it.
struct SpliceDraft {
  std::uint8_t type = kSpliceNull;
  SpliceBytes command;
  FieldWriter descriptors;
  std::uint64_t tier = kAnyTier;
  std::int64_t pre_roll = 0;

  void supplement(std::uint64_t operation, FieldReader& in) {
    if (operation == kTierRequest) {
      tier = in.number(2) & kAnyTier;
    } else if (operation == kSegmentationRequest) {
      descriptors.number(1, 2).sized(1, segmentation_of_request(in));
    } else if (operation == kDescriptorsRequest || operation == kAvailsRequest) {
      for (std::uint64_t left = in.number(1); left > 0; --left) {
        if (operation == kAvailsRequest) descriptors.number(2, 8).number(4, kCuei).add(in.take(4));
        if (operation == kDescriptorsRequest) descriptors.add(in.take(1)).sized(1, in.take(in.number(1)));
      }
    }
  }

  SpliceBytes section() const {
    FieldWriter out;
    out.number(6, 0).number(1, 0xFF).number(3, tier << 12U | command.size()).number(1, type).add(command);
    return out.sized(2, descriptors.bytes).as_section(kSpliceTable, 0x3000);
  }
};

}  // namespace

Scte104 to_scte104(Bytes section, std::int64_t ticks, std::uint8_t number) {
  FieldReader in{section};
  in.take(3);
  const std::uint64_t version = in.number(1), adjustment = in.number(5);
  if (version != 0 || adjustment >> 39U != 0)
    throw std::runtime_error("a splice message is encrypted, or of a later version");
  ticks -= static_cast<std::int64_t>(adjustment % kTickWrap);
  const std::uint64_t tier = in.number(4) >> 12U & kAnyTier, type = in.number(1);
  if (type == kBandwidthReservation) return {};
  std::int64_t pre_roll = 0;
  FieldWriter operations;
  if (type == kSpliceInsert) {
    operations.number(2, kSpliceRequest).sized(2, request_of_insert(in, ticks, pre_roll));
  } else if (type == kTimeSignal) {
    pre_roll = read_pre_roll(in, ticks);
    operations.number(2, kTimeSignalRequest).number(2, 2).number(2, pre_roll);
  } else if (type == kSpliceNull) {
    operations.number(2, kNullRequest).number(2, 0);
  } else {
    throw std::runtime_error("a splice message has a command that SCTE 104 lacks");
  }
  if (pre_roll > 0xFFFF) return {.too_early = true};
  const Bytes descriptors = in.take(in.number(2));
  if (type == kSpliceNull && descriptors.empty()) return {};
  std::size_t count = 0;
  for (FieldReader each{descriptors}; !each.rest.empty(); ++count) each.take(each.number(2) & 0xFFU);
  if (count > 0)
    operations.number(2, kDescriptorsRequest)
        .number(2, 1 + descriptors.size())
        .number(1, count)
        .add(descriptors);
  if (tier != kAnyTier) operations.number(2, kTierRequest).number(2, 2).number(2, tier);
  constexpr std::size_t kHeadBytes = 12;
  if (kHeadBytes + operations.bytes.size() > kLongestSpliceMessage)
    throw std::runtime_error("a splice message is too long");
  FieldWriter out;
  out.number(2, 0xFFFF)
      .number(2, kHeadBytes + operations.bytes.size())
      .number(2, 0)
      .number(1, number)
      .number(4, 0);
  return {out.number(1, 1 + (count > 0 ? 1 : 0) + (tier != kAnyTier ? 1 : 0)).add(operations.bytes).bytes};
}

std::vector<Scte35> to_scte35(Bytes message, std::int64_t ticks) {
  FieldReader in{message};
  if (in.number(2) != 0xFFFF) return {};  // it only keeps a connection alive
  in.take(8);
  if (in.number(1) != 0)
    throw std::runtime_error("a splice message is deferred to a time of day, or a contact");
  std::vector<SpliceDraft> drafts;
  for (std::uint64_t left = in.number(1); left > 0; --left) {
    const std::uint64_t operation = in.number(2);
    FieldReader data{in.take(in.number(2))};
    if (operation == kSpliceRequest) {
      SpliceDraft& draft = drafts.emplace_back(SpliceDraft{kSpliceInsert});
      draft.command = insert_of_request(data, ticks, draft.pre_roll);
    } else if (operation == kTimeSignalRequest) {
      SpliceDraft& draft = drafts.emplace_back(SpliceDraft{kTimeSignal});
      draft.pre_roll = static_cast<std::int64_t>(data.number(2));
      draft.command = FieldWriter().ticks(0xFE, ticks + draft.pre_roll * kTicksInAMilli).bytes;
    } else if (operation == kNullRequest) {
      drafts.emplace_back();
    } else if (!drafts.empty()) {
      drafts.back().supplement(operation, data);
    }
  }
  std::vector<Scte35> sections;
  sections.reserve(drafts.size());
  for (const SpliceDraft& draft : drafts) sections.push_back({draft.section(), 1ms * draft.pre_roll});
  return sections;
}

// The multiplexer's map is in one packet, unless it lists about thirty tracks. It is then left as it is.
void SpliceInserter::list_in(MutableBytes packets) const {
  constexpr std::size_t kSectionAt = 5;
  for (; packets.size() >= kTsBytes; packets = packets.subspan(kTsBytes)) {
    FieldReader in{packets.first(kTsBytes)};
    if ((in.number(3) & 0x5FFFU) != (0x4000U | kMapPid) || (in.number(2) & 0x30FFU) != 0x1000) continue;
    const std::size_t length = in.number(3) & 0xFFFU;
    constexpr std::size_t kAdded = 11;
    if (kSectionAt + 3 + length + kAdded > kTsBytes) continue;
    FieldReader old{in.take(length - 4)};
    FieldWriter map;
    map.add(old.take(7));
    const std::uint64_t described = old.number(2);
    map.number(2, described + 6).add(old.take(described & 0xFFFU)).number(2, 0x0504).number(4, kCuei);
    map.add(old.rest).number(1, kSpliceType).number(2, 0xE000U | kSplicePid).number(2, 0xF000);
    std::ranges::copy(map.as_section(2, 0xB000), packets.begin() + kSectionAt);
  }
}

SpliceBytes SpliceInserter::packets_of(Bytes section) {
  FieldWriter out;
  for (bool first = true; !section.empty(); first = false) {
    out.number(1, kTsSync)
        .number(2, (first ? 0x4000U : 0U) | kSplicePid)
        .number(1, 0x10U | continuity_++ % 16U);
    if (first) out.number(1, 0);
    const std::size_t room = kTsBytes - out.bytes.size() % kTsBytes, size = std::min(room, section.size());
    out.add(std::exchange(section, section.subspan(size)).first(size)).add(SpliceBytes(room - size, 0xFF));
  }
  return out.bytes;
}

}  // namespace fabric::gateway
