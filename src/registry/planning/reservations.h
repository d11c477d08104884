// Keeps admission's accounts in step with the timelines.
#pragma once

#include <deque>
#include <set>

#include "registry/admission/admission.h"
#include "registry/evidence/evidence.h"
#include "registry/state/state.h"

namespace fabric::registry {

// Every flow on a timeline takes capacity, until a later take is known to have replaced it. A flow counts as
// playing, and so as near at hand for the next take, from its node's report of it until a take is asked to
// replace it at once or is soon due to, and only while that node is heard: one that is cut off may never have
// joined it, or may have restarted.
class Reservations {
 public:
  Reservations(const Plant& plant, const Paths& paths, const State& state, const Evidence& evidence, Io& io);

  // Before the plant becomes `next`, and then after.
  void release_removed(const Plant& next);
  void take_edition();

  // In a flood no flow begins to count as playing, which spares two in three of the changes to its trees.
  // Another thread makes the rest.
  void set_flooded(bool flooded) { flooded_ = flooded; }

  void touch(const std::vector<DestinationId>& destinations);
  void prefetch_for(DestinationId destination) const {
    prefetch(claims_[destination]);
  }  // a take for it is being planned
  void touch_all();
  void on_report(const pb::Report& report);  // that the evidence has taken in

  // A take that is on its way into the log may cut, by a follower's push, before this replica applies it.
  void expect_take(DestinationId destination, const Route& flows);
  void expect_no_take(DestinationId destination);

  // Takes over a flow that was reserved as planned. It is released unless the timeline now has it.
  void adopt(DestinationId destination, FlowId flow);

  std::uint32_t held(DestinationId destination, FlowId flow) const;  // how many reservations it has of that

  // Does a little of the accounting that was put off so that pushes could leave first. For a big salvo it
  // lasts milliseconds, and no other entry should wait for it. Returns whether more is left.
  bool catch_up(PlantTime now);

  // Does all of it, or all but that of `spared` destinations.
  void finish(PlantTime now, std::size_t spared = 0);
  std::uint64_t changes() const { return admission_.changes(); }
  Admission& admission() {
    follow_paths();
    return admission_;
  }

 private:
  struct Claim {
    FlowId flow : 31 = 0;
    bool playing : 1 = false;

    Use use() const { return playing ? Use::playing : Use::planned; }
    bool operator==(const Claim&) const = default;
    bool operator<(const Claim& other) const { return flow < other.flow; }
  };
  using Claims = boost::container::small_vector<Claim, 10>;  // one cache line

  void reserve_fallbacks();
  void follow_paths();
  void follow_silences();
  void touch(DestinationId destination);
  void touch_soon(DestinationId destination);  // its accounts err on the safe side meanwhile
  bool recount_some(PlantTime now);            // returns whether more are due
  void recount(DestinationId destination, PlantTime now);
  void replace_claims(DestinationId destination, const Claims& wanted);

  const Plant& plant_;
  const State& state_;
  const Evidence& evidence_;
  Io& io_;
  const Paths& known_;  // by link states
  Paths paths_;         // the same, less the routers that the log has drained
  std::optional<std::pair<std::uint64_t, Revision>> followed_;  // the version of both
  Admission admission_;
  std::vector<Claims> claims_;                               // by destination, sorted
  std::vector<std::pair<DestinationId, FlowId>> fallbacks_;  // reserved apart, since no take frees them
  std::vector<PlantTime> next_cut_;
  std::vector<std::uint32_t> expected_;  // by destination: a bit for each level that such a take sets
  std::set<std::pair<PlantTime, DestinationId>> cuts_;
  std::deque<DestinationId> touched_;
  std::vector<bool> is_touched_;
  std::vector<bool> has_playing_;
  DestinationSet put_off_;  // until the flood ends
  bool flooded_ = false;
  std::vector<bool> silent_;  // by process
  SteadyTime next_listen_;
  bool all_touched_ = false;
};

}  // namespace fabric::registry
