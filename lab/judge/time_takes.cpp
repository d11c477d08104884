// Take time: from when a request was due to be sent until the last of its destinations shows a clean new
// frame.
#include <algorithm>
#include <limits>

#include "lab/judge/hearing.h"

namespace fabric::lab {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr Nanos kUnderWay = 150ms;  // a stall that comes later cannot be why a take was slow

// When each flow was showing, in each site.
class Audience {
 public:
  explicit Audience(const Hearing& hearing) : viewings_(hearing.plant.flows.size()) {
    std::map<std::string_view, std::vector<const Tape*>> sites;
    for (DestinationId id = 0; id < hearing.tapes.size(); ++id)
      sites[hearing.plant.processes[hearing.plant.destinations[id].node].site].push_back(&hearing.tapes[id]);
    for (const auto& [site, tapes] : sites) add_site(site, tapes);
  }

  // Anywhere, or in the given site.
  bool shows(FlowId flow, TrueTime time, const std::string* site = nullptr) const {
    return flow < viewings_.size() && std::ranges::any_of(viewings_[flow], [&](const Viewings& viewings) {
             return (!site || viewings.site == *site) && meets(viewings.windows, {time, time});
           });
  }

 private:
  struct Viewings {
    std::string_view site;
    std::vector<Window> windows;  // in order, and apart
  };

  void add_site(std::string_view site, const std::vector<const Tape*>& tapes) {
    std::vector<std::vector<Window>> by_flow(viewings_.size());
    for (const Tape* tape : tapes) {
      const Nanos lasts = tape->grid().period() + 1ms;
      for (const Run& run : tape->runs()) {
        for (const FlowId flow : tape->route(run)) {
          if (flow < by_flow.size()) add_window(by_flow[flow], {run.due, run.last_due + lasts});
        }
      }
    }
    for (FlowId flow = 0; flow < by_flow.size(); ++flow) {
      if (!by_flow[flow].empty()) viewings_[flow].push_back({site, merged(std::move(by_flow[flow]))});
    }
  }

  std::vector<std::vector<Viewings>> viewings_;
};

// None if it cut to black, skipped its frame, or was replaced before any frame was clean.
std::optional<TrueTime> first_clean_frame(const Take& take, const Tape& tape) {
  const std::int64_t named = std::min(cut_frame(take), take.named.back());
  const std::uint32_t route = tape.known_from(cut_frame(take))->route;
  for (const Run& run : tape.from(named)) {
    if (run.route_known && run.route > route) break;
    if (run.flaw == Flaw::none && run.route == route)
      return run.frame < named ? tape.due(named) : std::max(run.due, run.seen);
    if (run.frame <= named && (run.flaw == Flaw::marked || run.flaw == Flaw::skipped)) break;
  }
  return std::nullopt;
}

struct Timing {
  std::optional<double> ms;  // none if every route was superseded
  bool renamed = false;
};

Timing time_salvo(const Hearing& hearing, const Salvo& salvo) {
  Timing timing;
  for (const Take& take : salvo.takes) {
    if (take.state != Take::State::accepted || !take.destination) return {kNever};
    const Tape& tape = hearing.tapes[*take.destination];
    const Standing standing = standing_of(take, tape, hearing.ledger.takes_for(*take.destination));
    timing.renamed |= take.renamed();
    if (standing == Standing::superseded) continue;
    const auto shown = standing == Standing::applied ? first_clean_frame(take, tape) : std::nullopt;
    timing.ms = std::max(timing.ms.value_or(0), shown ? to_ms(*shown - salvo.due) : kNever);
  }
  return timing;
}

std::vector<const char*> classes_of(const Hearing& hearing, const Audience& audience, const Salvo& salvo) {
  if (salvo.takes.size() == 1) {
    const Take& take = salvo.takes.front();
    if (!take.destination) return {"single"};
    const std::string& room =
        hearing.plant.processes[hearing.plant.destinations[*take.destination].node].site;
    const auto at_hand = [&](FlowId flow) {
      return flow >= kLeftAlone || audience.shows(flow, salvo.due, &room);
    };
    if (std::ranges::all_of(take.flows, at_hand)) return {"single", "single_in_room"};
    return {"single"};
  }
  if (salvo.takes.size() < hearing.options.big_salvo) return {"small_salvo"};
  const auto warm = std::ranges::count_if(salvo.takes, [&](const Take& take) {
    return std::ranges::any_of(take.flows, [&](FlowId flow) { return audience.shows(flow, salvo.due); });
  });
  if (warm * 10 > std::ssize(salvo.takes)) return {"salvo"};
  return {"salvo", "cold_salvo"};
}

}  // namespace

void time_takes(Hearing& hearing) {
  Verdict& verdict = hearing.verdict;
  const Audience audience(hearing);
  for (const Salvo& salvo : hearing.ledger.salvos) {
    if (salvo.due < hearing.measured.from || salvo.due >= hearing.measured.until) continue;
    verdict.route_changes += salvo.takes.size();
    if (salvo.asked_frame || salvo.cancel_sent) continue;

    const Timing timing = time_salvo(hearing, salvo);
    const bool spoiled = hearing.faults.host_spoiled({salvo.due, salvo.due + kUnderWay});
    const auto add = [&](const char* name, double ms) {
      verdict.take_ms[name].push_back(ms);
      verdict.spared.take_ms[name].push_back(spoiled ? 0 : ms);
    };
    if (timing.renamed && timing.ms) add("renamed", *timing.ms);
    if (!timing.ms && !timing.renamed) {
      ++verdict.superseded_takes;
      continue;
    }
    for (const char* name : classes_of(hearing, audience, salvo)) {
      add(name, timing.renamed ? kNever : timing.ms.value_or(kNever));
    }
  }
}

}  // namespace fabric::lab
