// When `up --restart` starts each process that has died.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/io/ids.h"
#include "base/time/instant.h"

namespace fabric::launch {

class Restarts {
 public:
  // The pause doubles for one that keeps dying, so that it fills no log and takes little from the others.
  void note_death(ProcessId process, TrueTime now) {
    Record& record = records_[process];
    const bool had_settled = now - record.started > kLongestPause;
    record.pause = had_settled ? kFirstPause : std::min(2 * record.pause, kLongestPause);
    record.due = now + record.pause;
  }

  std::vector<ProcessId> take_due(TrueTime now) {
    std::vector<ProcessId> due;
    for (auto& [process, record] : records_) {
      if (!record.due || now < *record.due) continue;
      record = {.started = now, .pause = record.pause};
      due.push_back(process);
    }
    return due;
  }

 private:
  static constexpr Nanos kFirstPause = 500ms;
  static constexpr Nanos kLongestPause = 30s;

  struct Record {
    TrueTime started;
    Nanos pause{0};
    std::optional<TrueTime> due;
  };

  std::map<ProcessId, Record> records_;
};

}  // namespace fabric::launch
