#include "host/faults/json_fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <cmath>
#include <span>

#include "plant/names.h"
#include "plant/region.h"

namespace fabric {
namespace {

constexpr double kLongestNanos = 1e15;  // 11 days

[[noreturn]] void refuse(std::string_view key, std::string_view wanted) {
  throw std::invalid_argument(fmt::format("\"{}\" must be {}", key, wanted));
}

bool matches(const Plant& plant, ProcessId id, const std::string& name) {
  const Process& process = plant.processes[id];
  return name == process.name || name == "site:" + process.site ||
         name == "role:" + std::string(name_of(process.role)) ||
         (plant.region && name == "region:" + region_of(plant, id));
}

}  // namespace

JsonFields::JsonFields(const boost::json::value& json) : object_(json.if_object()) {
  if (object_ == nullptr) throw std::invalid_argument("expected an object");
}

const boost::json::value* JsonFields::find(std::string_view key) {
  const auto* value = object_->if_contains(key);
  if (value != nullptr) read_.emplace_back(key);
  return value;
}

std::optional<std::string> JsonFields::text(std::string_view key) {
  const auto* value = find(key);
  if (value == nullptr) return {};
  if (!value->is_string()) refuse(key, "a string");
  return std::string{value->get_string()};
}

std::optional<double> JsonFields::number(std::string_view key, double low, double high) {
  const auto* value = find(key);
  if (value == nullptr) return {};
  const double number = value->is_number() ? value->to_number<double>() : NAN;
  if (!(number >= low && number <= high)) refuse(key, fmt::format("a number from {} to {}", low, high));
  return number;
}

std::optional<std::int64_t> JsonFields::integer(std::string_view key, std::int64_t low, std::int64_t high) {
  const auto* value = find(key);
  if (value == nullptr) return {};
  boost::json::error_code error;
  const auto number = value->to_number<std::int64_t>(error);
  if (error || number < low || number > high) refuse(key, fmt::format("an integer from {} to {}", low, high));
  return number;
}

bool JsonFields::flag(std::string_view key, bool otherwise) {
  const auto* value = find(key);
  if (value == nullptr) return otherwise;
  if (!value->is_bool()) refuse(key, "true or false");
  return value->get_bool();
}

std::vector<std::string> JsonFields::names(std::string_view key) {
  const auto* value = find(key);
  if (value == nullptr) return {};
  std::vector<std::string> names;
  for (const auto& name : value->is_array() ? std::span{value->get_array()} : std::span{value, 1}) {
    if (!name.is_string()) refuse(key, "a name or a list of names");
    names.emplace_back(name.get_string());
  }
  return names;
}

std::optional<Nanos> JsonFields::time(std::string_view stem, bool may_be_negative) {
  constexpr std::pair<std::string_view, double> kUnits[] = {{"s", 1e9}, {"ms", 1e6}, {"us", 1e3}, {"ns", 1}};
  for (const auto& [unit, nanos] : kUnits) {
    const double limit = kLongestNanos / nanos;
    if (const auto count = number(fmt::format("{}_{}", stem, unit), may_be_negative ? -limit : 0, limit)) {
      return Nanos{std::llround(*count * nanos)};
    }
  }
  return {};
}

std::vector<ProcessId> JsonFields::processes(std::string_view key, const Plant& plant) {
  std::vector<ProcessId> ids;
  for (const auto& name : names(key)) {
    const std::size_t before = ids.size();
    for (ProcessId id = 0; id < plant.processes.size(); ++id) {
      if (!plant.processes[id].removed && matches(plant, id, name)) ids.push_back(id);
    }
    if (ids.size() == before) throw std::invalid_argument(unknown_name("process", name, plant.process_ids));
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

boost::json::object JsonFields::unread() const {
  boost::json::object rest = *object_;
  for (const auto& key : read_) rest.erase(key);
  return rest;
}

void JsonFields::refuse_unread() const {
  if (const auto rest = unread(); !rest.empty()) {
    throw std::invalid_argument(fmt::format("unexpected field \"{}\"", std::string{rest.begin()->key()}));
  }
}

boost::json::value parse_json(std::string_view text) {
  boost::json::error_code error;
  auto json = boost::json::parse(text, error);
  if (error) throw std::invalid_argument("malformed JSON: " + error.message());
  return json;
}

}  // namespace fabric
