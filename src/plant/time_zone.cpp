#include "plant/time_zone.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <vector>

#include "base/time/utc.h"

namespace fabric {
namespace {

absl::Time to_utc(PlantTime time) { return absl::FromUnixNanos(epoch_ns(time - kTaiMinusUtc)); }
PlantTime from_utc(absl::Time time) { return PlantTime{Nanos{absl::ToUnixNanos(time)} + kTaiMinusUtc}; }

struct Reading {
  PlantTime time;
  bool skipped = false;  // the clocks went forward over it, at this time

  PlantTime at(Nanos of_day) const { return skipped ? time : time + of_day % 1s; }
};

constexpr Nanos kSameNight = 12h;  // two readings closer than this are a repeated hour's

// In order, when the clock reads `second` on the days around `now`: twice on a day that repeats it.
std::vector<Reading> readings(absl::TimeZone zone, std::int64_t second, PlantTime now) {
  const absl::CivilDay today(zone.At(to_utc(now)).cs);
  std::vector<Reading> found;
  for (absl::CivilDay day = today - 2; day <= today + 2; ++day) {
    const absl::TimeZone::TimeInfo info = zone.At(absl::CivilSecond(day) + second);
    const bool skipped = info.kind == absl::TimeZone::TimeInfo::SKIPPED;
    found.push_back({from_utc(skipped ? info.trans : info.pre), skipped});
    if (info.kind == absl::TimeZone::TimeInfo::REPEATED) found.push_back({from_utc(info.post)});
  }
  return found;
}

// The library also takes paths, `localtime`, which differs from host to host, and `right/`, which counts leap
// seconds a second time.
bool is_zone_name(const std::string& name) {
  return !name.empty() && std::isupper(static_cast<unsigned char>(name[0])) != 0 &&
         boost::all(name, boost::is_alnum() || boost::is_any_of("/_+-"));
}

}  // namespace

std::string timecode_text(TimeOfDay time) {
  return fmt::format("{:02}:{:02}:{:02}:{:02}", time.second / 3600, time.second / 60 % 60, time.second % 60,
                     time.frame);
}

struct TimeZone::Rules {
  absl::TimeZone zone;
};

TimeZone::TimeZone(const std::string& name) {
  Rules loaded;
  if (!is_zone_name(name) || !absl::LoadTimeZone(name, &loaded.zone)) {
    throw std::invalid_argument(
        fmt::format(R"(this host's tzdata has no zone "{}"; write a name such as "Europe/London")", name));
  }
  rules_ = std::make_shared<const Rules>(loaded);
}

const TimeZone::Rules& TimeZone::rules() const {
  static const Rules kUtc;
  return rules_ ? *rules_ : kUtc;
}

std::string TimeZone::name() const { return rules().zone.name(); }

std::optional<PlantTime> TimeZone::parse(const std::string& pattern, const std::string& text) const {
  absl::Time time;
  if (!absl::ParseTime(pattern, text, rules().zone, &time, nullptr) || time < absl::UnixEpoch() ||
      time >= absl::FromCivil(absl::CivilYear(2200), absl::UTCTimeZone()))
    return std::nullopt;
  return from_utc(time);
}

std::string TimeZone::format(std::string_view pattern, PlantTime time) const {
  return absl::FormatTime({pattern.data(), pattern.size()}, to_utc(time), rules().zone);
}

TimeOfDay TimeZone::time_of_day(FrameNumber frame, Rate rate) const {
  const PlantTime second = std::chrono::floor<std::chrono::seconds>(frame_start(frame, rate));
  const absl::CivilSecond civil = rules().zone.At(to_utc(second)).cs;
  return {civil - absl::CivilSecond(absl::CivilDay(civil)), frame - (frame_at(second - 1ns, rate) + 1)};
}

std::optional<FrameNumber> TimeZone::next_frame(TimeOfDay time, PlantTime now, Rate rate) const {
  const auto frame_of = [&](const Reading& each) { return frame_at(each.time - 1ns, rate) + 1 + time.frame; };
  const std::vector<Reading> all = readings(rules().zone, time.second, now);
  auto chosen = std::ranges::upper_bound(all, frame_at(now, rate), {}, frame_of);
  // An hour that is repeated comes again too soon to be tomorrow's.
  if (const auto before = std::prev(chosen); before->time >= now - 1h && chosen->time > now + 12h)
    chosen = before;
  return chosen->skipped ? std::nullopt : std::optional(frame_of(*chosen));
}

PlantTime TimeZone::last_time(Nanos of_day, PlantTime now) const {
  PlantTime last;
  for (const Reading& each : readings(rules().zone, of_day / 1s, now)) {
    if (each.at(of_day) <= now) last = each.at(of_day);
  }
  return last;
}

PlantTime TimeZone::first_time_of_last(Nanos of_day, PlantTime now) const {
  const PlantTime last = last_time(of_day, now);
  const PlantTime before = last_time(of_day, last - 1ns);
  return last - before < kSameNight ? before : last;
}

PlantTime TimeZone::next_time(Nanos of_day, PlantTime time) const {
  const std::vector<Reading> all = readings(rules().zone, of_day / 1s, time);
  const auto next = std::ranges::find_if(all, [&](const Reading& each) { return each.at(of_day) > time; });
  return last_time(of_day, next->time + kSameNight);
}

}  // namespace fabric
