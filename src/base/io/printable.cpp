#include "base/io/printable.h"

#include <fmt/core.h>

#include <boost/locale/utf.hpp>

namespace fabric {
namespace {

namespace utf = boost::locale::utf;

// Some terminals obey U+0080 to U+009F as they do escape sequences. The others break a line, or reverse the
// rest of it.
constexpr bool is_control(utf::code_point c) {
  return c < 0x20 || (c >= 0x7F && c <= 0x9F) || (c >= 0x2028 && c <= 0x202E) || (c >= 0x2066 && c <= 0x2069);
}

template <class Replace>
std::string replace_controls(std::string_view text, Replace replace) {
  std::string safe;
  safe.reserve(text.size());
  for (auto next = text.begin(); next != text.end();) {
    const auto start = next;
    const utf::code_point c = utf::utf_traits<char>::decode(next, text.end());
    if (c == utf::illegal || c == utf::incomplete) {
      safe += '?';
      next = start + 1;
    } else if (is_control(c)) {
      safe += replace(c);
    } else {
      safe.append(start, next);
    }
  }
  return safe;
}

}  // namespace

std::string printable_line(std::string_view text) {
  return replace_controls(text, [](utf::code_point) { return '?'; });
}

std::string printable(std::string_view text) {
  return replace_controls(text, [](utf::code_point c) { return c == '\n' ? '\n' : '?'; });
}

std::string printable_json(std::string_view json) {
  return replace_controls(json, [](utf::code_point c) { return fmt::format("\\u{:04x}", c); });
}

}  // namespace fabric
