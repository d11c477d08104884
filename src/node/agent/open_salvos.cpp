#include "node/agent/open_salvos.h"

#include "control/codec.h"
#include "control/timing.h"

namespace fabric {

void OpenSalvos::note(PlantTime now, const Crosspoint& crosspoint, Revision had, std::uint64_t term) {
  for (const Take& take : std::span(crosspoint.timeline().takes.data(), crosspoint.in_sight())) {
    if (!take.is_open()) continue;
    auto salvo = std::ranges::find(salvos_, take.key, &Salvo::key);
    if (salvo == salvos_.end()) {
      salvo = salvos_.insert(salvo, {take.key, take.entry, take.opens, take.alone});
      salvo->word.set_key(take.key);
      salvo->word.set_term(term);
      salvo->word.set_asked(epoch_ns(now));
    }
    if (std::ranges::count(salvo->destinations, crosspoint.id()) != 0) continue;
    salvo->mute = salvo->mute || had == 0 || had >= take.entry;
    salvo->destinations.push_back(crosspoint.id());
    if (salvo->word.picked() != 0)
      picks_.push_back({crosspoint.id(), take.key, decode_time(salvo->word.picked())});
  }
}

void OpenSalvos::on_pick(const pb::Pick& pick) {
  for (const pb::Pick& later : pick.passed_by()) take_pick(later);
  take_pick(pick);
}

// Once it has told one leader that it holds no pick, it takes none from an earlier leader.
void OpenSalvos::take_pick(const pb::Pick& pick) {
  const auto salvo = std::ranges::find(salvos_, pick.key(), &Salvo::key);
  if (salvo == salvos_.end() || pick.term() < salvo->word.term()) return;
  if (pick.time() == 0) salvo->pause = 0ns;
  salvo->word.set_term(pick.term());
  if (pick.time() != 0 && salvo->word.picked() == 0) hold(*salvo, decode_time(pick.time()));
}

// Returns whether it is within the entry's bounds.
bool OpenSalvos::hold(Salvo& salvo, PlantTime time) {
  const auto is_past_bound = [&](DestinationId id) {
    const Take* take = crosspoints_(id).find_open(salvo.key);
    return take != nullptr && take->awaits_pick() && first_due(plant_->destinations[id], time) > take->frame;
  };
  if (time < salvo.opens || std::ranges::any_of(salvo.destinations, is_past_bound)) return false;
  salvo.word.set_picked(epoch_ns(time));
  for (const DestinationId id : salvo.destinations) {
    if (crosspoints_(id).find_open(salvo.key) != nullptr) picks_.push_back({id, salvo.key, time});
  }
  return true;
}

// One destination is watched at a time, so a turn costs the same however many are awaited.
bool OpenSalvos::has_media(Salvo& salvo) const {
  for (; salvo.secured < salvo.destinations.size(); ++salvo.secured) {
    const DestinationId id = salvo.destinations[salvo.secured];
    const Take* take = crosspoints_(id).find_open(salvo.key);
    if (take == nullptr || !take->awaits_pick() || take->place < take->frame) continue;
    const FrameNumber frame = std::max(crosspoints_(id).soonest(*take), media_.next_frame(id));
    for (const FlowId flow : whole_flows(take->flows)) {
      if (!is_flow(flow) || media_.is_secure(id, flow, frame)) continue;
      salvo.word.set_last_destination(id);
      salvo.word.set_last_flow(flow);
      return false;
    }
  }
  return true;
}

// The salvo's instant must be later than this: frames up to then are written, or come before an earlier take.
// It may take over from one that has no frame yet, but only by setting all its levels, and otherwise waits.
std::optional<PlantTime> OpenSalvos::taken_until(const Salvo& salvo) const {
  PlantTime until;
  for (const DestinationId id : salvo.destinations) {
    const Take* own = crosspoints_(id).find_open(salvo.key);
    if (own == nullptr) continue;
    // One that a later take has taken over has not been watched for its media, so it must not come sooner.
    const bool is_passed = own->place < own->frame;
    FrameNumber first = is_passed ? own->place : media_.next_frame(id);
    for (const Take& earlier : std::span(crosspoints_(id).timeline().takes.data(), own)) {
      if (!earlier.immediate || is_passed) continue;
      Flows left = earlier.flows;
      strike_out(left, own->flows);
      if (earlier.awaits_pick() && !keeps_all(left)) return std::nullopt;
      if (!earlier.awaits_pick()) first = std::max(first, earlier.place);
    }
    until = std::max(until, due_at(plant_->destinations[id], first - 1));
  }
  return until;
}

// Whether each destination that would cut on its very next frame has all of that.
bool OpenSalvos::is_whole(const Salvo& salvo, PlantTime time) const {
  return std::ranges::all_of(salvo.destinations, [&](DestinationId id) {
    const Take* take = crosspoints_(id).find_open(salvo.key);
    const FrameNumber frame = first_due(plant_->destinations[id], time);
    return take == nullptr || take->place < take->frame || frame > media_.next_frame(id) ||
           std::ranges::all_of(whole_flows(take->flows), [&](FlowId flow) {
             return !is_flow(flow) || media_.complete(id, flow, frame);
           });
  });
}

// It waits to see the frame whole, so that the take cannot miss. But on a tight link offset no frame is whole
// until it is written, so it lets only one go by.
void OpenSalvos::pick_alone(Salvo& salvo, PlantTime time) {
  if (salvo.first_offer == PlantTime{}) salvo.first_offer = time;
  if (time > salvo.first_offer || is_whole(salvo, time)) hold(salvo, time);
}

bool OpenSalvos::is_ready(Salvo& salvo) {
  if (salvo.word.picked() != 0) return true;
  const auto until = has_media(salvo) ? taken_until(salvo) : std::nullopt;
  if (!until) return false;
  salvo.word.set_written(epoch_ns(*until));
  if (!salvo.alone) return true;
  const Rate house = plant_->house_rate;
  pick_alone(salvo, frame_start(frame_from(std::max(*until + 1ns, salvo.opens), house), house));
  return salvo.word.picked() != 0;
}

Nanos OpenSalvos::poll(PlantTime now, Revision revision) {
  std::erase_if(salvos_, [&](const Salvo& salvo) {
    return std::ranges::none_of(salvo.destinations,
                                [&](DestinationId id) { return crosspoints_(id).find_open(salvo.key); });
  });
  Nanos rest = timing::kReportPeriod;
  for (Salvo& salvo : salvos_) {
    if (salvo.mute || salvo.entry > revision) continue;
    if (abs(now - salvo.said_at) >= salvo.pause) {
      if (!is_ready(salvo)) continue;
      if (salvo.word.sent() == 0) salvo.word.set_sent(epoch_ns(now));
      pb::Control message;
      *message.mutable_ready() = salvo.word;
      for (const ProcessId replica : plant_->replicas) channel_.send_urgent(replica, message);
      salvo.said_at = now;
      salvo.pause = std::clamp(2 * salvo.pause, timing::kReadyRepeat, timing::kReportPeriod);
    }
    rest = std::min(rest, salvo.pause - abs(now - salvo.said_at) + 1us);
    if (!picks_.empty()) return 0ns;  // a later salvo must see this one's frame
  }
  return rest;
}

void OpenSalvos::forget_removed(const Plant& next) {
  for (Salvo& salvo : salvos_) {
    std::erase_if(salvo.destinations, [&](DestinationId id) { return next.destinations[id].removed; });
    salvo.secured = 0;
  }
}

}  // namespace fabric
