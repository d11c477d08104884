#include "app/roles/router_role.h"

#include "base/io/sabotage.h"
#include "node/core/cadence.h"

namespace fabric {
namespace {

// More than this between two ticks is a stall's burst, or a torrent that no cache would hold.
constexpr std::size_t kMostQueuedBytes = 1 << 20;

// A page's content is still in the cache of the CPU that wrote it.
constexpr std::ptrdiff_t kContentLead = 4;  // runs
constexpr std::size_t kLongestPrefetch = 1024;

}  // namespace

RouterRole::RouterRole(const Plant& plant, ProcessId self, Io& io, LocalTime now)
    : Station(plant, self, io, now),
      plant_(&plant),
      heartbeat_(plant, self, io, now),
      head_starts_(plant, self, clock(), paths(), forwarder(), hurries()),
      priority_(plant.processes[self].clock.priority) {
  heartbeat_.on_head_start = std::bind_front(&HeadStarts::on_notice, &head_starts_);
  heartbeat_.on_standby = std::bind_front(&HeadStarts::on_standby, &head_starts_);
  heartbeat_.report_stalls(stalls());
  heartbeat_.add_to_report = [this](pb::Report& report) {
    report.set_cpu_percent(static_cast<std::uint32_t>(100 * gauge().usual_share()));
  };
}

void RouterRole::take_edition(LocalTime now, const Plant& plant) {
  plant_ = &plant;
  Station::take_edition(now, plant);
  head_starts_.take_edition(plant);
  heartbeat_.take_edition(plant);
}

// A stream is taken only from the neighbour that it was asked of, so no packet can circle.
void RouterRole::on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& hold) {
  const bool kept = is_kin(port) && forwarder().take_in(now, port, datagrams, hold);
  const auto expect = [&](StreamId stream) {
    joins().prefetch_for(stream);
    forwarder().prefetch_for(stream);
  };
  const ClockStamp::Gate gate = clock().gate_in(now, port);
  const bool copy =
      !datagrams.bytes.empty() && wire::TrunkKind{datagrams.bytes.front()} == wire::TrunkKind::copy;
  const auto sent_by = [&](const Run& run) { return copy ? forwarder().kernel().has_sent(run) : 0; };
  receive(now, port, datagrams, expect, [&](std::span<Run> runs, bool live) {
    // One that has no time for its queue would otherwise stay that far behind, and deliver nothing in time.
    const bool drops = live && !copy && !runs.empty() && strain() >= Strain::saturated &&
                       is_past_use(now, runs.front()) && !SABOTAGED("late-media-forwarded");
    for (Run& run : runs) {
      if (const Run* ahead = &run + std::min(kContentLead, &runs.back() - &run); !ahead->big)
        prefetch(ahead->data, std::min(ahead->size(), kLongestPrefetch));
      if (!gate.open()) {
        gate.pass(run.stamp);
        wire::restamp_in_place(run);
      }
      packets_received_ += run.count;
      if (!joins().comes_from(run.stream, port)) {
        packets_unwanted_ += run.count;
      } else if (drops && is_past_use(now, run)) {
        packets_too_late_ += run.count;
      } else if (!live) {
        forwarder().forward_backlog(now, run, hold);
      } else if (kept) {
        forwarder().forward_live(run, sent_by(run));
      } else {
        forwarder().pass_live(now, run, sent_by(run));
      }
    }
  });
  big().hold(hold);
  if (wire::is_big(datagrams.bytes)) return;
  queued_bytes_ += datagrams.bytes.size();
  if (queued_bytes_ < kMostQueuedBytes) return;
  queued_bytes_ = 0;
  forget_early(now);
}

// Whether no destination could play it. What seems far older than any queue holds is of another time.
bool RouterRole::is_past_use(LocalTime now, const Run& run) const {
  constexpr Nanos kLongestQueue = 1s;
  if (!clock().locked() || run.stream >= streams().count()) return false;
  const Flow& flow = plant_->flows[streams().flow(run.stream)];
  if (flow.removed) return false;
  const Packing packing(flow.format);
  const PlantTime useful_from = clock().plant_time(now) - forwarder().retention();
  const auto ends_before = [&](PlantTime time) {
    return wrapped_lead(run.end(), static_cast<std::uint32_t>(packing.first_at(time).value)) <= 0;
  };
  return ends_before(useful_from) && !ends_before(useful_from - kLongestQueue);
}

void RouterRole::on_confirmation(LocalTime now, PortId port, Run newest) {
  clock().gate_in(now, port).pass(newest.stamp);
  forwarder().forward_confirmation(now, newest);
}

void RouterRole::on_control(LocalTime now, ProcessId from, std::string_view message) {
  heartbeat_.on_control(now, from, message);
}

LocalTime RouterRole::work(LocalTime now, bool tick) {
  const LocalTime offer_due = head_starts_.poll(now);
  if (!tick) return offer_due;
  queued_bytes_ = 0;
  if (const auto drained = heartbeat_.drained()) follow_drain(now, *drained);
  heartbeat_.set_standby(head_starts_.standby_flowing(now));
  if (ties().any()) {
    ties().set_absent(heartbeat_.absent_exports(now));
    heartbeat_.set_absent_imports(ties().absent_imports());
  }
  heartbeat_.poll(now);
  return offer_due;
}

// It goes on forwarding what its neighbours have joined, until they have all moved.
void RouterRole::follow_drain(LocalTime now, bool drained) {
  link_states().set_drained(drained);
  heartbeat_.set_emptied(drained && joins().empty());
  if (std::exchange(drained_, drained) != drained)
    on_clock_rank_fault(now, drained ? std::numeric_limits<std::uint8_t>::max() : priority_, false);
}

void RouterRole::count(const CounterSink& sink) const {
  Station::count(sink);
  heartbeat_.contacts().users()->count(sink);
  sink("packets_received", packets_received_ + forwarder().kernel().packets_unseen());
  sink("packets_unwanted", packets_unwanted_);
  sink("packets_too_late", packets_too_late_);
}

}  // namespace fabric
