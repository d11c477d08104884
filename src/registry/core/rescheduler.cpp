#include "registry/core/rescheduler.h"

#include <spdlog/spdlog.h>

#include "control/switching.h"
#include "control/timing.h"
#include "registry/planning/loans.h"
#include "registry/state/miss_cause.h"

namespace fabric::registry {
namespace {

// By then its panel has been sent the route as it stands, and its operator has made other plans. It is longer
// than a take waits for a source that is present.
constexpr Nanos kPressLife = 2 * timing::kRequestLife;

}  // namespace

bool Rescheduler::is_present(FlowId flow) const {
  if (!context_.plant.has_flow(flow) || context_.plant.flows[flow].removed) return false;
  const ProcessId sender = context_.plant.flows[flow].node;
  return !context_.evidence.silent_for(sender, timing::kContact) &&
         !context_.evidence.of(sender).reports_absent(flow) && !context_.evidence.is_absent(flow);
}

// A spare wakes only once the take has been stored, which may be as late as the take's frame.
Nanos Rescheduler::patience(FlowId flow, const Destination& destination) const {
  const Nanos usual =
      is_present(flow) ? timing::starvation_if_present(destination.link_offset) : timing::kStarvation;
  if (!context_.plant.has_flow(flow) || !context_.plant.is_open_spare(flow)) return usual;
  const Nanos to_wake =
      time_to_wake(context_, flow, destination.rate) + destination.times().longest_from(context_.time());
  return std::max(usual, to_wake + timing::kStarvation / 4);
}

// A miss of the frame that is named now is final: without another entry, that take can never fire.
std::vector<std::pair<SalvoKey, Rescheduler::Misses>> Rescheduler::open_misses() const {
  std::map<SalvoKey, Misses> open;
  const PlantTime soon = context_.time() + timing::kMissGather;
  for (const auto& [node, said] : context_.evidence.takes().troubled()) {
    if (said->takes.empty() || !reports_.is_current(node)) continue;
    for (const auto& [which, report] : said->takes) {
      const auto [id, key] = which;
      if (report.state() != static_cast<std::uint32_t>(TakeState::missed) || amendments_.has(key)) continue;
      const auto& takes = context_.state.timeline(id).takes;
      const auto take = std::ranges::find(takes, key, &Take::key);
      if (take == takes.end() || take->is_open() || take->named_by != report.named_by()) continue;
      // Its twin may have cut.
      if (context_.plant.destinations[id].twin && reports_.of(id, *take).state != TakeState::missed) continue;
      // A node whose clock has jumped ahead passes frames that are still to come.
      if (due_at(context_.plant.destinations[id], take->frame) > soon) continue;
      // Each new frame is an entry, pushes and reports, and a node with no CPU time would miss that one too.
      if (take->reschedules > 0 && context_.transit.paths().strain(node) >= Strain::saturated &&
          due_at(context_.plant.destinations[id], take->frame) > context_.time() - timing::kStarvation)
        continue;
      open[key][id] = &report;
    }
  }
  std::vector<std::pair<SalvoKey, Misses>> in_order(std::move_iterator(open.begin()),
                                                    std::move_iterator(open.end()));
  std::ranges::stable_sort(in_order, {},
                           [](const auto& each) { return each.second.begin()->second->miss().due(); });
  return in_order;
}

// All who missed one salvo get one new frame, so the leader first hears from each of its nodes.
void Rescheduler::reschedule_misses() {
  const SteadyTime now = context_.steady();
  // Misses come when the leader is busiest, so looking at them takes about a tenth of its time at most.
  constexpr Nanos kRestPerRoute = 4us;
  if (!gatherings_.empty() && now < next_look_) return;
  next_look_ = now;
  auto before = std::exchange(gatherings_, {});
  for (auto& [key, misses] : open_misses()) {
    next_look_ += kRestPerRoute * misses.size();
    if (amendments_.are_many()) {
      gatherings_[key] = before.try_emplace(key, Gathering{now, now}).first->second;
      continue;
    }
    const auto salvo = context_.state.history().record(key);
    if (!salvo || stops_.is_stopping(*salvo)) continue;
    next_look_ += kRestPerRoute * salvo->result.routes.size();
    std::erase_if(misses, [&](const auto& miss) { return salvo->closed_by.contains(miss.first); });
    if (misses.empty()) continue;
    Gathering gathering = before.try_emplace(key, Gathering{now, now}).first->second;
    const std::set<ProcessId> awaited = unheard(*salvo, misses);
    // A frame that is named before the media has come would be another guess.
    const bool fetching =
        std::ranges::any_of(misses, [](const auto& each) { return each.second->miss().fetching(); });
    const Nanos patience =
        timing::kMissGather + (fetching ? 2 * context_.transit.to_farthest_node(context_.self) : 0ns);
    if (((awaited.empty() && !fetching) || now - gathering.began >= patience) &&
        (now - gathering.began >= timing::kContact || !awaits_withdrawal(*salvo))) {
      amend(*salvo, misses);
      continue;
    }
    if (now >= gathering.next_probe) {
      gathering.next_probe = now + std::max(NodeReports::kProbeRepeat, now - gathering.began);
      for (ProcessId node : awaited) publisher_.probe(node);
    }
    gatherings_[key] = gathering;
  }
}

std::set<ProcessId> Rescheduler::unheard(const Record& salvo, const Misses& misses) const {
  std::set<ProcessId> nodes;
  const PlantTime soon = context_.time() + timing::kMissGather;
  for (const RouteResult& route : salvo.result.routes) {
    if (route.destination == kNoDestination || misses.contains(route.destination)) continue;
    const Take* take = context_.state.timeline(route.destination).find(salvo.entry);
    const Destination& destination = context_.plant.destinations[route.destination];
    // A node that has been silent for this long is not slow but gone.
    if (take == nullptr || context_.evidence.silent_for(context_.node_for(destination), timing::kContact))
      continue;
    if (due_at(destination, take->frame) < soon &&
        reports_.of(route.destination, *take).state == TakeState::accepted)
      std::ranges::copy(destination.nodes(), std::inserter(nodes, nodes.end()));
  }
  return nodes;
}

std::vector<DestinationId> Rescheduler::overtaken(const Record& salvo) const {
  std::vector<DestinationId> destinations;
  for (const RouteResult& route : salvo.result.routes) {
    if (route.state != TakeState::accepted) continue;
    const Destination& destination = context_.plant.destinations[route.destination];
    const Take* take = context_.state.timeline(route.destination).find(salvo.entry);
    if (take != nullptr && reports_.is_current(context_.node_for(destination)) &&
        due_at(destination, take->frame) <= context_.time() + kWriteAhead &&
        is_one_of(reports_.of(route.destination, *take).state, {TakeState::overtaken, TakeState::replaced}))
      destinations.push_back(route.destination);
  }
  return destinations;
}

// Whether one of its routes is overtaken by a take that missed and is being stopped. Until its node has that
// withdrawal, the route would let a new frame pass, and then cut after the rest.
bool Rescheduler::awaits_withdrawal(const Record& salvo) const {
  for (const DestinationId id : overtaken(salvo)) {
    const Timeline& timeline = context_.state.timeline(id);
    const Take* end = timeline.takes.data() + timeline.takes.size();
    for (const Take& later : std::span(timeline.find(salvo.entry) + 1, end)) {
      if (!has_missed(reports_.of(id, later).state)) continue;
      const auto other = context_.state.history().record(later.key);
      if (other && (other->closed_by.contains(id) || stops_.is_stopping(*other))) return true;
    }
  }
  return false;
}

// The instant that those of its takes are waiting for whose misses were heard of sooner.
PlantTime Rescheduler::named_for_others(const Record& salvo) const {
  PlantTime time;
  for (const RouteResult& route : salvo.result.routes) {
    if (route.state != TakeState::accepted || !route.rescheduled) continue;
    const Take* take = context_.state.timeline(route.destination).find(salvo.entry);
    if (take != nullptr && take->reschedules > 0)
      time = std::max(time, due_at(context_.plant.destinations[route.destination], take->frame - 1) + 1ns);
  }
  return time;
}

void Rescheduler::amend(const Record& salvo, const Misses& misses) {
  pb::Entry entry;
  pb::AmendEntry& amend = *entry.mutable_amend();
  amend.set_key(salvo.key);
  std::vector<DestinationId> rescheduled;
  int growths = 0;
  std::map<std::string, std::uint32_t> causes;
  for (const auto& [destination, report] : misses) {
    const Nanos starved{report->starved()};
    const Destination& spec = context_.plant.destinations[destination];
    const bool present = is_present(report->miss().flow());
    const Take& take = *context_.state.timeline(destination).find(salvo.entry);
    // A forced take that has waited behind another cuts on its new frame.
    if (!take.force && starved >= patience(report->miss().flow(), spec)) {
      amend.add_failed(destination);
      if (present) amend.add_unreached(destination);
      spdlog::warn("the take to \"{}\" failed: its source is {}", spec.name,
                   present ? "out of reach" : "absent");
      continue;
    }
    if (take.press && !take.aired && context_.time() - due_at(spec, take.place) > kPressLife) {
      amend.add_failed(destination);
      amend.add_lapsed(destination);
      continue;
    }
    // More notice helps an entry that came too late, but would only put off the verdict on an absent source.
    const int reschedules = take.reschedules;
    growths = std::max(growths, std::min(reschedules, starved > 0ns ? 2 : timing::kMostDoublings));
    rescheduled.push_back(destination);
    const auto [cause, is_new] = causes.try_emplace(
        describe_miss(context_.plant, context_.node_for(spec), report->miss()), amend.causes_size());
    if (is_new) amend.add_causes(cause->first);
    amend.add_cause_of(cause->second);
  }
  // Those that a later take has overtaken get the frame too. If that one is withdrawn, they cut with the
  // rest.
  if (!rescheduled.empty()) std::ranges::copy(overtaken(salvo), std::back_inserter(rescheduled));
  PlantTime time = frames_.earliest(rescheduled) + timing::kRescheduleLead * (1 << growths);
  time = std::max(time, named_for_others(salvo));
  for (DestinationId destination : rescheduled) {
    const FrameNumber missed = context_.state.timeline(destination).find(salvo.entry)->frame;
    time = std::max(time, due_at(context_.plant.destinations[destination], missed) + 1ns);
  }
  for (DestinationId destination : rescheduled) {
    amend.add_rescheduled(destination);
    amend.add_frames(first_due(context_.plant.destinations[destination], time).value);
  }
  entry.set_reach_by(epoch_ns(time - kWriteAhead));
  amendments_.propose(entry);
}

}  // namespace fabric::registry
