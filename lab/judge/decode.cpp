#include "lab/judge/decode.h"

#include <algorithm>
#include <bitset>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <utility>

#include "lab/judge/grid.h"

namespace fabric::lab {
namespace {

using boost::endian::load_big_u32;
using boost::endian::load_big_u40;
using boost::endian::load_big_u64;

constexpr std::int64_t kBlockSamples = 48;
constexpr std::size_t kTimeOffset = 16;
constexpr std::size_t kHeaderBytes = 32;

std::uint64_t word_at(const std::uint8_t* bytes, std::size_t index) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes + 8 * index, sizeof word);
  return word;
}

std::uint64_t hash(std::uint64_t value) {
  const std::uint64_t product = value * 0x9E3779B97F4A7C15;
  return product ^ product >> 32;
}

// What one picture or block must hold.
class Pattern {
 public:
  Pattern(std::uint32_t identity, std::int64_t position)
      : identity_(identity),
        position_(position),
        key_(hash(hash(position) + identity)),
        step_(hash(key_) | 1) {}

  bool names(const std::uint8_t* block) const {
    return word_at(block, 0) == word(0) && word_at(block, 1) == word(1);
  }
  bool vouches_for_time(const std::uint8_t* block) const {
    return word_at(block, 3) == hash(word_at(block, 2) ^ key_);
  }

  bool matches(Bytes block) const {
    using Pair = std::uint64_t __attribute__((vector_size(16)));
    Pair expected{word(4), word(5)};
    Pair wrong{};
    std::size_t at = kHeaderBytes;
    for (Pair seen; at + sizeof seen <= block.size(); at += sizeof seen, expected += 2 * step_) {
      std::memcpy(&seen, block.data() + at, sizeof seen);
      wrong |= seen ^ expected;
    }
    return (wrong[0] | wrong[1]) == 0 && names(block.data()) && vouches_for_time(block.data()) &&
           matches_untimed(at, block.subspan(at));
  }

  // For bytes from `offset` on, leaving out the capture time and its check.
  bool matches_untimed(std::size_t offset, Bytes part) const {
    for (const std::uint8_t byte : part) {
      const bool timed = offset >= kTimeOffset && offset < kHeaderBytes;
      if (!timed && byte != static_cast<std::uint8_t>(word(offset / 8) >> offset % 8 * 8)) return false;
      ++offset;
    }
    return true;
  }

 private:
  std::uint64_t word(std::size_t index) const {
    if (index == 0) return key_ << 32 | identity_;
    return index == 1 ? position_ : key_ + index * step_;
  }

  std::uint32_t identity_;
  std::uint64_t position_;
  std::uint64_t key_;
  std::uint64_t step_;
};

Reading header_of(const std::uint8_t* block) {
  const TrueTime captured{Nanos{static_cast<std::int64_t>(word_at(block, 2))}};
  return {static_cast<std::uint32_t>(word_at(block, 0)), static_cast<std::int64_t>(word_at(block, 1)),
          captured, captured};
}

// How many samples come before the first block that starts in `bytes`.
std::optional<std::int64_t> find_block(Bytes bytes, std::size_t instant_bytes, std::int64_t expected_first) {
  const std::int64_t guess = kBlockSamples - expected_first % kBlockSamples;
  for (std::int64_t tried = 0; tried < kBlockSamples; ++tried) {
    const std::int64_t lead = (guess + tried) % kBlockSamples;
    const std::uint8_t* block = bytes.data() + lead * instant_bytes;
    const Reading header = header_of(block);
    if (Pattern(header.identity, header.position).names(block)) return lead;
  }
  return std::nullopt;
}

// As much of a block's header as some channels hold.
struct PartialHeader {
  std::array<std::uint8_t, kHeaderBytes> bytes{};
  std::bitset<kHeaderBytes> seen;
};

// `part` is one block's sound, but for its first `skipped` samples.
bool matches_mapped(const Pattern& pattern, const MappedSound& sound, std::size_t skipped, Bytes part,
                    PartialHeader& header) {
  const std::size_t depth = sound.level.sample_bytes;
  const std::size_t kept = std::min(sound.flow.sample_bytes, sound.level.sample_bytes);
  for (std::size_t instant = skipped; !part.empty(); ++instant) {
    for (const int origin : std::span(sound.origins).first(sound.level.channels)) {
      const Bytes sample = std::exchange(part, part.subspan(depth)).first(depth);
      if (origin == MappedSound::kReplaced) continue;
      const std::size_t offset = (instant * sound.flow.channels + origin) * sound.flow.sample_bytes;
      if (!pattern.matches_untimed(offset, sample.first(kept)) || (kept < depth && sample.back() != 0))
        return false;
      for (std::size_t at = offset; at < std::min(offset + kept, kHeaderBytes); ++at) {
        header.bytes[at] = sample[at - offset];
        header.seen[at] = true;
      }
    }
  }
  return true;
}

// The user words of one ancillary packet, if its header, parity bits, checksum and padding are right.
template <std::size_t kCount>
std::optional<std::array<std::uint8_t, kCount>> unpack(Bytes packet, std::uint8_t did, std::uint8_t sdid) {
  std::array<std::uint32_t, kCount + 4> words{};
  for (std::size_t i = 0; i < words.size(); i += 4) {
    const std::uint64_t group = load_big_u40(packet.data() + 4 + i / 4 * 5);
    for (std::size_t j = 0; j < 4; ++j) words[i + j] = group >> (30 - 10 * j) & 0x3FF;
  }
  bool good = load_big_u32(packet.data()) == 0x7FFFFF00 && (words[0] & 0xFF) == did &&
              (words[1] & 0xFF) == sdid && (words[2] & 0xFF) == kCount;
  std::uint32_t sum = 0;
  for (std::size_t i = 0; i + 1 < words.size(); ++i) {
    good &= words[i] >> 8 == 2U - __builtin_parity(words[i] & 0xFF);
    sum = (sum + words[i]) & 0x1FF;
  }
  good &= words.back() == (sum < 0x100 ? sum | 0x200 : sum);
  for (const std::uint8_t padding : packet.subspan(4 + words.size() / 4 * 5)) good &= padding == 0;
  if (!good) return std::nullopt;

  std::array<std::uint8_t, kCount> user{};
  std::copy_n(words.begin() + 3, kCount, user.begin());
  return user;
}

// The timecode's eight digits as one number, least significant first, with the flag for the odd frame.
std::uint32_t timecode_digits(std::int64_t frame, std::int64_t whole_rate) {
  const auto decimal = [](std::int64_t value) {
    return static_cast<std::uint32_t>(value / 10 << 4 | value % 10);
  };
  const std::int64_t second = frame / whole_rate;
  const std::int64_t in_second = frame % whole_rate;
  const std::int64_t per_count = (whole_rate - 1) / 30 + 1;
  const std::uint32_t odd = in_second % per_count % 2;
  return decimal(in_second / per_count) | decimal(second % 60) << 8 | decimal(second / 60 % 60) << 16 |
         decimal(second / 3600 % 24) << 24 | odd << (whole_rate % 25 == 0 ? 31 : 15);
}

// The number nearest to `near` that ends in the low `bits` of `low`.
std::int64_t widen(std::uint64_t low, int bits, std::int64_t near) {
  return near + (static_cast<std::int64_t>((low - near) << (64 - bits)) >> (64 - bits));
}

}  // namespace

std::optional<Reading> decode_picture(Bytes bytes) {
  if (bytes.size() < kHeaderBytes) return std::nullopt;
  const Reading reading = header_of(bytes.data());
  if (!Pattern(reading.identity, reading.position).matches(bytes)) return std::nullopt;
  return reading;
}

std::optional<Reading> decode_data(Bytes bytes, std::int64_t whole_rate, std::int64_t near_frame,
                                   TrueTime near_time) {
  // The first two bytes extend the RTP sequence number, which is the sender's to set.
  if (bytes.size() != 60 || load_big_u64(bytes.data()) << 16 != 0x0034'0200'0000'0000) return std::nullopt;
  const auto timecode = unpack<16>(bytes.subspan(8, 32), 0x60, 0x60);
  const auto extra = unpack<8>(bytes.subspan(40), 0x52, 0x01);
  if (!timecode || !extra) return std::nullopt;

  Reading reading;
  std::uint32_t digits = 0;
  for (std::size_t i = 0; i < 8; ++i) {
    if ((((*timecode)[2 * i] | (*timecode)[2 * i + 1]) & 0xF) != 0) return std::nullopt;
    digits |= static_cast<std::uint32_t>((*timecode)[2 * i] >> 4) << 4 * i;
    reading.identity |= static_cast<std::uint32_t>((*timecode)[2 * i + 1] >> 4) << 4 * i;
  }
  const std::uint64_t frame_and_time = load_big_u64(extra->data());
  reading.position = widen(frame_and_time >> 48, 16, near_frame);
  reading.captured = reading.captured_by_end =
      TrueTime{Nanos{widen(frame_and_time, 48, epoch_ns(near_time))}};
  if (digits != timecode_digits(reading.position, whole_rate)) return std::nullopt;
  return reading;
}

std::optional<Reading> SampleDecoder::decode(Bytes bytes, std::size_t instant_bytes,
                                             std::int64_t expected_first) {
  const std::size_t block_bytes = kBlockSamples * instant_bytes;
  if (bytes.size() < 2 * block_bytes) return std::nullopt;
  const auto lead = find_block(bytes, instant_bytes, expected_first);
  if (!lead) return std::nullopt;

  std::size_t at = *lead * instant_bytes;
  Reading reading = header_of(bytes.data() + at);
  Block block{reading.identity, reading.position};
  if (!check_part({block.identity, block.position - kBlockSamples}, block_bytes - at, bytes.first(at)))
    return std::nullopt;
  for (; at + block_bytes <= bytes.size(); at += block_bytes, block.position += kBlockSamples) {
    if (!Pattern(block.identity, block.position).matches(bytes.subspan(at, block_bytes))) return std::nullopt;
  }
  if (!check_part(block, 0, bytes.subspan(at))) return std::nullopt;

  const auto duration = [](std::int64_t samples) {
    return Nanos{static_cast<std::int64_t>(kSampleNanos * samples)};
  };
  reading.position -= *lead;
  reading.captured -= duration(*lead);
  reading.captured_by_end = header_of(bytes.data() + at - block_bytes).captured -
                            duration(block.position - kBlockSamples - reading.position);
  return reading;
}

std::optional<Reading> decode_mapped(Bytes bytes, const MappedSound& sound, std::uint32_t identity,
                                     std::int64_t first_sample) {
  Reading reading{identity, first_sample};
  const std::size_t instant_bytes = sound.level.instant_bytes();
  for (std::int64_t sample = first_sample; !bytes.empty();) {
    const std::int64_t skipped = sample % kBlockSamples;
    const Bytes part = bytes.first(std::min(bytes.size(), (kBlockSamples - skipped) * instant_bytes));
    const Pattern pattern(identity, sample - skipped);
    PartialHeader header;
    if (!matches_mapped(pattern, sound, skipped, part, header)) return std::nullopt;
    if ((header.seen >> kTimeOffset).count() == kHeaderBytes - kTimeOffset) {
      if (!pattern.vouches_for_time(header.bytes.data())) return std::nullopt;
      const Nanos since_first{static_cast<std::int64_t>(kSampleNanos * (sample - skipped - first_sample))};
      reading.captured_by_end = header_of(header.bytes.data()).captured - since_first;
      if (reading.captured == TrueTime{}) reading.captured = reading.captured_by_end;
    }
    bytes = bytes.subspan(part.size());
    sample += kBlockSamples - skipped;
  }
  return reading;
}

bool SampleDecoder::check_part(Block block, std::size_t offset, Bytes part) {
  if (part.empty()) return true;
  const Pattern pattern(block.identity, block.position);
  if (!pattern.matches_untimed(offset, part)) return false;
  if (offset >= kHeaderBytes) return true;

  const std::size_t size = std::min(part.size(), kHeaderBytes - offset);
  std::copy_n(part.begin(), size, split_header_.begin() + offset);
  const bool has_start = offset <= kTimeOffset || split_block_ == block;
  split_block_ = offset == 0 ? block : Block{};
  return !has_start || offset + size < kHeaderBytes || pattern.vouches_for_time(split_header_.data());
}

}  // namespace fabric::lab
