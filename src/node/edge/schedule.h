// A value that changes at named instants.
#pragma once

#include <map>

#include "base/time/instant.h"

namespace fabric::edge {

template <class Value>
using Schedule = std::map<PlantTime, Value>;

// Null before the first instant.
template <class Value>
const Value* value_at(const Schedule<Value>& schedule, PlantTime time) {
  const auto next = schedule.upper_bound(time);
  return next == schedule.begin() ? nullptr : &std::prev(next)->second;
}

}  // namespace fabric::edge
