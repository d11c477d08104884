#include "app/roles/head_starts.h"

#include "app/roles/timing.h"
#include "control/codec.h"
#include "control/timing.h"
#include "node/core/cadence.h"
#include "plant/standby_digest.h"
#include "plant/timing.h"

namespace fabric {

template <class Each>
void HeadStarts::for_each_stream(const auto& flows, PlantTime captured, Each each) const {
  const Streams streams(*plant_);
  for (const Plane plane : kPlanes) {
    for (const FlowId flow : plane == Plane::red ? flows.red() : flows.blue()) {
      if (flow >= plant_->flows.size() || plant_->flows[flow].removed) continue;
      each(streams.of(flow, plane), Packing(plant_->flows[flow].format).first_at(captured).value);
    }
  }
}

void HeadStarts::on_notice(LocalTime now, const pb::HeadStart& start) {
  PlantTime captured = decode_time(start.captured_from());
  const Process& process = plant_->processes[self_];
  // One whose frame is long gone, as from a replica that was frozen, would fetch every backlog whole.
  const Nanos age = clock_.plant_time(now) - captured;
  if (!clock_.locked() || age > forwarder_.retention() + timing::kHintWait ||
      -age > forwarder_.retention() + timing::kHintLife)
    return;
  // An offer begins with backfill, so it must reach into the past.
  if (!start.offers().empty())
    captured = std::min(captured, clock_.plant_time(now) - timing::kLongestPacketTime);
  for_each_stream(start, captured, [&](StreamId stream, std::uint32_t first) {
    if (process.role == Role::router) forwarder_.join_early(now, stream, first);
  });
  for (const pb::HeadStart::Hurry& asked : start.hurries()) {
    if (asked.port() >= process.ports.size() || asked.flow() >= plant_->flows.size()) continue;
    const StreamId stream = Streams(*plant_).of(asked.flow(), asked.blue() ? Plane::blue : Plane::red);
    hurries_.anticipate(now, asked.port(), stream, {asked.rate_num(), asked.rate_den()}, asked.two_clocks());
  }
  for (const pb::HeadStart::Offer& offer : start.offers()) {
    if (offer.port() >= process.ports.size()) continue;
    offers_.emplace(now + std::clamp<Nanos>(Nanos{offer.wait()}, 0ns, timing::kHintLife),
                    std::pair(captured, offer));
  }
}

void HeadStarts::on_standby(LocalTime now, const pb::Standby& list) {
  if (std::exchange(standby_, list.digest()) == list.digest()) return;
  standby_since_ = now;
  std::vector<StreamId> streams;
  for_each_stream(list, {}, [&](StreamId stream, std::uint32_t /*first*/) { streams.push_back(stream); });
  // Flows of an edition that has yet to come here: the leader will send the list again.
  if (std::cmp_less(streams.size(), list.red_size() + list.blue_size())) standby_ = 0;
  standby_streams_ = std::move(streams);
  stand_by(now);
}

// Spare work is the first to go in an overload, or in a failover, which may need all the room that is left.
void HeadStarts::stand_by(LocalTime now) {
  crowded_ = paths_.crowded();
  shape_ = paths_.shape_version();
  const Streams table(*plant_);
  std::vector<StreamId> streams;
  std::uint64_t digest = standby_digest::of_links(*plant_, paths_);
  for (const StreamId stream : standby_streams_) {
    const std::vector<Port> path = paths_.path(self_, table.flow(stream), table.plane(stream));
    digest += standby_digest::of_flow(table.flow(stream), table.plane(stream), path);
    if (paths_.worst_strain(self_, path) < Strain::full) streams.push_back(stream);
  }
  if (digest != standby_) streams.clear();
  const bool all = streams.size() == standby_streams_.size();
  if (std::exchange(all_stand_by_, all) != all) standby_since_ = now;
  forwarder_.stand_by(std::move(streams));
}

LocalTime HeadStarts::poll(LocalTime now) {
  if (!standby_streams_.empty() && (crowded_ != paths_.crowded() || shape_ != paths_.shape_version()))
    stand_by(now);
  for (; !offers_.empty() && offers_.begin()->first <= now; offers_.erase(offers_.begin())) {
    const pb::HeadStart::Offer& offer = offers_.begin()->second.second;
    for_each_stream(offer, offers_.begin()->second.first, [&](StreamId stream, std::uint32_t first) {
      forwarder_.offer(now, offer.port(), stream, first);
    });
  }
  return offers_.empty() ? LocalTime::max() : offers_.begin()->first;
}

}  // namespace fabric
