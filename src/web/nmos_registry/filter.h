// Basic queries and RQL, as one tree of tests on a resource's JSON.
#pragma once

#include <functional>
#include <optional>

#include "base/time/instant.h"
#include "web/nmos_registry/leaves.h"

namespace fabric::nmos {

class Filter {
 public:
  enum class Test : std::uint8_t { all, any, none, equal, less, greater, at_most, at_least };

  // Matches everything.
  Filter() = default;
  Filter(Test test, std::vector<Filter> parts) : test_(test), parts_(std::move(parts)) {}

  // Holds if any value at the dotted `path` passes, in whatever arrays lie on the way.
  Filter(Test test, std::string_view path, std::string value);

  // `strings` may give a path's one value, in place of the resource's own.
  using Strings = std::function<std::optional<std::string>(PathKey)>;
  bool matches(const Leaves& resource, const Strings& strings = nullptr) const;

 private:
  bool passes(std::string_view text, Leaves::Type type) const;
  std::partial_ordering compare(std::string_view text, Leaves::Type type) const;

  Test test_ = Test::all;
  std::vector<Filter> parts_;
  PathKey path_ = 0;
  std::string value_;
  std::optional<double> number_;  // the value, if it can be read as one
  bool respelt_ = false;          // and it is a decimal, but not in its shortest form
  std::optional<PlantTime> time_;
  Leaves::Mark mark_{};
};

// `text` is still percent-encoded. Throws api::BadRequest: 400 for bad syntax, 501 for an operator it lacks.
Filter parse_rql(std::string_view text);

// Throws api::BadRequest.
std::string percent_decode(std::string_view text);

}  // namespace fabric::nmos
