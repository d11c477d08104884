// Names frames: the plant file says when each step should end, and the margins how late it may be.
#pragma once

#include <boost/container/flat_map.hpp>

#include "registry/planning/context.h"
#include "registry/planning/plan.h"

namespace fabric::registry {

class CutScheduler {
 public:
  explicit CutScheduler(Context& context) : context_(context), plant_(context.plant) { take_edition(); }

  void take_edition() { last_at_once_.resize(plant_.destinations.size()); }

  // For the plan's accepted routes. Returns why not, if the frame that was asked for is too soon. A salvo
  // that was `armed` has only its entry to wait for.
  std::string name_frame(const SalvoRequest& request, std::optional<Hinted> earlier, const Armed* armed,
                         Plan& plan);

  // Turns a plan's forecast into bounds. Its hints fetched for `fetched_for`, and the last instant that it
  // may be given is no sooner than `after`.
  void open(Plan& plan, PlantTime fetched_for, PlantTime after) const;
  PlantTime bound_for(const Plan& plan, PlantTime after) const;

  // A take asked for at once never goes before another that was, once that has its frame.
  void note_proposed(const SalvoRequest& request, const Plan& plan, bool open = false);
  void note_picked(std::span<const DestinationId> destinations, PlantTime time);

  // The earliest instant for an entry that is proposed now, with no hint and no media to wait for.
  PlantTime earliest(std::span<const DestinationId> destinations);
  PlantTime earliest_setting();  // the same for a salvo with no routes, which may concern any node

  // So that the leader allows for a disk or a network that stays slower than the plant file says.
  void forget_last_takes() { std::ranges::fill(last_at_once_, PlantTime{}); }  // as the time has gone back
  void note_commit(SteadyTime proposed);
  Nanos recovered_by() const;  // how much less than that allowance the last commit needed
  bool wants_commit() const;   // to learn whether a large allowance is still needed

 private:
  // One node of a salvo.
  struct Party {
    std::size_t routes = 0;
    Nanos fetch{0};      // the longest
    PlantTime in_order;  // after its destinations' earlier takes
    Slowness slowness;
    Nanos extra{0};            // by which all its steps are late
    PlantTime awake;           // it has had its hint and joined, in spite of its stalls
    bool left_behind = false;  // it was armed and is not ready, so the others wait no longer
    boost::container::small_vector<const Destination*, 2> grids;  // one of each rate and link offset
  };
  using Parties = boost::container::flat_map<ProcessId, Party>;

  // When each step of a salvo should end at its last node, by the plant file.
  struct Steps {
    Hinted hinted;
    std::size_t routes = 0;
    PlantTime entry;
    PlantTime media;
    PlantTime hint;
    PlantTime seconded;   // the second replica's hints have done their work, with the typical margins
    PlantTime held_back;  // no frame from here on is written before the hint comes
    Margin entry_margin;
    Margin media_margin;
    Margin hint_margin;
    Nanos write_ahead{0};
    Nanos notice{0};       // that a node needs, if the entry is its first word of the salvo
    PlantTime held_until;  // by the hints
    PlantTime unhinted;    // the earliest instant then, with the margins
    bool hintable = false;
  };

  struct Commit {
    Nanos took{0};
    Nanos expected{0};
  };

  Nanos overrun_of(Commit commit) const;
  Nanos overrun() const;  // the median of the last commits'
  Parties parties_to(const SalvoRequest& request, const Plan& plan, const Hinted& hinted,
                     const Armed* armed) const;
  Nanos network_margin(const Parties& parties) const;
  Steps time_steps(const SalvoRequest& request, const Plan& plan, const Parties& parties, Hinted hinted,
                   const Armed* armed);
  void weigh_forecast(const Parties& parties, const Steps& steps, PlantTime cut, Plan& plan);
  static PlantTime hints_by(const Steps& steps, PlantTime cut);
  static PlantTime last_join(const Plan& plan, const Parties& parties);  // of a salvo that must wait to join
  void set_margins(const SalvoRequest& request, const Plan& plan, const Parties& parties, Steps& steps);
  PlantTime when_seconded(const SalvoRequest& request, const Plan& plan, const Parties& parties,
                          const Steps& steps);
  PlantTime when_hinted(Hinted second, const SalvoRequest& request, const Plan& plan, const Parties& parties,
                        const Steps& steps);
  FrameNumber earliest_frame(const SalvoRequest& request, const Plan& plan, Parties& parties,
                             const Steps& steps);
  std::pair<PlantTime, PlantTime> first_and_last_cut(const Parties& parties, FrameNumber frame) const;
  void name_routes(Plan& plan, const Parties& parties) const;
  PlantTime after_earlier_takes(DestinationId destination) const;
  PlantTime after_earlier_settings(const SalvoRequest& request) const;
  PlantTime entry_arrival(std::span<const ProcessId> nodes);

  Context& context_;
  const Plant& plant_;
  std::vector<PlantTime> last_at_once_;  // by destination
  std::array<Commit, 5> last_commits_{};
  std::size_t commits_ = 0;
  SteadyTime last_commit_;
};

}  // namespace fabric::registry
