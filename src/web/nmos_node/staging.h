// IS-05's documents: constraints, staged and active, and what a PATCH does to them.
#pragma once

#include <boost/json/array.hpp>

#include "web/api/field.h"
#include "web/nmos_node/mirror.h"

namespace fabric::nmos_node {

inline constexpr std::string_view kImmediate = "activate_immediate";
inline constexpr std::string_view kAbsolute = "activate_scheduled_absolute";
inline constexpr std::string_view kRelative = "activate_scheduled_relative";

struct Activation {
  bool given = false;
  std::string mode;  // empty for null
  std::string requested_time;
  PlantTime time;  // that text as a number: an instant, or a span from the epoch

  bool scheduled() const { return !mode.empty() && mode != kImmediate; }
};

struct Patched {
  boost::json::object staged;  // without its activation
  Activation activation;
  std::set<std::size_t> unstated = {};  // as in an End
};

inline boost::json::value or_null(std::string_view text) {
  return text.empty() ? boost::json::value() : boost::json::value(text);
}

boost::json::array constraints_json(const Mirror& mirror, const End& end);
boost::json::object active_json(const Mirror& mirror, const End& end);
boost::json::object staged_json(const Mirror& mirror, const End& end);
boost::json::object activation_json(const Record& record);

// These change nothing, and throw BadRequest with the cause.
Activation read_activation(const api::Field& asked);
Patched apply_patch(Mirror& mirror, const End& end, const boost::json::value& patch);
pb::Connection resolve(const Mirror& mirror, const End& end, const Patched& patched);
void check_networks(const Plant& plant, const pb::Connection& connection);

}  // namespace fabric::nmos_node
