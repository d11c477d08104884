#include "node/agent/phase_log.h"

#include "control/timing.h"

namespace fabric {
namespace {

constexpr std::size_t kMostLogged = 256;
constexpr Nanos kLoggedFor = 2 * timing::kRequestLife;  // by then its entry has come, and been reported

}  // namespace

PhaseLog::Salvo& PhaseLog::note(PlantTime now, SalvoKey key) {
  const auto found = std::ranges::find(salvos_.rbegin(), salvos_.rend(), key, &Salvo::key);
  if (found != salvos_.rend()) return *found;
  if (salvos_.size() == kMostLogged) salvos_.pop_front();
  return salvos_.emplace_back(Salvo{.key = key, .began = now});
}

void PhaseLog::on_hint(PlantTime now, SalvoKey key, DestinationId destination, const Flows& flows,
                       FrameNumber from) {
  Salvo& salvo = note(now, key);
  if (salvo.hint == PlantTime{}) salvo.hint = now;
  if (salvo.hint != now) return;  // another replica's copy
  salvo.changed = true;
  if (salvo.entry != PlantTime{}) return;
  salvo.hinted.push_back(destination);
  await(salvo, destination, flows, from);
}

void PhaseLog::on_entry(PlantTime now, SalvoKey key, DestinationId destination, const Flows& flows,
                        FrameNumber from) {
  Salvo& salvo = note(now, key);
  if (salvo.entry == PlantTime{}) {
    salvo.entry = now;
    salvo.changed = true;
    // The hint may have had routes that were then rejected, and whose media never comes.
    salvo.needs.clear();
    if (salvo.media == PlantTime{}) salvo.hinted.clear();
  }
  if (std::ranges::count(salvo.hinted, destination) == 0) await(salvo, destination, flows, from);
}

void PhaseLog::await(Salvo& salvo, DestinationId destination, const Flows& flows, FrameNumber from) {
  salvo.media = {};
  fetching_ = true;
  for (const FlowId flow : flows) {
    if (is_flow(flow)) salvo.needs.push_back({destination, whole_flow(flow), from});
  }
}

// One flow of each salvo is watched at a time, so a turn costs the same however many are awaited.
void PhaseLog::poll(PlantTime now) {
  if (!std::exchange(fetching_, false)) return;
  const auto is_here = [&](const Need& need) {
    return media_.is_secure(need.destination, need.flow,
                            std::max(need.from, media_.next_frame(need.destination)));
  };
  for (Salvo& salvo : salvos_) {
    if (salvo.media != PlantTime{}) continue;
    while (!salvo.needs.empty() && is_here(salvo.needs.back())) salvo.needs.pop_back();
    if (salvo.needs.empty()) {
      salvo.media = now;
      salvo.changed = true;
    } else {
      fetching_ = true;
    }
  }
}

void PhaseLog::forget_flows() {
  std::erase_if(salvos_, [](const Salvo& salvo) { return !salvo.needs.empty(); });
}

void PhaseLog::survey(PlantTime now, std::uint64_t number) {
  while (!salvos_.empty() && abs(now - salvos_.front().began) > kLoggedFor) salvos_.pop_front();
  for (Salvo& salvo : salvos_) {
    if (std::exchange(salvo.changed, false)) salvo.reported = number;
  }
}

void PhaseLog::report(std::uint64_t since, pb::Report& report) const {
  for (const Salvo& salvo : salvos_) {
    if (salvo.reported <= since) continue;
    pb::Phases& phases = *report.add_phases();
    phases.set_key(salvo.key);
    phases.set_hint(epoch_ns(salvo.hint));
    phases.set_media(epoch_ns(salvo.media));
    phases.set_entry(epoch_ns(salvo.entry));
  }
}

}  // namespace fabric
