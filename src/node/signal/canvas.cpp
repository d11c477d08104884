#include "node/signal/canvas.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cctype>
#include <cmath>
#include <cstring>

namespace fabric {
namespace {

// Three dots by five: one octal digit a row, from the top.
constexpr std::string_view kLetters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ-:._/ ";
constexpr std::array<std::uint16_t, kLetters.size()> kGlyphs = {
    075557, 026227, 071747, 071717, 055711, 074717, 074757, 071122, 075757, 075717, 025755,
    065656, 034443, 065556, 074647, 074644, 034553, 055755, 072227, 011152, 055655, 044447,
    057755, 065555, 025552, 065644, 025573, 065655, 034216, 072222, 055557, 055552, 055775,
    055255, 055222, 071247, 000700, 002020, 000002, 000007, 011244, 000000};
constexpr std::uint16_t kUnknownGlyph = 061202;

std::uint16_t glyph_of(char letter) {
  const auto at = kLetters.find(static_cast<char>(std::toupper(static_cast<unsigned char>(letter))));
  return at == std::string_view::npos ? kUnknownGlyph : kGlyphs[at];
}

std::array<std::uint8_t, 5> pixel_group(Colour colour, std::uint32_t depth) {
  if (depth == 8) return {colour.cb, colour.y, colour.cr, colour.y};
  const std::uint64_t y = colour.y;
  std::array<std::uint8_t, 5> group{};
  boost::endian::store_big_u40(
      group.data(), std::uint64_t{colour.cb} << 32 | y << 22 | std::uint64_t{colour.cr} << 12 | y << 2);
  return group;
}

}  // namespace

Colour colour_of(double hue, double saturation, double brightness) {
  const auto channel = [&](double turn) {
    const double sector = std::fmod(turn + hue * 6, 6);
    return brightness * (1 - saturation * std::clamp(std::min(sector, 4 - sector), 0.0, 1.0));
  };
  const double red = channel(5);
  const double blue = channel(1);
  const double luma = 0.2126 * red + 0.7152 * channel(3) + 0.0722 * blue;  // BT.709
  return {static_cast<std::uint8_t>(std::lround(16 + 219 * luma)),
          static_cast<std::uint8_t>(std::lround(128 + 224 * (blue - luma) / 1.8556)),
          static_cast<std::uint8_t>(std::lround(128 + 224 * (red - luma) / 1.5748))};
}

void Canvas::fill(Box box, Colour colour) {
  const std::size_t right = std::min(box.left + box.width, width());
  const std::size_t bottom = std::min(box.top + box.height, height());
  if (box.left >= right || box.top >= bottom) return;
  const std::size_t group_bytes = format_.group_bytes();
  const std::size_t bytes = (right - box.left) * group_bytes;
  const auto group = pixel_group(colour, format_.depth);
  std::uint8_t* first = picture_.data() + box.top * format_.row_bytes() + box.left * group_bytes;
  for (std::size_t at = 0; at < bytes; at += group_bytes) std::memcpy(first + at, group.data(), group_bytes);
  for (std::size_t row = 1; row < bottom - box.top; ++row) {
    std::memcpy(first + row * format_.row_bytes(), first, bytes);
  }
}

void Canvas::write(Box box, std::string_view text) {
  text = text.substr(0, box.width / 4);
  const std::size_t columns = text.size() * 4 + 1;
  const std::size_t across = std::max<std::size_t>(1, std::min(box.width / columns, box.height / 14));
  const std::size_t down = std::clamp<std::size_t>(box.height / 7, 1, across * 2);
  const Box label{box.left + (box.width - std::min(box.width, columns * across)) / 2,
                  box.top + (box.height - std::min(box.height, 7 * down)) / 2, columns * across, 7 * down};
  fill(label, kBlack);
  for (std::size_t i = 0; i < text.size(); ++i) {
    const std::uint16_t glyph = glyph_of(text[i]);
    for (std::size_t dot = 0; dot < 15; ++dot) {
      if ((glyph >> (14 - dot) & 1) == 0) continue;
      fill({label.left + (1 + i * 4 + dot % 3) * across, label.top + (1 + dot / 3) * down, across, down},
           kWhite);
    }
  }
}

}  // namespace fabric
