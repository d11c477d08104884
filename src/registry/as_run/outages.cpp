#include "registry/as_run/outages.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "control/source_name.h"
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

void Outages::expect_edition(PlantTime now, const Plant& next) {
  nodes_.resize(next.processes.size(), {.through = now});
}

bool Outages::is_sound(ProcessId from, const pb::Blemish& run) const {
  if (run.destination() >= plant_.destinations.size()) return false;
  const Destination& destination = plant_.destinations[run.destination()];
  const Observation seen{.active = decode_flows(run.active()),
                         .marked_level = static_cast<std::uint8_t>(run.marked_level())};
  const FrameNumber last_of_time = first_due(destination, PlantTime::max() - 24h * 365 * 50);
  const auto is_a_frame = [&](std::int64_t frame) { return frame > 0 && frame < last_of_time.value; };
  return destination.node == from && !destination.removed && run.marked_level() == seen.marked_level &&
         registry::fits(plant_, destination, seen) && run.sources_size() == run.active_size() &&
         !std::ranges::all_of(run.sources(), &std::string::empty) && is_a_frame(run.first_frame()) &&
         is_a_frame(run.last_frame());
}

void Outages::on_report(PlantTime now, ProcessId from, const pb::Report& report) {
  if (report.decided_through() != 0 && now != PlantTime{}) note_account(now, from, report);
  for (const pb::Blemish& start : report.starts()) {
    if (!is_sound(from, start)) continue;
    add_routed(add(Item::STARTED, start.destination(), FrameNumber{start.first_frame()}, ""),
               start.destination(), {start.sources().begin(), start.sources().end()});
  }
  for (const pb::Blemish& run : report.blemishes()) {
    if (is_sound(from, run)) note_run(run);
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
      add_routed(add(Item::HEARD, id, through, std::string(describe(seen.mark))), id,
                 source_names(plant_, id, seen.active));
    }
  }
  account = {report.sent().run(), through};
}

void Outages::note_silence(ProcessId node, PlantTime from, const char* reason) {
  nodes_[node].unheard = true;
  for (const DestinationId id : plant_.processes[node].destinations) {
    const bool is_wanted = id < state_.destinations() && is_routed(state_.timeline(id).base);
    if (is_wanted || is_routed(evidence_.observation(id)->active))
      add(Item::UNHEARD, id, from, reason).add_lines();
  }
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

void Outages::poll(PlantTime now, PlantTime watching_from) {
  if (evidence_.listening_for() <= timing::kEvidenceAge) return;
  for (const ProcessId node : present(plant_.processes)) {
    nodes_[node].through = std::min(nodes_[node].through, now);  // the time may have gone back
    const PlantTime from = std::max(nodes_[node].through, watching_from);
    if (!nodes_[node].unheard && now - from > timing::kEvidenceAge)
      note_silence(node, from, "its node stopped, or was cut off from this replica");
  }
}

}  // namespace fabric::as_run
