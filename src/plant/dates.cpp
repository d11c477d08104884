#include "plant/dates.h"

#include <fmt/format.h>

#include <stdexcept>

namespace fabric {

std::optional<PlantTime> read_date(const TimeZone& zone, std::string text) {
  constexpr std::size_t kDay = std::string_view("2027-03-01").size();
  constexpr std::size_t kMinute = std::string_view("2027-03-01 19:45").size();
  if (text.size() < kDay || text[4] != '-') return std::nullopt;
  if (text.size() == kDay) text += " 00:00";
  if (text[kDay] == 'T') text[kDay] = ' ';
  if (text.size() > kDay + 2 && text[kDay + 2] == ':') text.insert(kDay + 1, "0");  // as in 9:00
  // The parser takes a leap second for the start of the next minute, and plant time has none.
  if (text.size() > kMinute && text.substr(kMinute).starts_with(":60")) return std::nullopt;
  for (const char* pattern : {"%Y-%m-%d %H:%M%Ez", "%Y-%m-%d %H:%M:%E*S%Ez"}) {
    if (const auto time = zone.parse(pattern, text)) return time;
  }
  const auto time = zone.parse(text.size() > kMinute ? "%Y-%m-%d %H:%M:%E*S" : "%Y-%m-%d %H:%M", text);
  // Only as a clock shows it, so that it can be compared with one.
  if (!time || text.size() < kMinute || text[kDay] != ' ' || text[kMinute - 3] != ':') return std::nullopt;
  const auto reads_so = [&](Nanos later) { return text.starts_with(zone.format("%F %H:%M", *time + later)); };
  if (!reads_so(0ns)) throw std::invalid_argument(fmt::format("the clocks go forward over {}", text));
  if (reads_so(30min) || reads_so(1h) || reads_so(2h))
    throw std::invalid_argument(fmt::format("the clocks read {0} twice; add the offset, as in \"{0}{1}\"",
                                            text, zone.format("%Ez", *time)));
  return time;
}

}  // namespace fabric
