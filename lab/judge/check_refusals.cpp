// Holds each refusal to the cause that it states. A cause that the judge cannot confirm is no cause.
#include <fmt/format.h>

#include "lab/judge/inspector.h"
#include "lab/judge/needs.h"
#include "lab/judge/stays.h"
#include "plant/bookable.h"
#include "plant/channel_map.h"
#include "plant/describe.h"
#include "plant/timing.h"

namespace fabric::lab {
namespace {

constexpr Nanos kRegaining = 3s;  // contact, a quorum, a path or a source, after a fault
constexpr Nanos kRequestLife = 2500ms;
constexpr Nanos kStrainMayPass = 2s;  // so a cue further ahead is not refused for it
constexpr std::ptrdiff_t kOverloadedAt = 64;
constexpr std::size_t kMostWaiting = 256;

// How many requests were under way at some time in a window.
class Crowd {
 public:
  explicit Crowd(const std::vector<Window>& requests) {
    for (const Window& request : requests) {
      sent_.push_back(request.from);
      answered_.push_back(request.until);
    }
    std::ranges::sort(sent_);
    std::ranges::sort(answered_);
  }

  std::ptrdiff_t during(Window window) const {
    return (std::ranges::upper_bound(sent_, window.until) - sent_.begin()) -
           (std::ranges::lower_bound(answered_, window.from) - answered_.begin());
  }

 private:
  std::vector<TrueTime> sent_;
  std::vector<TrueTime> answered_;
};

constexpr Nanos kTakingUp = 5s;  // for a change to reach every sound process

class Grounds {
 public:
  Grounds(const Hearing& hearing, const Crowd& crowd, const Refused& refused)
      : hearing_(hearing), crowd_(crowd), refused_(refused) {}

  struct Cause {
    std::string_view phrase;
    bool (Grounds::*holds)() const;
    bool by_host = false;                          // a host that stalls can bring it about
    bool (Grounds::*even_then)() const = nullptr;  // but only if this holds
  };

  // The first whose phrase the reason has. Those that quote a user's words come first.
  const Cause* stated() const {
    static constexpr Cause kCauses[] = {
        {"locked by", &Grounds::is_locked},
        {"whose undo is waiting", &Grounds::is_ahead_of_an_undone_salvo},
        {"unknown destination", &Grounds::names_no_destination},
        {"unknown source", &Grounds::names_no_flow},
        {"lock is being changed", &Grounds::lock_is_changing},
        {"other contents", &Grounds::id_is_disputed},
        {"recover", &Grounds::log_went_back},
        {"no quorum", &Grounds::registry_is_out_of_reach, true},
        {"no contact with a replica", &Grounds::registry_is_out_of_reach, true},
        {"not know the time", &Grounds::registry_is_out_of_reach, true},
        {"held up for too long", &Grounds::was_held_up, true, &Grounds::took_long},
        {"no contact with its node", &Grounds::node_is_out_of_reach, true},
        {"was not ready in time", &Grounds::may_be_unready, true, &Grounds::waited_for_all},
        {"cannot keep up", &Grounds::is_losing_frames},
        {"so many takes from one user", &Grounds::is_of_a_flood},
        {"has no CPU time", &Grounds::lacks_cpu_time, true, &Grounds::yields_to_strain},
        {"overloaded", &Grounds::is_overloaded},
        {"too many", &Grounds::is_overloaded},
        {"takes waiting", &Grounds::has_many_takes},
        {"is drained", &Grounds::is_drained},
        {"is absent", &Grounds::is_absent, true},
        {"no path carries", &Grounds::lacks_path, true},
        {"lacks capacity", &Grounds::lacks_capacity},
        {"is full: it has just carried", &Grounds::link_is_full},
        {"link offset", &Grounds::is_too_far},
        {"formats differ", &Grounds::formats_differ},
        {"removed from the plant", &Grounds::plant_changes},
        {"not taken up the last change", &Grounds::may_be_behind, true, &Grounds::plant_has_changed},
        {"earlier route", &Grounds::is_repeated},
        {"names no source", &Grounds::changes_nothing},
        {"changes no essence", &Grounds::changes_nothing},
        {"all routes were required", &Grounds::another_was_refused},
        {"is past", &Grounds::is_too_soon, true},
        {"too soon", &Grounds::is_too_soon, true},
        {"a year away", &Grounds::is_too_far_ahead},
        {"skipped", &Grounds::cannot_be_undone, true},
        {"undo", &Grounds::cannot_be_undone},
        {"on record", &Grounds::cannot_be_undone},
        {" level", &Grounds::names_no_flow},
    };
    const auto* found = std::ranges::find_if(kCauses, [&](const Cause& cause) { return says(cause.phrase); });
    return found == std::end(kCauses) ? nullptr : found;
  }

 private:
  bool says(std::string_view phrase) const { return refused_.reason.find(phrase) != std::string::npos; }
  const Destination& destination() const { return plant_.destinations[*refused_.destination]; }

  Window lately() const {
    const Nanos stepped = faults_.clock_error({window_.from - 15s, window_.until});
    return {window_.from - kRegaining - 4 * hearing_.reach - stepped, window_.until};
  }

  // The flows that it asks for. An undo's are not known, so they may be any that the destination has played.
  Route asked() const {
    Route flows = take_ ? take_->flows : Route{};
    if (salvo_.undoes && refused_.destination) flows = played();
    std::erase_if(flows, [&](FlowId flow) { return !plant_.has_flow(flow); });
    return whole_flows(std::move(flows));
  }

  Route played() const {
    std::set<FlowId> flows;
    const Tape& tape = hearing_.tapes[*refused_.destination];
    for (const FrameSpan& run : tape.runs()) flows.insert(tape.route(run).begin(), tape.route(run).end());
    return {flows.begin(), flows.end()};
  }

  // With those that it leaves as they are.
  Route whole() const {
    Route flows = asked();
    if (take_ && std::ranges::count(take_->flows, kLeftAlone) > 0) {
      std::ranges::copy(played(), std::back_inserter(flows));
      for (const Take* other : ledger_.takes_for(*refused_.destination))
        std::ranges::copy_if(other->flows, std::back_inserter(flows),
                             [&](FlowId flow) { return plant_.has_flow(flow); });
    }
    return flows;
  }

  bool plant_changes() const { return !ledger_.editions_asked.empty(); }
  bool plant_has_changed() const {
    return std::ranges::any_of(ledger_.editions_asked,
                               [&](TrueTime asked) { return asked <= window_.until; });
  }

  // The change is recent, or faults kept its node from the registry both just after it and lately.
  bool may_be_behind() const {
    const auto is_outstanding = [&](TrueTime asked) {
      const ProcessId node = destination().node;
      return asked <= window_.until &&
             (asked >= lately().from - kTakingUp ||
              (faults_.may_hold_up(node, {asked, asked + kTakingUp}) && faults_.may_hold_up(node, lately())));
    };
    return refused_.destination && std::ranges::any_of(ledger_.editions_asked, is_outstanding);
  }

  bool id_is_disputed() const { return salvo_.id_disputed; }
  bool log_went_back() const { return faults_.may_have_lost_log({TrueTime::min(), window_.until}); }
  bool is_overloaded() const { return crowd_.during(window_) >= kOverloadedAt; }
  bool names_no_destination() const { return !refused_.destination || plant_changes(); }

  // A drill's clients count as one user. They must be a second's routes ahead of the rate that is allowed:
  // 1,000 a second, or a quarter of the destinations if that is more.
  bool is_of_a_flood() const {
    if (!hearing_.options.may_be_strained) return false;
    const Nanos per_route = Nanos{4s} / std::max<std::int64_t>(std::ssize(plant_.destinations), 4000);
    TrueTime earned = TrueTime::min();
    for (const Salvo& each : ledger_.salvos) {
      if (each.due > window_.until || &each == &salvo_) continue;
      earned = std::max(earned, each.due) + per_route * std::ssize(each.takes);
      earned = std::min(earned, each.due + 2s);
    }
    return earned > window_.from + 1s;
  }

  bool names_no_flow() const {
    return plant_changes() ||
           (take_ && (take_->stray_level || std::ranges::count(take_->flows, kNoFlow) > 0));
  }

  bool changes_nothing() const {
    return take_ && std::ranges::count(take_->flows, kLeftAlone) == std::ssize(take_->flows);
  }

  bool is_repeated() const {
    return take_ && std::any_of(salvo_.takes.data(), take_,
                                [&](const Take& other) { return other.destination == take_->destination; });
  }

  // An unlock that was lost with most of the disks comes back only from its node.
  bool is_locked() const {
    const TrueTime since = log_went_back() && node_is_out_of_reach() ? TrueTime::min() : window_.from;
    return refused_.destination && !salvo_.overrides &&
           ledger_.holds.lock(*refused_.destination).may_be_on({since, window_.until});
  }

  bool is_ahead_of_an_undone_salvo() const {
    if (!refused_.destination || !salvo_.asked_frame) return false;
    const auto& takes = ledger_.takes_for(*refused_.destination);
    return std::ranges::any_of(takes, [&](const Take* undo) {
      const auto is_undone_and_later = [&](const Take* take) {
        return take->salvo->id == undo->salvo->undoes && take->salvo->frame > *salvo_.asked_frame;
      };
      return undo->salvo->due < window_.until && std::ranges::any_of(takes, is_undone_and_later);
    });
  }

  bool lock_is_changing() const {
    return refused_.destination && ledger_.holds.lock(*refused_.destination).may_be_changing(window_);
  }

  bool is_drained() const {
    const auto drained = [&](ProcessId id) { return ledger_.holds.drain(id).may_be_on(window_); };
    return refused_.destination && !salvo_.forced &&
           (drained(destination().node) ||
            std::ranges::any_of(asked(), [&](FlowId flow) { return drained(plant_.flows[flow].node); }));
  }

  bool registry_is_out_of_reach() const {
    return faults_.may_hold_up(refused_.via, lately()) || log_went_back();
  }

  bool was_held_up() const { return took_long() && (registry_is_out_of_reach() || is_overloaded()); }
  bool took_long() const {
    return window_.until - window_.from + faults_.clock_error(lately()) >= kRequestLife;
  }

  bool is_joining(ProcessId node) const {
    const Window stay = stay_of(hearing_, hearing_.options.process_stays, node);
    return window_.from < stay.from || window_.until >= stay.until;
  }

  bool is_out_of_reach(ProcessId node) const {
    return faults_.may_hold_up(node, lately()) || is_joining(node);
  }
  bool node_is_out_of_reach() const {
    return refused_.destination &&
           std::ranges::all_of(destination().nodes(), [&](ProcessId node) { return is_out_of_reach(node); });
  }

  // Only a salvo that requires all may be refused for that, and only after a second's wait.
  bool waited_for_all() const { return salvo_.requires_all && window_.until - window_.from >= 1s; }
  bool may_be_unready() const {
    return refused_.destination && waited_for_all() &&
           faults_.may_delay_take(destination().node, asked(), lately());
  }

  bool yields_to_strain() const {
    const Nanos stepped = faults_.clock_error({TrueTime::min(), window_.until});
    return !salvo_.forced && (!salvo_.asked_frame || notice() <= kStrainMayPass + stepped);
  }

  // Status tells of a loss for 4 s, and may be 2 s old. What the judge did not read may have been one.
  bool is_losing_frames() const {
    if (!refused_.destination || !yields_to_strain()) return false;
    for (const FrameSpan& run : hearing_.tapes[*refused_.destination].from(window_.from - 6s)) {
      if (run.due > window_.until) break;
      if (run.flaw >= Flaw::marked) return true;
    }
    return false;
  }

  bool lacks_cpu_time() const {
    const Window before{window_.from - kRegaining, window_.until};
    const auto was_starved = [&](const auto& entry) {
      const auto is_then = [&](Window time) {
        return time.from <= before.until && time.until >= before.from;
      };
      return says(fmt::format("\"{}\"", plant_.processes[entry.first].name)) &&
             std::ranges::any_of(entry.second, is_then);
    };
    return yields_to_strain() &&
           (meets(faults_.full_cpus, before) || std::ranges::any_of(faults_.starvation, was_starved));
  }

  bool has_many_takes() const {
    return refused_.destination && ledger_.takes_for(*refused_.destination).size() > kMostWaiting;
  }

  bool is_absent() const {
    const auto lost = [&](FlowId flow) {
      const auto takes_it = [&](const FaultNote& fault) {
        return overlaps(fault, lately()) && uses_flow(fault.flows, flow);
      };
      const Flow& spec = plant_.flows[flow];
      return says(hearing_.describe(flow)) &&
             (spec.input || spec.spare || plant_changes() || std::ranges::any_of(faults_.all(), takes_it) ||
              is_out_of_reach(spec.node));
    };
    return !salvo_.forced && std::ranges::any_of(asked(), lost);
  }

  bool paths_may_differ() const {
    return plant_changes() || ledger_.holds.any_drain(lately()) ||
           std::ranges::any_of(faults_.all(), [&](const FaultNote& fault) {
             const auto is_no_replica = [&](ProcessId id) {
               return plant_.processes[id].role != Role::registry;
             };
             return overlaps(fault, lately()) &&
                    (!fault.links.empty() || std::ranges::any_of(fault.processes, is_no_replica));
           });
  }

  const Paths& intact_paths() const { return faults_.intact_paths({window_.until, window_.until}); }

  std::vector<Port> path(FlowId flow, Plane plane) const {
    if (!destination().planes.has(plane)) return {};
    return intact_paths().path(destination().node, flow, plane);
  }

  // A replica that is cut off, or has just started, may not know of links that are up.
  bool lacks_path() const {
    if (!refused_.destination || salvo_.forced) return false;
    return plant_changes() || ledger_.holds.any_drain(lately()) ||
           std::ranges::any_of(asked(), [&](FlowId flow) {
             return faults_.may_delay_take(destination().node, {&flow, 1}, lately()) ||
                    (path(flow, Plane::red).empty() && path(flow, Plane::blue).empty());
           });
  }

  // What it would have played beside the flows asked for is not known for sure, so any two are tried.
  bool is_too_far() const {
    if (!refused_.destination) return false;
    const Route flows = whole();
    const auto too_late_with = [&](FlowId one) {
      return std::ranges::any_of(flows, [&](FlowId other) {
        return no_plane_is_in_time(plant_, intact_paths(), destination(), std::array{one, other});
      });
    };
    return paths_may_differ() || std::ranges::any_of(flows, too_late_with);
  }

  // Whether it names the link, and all the flows that anyone has asked for would not fit in that rate.
  bool names_too_small(const Link& link, double bits_per_s) const {
    const auto names = [&](ProcessId id) { return says('"' + plant_.processes[id].name + '"'); };
    if (!names(link.a) || !names(link.b)) return false;
    std::set<FlowId> flows;
    for (DestinationId id = 0; id < plant_.destinations.size(); ++id) {
      const auto add = [&](const Route& route) {
        std::ranges::transform(route, std::inserter(flows, flows.end()), whole_flow);
      };
      add(plant_.destinations[id].first_route);
      std::ranges::for_each(plant_.destinations[id].fallbacks, add);
      for (const Take* take : ledger_.takes_for(id)) {
        if (take->salvo->due <= window_.until) add(take->flows);
      }
    }
    std::int64_t demand = 0;
    for (const FlowId flow : flows)
      demand += plant_.has_flow(flow) ? trunk_bit_rate(plant_.flows[flow].format) : 0;
    const auto planes = std::ranges::count_if(kPlanes, [&](Plane plane) { return link.planes.has(plane); });
    return static_cast<double>(demand * planes) > bits_per_s;
  }

  bool lacks_capacity() const {
    return std::ranges::any_of(plant_.links, [&](const Link& link) {
      return names_too_small(link, static_cast<double>(bookable_capacity(link)));
    });
  }

  bool link_is_full() const {
    return !salvo_.forced && std::ranges::any_of(faults_.rate_limits, [&](const RateLimit& limit) {
      return limit.window.from <= window_.until && limit.window.until >= lately().from &&
             names_too_small(plant_.links[limit.link], limit.bits_per_s);
    });
  }

  bool formats_differ() const {
    for (std::size_t level = 0; take_ && level < take_->flows.size(); ++level) {
      const FlowId flow = take_->flows[level];
      if (plant_.has_flow(flow) && !can_play(plant_, flow, destination().levels[level])) return true;
    }
    return plant_changes();
  }

  // One salvo's refusals lie side by side.
  bool another_was_refused() const {
    const auto is_other = [&](const Refused& other) {
      return other.salvo != &salvo_ || other.reason != refused_.reason;
    };
    const std::span all(ledger_.refusals);
    const auto place = all.begin() + (&refused_ - all.data());
    const auto after = std::find_if(place, all.end(), is_other);
    const auto before = std::find_if(std::reverse_iterator(place), all.rend(), is_other);
    return salvo_.requires_all && ((after != all.end() && after->salvo == &salvo_) ||
                                   (before != all.rend() && before->salvo == &salvo_));
  }

  // From the answer to the frame that was asked for.
  Nanos notice() const {
    const Nanos instant = Grid(plant_.house_rate, 0ns).start(*salvo_.asked_frame);
    const Tape& tape = hearing_.tapes[refused_.destination.value_or(0)];
    if (tape.runs().empty()) return instant - window_.until.time_since_epoch();
    return instant - tape.grid().due(tape.first_due_at(window_.until));
  }

  // A leader allows for the time that its last few commits took, however long ago a fault slowed them.
  bool is_too_soon() const {
    if (!salvo_.asked_frame) return false;
    const Nanos needed = 150ms + 3 * hearing_.reach + 50us * std::ssize(salvo_.takes);
    const Window ever{TrueTime::min(), window_.until};
    return notice() < needed + faults_.clock_error(ever) + (faults_.any(ever) ? 5s : 0s);
  }

  bool is_too_far_ahead() const { return salvo_.asked_frame && notice() > 24h * 365; }

  // Unless its salvo's take is the last of its destination, and had long been seen to cut with no fault.
  bool cannot_be_undone() const {
    if (!salvo_.undoes) return false;
    const Salvo* subject = ledger_.find(*salvo_.undoes);
    if (salvo_.undoes->empty()) {
      return log_went_back() || std::ranges::none_of(ledger_.salvos, [&](const Salvo& other) {
               return other.acknowledged < window_.from;
             });
    }
    return subject == nullptr || std::ranges::none_of(subject->takes, [&](const Take& take) {
             return refused_.destination.value_or(take.destination.value_or(0)) == take.destination &&
                    stands_alone(take);
           });
  }

  bool stands_alone(const Take& take) const {
    const Tape& tape = hearing_.tapes[*take.destination];
    const auto came_since = [&](const Take* other) {
      const bool over = other->fired && other->fired < take.fired && !other->withdrawn();
      return other != &take && other->salvo != &salvo_ && !other->rejected() && !over &&
             other->salvo->due < window_.until;
    };
    return take.fired && !take.withdrawn() && tape.due(*take.fired) < window_.from - 1s &&
           !faults_.any({take.salvo->due - kRegaining, window_.until}) &&
           std::ranges::none_of(ledger_.takes_for(*take.destination), came_since);
  }

  const Hearing& hearing_;
  const Crowd& crowd_;
  const Refused& refused_;
  const Plant& plant_ = hearing_.plant;
  const Ledger& ledger_ = hearing_.ledger;
  const FaultLog& faults_ = hearing_.faults;
  const Salvo& salvo_ = *refused_.salvo;
  const Take* take_ = refused_.route ? &salvo_.takes[*refused_.route] : nullptr;
  // A resend may be answered before the attempt that was decided.
  const Window window_{refused_.status / 100 == 2 ? salvo_.due : refused_.window.from, refused_.window.until};
};

}  // namespace

void check_refusals(Hearing& hearing) {
  if (hearing.ledger.refusals.empty()) return;
  const Crowd crowd(hearing.ledger.changes);
  const Salvo* unproven = nullptr;
  for (const Refused& refused : hearing.ledger.refusals) {
    const Grounds grounds(hearing, crowd, refused);
    const Grounds::Cause* cause = grounds.stated();
    if (cause != nullptr && (grounds.*cause->holds)()) continue;
    if (refused.status == 429 && crowd.during({refused.window.from - 1s, refused.window.until}) >= 10'000)
      continue;
    const Window before{refused.window.from - 1s, refused.window.until};
    if (cause != nullptr && cause->by_host &&
        (cause->even_then == nullptr || (grounds.*cause->even_then)()) &&
        (hearing.options.host_unwatched || hearing.faults.host_spoiled(before) ||
         meets(hearing.overruns, before))) {
      hearing.verdict.unproven_salvos += std::exchange(unproven, refused.salvo) != refused.salvo ? 1 : 0;
      continue;
    }
    hearing.accuse(
        "P1", "unfounded_refusal",
        refused.destination ? hearing.plant.destinations[*refused.destination].name : refused.salvo->id,
        refused.window.from,
        fmt::format("salvo {} was refused for a cause that {}: {:.200}", refused.salvo->id,
                    cause != nullptr ? "did not hold" : "the judge does not know", refused.reason));
  }
}

}  // namespace fabric::lab
