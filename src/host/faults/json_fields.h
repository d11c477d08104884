// Reads the fields of a JSON object by type, and refuses any that nobody asked for.
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "plant/plant.h"

namespace fabric {

// Every call throws std::invalid_argument, naming the field, where one is not as it should be.
class JsonFields {
 public:
  explicit JsonFields(const boost::json::value& json);  // it must outlive this

  const boost::json::value* find(std::string_view key);
  std::optional<std::string> text(std::string_view key);
  std::optional<double> number(std::string_view key, double low, double high);
  std::optional<std::int64_t> integer(std::string_view key, std::int64_t low, std::int64_t high);
  bool flag(std::string_view key, bool otherwise = false);
  std::vector<std::string> names(std::string_view key);  // one, a list, or none

  // From the field STEM_s, STEM_ms, STEM_us or STEM_ns.
  std::optional<Nanos> time(std::string_view stem, bool may_be_negative = false);

  // Each name is a process, `site:NAME` or `role:NAME`.
  std::vector<ProcessId> processes(std::string_view key, const Plant& plant);

  boost::json::object unread() const;
  void refuse_unread() const;

 private:
  const boost::json::object* object_;
  std::vector<std::string> read_;
};

template <class Value>
Value required(std::optional<Value> value, const std::string& key) {
  if (!value) throw std::invalid_argument("\"" + key + "\" is missing");
  return *std::move(value);
}

boost::json::value parse_json(std::string_view text);

}  // namespace fabric
