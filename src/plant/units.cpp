#include "plant/units.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>
#include <optional>
#include <stdexcept>

#include "base/io/ids.h"

namespace fabric {
namespace {

struct Unit {
  std::string_view name;
  double size;
};

std::optional<std::int64_t> quantity(std::string_view text, std::initializer_list<Unit> units) {
  double value = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{}) return std::nullopt;
  for (const Unit& unit : units) {
    if (trim({rest, text.end()}) == unit.name && std::abs(value * unit.size) < 1e15) {
      return std::llround(value * unit.size);
    }
  }
  return std::nullopt;
}

std::optional<std::int64_t> whole(std::string_view text) {
  std::uint32_t value = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || rest != text.end()) return std::nullopt;
  return value;
}

// Before any is made, since a short pattern could ask for more memory than the host has.
void check_count(std::size_t count, std::size_t longest) {
  if (count > kMaxFlows) throw std::invalid_argument(fmt::format("it gives more than {} names", kMaxFlows));
  if (count * longest > kMaxExpandedBytes) throw std::invalid_argument(kExpandsTooFar);
}

std::vector<std::string> choices(std::string_view inside) {
  const std::size_t dots = inside.find("..");
  if (dots == std::string_view::npos) {
    const std::vector<std::string_view> parts = split(inside, ',');
    if (parts.size() > 1) return {parts.begin(), parts.end()};
    throw std::invalid_argument(fmt::format("{{{}}} is not a range, a choice or a list in `each`", inside));
  }
  const auto first = whole(inside.substr(0, dots));
  const auto last = whole(inside.substr(dots + 2));
  if (!first || !last || *first > *last) {
    throw std::invalid_argument(fmt::format("{{{}}} is not a rising range such as {{1..8}}", inside));
  }
  std::vector<std::string> numbers;
  const std::size_t width = inside.front() == '0' ? dots : 1;
  check_count(*last - *first + 1, width);
  numbers.reserve(*last - *first + 1);
  for (std::int64_t n = *first; n <= *last; ++n) {
    const fmt::format_int digits(n);
    numbers.emplace_back(width - std::min(width, digits.size()), '0').append(digits.data(), digits.size());
  }
  return numbers;
}

}  // namespace

bool is_ipv4(const std::string& address) {
  in_addr parsed{};
  return address.find('\0') == std::string::npos && inet_pton(AF_INET, address.c_str(), &parsed) == 1;
}

bool is_multicast(const std::string& address) {
  return is_ipv4(address) && IN_MULTICAST(ntohl(inet_addr(address.c_str())));
}

std::string_view trim(std::string_view text) {
  constexpr std::string_view kSpace = " \t\r\n";
  const std::size_t first = text.find_first_not_of(kSpace);
  if (first == std::string_view::npos) return text.substr(0, 0);
  return text.substr(first, text.find_last_not_of(kSpace) - first + 1);
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (;;) {
    const std::size_t end = text.find(separator);
    parts.push_back(trim(text.substr(0, end)));
    if (end == std::string_view::npos) return parts;
    text.remove_prefix(end + 1);
  }
}

double parse_number(std::string_view text) {
  double value = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc{} && rest == text.end() && std::isfinite(value)) return value;
  throw std::invalid_argument(fmt::format("\"{}\" is not a number", text));
}

std::uint32_t parse_whole(std::string_view text, std::uint32_t most) {
  const std::optional<std::int64_t> value = whole(text);
  if (value && *value <= most) return *value;
  throw std::invalid_argument(fmt::format("\"{}\" is not a whole number up to {}", text, most));
}

Nanos parse_duration(std::string_view text) {
  if (text == "0") return 0ns;
  const std::vector<std::string_view> terms = split(text, '+');
  Nanos sum{0};
  for (const std::string_view term : terms) {
    const auto value = quantity(term, {{"ns", 1}, {"us", 1e3}, {"µs", 1e3}, {"ms", 1e6}, {"s", 1e9}});
    if (!value || terms.size() > 8) {
      throw std::invalid_argument(
          fmt::format("\"{}\" is not a time such as \"1.5ms\" (ns, us, ms or s)", text));
    }
    sum += Nanos{*value};
  }
  return sum;
}

std::int64_t parse_bit_rate(std::string_view text) {
  const auto value = quantity(text, {{"bit/s", 1}, {"kbit/s", 1e3}, {"Mbit/s", 1e6}, {"Gbit/s", 1e9}});
  if (value && *value > 0) return *value;
  throw std::invalid_argument(
      fmt::format("\"{}\" is not a rate such as \"100Mbit/s\" or \"10Gbit/s\"", text));
}

Rate parse_rate(std::string_view text) {
  if (text == "23.976" || text == "23.98") return {24'000, 1001};
  if (text == "29.97") return {30'000, 1001};
  if (text == "59.94") return {60'000, 1001};
  const std::vector<std::string_view> parts = split(text, '/');
  const std::int64_t num = whole(parts[0]).value_or(0);
  const std::int64_t den = parts.size() == 1 ? 1 : whole(parts[1]).value_or(0);
  if (parts.size() > 2 || den < 1 || den > 1001 || num < den || num > 240 * den) {
    throw std::invalid_argument(
        fmt::format("\"{}\" is not a frame rate from 1 to 240, such as 50, 59.94 or \"60000/1001\"", text));
  }
  return {num / std::gcd(num, den), den / std::gcd(num, den)};
}

std::vector<std::string> expand_braces(std::string_view pattern) {
  std::vector<std::string> names{""};
  std::size_t longest = 0;
  for (std::size_t open = 0; (open = pattern.find('{')) != std::string_view::npos;) {
    const std::size_t close = pattern.find('}', open);
    if (close == std::string_view::npos) throw std::invalid_argument("a { is not closed");
    if (pattern.find('{', open + 1) < close)
      throw std::invalid_argument("braces cannot be nested; write the patterns as an array");
    const std::vector<std::string> endings = choices(pattern.substr(open + 1, close - open - 1));
    longest += open + std::ranges::max(endings, {}, &std::string::size).size();
    check_count(names.size() * endings.size(), longest);
    std::vector<std::string> longer;
    longer.reserve(names.size() * endings.size());
    for (std::string& name : names) {
      name += pattern.substr(0, open);
      for (const std::string& ending : endings) longer.push_back(name + ending);
    }
    names = std::move(longer);
    pattern.remove_prefix(close + 1);
  }
  check_count(names.size(), longest + pattern.size());
  for (std::string& name : names) name += pattern;
  return names;
}

}  // namespace fabric
