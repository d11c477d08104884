#include "node/core/shedding.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/io/sabotage.h"
#include "plant/seeded.h"

namespace fabric {

Shedding::Shedding(const Plant& plant, ProcessId self, Feeds& feeds, TightRoutes& tight_routes,
                   Playout& playout)
    : self_(self), feeds_(feeds), tight_routes_(tight_routes), playout_(playout) {
  take_edition(plant);
}

void Shedding::take_edition(const Plant& plant) {
  plant_ = &plant;
  std::erase_if(shed_, [&](const auto& each) { return plant.destinations[each.first].removed; });
  priorities_.clear();
  for (const Destination& destination : plant.destinations.stored()) {
    if (!destination.removed) priorities_.insert(destination.priority);
  }
}

void Shedding::hold(LocalTime now, DestinationId destination, FlowId flow, FrameNumber from) {
  if (const auto found = shed_.find(destination); found != shed_.end())
    return found->second.flows.push_back(flow);
  feeds_.hold(now, plant_->destinations[destination], flow, from);
  tight_routes_.hold(destination, flow);
}

void Shedding::release(DestinationId destination, FlowId flow) {
  if (const auto found = shed_.find(destination); found != shed_.end()) {
    found->second.flows.erase(std::ranges::find(found->second.flows, flow));
    return;
  }
  feeds_.release(plant_->destinations[destination], flow);
  tight_routes_.release(destination, flow);
}

Triage::Rank Shedding::rank_of(DestinationId destination) const {
  const auto own = priorities_.find(plant_->destinations[destination].priority);
  const int below = static_cast<int>(std::distance(priorities_.begin(), own));
  return {below, static_cast<int>(priorities_.size()) - below - 1};
}

// Among equals, those that leave the plant go last, and those with a source to themselves first, since that
// frees its flows. After that all nodes agree on the sources, so that the routers are spared them too.
std::vector<DestinationId> Shedding::in_order_of_going() const {
  std::vector<DestinationId> playing = plant_->processes[self_].destinations;
  std::erase_if(playing, [&](DestinationId id) { return tight_routes_.flows_of(id).empty(); });
  const auto shown_on = [&](DestinationId id) { return std::ranges::min(tight_routes_.flows_of(id)); };
  std::map<FlowId, int> watchers;
  for (const DestinationId id : playing) ++watchers[shown_on(id)];
  std::vector<std::tuple<std::uint8_t, bool, int, std::uint64_t, DestinationId>> keys;
  keys.reserve(playing.size());
  for (const DestinationId id : playing) {
    const Destination& destination = plant_->destinations[id];
    const bool sent_out =
        std::ranges::any_of(destination.levels, [](const Level& level) { return level.output.has_value(); });
    keys.emplace_back(destination.priority, sent_out, watchers[shown_on(id)], mix(shown_on(id), 0), id);
  }
  std::ranges::sort(keys);
  std::ranges::transform(keys, playing.begin(), [](const auto& key) { return std::get<4>(key); });
  return playing;
}

std::vector<DestinationId> Shedding::in_order_of_return() const {
  std::vector<DestinationId> waiting;
  waiting.reserve(shed_.size());
  for (const auto& [id, output] : shed_) waiting.push_back(id);
  std::ranges::sort(waiting, std::greater(), [&](DestinationId id) {
    return std::pair(plant_->destinations[id].priority, shed_.at(id).order);
  });
  return waiting;
}

void Shedding::poll(LocalTime now, Strain strain, double cpu_share) {
  shares_ += cpu_share;
  ++turns_;
  if (abs(now - reviewed_) < Triage::kPeriod) return;
  // A pause of any length is one period, so that it ends no spell and no wait.
  const Nanos elapsed = std::min(abs(now - std::exchange(reviewed_, now)), 2 * Triage::kPeriod);
  Triage::Reading reading{.no_room = strain >= Strain::saturated && !SABOTAGED("never-sheds"),
                          .share = std::exchange(shares_, 0) / std::exchange(turns_, 0),
                          .lost = playout_.take_share_lost()};
  std::vector<DestinationId> going;
  if (reading.no_room || any()) going = in_order_of_going();
  std::vector<DestinationId> returning = in_order_of_return();
  reading.playing = static_cast<int>(going.size());
  reading.shed = static_cast<int>(returning.size());
  if (!going.empty()) reading.next_to_go = rank_of(going.front());
  if (!returning.empty()) reading.next_to_return = rank_of(returning.front());
  const int change = triage_.review(elapsed, reading);
  if (change == 0) return;

  // A step keeps to one priority, which is the one that was judged.
  std::vector<DestinationId>& moved = change < 0 ? going : returning;
  moved.resize(std::abs(change));
  const std::uint8_t priority = plant_->destinations[moved.front()].priority;
  for (const DestinationId id : moved) {
    if (plant_->destinations[id].priority != priority) break;
    change < 0 ? shed(id) : bring_back(now, id);
  }
  if (reading.shed == 0) spdlog::warn("it has no CPU time for all its outputs, so it is shedding some");
  if (!any()) spdlog::info("all its outputs play again");
}

void Shedding::shed(DestinationId destination) {
  const std::span<const FlowId> held = tight_routes_.flows_of(destination);
  std::vector<FlowId> flows(held.begin(), held.end());
  for (const FlowId flow : flows) release(destination, flow);
  shed_[destination] = {std::move(flows), ++times_shed_};
  playout_.shed_until(destination, Playout::kShedForNow);
}

// From a frame that has yet to be captured when its joins arrive, so that it needs no backfill.
void Shedding::bring_back(LocalTime now, DestinationId destination) {
  const Destination& spec = plant_->destinations[destination];
  const FrameNumber from =
      playout_.next_frame(now, destination) + (spec.link_offset * 3 / 2 / frame_period(spec.rate) + 2);
  const auto found = shed_.extract(destination);
  for (const FlowId flow : found.mapped().flows) hold(now, destination, flow, from);
  playout_.shed_until(destination, from);
}

void Shedding::count(const CounterSink& sink) const { sink("outputs_shed", shed_.size()); }

}  // namespace fabric
