#include "registry/diagnosis/why.h"

#include <fmt/format.h>

#include "plant/describe.h"
#include "plant/in_step.h"
#include "plant/offset_need.h"
#include "registry/diagnosis/gateways.h"
#include "registry/diagnosis/inputs.h"
#include "registry/diagnosis/scene.h"

namespace fabric::diagnosis {
namespace {

using registry::Annals;
using registry::Topic;

// A cause reaches the registry after its effect: a link is down after 160 ms, and reports are 200 ms apart.
constexpr Nanos kLag = 400ms;

// People give a time to the second.
constexpr Nanos kNearby = 1s;

bool is_unheard(const Annals& annals, ProcessId node, PlantTime time) {
  const Annals::Events& gaps = annals.of(Topic::unheard);
  for (std::size_t at = gaps.first(); at < gaps.end(); ++at) {
    if (gaps[at].id == node && gaps[at].before < epoch_ns(time) && time < gaps[at].time) return true;
  }
  return time > annals.heard_through[node];
}

class Inquiry {
 public:
  Inquiry(const Plant& plant, const Annals& annals, DestinationId id, PlantTime time)
      : plant_(plant),
        annals_(annals),
        id_(id),
        spec_(plant.destinations[id]),
        time_(time),
        scene_(plant, annals, spec_, time) {}

  Explanation of_present(const StatusSnapshot& snapshot) {
    const DestinationStatus status = snapshot.destination(id_);
    const Observation& seen = snapshot.observation(id_);
    if (!snapshot.confirmed()) {
      add({.cause = std::string(status.reason),
           .remedy = "ask another replica; if none has a quorum, start the missing ones. Outputs play on "
                     "meanwhile"});
    } else if (status.status == Liveness::stale) {
      add(scene_.silent(spec_.node));
    } else if (status.status == Liveness::pending) {
      find_obstacles(status.wanted);
      if (out_.findings.empty())
        add({.cause = std::string(status.reason),
             .remedy = "a take shows so for up to 200 ms; if it lasts, see `fabric history --waiting`"});
    } else if (seen.standin.rank != 0) {
      examine_fallback(seen, status.fallback);
    } else if (seen.unsent && seen.mark == Mark::none) {
      add({.hop = plant_.processes[spec_.node].name,
           .cause = "its plain RTP is not being sent",
           .remedy =
               "switch its receiver on, or check that the host's interface to it is up and fast enough"});
    } else if (seen.losses.frames > 0 && seen.mark == Mark::none) {
      examine_losses(seen);
    } else {
      if (seen.mark == Mark::none && status.protection == Protection::single)
        wide_planes_ = wide_planes(snapshot, status.active);
      examine(seen, seen);
    }
    for (Finding& finding : gateway_troubles(snapshot, spec_, status.wanted)) add(std::move(finding));
    if (snapshot.confirmed()) find_input_troubles(std::span(seen.active.data(), seen.active.size()));
    if (!status.content_alarm.empty())
      add({.cause = status.content_alarm,
           .remedy = "it comes so from its sender; if that is meant, set the source's `alarms`"});
    if (status.protection == Protection::single) find_lost_legs(snapshot, status.active);
    if (status.protection == Protection::both) find_recurring_loss(status.loss_spells);
    if (snapshot.confirmed()) find_short_offset(snapshot, status.wanted);
    for (const OverbookedLink& link : *snapshot.contents().overbooked) {
      if (!std::ranges::binary_search(link.destinations, id_)) continue;
      add({.hop = describe_link(plant_, link.link),
           .cause = link.alarm,
           .remedy = "bring back the router or link that is down, or take some of those routes off it"});
    }
    if (!status.alarm.empty())
      add({.cause = std::string(status.alarm),
           .remedy = "restore that source, and take it again; or run `fabric acknowledge`"});
    if (status.lock != nullptr)
      add({.cause = "it is " + registry::describe(*status.lock),
           .remedy = "to switch it, ask its owner to unlock it, or override"});
    return finish(status.status, "is", status.wanted);
  }

  Explanation of_past(const Observation& present, const Observation* blemish) {
    const auto observed = [&](Topic topic) -> const Observation& {
      const Observation* then = annals_.observation_at(topic, id_, time_);
      return then != nullptr ? *then : present;
    };
    const Observation& seen = blemish != nullptr ? *blemish : observed(Topic::mark);
    if (blemish == nullptr && (!scene_.heard(spec_.node) || is_unheard(annals_, spec_.node, time_))) {
      add(scene_.silent(spec_.node));
      return finish(Liveness::stale, "was", seen.active);
    }
    if (seen.standin.rank != 0) {
      examine_failed_route(seen);
      return finish(Liveness::fallback, "was", seen.active);
    }
    if (blemish != nullptr && seen.mark == Mark::none) {
      examine_losses(seen);
      return finish(Liveness::degraded, "was", seen.active);
    }
    examine(seen, annals_.has_forgotten(Topic::plane, time_) ? Observation{} : observed(Topic::plane));
    find_input_troubles(std::span(seen.active.data(), seen.active.size()));
    const Liveness sound = std::ranges::any_of(seen.active, is_flow) ? Liveness::live : Liveness::idle;
    return finish(seen.mark != Mark::none ? Liveness::marked : sound, "was", seen.active);
  }

 private:
  // A cause that several levels share is said once.
  void add(Finding finding, const std::string& level = "") {
    const auto same = std::ranges::find(out_.findings, finding.cause, &Finding::cause);
    if (same == out_.findings.end()) {
      finding.level = level;
      out_.findings.push_back(std::move(finding));
    } else if (!same->level.ends_with(level)) {
      same->level += ", " + level;
    }
  }

  void find_obstacles(std::span<const FlowId> route) {
    for (std::size_t level = 0; level < route.size(); ++level) {
      if (!is_flow(route[level])) continue;
      for (Finding& finding : scene_.obstacles(whole_flow(route[level])))
        add(std::move(finding), spec_.levels[level].name);
    }
  }

  void examine(const Observation& output, const Observation& planes) {
    const std::span<const FlowId> route(output.active.data(), output.active.size());
    if (output.mark == Mark::no_routes_yet) {
      return add({.hop = plant_.processes[spec_.node].name,
                  .cause = "its node had started, and had no routes yet",
                  .remedy = "it gets them as soon as it reaches a replica that has a quorum"});
    }
    if (std::ranges::none_of(route, is_flow))
      return add({.cause = "nothing is routed to it", .remedy = "take a source"});
    if (output.mark == Mark::shed) {
      return add(
          {.hop = plant_.processes[spec_.node].name,
           .cause = fmt::format(
               "its node has no CPU time for all its outputs, and has shed this one, whose priority is {}",
               spec_.priority),
           .remedy = "it returns by itself when there is room; give that host more CPUs, disconnect other "
                     "outputs, or raise its `priority`"});
    }
    const FlowId marked = whole_flow(route[output.marked_level]);
    if (output.mark != Mark::none) find_obstacles(route);
    if (!out_.findings.empty()) return;
    if (output.mark >= Mark::clock_unconfirmed && output.mark <= Mark::out_of_step && is_flow(marked)) {
      Finding finding = output.mark == Mark::out_of_step
                            ? explain_out_of_step(plant_, route, output.marked_level)
                            : scene_.clocks(marked, route, output.mark);
      finding.remedy += ". " + unaligned_remedy(spec_, output.marked_level);
      add(std::move(finding), spec_.levels[output.marked_level].name);
    } else if (output.mark == Mark::no_such_channels) {
      add({.cause = "since a change to the plant, its source's channels do not fit it",
           .remedy = "take the source again, and name its channels"},
          spec_.levels[output.marked_level].name);
    } else if (output.mark == Mark::other_stream) {
      add({.cause = "its spare input has been given another stream than the one that was routed",
           .remedy = "take the source again to play that one, or connect the first stream anew with IS-05"},
          spec_.levels[output.marked_level].name);
    } else if (output.mark == Mark::oversized) {
      const Level& level = spec_.levels[output.marked_level];
      add({.cause =
               "its source's frames are too large for it, since it takes " + fabric::describe(level.format),
           .remedy = "raise its max_bit_rate to the source's, or take another source"},
          level.name);
    } else if (output.mark != Mark::none && is_flow(marked)) {
      add(scene_.losses(marked), spec_.levels[output.marked_level].name);
    }
    unprotected_ = unprotected_ || !wide_planes_.empty();
    for (const Finding& finding : wide_planes_) add(finding);
    if (planes.protection == Protection::both) return;
    for (std::size_t level = 0; level < planes.active.size(); ++level) {
      if (!is_flow(planes.active[level])) continue;
      unprotected_ = true;
      for (Finding& finding : scene_.weaknesses(whole_flow(planes.active[level])))
        add(std::move(finding), spec_.levels[level].name);
    }
    if (!unprotected_ || !out_.findings.empty()) return;
    for (const FlowId flow : whole_flows(planes.active)) {
      std::optional<Finding> link = is_flow(flow) ? scene_.worst_link(flow) : std::nullopt;
      if (!link) continue;
      link->cause.insert(0, "both planes have a path, but not each brings every packet in time; ");
      return add(std::move(*link));
    }
    add({.cause = "both planes have a path, but not each brings every packet in time",
         .remedy = "its node's metrics `fabric_packets_lost_red` and `fabric_packets_lost_blue` show a plane "
                   "that loses packets; if neither grows, one is late, or one leg of its plain RTP is not "
                   "being sent"});
  }

  std::vector<Finding> wide_planes(const StatusSnapshot& snapshot, std::span<const FlowId> route) const {
    std::vector<Finding> findings;
    for (const Plane plane : kPlanes) {
      if (!snapshot.would_mute_alone(spec_, route, plane)) continue;
      const auto bound = [&](FlowId flow) {
        return is_flow(flow) ? snapshot.bound_by(plant_.flows[flow].node, plane) : 0ns;
      };
      const FlowId widest = std::ranges::max(route, {}, bound);
      const std::string& node = plant_.processes[plant_.flows[widest].node].name;
      findings.push_back(
          {.clock = node,
           .cause = fmt::format(
               "by the {} plane alone, the clock of \"{}\" could be {} us out, which would mute the sound",
               name_of(plane), node, bound(widest) / 1us),
           .remedy = "look in that plane for a link with jitter, a queue, or a `max_asymmetry` that is large "
                     "or not stated; its routers log those that have changed"});
    }
    return findings;
  }

  // They come and go, so they are told whether or not the latest frame was marked.
  void find_input_troubles(std::span<const FlowId> route) {
    for (std::size_t level = 0; level < route.size(); ++level) {
      const InputTrouble trouble =
          is_flow(route[level]) ? scene_.input_trouble(route[level]) : InputTrouble{};
      if (trouble.fault != InputFault::none)
        add(explain_input(plant_, route[level], trouble), spec_.levels[level].name);
    }
  }

  // It may play clean for now, on the other plane's packets. Lateness alone has findings of its own.
  void find_short_offset(const StatusSnapshot& snapshot, std::span<const FlowId> route) {
    const OffsetNeed need =
        OffsetNeeds(plant_, snapshot.contents().measured, snapshot.contents().stalls).of_route(spec_, route);
    if (need.loss == 0 || need.link_offset <= spec_.link_offset) return;
    add({.cause = fmt::format("its link offset of {} is too short for its loss: {}",
                              describe_ms(spec_.link_offset), describe(plant_, need)),
         .remedy =
             need.link_offset > kLongestLinkOffset
                 ? "mend the link that loses packets, since no link offset is long enough"
                 : fmt::format("mend the link that loses packets, or raise the link offset to {}, which "
                               "`fabric offset` does on air",
                               describe_ms(need.link_offset))});
  }

  // Between two bursts there is nothing else to show for them.
  void find_recurring_loss(const LossSpellCounts& counts) {
    for (const Plane plane : kPlanes) {
      const int spells = counts[static_cast<int>(plane)];
      if (spells < 2) continue;
      add({.cause =
               fmt::format("its {} path carries it now, but has had {} spells of loss in the last {} minutes",
                           name_of(plane), spells, timing::kSpellWindow / 1min),
           .remedy = "find the cause before relying on that plane alone; its node's metrics "
                     "`fabric_packets_lost_red` and `fabric_packets_lost_blue` show when"});
    }
  }

  void find_lost_legs(const StatusSnapshot& snapshot, std::span<const FlowId> route) {
    for (std::size_t level = 0; level < route.size(); ++level) {
      if (!snapshot.lacks_a_leg(route[level])) continue;
      unprotected_ = true;
      const InputFault fault = scene_.input_trouble(route[level]).fault;
      if (fault == InputFault::weak_leg || fault == InputFault::unlike_legs) continue;
      add({.hop = plant_.processes[plant_.flows[route[level]].node].name,
           .cause = fmt::format("the input of \"{}\" is not known to be whole on both its legs",
                                plant_.source_of(route[level]).name),
           .remedy = "check that the sender sends on both, and that this node runs"},
          spec_.levels[level].name);
    }
  }

  void examine_failed_route(Observation seen) {
    seen.mark = seen.standin.cause;
    seen.marked_level = seen.standin.level;
    examine(seen, {});
  }

  void examine_fallback(Observation seen, std::string_view name) {
    if (!seen.standin.returning) examine_failed_route(seen);
    add({.cause = fmt::format("it plays its fallback, \"{}\"{}", name,
                              seen.standin.returning ? ", though its source is back" : ""),
         .remedy = "it returns by itself once its source has stayed well, or at once on a take"});
    seen.active = seen.standin.flows;
    if (seen.mark != Mark::none) examine(seen, {});
  }

  // Its latest frame was a good one, so the cause is sought for the last that it lost.
  void examine_losses(Observation seen) {
    seen.mark = seen.losses.mark;
    seen.marked_level = seen.losses.level;
    if (seen.mark != Mark::none) return examine(seen, seen);
    add({.hop = plant_.processes[spec_.node].name,
         .cause = "its node stalls, and skips frames or writes them late",
         .remedy = "allow real-time scheduling on its host, or move other work away"});
  }

  Explanation finish(Liveness status, std::string_view tense, std::span<const FlowId> route) {
    constexpr std::string_view kStates[] = {"live",
                                            "not yet playing what is wanted",
                                            "marked: black or silence is output",
                                            "not known to be playing",
                                            "idle",
                                            "a foreign receiver, whose output cannot be checked",
                                            "degraded: it keeps losing frames, or cannot send them",
                                            "not playing what was last taken, since that take failed",
                                            "on a fallback, since its source failed"};
    out_.status = status;
    out_.summary = fmt::format(
        "\"{}\" {} {}{}", spec_.name, tense, kStates[static_cast<int>(status)],
        status == Liveness::live && unprotected_ ? ", but not protected by two separate paths" : "");
    out_.events = happenings(plant_, annals_, scene_, id_, route, time_);
    return std::move(out_);
  }
  Explanation finish(Liveness status, std::string_view tense, const Flows& route) {
    return finish(status, tense, std::span(route.data(), route.size()));
  }

  const Plant& plant_;
  const Annals& annals_;
  DestinationId id_;
  const Destination& spec_;
  PlantTime time_;
  Scene scene_;
  Explanation out_;
  std::vector<Finding> wide_planes_;  // only the present status knows of these
  bool unprotected_ = false;
};

// The one at that time, or else the next. One that is open has lasted as long as its node has been `heard`,
// and would hide all that led up to it, so it counts as next only for a time that is given to the second.
// The same goes for those that lead straight into it, as the loss of one level does into another's.
std::optional<registry::Event> blemish_near(const Annals& annals, DestinationId destination, PlantTime time,
                                            PlantTime heard) {
  std::optional<registry::Event> found;
  const auto consider = [&](const registry::Event& event) {
    const bool near = event.id == destination && event.before < epoch_ns(time + kNearby) && time < event.time;
    if (near && (!found || event.before < found->before)) found = event;
  };
  std::int64_t unbroken_from = std::numeric_limits<std::int64_t>::max();
  const auto consider_unbroken = [&](const registry::Event& event) {
    unbroken_from = event.before;
    if (epoch_ns(time) % kNanosPerSecond == 0 || event.before <= epoch_ns(time)) consider(event);
  };
  if (const auto open = annals.open_blemishes.find(destination); open != annals.open_blemishes.end()) {
    registry::Event so_far = open->second;
    so_far.time = std::max(so_far.time, heard);
    so_far.after = 0;
    consider_unbroken(so_far);
  }
  const Annals::Events& events = annals.of(Topic::blemish);
  for (std::size_t at = events.end(); at-- > events.first();) {
    const registry::Event& event = events[at];
    event.id == destination&& epoch_ns(event.time) >= unbroken_from ? consider_unbroken(event)
                                                                    : consider(event);
  }
  return found;
}

}  // namespace

Explanation explain(const Plant& plant, const StatusSnapshot& status, const Annals& annals,
                    DestinationId destination, std::optional<PlantTime> at) {
  if (!at) return Inquiry(plant, annals, destination, status.time()).of_present(status);
  if (*at > status.time()) return {.summary = "that time has not come yet"};
  for (const Topic topic :
       {Topic::mark, Topic::blemish, Topic::link, Topic::process, Topic::input, Topic::flow, Topic::length,
        Topic::late_capture, Topic::early_output, Topic::unheard}) {
    if (annals.has_forgotten(topic, *at))
      return {.summary = "this replica's record does not go back that far"};
  }
  if (annals.values_at(Topic::process, *at)[status.contents().self] == 0)
    return {.summary = "this replica was cut off or stalled at that time"};

  const Observation& present = status.observation(destination);
  const ProcessId node = status.speaker(destination);
  const auto blemish = blemish_near(annals, destination, *at, annals.heard_through[node]);
  if (!blemish && *at > annals.heard_through[node] && status.process(node).alive)
    return {.summary = "its node has not yet reported on that time"};
  if (!blemish) return Inquiry(plant, annals, destination, *at).of_past(present, nullptr);

  // The cause is best seen a little after the first marked frame, and before the last.
  const PlantTime began{Nanos{blemish->before}};
  Explanation explanation =
      Inquiry(plant, annals, destination, std::min(std::max(*at, began + kLag), blemish->time))
          .of_past(present, blemish->seen.get());
  explanation.summary += blemish->after == 0
                             ? ", in a run that has not been seen to end"
                             : fmt::format(", in a run of {} frames at about that time", blemish->after);
  return explanation;
}

}  // namespace fabric::diagnosis
