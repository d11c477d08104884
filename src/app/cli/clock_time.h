// Times as the plant's clock on the wall shows them, wherever the command is run.
#pragma once

#include "app/cli/replicas.h"
#include "plant/time_zone.h"

namespace fabric::cli {

// A command speaks to one plant, whose answers name its zone. Until one has, it is UTC.
void learn_time_zone(const std::string& name);
const TimeZone& plant_time_zone();

// "2027-01-05 19:45:00.040" for a plant time given as SECONDS:NANOSECONDS.
std::string clock_time(const std::string& plant_time);

// An option's value as the API takes it. "19:45:10" is the last time that the clock read so, and "90s" is
// that long ago. A date may go before the time of day.
std::string past_time(Replicas& replicas, const std::string& option, const std::string& given);

// A time to come: a date and time by the plant's clock, or else the next such time of day, or a length such
// as "8h". Those two count `from` now, unless it is given.
PlantTime coming_time(Replicas& replicas, const std::string& option, const std::string& given,
                      std::optional<PlantTime> from = {});

std::string for_the_api(PlantTime time);

// As `past_time`, for --since and --until, either of which may be empty. It holds all that they could mean:
// the whole of an hour that the clocks repeat, and up to a time of day that is still to come.
struct Period {
  std::string since;
  std::string until;
};
Period read_period(Replicas& replicas, const std::string& since, const std::string& until);

}  // namespace fabric::cli
