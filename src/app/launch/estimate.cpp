#include "app/launch/estimate.h"

#include <set>

#include "host/runtime/pipes.h"
#include "mesh/keepers.h"
#include "node/core/feeds.h"
#include "plant/cpu_costs.h"
#include "plant/paths.h"
#include "plant/timetable.h"
#include "plant/timing.h"

namespace fabric::launch {
namespace {

// As in plant/cpu_costs.h.
constexpr double kPerPlainPacket = 3e-6;  // taken in or sent out
constexpr double kBigShare = 0.4;         // of the costs a bit, for a big picture

// Media memory, in backlog times of each stream. If too little is ready when a plant starts, page faults
// stall its processes, and the bursts that follow take far more.
constexpr double kKeptByForwarder = 0.9;  // with its index
constexpr double kPassing = 0.25;         // where only backfill is kept
constexpr double kPiped = 0.2;  // of those two, where the media stays in a pipe and only its index is needed
constexpr double kKeptByFeed = 1.05;     // with 40 ms past its use
constexpr double kTableBytes = 1 << 20;  // queues and the like, in a process that is not nearly idle

// A salvo to sources that nobody watches needs its memory all at once.
constexpr std::size_t kSalvoRoutes = 500;
constexpr double kSalvoInTransit = 1.25;  // its backfill also fills receive buffers
constexpr double kMostForSalvo = 32 << 20;
constexpr double kMostForBigSalvo = 512 << 20;  // if it may call big pictures: 16 of 1080p50

double bytes_per_bit(Nanos kept) { return std::chrono::duration<double>(kept).count() / 8; }

double cost_share(const Format& format) { return format.big() ? kBigShare : 1; }

// Pictures are kept whole, so the oldest and the newest both reach beyond the backlog time.
double whole_pictures(const Format& format) {
  return format.big() ? 2.5 * static_cast<double>(format.max_frame_bytes()) : 0;
}

double plain_rtp_load(const Format& format) {
  return kPerPlainPacket *
         static_cast<double>(scale_ceil(packets_per_frame(format), 1, packets_per_datagram(format))) /
         std::chrono::duration<double>(frame_period(format.rate)).count();
}

// Adds up routes, counting each flow once wherever it passes.
class Tally {
 public:
  Tally(const Plant& plant, bool backfill, const std::vector<bool>& piped)
      : sum{std::vector<double>(plant.links.size()),
            std::vector(plant.processes.size(),
                        cpu_cost::kPerTick / std::chrono::duration<double>(beat_period(plant)).count()),
            std::vector<double>(plant.processes.size())},
        plant_(plant),
        paths_(plant),
        backfill_(backfill),
        piped_(piped),
        kept_per_bit_(bytes_per_bit(backlog_time(plant))),
        past_use_(plant.processes.size()),
        joined_(plant.processes.size() * plant.flows.size() * std::size(kPlanes)) {}

  void capture(const Flow& flow) {
    const auto bits = static_cast<double>(trunk_bit_rate(flow.format));
    sum.load[flow.node] += cpu_cost::kPerBitCaptured * cost_share(flow.format) * bits +
                           (flow.input ? plain_rtp_load(flow.format) : 0);
    sum.memory[flow.node] += kKeptByForwarder * kept_per_bit_ * bits;
    sum.memory[flow.node] += whole_pictures(flow.format);
    keep_past_use(flow.node, bits);
  }

  void play(const Destination& destination, FlowId flow) {
    if (destination.twin) play(destination.alone_on(*destination.twin), flow);
    const auto bits = static_cast<double>(trunk_bit_rate(plant_.flows[flow].format));
    sum.load[destination.node] += cpu_cost::kPerBitPlayed * cost_share(plant_.flows[flow].format) * bits;
    if (feeds_.emplace(destination.node, flow).second)
      sum.memory[destination.node] +=
          (kKeptByFeed * kept_per_bit_ + bytes_per_bit(kept_past_use(plant_.flows[flow].format) - 40ms)) *
              bits +
          whole_pictures(plant_.flows[flow].format) / 2;
    for (const Plane plane : kPlanes) {
      if (destination.planes.has(plane)) join(destination.node, flow, plane, bits);
    }
  }

  Estimate sum;

 private:
  // Big pictures may well fill a link enough to be kept anyway.
  bool keeps(ProcessId router, FlowId flow, Plane plane) const {
    return backfill_ || plant_.flows[flow].format.big() ||
           !has_near_keeper(plant_, paths_.path(router, flow, plane));
  }

  void keep_past_use(ProcessId at, double bits) {
    if (backfill_) return;  // a salvo has none at first
    const double more =
        std::min(bytes_per_bit(kLatestFrame) * bits, Backlog::kMostBytesPastUse - past_use_[at]);
    past_use_[at] += more;
    sum.memory[at] += more;
  }

  void join(ProcessId at, FlowId flow, Plane plane, double bits) {
    for (auto port = paths_.upstream(at, flow, plane); port; port = paths_.upstream(at, flow, plane)) {
      auto seen = joined_[(at * plant_.flows.size() + flow) * std::size(kPlanes) + static_cast<int>(plane)];
      if (seen) return;
      seen = true;
      const Port& hop = plant_.processes[at].ports[*port];
      sum.link_bits[hop.link] += bits;
      for (const ProcessId end : {at, hop.peer})
        sum.load[end] += cpu_cost::kPerBit * cost_share(plant_.flows[flow].format) * bits;
      const bool piped = piped_[hop.link] && !plant_.flows[flow].format.big();
      const double own_bits = piped ? kPiped * bits : bits;
      if (plant_.processes[at].role == Role::router)
        sum.memory[at] += (keeps(at, flow, plane) ? kKeptByForwarder : kPassing) * kept_per_bit_ * own_bits;
      if (plant_.processes[at].role == Role::router && keeps(at, flow, plane)) keep_past_use(at, own_bits);
      at = hop.peer;
    }
  }

  const Plant& plant_;
  const Paths paths_;
  bool backfill_;                   // which every router keeps
  const std::vector<bool>& piped_;  // by link
  double kept_per_bit_;
  std::vector<double> past_use_;  // bytes, by process
  std::vector<bool> joined_;
  std::set<std::pair<ProcessId, FlowId>> feeds_;
};

// By process, for a salvo that is spread over the destinations and the `unwatched` sources.
std::vector<double> memory_for_salvo(const Plant& plant, const std::vector<SourceId>& unwatched,
                                     const std::vector<bool>& piped) {
  Tally tally(plant, true, piped);
  const std::vector<DestinationId> destinations = present(plant.destinations);
  const std::size_t routes = unwatched.empty() ? 0 : std::min(kSalvoRoutes, destinations.size());
  for (std::size_t i = 0; i < routes; ++i) {
    const Destination& destination = plant.destinations[destinations[i * destinations.size() / routes]];
    for (const FlowId flow : plant.sources[unwatched[i % unwatched.size()]].flows)
      tally.play(destination, flow);
  }
  return tally.sum.memory;
}

}  // namespace

bool may_carry_big_pictures(const Plant& plant, ProcessId self) {
  const Process& process = plant.processes[self];
  const auto big = [](const auto& each) { return each.format.big(); };
  if (process.role == Role::router) return std::ranges::any_of(plant.flows, big);
  return std::ranges::any_of(process.flows, [&](FlowId id) { return big(plant.flows[id]); }) ||
         std::ranges::any_of(process.destinations, [&](DestinationId id) {
           return std::ranges::any_of(plant.destinations[id].levels, big);
         });
}

Estimate estimate(const Plant& plant, bool shared_memory, std::span<const LinkId> udp_links) {
  std::vector<bool> piped(plant.links.size());
  for (LinkId id = 0; shared_memory && id < piped.size(); ++id)
    piped[id] = runtime::may_be_piped(plant, id, udp_links);
  Tally tally(plant, false, piped);
  for (const Flow& flow : plant.flows) tally.capture(flow);
  std::vector<bool> watched(plant.sources.size());
  for (const Destination& destination : plant.destinations) {
    for (const Level& level : destination.levels) {
      for (const ProcessId node : destination.nodes())
        tally.sum.load[node] += level.output ? plain_rtp_load(level.format) : 0;
    }
    for (const FlowId flow : whole_flows(destination.first_route)) {
      if (flow == kNoFlow) continue;
      tally.play(destination, flow);
      watched[plant.flow_sources[flow]] = true;
    }
  }
  std::vector<SourceId> unwatched = present(plant.sources);
  std::erase_if(unwatched, [&](SourceId source) { return watched[source]; });

  const std::vector<double> salvo = memory_for_salvo(plant, unwatched, piped);
  const bool big = std::ranges::any_of(unwatched, [&](SourceId source) {
    return plant.flows[plant.sources[source].flows.front()].format.big();
  });
  for (ProcessId id = 0; id < salvo.size(); ++id) {
    double& bytes = tally.sum.memory[id];
    bytes += std::min(bytes, kTableBytes) +
             std::min(kSalvoInTransit * salvo[id], big ? kMostForBigSalvo : kMostForSalvo);
  }
  return std::move(tally.sum);
}

}  // namespace fabric::launch
