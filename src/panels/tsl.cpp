#include "panels/tsl.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <utility>

namespace fabric::panels::tsl {
namespace {

constexpr char kDle = '\xFE';
constexpr char kStx = 0x02;
constexpr unsigned kWideText = 1U << 8U;       // of the version and flags, read as one word
constexpr unsigned kScreenControl = 2U << 8U;  // likewise
constexpr unsigned kFullBrightness = 3U << 6U;
constexpr unsigned kHalfBrightness = 2U << 6U;
constexpr unsigned kControlData = 1U << 15U;
constexpr std::size_t kHeadBytes = 6;  // of a packet, and of a display
constexpr std::size_t kLongestLabel = (kLongestPacket - 2 * kHeadBytes) / 2;

std::uint16_t word_at(std::string_view bytes, std::size_t at) {
  return boost::endian::load_little_u16(reinterpret_cast<const unsigned char*>(bytes.data()) + at);
}

std::string words(std::initializer_list<std::size_t> values) {
  std::string bytes;
  for (const std::size_t value : values) bytes += {static_cast<char>(value), static_cast<char>(value >> 8U)};
  return bytes;
}

std::optional<std::vector<Display>> parse_bare(std::string_view packet) {
  if (packet.size() < kHeadBytes || word_at(packet, 0) != packet.size() - 2) return std::nullopt;
  std::vector<Display> displays;
  if ((word_at(packet, 2) & kScreenControl) != 0) return displays;
  for (std::string_view rest = packet.substr(kHeadBytes); !rest.empty();) {
    if (rest.size() >= 4 && (word_at(rest, 2) & kControlData) != 0) break;  // version 5.0 gives it no length
    if (rest.size() < kHeadBytes || rest.size() - kHeadBytes < word_at(rest, 4)) return std::nullopt;
    displays.push_back(
        {word_at(packet, 4), word_at(rest, 0), {static_cast<std::uint8_t>(word_at(rest, 2) & Lamps::kMask)}});
    rest.remove_prefix(kHeadBytes + word_at(rest, 4));
  }
  return displays;
}

}  // namespace

// A bare packet of 768 bytes begins as a wrapped one does, so that reading comes first.
std::optional<std::vector<Display>> parse(std::string_view packet) {
  if (auto displays = parse_bare(packet); displays || !packet.starts_with("\xFE\x02")) return displays;
  Deframer deframer;
  std::optional<std::string> unwrapped;
  for (const char byte : packet) unwrapped = deframer.add(byte);
  return parse_bare(unwrapped.value_or(""));
}

std::string write(const Display& display, std::string_view label) {
  std::string text(label.substr(0, kLongestLabel));
  const bool wide = std::ranges::any_of(text, [](unsigned char c) { return c > 0x7F; });
  if (wide) {
    for (const char16_t unit : boost::locale::conv::utf_to_utf<char16_t>(std::exchange(text, {})))
      text += words({unit});
  }
  return words({2 * kHeadBytes - 2 + text.size(), wide ? kWideText : 0, display.screen, display.index,
                (display.lamps.remembered ? kHalfBrightness : kFullBrightness) | display.lamps.bits,
                text.size()}) +
         text;
}

// Only its count says where it ends. What cannot be a count is given up, as a packet that is malformed.
std::optional<std::string> Deframer::add_bare(char byte) {
  bare_ += byte;
  if (bare_.size() < 2 || (word_at(bare_, 0) <= kLongestPacket && bare_.size() - 2 < word_at(bare_, 0)))
    return std::nullopt;
  return std::exchange(bare_, {});
}

std::optional<std::string> Deframer::add(char byte) {
  const bool after_dle = std::exchange(escaped_, byte == kDle && !(escaped_ && packet_));
  const bool is_within_bare = bare_.size() > 2 && word_at(bare_, 0) <= kLongestPacket;
  if (after_dle && byte == kStx && (wraps_ || !is_within_bare)) {
    wraps_ = true;
    return std::exchange(packet_, "");
  }
  if (!wraps_) return add_bare(byte);
  if (escaped_ || !packet_) return std::nullopt;
  *packet_ += byte;
  if (packet_->size() < 2 || packet_->size() - 2 < word_at(*packet_, 0)) return std::nullopt;
  return std::exchange(packet_, std::nullopt);
}

}  // namespace fabric::panels::tsl
