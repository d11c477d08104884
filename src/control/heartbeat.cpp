#include "control/heartbeat.h"

#include "control/timing.h"

namespace fabric {

Heartbeat::Heartbeat(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : plant_(&plant),
      channel_(io, plant),
      contacts_(plant, self, io.random(), timing::kHeartbeatPeriod, now) {}

void Heartbeat::take_edition(const Plant& plant) {
  plant_ = &plant;
  channel_.take_edition(plant);
  contacts_.take_edition(plant);
}

void Heartbeat::on_control(LocalTime now, ProcessId from, std::string_view message) {
  Pooled<pb::Control> control;
  if (!control.parse(message) || !channel_.same_origin(*control)) return;
  if (control->has_probe()) contacts_.report_by({});
  if (control->has_edition() && on_edition) on_edition(control->edition());
  if (control->ask_holdings().edition()) {
    pb::Control answer;
    answer.mutable_holdings()->set_edition(plant_->edition.record);
    channel_.send(from, answer);
  }
  if (!channel_.same_plant(*control)) return;
  if (control->has_head_start() && on_head_start) on_head_start(now, control->head_start());
  if (control->has_standby() && on_standby) on_standby(now, control->standby());
  if (!control->has_grant()) return;
  const pb::Grant& grant = control->grant();
  contacts_.on_grant(now, from, grant);
  absent_exports_.erase(from);
  if (!grant.absent_exports().empty())
    absent_exports_[from] = {now, {grant.absent_exports().begin(), grant.absent_exports().end()}};
  if (const std::pair as_of{grant.epoch(), grant.drains_revision()};
      grant.lease() && as_of >= drained_as_of_) {
    drained_as_of_ = as_of;
    drained_ = grant.drained();
  }
}

LocalTime Heartbeat::poll(LocalTime now) {
  return contacts_.poll(now, [&](const Contacts::Replica& replica, pb::Control& message) {
    message.mutable_report()->set_locked(locked_);
    if (stored_) message.mutable_report()->set_stored(*stored_);
    message.mutable_report()->mutable_unheard()->Add(unheard_.begin(), unheard_.end());
    message.mutable_report()->set_flows(plant_->flows.size());
    message.mutable_report()->set_links(plant_->links.size());
    message.mutable_report()->set_emptied(emptied_);
    message.mutable_report()->set_standby(standby_);
    message.mutable_report()->mutable_absent_flows()->Add(absent_imports_.begin(), absent_imports_.end());
    if (add_to_report) add_to_report(*message.mutable_report());
    channel_.send(replica.id, message);
  });
}

std::vector<FlowId> Heartbeat::absent_exports(LocalTime now) const {
  std::vector<FlowId> flows;
  for (const auto& [replica, said] : absent_exports_) {
    if (abs(now - said.first) <= timing::kEvidenceAge)
      flows.insert(flows.end(), said.second.begin(), said.second.end());
  }
  std::ranges::sort(flows);
  flows.erase(std::unique(flows.begin(), flows.end()), flows.end());
  return flows;
}

void Heartbeat::set_absent_imports(const std::vector<FlowId>& flows) {
  if (absent_imports_ == flows) return;
  absent_imports_ = flows;
  contacts_.report_by({});
}

void Heartbeat::set_emptied(bool emptied) {
  if (std::exchange(emptied_, emptied) != emptied) contacts_.report_by({});
}

void Heartbeat::set_standby(std::uint64_t digest) {
  if (std::exchange(standby_, digest) != digest) contacts_.report_by({});
}

void Heartbeat::set_stored(std::optional<std::uint64_t> revision, const std::vector<ProcessId>& unheard) {
  if (stored_ != revision || unheard_ != unheard) contacts_.report_by({});
  stored_ = revision;
  unheard_ = unheard;
}

void Heartbeat::set_locked(bool locked) {
  if (std::exchange(locked_, locked) != locked) contacts_.report_by({});
}

}  // namespace fabric
