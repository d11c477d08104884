// Holds an as-run log to what really played.
#include <fmt/format.h>

#include "lab/judge/as_run_log.h"
#include "lab/judge/hearing.h"
#include "plant/channel_map.h"
#include "plant/fallbacks.h"

namespace fabric::lab {
namespace {

// One destination's lines, against its output.
class Audit {
 public:
  using Line = LogAsRead::Line;

  Audit(Hearing& hearing, const LogAsRead& log, DestinationId id, std::vector<Line> lines)
      : hearing_(hearing),
        log_(log),
        destination_(hearing.plant.destinations[id]),
        tape_(hearing.tapes[id]),
        lines_(std::move(lines)) {}

  void run() {
    std::set<std::pair<std::string, std::string>> takes;
    for (const Line& line : lines_) {
      if (!line.salvo.empty() && !takes.emplace(line.salvo, line.level).second)
        accuse("logged_twice", line.frame, "has a second line for " + describe(line));
      if (is_false(line)) accuse("false_line", line.frame, "has " + describe(line));
    }
    const FrameSpan* before = nullptr;
    for (const FrameSpan& run : tape_.runs()) {
      if (run.due >= hearing_.measured.from && run.due < hearing_.finished && before != nullptr) {
        if (has_routes(run)) check_cut(*before, run);
        check_outage(*before, run);
      }
      if (has_routes(run)) before = &run;
    }
  }

 private:
  static bool plays(const Line& line) {
    return line.result == "cut" || line.result == "reverted" || line.result == "resumed" ||
           line.result == "started";
  }

  void accuse(const std::string& kind, std::int64_t frame, const std::string& what) {
    hearing_.accuse("P1", kind, destination_.name, tape_.due(frame),
                    fmt::format("the as-run log of {} {}", log_.replica, what));
  }

  std::string source(FlowId flow) const {
    return hearing_.plant.has_flow(flow) ? hearing_.plant.source_of(flow).name + channels_suffix(flow) : "";
  }

  bool is_routed(const FrameSpan& run) const {
    return std::ranges::any_of(tape_.route(run), [&](FlowId flow) { return !source(flow).empty(); });
  }

  // A node that has restarted marks its frames until it has them.
  bool has_routes(const FrameSpan& run) const {
    return run.route_known && (run.marked_levels == 0 || is_routed(run));
  }

  // The fallback that played unmarked, if one did.
  std::string_view covering(const FrameSpan& run) const {
    if (run.fallback == 0 || run.fallback_marks != 0) return {};
    return fallback_name(hearing_.plant, destination_.fallbacks[run.fallback - 1]);
  }

  bool is_in_gap(std::int64_t frame) const {
    return log_.admits_gap(tape_.grid().due(frame) - 1us, tape_.grid().due(frame) + 1us);
  }

  bool is_false(const Line& line) const {
    const auto runs = tape_.from(line.frame);
    if (runs.empty() || runs.front().frame > line.frame || !runs.front().route_known) return false;
    const FrameSpan& run = runs.front();
    if (line.result == "fallback") return line.to != covering(run);
    if (line.result == "marked") return run.marked_levels == 0 || !covering(run).empty();
    if (line.result == "clear" && run.marked_levels != 0) return true;
    // A node that heard late of a change of link offset cut at the time that the old one gave.
    const Grid& grid = tape_.grid();
    if (line.result == "cut" && grid.has_changes() && abs(line.time - grid.due(line.frame)) >= grid.period())
      return true;
    const auto level =
        std::ranges::find_if(destination_.levels, [&](const auto& each) { return each.name == line.level; });
    const bool names_source = plays(line) || (line.result == "clear" && !destination_.twin);
    return names_source && level != destination_.levels.end() &&
           source(tape_.route(run)[level - destination_.levels.begin()]) != line.to;
  }

  // A node that dies takes its last cuts with it, and the log must then say that it does not know.
  void check_cut(const FrameSpan& before, const FrameSpan& run) {
    for (std::size_t level = 0; level < destination_.levels.size(); ++level) {
      const FlowId flow = tape_.route(run)[level];
      if (flow == tape_.route(before)[level] || is_in_gap(run.frame)) continue;
      const auto tells = [&](const Line& line) {
        if (line.level != destination_.levels[level].name || line.to != source(flow)) return false;
        return line.result == "unconfirmed" || (line.result == "resumed" && line.frame > run.frame) ||
               (plays(line) && line.frame >= before.end && line.frame <= run.frame);
      };
      if (std::ranges::none_of(lines_, tells))
        accuse("unlogged_cut", run.frame,
               fmt::format("lacks the cut to {} on frame {}", hearing_.describe(flow), run.frame));
    }
  }

  void check_outage(const FrameSpan& before, const FrameSpan& run) {
    if ((run.marked_levels == 0 && run.flaw != Flaw::skipped) || !is_routed(has_routes(run) ? run : before))
      return;
    for (const std::int64_t frame :
         {run.frame, std::min(run.end, tape_.first_due_at(hearing_.finished)) - 1}) {
      const Line* last = last_of(frame, {"marked", "skipped", "removed", "clear", "fallback"});
      const bool tells =
          last != nullptr && last->result != "clear" &&
          (last->result == "removed" || covering(run) == (last->result == "fallback" ? last->to : ""));
      if (tells || was_unheard(frame)) continue;
      // The run may have begun in a gap.
      if (!log_.admits_gap(last != nullptr ? last->time : 0ns, tape_.grid().due(frame) + 1us))
        return accuse("unlogged_outage", frame, fmt::format("says that frame {} played", frame));
    }
  }

  // A line's time is by the link offset that its node had, which a skipped frame does not show.
  const Line* last_of(std::int64_t frame, std::initializer_list<std::string_view> results) const {
    const auto last = std::find_if(lines_.rbegin(), lines_.rend(), [&](const Line& line) {
      return line.time <= tape_.grid().due(frame) + 1us && (line.result != "clear" || line.frame <= frame) &&
             std::ranges::count(results, line.result) != 0;
    });
    return last == lines_.rend() ? nullptr : &*last;
  }

  bool was_unheard(std::int64_t frame) const {
    const Line* last = last_of(frame, {"unheard", "heard", "started"});
    if (last == nullptr || last->result != "heard") return last != nullptr && last->result == "unheard";
    // A node that had written ahead of time is heard again before it starts.
    const Line* next = std::find_if(last, lines_.data() + lines_.size(), [](const Line& line) {
      return line.result == "unheard" || line.result == "removed" || line.result == "started";
    });
    return next != lines_.data() + lines_.size() && next->result == "started";
  }

  Hearing& hearing_;
  const LogAsRead& log_;
  const Destination& destination_;
  const Tape& tape_;
  std::vector<Line> lines_;
};

}  // namespace

void check_as_run_log(Hearing& hearing, const LogAsRead& log) {
  std::map<std::string, std::vector<LogAsRead::Line>> lines;
  for (const LogAsRead::Line& line : log.lines) lines[line.destination].push_back(line);
  for (DestinationId id = 0; id < hearing.tapes.size(); ++id) {
    if (!hearing.tapes[id].runs().empty())
      Audit(hearing, log, id, lines[hearing.plant.destinations[id].name]).run();
  }
}

}  // namespace fabric::lab
