#include "registry/core/mender.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "control/switching.h"
#include "control/timing.h"

namespace fabric::registry {
namespace {

constexpr Nanos kProbeRepeat = 10ms;
constexpr int kMaxGrowths = 3;
constexpr int kMaxSettledAtOnce = 20'000;

}  // namespace

SteadyTime Mender::poll() {
  if (!leader_.active()) {
    gatherings_.clear();
    return SteadyTime::max();
  }
  if (std::exchange(news_, false) || !gatherings_.empty()) {
    mend_misses();
    confirm_cancels();
    put_back();
  }
  if (context_.steady() >= next_settle_) {
    next_settle_ = context_.steady() + timing::kSettlePeriod;
    settle();
  }
  return gatherings_.empty() ? next_settle_ : context_.steady() + kProbeRepeat;
}

bool Mender::is_current(ProcessId node) const {
  return context_.evidence.age(node) <= timing::kContact && context_.evidence.of(node).era == context_.era();
}

// A miss of the frame that is named now is final: without another entry, that take can never fire.
std::map<SalvoKey, Mender::Misses> Mender::open_misses() const {
  std::map<SalvoKey, Misses> open;
  const PlantTime soon = context_.time() + timing::kMissGather;
  for (const auto& [node, troubles] : context_.evidence.troubles()) {
    if (!is_current(node)) continue;
    for (const pb::Miss& miss : troubles.misses) {
      const Take* take = context_.state.timeline(miss.destination()).find(miss.entry());
      if (take == nullptr || take->named_by != miss.named_by() || amending_.contains(take->key)) continue;
      // A node whose clock has jumped ahead passes frames that are still to come.
      if (due_at(context_.plant.destinations[miss.destination()], take->frame) > soon) continue;
      open[take->key][miss.destination()] = Nanos{miss.starved()};
    }
  }
  return open;
}

// All who missed one salvo get one new frame, so the leader first hears from each of its nodes.
void Mender::mend_misses() {
  const SteadyTime now = context_.steady();
  auto before = std::exchange(gatherings_, {});
  for (const auto& [key, misses] : open_misses()) {
    const auto salvo = context_.state.history().record(key);
    if (!salvo) continue;
    Gathering gathering = before.try_emplace(key, Gathering{now, now}).first->second;
    const std::set<ProcessId> awaited = unheard(*salvo, misses);
    if (awaited.empty() || now - gathering.began >= timing::kMissGather) {
      amend(*salvo, misses);
      continue;
    }
    if (now >= gathering.next_probe) {
      gathering.next_probe = now + kProbeRepeat;
      for (ProcessId node : awaited) courier_.probe(node);
    }
    gatherings_[key] = gathering;
  }
}

std::set<ProcessId> Mender::unheard(const Record& salvo, const Misses& misses) const {
  std::set<ProcessId> nodes;
  const PlantTime soon = context_.time() + timing::kMissGather;
  for (const RouteResult& route : salvo.result.routes) {
    if (route.destination == kNoDestination || misses.contains(route.destination)) continue;
    const Take* take = context_.state.timeline(route.destination).find(salvo.entry);
    const Destination& destination = context_.plant.destinations[route.destination];
    // A node that has been silent for this long is not slow but gone.
    if (take == nullptr || context_.evidence.silent_for(destination.node, timing::kContact)) continue;
    if (due_at(destination, take->frame) < soon && !has_decided(route.destination, *take))
      nodes.insert(destination.node);
  }
  return nodes;
}

// Whether the node's last report was made after the frame that is named now.
bool Mender::has_decided(DestinationId id, const Take& take) const {
  const Destination& destination = context_.plant.destinations[id];
  const Testimony& said = context_.evidence.of(destination.node);
  return said.revision >= take.named_by && said.decided_through >= due_at(destination, take.frame);
}

bool Mender::is_overtaken(DestinationId destination, const Take& take) const {
  const auto troubles = context_.evidence.troubles().find(context_.plant.destinations[destination].node);
  return troubles != context_.evidence.troubles().end() &&
         troubles->second.overtaken.contains({destination, take.entry});
}

std::vector<DestinationId> Mender::overtaken(const Record& salvo) const {
  std::vector<DestinationId> destinations;
  for (const RouteResult& route : salvo.result.routes) {
    if (route.destination == kNoDestination) continue;
    const Take* take = context_.state.timeline(route.destination).find(salvo.entry);
    if (take != nullptr && is_current(context_.plant.destinations[route.destination].node) &&
        is_overtaken(route.destination, *take) && has_decided(route.destination, *take))
      destinations.push_back(route.destination);
  }
  return destinations;
}

void Mender::amend(const Record& salvo, const Misses& misses) {
  pb::Entry entry;
  pb::AmendEntry& amend = *entry.mutable_amend();
  amend.set_key(salvo.key);
  std::vector<DestinationId> renamed;
  int growths = 0;
  for (const auto& [destination, starved] : misses) {
    if (starved >= timing::kStarvation) {
      amend.add_failed(destination);
      spdlog::warn("the take to \"{}\" failed: its source is absent",
                   context_.plant.destinations[destination].name);
      continue;
    }
    // More notice helps an entry that came too late, but would only put off the verdict on an absent source.
    const int renames = context_.state.timeline(destination).find(salvo.entry)->renames;
    growths = std::max(growths, std::min(renames, starved > 0ns ? 1 : kMaxGrowths));
    renamed.push_back(destination);
  }
  // Those that a later take has overtaken get the frame too. If that one is withdrawn, they cut with the
  // rest.
  if (!renamed.empty()) std::ranges::copy(overtaken(salvo), std::back_inserter(renamed));
  PlantTime time = planner_.earliest(renamed) + timing::kRenameLead * (1 << (2 * growths));
  for (DestinationId destination : renamed) {
    const FrameNumber missed = context_.state.timeline(destination).find(salvo.entry)->frame;
    time = std::max(time, due_at(context_.plant.destinations[destination], missed) + 1ns);
  }
  for (DestinationId destination : renamed) {
    amend.add_renamed(destination);
    amend.add_frames(first_due(context_.plant.destinations[destination], time).value);
  }
  entry.set_reach_by(epoch_ns(time - kWriteAhead));
  if (leader_.propose(entry, [this, key = salvo.key] { amending_.erase(key); })) amending_.insert(salvo.key);
}

void Mender::confirm_cancels() {
  std::map<SalvoKey, pb::Entry> entries;
  for (DestinationId id : context_.state.in_doubt()) {
    for (const Withdrawal& withdrawal : context_.state.timeline(id).withdrawn) {
      const Doubt doubt = context_.evidence.doubt_of(id, withdrawal, context_.era());
      if (doubt == Doubt::open || confirming_.contains(withdrawal.key)) continue;
      pb::AmendEntry& amend = *entries[withdrawal.key].mutable_amend();
      amend.set_key(withdrawal.key);
      amend.add_confirmed(id);
      amend.add_doubts(static_cast<std::uint32_t>(doubt));
    }
  }
  for (auto& [key, entry] : entries) {
    const auto again = [this, salvo = key] {
      confirming_.erase(salvo);
      news_ = true;
    };
    if (leader_.propose(entry, again)) confirming_.insert(key);
  }
}

// A put-back is a salvo of the registry's own, so it names a frame and is on record like any other.
void Mender::put_back() {
  if (putting_back_) return;
  std::vector<DestinationId> destinations;
  for (const auto& [node, troubles] : context_.evidence.troubles()) {
    for (const pb::Stray& stray : troubles.strays) {
      if (is_current(node) && stray.revision() == context_.state.timeline(stray.destination()).revision) {
        destinations.push_back(stray.destination());
      }
    }
  }
  if (destinations.empty()) return;
  std::ranges::sort(destinations);
  destinations.erase(std::unique(destinations.begin(), destinations.end()), destinations.end());

  SalvoRequest request{
      .id = fmt::format("put-back-{:016x}", context_.io.random()), .force = true, .who = "registry"};
  const Rate house = context_.plant.house_rate;
  const FrameNumber frame = frame_at(planner_.earliest(destinations) + timing::kPutBackLead, house) + 1;
  const PlantTime time = frame_start(frame, house);
  request.frame = frame;
  Plan plan{.result = {.id = request.id,
                       .outcome = Outcome::accepted,
                       .frame = frame,
                       .time = time,
                       .who = request.who,
                       .asked = context_.time()},
            .reach_by = time - kWriteAhead};
  for (DestinationId id : destinations) {
    const Destination& destination = context_.plant.destinations[id];
    request.routes.push_back({id, Route(destination.levels.size(), kKeepFlow)});
    plan.result.routes.push_back({.destination = id, .frame = first_due(destination, time)});
  }
  putting_back_ = true;
  leader_.propose_salvo({std::make_shared<const SalvoRequest>(std::move(request))}, std::move(plan), true,
                        [this] { putting_back_ = false; });
}

void Mender::settle() {
  if (settling_) return;
  pb::Entry entry;
  pb::SettleEntry& settle = *entry.mutable_settle();
  for (DestinationId id : context_.state.busy()) {
    for (const Take& take : finished_takes(id)) {
      if (is_overtaken(id, take)) settle.add_replaced(settle.entries_size());
      settle.add_destinations(id);
      settle.add_entries(take.entry);
    }
    if (settle.entries_size() >= kMaxSettledAtOnce) break;
  }
  if (settle.entries_size() > 0) settling_ = leader_.propose(entry, [this] { settling_ = false; });
}

// The first takes of a timeline that have fired, or been replaced for good. The node may not yet know that
// the take which replaced one is cancelled, so that must be among them, and no cancel or lock be on its way.
std::span<const Take> Mender::finished_takes(DestinationId id) const {
  const Destination& destination = context_.plant.destinations[id];
  const Testimony& said = context_.evidence.of(destination.node);
  if (said.era != context_.era()) return {};
  const auto& takes = context_.state.timeline(id).takes;
  // A node whose clock is ahead fires early, while a take may still be placed before that one.
  const PlantTime past = std::min(said.fired_through, context_.time());
  auto end = std::ranges::find_if(takes, [&](const Take& take) {
    return take.entry > said.revision || due_at(destination, take.place) > past;
  });
  for (auto take = end; take != takes.begin();) {
    if (!is_overtaken(id, *--take)) continue;
    Flows left = take->flows;
    for (auto later = take + 1; later != end; ++later) strike_out(left, later->flows);
    if (!keeps_all(left) || leader_.is_cancelling() || planner_.is_locking(id)) end = take;
  }
  return {takes.data(), static_cast<std::size_t>(end - takes.begin())};
}

}  // namespace fabric::registry
