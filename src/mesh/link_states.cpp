#include "mesh/link_states.h"

#include <bit>
#include <boost/container_hash/hash.hpp>
#include <cassert>

#include "plant/cheapest.h"
#include "plant/figure_step.h"
#include "plant/timing.h"

namespace fabric {
namespace {

// Processes start one after another, and a plant that starts whole should flood nothing.
constexpr Nanos kStartGrace = 1s;
constexpr Nanos kEditionSpread = 1s;       // until every process has taken it up, as a rule
constexpr Nanos kTakesUnderWay = 200ms;    // their frames leave no time for their flows to move
constexpr Nanos kBlueLag = 300ms;          // so that one plane carries each flow while the other moves it
constexpr Nanos kMeasuring = 3s;           // the longest link is measured by then, if it ever will be
constexpr Nanos kSettledInterval = 200ms;  // between hellos
constexpr Nanos kSettling = 1s;
constexpr Nanos kTrunkTimeout = 2s;  // with clock messages alone, as behind a firewall that passes only those

// Each link that goes down moves joins and asks for backfill, which makes a slow process slower.
constexpr Nanos kLongestTimeout = 4 * kLinkTimeout;
constexpr Nanos kFalterMemory = 10s;

// On a full host every process speaks of its strain, and every other hears it, which costs the square of
// their number. So after the first, such news gathers for this long for each process in the plant.
constexpr Nanos kStrainPause = 400us;

constexpr PortMask kAllPorts = ~PortMask{0};
constexpr int kDigestPatience = 3;  // hellos; a difference is usually a change still on its way

// The low half is of the map alone. Strains change all the time on a full host, and that must not keep a link
// down or call for more hellos.
std::uint64_t digest_of(ProcessId origin, const auto& state) {
  if (state.version == 0) return 0;
  const bool usual = state.down == 0 && !state.drained && state.narrow == 0;
  std::uint32_t map =
      usual ? 0 : boost::hash_value(std::tuple(origin, state.down, state.drained, state.narrow));
  if (!state.far_down.empty()) map ^= boost::hash_value(std::tie(origin, state.far_down));
  const auto all = std::tie(origin, state.version, state.down, state.drained, state.strain,
                            state.measured_ports, state.figures);
  const std::pair lean(state.lean.captures_late.count(), state.lean.outputs_early.count());
  return (boost::hash_value(all) ^ boost::hash_value(lean)) << 32 | map;
}

// In coarse units, so that a router with every port in use can still say it all in one datagram.
constexpr std::size_t kFiguresAWay = 6;

std::array<std::int32_t, kFiguresAWay> pack_way(const WayFigures& way) {
  const auto steps = [](Nanos time) { return static_cast<std::int32_t>(time / kFigureStep); };
  return {steps(way.deviation), steps(way.excess - way.deviation),
          steps(way.jitter),    way.loss_ppm,
          steps(way.burst),     static_cast<std::int32_t>(way.rate / kRateStep)};
}

WayFigures way_of(const auto& state, PortId port) {
  if ((state.measured_ports & port_bit(port)) == 0) return {};
  const auto packed = std::span(state.figures)
                          .subspan(kFiguresAWay * std::popcount(state.measured_ports & (port_bit(port) - 1)));
  const Nanos deviation = packed[0] * kFigureStep;
  return {deviation,
          deviation + packed[1] * kFigureStep,
          packed[2] * kFigureStep,
          packed[3],
          packed[4] * kFigureStep,
          packed[5] * kRateStep};
}

bool is_credible(const auto& state) {
  if (state.far_down.size() > FarLinks::kMostTold || !std::ranges::is_sorted(state.far_down)) return false;
  if (state.figures.size() != kFiguresAWay * std::popcount(state.measured_ports)) return false;
  for (PortMask left = state.measured_ports; left != 0; left &= left - 1) {
    const WayFigures way = way_of(state, std::countr_zero(left));
    if (std::max({abs(way.deviation), abs(way.excess), way.jitter, way.burst}) > kLongestMeasured ||
        std::min(way.jitter, way.burst) < 0ns || way.loss() < 0 || way.loss() > 1 || way.rate < 0)
      return false;
  }
  return std::max(state.lean.captures_late, state.lean.outputs_early) <= kLongestMeasured;
}

bool same_map(std::uint64_t a, std::uint64_t b) { return static_cast<std::uint32_t>(a ^ b) == 0; }

// Whether an added link can come up in both planes at once, because it gives no running flow another path.
// Then what it leads to never plays on one plane alone. That is so of a link to a new node, and of those from
// one old router, the first in the file, to a group of new ones.
bool is_dead_end(const Plant& plant, ProcessId self, const Port& port, std::size_t old_processes) {
  const auto is_router = [&](ProcessId id) { return plant.processes[id].role == Role::router; };
  if (port.peer < old_processes) return false;
  if (!is_router(port.peer)) return true;
  const Plane plane = plant.links[port.link].planes.red ? Plane::red : Plane::blue;
  std::vector<ProcessId> group{port.peer};
  ProcessId first_old = kMaxProcesses;
  for (std::size_t at = 0; at < group.size(); ++at) {
    for (const Port& next : plant.processes[group[at]].ports) {
      const Link& link = plant.links[next.link];
      if (!link.media || !link.planes.has(plane) || !is_router(next.peer)) continue;
      if (next.peer < old_processes) {
        first_old = std::min(first_old, next.peer);
      } else if (std::ranges::count(group, next.peer) == 0) {
        group.push_back(next.peer);
      }
    }
  }
  return first_old == self;
}

// Whether flows have no other way between the link's ends, in any of its planes.
bool is_only_way(const Plant& plant, ProcessId self, const Port& port) {
  return std::ranges::none_of(kPlanes, [&](Plane plane) {
    const auto step = [&](ProcessId at, const Port& next, int hops) -> std::optional<int> {
      const Link& link = plant.links[next.link];
      const bool forwards = at == self || plant.processes[at].role == Role::router;
      if (!forwards || next.link == port.link || !link.media || link.removed || !link.planes.has(plane))
        return {};
      return hops + 1;
    };
    return plant.links[port.link].planes.has(plane) && cheapest_ways<int>(plant, self, step)[port.peer];
  });
}

}  // namespace

LinkStates::LinkStates(const Plant& plant, ProcessId self, Paths& paths, Trunks& trunks, LocalTime now)
    : plant_(&plant),
      self_(self),
      paths_(paths),
      trunks_(trunks),
      states_(plant.processes.size()),
      far_links_(plant),
      remote_count_(std::ranges::count(plant.processes, true, &Process::remote)),
      polled_(now),
      briefings_(epoch_ns(now)) {
  add_ports(now + kStartGrace);
  note_ports();
  closed_ = left_ = removed_;
  for (LinkId link = plant.edition.first.links; link < plant.links.size(); ++link)
    paths.set_link_up(link, is_far(plant, plant.links[link]));
}

void LinkStates::add_ports(LocalTime silent_at) {
  for (const Port& port : std::span(plant_->processes[self_].ports).subspan(neighbours_.size())) {
    const bool blue = !plant_->links[port.link].planes.has(Plane::red);
    neighbours_.push_back({.silent_at = silent_at,
                           .trunk_heard = silent_at,
                           .troubled = silent_at,
                           .blue = blue,
                           .peer = port.peer,
                           .awaits_clocks_until = silent_at + kMeasuring + backlog_time(*plant_)});
  }
}

void LinkStates::note_ports() {
  const std::vector<Port>& ports = plant_->processes[self_].ports;
  for (PortId id = 0; id < ports.size(); ++id) {
    if (ports[id].link >= plant_->edition.first.links) added_ |= port_bit(id);
    if (plant_->links[ports[id].link].removed) removed_ |= port_bit(id);
    weigh_patience(id);
  }
}

// A link that has gone down takes about three round trips to carry media again. Where flows have nowhere else
// to go, it is borne with for that long, so that a short outage ends at once. But takes are planned over it
// meanwhile, so it gets no longer than a slow neighbour does.
void LinkStates::weigh_patience(PortId port) {
  const Port measured = paths_.measured(plant_->processes[self_].ports[port]);
  // So is the link to a node that only outputs: it has more likely stalled, and its takes need their media.
  const Process& peer = plant_->processes[measured.peer];
  const Nanos return_time = !peer.destinations.empty() && peer.flows.empty()
                                ? kLongestTimeout
                                : 3 * (least_inbound(*plant_, measured) + least_outbound(*plant_, measured));
  const bool worthwhile = return_time > kLinkTimeout && is_only_way(*plant_, self_, measured);
  neighbours_[port].patience = worthwhile ? std::min(return_time, kLongestTimeout - kLinkTimeout) : 0ns;
}

void LinkStates::take_edition(LocalTime now, const Plant& plant) {
  const std::size_t old_processes = plant_->processes.size();
  const Nanos extra = extra_move_time(*plant_, plant);
  const std::size_t known = std::exchange(plant_, &plant)->links.size();
  states_.resize(std::max(states_.size(), plant.processes.size()));
  far_links_.take_edition(plant);
  remote_count_ = std::ranges::count(plant.processes, true, &Process::remote);
  for (PortId port = neighbours_.size(); port < trunks_.port_count(); ++port) held_ |= port_bit(port);
  add_ports(now);
  note_ports();
  for (PortId port = 0; port < neighbours_.size(); ++port) {
    const Nanos wait = (removed_ & port_bit(port)) != 0 ? kTakesUnderWay : kEditionSpread;
    const Nanos lag = extra + (neighbours_[port].blue ? kBlueLag + extra : 0ms);
    const bool moves_flows = !is_dead_end(plant, self_, plant.processes[self_].ports[port], old_processes);
    neighbours_[port].follows_at = now + wait + (moves_flows ? lag : 0ms);
    neighbours_[port].lag = moves_flows ? std::optional(lag) : std::nullopt;
  }
  close_at_ = now + kEditionSpread + 3 * extra;
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    paths_.set_drained(id, states_[id].drained);
    tell_paths_of_measurements(id);
  }
  const bool routes_media = plant.processes[self_].role != Role::registry;
  for (LinkId link = 0; link < plant.links.size(); ++link) {
    const bool far = is_far(plant, plant.links[link]);  // nobody here speaks for it
    if (link >= known) far ? paths_.set_link_up(link, true) : judge_links(plant.links[link].a);
    if (plant.links[link].removed && (far || !routes_media)) paths_.set_link_up(link, false);
  }
  judge_far_links();
}

// The far end may start at any time, so the wait is limited from when it was last silent.
void LinkStates::await_clocks(LocalTime now, PortId port) {
  Neighbour& neighbour = neighbours_[port];
  if ((held_ & port_bit(port)) == 0 || !neighbour.lag) return;
  if (now >= neighbour.silent_at) neighbour.awaits_clocks_until = now + kMeasuring + backlog_time(*plant_);
  if (now < neighbour.awaits_clocks_until)
    neighbour.follows_at = std::max(neighbour.follows_at, now + 2 * kHelloInterval + *neighbour.lag);
}

// A neighbour that keeps coming back from silences is slow, not gone, so its timeout follows those silences.
void LinkStates::heard_clock(LocalTime now, PortId port) {
  Neighbour& neighbour = neighbours_[port];
  if (now - neighbour.trunk_heard > kTrunkTimeout) return;
  const Nanos silence = polled_ - std::exchange(neighbour.heard, now);
  if (silence > kLinkTimeout * 3 / 4 && silence < kLongestTimeout) [[unlikely]] {
    if (neighbour.faltered)
      neighbour.timeout = std::clamp(silence * 3 / 2, neighbour.timeout, kLongestTimeout);
    neighbour.faltered = now;
  }
  neighbour.silent_at = now + timeout_of(port);
}

// An overloaded process has said that it is slow.
Nanos LinkStates::timeout_of(PortId port) const {
  const bool overloaded =
      any_overloaded_ &&
      std::max(states_[self_].strain, states_[neighbours_[port].peer].strain) >= Strain::overloaded;
  return std::max(overloaded ? kLongestTimeout : neighbours_[port].timeout,
                  kLinkTimeout + neighbours_[port].patience);
}

bool LinkStates::hello_due(LocalTime now, PortId port, bool news) {
  Neighbour& neighbour = neighbours_[port];
  const bool unsettled =
      abs(now - neighbour.troubled) <= kSettling || abs(now - flooded_) < kSettledInterval ||
      (neighbour.asked_for_hellos && abs(now - *neighbour.asked_for_hellos) < kSettledInterval);
  if (closed(port) || (!news && !unsettled && abs(now - neighbour.greeted) < kSettledInterval)) return false;
  neighbour.greeted = now;
  return true;
}

void LinkStates::fill(LocalTime now, PortId port, wire::Hello& hello) const {
  hello.set_hears_you(now < neighbours_[port].silent_at);
  hello.set_digest(digest_);
  hello.set_briefed(neighbours_[port].briefed);
  hello.set_unsettled(abs(now - neighbours_[port].troubled) <= kSettling);
}

void LinkStates::on_hello(LocalTime now, PortId port, const wire::Hello& hello) {
  Neighbour& neighbour = neighbours_[port];
  neighbour.hears_us = hello.hears_you();
  if (hello.unsettled()) neighbour.asked_for_hellos = now;
  if (trunks_.ties().has(port)) return void(neighbour.returning = false);  // its map is of another region
  if (!same_map(hello.digest(), digest_)) neighbour.troubled = now;
  // Across a long link two maps need never be the same while other links come back, so a briefing will do.
  const bool briefed = neighbour.first_briefing != 0 && hello.briefed() >= neighbour.first_briefing &&
                       hello.briefed() <= briefings_;
  if (briefed || same_map(hello.digest(), digest_)) neighbour.returning = false;
  if (neighbour.returning && neighbour.first_briefing == 0) return brief(port);
  const bool on_its_way =
      same_map(hello.digest(), digest_) && abs(now - strains_told_) < kSettledInterval + 4 * strain_pause();
  neighbour.digests_differed = hello.digest() == digest_ || on_its_way ? 0 : neighbour.digests_differed + 1;
  if (neighbour.digests_differed >= kDigestPatience) brief(port);
}

void LinkStates::brief(PortId port) {
  std::vector<ProcessId> origins;
  for (ProcessId origin = 0; origin < states_.size(); ++origin) {
    if (states_[origin].version != 0) origins.push_back(origin);
  }
  tell(port, origins, ++briefings_);
  Neighbour& neighbour = neighbours_[port];
  neighbour.digests_differed = 0;
  if (neighbour.first_briefing == 0) neighbour.first_briefing = briefings_;
}

void LinkStates::on_link_states(PortId port, const wire::TrunkMessage& message) {
  for (const wire::LinkState& state : message.link_states()) on_link_state(port, state);
  if (message.briefing() == 0) return;
  Neighbour& neighbour = neighbours_[port];
  if (std::exchange(neighbour.briefing, message.briefing()) != message.briefing())
    neighbour.briefing_count = 0;
  neighbour.briefing_count += message.link_states_size();
  if (neighbour.briefing_count == message.briefing_size()) neighbour.briefed = neighbour.briefing;
}

// News of this process itself, from before a restart, is adopted too. The next poll then overrides it.
void LinkStates::on_link_state(PortId port, const wire::LinkState& state) {
  const State news{state.version(),
                   state.down(),
                   state.drained(),
                   static_cast<Strain>(std::min(state.strain(), static_cast<std::uint32_t>(Strain::swamped))),
                   state.measured_ports(),
                   {state.figures().begin(), state.figures().end()},
                   {state.captures_late_us() * 1us, state.outputs_early_us() * 1us},
                   state.narrow(),
                   {state.far_down().begin(), state.far_down().end()}};
  if (state.origin() >= kMaxProcesses || !is_credible(news)) return;
  states_.resize(std::max<std::size_t>(states_.size(), state.origin() + 1));  // it may be of a later edition
  if (news > states_[state.origin()]) return adopt(state.origin(), news, ~port_bit(port));
  if (const auto untold = untold_.find(state.origin());
      untold != untold_.end() && news == states_[state.origin()])
    untold->second &= ~port_bit(port);
}

void LinkStates::adopt(ProcessId origin, const State& state, PortMask tell) {
  const State old = std::exchange(states_[origin], state);
  digest_ ^= digest_of(origin, old) ^ digest_of(origin, state);
  untold_[origin] = tell;
  strains_changed_ |= old.strain != state.strain;
  any_overloaded_ |= state.strain >= Strain::overloaded;
  if (old.measured_ports != state.measured_ports || old.figures != state.figures || old.lean != state.lean) {
    map_untold_ = true;
    if (origin < plant_->processes.size()) tell_paths_of_measurements(origin);
  }
  if (old.down == state.down && old.drained == state.drained && old.narrow == state.narrow &&
      old.far_down == state.far_down)
    return;
  map_untold_ = true;
  if (origin >= plant_->processes.size()) return;
  paths_.set_drained(origin, state.drained);
  judge_links(origin);
  judge_far_links();
}

void LinkStates::judge_far_links() {
  far_links_.judge(paths_,
                   [&](ProcessId border) { return std::span<const LinkId>(states_[border].far_down); });
}

bool LinkStates::says_down(ProcessId origin, PortId port) const {
  if (plant_->processes[origin].remote) return false;
  const bool added = plant_->processes[origin].ports[port].link >= plant_->edition.first.links;
  return ((states_[origin].down & port_bit(port)) != 0) != added;
}

void LinkStates::judge_links(ProcessId origin) {
  const std::vector<Port>& ports = plant_->processes[origin].ports;
  for (PortId id = 0; id < ports.size(); ++id) {
    const Port& port = ports[id];
    if (is_far(*plant_, plant_->links[port.link])) continue;
    const bool up = !says_down(origin, id) && !says_down(port.peer, port.peer_port);
    const bool narrow = (states_[origin].narrow & port_bit(id)) != 0 ||
                        (states_[port.peer].narrow & port_bit(port.peer_port)) != 0;
    paths_.set_link_up(port.link, up && !narrow);
    paths_.set_narrow(port.link, up && narrow);
  }
}

void LinkStates::tell_paths_of_measurements(ProcessId origin) {
  const std::vector<Port>& ports = plant_->processes[origin].ports;
  for (PortId id = 0; id < ports.size(); ++id) {
    const Nanos before = paths_.deviation(ports[id].link);
    paths_.set_figures(paths_.way_in(ports[id]), way_of(states_[origin], id));
    if (paths_.deviation(ports[id].link) == before) continue;
    if (origin == self_) weigh_patience(id);
    if (ports[id].peer == self_) weigh_patience(ports[id].peer_port);
  }
  paths_.set_lean(origin, states_[origin].lean);
}

template <class Field>
void LinkStates::set_own(Field State::*field, Field value) {
  if (states_[self_].*field == value) return;
  State own = states_[self_];
  own.*field = std::move(value);
  ++own.version;
  adopt(self_, own, kAllPorts);
}

void LinkStates::set_drained(bool drained) { set_own(&State::drained, drained); }

void LinkStates::set_strain(Strain strain) { set_own(&State::strain, strain); }

void LinkStates::set_far_down(std::span<const LinkId> links) {
  links = links.first(std::min(links.size(), FarLinks::kMostTold));
  set_own(&State::far_down, std::vector(links.begin(), links.end()));
}

void LinkStates::set_measurements(const LinkMeter& meter) {
  const State& old = states_[self_];
  State own{old.version, old.down,    old.drained, old.strain, 0, {}, meter.lean().value_or(old.lean),
            old.narrow,  old.far_down};
  for (PortId port = 0; port < neighbours_.size(); ++port) {
    const WayFigures way = meter.way_in(port).value_or(way_of(old, port));
    if (way == WayFigures{}) continue;
    own.measured_ports |= port_bit(port);
    std::ranges::copy(pack_way(way), std::back_inserter(own.figures));
  }
  if (own == old) return;
  assert(is_credible(own));
  ++own.version;
  adopt(self_, own, kAllPorts);
}

Nanos LinkStates::strain_pause() const { return kStrainPause * (std::ssize(states_) - remote_count_); }

void LinkStates::tell_paths_of_strains() {
  std::vector<Strain> strains(states_.size());
  std::ranges::transform(states_, strains.begin(), &State::strain);
  any_overloaded_ = std::ranges::max(strains) >= Strain::overloaded;
  paths_.set_strains(std::move(strains));
}

PortMask LinkStates::poll(LocalTime now, PortMask narrow) {
  // A leap of this process's own oscillator says nothing of its neighbours.
  if (const Nanos gap = now - std::exchange(polled_, now); gap > 3 * kHelloInterval / 2 || gap < 0ns) {
    for (PortId port = 0; port < neighbours_.size(); ++port) {
      // One that was heard since a leap back is timed by the new reading already.
      const Nanos shift = (silent_ & port_bit(port)) != 0 ? gap : std::max(gap, 0ns);
      neighbours_[port].silent_at = std::min(neighbours_[port].silent_at + shift, now + timeout_of(port));
      neighbours_[port].trunk_heard = std::min(neighbours_[port].trunk_heard + shift, now);
      neighbours_[port].heard = std::min(neighbours_[port].heard + shift, now);
    }
  }
  if (now >= close_at_) {
    close_at_ = LocalTime::max();
    closed_ = removed_;
  }
  PortMask silent = closed_;
  PortMask down = 0;
  for (PortId port = 0; port < neighbours_.size(); ++port) {
    Neighbour& neighbour = neighbours_[port];
    if (now >= neighbour.follows_at) {
      neighbour.follows_at = LocalTime::max();
      held_ &= ~port_bit(port);
      left_ |= removed_ & port_bit(port);
    }
    if (now >= neighbour.silent_at) {
      silent |= port_bit(port);
      neighbour.returning = true;
      neighbour.first_briefing = 0;
    }
    // Flows that moved to a router with an old map would be lost there until it had caught up.
    if (neighbour.returning || !neighbour.hears_us) {
      down |= port_bit(port);
      neighbour.troubled = now;
    }
    if (neighbour.faltered && abs(now - *neighbour.faltered) > kFalterMemory) {
      neighbour.faltered.reset();
      neighbour.timeout = kLinkTimeout;
    }
  }
  down = (down | left_ | held_) ^ added_;
  set_own(&State::down, down);
  set_own(&State::narrow, narrow);
  // On a full host every process speaks up at once, and each piece of news must not cost a pass over the
  // flows.
  if (strains_changed_ && abs(now - strains_told_) >= std::max(kHelloInterval, strain_pause())) {
    strains_changed_ = false;
    strains_told_ = now;
    tell_paths_of_strains();
  }
  // A node's other routers have as a rule heard it by then, and said so.
  const bool relays = plant_->processes[self_].role == Role::router || untold_.contains(self_);
  if (untold_.empty()) untold_since_ = now;
  const Nanos waited = abs(now - (relays ? strains_flooded_ : untold_since_));
  if (!untold_.empty() &&
      (std::exchange(map_untold_, false) || waited >= (relays ? 1 : 2) * strain_pause())) {
    strains_flooded_ = now;
    flood();
    if (!same_map(std::exchange(flooded_digest_, digest_), digest_)) flooded_ = now;
  }
  return silent & ~std::exchange(silent_, silent);
}

void LinkStates::describe(ProcessId origin, wire::LinkState& state) const {
  state.set_origin(origin);
  state.set_version(states_[origin].version);
  state.set_down(states_[origin].down);
  state.set_narrow(states_[origin].narrow);
  state.set_drained(states_[origin].drained);
  state.set_strain(static_cast<std::uint32_t>(states_[origin].strain));
  state.set_measured_ports(states_[origin].measured_ports);
  state.mutable_figures()->Assign(states_[origin].figures.begin(), states_[origin].figures.end());
  state.set_captures_late_us(states_[origin].lean.captures_late / 1us);
  state.set_outputs_early_us(states_[origin].lean.outputs_early / 1us);
  state.mutable_far_down()->Assign(states_[origin].far_down.begin(), states_[origin].far_down.end());
}

void LinkStates::tell(PortId port, std::span<const ProcessId> origins, std::uint64_t briefing) {
  constexpr std::size_t kStateBytes = 72;  // at most, without its links' figures
  constexpr std::size_t kFigureBytes = 3;  // at most, over a way's six
  if (trunks_.ties().has(port)) return;
  std::size_t used = 0;
  const auto send = [&] {
    message_.set_briefing(briefing);
    message_.set_briefing_size(briefing != 0 ? origins.size() : 0);
    trunks_.send(port, Lane::live, message_);
    used = 0;
  };
  for (const ProcessId origin : origins) {
    const std::size_t bytes =
        kStateBytes + kFigureBytes * (states_[origin].figures.size() + states_[origin].far_down.size());
    if (used > 0 && used + bytes > trunks_.control_room(port)) send();
    describe(origin, *message_.add_link_states());
    used += bytes;
  }
  if (used > 0) send();
}

void LinkStates::flood() {
  std::vector<ProcessId> origins;
  for (PortId port = 0; port < neighbours_.size(); ++port) {
    origins.clear();
    for (const auto& [origin, ports] : untold_) {
      if ((ports & ~closed_ & port_bit(port)) != 0) origins.push_back(origin);
    }
    tell(port, origins, 0);
  }
  untold_.clear();
}

}  // namespace fabric
