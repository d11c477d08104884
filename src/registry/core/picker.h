// Picks the frames of open salvos once their nodes are ready, and has each pick logged. The nodes are told
// first, so no disk is in the cut's way. models/pick.pml has the rules that keep a pick unique.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <set>

#include "registry/core/proposals.h"

namespace fabric::registry {

// On a follower: tells the nodes of the leader's pick, in case the leader cannot.
void pass_on_pick(Context& context, const pb::Pick& pick);

class Picker {
 public:
  // `on_closed` is called when the log has a salvo's frame.
  Picker(Context& context, CutScheduler& frames, Proposals& proposals, std::function<void()> on_closed)
      : context_(context), frames_(frames), proposals_(proposals), on_closed_(std::move(on_closed)) {}

  // For an open plan that is about to be proposed, and would otherwise have been given the `forecast`
  // instant.
  void begin(const Plan& plan, PlantTime forecast);
  void forget(SalvoKey key);

  // The latest bound of the open salvos for its destinations, if there are any.
  PlantTime last_bound(const SalvoRequest& request);
  bool concerns(const SalvoRequest& request) { return last_bound(request) != PlantTime{}; }

  // Whether an open salvo for a cue's destinations may be picked for a sooner frame than the cue's, though
  // its bound is later.
  bool may_pass(const SalvoRequest& cue);
  void make_way(const SalvoRequest& cue);  // which is about to be proposed all the same

  void on_ready(ProcessId node, const pb::Ready& ready);

  // For a cancel. Gives the salvo its bound, if no node can hold a pick. Returns false if one may.
  bool call_off(SalvoKey key);

  SteadyTime poll();
  void look_for_open() { knows_all_ = false; }  // the log may hold some that this leader did not propose
  void on_deposed();

 private:
  struct Party {
    std::vector<DestinationId> destinations;
    bool ready = false;
    Nanos detour{0};  // by which the way to it is longer than its links are known to be
  };
  struct Salvo {
    PlantTime opens;
    PlantTime bound;
    bool alone = false;
    std::uint64_t turn = 0;  // its place in the log's order
    bool own = false;        // this leader proposed it, so no other has picked
    PlantTime begun = {};    // its hints had left by then
    PlantTime forecast = PlantTime::max();
    PlantTime entry_at = PlantTime::max();  // as in its Forecast
    boost::container::flat_map<ProcessId, Party> parties;
    PlantTime written;  // the latest of its nodes'
    ProcessId writer = 0;
    PlantTime after;  // it must not come before the takes that were asked for before it
    std::map<SalvoKey, PlantTime> passed_by;  // later salvos for its destinations that were picked first
    SteadyTime last_call;
    std::optional<PlantTime> picked;
    PlantTime dated;           // the instant that its record then gets
    bool asked_again = false;  // its lone node
    bool called_off = false;
    bool closed = false;
  };
  struct Choice {
    PlantTime time;
    pb::AmendEntry::Picked::Cause cause = pb::AmendEntry::Picked::BOUND;
    ProcessId node = 0;
  };

  void find_all();
  std::set<SalvoKey> passing(const SalvoRequest& cue);
  Salvo& add(SalvoKey key, const SalvoResult& result, PlantTime opens, bool alone, Revision entry);
  void release(SalvoKey key, Salvo& salvo);
  bool has_ready_twins(const Salvo& salvo, ProcessId node) const;
  void decide(SalvoKey key, Salvo& salvo);
  void give_up(SalvoKey key, Salvo& salvo, ProcessId awaited);
  Nanos way_to(ProcessId node) const;
  bool is_awaited(const Salvo& salvo, ProcessId node) const;
  Choice soonest(const Salvo& salvo) const;
  PlantTime soonest_unheard(SalvoKey key, const Salvo& salvo) const;
  void name(SalvoKey key, Salvo& salvo, Choice choice, bool tells_nodes);
  void keep_order(SalvoKey key, const Salvo& salvo);
  void tell(SalvoKey key, const Salvo& salvo);
  pb::Control word_of(SalvoKey key, const Salvo& salvo) const;

  Context& context_;
  CutScheduler& frames_;
  Proposals& proposals_;
  std::function<void()> on_closed_;
  std::map<SalvoKey, Salvo> salvos_;  // each until its frame has passed
  boost::unordered_flat_map<DestinationId, boost::container::small_vector<SalvoKey, 2>>
      open_;  // until closed
  std::uint64_t turns_ = 0;
  log::Term term_ = 0;
  bool knows_all_ = false;
};

}  // namespace fabric::registry
