// What processes hold that this replica's log may lack: a later edition, a node's timelines, a fuller log.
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

  struct Of {
    SteadyTime heard;
    LogEnd log_end;
    std::optional<SteadyTime> ahead_since;  // it runs a later edition than this replica
    Era era;
    Revision revision = 0;
    SteadyTime revision_since;  // when that was first heard
    std::uint64_t asked_epoch = 0;

    std::optional<pb::Holdings> holdings;  // the last that it sent
    SteadyTime fetched;

    bool has_routes() const { return era.lineage != 0; }
    bool is_current() const;  // those holdings are as of its last report
  };

  void hear(SteadyTime now, ProcessId from, const pb::Report& report, std::uint32_t own_edition);
  void hear(SteadyTime now, ProcessId from, const pb::Holdings& holdings, bool same_plant);
  void take_edition();

  const std::map<ProcessId, Of>& all() const { return all_; }
  const Of& of(ProcessId process) const { return all_.at(process); }
  std::set<std::uint64_t> lineages(SteadyTime now) const;  // that the nodes which are heard have followed

 private:
  std::map<ProcessId, Of> all_;
};

}  // namespace fabric::registry
