#include "clock/clock_partitions.h"

#include <boost/pending/disjoint_sets.hpp>
#include <set>
#include <utility>

#include "base/io/sabotage.h"
#include "plant/cheapest.h"
#include "plant/timing.h"

namespace fabric::clock {
namespace {

constexpr Nanos kLease = 4 * kTestimonyPeriod;

// A step that comes back may be over before a link that died with it is missed.
constexpr Nanos kAftermath = 100ms;

// A link that falls silent this soon after a frame's end may not have shown a step within the frame.
constexpr Nanos kTooSoonToShow = 2 * kShortestBlip;

// With this many records, the quick repeats of those that tell of silence would overflow a link under this
// capacity. Its losses would hold up slips, and cause more testimony (journal/narrow-lines.md).
// Word of a blind link is never held back: without it, a site that has stepped is joined by that link.
constexpr std::size_t kCrowd = 128;
constexpr std::int64_t kRoomForACrowd = 100'000'000;

bool only_repeats(const Testimony& known, const Testimony& next) {
  return next.silent && known.open && next.open && (known.slipped | next.slipped) == 0 &&
         known.blind == next.blind;
}

auto key_of(const Testimony& testimony) { return std::pair(testimony.witness, testimony.episode); }

}  // namespace

void ClockPartitions::take_edition(const Plant& plant) {
  plant_ = &plant;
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
    hops_[static_cast<int>(plane)] = media_hops(plant, self_, plane);
  }
}

void ClockPartitions::hear(LocalTime now, PlantTime time, const Testimony& testimony,
                           std::optional<PortId> port) {
  if (testimony.witness >= plant_->processes.size()) return;
  const auto has_narrow_link = [&] {
    return std::ranges::any_of(plant_->processes[self_].ports, [&](const Port& each) {
      return plant_->links[each.link].capacity < kRoomForACrowd;
    });
  };
  auto known = std::ranges::lower_bound(records_, key_of(testimony), {},
                                        [](const Record& record) { return key_of(record.testimony); });
  if (known == records_.end() || key_of(known->testimony) != key_of(testimony)) {
    known = records_.emplace(known);
  } else if (static_cast<std::int16_t>(testimony.serial - known->testimony.serial) <= 0 ||
             (!port && records_.size() > kCrowd && has_narrow_link() &&
              only_repeats(known->testimony, testimony) &&
              abs(now - known->heard) < kTestimonyPeriod * 3 / 4)) {
    return;
  }
  // A link that can see again says nothing of the frames from while it could not.
  const std::uint64_t cleared = testimony.acquits ? 0 : known->testimony.blind & ~testimony.blind;
  const PlantTime closed = testimony.lasted != 0 ? testimony.from + testimony.lasted * kLastedUnit : time;
  *known = {testimony,
            now,
            testimony.open ? PlantTime::max() : closed + testimony.size,
            port,
            known->once_blind | cleared,
            cleared != 0 ? time : known->cleared};
  any_unsent_ = true;
  any_slipped_ |= testimony.slipped != 0;
  asked_.reset();
}

bool ClockPartitions::may_repeat(LocalTime now, const Record& record) const {
  const bool lapsed = record.testimony.open && record.until != PlantTime::max();
  return !lapsed && !is_stale(abs(now - record.heard));
}

// A witness does not repeat what it has closed, and a blip can come and go while a link is cut.
bool ClockPartitions::relay(LocalTime now, std::span<Neighbour> neighbours) {
  const bool any = std::exchange(any_unsent_, false);
  for (PortId port = 0; port < neighbours.size(); ++port) {
    const std::optional<LocalTime> lost_after = neighbours[port].take_loss();
    if (!any && !lost_after) continue;
    const bool overflows = records_.size() > kCrowd &&
                           plant_->links[plant_->processes[self_].ports[port].link].capacity < kRoomForACrowd;
    Testimonies message;
    for (const Record& record : records_) {
      const bool lost = lost_after && record.heard >= *lost_after && may_repeat(now, record) &&
                        (!overflows || !record.testimony.silent || record.testimony.slipped != 0);
      if (!(record.unsent || lost) || record.port == port) continue;
      Testimony& sent = message.held[message.count++] = record.testimony;
      if (!record.unsent) sent.age = std::min(sent.age + abs(now - record.heard), kOldestSlip);
      if (message.count == message.held.size()) neighbours[port].testify(std::exchange(message, {}));
    }
    if (message.count > 0) neighbours[port].testify(message);
  }
  if (!any) return false;
  for (Record& record : records_) record.unsent = false;
  return true;
}

void ClockPartitions::expire(LocalTime now, PlantTime time) {
  std::erase_if(records_, [&](const Record& record) {
    return record.until != PlantTime::max() && abs(now - record.heard) > memory_;
  });
  any_slipped_ = false;
  for (Record& record : records_) {
    any_slipped_ |= record.testimony.slipped != 0;
    if (record.until != PlantTime::max() || abs(now - record.heard) > kLease)
      record.until = std::min(record.until, time + record.testimony.size);
  }
  asked_.reset();
}

bool ClockPartitions::hears_of_silence() const {
  return std::ranges::any_of(records_, [](const Record& record) {
    return record.testimony.silent && record.port && record.until == PlantTime::max();
  });
}

template <class Counts>
std::optional<Nanos> ClockPartitions::least_slip(Counts counts) const {
  if (!any_slipped_) return std::nullopt;
  std::optional<Nanos> least;
  for (const Record& record : records_) {
    if (counts(record)) least = std::min(least.value_or(kLargestSlip), record.testimony.size);
  }
  return least;
}

std::optional<Nanos> ClockPartitions::least_open(LocalTime now) const {
  return least_slip([now](const Record& record) {
    return record.testimony.slipped != 0 &&
           (record.until == PlantTime::max() || abs(now - record.heard) < kAftermath);
  });
}

bool ClockPartitions::astray(ProcessId clock, PlantTime start, PlantTime end) const {
  if (records_.empty() || SABOTAGED("clock-skips-confirmation") || SABOTAGED("clock-ignores-rifts"))
    return false;
  if (asked_ != std::pair(start, end)) find_strays(start, end);
  return clock < strays_.size() && strays_[clock];
}

bool ClockPartitions::has_stepped(ProcessId clock, PlantTime since, PlantTime time) const {
  const auto is_later = [since](const Record& record) {
    return record.shows_step() && record.testimony.from > since;
  };
  return std::ranges::any_of(records_, is_later) && astray(clock, time, time) && stepped_[clock];
}

bool ClockPartitions::heard_lately(LocalTime since, PlantTime end) const {
  return any_slipped_ && !SABOTAGED("clock-skips-confirmation") &&
         std::ranges::any_of(records_, [&](const Record& record) { return record.is_news(since, end); });
}

std::optional<Nanos> ClockPartitions::least_slip_heard(LocalTime since) const {
  return least_slip([since](const Record& record) { return record.is_news(since, PlantTime::max()); });
}

bool ClockPartitions::heard_lately_from(ProcessId clock, LocalTime since, PlantTime end) const {
  if (!heard_lately(since, end)) return false;
  const auto slipped = [&](ProcessId witness, PortId port) {
    return std::ranges::any_of(records_, [&](const Record& record) {
      return record.testimony.witness == witness && (record.testimony.slipped >> port & 1) != 0 &&
             record.is_news(since, end);
    });
  };
  for (const std::vector<int>& hops : hops_) {
    if (clock >= hops.size()) continue;
    std::vector<ProcessId> way{clock};
    for (std::size_t next = 0; next < way.size(); ++next) {
      const ProcessId at = way[next];
      for (PortId id = 0; id < plant_->processes[at].ports.size(); ++id) {
        const Port& port = plant_->processes[at].ports[id];
        if (hops[port.peer] + 1 != hops[at] || !joins_sources(*plant_, ranking_, plant_->links[port.link]))
          continue;
        if (slipped(at, id) || slipped(port.peer, port.peer_port)) return true;
        if (std::ranges::count(way, port.peer) == 0) way.push_back(port.peer);
      }
    }
  }
  return false;
}

bool ClockPartitions::fell_silent_around(ProcessId clock, PlantTime start, PlantTime end,
                                         Nanos lately) const {
  // Once any other silence is over, the messages one way or the other have told what happened in it.
  const auto is_silent = [&](const Record& record) {
    const bool counts = record.until == PlantTime::max() || record.testimony.lasted != 0;
    return record.testimony.silent && counts && record.covers(start, end + kTooSoonToShow);
  };
  const auto is_recent = [&](const Record& record) {
    return is_silent(record) && record.testimony.from > start - lately;
  };
  if (std::ranges::none_of(records_, is_recent)) return false;

  std::vector<ProcessId> site{clock};
  std::vector<std::pair<ProcessId, const Record*>> beyond;
  for (std::size_t next = 0; next < site.size(); ++next) {
    const ProcessId at = site[next];
    if (ranking_.is_central(at)) return false;
    for (PortId id = 0; id < plant_->processes[at].ports.size(); ++id) {
      const Port& port = plant_->processes[at].ports[id];
      if (!joins_sources(*plant_, ranking_, plant_->links[port.link])) continue;
      const auto silence = std::ranges::find_if(records_, [&](const Record& record) {
        return is_silent(record) && (record.names(at, id) || record.names(port.peer, port.peer_port));
      });
      if (silence != records_.end()) {
        beyond.emplace_back(port.peer, &*silence);
      } else if (std::ranges::count(site, port.peer) == 0) {
        site.push_back(port.peer);
      }
    }
  }
  std::erase_if(beyond, [&](const auto& each) { return std::ranges::count(site, each.first) != 0; });
  return std::ranges::any_of(beyond, [&](const auto& each) { return each.first != beyond.front().first; }) &&
         std::ranges::any_of(beyond, [&](const auto& each) { return is_recent(*each.second); });
}

// Links that would have shown a step, and did not, join the clocks into parts. The step is taken to be in
// those that have a slipped link and do not have most of the clocks.
void ClockPartitions::find_strays(PlantTime start, PlantTime end) const {
  asked_ = {start, end};
  strays_.clear();
  const auto slipped = [&](const Record& record) {
    return record.covers(start, end) ? record.testimony.slipped : 0;
  };
  if (std::ranges::none_of(records_, slipped)) return;

  std::vector<bool> broken(plant_->links.size());
  std::vector<ProcessId> suspects;
  std::vector<std::pair<ProcessId, ProcessId>> steps;
  for (const Record& record : records_) {
    const Testimony& testimony = record.testimony;
    if (testimony.silent) continue;
    // A link was blind before anyone asked about it, and so perhaps before its testimony begins.
    const std::uint64_t blind =
        (start <= record.until ? testimony.blind : 0) | (start <= record.cleared ? record.once_blind : 0);
    const std::vector<Port>& ports = plant_->processes[testimony.witness].ports;
    for (PortId port = 0; port < ports.size(); ++port) {
      const bool slip = (slipped(record) >> port & 1) != 0;
      if (slip) suspects.insert(suspects.end(), {testimony.witness, ports[port].peer});
      if (slip && record.shows_step()) steps.emplace_back(testimony.witness, ports[port].peer);
      if (slip || ((blind & ~testimony.slipped) >> port & 1) != 0) broken[ports[port].link] = true;
    }
  }
  const auto count = static_cast<ProcessId>(plant_->processes.size());
  boost::disjoint_sets_with_storage<> parts(count);
  for (LinkId id = 0; id < broken.size(); ++id) {
    const Link& link = plant_->links[id];
    if (!broken[id] && joins_sources(*plant_, ranking_, link)) parts.union_set(link.a, link.b);
  }
  std::vector<std::size_t> sizes(count);
  std::size_t all = 0;
  for (ProcessId id = 0; id < count; ++id) {
    if (!may_join_sources(*plant_, ranking_, id)) continue;
    ++sizes[parts.find_set(id)];
    ++all;
  }
  strays_.resize(count);
  while (!suspects.empty()) {
    const std::size_t part = parts.find_set(suspects.back());
    suspects.pop_back();
    if (strays_[part] || 2 * sizes[part] > all) continue;
    strays_[part] = true;
    // What lies beyond a blind link may have stepped too.
    for (LinkId id = 0; id < broken.size(); ++id) {
      const Link& link = plant_->links[id];
      if (broken[id] && (parts.find_set(link.a) == part || parts.find_set(link.b) == part))
        suspects.insert(suspects.end(), {link.a, link.b});
    }
  }
  for (ProcessId id = 0; id < count; ++id) strays_[id] = strays_[parts.find_set(id)];

  std::set<std::pair<ProcessId, ProcessId>> borders;
  for (const auto& [a, b] : steps) {
    if (parts.find_set(a) == parts.find_set(b)) continue;
    borders.insert({{parts.find_set(a), parts.find_set(b)}, {parts.find_set(b), parts.find_set(a)}});
  }
  std::vector<std::size_t> against(count);
  for (const auto& [part, other] : borders) against[part] += sizes[other];
  stepped_.resize(count);
  for (ProcessId id = 0; id < count; ++id) stepped_[id] = 2 * against[parts.find_set(id)] > all;
}

}  // namespace fabric::clock
