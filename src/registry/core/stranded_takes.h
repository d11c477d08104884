// Takes whose turn had come, or was about to, and whose frames are far off since the plant's time has gone
// back.
#pragma once

#include "registry/core/amendments.h"
#include "registry/core/node_reports.h"
#include "registry/core/pending_stops.h"

namespace fabric::registry {

class StrandedTakes {
 public:
  StrandedTakes(Context& context, CutScheduler& frames, const NodeReports& reports, Amendments& amendments,
                const PendingStops& stops)
      : context_(context), frames_(frames), reports_(reports), amendments_(amendments), stops_(stops) {}

  void follow_time();  // whether or not this replica leads
  void look_for_stranded();
  bool is_stranded(DestinationId destination, const Take& take) const;
  bool has_been_due(DestinationId destination, const Take& take) const;

  // Whether its node has said that it aired the take before the time went back, or may yet say so.
  bool may_have_aired(DestinationId destination, const Take& take) const;

  // Whether a take that was planned now could get a place before one that came first.
  bool is_out_of_order(DestinationId destination, bool is_changing);
  void forget() {
    stranded_since_.reset();
    may_be_stranded_ = true;
  }

 private:
  bool is_ahead(ProcessId node) const;
  bool has_stranded_behind(DestinationId destination, const Take& cue) const;
  bool has_had_its_say(ProcessId node) const;
  bool is_of_unclosed_period(ProcessId node, const Take& take) const;
  void set_settings_back();
  void bring_forward(SalvoKey key, const std::vector<DestinationId>& destinations);

  Context& context_;
  CutScheduler& frames_;
  const NodeReports& reports_;
  Amendments& amendments_;
  const PendingStops& stops_;
  PlantTime last_time_;
  PlantTime gone_back_from_;
  Revision gone_back_after_ = 0;
  Revision logged_jump_ = 0;
  SteadyTime nodes_heard_by_;  // of what they did before the last jump
  bool may_be_stranded_ = true;
  std::optional<SteadyTime> stranded_since_;
  SteadyTime next_search_;
};

}  // namespace fabric::registry
