#include "app/roles/node_role.h"

#include "node/signal/generator.h"

namespace fabric {
namespace {

// A node that has lately lost packets does not wait for its next tick to look for more.
constexpr Nanos kMendingPeriod = 4ms;

}  // namespace

static bool plays_twins(const Plant& plant, ProcessId node) {
  return std::ranges::any_of(plant.processes[node].destinations,
                             [&](DestinationId id) { return plant.destinations[id].twin.has_value(); });
}

NodeRole::NodeRole(const Plant& plant, ProcessId self, Io& io, bool test_signal, LocalTime now)
    : Station(plant, self, io, now),
      plant_(&plant),
      self_(self),
      test_signal_(test_signal),
      now_(now),
      plays_twins_(plays_twins(plant, self)),
      edges_(plant, self, io),
      feeds_(plant, self, io, clock(), paths(), joins(), forwarder()),
      capture_(plant, self, io, clock(), forwarder(), feeds_, std::bind_front(&NodeRole::open_input, this)),
      frame_ends_(plant, clock(), capture_),
      tight_routes_(plant, self, paths(), hurries(), frame_ends_),
      playout_(plant, self, io, clock(), feeds_, [this](const OutputFrame& frame) { edges_.write(frame); }),
      shedding_(plant, self, feeds_, tight_routes_, playout_),
      head_starts_(plant, self, clock(), paths(), forwarder(), hurries()),
      agent_(plant, self, io, clock(), *this, now),
      panel_(plant, self, io, clock(), agent_, edges_, capture_) {
  hurries().on_own = [this](LocalTime at, PortId port, FlowId flow, const wire::Hurry& hurry) {
    frame_ends_.on_hurry(at, port_bit(port), flow, hurry);
  };
  tight_routes_.on_timing = std::bind_front(&Playout::expect_after, &playout_);
  agent_.on_head_start = std::bind_front(&HeadStarts::on_notice, &head_starts_);
  agent_.report_stalls(stalls());
  agent_.twins().send = [this](ProcessId to, std::string word) {
    courier().carry(to, Delivery::urgent, std::move(word));
  };
  courier().on_word = std::bind_front(&TwinWatch::hear, &agent_.twins());
}

void NodeRole::take_edition(LocalTime now, const Plant& plant) {
  now_ = now;
  agent_.take_edition(now, plant);
  plant_ = &plant;
  Station::take_edition(now, plant);
  head_starts_.take_edition(plant);
  feeds_.take_edition(plant);
  plays_twins_ = plays_twins(plant, self_);
  edges_.take_edition(plant, self_);
  capture_.take_edition(plant, self_, std::bind_front(&NodeRole::open_input, this));
  frame_ends_.take_edition(plant);
  tight_routes_.take_edition(plant);
  playout_.take_edition(plant, self_);
  shedding_.take_edition(plant);
  agent_.follow_offsets();
  panel_.take_edition(plant, self_);

  std::erase_if(generators_, [&](const auto& each) { return plant.flows[each.first].removed; });
}

Input* NodeRole::open_input(FlowId flow) {
  if (Input* foreign = edges_.input(flow)) return foreign;
  const Signal signal = test_signal_ ? Signal::test : plant_->source_of(flow).signal;
  return (generators_[flow] = make_generator(*plant_, flow, signal)).get();
}

void NodeRole::on_trunk(LocalTime now, PortId port, Datagrams datagrams, const BufferHold& /*hold*/) {
  receive(
      now, port, datagrams, [&](StreamId stream) { feeds_.prefetch_for(stream); },
      [&](std::span<const Run> runs, bool live) {
        now_ = now;
        if (!live) agent_.time_fetches(now, false);
        feeds_.receive(runs, live);
        if (!live) agent_.time_fetches(now, true);
      });
}

void NodeRole::on_control(LocalTime now, ProcessId from, std::string_view message) {
  now_ = now;
  agent_.on_control(now, from, message);
}

void NodeRole::on_edge(LocalTime arrived, EdgeSocket socket, Bytes packet, EdgePeer from) {
  if (clock().locked()) edges_.on_packet(clock().plant_time(arrived), socket, packet, from);
}

LocalTime NodeRole::work(LocalTime now, bool tick) {
  now_ = now;
  if (clock().locked()) {
    edges_.keep_time(now, clock().plant_time(now));
    edges_.send(clock().plant_time(now));  // first, since pacing goes by `now`
  }
  capture_.watch(now);
  await_middles(frame_ends_.any());
  const bool hurried = frame_ends_.due(now, anyway());
  if (tick || hurried) {
    if (clock().locked()) edges_.inputs().read_due(clock().plant_time(now));
    capture_.poll(now, slots().may_wait() && !frame_ends_.any());
    frame_ends_.send(now, slots());
  }
  if (plays_twins_)
    agent_.twins().look(clock().plant_time(now),
                        [&](Nanos span) { return feeds_.has_stood_still(now, span); });
  // A twin's stalls are covered. A frame that it wrote far ahead would show the old source past a quick cut.
  playout_.write_ahead().follow(now, plays_twins_ ? 0ns : gauge().recurring_stall(),
                                plays_twins_ ? 0ns : gauge().longest_stall());
  playout_.set_strain(strain());
  const LocalTime frame_due = agent_.has_left()
                                  ? LocalTime::max()
                                  : playout_.poll(now, stalls().late(), sends() ? anyway() : now, agent_);
  shedding_.poll(now, strain(), gauge().latest_share());
  gauge().set_shedding(shedding_.any());
  const LocalTime agent_due = agent_.poll(now);
  panel_.poll(now);
  const LocalTime restate_due = tight_routes_.poll(now, clock().plant_time(now));
  const bool mending =
      feeds_.mending(now) && strain() < Strain::overloaded;  // which more wake-ups would add to
  if (tick || (mending && abs(now - repaired_) >= kMendingPeriod)) feeds_.repair(repaired_ = now);
  const PlantTime edge_due = clock().locked() ? edges_.next_due() : PlantTime::max();
  return std::min({frame_due, agent_due, restate_due, head_starts_.poll(now), frame_ends_.next(now),
                   mending ? repaired_ + kMendingPeriod : LocalTime::max(),
                   edge_due == PlantTime::max() ? LocalTime::max() : clock().local_time(edge_due) + 1us});
}

// A take to a shed output cuts on its frame, so that its salvo does not wait or split.
bool NodeRole::complete(DestinationId destination, FlowId flow, FrameNumber frame) const {
  if (playout_.is_shed(destination, frame)) return true;
  const Feed* feed = feeds_.find(flow);
  StampSpan stamps;
  return feed != nullptr && feed->check(feed->packing().parts(frame, plant_->destinations[destination].rate),
                                        stamps) == Mark::none;
}

bool NodeRole::has_other_stream(DestinationId destination, FlowId flow, FrameNumber frame,
                                StreamTag named) const {
  const Feed* feed = feeds_.find(flow);
  return feed != nullptr &&
         feed->has_other_stream(feed->packing().parts(frame, plant_->destinations[destination].rate), named);
}

bool NodeRole::begun(DestinationId destination, FlowId flow, FrameNumber frame) const {
  if (playout_.is_shed(destination, frame)) return true;
  const Feed* feed = feeds_.find(flow);
  return feed != nullptr &&
         feed->has(feed->packing().parts(frame, plant_->destinations[destination].rate).first);
}

bool NodeRole::has_reached(DestinationId destination, FlowId flow, FrameNumber frame) const {
  const Feed* feed = feeds_.find(flow);
  return feed != nullptr &&
         feed->last_stored() >= feed->packing().parts(frame, plant_->destinations[destination].rate).first;
}

FrameNumber NodeRole::next_frame(DestinationId destination) const {
  return playout_.next_frame(now_, destination);
}

Protection NodeRole::protection(DestinationId destination, FlowId flow) const {
  if (shedding_.is_shed(destination)) return Protection::none;
  return feeds_.protection(now_, plant_->destinations[destination], flow,
                           playout_.punctuality(now_, destination, flow));
}

PlaneSet NodeRole::carriers(DestinationId destination, FlowId flow) const {
  if (shedding_.is_shed(destination)) return {};
  const auto [red, blue] = feeds_.carriages(now_, plant_->destinations[destination], flow,
                                            playout_.punctuality(now_, destination, flow));
  return {red != Carriage::fails, blue != Carriage::fails};
}

InputTrouble NodeRole::input_trouble(FlowId flow) const {
  return edges_.inputs().trouble(clock().plant_time(now_), flow);
}

void NodeRole::report_contents(pb::Report& report) {
  const PlantTime now = clock().plant_time(now_);
  for (const auto& [flow, watch] : capture_.contents()) {
    std::string levels = watch.levels(now);
    if (watch.fault(now) == ContentFault::none && levels.empty()) continue;
    pb::Content& content = *report.add_contents();
    content.set_flow(flow);
    content.set_fault(static_cast<std::uint32_t>(watch.fault(now)));
    content.set_levels(std::move(levels));
  }
}

bool NodeRole::input_unprotected(FlowId flow) const {
  return capture_.input(flow).unprotected(clock().plant_time(now_));
}

void NodeRole::count(const CounterSink& sink) const {
  Station::count(sink);
  capture_.count(sink);
  edges_.count(sink);
  feeds_.count(sink);
  playout_.count(sink);
  shedding_.count(sink);
  agent_.count(sink);
  panel_.count(sink);
}

}  // namespace fabric
