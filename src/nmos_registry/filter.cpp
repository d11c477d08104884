// NOLINTBEGIN(misc-no-recursion): JSON and RQL are both refused beyond a small depth
#include "nmos_registry/filter.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>

#include "nmos/ids.h"

namespace fabric::nmos {
namespace {

namespace json = boost::json;

// Values are compared as text, and those of tags without regard to case.
std::string folded(std::string_view path, std::string text) {
  if (path.starts_with("tags.")) boost::to_lower(text, std::locale::classic());
  return text;
}

std::string text_of(std::string_view path, const json::value& leaf) {
  if (leaf.is_int64()) return std::to_string(leaf.get_int64());
  return folded(path, leaf.is_string() ? std::string(leaf.get_string()) : json::serialize(leaf));
}

std::optional<double> number_of(std::string_view text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

std::partial_ordering compare(const json::value& leaf, const std::string& text, const std::string& given) {
  if (leaf.is_number()) {
    const auto number = number_of(given);
    return number ? leaf.to_number<double>() <=> *number : std::partial_ordering::unordered;
  }
  if (!leaf.is_string()) return std::partial_ordering::unordered;
  const auto time = parse_tai(text);
  const auto other = parse_tai(given);
  return time && other ? *time <=> *other : text <=> given;
}

}  // namespace

Signature::Signature(const json::value& resource) {
  std::string path;
  add(path, resource);
}

Signature::Key Signature::key_of(std::string_view path, std::string_view value) {
  const std::hash<std::string_view> hash;
  const std::uint64_t mixed = hash(path) * 31 + hash(value);
  const auto bit = [mixed](unsigned shift) { return static_cast<std::uint16_t>((mixed >> shift) % kBits); };
  return {bit(0), bit(16), bit(32)};
}

void Signature::add(std::string& path, const json::value& value) {
  if (value.is_array()) {
    for (const json::value& item : value.get_array()) add(path, item);
  } else if (value.is_object()) {
    const std::size_t length = path.size();
    for (const auto& [key, inner] : value.get_object()) {
      add(path.append(length == 0 ? "" : ".").append(key), inner);
      path.resize(length);
    }
  } else {
    for (const std::uint16_t bit : key_of(path, text_of(path, value))) bits_.set(bit);
  }
}

Filter::Filter(Test test, std::string path, std::string value)
    : test_(test),
      path_(std::move(path)),
      value_(folded(path_, std::move(value))),
      key_(Signature::key_of(path_, value_)) {}

bool Filter::may_match(const Signature& signature) const {
  const auto may = [&](const Filter& part) { return part.may_match(signature); };
  if (test_ == Test::equal) return signature.may_have(key_);
  if (test_ == Test::all) return std::ranges::all_of(parts_, may);
  return test_ != Test::any || std::ranges::any_of(parts_, may);
}

bool Filter::matches(const json::value& resource) const {
  const auto holds = [&](const Filter& part) { return part.matches(resource); };
  if (test_ == Test::all) return std::ranges::all_of(parts_, holds);
  if (test_ == Test::any) return std::ranges::any_of(parts_, holds);
  return test_ == Test::none ? std::ranges::none_of(parts_, holds) : passes_at(resource, path_);
}

// A key may have dots of its own, as the group hint's has.
bool Filter::passes_at(const json::value& value, std::string_view path) const {
  if (value.is_array())
    return std::ranges::any_of(value.get_array(),
                               [&](const json::value& item) { return passes_at(item, path); });
  if (!value.is_object()) return path.empty() && passes(value);
  return std::ranges::any_of(value.get_object(), [&](const json::key_value_pair& member) {
    const std::string_view key = member.key();
    if (path == key) return passes_at(member.value(), "");
    return path.starts_with(key) && path[key.size()] == '.' &&
           passes_at(member.value(), path.substr(key.size() + 1));
  });
}

bool Filter::passes(const json::value& leaf) const {
  const std::string text = text_of(path_, leaf);
  if (test_ == Test::equal) return text == value_;
  const std::partial_ordering order = compare(leaf, text, value_);
  if (test_ == Test::less) return std::is_lt(order);
  if (test_ == Test::greater) return std::is_gt(order);
  return test_ == Test::at_most ? std::is_lteq(order) : std::is_gteq(order);
}

}  // namespace fabric::nmos
// NOLINTEND(misc-no-recursion)
