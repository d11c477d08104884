#include "app/cli/clock_time.h"

#include <iostream>

#include "app/cli/print.h"
#include "web/api/fields.h"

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

}  // namespace fabric::cli
