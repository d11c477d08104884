#include "lab/sim/federation.h"

#include <cassert>

namespace fabric::lab {
namespace {

std::optional<TrueTime> over_tie_line(Simulation& from, Simulation& to) {
  std::optional<TrueTime> soonest;
  for (ProcessId id = 0; id < to.process_count(); ++id) {
    SimulatedProcess* border = to.process(id);
    if (border == nullptr) continue;
    for (const auto& [port, far] : border->far_ends()) {
      if (far.region != from.plant().region->number || from.process_named(far.name) == nullptr) continue;
      const Passage passage = border->faults().pass(port, Traffic::urgent, to.now(), 1);
      if (passage.delivered != 0) soonest = std::min(soonest.value_or(passage.at), passage.at);
    }
  }
  return soonest;
}

}  // namespace

void Federation::add(Simulation& region) {
  assert(region.plant().region->number == regions_.size());
  regions_.push_back(&region);
  region.federation = this;
}

// Every clock is moved on before any region acts, since what one sends may be stamped by another.
void Federation::run_until(TrueTime time) {
  while (true) {
    Simulation* const first = std::ranges::min(regions_, {}, &Simulation::next_event);
    const TrueTime next = std::min(first->next_event(), time);
    for (Simulation* region : regions_) region->skip_to(next);
    if (first->next_event() > time) return;
    first->run_until(next);
  }
}

std::pair<SimulatedProcess*, PortId> Federation::far_end(const std::string& near,
                                                         const SimulatedProcess::FarEnd& far) const {
  SimulatedProcess* peer =
      far.region < regions_.size() ? regions_[far.region]->process_named(far.name) : nullptr;
  if (peer == nullptr) return {};
  for (const auto& [port, back] : peer->far_ends()) {
    if (back.name == near) return {peer, port};
  }
  return {};
}

// Requests go by IP, so they also join regions that have no tie line. They take the fewest that are whole.
std::optional<TrueTime> Federation::crossing(Simulation& from, Simulation& to) const {
  std::vector<std::pair<Simulation*, Nanos>> reached{{&from, Nanos{0}}};
  for (std::size_t at = 0; at < reached.size(); ++at) {
    const auto [near, delay] = reached[at];
    if (const auto arrival = over_tie_line(*near, to)) return *arrival + delay;
    for (Simulation* far : regions_) {
      if (far == &to || std::ranges::any_of(reached, [far](const auto& each) { return each.first == far; }))
        continue;
      if (const auto arrival = over_tie_line(*near, *far))
        reached.emplace_back(far, delay + (*arrival - far->now()));
    }
  }
  return std::nullopt;
}

regions::Transport Federation::transport_of(Simulation& from, const std::weak_ptr<void>& life) {
  const auto send = [this, &from, life](regions::RegionNumber number, std::size_t replica,
                                        web::Request request, Nanos silence, regions::Transport::Done done) {
    if (number >= regions_.size())
      return from.at(from.now(), [life, done] { life.expired() ? void() : done({{}, "no connection"}); });
    Simulation& to = *regions_[number];
    const auto once =
        [life, waiting = std::make_shared<regions::Transport::Done>(std::move(done))](http::Result result) {
          if (*waiting && !life.expired()) std::exchange(*waiting, nullptr)(std::move(result));
        };
    const std::optional<TrueTime> arrival = crossing(from, to);
    from.at(from.now() + silence, [once, sent = arrival.has_value()] { once({{}, "timed out", sent}); });
    if (!arrival) return;
    to.at(*arrival, [=, this, &from, &to, request = std::move(request)] {
      const bool sent = to.process(replica) != nullptr;
      to.request(replica, request, [=, this, &from, &to](const std::optional<web::Response>& response) {
        if (const auto back = crossing(to, from))
          from.at(*back, [=] { once({response, response ? "" : "no connection", sent}); });
      });
    });
  };
  return {send, [&from, life](std::function<void()> task) {
            from.at(from.now(), [life, task = std::move(task)] { life.expired() ? void() : task(); });
          }};
}

}  // namespace fabric::lab
