// A plant without some of its processes and links, and what it could still play.
#pragma once

#include <map>
#include <set>

#include "clock/ranking.h"
#include "registry/admission/admission.h"
#include "registry/diagnosis/drain.h"

namespace fabric::diagnosis {

// By process: those that are drained, and those that are drained, stale, or replicas that cannot store.
// A node counts as working while it runs, drained or not, since a route may have been forced onto it.
std::vector<bool> drained(const Plant& plant, const StatusSnapshot& status);
std::vector<bool> out_of_service(const Plant& plant, const StatusSnapshot& status);

// Pairs of running processes, the lower first, between which control messages do not pass.
using Apart = std::set<std::pair<ProcessId, ProcessId>>;
Apart apart(const StatusSnapshot& status);

class Remainder {
 public:
  // With every link up.
  Remainder(const Plant& plant, const Measurements& measured, std::vector<bool> off)
      : Remainder(plant, measured, std::move(off), {}, {}) {}

  // Whatever lies past the end of `off` or `links_up` works.
  Remainder(const Plant& plant, const Measurements& measured, std::vector<bool> off,
            std::span<const std::int64_t> links_up, const Apart& apart,
            std::size_t first_newcomer = kMaxProcesses);  // replicas from there on have no vote yet

  const Plant& plant() const { return plant_; }
  const Paths& paths() const { return paths_; }
  bool has_quorum() const { return !in_touch_.empty(); }
  bool is_in_touch(ProcessId process) const { return has_quorum() && in_touch_[process]; }

  // Why the route could not play, or nothing. One that can keeps its capacity from those checked later.
  std::string admit(DestinationId destination, const Route& route);
  PlaneSet planes(DestinationId destination, const Route& route) const;  // that would bring it in time
  // Whether the stated asymmetries cannot prove its clocks.
  bool mutes(DestinationId destination, const Route& route) const;

 private:
  void find_quorum(const Apart& apart, std::size_t first_newcomer);
  std::vector<bool> reach(ProcessId from) const;

  const Plant& plant_;
  Paths paths_;
  std::optional<Admission> admission_;  // made for the first route
  std::vector<bool> off_;
  std::vector<bool> in_touch_;  // with a majority of replicas; empty if there is none
  mutable std::optional<clock::Ranking> ranking_;
  mutable std::map<ProcessId, Nanos> bounds_;
};

// As Remainder::admit, or nothing at all for a route that is not to be judged.
using Admit = std::function<std::optional<std::string>(DestinationId, const Route&)>;

using Concerns = std::function<bool(DestinationId, const Timeline&)>;

// Tries every route that may play, or those of the destinations that it `concerns`. One that a fault has
// stopped must be able to play again, so it is tried with `admit_mended`, for which every link and all but
// the drained processes work. They must keep `after` and `after_mended` alive.
Harm judge_routes(const Plant& plant, const StatusSnapshot& status, std::span<const std::int64_t> links_up,
                  const Remainder& after, const Admit& admit, const Remainder& after_mended,
                  const Admit& admit_mended, const Concerns& concerns = {});

}  // namespace fabric::diagnosis
