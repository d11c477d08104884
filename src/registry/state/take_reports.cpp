#include "registry/state/take_reports.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric::registry {
namespace {

// Some of it goes into the log.
bool is_well_formed(const Plant& plant, const pb::TakeReport& take) {
  const auto fits = [&](const WireFlows& wire) {
    const auto exists = [&](FlowId flow) { return !is_flow(flow) || plant.has_flow(flow); };
    return wire.empty() ||
           (std::cmp_equal(wire.size(), plant.destinations[take.destination()].levels.size()) &&
            std::ranges::all_of(wire, exists, decode_flow));
  };
  return take.state() <= static_cast<std::uint32_t>(kLastTakeState) && fits(take.from()) && fits(take.to());
}

// Its time is kept only if the frame does not give it, and another link offset could.
pb::TakeReport as_kept(const Plant& plant, pb::TakeReport take) {
  const Nanos apart = abs(decode_time(take.due()) -
                          due_at(plant.destinations[take.destination()], decode_frame(take.frame())));
  if (apart == 0ns || apart > kLongestLinkOffset) take.clear_due();
  return take;
}

// Of twins' words on a take, the greater says what a receiver got.
auto weight_of(const ReportedTake& word, const Take& take) {
  using enum TakeState;
  constexpr TakeState kLeastFirst[] = {accepted, missed, overtaken, unknown, skipped, replaced, resumed, cut};
  const std::int64_t frame = word.report != nullptr ? word.report->frame() : take.frame.value;
  // One whose cut went as foretold had played all the takes before it.
  return std::tuple(std::ranges::find(kLeastFirst, word.state) - std::begin(kLeastFirst), -frame,
                    word.report == nullptr);
}

}  // namespace

bool ReportedTake::aired_on(std::size_t level) const {
  return has_aired(state) && (report == nullptr || report->to().empty() ||
                              decode_flow(report->to(static_cast<int>(level))) != kKeepFlow);
}

void TakeReports::hear(const Plant& plant, ProcessId from, const pb::Report& report) {
  if (plant.processes[from].destinations.empty()) return;
  const auto its_own = [&](DestinationId destination) {
    return destination < plant.destinations.size() && plant.destinations[destination].plays_on(from);
  };
  OfNode said{decode(report.era()), report.revision(), decode_time(report.decided_through())};
  std::vector<const pb::TakeReport*> in_order;
  for (const pb::TakeReport& take : report.takes()) {
    if (!its_own(take.destination())) continue;
    if (!is_well_formed(plant, take)) return;  // leaving it out would say that it cut
    in_order.push_back(&take);
    said.passed = std::max({said.passed, decode_time(take.miss().due()), decode_time(take.due_again()),
                            due_at(plant.destinations[take.destination()], decode_frame(take.frame()))});
  }
  const auto which = [](const pb::TakeReport* take) { return std::pair(take->destination(), take->key()); };
  std::ranges::sort(in_order, {}, which);
  said.takes.reserve(in_order.size());
  for (const pb::TakeReport* take : in_order)
    said.takes.emplace_hint(said.takes.end(), which(take), as_kept(plant, *take));
  for (const pb::Stray& stray : report.strays()) {
    if (its_own(stray.destination())) said.strays.push_back(stray);
  }
  for (const pb::Stray& each : report.set_aside()) {
    if (its_own(each.destination())) said.set_aside[each.destination()] = each.revision();
  }
  if (const auto last = nodes_.find(from);
      last != nodes_.end() && said.revision == 0 && last->second->revision > 0)
    before_restart_[from] = last->second;
  const auto& kept = nodes_[from] = std::make_shared<const OfNode>(std::move(said));
  if (kept->strays.empty() && kept->set_aside.empty() &&
      std::ranges::count(report.takes(), static_cast<std::uint32_t>(TakeState::missed),
                         &pb::TakeReport::state) == 0) {
    troubled_.erase(from);
  } else {
    troubled_[from] = kept;
  }
}

void TakeReports::repeat(ProcessId node, pb::Report& report) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  const OfNode& said = *found->second;
  encode(said.era, *report.mutable_era());
  report.set_revision(said.revision);
  report.set_decided_through(epoch_ns(said.decided_through));
  for (const auto& [which, take] : said.takes) *report.add_takes() = take;
  for (const auto& [destination, revision] : said.set_aside) {
    pb::Stray& each = *report.add_set_aside();
    each.set_destination(destination);
    each.set_revision(revision);
  }
}

void TakeReports::forget_removed(const Plant& plant) {
  for (ProcessId id = 0; id < plant.processes.size(); ++id) {
    if (plant.processes[id].removed) forget(id);
  }
}

PlantTime TakeReports::passed_by(ProcessId node) const {
  const auto said = nodes_.find(node);
  return said == nodes_.end() ? PlantTime{} : said->second->passed;
}

bool TakeReports::is_due_again(ProcessId node, DestinationId destination, SalvoKey key) const {
  const auto said = nodes_.find(node);
  if (said == nodes_.end()) return false;
  const auto found = said->second->takes.find({destination, key});
  return found != said->second->takes.end() && found->second.due_again() != 0;
}

bool TakeReports::is_astray(const Plant& plant, DestinationId destination) const {
  const Destination& spec = plant.destinations[destination];
  return std::ranges::any_of(spec.nodes(), [&](ProcessId node) {
    const auto said = troubled_.find(node);
    return said != troubled_.end() && !is_gone(nodes_, node, spec.other_than(node)) &&
           std::ranges::count(said->second->strays, destination, &pb::Stray::destination) != 0;
  });
}

bool TakeReports::has_yet_to_cut(const Plant& plant, DestinationId destination, const Take& take,
                                 bool has_come) const {
  const Destination& spec = plant.destinations[destination];
  return std::ranges::all_of(spec.nodes(), [&](ProcessId node) {
    if (is_gone(nodes_, node, spec.other_than(node))) return true;
    const auto said = nodes_.find(node);
    if (said == nodes_.end()) return false;
    const auto found = said->second->takes.find({destination, take.key});
    if (found == said->second->takes.end()) return false;
    const auto state = static_cast<TakeState>(found->second.state());
    const bool has_new_frame = state == TakeState::accepted ||
                               (state == TakeState::missed && found->second.named_by() < take.named_by);
    return has_new_frame ? !has_come : has_missed(state);
  });
}

// The other has gone on reporting for so long without it that its word is no longer awaited.
bool TakeReports::is_gone(const Nodes& nodes, ProcessId twin, ProcessId other) {
  if (twin == other || !nodes.contains(other)) return false;
  return !nodes.contains(twin) ||
         nodes.at(twin)->decided_through + timing::kContact < nodes.at(other)->decided_through;
}

const TakeReports::OfNode* TakeReports::since(const Nodes& nodes, ProcessId node, DestinationId destination,
                                              Era era, Revision entry) {
  const auto found = nodes.find(node);
  if (found == nodes.end()) return nullptr;
  const OfNode& said = *found->second;
  const auto aside = said.set_aside.find(destination);
  const Revision has = aside == said.set_aside.end() ? said.revision : std::min(said.revision, aside->second);
  return said.era == era && has >= entry ? &said : nullptr;
}

ReportedTake TakeReports::of(const Plant& plant, Era era, DestinationId destination, const Take& take) const {
  return of(nodes_, plant, era, destination, take);
}

bool TakeReports::has_ever_aired(const Plant& plant, Era era, DestinationId destination,
                                 const Take& take) const {
  return has_aired(of(nodes_, plant, era, destination, take).state) ||
         has_aired(of(before_restart_, plant, era, destination, take).state);
}

ReportedTake TakeReports::of(const Nodes& nodes, const Plant& plant, Era era, DestinationId destination,
                             const Take& take) {
  const Destination& spec = plant.destinations[destination];
  const auto word_of = [&](ProcessId node) {
    return said_by(since(nodes, node, destination, era, take.named_by), plant, destination, take);
  };
  if (!spec.twin) return word_of(spec.node);
  const auto weight = [&](ProcessId node) { return weight_of(word_of(node), take); };
  const ProcessId best = std::ranges::max(spec.nodes(), {}, weight);
  const ProcessId other = spec.other_than(best);
  // Until the other has spoken, it may have done better than any word but a cut that went as foretold.
  const bool is_final = weight(best) >= weight_of({TakeState::cut}, take) ||
                        word_of(other).state != TakeState::accepted || is_gone(nodes, other, best);
  return is_final ? word_of(best) : ReportedTake{};
}

ReportedTake TakeReports::said_by(const OfNode* said, const Plant& plant, DestinationId destination,
                                  const Take& take) {
  // Of an open take, silence may mean a cut on a frame that the log has yet to learn.
  if (said == nullptr || take.is_open()) return {};
  const auto found = said->takes.find({destination, take.key});
  if (found == said->takes.end()) {
    const bool decided = said->decided_through >= due_at(plant.destinations[destination], take.frame);
    return {decided ? TakeState::cut : TakeState::accepted};
  }
  const auto state = static_cast<TakeState>(found->second.state());
  const bool current =
      found->second.named_by() == take.named_by && (can_be_settled(state) || has_missed(state));
  return current ? ReportedTake{state, &found->second} : ReportedTake{};
}

ReportedTake TakeReports::of(const Plant& plant, Era era, DestinationId destination,
                             const Withdrawal& withdrawal) const {
  const Destination& spec = plant.destinations[destination];
  std::optional<ReportedTake> worst;  // either twin may have put it on air
  for (const ProcessId node : spec.nodes()) {
    const ReportedTake word = said_by(node, era, destination, withdrawal);
    if (word.state == TakeState::withdrawn) {
      if (!is_gone(nodes_, node, spec.other_than(node))) return word;
    } else if (!worst || worst->state == TakeState::cancelled || word.state == TakeState::reverted) {
      worst = word;
    }
  }
  return worst.value_or(ReportedTake{TakeState::withdrawn});
}

ReportedTake TakeReports::said_by(ProcessId node, Era era, DestinationId destination,
                                  const Withdrawal& withdrawal) const {
  const OfNode* said = since(nodes_, node, destination, era, withdrawal.entry);
  if (said == nullptr) return {TakeState::withdrawn};
  const auto found = said->takes.find({destination, withdrawal.key});
  if (found == said->takes.end()) return {TakeState::cancelled};
  const auto state = static_cast<TakeState>(found->second.state());
  return is_called_off(state) ? ReportedTake{state, &found->second} : ReportedTake{TakeState::withdrawn};
}

}  // namespace fabric::registry
