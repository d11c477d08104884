// One value in a client's JSON. Each check throws BadRequest with the value's path, or returns the field.
#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <optional>
#include <span>

#include "web/api/router.h"

namespace fabric::api {

inline constexpr std::size_t kMaxNameBytes = 256;

// Its name is its key, or words such as "a salvo". It must not outlive its parent.
class Field {
 public:
  Field(const boost::json::value& value, std::string_view name, const Field* parent = nullptr)
      : value_(value), name_(name), parent_(parent) {}

  Field operator[](std::string_view key) const;
  std::optional<Field> find(std::string_view key) const;

  const boost::json::value& json() const { return value_; }
  bool is_null() const { return value_.is_null(); }
  const boost::json::object& object() const;
  const boost::json::array& array() const;
  std::string_view text() const;
  std::string_view name() const;  // text of at most kMaxNameBytes
  std::int64_t integer() const;
  std::uint64_t count() const;
  bool flag() const;
  void each(const std::function<void(const Field&)>& check, std::size_t at_least = 0) const;

  // `wanted` ends the sentence "it must be". The second also says what kind of value it is instead.
  void require(bool holds, std::string_view wanted) const;
  void require_kind(bool holds, std::string_view wanted) const;
  void one_of(std::initializer_list<std::string_view> words) const;

 private:
  std::string path() const;

  const boost::json::value& value_;
  std::string_view name_;
  const Field* parent_;
};

[[noreturn]] void unknown_key(std::string_view key, std::span<const std::string_view> known);

bool is_plain_text(std::string_view text);

// As "SECONDS:NANOSECONDS", or whole seconds.
std::int64_t read_time_ns(std::string_view key, const std::string& text);

}  // namespace fabric::api
