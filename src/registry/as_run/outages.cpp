#include "registry/as_run/outages.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "control/digest.h"
#include "control/source_name.h"
#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

constexpr PlantTime kEndOfTime = PlantTime::max() - 24h * 365 * 50;  // so that no sum overflows

bool is_routed(const Flows& flows) { return std::ranges::any_of(flows, is_flow); }

}  // namespace

Item& Outages::add(Item::Kind kind, DestinationId destination, PlantTime time, std::string reason) {
  Item& item = out_.emplace_back();
  item.set_kind(kind);
  item.set_destination(plant_.destinations[destination].name);
  item.set_node(plant_.processes[plant_.destinations[destination].node].name);
  item.set_time(epoch_ns(time));
  item.set_reason(std::move(reason));
  return item;
}

Item& Outages::add(Item::Kind kind, DestinationId destination, FrameNumber frame, std::string reason) {
  Item& item = add(kind, destination, due_at(plant_.destinations[destination], frame), std::move(reason));
  item.set_frame(frame.value);
  return item;
}

// An output that starts had no source before.
void Outages::add_line(Item& item, DestinationId destination, std::size_t level,
                       const std::string& source) const {
  Item::Line& line = *item.add_lines();
  line.set_level(plant_.destinations[destination].levels[level].name);
  if (item.kind() != Item::STARTED) line.set_from(item.kind() == Item::HEARD ? kUnknownSource : source);
  line.set_to(source);
}

void Outages::add_routed(Item& item, DestinationId destination,
                         const std::vector<std::string>& sources) const {
  for (std::size_t level = 0; level < sources.size(); ++level) {
    if (!sources[level].empty()) add_line(item, destination, level, sources[level]);
  }
}

bool Outages::is_sound(ProcessId from, const pb::Blemish& run) const {
  if (run.destination() >= plant_.destinations.size()) return false;
  const Destination& destination = plant_.destinations[run.destination()];
  const Observation seen{.active = decode_flows(run.active()),
                         .marked_level = static_cast<std::uint8_t>(run.marked_level())};
  const FrameNumber last_of_time = first_due(destination, kEndOfTime);
  const auto is_a_frame = [&](std::int64_t frame) { return frame > 0 && frame < last_of_time.value; };
  return destination.node == from && !destination.removed && run.marked_level() == seen.marked_level &&
         registry::fits(plant_, destination, seen) && run.sources_size() == run.active_size() &&
         !std::ranges::all_of(run.sources(), &std::string::empty) && is_a_frame(run.first_frame()) &&
         is_a_frame(run.last_frame());
}

void Outages::on_report(ProcessId from, const pb::Report& report) {
  if (report.told_through() > 0 && report.told_through() < epoch_ns(kEndOfTime)) note_account(from, report);
  for (const pb::Blemish& start : report.starts()) {
    if (!is_sound(from, start)) continue;
    add_routed(add(Item::STARTED, start.destination(), FrameNumber{start.first_frame()}, ""),
               start.destination(), {start.sources().begin(), start.sources().end()});
  }
  for (const pb::Blemish& run : report.blemishes()) {
    if (is_sound(from, run)) note_run(run);
  }
}

void Outages::extend(const std::string& node, const Stretch& stretch) {
  heard_[node].add(stretch);
  accounts_[node].add(stretch);
}

void Outages::note_account(ProcessId node, const pb::Report& report) {
  const std::string& name = plant_.processes[node].name;
  const Latest latest{report.sent().run(), report.told_through(), evidence_.clock().now()};
  if (!accounts_[name].leads_to(latest.run, latest.told)) note_return(node, report);
  extend(name, {latest.run, latest.told, latest.told});
  changed_ |= std::exchange(hearing_[name], latest).run != latest.run;
}

void Outages::note_return(ProcessId node, const pb::Report& report) {
  std::set<DestinationId> started;
  std::set<DestinationId> yet_to_start;
  for (const pb::Blemish& start : report.starts())
    (start.first_frame() == 0 ? yet_to_start : started).insert(start.destination());
  for (const DestinationId id : plant_.processes[node].destinations) {
    const Observation& seen = *evidence_.observation(id);
    if (!is_routed(seen.active) || yet_to_start.contains(id)) continue;
    Item& item = add(Item::HEARD, id, decode_time(report.told_through()), std::string(describe(seen.mark)));
    item.set_with_start(started.contains(id));
    add_routed(item, id, source_names(plant_, id, seen.active));
  }
}

// A replica that has just started has no observation, and one of a node that has restarted is blank.
void Outages::note_silence(const std::string& node, const Stretch& ended) {
  const PlantTime time = decode_time(ended.through);
  std::string names;
  if (const auto found = plant_.process_ids.find(node); found != plant_.process_ids.end()) {
    for (const DestinationId id : plant_.processes[found->second].destinations) {
      const bool is_wanted =
          id < state_.destinations() &&
          is_routed(wanted_at(state_.timeline(id), first_due(plant_.destinations[id], time)));
      if (!is_wanted && !is_routed(evidence_.observation(id)->active)) continue;
      add(Item::UNHEARD, id, time, "its node stopped, or was cut off from the registry").add_lines();
      names += plant_.destinations[id].name + '\n';
    }
  }
  extend(node, {ended.run, ended.through, ended.through, {digest(names)}});
}

// A node tells of a run again whenever it changes, and the archive keeps each item once.
void Outages::note_run(const pb::Blemish& run) {
  const Mark mark = decode_enum(run.mark(), kLastMark);
  const bool skipped = mark == Mark::none;
  // A run has the mark and level of its first frame. Frames that were skipped are of no one level.
  const auto note = [&](Item::Kind kind, std::int64_t frame, std::string reason) {
    Item& item = add(kind, run.destination(), FrameNumber{frame}, std::move(reason));
    if (skipped) {
      item.add_lines();
    } else {
      add_line(item, run.destination(), run.marked_level(),
               run.sources(static_cast<int>(run.marked_level())));
    }
  };
  note(skipped ? Item::SKIPPED : Item::MARKED, run.first_frame(),
       skipped ? "its node stalled, and wrote no frames" : std::string(describe(mark)));
  if (!run.cleared()) return;
  note(Item::CLEAR, run.last_frame() + 1,
       fmt::format("after {} {} frame{}", run.frames(), skipped ? "skipped" : "marked",
                   run.frames() == 1 ? "" : "s"));
}

// This replica's clocks say only when to store the items. Whether they are shown is up to the accounts.
bool Outages::has_ended(PlantTime now, const std::string& node, const Stretch& stretch) const {
  if (const auto heard = hearing_.find(node); heard != hearing_.end()) {
    const Latest& latest = heard->second;
    return latest.run != stretch.run || latest.told < stretch.from || latest.told > stretch.through;
  }
  return evidence_.listening_for() > kLongestSilence &&
         abs(now - decode_time(stretch.through)) > kLongestSilence;
}

void Outages::poll(PlantTime now, PlantTime watching_from) {
  const auto is_silent = [&](const auto& each) {
    return evidence_.clock().now() - each.second.came > kLongestSilence;
  };
  changed_ |= std::erase_if(hearing_, is_silent) > 0;
  if (now - watching_from > kLongestSilence) {
    for (const Process& process : plant_.processes) {
      if (!process.destinations.empty() && !accounts_.contains(process.name))
        extend(process.name, {Stretch::kNeverHeard, epoch_ns(watching_from), epoch_ns(watching_from)});
    }
  }
  std::vector<std::pair<std::string, Stretch>> ended;
  for (const auto& [node, account] : accounts_) {
    for (const Stretch& stretch : account.stretches()) {
      if (stretch.endings.empty() && has_ended(now, node, stretch)) ended.emplace_back(node, stretch);
    }
  }
  for (const auto& [node, stretch] : ended) note_silence(node, stretch);
}

Accounts Outages::expected_accounts() const {
  Accounts expected = accounts_;
  for (const auto& [node, latest] : hearing_)
    expected[node].add({latest.run, latest.told, epoch_ns(kEndOfTime)});
  return expected;
}

}  // namespace fabric::as_run
