#include "registry/as_run/outages.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "control/digest.h"
#include "control/source_name.h"
#include "registry/as_run/timing.h"

namespace fabric::as_run {
namespace {

constexpr PlantTime kEndOfTime = PlantTime::max() - 24h * 365 * 50;  // so that no sum overflows
constexpr Nanos kTwinTellsWithin = 3 * timing::kReportPeriod;        // of the same frames, as a rule

bool is_dated(const pb::Report& report) {
  return report.told_through() > 0 && report.told_through() < epoch_ns(kEndOfTime);
}

std::uint64_t run_of(const pb::Report& report) {
  return report.sent().run() + kRunsPerPass * report.set_backs();
}

bool is_routed(const Flows& flows) { return std::ranges::any_of(flows, is_flow); }

std::uint64_t origin_of(const Plant& plant) {
  return plant.edition.digests.empty() ? 0 : plant.edition.digests.front();
}

// An output that starts had no source before, and one that is removed has none after.
void add_line(Item& item, const Level& level, const std::string& source) {
  Item::Line& line = *item.add_lines();
  line.set_level(level.name);
  if (item.kind() != Item::STARTED) line.set_from(item.kind() == Item::HEARD ? kUnknownSource : source);
  if (item.kind() != Item::REMOVED) line.set_to(source);
}

template <class Names>
void add_routed(Item& item, const Destination& output, const Names& sources) {
  for (int level = 0; level < std::ssize(sources); ++level) {
    if (!sources[level].empty()) add_line(item, output.levels[level], sources[level]);
  }
}

// By the link offset that its node tells of, if it tells of one.
PlantTime due_by(const Destination& output, std::int64_t frame, std::int64_t offset) {
  if (offset == 0) return due_at(output, FrameNumber{frame});
  return frame_due(FrameNumber{frame}, output.rate, std::clamp<Nanos>(Nanos{offset}, 0s, 24h));
}

// Nothing, if it had no route or makes no sense.
std::optional<Destination> output_of(const Plant& plant, ProcessId from, const pb::Blemish& run) {
  Destination output;
  if (run.has_removed()) {
    const pb::Blemish::Removed& removed = run.removed();
    std::vector<Level> levels;
    for (const std::string& name : removed.levels()) levels.emplace_back().name = name;
    output.name = removed.name();
    output.node = from;
    output.rate = {removed.rate_num(), removed.rate_den()};
    output.levels = SharedList<Level>(std::move(levels));
  } else if (run.destination() < plant.destinations.size()) {
    output = plant.destinations[run.destination()];
  }
  const auto is_a_frame = [&](std::int64_t frame) {
    return frame > 0 && frame < first_due(output, kEndOfTime).value;
  };
  const bool is_sound =
      output.plays_on(from) && output.rate.num > 0 && output.rate.den > 0 &&
      run.marked_level() < output.levels.size() && run.sources_size() <= std::ssize(output.levels) &&
      is_routed(decode_flows(run.active())) && is_a_frame(run.first_frame()) && is_a_frame(run.last_frame());
  return is_sound ? std::optional(std::move(output)) : std::nullopt;
}

}  // namespace

Item& Outages::add(Item::Kind kind, const std::string& node, const std::string& output, PlantTime time,
                   std::string reason) {
  Item& item = out_.emplace_back();
  item.set_kind(kind);
  item.set_destination(output);
  item.set_node(node);
  item.set_time(epoch_ns(time));
  item.set_reason(std::move(reason));
  return item;
}

Item& Outages::add(Item::Kind kind, const std::string& node, const Destination& output,
                   const pb::Blemish& run, std::string reason) {
  const bool ends = kind == Item::CLEAR;
  const std::int64_t frame = ends ? run.last_frame() + 1 : run.first_frame();
  const PlantTime time = due_by(output, frame, ends ? run.end_offset() : run.first_offset());
  Item& item = add(kind, node, output.name, time, std::move(reason));
  item.set_frame(frame);
  return item;
}

void Outages::on_report(ProcessId from, const pb::Report& report) {
  const std::string& node = plant_.processes[from].name;
  note_unplayed(node, report);
  // A replica with no log yet cannot tell whose journal that is, so it waits to be told again.
  if (!report.recalled().empty() && report.has_journaled() && state_.lineage() == 0) return;
  if (is_dated(report)) note_account(from, report);
  note_outputs(from, node, report);
  note_lone_runs(kTwinTellsWithin);
  if (!report.has_page()) return;
  pb::JournalPlace& place = places_[from];
  if (place.journal() != report.page().journal()) place.Clear();
  place.set_journal(report.page().journal());
  if (report.page().since() <= place.held()) place.set_held(std::max(place.held(), report.page().end()));
}

void Outages::read_again() {
  places_.clear();
  twin_runs_ = {};
}

void Outages::acknowledge(ProcessId node, pb::Grant& grant) const {
  if (const auto found = places_.find(node); found != places_.end()) *grant.mutable_place() = found->second;
}

void Outages::note_stored(const Places& written) {
  for (const auto& [node, was] : written) {
    if (const auto place = places_.find(node);
        place != places_.end() && place->second.journal() == was.journal())
      place->second.set_stored(was.held());
  }
}

void Outages::on_farewell(ProcessId from, const pb::Farewell& farewell) {
  const Process& sender = plant_.processes[from];
  const pb::Report& report = farewell.report();
  if (!is_dated(report) || (!sender.removed && sender.name != farewell.node())) return;
  extend(farewell.node(),
         {run_of(report), report.told_through(), report.told_through(), {}, report.edition()});
  note_outputs(from, farewell.node(), report);
}

void Outages::note_outputs(ProcessId from, const std::string& node, const pb::Report& report) {
  const bool is_of_another_life =
      report.has_journaled() && report.journaled().era().lineage() != state_.lineage();
  for (const auto* list : {&report.starts(), &report.blemishes(), &report.stops(), &report.recalled()}) {
    if (list == &report.recalled() && is_of_another_life) continue;
    for (const pb::Blemish& told : *list) {
      const auto output = output_of(plant_, from, told);
      if (!output) continue;
      const std::size_t first_item = out_.size();
      if (told.stopped() != 0) {
        add_routed(add(Item::REMOVED, node, output->name, decode_time(told.stopped()), kWhyRemoved), *output,
                   told.sources());
      } else if (told.frames() > 0 && output->twin) {
        TwinRuns::News news = twin_runs_.add(*output, from, told);
        for (const pb::Blemish& part : news.of_both) note_run(node, *output, part);
        if (news.run) lone_runs_.push_back({from, std::move(news.run), evidence_.clock().now()});
      } else if (told.frames() > 0) {
        note_run(node, *output, told);
      } else if (list == &report.recalled()) {
        // Its line would end the node's `unheard`, and nothing says when that run stopped.
        recalled_starts_.insert(epoch_ns(due_by(*output, told.first_frame(), told.first_offset())));
      } else {
        add_routed(add(Item::STARTED, node, *output, told, ""), *output, told.sources());
        leave_to_twin(first_item, *output, from);
      }
    }
  }
}

// What one twin lacks is an outage only where the other has given no account. A starved one tells of hundreds
// of runs a second, so they wait for that account, and as a rule never become items.
void Outages::note_lone_runs(Nanos older_than) {
  for (; !lone_runs_.empty() && evidence_.clock().now() - lone_runs_.front().came >= older_than;
       lone_runs_.pop_front()) {
    const auto& [from, run, came] = lone_runs_.front();
    const Destination& output = plant_.destinations[run->destination()];
    const auto other = accounts_.find(plant_.processes[output.other_than(from)].name);
    const std::int64_t begins = epoch_ns(due_by(output, run->first_frame(), run->first_offset()));
    const std::int64_t ends = epoch_ns(due_by(output, run->last_frame() + 1, run->end_offset()));
    // From its first frame, and from wherever the other's account breaks off.
    std::vector<std::int64_t> firsts;
    bool is_covered = false;
    for (const Stretch& each :
         other == accounts_.end() ? std::span<const Stretch>() : other->second.stretches()) {
      is_covered |= each.from <= begins && begins < each.through;
      if (begins < each.through && each.through <= ends)
        firsts.push_back(first_due(output, decode_time(each.through)).value);
    }
    if (!is_covered) firsts.push_back(run->first_frame());
    const std::size_t first_item = out_.size();
    for (const std::int64_t first : firsts) {
      if (const auto part = part_from(*run, first)) note_run(plant_.processes[from].name, output, *part);
    }
    leave_to_twin(first_item, output, from);
  }
}

// The items from that one on are of one node alone.
void Outages::leave_to_twin(std::size_t first_item, const Destination& output, ProcessId node) {
  for (std::size_t at = first_item; output.twin && at < out_.size(); ++at)
    out_[at].set_twin(plant_.processes[output.other_than(node)].name);
}

void Outages::on_moves(Moves moves) {
  for (const auto& [id, item] : moves.removed) out_.push_back(item);
  std::ranges::move(std::exchange(moves.unheard, {}), std::back_inserter(out_));
  if (moves.roll) out_.push_back(*std::exchange(moves.roll, std::nullopt));
  moved_.push_back({std::move(moves), evidence_.clock().now()});
}

void Outages::await_copies() { copies_due_ = evidence_.clock().now() + kEagerFor; }

bool Outages::is_left_to_others(const std::string& node, const Stretch& ended) const {
  return copies_due_ && evidence_.clock().now() < *copies_due_ && moved_.empty() && hearing_.contains(node) &&
         ended.unplayed && ended.unplayed->origin() != origin_of(plant_);
}

void Outages::extend(const std::string& node, const Stretch& stretch) {
  heard_[node].add(stretch);
  accounts_[node].add(stretch);
}

void Outages::note_account(ProcessId node, const pb::Report& report) {
  const std::string& name = plant_.processes[node].name;
  const Latest latest{run_of(report), report.told_through(), evidence_.clock().now()};
  first_words_.try_emplace(name, FirstWord{latest.run, latest.told, report.kept_from()});
  if (!accounts_[name].leads_to(latest.run, latest.told)) note_return(node, report);
  extend(name, {latest.run, latest.told, latest.told, {}, report.edition(), unplayed_[name]});
  changed_ |= std::exchange(hearing_[name], latest).run != latest.run;
}

bool Outages::carry_over(std::int64_t from, std::int64_t until) {
  // Only a registry that serves can start an output.
  const auto start = recalled_starts_.upper_bound(from + kSettledAfter.count());
  if (start != recalled_starts_.end() && *start < until) return false;
  std::map<std::string, Stretch> joins;
  for (const auto& [node, first] : first_words_) {
    std::int64_t last_word = 0;
    for (const Stretch& stretch : accounts_[node].stretches()) {
      if (stretch.run == first.run && stretch.from < from + kSettledAfter.count())
        last_word = stretch.through;
    }
    if (last_word == 0 || last_word >= first.told) continue;
    if (first.kept_from == 0 || first.kept_from > last_word) return false;
    // One that was also cut off before or after stays unheard.
    if (last_word >= from && first.told <= until + kLongestSilence.count())
      joins[node] = {first.run, last_word, first.told};
  }
  for (const auto& [node, stretch] : joins) extend(node, stretch);
  return true;
}

// A report has only the observations that have changed.
void Outages::note_unplayed(const std::string& node, const pb::Report& report) {
  auto& held = unplayed_[node];
  const bool follows = held && report.since() != 0;
  const auto is_idle = [](const pb::Observation& seen) {
    return !seen.active().empty() && !is_routed(decode_flows(seen.active()));
  };
  const auto is_as_held = [&](const pb::Observation& seen) {
    return is_idle(seen) == std::binary_search(held->idle().begin(), held->idle().end(), seen.destination());
  };
  if (follows && held->destinations() == report.destinations() &&
      std::ranges::all_of(report.observations(), is_as_held))
    return;
  std::set<DestinationId> idle;
  if (follows) idle.insert(held->idle().begin(), held->idle().end());
  for (const pb::Observation& seen : report.observations()) {
    idle.erase(seen.destination());
    if (is_idle(seen)) idle.insert(seen.destination());
  }
  const auto unplayed = std::make_shared<pb::AsRunAccount::Unplayed>();
  unplayed->set_origin(origin_of(plant_));
  unplayed->set_destinations(report.destinations());
  unplayed->mutable_idle()->Add(idle.begin(), idle.end());
  held = unplayed;
}

void Outages::note_return(ProcessId node, const pb::Report& report) {
  std::set<DestinationId> started;
  std::set<DestinationId> yet_to_start;
  for (const pb::Blemish& start : report.starts())
    (start.first_frame() == 0 ? yet_to_start : started).insert(start.destination());
  for (const DestinationId id : plant_.processes[node].destinations) {
    const Observation& seen = *evidence_.observation(id, node);
    if (!is_routed(seen.active) || yet_to_start.contains(id)) continue;
    Item& item = add(Item::HEARD, plant_.processes[node].name, plant_.destinations[id].name,
                     decode_time(report.told_through()), std::string(describe(seen.mark)));
    item.set_with_start(started.contains(id));
    add_routed(item, plant_.destinations[id],
               source_names(plant_, id, is_routed(seen.on_air()) ? seen.on_air() : seen.active));
    leave_to_twin(out_.size() - 1, plant_.destinations[id], node);
  }
}

// A replica that was away asks this long after, when the plant and its routes have changed.
bool Outages::was_unplayed(DestinationId id, const Stretch& ended) const {
  if (!ended.unplayed || ended.unplayed->origin() != origin_of(plant_)) return false;
  if (id >= ended.unplayed->destinations()) return true;
  if (!std::binary_search(ended.unplayed->idle().begin(), ended.unplayed->idle().end(), id)) return false;
  // A take may have reached the node just after its last word.
  const FrameNumber missed = first_due(plant_.destinations[id], decode_time(ended.through) + kLongestSilence);
  const auto may_have_cut = [&](const Take& take) { return take.place <= missed && is_routed(take.flows); };
  return id >= state_.destinations() || std::ranges::none_of(state_.timeline(id).takes, may_have_cut);
}

bool Outages::was_added_after(const std::string& output, PlantTime time) const {
  return std::ranges::any_of(
      moved_, [&](const Moved& each) { return time < each.moves.made && each.moves.added.contains(output); });
}

// A replica that has just started has no observation, and one of a node that has restarted is blank.
void Outages::note_silence(const std::string& node, const Stretch& ended) {
  const PlantTime time = decode_time(ended.through);
  std::string names;
  const auto note = [&](DestinationId id, const std::string& name) {
    if (was_unplayed(id, ended)) return;
    add(Item::UNHEARD, node, name, time, "its node stopped, or was cut off from the registry").add_lines();
    names += name + '\n';
  };
  const auto found = plant_.process_ids.find(node);
  const bool is_in_plant = found != plant_.process_ids.end();
  if (is_in_plant) {
    for (const DestinationId id : plant_.processes[found->second].destinations) {
      if (was_added_after(plant_.destinations[id].name, time)) continue;
      const bool is_wanted =
          id < state_.destinations() &&
          is_routed(wanted_at(state_.timeline(id), first_due(plant_.destinations[id], time)));
      const std::size_t first_item = out_.size();
      if (is_wanted || is_routed(evidence_.observation(id)->active)) note(id, plant_.destinations[id].name);
      leave_to_twin(first_item, plant_.destinations[id], found->second);
    }
  }
  for (const Moved& each : moved_) {
    for (const auto& [id, item] : each.moves.removed) {
      const bool is_by_restart = item.edition() == 0;
      if (item.node() == node && time < time_of(item) &&
          (is_by_restart || (is_in_plant && ended.unplayed && ended.edition < item.edition())))
        note(id, item.destination());
    }
  }
  extend(node, {ended.run, ended.through, ended.through, {digest(names)}});
}

// A node tells of a run again whenever it changes, and the archive keeps each item once.
void Outages::note_run(const std::string& node, const Destination& output, const pb::Blemish& run) {
  const Mark mark = decode_enum(run.mark(), kLastMark);
  const bool skipped = mark == Mark::none;
  // A run has the mark and level of its first frame. Frames that were skipped are of no one level.
  const auto note = [&](Item::Kind kind, std::string reason) {
    Item& item = add(kind, node, output, run, std::move(reason));
    if (skipped) {
      item.add_lines();
    } else {
      add_line(item, output.levels[run.marked_level()], run.source());
      if (kind == Item::FALLBACK) item.mutable_lines(0)->set_to(run.fallback());
      if (kind == Item::CLEAR && run.covered()) item.mutable_lines(0)->set_from(run.fallback());
      if (kind == Item::CLEAR && run.has_next_source()) item.mutable_lines(0)->set_to(run.next_source());
    }
  };
  std::string reason(skipped ? "its node stalled, and wrote no frames" : describe(mark));
  if (!run.fallback().empty() && !run.covered())
    reason += fmt::format(", on the fallback \"{}\"", run.fallback());
  note(skipped ? Item::SKIPPED : run.covered() ? Item::FALLBACK : Item::MARKED, std::move(reason));
  const std::int64_t last = epoch_ns(due_by(output, run.last_frame(), run.end_offset()));
  if (const std::int64_t minute = last - last % timing::kRunReminder.count(); minute > out_.back().time()) {
    Item reminder = out_.back();
    reminder.set_began(reminder.time());
    reminder.set_time(minute);
    out_.push_back(std::move(reminder));
  }
  if (!run.cleared()) return;
  note(Item::CLEAR, fmt::format("after {} {} frame{}", run.frames(),
                                skipped         ? "skipped"
                                : run.covered() ? "fallback"
                                                : "marked",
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

// A node that an edition adds owes no word of the time before.
void Outages::note_never_heard(PlantTime now, PlantTime watching_from) {
  const auto before = std::exchange(awaited_, {});
  for (const Process& node : plant_.processes) {
    if (node.destinations.empty() || accounts_.contains(node.name)) continue;
    const PlantTime since = before.contains(node.name) ? std::max(before.at(node.name), watching_from) : now;
    awaited_[node.name] = std::min(since, now);
    if (now - since > kLongestSilence)
      extend(node.name, {Stretch::kNeverHeard, epoch_ns(since), epoch_ns(since)});
  }
}

void Outages::poll(PlantTime now, PlantTime watching_from) {
  const auto is_silent = [&](const auto& each) {
    return evidence_.clock().now() - each.second.came > kLongestSilence;
  };
  changed_ |= std::erase_if(hearing_, is_silent) > 0;
  note_never_heard(now, watching_from);
  note_lone_runs(kTwinTellsWithin);
  std::vector<std::pair<std::string, Stretch>> ended;
  for (const auto& [node, account] : accounts_) {
    for (const Stretch& stretch : account.stretches()) {
      if (stretch.endings.empty() && has_ended(now, node, stretch) && !is_left_to_others(node, stretch))
        ended.emplace_back(node, stretch);
    }
  }
  for (const auto& [node, stretch] : ended) note_silence(node, stretch);
  std::erase_if(moved_, [&](const Moved& each) { return evidence_.clock().now() - each.at > kToldWithin; });
}

bool Outages::has_every_node(const Accounts& accounts) const {
  return std::ranges::all_of(plant_.processes, [&](const Process& node) {
    return node.destinations.empty() || accounts.contains(node.name);
  });
}

Accounts Outages::expected_accounts() const {
  Accounts expected = accounts_;
  for (const auto& [node, latest] : hearing_)
    expected[node].add({latest.run, latest.told, epoch_ns(kEndOfTime)});
  return expected;
}

}  // namespace fabric::as_run
