#include "registry/as_run/outages.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

bool is_routed(const Flows& flows) { return std::ranges::any_of(flows, is_flow); }

}  // namespace

Item& Outages::add(Item::Kind kind, DestinationId destination, PlantTime time, std::string reason) {
  Item& item = out_.emplace_back();
  item.set_kind(kind);
  item.set_destination(plant_.destinations[destination].name);
  item.set_time(epoch_ns(time));
  item.set_reason(std::move(reason));
  return item;
}

Item& Outages::add(Item::Kind kind, DestinationId destination, FrameNumber frame, std::string reason) {
  Item& item = add(kind, destination, due_at(plant_.destinations[destination], frame), std::move(reason));
  item.set_frame(frame.value);
  return item;
}

// An output that starts had no source before, and one that is removed has none after.
void Outages::add_line(Item& item, DestinationId destination, std::size_t level, const Flows& active) const {
  Item::Line& line = *item.add_lines();
  line.set_level(plant_.destinations[destination].levels[level].name);
  if (!is_flow(active[level])) return;
  const SourceId source = plant_.flow_sources[active[level]];
  const auto flows = plant_.source_levels.flows(source);
  const auto flow = std::ranges::find(flows, active[level]);
  // A node may tell of a flow that a change to the plant has since removed.
  const std::string name = flow == flows.end()
                               ? kNotKnown
                               : source_name(plant_.sources[source].name, plant_.source_levels.names(source),
                                             flow - flows.begin(), line.level());
  if (item.kind() != Item::STARTED) line.set_from(item.kind() == Item::HEARD ? kNotKnown : name);
  if (item.kind() != Item::REMOVED) line.set_to(name);
}

void Outages::add_routed(Item& item, DestinationId destination, const Flows& active) const {
  for (std::size_t level = 0; level < active.size(); ++level) {
    if (is_flow(active[level])) add_line(item, destination, level, active);
  }
}

void Outages::expect_edition(PlantTime now, const Plant& next) {
  nodes_.resize(next.processes.size(), {.through = now});
  for (const DestinationId id : present(plant_.destinations)) {
    if (!next.destinations[id].removed) continue;
    runs_.erase(id);
    const Flows& active = evidence_.observation(id)->active;
    if (is_routed(active) && now != PlantTime{})
      add_routed(add(Item::REMOVED, id, now, "a change to the plant removed or replaced it"), id, active);
  }
}

bool Outages::is_sound(ProcessId from, const pb::Blemish& run) const {
  if (run.destination() >= plant_.destinations.size()) return false;
  const Destination& destination = plant_.destinations[run.destination()];
  const Observation seen{.active = decode_flows(run.active()),
                         .marked_level = static_cast<std::uint8_t>(run.marked_level())};
  const FrameNumber last_of_time = first_due(destination, PlantTime::max() - 24h * 365 * 50);
  const auto is_a_frame = [&](std::int64_t frame) { return frame > 0 && frame < last_of_time.value; };
  return destination.node == from && !destination.removed && run.marked_level() == seen.marked_level &&
         registry::fits(plant_, destination, seen) && is_routed(seen.active) &&
         is_a_frame(run.first_frame()) && is_a_frame(run.last_frame());
}

void Outages::on_report(PlantTime now, ProcessId from, const pb::Report& report) {
  if (report.decided_through() != 0 && now != PlantTime{}) note_account(now, from, report);
  for (const pb::Blemish& start : report.starts()) {
    if (!is_sound(from, start)) continue;
    add_routed(add(Item::STARTED, start.destination(), FrameNumber{start.first_frame()}, ""),
               start.destination(), decode_flows(start.active()));
  }
  for (const pb::Blemish& run : report.blemishes()) {
    if (is_sound(from, run)) note_run(now, run);
  }
}

void Outages::note_account(PlantTime now, ProcessId node, const pb::Report& report) {
  Account& account = nodes_[node];
  const bool restarted = account.run != 0 && account.run != report.sent().run();
  // One that restarted while this replica was away is in the gap, of which the others know more.
  if (restarted && !account.unheard && now - account.through < kHarmlessAbsence)
    note_silence(node, account.through, "its node stopped, and was started again");
  const PlantTime through = std::clamp(decode_time(report.decided_through()), now - timing::kLease, now);
  if (account.unheard) {
    std::set<DestinationId> started;
    for (const pb::Blemish& start : report.starts()) started.insert(start.destination());
    for (const DestinationId id : plant_.processes[node].destinations) {
      const Observation& seen = *evidence_.observation(id);
      if (!is_routed(seen.active) || started.contains(id)) continue;
      add_routed(add(Item::HEARD, id, through, std::string(describe(seen.mark))), id, seen.active);
    }
  }
  account = {report.sent().run(), through};
}

void Outages::note_silence(ProcessId node, PlantTime from, const char* reason) {
  nodes_[node].unheard = true;
  for (const DestinationId id : plant_.processes[node].destinations) {
    if (const auto run = runs_.extract(id)) end_run(run.mapped());
    const bool is_wanted = id < state_.destinations() && is_routed(state_.timeline(id).base);
    if (is_wanted || is_routed(evidence_.observation(id)->active))
      add(Item::UNHEARD, id, from, reason).add_lines();
  }
}

void Outages::note_run(PlantTime now, const pb::Blemish& run) {
  const auto [latest, is_only] = runs_.try_emplace(run.destination());
  const pb::Blemish& before = latest->second.frames;
  const bool is_new = is_only || run.first_frame() != before.first_frame();
  if (is_new && !is_only) {
    // A node repeats only its last few seconds, so one that is further back means that the time has gone
    // back.
    const std::int64_t behind = before.first_frame() - run.last_frame();
    if (behind > 0 && behind < timing::kFarAhead / frame_period(plant_.destinations[run.destination()].rate))
      return;
    if (run.first_frame() != before.last_frame() + 1) end_run(latest->second);
  }
  if (is_new) {
    const Mark mark = decode_enum(run.mark(), kLastMark);
    Item& item = add(
        mark == Mark::none ? Item::SKIPPED : Item::MARKED, run.destination(), FrameNumber{run.first_frame()},
        mark == Mark::none ? "its node stalled, and wrote no frames" : std::string(describe(mark)));
    // A run has the mark and level of its first frame. Frames that were skipped are of no one level.
    if (mark == Mark::none) {
      item.add_lines();
    } else {
      add_line(item, run.destination(), run.marked_level(), decode_flows(run.active()));
    }
    latest->second.line = item.lines(0);
  }
  latest->second.frames = run;
  latest->second.reported = now;
}

void Outages::end_run(const Run& ended) {
  const pb::Blemish& run = ended.frames;
  if (run.open()) return;
  *add(Item::CLEAR, run.destination(), FrameNumber{run.last_frame() + 1},
       fmt::format("after {} {} frame{}", run.frames(), run.mark() == 0 ? "skipped" : "marked",
                   run.frames() == 1 ? "" : "s"))
       .add_lines() = ended.line;
}

void Outages::poll(PlantTime now, PlantTime watching_from) {
  std::erase_if(runs_, [&](const auto& each) {
    const bool is_over = !each.second.frames.open() && abs(now - each.second.reported) > kRunMayResume;
    if (is_over) end_run(each.second);
    return is_over;
  });
  if (evidence_.listening_for() <= timing::kEvidenceAge) return;
  for (const ProcessId node : present(plant_.processes)) {
    nodes_[node].through = std::min(nodes_[node].through, now);  // the time may have gone back
    const PlantTime from = std::max(nodes_[node].through, watching_from);
    if (!nodes_[node].unheard && now - from > timing::kEvidenceAge)
      note_silence(node, from, "its node stopped, or was cut off from this replica");
  }
}

}  // namespace fabric::as_run
