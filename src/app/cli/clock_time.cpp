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

struct Moment {
  PlantTime time;
  std::optional<Nanos> of_day;  // if it was given so
};

Moment read_moment(const std::string& option, const std::string& given,
                   const std::function<PlantTime()>& now) {
  static const std::regex kTimeOfDay(R"(([01]?\d|2[0-3]):([0-5]\d):([0-5]\d(\.\d{1,9})?))");
  static const std::regex kAgo(R"((\d{1,6}(\.\d{1,9})?)(s|m|h))");
  static const std::regex kPlantTime(R"(\d{9,10}(:\d{1,9})?)");
  if (std::regex_match(given, kPlantTime)) return {PlantTime{Nanos{api::read_time_ns(option, given)}}};
  const auto length = [](double seconds) { return Nanos{std::llround(seconds * 1e9)}; };
  std::smatch parts;
  if (std::regex_match(given, parts, kTimeOfDay)) {
    const Nanos of_day = length((std::stod(parts[1]) * 60 + std::stod(parts[2])) * 60 + std::stod(parts[3]));
    const PlantTime time = now();  // first, since the answer names the zone
    return {plant_time_zone().last_time(of_day, time), of_day};
  }
  if (std::regex_match(given, parts, kAgo))
    return {now() - length(std::stod(parts[1]) * (parts[3] == "s" ? 1 : parts[3] == "m" ? 60 : 3600))};
  throw Failure(
      Exit::usage,
      option + " takes a time of day (19:45:10), how long ago (90s, 5m, 2h), or SECONDS:NANOSECONDS");
}

std::string for_the_api(PlantTime time) {
  return fmt::format("{}:{}", epoch_ns(time) / kNanosPerSecond, epoch_ns(time) % kNanosPerSecond);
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
  return for_the_api(read_moment(option, given, [&] { return replicas.start().time; }).time);
}

std::string coming_time(Replicas& replicas, const std::string& option, const std::string& given) {
  static const std::regex kFromNow(R"((\d{1,4})(s|m|h|d))");
  const PlantTime now = replicas.start().time;  // first, since the answer names the zone
  if (std::smatch parts; std::regex_match(given, parts, kFromNow)) {
    const Nanos unit = parts[2] == "s" ? Nanos{1s} : parts[2] == "m" ? 1min : parts[2] == "h" ? 1h : 24h;
    return for_the_api(now + std::stoi(parts[1]) * unit);
  }
  for (const char* pattern : {"%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%S"}) {
    if (const auto time = plant_time_zone().parse(pattern, given)) return for_the_api(*time);
  }
  throw Failure(Exit::usage,
                option + " takes how long from now (30m, 8h, 3d), or a date and time ('2027-03-01 23:00')");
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
