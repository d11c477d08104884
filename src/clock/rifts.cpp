#include "clock/rifts.h"

#include <bit>
#include <boost/pending/disjoint_sets.hpp>
#include <utility>

#include "base/io/sabotage.h"
#include "plant/cheapest.h"
#include "plant/timing.h"

namespace fabric::clock {
namespace {

constexpr Nanos kLease = 4 * kTestimonyPeriod;

// A step that comes back may be over before a link that died with it is missed.
constexpr Nanos kAftermath = 100ms;

// By now both ends of an added link have its edition, and say so themselves if it is blind.
constexpr Nanos kAdoption = 2s;

constexpr ProcessId kAstray = kMaxProcesses;  // in place of a part

}  // namespace

void Rifts::take_edition(const Plant& plant, PlantTime time) {
  if (plant.links.size() > known_links_) {
    if (time > added_until_ + memory_) settled_links_ = known_links_;
    added_until_ = time + kAdoption;
  }
  take_plant(plant);
}

void Rifts::take_plant(const Plant& plant) {
  plant_ = &plant;
  known_links_ = plant.links.size();
  memory_ = kLease + kLargestSlip + backlog_time(plant);
  asked_.reset();
  ways_.assign(plant.processes[self_].destinations.empty() ? 0 : plant.processes.size(), 0ns);
  if (ways_.empty()) return;
  for (const Plane plane : kPlanes) {
    const auto step = [&](ProcessId, const Port& port, Nanos so_far) -> std::optional<Nanos> {
      if (plant.links[port.link].removed || !plant.links[port.link].planes.has(plane)) return std::nullopt;
      return so_far + worst_delay(inbound(plant, port));
    };
    const auto reached = cheapest_ways<Nanos>(plant, self_, step);
    for (ProcessId id = 0; id < ways_.size(); ++id)
      ways_[id] = std::max(ways_[id], reached[id] ? reached[id]->cost : 0ns);
  }
}

void Rifts::hear(LocalTime now, PlantTime time, const Testimony& testimony, std::optional<PortId> port) {
  if (testimony.witness >= plant_->processes.size()) return;
  auto known = std::ranges::find_if(records_, [&](const Record& record) {
    return record.testimony.witness == testimony.witness && record.testimony.episode == testimony.episode;
  });
  if (known == records_.end()) {
    known = records_.emplace(known);
  } else if (static_cast<std::int16_t>(testimony.serial - known->testimony.serial) <= 0) {
    return;
  }
  const LocalTime slip_heard = known->testimony.shows_step() ? known->slip_heard : now;
  // A link that can see again says nothing of the frames from while it could not.
  const std::uint64_t cleared = known->testimony.blind & ~testimony.blind;
  *known = {testimony,
            now,
            testimony.open ? PlantTime::max() : time + testimony.size,
            port,
            slip_heard,
            known->once_blind | cleared,
            cleared != 0 ? time : known->cleared};
  asked_.reset();
}

bool Rifts::relay(std::span<Neighbour> neighbours) {
  if (std::ranges::none_of(records_, &Record::unsent)) return false;
  for (PortId port = 0; port < neighbours.size(); ++port) {
    Testimonies message;
    for (const Record& record : records_) {
      if (!record.unsent || record.port == port) continue;
      message.held[message.count++] = record.testimony;
      if (message.count == message.held.size()) neighbours[port].testify(std::exchange(message, {}));
    }
    if (message.count > 0) neighbours[port].testify(message);
  }
  for (Record& record : records_) record.unsent = false;
  return true;
}

void Rifts::expire(LocalTime now, PlantTime time) {
  std::erase_if(records_, [&](const Record& record) {
    return record.until != PlantTime::max() && abs(now - record.heard) > memory_;
  });
  for (Record& record : records_) {
    // This clock may itself have been ahead when it heard.
    record.slip_heard = std::min(record.slip_heard, now);
    if (record.until != PlantTime::max() || abs(now - record.heard) > kLease)
      record.until = std::min(record.until, time + record.testimony.size);
  }
  asked_.reset();
}

bool Rifts::any_open(LocalTime now) const {
  return std::ranges::any_of(records_, [now](const Record& record) {
    return record.testimony.slipped != 0 &&
           (record.until == PlantTime::max() || abs(now - record.heard) < kAftermath);
  });
}

bool Rifts::parted(ProcessId a, ProcessId b, PlantTime start, PlantTime end) const {
  if (records_.empty() || SABOTAGED("clock-skips-confirmation") || SABOTAGED("clock-ignores-rifts"))
    return false;
  if (asked_ != std::pair(start, end)) find_parts(start, end);
  return std::max(a, b) < parts_.size() && (parts_[a] != parts_[b] || parts_[a] == kAstray);
}

bool Rifts::heard_lately(LocalTime since, PlantTime end, std::optional<ProcessId> clock) const {
  if (SABOTAGED("clock-skips-confirmation") || (clock && *clock >= plant_->processes.size())) return false;
  return std::ranges::any_of(records_, [&](const Record& record) {
    const Testimony& testimony = record.testimony;
    if (!testimony.shows_step() || record.slip_heard <= since || testimony.from > end) return false;
    if (!clock || testimony.witness == *clock) return true;
    return std::ranges::any_of(plant_->processes[*clock].ports, [&](const Port& port) {
      return port.peer == testimony.witness && (testimony.slipped >> port.peer_port & 1) != 0;
    });
  });
}

void Rifts::find_parts(PlantTime start, PlantTime end) const {
  asked_ = {start, end};
  parts_.clear();
  const auto slipped = [&](const Record& record) {
    return record.testimony.slipped != 0 && record.covers(start, end);
  };
  if (std::ranges::none_of(records_, slipped)) return;

  std::vector<bool> broken(plant_->links.size());
  if (start <= added_until_) std::fill(broken.begin() + settled_links_, broken.end(), true);
  std::vector<std::pair<ProcessId, ProcessId>> unheard;  // a witness, and the neighbour that it lacks
  for (const Record& record : records_) {
    const Testimony& testimony = record.testimony;
    // A link was blind before anyone asked about it, and so perhaps before its testimony begins.
    const std::uint64_t blind =
        (start <= record.until ? testimony.blind : 0) | (start <= record.cleared ? record.once_blind : 0);
    std::uint64_t mask = (slipped(record) ? testimony.slipped : 0) | (blind & ~testimony.slipped);
    const std::vector<Port>& ports = plant_->processes[testimony.witness].ports;
    for (; mask != 0; mask &= mask - 1) {
      const std::size_t port = std::countr_zero(mask);
      if (port >= ports.size()) break;
      broken[ports[port].link] = true;
      if ((testimony.slipped >> port & 1) == 0) unheard.emplace_back(testimony.witness, ports[port].peer);
    }
  }
  std::vector<bool> missing(plant_->processes.size());
  join_parts(broken, missing);

  // A clock that may be dead joins nothing, though its other neighbours have yet to say so. But one that has
  // just started lacks all its neighbours, and is not believed.
  for (const auto& [witness, neighbour] : unheard) {
    if (std::ranges::count(parts_, parts_[witness]) > 1) missing[neighbour] = true;
  }
  // The two ends of a link stop doubting it at different times, so one that has just spoken is alive.
  for (const Record& record : records_) {
    if (start - kAftermath <= record.until) missing[record.testimony.witness] = false;
  }
  join_parts(broken, missing);

  // Two clocks that step together put the rest of a frame's sound out against its picture. The step is taken
  // to be outside the part that has most of the clocks, if any has.
  std::vector<std::size_t> sizes(parts_.size());
  std::size_t all = 0;
  for (ProcessId id = 0; id < parts_.size(); ++id) {
    if (!may_join_sources(*plant_, ranking_, id)) continue;
    ++sizes[parts_[id]];
    ++all;
  }
  for (ProcessId& part : parts_) part = 2 * sizes[part] > all ? part : kAstray;
}

void Rifts::join_parts(const std::vector<bool>& broken, const std::vector<bool>& missing) const {
  boost::disjoint_sets_with_storage<> sets(missing.size());
  for (LinkId id = 0; id < broken.size(); ++id) {
    const Link& link = plant_->links[id];
    if (!broken[id] && !missing[link.a] && !missing[link.b] && joins_sources(*plant_, ranking_, link))
      sets.union_set(link.a, link.b);
  }
  parts_.resize(missing.size());
  for (ProcessId id = 0; id < parts_.size(); ++id) parts_[id] = static_cast<ProcessId>(sets.find_set(id));
}

}  // namespace fabric::clock
