// Which replicas vote. The log stores this itself, in entries and in the first piece of a snapshot.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "registry/log/log.h"

namespace fabric::log {

namespace pb {
class LogEnd;
}

// The greater of two is that of the fuller log.
struct LogEnd {
  Epoch epoch = 0;
  Term term = 0;
  Index index = 0;

  auto operator<=>(const LogEnd&) const = default;
};

void encode(const LogEnd& end, pb::LogEnd& out);
LogEnd decode(const pb::LogEnd& end);

struct Seats {
  std::uint64_t origin = 0;  // as in Options
  Roster voters;             // never empty
  Roster before;             // during a change, when everything needs a majority of these too

  // As they were appended. A restarted replica applies this much at once, and so learns who the voters are.
  Index committed = 0;

  Roster unearned;                 // voters that a forced recovery seated, though they had never caught up
  std::optional<LogEnd> replaced;  // in the first entry of an epoch: where its replica's log had ended

  // Numbers mean nothing under another origin. Releases up to 0.7.0 stored no names.
  std::map<Replica, std::string> names;

  bool changing() const { return !before.empty(); }
  bool has(Replica id) const { return std::ranges::count(voters, id) + std::ranges::count(before, id) != 0; }

  // The greatest value that a majority has reached.
  template <class ValueOf>
  auto agreed(ValueOf value_of) const {
    const auto among = [&](const Roster& roster) {
      boost::container::small_vector<decltype(value_of(Replica{})), 5> values;
      for (const Replica id : roster) values.push_back(value_of(id));
      std::ranges::sort(values);
      return values[(values.size() - 1) / 2];
    };
    return changing() ? std::min(among(voters), among(before)) : among(voters);
  }

  template <class Test>
  bool most(Test test) const {
    return agreed([&](Replica id) -> bool { return test(id); });
  }

  template <class Test>
  bool all(Test test) const {
    return std::ranges::all_of(voters, test) && std::ranges::all_of(before, test);
  }
};

// Whether an entry or piece is the log's own. No protobuf message begins with a zero.
inline bool is_own(std::string_view data) { return data.empty() || data.front() == '\0'; }

std::string encode(const Seats& seats);
std::optional<Seats> decode_seats(std::string_view data);

// The application's pieces.
std::span<const std::string> state_in(const Snapshot& snapshot);

}  // namespace fabric::log
