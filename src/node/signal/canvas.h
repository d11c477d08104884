// Draws boxes and text on a 4:2:2 picture. Across, everything is measured in pixel groups of two pixels.
#pragma once

#include <string_view>

#include "base/io/bytes.h"
#include "base/io/format.h"

namespace fabric {

struct Colour {
  std::uint8_t y;
  std::uint8_t cb;
  std::uint8_t cr;
};

inline constexpr Colour kBlack{16, 128, 128};
inline constexpr Colour kWhite{235, 128, 128};

// Hue is in turns and the others run from 0 to 1.
Colour colour_of(double hue, double saturation, double brightness);

struct Box {
  std::size_t left;
  std::size_t top;
  std::size_t width;
  std::size_t height;
};

class Canvas {
 public:
  Canvas(const Format& format, MutableBytes picture) : format_(format), picture_(picture) {}

  std::size_t width() const { return format_.width / 2; }
  std::size_t height() const { return format_.height; }

  // What falls outside the picture is left out.
  void fill(Box box, Colour colour);

  // White capitals on black, centred in `box` and as large as fit.
  void write(Box box, std::string_view text);

 private:
  const Format& format_;
  MutableBytes picture_;
};

}  // namespace fabric
