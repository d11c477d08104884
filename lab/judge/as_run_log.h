// A replica's as-run log, as its API gives it.
#pragma once

#include <string>
#include <vector>

#include "base/time/instant.h"

namespace fabric::lab {

struct LogAsRead {
  struct Line {
    Nanos time{0};  // of the plant
    std::string destination;
    std::string level;
    std::string result;
    std::string salvo;
    std::string to;  // the source's name and channels, without a level
    std::int64_t frame = 0;

    auto operator<=>(const Line&) const = default;
  };
  using Gap = std::pair<Nanos, Nanos>;

  // From the reply to a question with `all`.
  static LogAsRead read(std::string replica, std::string_view reply);

  bool admits_gap(Nanos from, Nanos until) const;

  std::string replica;
  std::vector<Line> lines;  // the earliest first
  std::vector<Gap> gaps;    // the time before its horizon too, or before what the limit left
};

std::string describe(const LogAsRead::Line& line);

}  // namespace fabric::lab
