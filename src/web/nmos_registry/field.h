// One value in a client's JSON. Each check throws api::BadRequest with the value's path, or returns the
// field.
#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <optional>

namespace fabric::nmos {

// It must not outlive its parent.
class Field {
 public:
  Field(const boost::json::value& value, std::string_view name, const Field* parent = nullptr)
      : value_(value), name_(name), parent_(parent) {}

  Field operator[](std::string_view key) const;
  std::optional<Field> find(std::string_view key) const;

  bool is_null() const { return value_.is_null(); }
  const boost::json::object& object() const;
  std::string_view text() const;
  std::int64_t integer() const;
  bool flag() const;
  void each(const std::function<void(const Field&)>& check, std::size_t at_least = 0) const;

  // `wanted` ends the sentence "it must be".
  void require(bool holds, std::string_view wanted) const;
  void one_of(std::initializer_list<std::string_view> words) const;

 private:
  std::string path() const;

  const boost::json::value& value_;
  std::string_view name_;
  const Field* parent_;
};

}  // namespace fabric::nmos
