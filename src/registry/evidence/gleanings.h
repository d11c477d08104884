// What processes hold that this replica's log may lack: a later edition, a node's settings, a fuller log.
#pragma once

#include <map>
#include <set>

#include "control/setting.h"
#include "control/steady.h"
#include "control/timeline.h"

namespace fabric::registry {

// An epoch is numbered by the second of its start, and then a little further, to a number of its replica's
// own.
inline PlantTime start_of_epoch(std::uint64_t epoch) { return PlantTime{std::chrono::seconds{epoch} - 5s}; }

class Gleanings {
 public:
  using LogEnd = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>;  // epoch, term and index
  using Takes = std::set<std::pair<DestinationId, SalvoKey>>;

  struct Of {
    SteadyTime heard;
    LogEnd log_end;
    bool has_routes = false;
    std::optional<SteadyTime> ahead_since;  // it runs a later edition than this replica

    std::pair<Era, Revision> reported;  // of its last change of settings
    std::pair<Era, Revision> fetched;
    SettingsByKey settings;

    std::pair<Era, Revision> routes;  // as reported
    std::optional<std::pair<Era, Revision>> takes_as_of;
    Takes takes;  // on its timelines

    bool has_settings() const { return reported == fetched; }
    bool has_takes() const { return takes_as_of == routes; }
  };

  void hear(SteadyTime now, ProcessId from, const pb::Report& report, std::uint32_t own_edition);
  void hear(ProcessId from, const pb::Holdings& holdings);
  void take_edition();

  const std::map<ProcessId, Of>& all() const { return all_; }
  const Of& of(ProcessId process) const { return all_.at(process); }

  // Null unless they are those of its last report.
  const SettingsByKey* settings_of(ProcessId node) const;
  const Takes* takes_of(ProcessId node) const;

 private:
  std::map<ProcessId, Of> all_;
};

}  // namespace fabric::registry
