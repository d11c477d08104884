#include "registry/admission/admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "plant/backfill.h"
#include "plant/bookable.h"
#include "plant/channel_map.h"
#include "plant/describe.h"
#include "plant/eased.h"
#include "plant/figure_step.h"
#include "plant/one_offset.h"
#include "plant/region.h"
#include "plant/timetable.h"
#include "plant/timing.h"

namespace fabric {
namespace {

// What backfill costs its sender, with about half as much again in hand. Its receiver pays half.
constexpr double kNanosPerPacket = 400;
constexpr double kNanosPerByte = 0.7;

// A big picture costs under half as much for each byte, and its jobs run on several threads, if they have
// CPUs.
constexpr std::int64_t kBigBitRate = 250'000'000;  // none of the others comes to this, with its labels
constexpr double kBigShare = 0.3;

// A salvo's margin for noise covers this much of it. More needs memory that has not been touched yet, and
// takes up to three times as long.
constexpr Nanos kUsualWork = 9ms;

// A backfill of this bit rate takes its busiest process well under kUsualWork.
constexpr std::int64_t kLightLoad = 200'000'000;

// Live media never waits for backfill, so this much of a link's spare capacity is left for later salvos'.
constexpr std::int64_t kLaterJoinsOneIn = 4;

// A node asks again for backfill that is still on its way, and a router sends some of it twice. The copies
// hold up only later salvos.
constexpr int kCopies = 2;

// Of a flow that comes in order: the first frame, the next, in which its last packet of sound may end, and
// one in hand.
constexpr int kFramesAwaitedInOrder = 3;

// Eight pictures that are not big do not fill it, so nothing comes in order, and it is not worth asking.
constexpr std::int64_t kWideLink = 1'000'000'000;

// A flow may play nearby in one plane alone. A take waits for the other, unless that follows within this
// time.
constexpr Nanos kLongestUnprotected = 20ms;

std::int64_t added_load(const FlowTrees::Demand& demand) { return demand.reserved ? 0 : demand.bit_rate; }

std::int64_t added_on(std::span<const FlowTrees::Demand> demands, FlowTrees::Way way) {
  std::int64_t load = 0;
  for (const FlowTrees::Demand& demand : demands) load += demand.way == way ? added_load(demand) : 0;
  return load;
}

double megabits(std::int64_t bits) { return static_cast<double>(bits) / 1e6; }

// On a link that takes `slowness` seconds for each second of the `past`. Where the rest can keep its pace, a
// take waits only for the first part.
Nanos wait_for_past(Nanos past, double slowness) {
  const Nanos awaited = slowness * backfill::kPace <= 1 ? std::min(past, backfill::kAtOnce) : past;
  return std::chrono::duration_cast<Nanos>(awaited * std::min(slowness, 1.0));
}

// The bit rate that a node's outputs take between cuts, at most. No route is taken to be lighter than
// `least`.
std::int64_t most_played(const Plant& plant, ProcessId node, std::int64_t least) {
  std::int64_t all = 0;
  for (const DestinationId id : plant.processes[node].destinations) {
    std::int64_t route = 0;
    for (const Level& level : plant.destinations[id].levels) route += trunk_bit_rate(level.format);
    all += std::max(route, least) * (1 + std::ssize(plant.destinations[id].fallbacks));
  }
  return all;
}

std::string fault_beyond_border(const Plant& plant, const Paths& paths, ProcessId origin) {
  const auto is_reached = [&](Plane plane) {
    const Paths::Hops& hops = paths.hops_to(origin, plane);
    return std::ranges::any_of(present(plant.processes),
                               [&](ProcessId id) { return hops[id] != Paths::kUnreachable; });
  };
  if (std::ranges::any_of(kPlanes, is_reached)) return {};
  const auto leads_there = [&](LinkId id) {
    const Link& link = plant.links[id];
    return is_tie_line(plant, link) && paths.link_up(id) &&
           plant.processes[plant.processes[link.a].remote ? link.a : link.b].region ==
               plant.processes[origin].region;
  };
  return std::ranges::any_of(present(plant.links), leads_there)
             ? fmt::format(R"(: "{}" is down or cut off, in the region "{}")", plant.processes[origin].name,
                           region_of(plant, origin))
             : fmt::format(R"(: the region "{}" is out of reach)", region_of(plant, origin));
}

}  // namespace

bool has_two_clocks(const Plant& plant, const Route& route) {
  std::optional<ProcessId> clock;
  for (const FlowId flow : route) {
    if (flow == kNoFlow) continue;
    if (clock && *clock != plant.flows[flow].node) return true;
    clock = plant.flows[flow].node;
  }
  return false;
}

Admission::Admission(const Plant& plant, const Paths& paths)
    : plant_(plant), paths_(paths), books_(plant, paths) {}

void Admission::take_edition() {
  books_.take_edition();
  worst_ways_.reset();
}

std::string Admission::check_formats(const Destination& destination, const Route& route) const {
  for (std::size_t level = 0; level < route.size(); ++level) {
    const Level& wanted = destination.levels[level];
    if (route[level] == kNoFlow || can_play(plant_, route[level], wanted)) continue;
    return fmt::format("the formats differ: {} is {}, but \"{}\" takes {}{}",
                       describe_flow(plant_, route[level]), describe(plant_.flows[route[level]].format),
                       destination.name, describe(wanted.format),
                       describe_misfit(plant_, route[level], wanted));
  }
  return {};
}

std::string Admission::check_capacity(const Destination& destination, const FlowTrees& trees,
                                      std::span<const FlowTrees::Demand> demands) const {
  std::int64_t all = 0;
  for (const FlowTrees::Demand& demand : demands) all += added_load(demand);
  for (const FlowTrees::Demand& demand : demands) {
    const Link& link = plant_.links[demand.way / 2];
    const std::int64_t spare = bookable_capacity(link) - trees.load(demand.way);
    if (added_load(demand) <= 0 || all <= spare) continue;
    const std::int64_t needed = added_on(demands, demand.way);
    if (needed <= spare) continue;
    const bool forward = demand.way % 2 == 0;
    return fmt::format(
        "the link from \"{}\" to \"{}\" lacks capacity: \"{}\" needs {:.2f} Mbit/s more, and {:.2f} of "
        "{:.2f} are free",
        plant_.processes[forward ? link.a : link.b].name, plant_.processes[forward ? link.b : link.a].name,
        destination.name, megabits(needed), megabits(std::max<std::int64_t>(spare, 0)),
        megabits(link.capacity));
  }
  return {};
}

void Admission::clear_survey() {
  books_.trees();
  demands_.clear();
  full_way_.reset();
  transits_.clear();
  fetches_.clear();
}

void Admission::survey_flow(const Destination& destination, FlowId flow, bool two_clocks) {
  Transits& transits =
      transits_.emplace_back(Transits{.flow = flow, .lean = lean_between(paths_, flow, destination.node)});
  auto& fetches = fetches_.emplace_back();
  std::optional<FlowTrees::Way> full;
  bool passes = false;
  for (const Plane plane : kPlanes) {
    if (!destination.planes.has(plane)) continue;
    const std::size_t first = demands_.size();
    const auto survey = trees_.survey(destination.node, flow, plane, demands_);
    if (!survey) continue;
    for (std::size_t i = first + 1; is_standing_by && i < demands_.size(); ++i) {
      demands_[i].standing_by =
          demands_[i - 1].standing_by || is_standing_by(trees_.sender(demands_[i - 1].way), flow, plane);
    }
    for (FlowTrees::Demand& demand : std::span(demands_).subspan(first)) {
      const bool counted = demand.reserved && flow < fetched_by_.size() && fetched_by_[flow] == salvo_;
      if (counted) demand.bit_rate = demand.packet_rate = 0;
    }
    const auto blocked = std::find_if(demands_.begin() + first, demands_.end(), [&](const auto& demand) {
      const std::int64_t rate = paths_.measurements().ways[demand.way].rate;
      return rate > 0 && added_load(demand) > 0 && trees_.load(demand.way) + added_load(demand) > rate;
    });
    if (blocked == demands_.end()) {
      passes = true;
    } else {
      full = blocked->way;
    }
    transits.in_plane[static_cast<int>(plane)] = survey->transit;
    // If what is playing nearby would come too late by slots, word to hurry must first reach the source.
    const bool hurried = survey->by_slots > destination.link_offset &&
                         slot_transit(plant_, flow, destination.rate, two_clocks, {}) + survey->journey >
                             destination.link_offset;
    const FlowTrees::Stretch& way = hurried ? survey->to_source : survey->to_playing;
    fetches[static_cast<int>(plane)] = {way.round_trip, way.hops, plane, hurried,
                                        survey->to_source.round_trip - way.round_trip};
  }
  // A full link in one plane costs only protection.
  if (full && !passes) full_way_ = full;
}

// A late plane may have the flow nearer, but could not keep it playing.
std::optional<Fetch> Admission::fastest_fetch(std::size_t flow, PlaneSet late) const {
  const Transits& transits = transits_[flow];
  const std::optional<Plane> fastest = transits.fastest();
  if (!fastest) return std::nullopt;
  const Fetch& usual = fetches_[flow][static_cast<int>(*fastest)];
  const int other = 1 - static_cast<int>(*fastest);
  if (!transits.in_plane[other] || late.has(static_cast<Plane>(other))) return usual;
  const auto [quick, slow] = std::ranges::minmax(usual, fetches_[flow][other], {}, &Fetch::round_trip);
  if (std::min(quick.spared - slow.spared, slow.round_trip - quick.round_trip) > kLongestUnprotected)
    return slow;
  return std::ranges::min(usual, fetches_[flow][other], {}, [](const Fetch& fetch) {
    return std::pair{fetch.round_trip, fetch.hops};
  });
}

// Returns a flow that no plane brings, if there is one.
FlowId Admission::add_fetches(PlaneSet late, Fetch& all) const {
  FlowId cut_off = kNoFlow;
  for (std::size_t flow = 0; flow < transits_.size(); ++flow) {
    if (const std::optional<Fetch> fetch = fastest_fetch(flow, late)) {
      all = {std::max(all.round_trip, fetch->round_trip), std::max(all.hops, fetch->hops)};
    } else {
      cut_off = transits_[flow].flow;
    }
  }
  return cut_off;
}

bool Admission::is_in_time(const Destination& destination, Nanos leeway) const {
  std::vector<Transits> route;
  route.reserve(transits_.size());
  for (const Transits& measured : transits_) route.push_back(eased(paths_, destination, measured, leeway));
  return !readiness(plant_, destination, route).unmet;
}

// Both twins must have room. But one that is out of reach just now refuses nothing.
Admitted Admission::check(DestinationId id, const Route& route) {
  const Destination& destination = plant_.destinations[id];
  if (!destination.twin) return check(destination, route);
  const Destination second = destination.alone_on(*destination.twin);
  const auto may_pass = [](const Admitted& verdict) { return verdict.unreachable || verdict.slow; };
  Admitted twins = check(second, route);
  if (!twins.refusal.empty() && !may_pass(twins)) return twins;
  Admitted own = check(destination, route);
  if (!twins.refusal.empty()) return own;
  if (may_pass(own)) return check(second, route);  // again, since add_backfill reads the last survey
  own.fetch = std::ranges::max(own.fetch, twins.fetch, {}, &Fetch::round_trip);
  return own;
}

Admitted Admission::check(const Destination& destination, const Route& route) {
  Admitted result{.refusal = check_formats(destination, route), .two_clocks = has_two_clocks(plant_, route)};
  if (!result.refusal.empty()) return result;
  clear_survey();
  for (auto flow = route.begin(); flow != route.end(); ++flow) {
    if (*flow != kNoFlow && !uses_flow(std::span(route.begin(), flow), *flow))
      survey_flow(destination, whole_flow(*flow), result.two_clocks);
  }
  const Readiness ready = readiness(plant_, destination, transits_);
  // What is measured is rounded up, and that alone must refuse nothing.
  const bool late = ready.unmet && !is_in_time(destination, kFigureStep);
  if (late && !is_in_time(destination, Nanos::max())) {
    result.refusal = describe_late(plant_, *ready.unmet, destination);
    return result;
  }
  const FlowId cut_off = add_fetches(ready.late, result.fetch);
  result.refusal = check_capacity(destination, trees_, demands_);
  result.full = !late && !result.refusal.empty();
  if (late) {
    result.slow = result.refusal.empty() && cut_off == kNoFlow;
    result.refusal = describe_late(plant_, *ready.unmet, destination);
  } else if (result.refusal.empty() && cut_off != kNoFlow) {
    result.unreachable = true;
    result.refusal =
        fmt::format("no path carries {} to \"{}\"", describe_flow(plant_, cut_off), destination.name);
    if (const ProcessId origin = plant_.flows[cut_off].node; plant_.processes[origin].remote)
      result.refusal += fault_beyond_border(plant_, paths_, origin);
  } else if (result.refusal.empty() && full_way_) {
    result.slow = true;
    result.refusal =
        fmt::format("the link from \"{}\" to \"{}\" is full: it has just carried no more than {:g} Mbit/s",
                    plant_.processes[trees_.sender(*full_way_)].name,
                    plant_.processes[trees_.sender(*full_way_ ^ 1U)].name,
                    megabits(paths_.measurements().ways[*full_way_].rate));
  }
  return result;
}

Outlook Admission::check_prospects(DestinationId id, const Route& route) {
  const Destination& destination = plant_.destinations[id];
  Outlook own = check_prospects(destination, route);
  if (!destination.twin) return own;
  const Outlook twins = check_prospects(destination.alone_on(*destination.twin), route);
  return {own.refusal.empty() ? twins.refusal : own.refusal, own.overbooked || twins.overbooked};
}

Outlook Admission::check_prospects(const Destination& destination, const Route& route) {
  Outlook outlook;
  const Route flows = whole_flows(route);
  for (const Prospect& prospect : books_.prospects(books_.most_load(route.size()))) {
    std::vector<FlowTrees::Demand> demands;
    for (const FlowId flow : std::set(flows.begin(), flows.end())) {
      for (const Plane plane : kPlanes) {
        if (flow != kNoFlow && destination.planes.has(plane))
          prospect.trees.survey(destination.node, flow, plane, demands);
      }
    }
    outlook.overbooked = outlook.overbooked || prospect.trees.is_overbooked(demands);
    if (const std::string cause = check_capacity(destination, prospect.trees, demands);
        outlook.refusal.empty() && !cause.empty())
      outlook.refusal = cause + " once what is down or drained has come back";
  }
  return outlook;
}

std::optional<Admitted> Admission::check_roughly(DestinationId id, const Route& route, std::size_t flows) {
  const Destination& destination = plant_.destinations[id];
  if (destination.twin && !check_roughly(destination.alone_on(*destination.twin), route, flows))
    return std::nullopt;
  return check_roughly(destination, route, flows);
}

std::optional<Admitted> Admission::check_roughly(const Destination& destination, const Route& route,
                                                 std::size_t flows) {
  const std::int64_t load = books_.most_load(flows);
  if (load > kLightLoad || !check_formats(destination, route).empty()) return std::nullopt;
  const std::int64_t room = books_.room(2 * load);
  if (room < 2 * load) return std::nullopt;
  if (!worst_ways_ || worst_ways_->paths_version() != paths_.version()) {
    worst_ways_.emplace(plant_, paths_);
    any_full_ =
        std::ranges::any_of(paths_.measurements().ways, [](const WayFigures& way) { return way.rate > 0; });
  }
  if (any_full_) return std::nullopt;

  transits_.clear();
  fetches_.clear();
  for (const FlowId routed : route) {
    const FlowId flow = whole_flow(routed);
    if (flow == kNoFlow) continue;
    const bool leans_at_home =
        paths_.origin(flow) == destination.node && paths_.lean(destination.node) != Lean{};
    if (!plant_.flows[flow].via.empty() || leans_at_home) return std::nullopt;
    Transits& transits =
        transits_.emplace_back(Transits{.flow = flow, .lean = lean_between(paths_, flow, destination.node)});
    auto& fetches = fetches_.emplace_back();
    for (const Plane plane : kPlanes) {
      const auto way = destination.planes.has(plane)
                           ? worst_ways_->between(plant_.flows[flow].node, destination.node, plane)
                           : std::nullopt;
      if (!way) continue;
      transits.in_plane[static_cast<int>(plane)] = live_transit(plant_, flow, {}) + 1us * way->transit_us;
      fetches[static_cast<int>(plane)] = {1us * way->round_trip_us, way->hops, plane};
    }
  }
  const Readiness ready = readiness(plant_, destination, transits_);
  Admitted result{.two_clocks = has_two_clocks(plant_, route)};
  if (ready.unmet || add_fetches(ready.late, result.fetch) != kNoFlow) return std::nullopt;
  const Nanos backlog = destination.link_offset + frame_period(destination.rate);
  const double share =
      static_cast<double>(load) / static_cast<double>(std::max<std::int64_t>(room - load, 1));
  result.fetch.round_trip += std::max(wait_for_past(backlog, share) - kBackfillQueue, 0ns);
  return result;
}

bool Admission::has_room_anywhere(std::size_t flows) {
  return books_.room(books_.most_load(flows)) >= books_.most_load(flows);
}

void Admission::begin_salvo(SteadyTime now) {
  began_ = now;
  ++salvo_;
  for (const FlowTrees::Way way : joined_) {
    joining_[way] = 0;
    queues_[way].own = 0ns;
    work_[trees_.sender(way)] = work_[trees_.sender(way ^ 1U)] = 0ns;
  }
  joined_.clear();
  joining_.resize(2 * plant_.links.size());
  queues_.resize(joining_.size(), {now});
  fetched_by_.resize(plant_.flows.size());
  work_.resize(plant_.processes.size());
  most_work_ = deepest_ = wait_to_join_ = 0ns;
}

// However slow the backfill, it is not needed once a whole frame has been captured since the join.
Backfill Admission::add_backfill(DestinationId id, Fetch fetch) {
  if (demands_.empty()) return {};
  const Destination& destination = plant_.destinations[id];
  const Nanos backlog = destination.link_offset + frame_period(destination.rate);
  deepest_ = std::max(deepest_, backlog);
  const Nanos depth = std::max(backlog - fetch.round_trip / 2, 0ns);
  const Nanos at_once = std::clamp(depth - frame_period(destination.rate) / 2, 0ns, backfill::kAtOnce);
  std::int64_t all = 0;
  for (const FlowTrees::Demand& demand : demands_) all += added_load(demand);
  for (const Transits& each : transits_) fetched_by_[each.flow] = salvo_;
  Nanos longest{0};
  for (const FlowTrees::Demand& demand : demands_) {
    if (demand.standing_by) continue;
    if (joining_[demand.way] == 0 && demand.bit_rate > 0) joined_.push_back(demand.way);
    joining_[demand.way] += demand.bit_rate;
    const std::int64_t spare = plant_.links[demand.way / 2].capacity - trees_.load(demand.way) - all;
    Queue& queue = queues_[demand.way];
    queue.room = std::max<std::int64_t>(spare - spare / kLaterJoinsOneIn, 1);
    const double slowness =  // the time for each second of backlog
        static_cast<double>(joining_[demand.way]) / static_cast<double>(queue.room);
    const std::optional<Nanos> in_order = wait_in_order(destination, demand.way);
    respect_guards(demand.way);
    const Nanos ahead = std::max(queue.busy_until - began_, 0ns);
    // What comes in order is sent only once.
    queue.own =
        std::max(queue.own, in_order ? *in_order / kCopies
                                     : std::chrono::duration_cast<Nanos>(backlog * std::min(slowness, 1.0)));
    longest =
        std::max(longest, std::min(ahead + in_order.value_or(wait_for_past(backlog, slowness)), backlog));
    const bool spread = demand.bit_rate >= kBigBitRate &&
                        paths_.strain(trees_.sender(demand.way)) == Strain::none &&
                        paths_.strain(trees_.sender(demand.way ^ 1)) == Strain::none;
    const double share =
        (spread ? kBigShare : 1) *
        (kNanosPerPacket * demand.packet_rate + kNanosPerByte * static_cast<double>(demand.bit_rate) / 8) /
        kNanosPerSecond;
    const auto work = std::chrono::duration_cast<Nanos>(at_once * share);
    most_work_ = std::max({most_work_, work_[trees_.sender(demand.way)] += work,
                           work_[trees_.sender(demand.way ^ 1)] += work / 2});
  }
  return {depth, std::max(longest - kBackfillQueue, 0ns)};
}

// None unless the route comes in order by that way. It then has its own live media's share of the link as
// well as the spare, and so outruns playout: a take waits only for its first frames.
std::optional<Nanos> Admission::wait_in_order(const Destination& destination, FlowTrees::Way way) const {
  const std::int64_t capacity = plant_.links[way / 2].capacity;
  if (capacity >= kWideLink) return std::nullopt;
  const std::int64_t added = added_on(demands_, way);
  const std::int64_t joining = std::max(joining_[way], added);
  const ProcessId receiver = trees_.sender(way ^ 1U);
  std::int64_t spare = capacity - trees_.load(way) - added;
  // The books keep a take's old flows until it is on record, but they leave the node's link at the cut.
  if (plant_.processes[receiver].role == Role::node)
    spare = std::max(spare, capacity - most_played(plant_, receiver, added) - joining);
  const auto is_in_order = [&](const Transits& each) {
    return backfill::comes_in_order(plant_, each.flow, capacity, spare);
  };
  if (std::ranges::none_of(transits_, is_in_order) || !has_one_long_offset(plant_, receiver))
    return std::nullopt;
  return kFramesAwaitedInOrder * frame_period(destination.rate) * joining /
         (joining + spare - spare / kLaterJoinsOneIn);
}

void Admission::respect_guards(FlowTrees::Way way) {
  if (queues_[way].guards.empty()) return;
  const std::int64_t left = plant_.links[way / 2].capacity - trees_.load(way) - added_on(demands_, way);
  for (const Guard& guard : queues_[way].guards) {
    if (left < guard.room && guard.until > began_)
      wait_to_join_ = std::max(wait_to_join_, guard.until - began_);
  }
}

// A router answers joins in the order that they came. A salvo that waits to join is given the time to do
// without backfill, so that none waits behind it in turn.
void Admission::start_backfill(Nanos guarded, Nanos fetch) {
  for (const FlowTrees::Way way : joined_) {
    Queue& queue = queues_[way];
    const Nanos ahead = std::max(queue.busy_until - began_, 0ns);
    queue.busy_until = began_ + std::max(ahead, std::min(ahead + kCopies * queue.own, kCopies * deepest_));
    std::erase_if(queue.guards, [&](const Guard& guard) { return guard.until <= began_; });
    if (guarded > 0ns && guarded - fetch < deepest_ && wait_to_join_ == 0ns && ahead + queue.own < deepest_)
      queue.guards.push_back({began_ + guarded, queue.room});
  }
}

// Any route may be the last that the busiest process serves. The longer it is given, the less of the past it
// needs.
Nanos Admission::time_for(Backfill backfill) const {
  if (wait_to_join_ > 0ns) return backfill.depth;
  const Nanos work = 3 * (most_work_ - kUsualWork);
  if (work <= 0ns) return backfill.on_links;
  const Nanos in_processes{scale_ceil(work.count(), backfill.depth.count(), (work + backfill.depth).count())};
  // They overlap only in part, since a busy router leaves its link idle.
  return std::max(in_processes, backfill.on_links) + std::min(in_processes, backfill.on_links) / 2;
}

void Admission::post(DestinationId id, FlowId flow, Books::Kind kind, Use use) {
  const Destination& destination = plant_.destinations[id];
  if (flow == kNoFlow) return;
  for (const ProcessId node : destination.nodes())
    books_.post({whole_flow(flow), node, destination.planes, kind, use});
}

void Admission::reserve(DestinationId id, FlowId flow, Use use) { post(id, flow, Books::Kind::reserve, use); }
void Admission::release(DestinationId id, FlowId flow, Use use) { post(id, flow, Books::Kind::release, use); }
void Admission::turn(DestinationId id, FlowId flow, Use to) { post(id, flow, Books::Kind::turn, to); }
void Admission::let_go(DestinationId id, FlowId flow) { post(id, flow, Books::Kind::let_go, {}); }
void Admission::keep(DestinationId id, FlowId flow) { post(id, flow, Books::Kind::keep, {}); }

std::optional<Fetch> Admission::fetch_time(DestinationId id, FlowId flow, bool two_clocks) {
  const Destination& destination = plant_.destinations[id];
  const std::optional<Fetch> own = fetch_time(destination, flow, two_clocks);
  if (!destination.twin) return own;
  const auto twins = fetch_time(destination.alone_on(*destination.twin), flow, two_clocks);
  return !own || (twins && twins->round_trip > own->round_trip) ? twins : own;
}

std::optional<Fetch> Admission::fetch_time(const Destination& destination, FlowId flow, bool two_clocks) {
  clear_survey();
  survey_flow(destination, whole_flow(flow), two_clocks);
  return fastest_fetch(0, readiness(plant_, destination, transits_).late);
}

std::int64_t Admission::load(LinkId link) {
  books_.trees();
  return std::max(trees_.load(link * 2), trees_.load(link * 2 + 1));
}

}  // namespace fabric
