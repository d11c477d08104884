#include "lab/judge/as_run_log.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>

#include "lab/judge/reading.h"

namespace fabric::lab {
namespace {

// "cam@3-4" from "cam:audio2@3-4".
std::string without_level(std::string name) {
  if (const std::size_t level = name.find(':'); level != std::string::npos)
    name.erase(level, std::min(name.find('@', level), name.size()) - level);
  return name;
}

}  // namespace

LogAsRead LogAsRead::read(std::string replica, std::string_view reply) {
  LogAsRead log{std::move(replica)};
  const boost::json::value lines = boost::json::parse(reply);
  for (const boost::json::value& line : reading::items(lines)) {
    const auto word = [&](std::string_view key) {
      return std::string(reading::text(reading::field(line, key)));
    };
    const auto time = [&](std::string_view key) {
      const std::string text = word(key);
      return text.empty() ? 0ns
                          : std::chrono::seconds{std::stoll(text)} +
                                Nanos{std::stoll(text.substr(text.find(':') + 1))};
    };
    if (word("action") == "log") {
      log.gaps.emplace_back(time("since"), time("time"));
      continue;
    }
    log.lines.push_back({time("time"), word("destination"), word("level"), word("result"), word("salvo"),
                         without_level(word("to")),
                         reading::number(reading::field(line, "frame")).value_or(0)});
  }
  std::ranges::reverse(log.lines);
  return log;
}

bool LogAsRead::admits_gap(Nanos from, Nanos until) const {
  return std::ranges::any_of(gaps, [&](const Gap& gap) { return gap.first <= until && from < gap.second; });
}

std::string describe(const LogAsRead::Line& line) {
  return fmt::format("\"{} {} {} {} {}\" of frame {}, at {} ns", line.salvo, line.result, line.destination,
                     line.level, line.to, line.frame, line.time.count());
}

}  // namespace fabric::lab
