#include "web/nmos_registry/filter.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "web/nmos/ids.h"

namespace fabric::nmos {
namespace {

std::optional<double> number_of(std::string_view text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace

Filter::Filter(Test test, std::string_view path, std::string value)
    : test_(test),
      path_(path_key(path)),
      value_(folded(path, std::move(value))),
      number_(number_of(value_)),
      respelt_(number_ && value_.find_first_of(".eE") != std::string::npos &&
               fmt::to_string(*number_) != value_),
      time_(parse_tai(value_)),
      mark_(Leaves::mark_of(path_, value_)) {}

// NOLINTBEGIN(misc-no-recursion): RQL is refused beyond a small depth
bool Filter::matches(const Leaves& resource, const Strings& strings) const {
  const auto holds = [&](const Filter& part) { return part.matches(resource, strings); };
  if (test_ == Test::all) return std::ranges::all_of(parts_, holds);
  if (test_ == Test::any) return std::ranges::any_of(parts_, holds);
  if (test_ == Test::none) return std::ranges::none_of(parts_, holds);
  if (const auto text = strings ? strings(path_) : std::nullopt) return passes(*text, Leaves::Type::string);
  if (test_ == Test::equal && !resource.may_have(mark_) && !respelt_) return false;
  return resource.any_at(path_, std::bind_front(&Filter::passes, this));
}
// NOLINTEND(misc-no-recursion)

bool Filter::passes(std::string_view text, Leaves::Type type) const {
  if (test_ == Test::equal)
    return text == value_ || (respelt_ && type == Leaves::Type::number && std::is_eq(compare(text, type)));
  const std::partial_ordering order = compare(text, type);
  if (test_ == Test::less) return std::is_lt(order);
  if (test_ == Test::greater) return std::is_gt(order);
  return test_ == Test::at_most ? std::is_lteq(order) : std::is_gteq(order);
}

std::partial_ordering Filter::compare(std::string_view text, Leaves::Type type) const {
  if (type == Leaves::Type::string) {
    const auto time = time_ ? parse_tai(text) : std::nullopt;
    return time && time_ ? *time <=> *time_ : text <=> value_;
  }
  const auto number = type == Leaves::Type::number ? number_of(text) : std::nullopt;
  return number && number_ ? *number <=> *number_ : std::partial_ordering::unordered;
}

}  // namespace fabric::nmos
