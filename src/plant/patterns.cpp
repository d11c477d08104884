#include "plant/patterns.h"

#include <fnmatch.h>

#include <algorithm>
#include <clocale>

#include "plant/text.h"

namespace fabric {
namespace {

// In UTF-8, so that ? and [] each stand for a whole letter.
bool fits_pattern(const std::string& pattern, const std::string& text) {
  static const locale_t kUtf8 = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const locale_t usual = uselocale(kUtf8);
  const bool fits = fnmatch(pattern.c_str(), text.c_str(), FNM_CASEFOLD) == 0;
  uselocale(usual);
  return fits;
}

}  // namespace

Patterns split_patterns(const std::string& list) {
  Patterns patterns(1);
  for (std::size_t at = 0; at < list.size(); ++at) {
    if (list[at] == ',' && list[at + 1] != ' ' && (at == 0 || list[at - 1] != '\\')) {
      patterns.emplace_back();
    } else {
      patterns.back() += list[at];
    }
  }
  return patterns;
}

bool matches_any(const Patterns& patterns, const std::string& text) {
  if (patterns.empty()) return true;
  const std::string folded = fold_name(text);
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    const std::string wanted = fold_name(pattern);
    // Folding makes two letters of some, such as of a sharp s, so the name is also tried as it stands.
    return wanted == folded || fits_pattern(wanted, folded) ||
           (text != folded && fits_pattern(pattern, text));
  });
}

}  // namespace fabric
