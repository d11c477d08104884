// Checks a salvo's routes and names its frame.
#pragma once

#include <boost/container/flat_map.hpp>

#include "registry/admission/added_links.h"
#include "registry/planning/context.h"
#include "registry/planning/rush.h"

namespace fabric::registry {

// Hints for all of a salvo's routes. They leave before its request or entry does, so whatever becomes of
// their replica, no salvo is committed without them.
struct Hinted {
  ProcessId by = 0;
  PlantTime at;
  PlantTime not_before;  // they fetched nothing for a frame that is due sooner
};

struct Plan {
  SalvoResult result;
  std::vector<Nanos> fetch;  // by route: from a node's joining until it has the media
  PlantTime reach_by;        // for the entry
  PlantTime hints_by;        // for this replica's hints to leave, if the frame rests on them alone
  pb::Forecast forecast;     // if the leader chose the frame
  bool needs_hint = false;   // from this replica, now
  bool moving = false;       // head starts may go astray, as while flows change their paths, or not be sent
  bool roomy = false;      // it is big, and every link has room for all of it, so its joins get a head start
  bool rushed = false;     // it is small, and too many such are coming for each to get a head start
  bool undecided = false;  // this replica has not yet listened for long enough to judge a node silent

  std::vector<std::string> orders;               // one for each relayed route
  std::set<std::string> receivers;               // that its routes have named so far
  PlantTime relayable;                           // the earliest that their devices can be told
  std::vector<pb::ThirdPartyTarget> overridden;  // the receivers of those that override a lock
};

// Accepted, with no routes yet.
SalvoResult blank_result(const SalvoRequest& request, PlantTime asked);

class Planner {
 public:
  explicit Planner(Context& context);

  void take_edition();
  void expect_moves(Nanos extra_move_time);  // flows are about to change their paths

  // Accepts the routes that fit in the network's spare capacity, names no frame and reserves nothing.
  Plan worth_hinting(const SalvoRequest& request);

  // The hints that a follower says it has sent, if they can be counted on. Call it as its request arrives.
  std::optional<Hinted> as_heard(ProcessId follower, const pb::Request& request);

  // Accepted routes hold their capacity until release().
  Plan plan(const SalvoRequest& request, std::optional<Hinted> hinted);
  void release(const SalvoRequest& request, const Plan& plan);

  // One bit for each level whose media should come: its source is not known to be absent or out of reach.
  std::uint32_t expected_levels(const RouteRequest& route);

  void note_applied(std::size_t routes);  // of a salvo, on every replica

  // A take asked for at once never goes before another that was.
  void note_proposed(const SalvoRequest& request, const Plan& plan);

  // While an entry that locks or unlocks a destination is under way, no route to it can be judged.
  void note_locking(std::span<const DestinationId> destinations, int entries);
  bool is_locking(DestinationId destination) const { return locking_.contains(destination); }
  bool is_locking_any() const { return !locking_.empty(); }
  bool is_changing(DestinationId destination) const { return unapplied_[destination] > 0; }

  // The earliest instant for an entry that is proposed now, with no hint and no media to wait for.
  PlantTime earliest(std::span<const DestinationId> destinations);
  PlantTime earliest_setting();  // the same for a salvo with no routes, which may concern any node

  static Nanos time_for(Fetch fetch);

  // So that the leader allows for a disk or a network that stays slower than the plant file says.
  void note_commit(SteadyTime proposed);

 private:
  // One node of a salvo.
  struct Party {
    std::size_t routes = 0;
    Nanos fetch{0};      // the longest
    PlantTime in_order;  // after its destinations' earlier takes
    Slowness slowness;
    Nanos allowance{0};        // for that
    bool left_behind = false;  // the others do not wait for it
    PlantTime ready;
    boost::container::small_vector<const Destination*, 2> grids;  // one of each rate and link offset
  };
  using Parties = boost::container::flat_map<ProcessId, Party>;

  // When each step of a salvo should end at its last node, by the plant file.
  struct Steps {
    Hinted hinted;
    std::size_t routes = 0;
    PlantTime entry;
    PlantTime media;
    PlantTime held_back;  // no frame from here on is written before the hint comes
    Margin entry_margin;
    Margin media_margin;
    Nanos write_ahead{0};
    Nanos notice{0};     // that a node needs, if the entry is its first word of the salvo
    PlantTime unhinted;  // the earliest instant then, with the margins
    bool hintable = false;
  };

  // Each includes those before it. The first reserves nothing, so it judges each route's capacity alone.
  enum class Check : std::uint8_t { shapes_and_paths, capacity, everything };

  void expect(std::span<const RouteRequest> routes, const Admission& admission) const;
  bool has_room(const SalvoRequest& request);  // every link could carry all of it
  bool is_roomy(const SalvoRequest& request);
  Plan skim(const SalvoRequest& request);
  Plan check_routes(const SalvoRequest& request, Check check);
  bool check_relay(const SalvoRequest& request, const RouteRequest& route, Plan& plan,
                   RouteResult& result) const;  // false: not the annex's
  std::string check_shape(const RouteRequest& route);
  std::string check_lock(const SalvoRequest& request, const pb::Lock* lock, Plan& plan,
                         RouteResult& route) const;
  bool is_kept(const SalvoRequest& request, const RouteRequest& route) const;
  std::string check_spares(const SalvoRequest& request, std::size_t route) const;
  std::string check_evidence(const RouteRequest& route, bool force, Plan& plan, std::string& warning) const;
  std::string absence(FlowId flow) const;
  std::string check_network(const SalvoRequest& request, const RouteRequest& route, Nanos& fetch,
                            Backfill& backfill, std::string& warning);
  std::string warn_of_mute(const Route& route) const;
  Nanos time_to_move(const Destination& destination, const Route& route) const;

  void name_frame(const SalvoRequest& request, std::optional<Hinted> earlier, Plan& plan);
  Parties parties_to(const SalvoRequest& request, const Plan& plan) const;
  Steps time_steps(const SalvoRequest& request, const Plan& plan, const Parties& parties, Hinted hinted);
  void set_margins(const SalvoRequest& request, const Plan& plan, const Parties& parties, Steps& steps);
  FrameNumber earliest_frame(const SalvoRequest& request, const Plan& plan, Parties& parties,
                             const Steps& steps);
  std::pair<PlantTime, PlantTime> first_and_last_cut(const Parties& parties, FrameNumber frame) const;
  void name_routes(Plan& plan, const Parties& parties) const;
  PlantTime after_earlier_takes(DestinationId destination) const;
  PlantTime entry_arrival(std::span<const ProcessId> nodes);
  void reject_all(const SalvoRequest& request, Plan& plan, Refusal refusal, const std::string& reason);

  Context& context_;
  const Plant& plant_;
  AddedLinks added_links_{plant_, context_.transit.paths()};
  Route route_;                        // being checked
  std::vector<std::uint64_t> listed_;  // by destination: the last check that named it
  std::uint64_t checks_ = 0;
  std::vector<std::uint64_t> weighed_;  // by process: the last salvo whose margins allowed for its stalls
  std::uint64_t weighings_ = 0;
  std::vector<std::uint32_t> unapplied_;   // by destination: takes accepted, and not yet released
  std::vector<PlantTime> last_at_once_;    // by destination
  std::multiset<FlowId> unapplied_loans_;  // the spare inputs that unreleased takes borrow
  std::map<DestinationId, int> locking_;   // kNoDestination stands for all third parties
  std::array<Nanos, 5> overruns_{};        // of the last commits
  std::size_t commits_ = 0;
  SteadyTime last_commit_;
  SteadyTime moving_until_;
  Rush rush_;
  Nanos overrun_{0};  // their median
};

}  // namespace fabric::registry
