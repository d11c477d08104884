#include "web/nmos_registry/field.h"

#include <fmt/format.h>

#include "web/api/router.h"

namespace fabric::nmos {

Field Field::operator[](std::string_view key) const {
  if (auto found = find(key)) return *found;
  throw api::BadRequest(fmt::format("{} lacks \"{}\"", path(), key));
}

std::optional<Field> Field::find(std::string_view key) const {
  const auto* const found = object().find(key);
  if (found == object().end()) return std::nullopt;
  return Field(found->value(), found->key(), this);
}

const boost::json::object& Field::object() const {
  require(value_.is_object(), "an object");
  return value_.get_object();
}

std::string_view Field::text() const {
  require(value_.is_string(), "a string");
  return value_.get_string();
}

std::int64_t Field::integer() const {
  require(value_.is_int64(), "a whole number");
  return value_.get_int64();
}

bool Field::flag() const {
  require(value_.is_bool(), "true or false");
  return value_.get_bool();
}

void Field::each(const std::function<void(const Field&)>& check, std::size_t at_least) const {
  require(value_.is_array(), "an array");
  require(value_.get_array().size() >= at_least, "an array that is not empty");
  for (const boost::json::value& item : value_.get_array()) check(Field(item, "[]", this));
}

void Field::require(bool holds, std::string_view wanted) const {
  if (!holds) throw api::BadRequest(fmt::format("{} must be {}", path(), wanted));
}

void Field::one_of(std::initializer_list<std::string_view> words) const {
  if (std::ranges::count(words, text()) == 0)
    require(false, fmt::format("one of {}", fmt::join(words, ", ")));
}

std::string Field::path() const {
  std::string path(name_);
  for (const Field* above = parent_; above != nullptr; above = above->parent_) {
    path = fmt::format("{}{}{}", above->name_, path.starts_with('[') ? "" : ".", path);
  }
  return path;
}

}  // namespace fabric::nmos
