#include "node/signal/timecode.h"

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/io/format.h"

namespace fabric {
namespace {

constexpr std::size_t kHeaderBytes = 8;
constexpr std::size_t kTimecodeBytes = 32;
constexpr std::size_t kExtraBytes = 20;
static_assert(kHeaderBytes + kTimecodeBytes + kExtraBytes <= kGeneratedDataBytes);
constexpr std::uint32_t kAnyLineAndOffset = 0x7FFFFF00;

// Bit 8 of a byte's word makes its parity even, and bit 9 is the opposite of bit 8.
constexpr auto kWords = [] {
  std::array<std::uint16_t, 256> words{};
  for (unsigned byte = 0; byte < 256; ++byte) words[byte] = byte | (__builtin_parity(byte) ? 0x100 : 0x200);
  return words;
}();

// One ancillary packet. Every four 10-bit words make five bytes, and both of our packets end on such a group.
template <std::size_t kCount>
void write_packet(std::uint8_t did, std::uint8_t sdid, const std::array<std::uint8_t, kCount>& user,
                  std::uint8_t* out) {
  static_assert(kCount % 4 == 0);
  std::array<std::uint64_t, kCount + 4> words{kWords[did], kWords[sdid], kWords[kCount]};
  std::uint64_t sum = words[0] + words[1] + words[2];
  for (std::size_t i = 0; i < kCount; ++i) sum += words[3 + i] = kWords[user[i]];
  words.back() = (sum & 0x1FF) | (~sum & 0x100) << 1;

  boost::endian::store_big_u32(out, kAnyLineAndOffset);
  for (std::size_t i = 0; i < words.size(); i += 4) {
    boost::endian::store_big_u40(out + 4 + i / 4 * 5,
                                 words[i] << 30 | words[i + 1] << 20 | words[i + 2] << 10 | words[i + 3]);
  }
}

// Each word carries four bits of the timecode in its upper half: digits and user bits by turns.
std::array<std::uint8_t, 16> timecode_words(const Timecode& code, std::uint32_t user_bits) {
  // Above 30 frames a second the digits count pairs, and a flag tells the two frames apart.
  const std::uint32_t group = (code.frames_per_second + 29) / 30;
  const std::uint32_t frames = code.frames / group;
  std::array<std::uint32_t, 8> digits{frames % 10,       frames / 10,       code.seconds % 10,
                                      code.seconds / 10, code.minutes % 10, code.minutes / 10,
                                      code.hours % 10,   code.hours / 10};
  digits[code.frames_per_second % 25 == 0 ? 7 : 3] |= (code.frames % group & 1) << 3;

  std::array<std::uint8_t, 16> words{};
  for (std::size_t i = 0; i < digits.size(); ++i) {
    words[2 * i] = digits[i] << 4;
    words[2 * i + 1] = (user_bits >> 4 * i & 0xF) << 4;
  }
  return words;
}

}  // namespace

Timecode::Timecode(TimeOfDay time, Rate rate)
    : frames_per_second(whole_frames_per_second(rate)),
      frames(time.frame),
      seconds(time.second % 60),
      minutes(time.second / 60 % 60),
      hours(time.second / 3600 % 24) {}

Timecode::Timecode(FrameNumber frame, Rate rate)
    : Timecode(
          TimeOfDay{frame.value / whole_frames_per_second(rate), frame.value % whole_frames_per_second(rate)},
          rate) {}

std::size_t write_timecode(const Timecode& timecode, std::uint32_t user_bits,
                           std::optional<std::uint64_t> extra, MutableBytes out) {
  const std::uint64_t length = kTimecodeBytes + (extra ? kExtraBytes : 0);
  if (out.size() < kHeaderBytes + length) return 0;
  std::fill_n(out.data(), kHeaderBytes + length, 0);
  boost::endian::store_big_u64(out.data(), length << 32 | (extra ? 2U : 1U) << 24);
  write_packet(0x60, 0x60, timecode_words(timecode, user_bits), out.data() + kHeaderBytes);
  if (extra) {
    std::array<std::uint8_t, 8> bytes{};
    boost::endian::store_big_u64(bytes.data(), *extra);
    write_packet(0x52, 0x01, bytes, out.data() + kHeaderBytes + kTimecodeBytes);  // a DID left to users
  }
  return kHeaderBytes + length;
}

}  // namespace fabric
