#include "app/cli/clock_time.h"

#include <fmt/format.h>

#include <cmath>
#include <iostream>
#include <regex>

#include "app/cli/print.h"
#include "plant/dates.h"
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

struct Moment {
  PlantTime time;
  std::optional<Nanos> of_day;  // if it was given so
};

// A date and time, where the date may be a word. The plant's zone must be known by now.
std::optional<PlantTime> read_dated(const std::string& option, std::string given, PlantTime now) try {
  const TimeZone& zone = plant_time_zone();
  for (const auto& [word, days] :
       {std::pair<std::string_view, int>{"yesterday", -1}, {"today", 0}, {"tomorrow", 1}}) {
    if (!given.starts_with(word)) continue;
    const PlantTime noon = zone.parse("%Y-%m-%d %H", zone.format("%F 12", now)).value_or(now);
    given.replace(0, word.size(), zone.format("%F", noon + days * 24h));
  }
  return read_date(zone, given);
} catch (const std::invalid_argument& error) {
  throw Failure(Exit::usage, fmt::format("{}: {}", option, error.what()));
}

Nanos length(double seconds) { return Nanos{std::llround(seconds * 1e9)}; }

std::optional<Nanos> read_time_of_day(const std::string& given) {
  static const std::regex kTimeOfDay(R"(([01]?\d|2[0-3]):([0-5]\d)(:([0-5]\d(\.\d{1,9})?))?)");
  std::smatch parts;
  if (!std::regex_match(given, parts, kTimeOfDay)) return std::nullopt;
  return length((std::stod(parts[1]) * 60 + std::stod(parts[2])) * 60 +
                (parts[4].matched ? std::stod(parts[4]) : 0));
}

std::optional<Nanos> read_length(const std::string& given) {
  static const std::regex kLength(R"((\d{1,6}(\.\d{1,9})?)(s|m|h)|(\d{1,4})d)");
  std::smatch parts;
  if (!std::regex_match(given, parts, kLength)) return std::nullopt;
  if (parts[4].matched) return std::stoi(parts[4]) * 24h;
  return length(std::stod(parts[1]) * (parts[3] == "s" ? 1 : parts[3] == "m" ? 60 : 3600));
}

std::optional<PlantTime> read_plant_time(const std::string& option, const std::string& given) {
  static const std::regex kPlantTime(R"(\d{9,10}(:\d{1,9})?)");
  if (!std::regex_match(given, kPlantTime)) return std::nullopt;
  return PlantTime{Nanos{api::read_time_ns(option, given)}};
}

Moment read_moment(const std::string& option, const std::string& given,
                   const std::function<PlantTime()>& now) {
  if (const auto time = read_plant_time(option, given)) return {*time};
  const bool is_date = given.find_first_of("-y") != std::string::npos || given.starts_with("tomorrow");
  if (const auto of_day = read_time_of_day(given)) {
    const PlantTime time = now();  // first, since the answer names the zone
    return {plant_time_zone().last_time(*of_day, time), of_day};
  }
  if (const auto ago = read_length(given)) return {now() - *ago};
  if (const auto time = is_date ? read_dated(option, given, now()) : std::nullopt) return {*time};
  throw Failure(Exit::usage, option +
                                 " takes a time of day (19:45:10), a date and time ('2027-03-01 19:45'), how "
                                 "long ago (90s, 5m, 2h), or SECONDS:NANOSECONDS");
}

}  // namespace

std::string for_the_api(PlantTime time) {
  return fmt::format("{}:{}", epoch_ns(time) / kNanosPerSecond, epoch_ns(time) % kNanosPerSecond);
}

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
  return for_the_api(read_moment(option, given, [&] { return replicas.start().time; }).time);
}

PlantTime coming_time(Replicas& replicas, const std::string& option, const std::string& given,
                      std::optional<PlantTime> from) {
  const PlantTime now = replicas.start().time;  // first, since the answer names the zone
  if (const auto time = read_plant_time(option, given)) return *time;
  if (const auto later = read_length(given)) return from.value_or(now) + *later;
  if (const auto of_day = read_time_of_day(given)) {
    const PlantTime time = plant_time_zone().next_time(*of_day, from.value_or(now));
    // It is refused as it would be with its date, if the clocks skip it or read it twice.
    const std::string day = plant_time_zone().format("%F", time);
    read_dated(option, fmt::format("{} {:02}:{:02}", day, *of_day / 1h, *of_day % 1h / 1min), now);
    return time;
  }
  if (const auto time = read_dated(option, given, now)) return *time;
  throw Failure(Exit::usage, option +
                                 " takes a date and time ('2027-03-01 23:00', 'tomorrow 14:00'), a time of "
                                 "day, or a length (30m, 8h, 3d)");
}

Period read_period(Replicas& replicas, const std::string& since, const std::string& until) {
  if (since.empty() && until.empty()) return {};
  const PlantTime now = replicas.start().time;
  const TimeZone& zone = plant_time_zone();
  const auto shown = [&](PlantTime time) { return zone.format("%F %T %z", time); };
  Period period;
  Moment from;
  if (!since.empty()) {
    from = read_moment("--since", since, [&] { return now; });
    const PlantTime first = from.of_day ? zone.first_time_of_last(*from.of_day, now) : from.time;
    if (std::exchange(from.time, first) != first)
      std::cerr << fmt::format("the clocks read {} twice; this is from {}\n", since, shown(first));
    period.since = for_the_api(from.time);
  }
  if (until.empty()) return period;
  Moment to = read_moment("--until", until, [&] { return now; });
  if (to.of_day && to.time <= from.time) to.time = zone.next_time(*to.of_day, from.time);
  // Alone, it may as well be the end of a show that is on air.
  if (to.of_day && since.empty()) {
    if (const PlantTime next = zone.next_time(*to.of_day, now); next - now < now - to.time) to.time = next;
    if (to.time <= now && zone.format("%F", to.time) != zone.format("%F", now))
      std::cerr << fmt::format("this is up to yesterday's {}: {}\n", until, shown(to.time));
  }
  if (to.time <= from.time) {
    throw Failure(Exit::usage,
                  fmt::format("--until, {}, is not after --since, {}", shown(to.time), shown(from.time)));
  }
  if (to.time > now)
    std::cerr << fmt::format("{} is still to come, so the period is not complete\n", shown(to.time));
  period.until = for_the_api(to.time);
  return period;
}

}  // namespace fabric::cli
