#include "app/cli/clock_time.h"

#include <fmt/format.h>

#include <cmath>
#include <iostream>
#include <regex>

#include "app/cli/print.h"
#include "web/api/field.h"

namespace fabric::cli {
namespace {

struct Learned {
  std::string name;
  TimeZone zone;
};

Learned& learned() {
  static Learned one;
  return one;
}

}  // namespace

// The request has been carried out by now, so a zone that is missing here must not fail the command.
void learn_time_zone(const std::string& name) try {
  if (name.empty() || std::exchange(learned().name, name) == name) return;
  learned().zone = TimeZone(name);
} catch (const std::invalid_argument&) {
  std::cerr << "times are in UTC, since this host's tzdata lacks the plant's zone, " << printable(name)
            << '\n';
}

const TimeZone& plant_time_zone() { return learned().zone; }

std::string clock_time(const std::string& plant_time) {
  if (plant_time.empty()) return {};
  return plant_time_zone().format("%F %H:%M:%E3S", PlantTime{Nanos{api::read_time_ns("time", plant_time)}});
}

std::string past_time(Replicas& replicas, const std::string& option, const std::string& given) {
  static const std::regex kTimeOfDay(R"(([01]?\d|2[0-3]):([0-5]\d):([0-5]\d(\.\d{1,9})?))");
  static const std::regex kAgo(R"((\d{1,6}(\.\d{1,9})?)(s|m|h))");
  static const std::regex kPlantTime(R"(\d{9,10}(:\d{1,9})?)");
  if (std::regex_match(given, kPlantTime)) return given;
  const auto nanoseconds = [](double seconds) { return std::llround(seconds * 1e9); };
  std::int64_t time = epoch_ns(replicas.start().time);
  if (std::smatch parts; std::regex_match(given, parts, kTimeOfDay)) {
    const std::int64_t of_day =
        nanoseconds((std::stod(parts[1]) * 60 + std::stod(parts[2])) * 60 + std::stod(parts[3]));
    time = epoch_ns(plant_time_zone().last_time(Nanos{of_day}, PlantTime{Nanos{time}}));
  } else if (std::regex_match(given, parts, kAgo)) {
    time -= nanoseconds(std::stod(parts[1]) * (parts[3] == "s" ? 1 : parts[3] == "m" ? 60 : 3600));
  } else {
    throw Failure(
        Exit::usage,
        option + " takes a time of day (19:45:10), how long ago (90s, 5m, 2h), or SECONDS:NANOSECONDS");
  }
  return fmt::format("{}:{}", time / kNanosPerSecond, time % kNanosPerSecond);
}

}  // namespace fabric::cli
