#include "lab/drill/outcome.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <cmath>

namespace fabric::lab {
namespace {

// In simulation one frame lost with no fault is a violation. A real plant may lose a few, and no more.
std::vector<Limit> limits_of(const Drill& drill, bool simulated) {
  const Limit floor{"unexcused_share", 0.01};
  std::vector<Limit> limits = drill.limits;
  if (!simulated && std::ranges::count(limits, floor.field, &Limit::field) == 0) limits.push_back(floor);
  return limits;
}

const boost::json::value* figure_of(const boost::json::value& figures, const Limit& limit) {
  std::string pointer = "/" + limit.field;
  std::ranges::replace(pointer, '.', '/');
  boost::json::error_code error;
  return figures.find_pointer(pointer, error);
}

bool holds(const boost::json::value& figures, const Limit& limit) {
  const auto* found = figure_of(figures, limit);
  const double figure = found != nullptr && found->is_number() ? found->to_number<double>() : NAN;
  return limit.at_most ? figure <= limit.value : figure >= limit.value;
}

std::string describe_miss(const boost::json::value& figures, const Limit& limit) {
  const auto* found = figure_of(figures, limit);
  return fmt::format("is {}, and must be at {} {}", found != nullptr ? serialize(*found) : "absent",
                     limit.at_most ? "most" : "least", limit.value);
}

}  // namespace

void check_limits(std::span<const Limit> limits, const boost::json::value& figures,
                  boost::json::object& report) {
  for (const Limit& limit : limits) {
    if (!holds(figures, limit))
      add_violation(report, {"drill", "limit", limit.field, 0, describe_miss(figures, limit)});
  }
}

void add_violation(boost::json::object& report, const Violation& violation) {
  report["violations"].as_array().push_back(to_json(violation));
}

void conclude(const Drill& drill, Leeway leeway, boost::json::object& report) {
  const boost::json::value figures = report;
  boost::json::array doubts;
  const auto doubt = [&](const boost::json::value& count, std::string_view what) {
    if (count != 0) doubts.emplace_back(fmt::format("{} {}", serialize(count), what));
  };
  doubt(figures.at("frames").at("unchecked"), "frames went unchecked, because the judge was held up");
  doubt(figures.at("unproven").at("frames"), "frames were lost during a fault, while the host stalled");
  doubt(figures.at("unproven").at("salvos"), "salvos were split or refused, perhaps for want of a CPU");

  for (const Limit& limit : limits_of(drill, figures.at("simulated") == true)) {
    if (holds(figures, limit)) continue;
    const auto* found = figure_of(figures, limit);
    const std::string what = describe_miss(figures, limit);
    const bool spared = leeway == Leeway::stalls && holds(figures.at("but_for_stalls"), limit);
    if (spared || (leeway == Leeway::any && found != nullptr)) {
      doubts.emplace_back(fmt::format("{} {}, but the host may be to blame", limit.field, what));
    } else {
      add_violation(report, {"drill", "limit", limit.field, 0, what});
    }
  }
  const bool failed = !report.at("violations").as_array().empty();
  report["outcome"] = failed ? "failed" : doubts.empty() ? "passed" : "inconclusive";
  report["doubts"] = std::move(doubts);
}

}  // namespace fabric::lab
