#include "node/edge/inputs.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "control/digest.h"
#include "node/edge/cohorts.h"
#include "node/edge/packetizer.h"
#include "node/edge/times.h"
#include "plant/describe.h"
#include "plant/networks.h"
#include "plant/units.h"

namespace fabric::edge {
namespace {

Binding stated_binding(const Plant& plant, const Flow& flow) {
  Binding binding;
  for (const std::optional<EdgeAddress>& leg : {flow.input, flow.second_input}) {
    if (!leg || !flow.input) continue;
    const Plane plane = plane_of_port(plant.processes[flow.node], leg->address, leg->plane);
    binding.push_back({{leg->address, leg->port, "", plane},
                       leg->payload_type,
                       leg->epoch_timestamp,
                       leg->senders,
                       leg->barred});
  }
  return binding;
}

// Sound has no frames, though its input buffer is rounded to those of its source.
bool can_follow(const Flow& flow, const Flow& leader) {
  if (flow.locked_within.has_value() != leader.locked_within.has_value()) return false;
  if (flow.format.essence != Essence::audio)
    return flow.format.rate == leader.format.rate && flow.input_buffer == leader.input_buffer;
  return wait_alike(flow, leader);
}

// For two legs on one port.
void widen(Hosts& filter, const Hosts& other) {
  if (other.empty()) filter.clear();
  if (!filter.empty()) filter.insert(filter.end(), other.begin(), other.end());
}

}  // namespace

Inputs::Inputs(const Plant& plant, ProcessId self, Io& io) : io_(io) {
  note_own_senders(plant, self);
  for (const FlowId id : plant.processes[self].flows)
    plant.edition.number() == 0 ? add(plant, id) : add_or_await(plant, id);
}

void Inputs::take_edition(const Plant& plant, ProcessId self) {
  for (auto& [id, foreign] : flows_) {
    if (!plant.flows[id].removed) continue;
    unbind(foreign);
    foreign.source->remove(*foreign.stream);
  }
  std::erase_if(pairings_, [](const auto& each) { return each.second.empty(); });
  std::erase_if(flows_, [&](const auto& each) { return plant.flows[each.first].removed; });
  std::erase_if(sources_, [&](const auto& each) { return plant.sources[each.first].removed; });
  awaited_.clear();
  note_own_senders(plant, self);
  for (const FlowId id : plant.processes[self].flows) add_or_await(plant, id);
}

void Inputs::add_or_await(const Plant& plant, FlowId id) try {
  add(plant, id);
} catch (const std::system_error& error) {
  spdlog::error("{} has no input: {}", describe_flow(plant, id), error.what());
  if (!plant.flows[id].spare)
    awaited_.try_emplace(id, plant.flows[id], stated_binding(plant, plant.flows[id]));
}

// One that lacks only its RTCP port plays meanwhile, and is not disturbed until that is free.
void Inputs::open_awaited() {
  std::erase_if(awaited_, [&](const auto& each) {
    const auto& [flow, binding] = each.second;
    Binding rtcp = binding;
    for (LegAddress& leg : rtcp) ++leg.port.port;
    try {
      probe(rtcp);
      open(flows_.at(each.first), flow, binding);
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  });
}

void Inputs::add(const Plant& plant, FlowId id) {
  const Flow& flow = plant.flows[id];
  if (!flow.input && !flow.spare) return;
  const auto [found, added] = flows_.try_emplace(id);
  Foreign& foreign = found->second;
  if (added) {
    foreign.source = &sources_[plant.flow_sources[id]];
    const Format& first = plant.flows[plant.source_of(id).flows.front()].format;
    foreign.stream = std::make_unique<ForeignStream>(flow, counts_[id], first.interlaced);
    foreign.source->add(*foreign.stream);
  }
  std::optional<SenderCheck>& check = foreign.stream->sender_check;
  if (plant.source_of(id).sender.empty()) {
    check.reset();
  } else if (!check) {
    check.emplace();
  }
  const Binding binding = flow.spare ? foreign.binding : stated_binding(plant, flow);
  const Flow& before = foreign.stream->flow();
  if (binding != foreign.binding || flow.input_buffer != before.input_buffer ||
      flow.sync_by_arrival != before.sync_by_arrival)
    open(foreign, flow, binding);
}

ForeignStream* Inputs::find(FlowId flow) {
  const auto found = flows_.find(flow);
  return found == flows_.end() ? nullptr : found->second.stream.get();
}

InputTrouble Inputs::trouble(PlantTime now, FlowId flow) const {
  const auto found = flows_.find(flow);
  return found == flows_.end() ? InputTrouble{} : found->second.stream->trouble(now);
}

void Inputs::count(const CounterSink& sink) const {
  auto totals = input_counts({});
  for (const auto& [flow, counts] : counts_) {
    for (std::size_t at = 0; const auto& [name, count] : input_counts(counts)) totals[at++].second += count;
  }
  for (const auto& [name, total] : totals) sink("edge_" + std::string(name), total);
}

void Inputs::count_flows(const EachCounterSink& sink) const {
  for (const auto& [flow, foreign] : flows_) {
    for (const auto& [name, count] : input_counts(counts_.at(flow))) sink(name, flow, count);
  }
}

void Inputs::bind(FlowId flow, const Binding& binding) {
  Foreign& foreign = flows_.at(flow);
  if (foreign.binding == binding) return;
  foreign.stream->leave();
  if (auto& check = foreign.stream->sender_check; check && !foreign.binding.empty()) check->start_again();
  open(foreign, foreign.stream->flow(), binding);
}

void Inputs::name_sender(FlowId flow, const std::string& id) {
  flows_.at(flow).sender_id = id.empty() ? 0 : digest(id);
}

void Inputs::set_stream(FlowId flow, StreamTag stream, bool doubted) {
  if (auto& check = flows_.at(flow).stream->sender_check) check->set_stream(stream, doubted);
}

Admissions Inputs::admissions(FlowId flow) const {
  const auto& check = flows_.at(flow).stream->sender_check;
  return check ? check->admissions() : Admissions();
}

void Inputs::recall(FlowId flow, Admissions admissions) {
  if (auto& check = flows_.at(flow).stream->sender_check) check->recall(std::move(admissions));
}

Inputs::Strangers Inputs::strangers() const {
  Strangers all;
  for (const auto& [flow, foreign] : flows_) {
    if (!foreign.stream->sender_check) continue;
    for (const Identity& sender : foreign.stream->sender_check->strangers()) all.emplace_back(flow, sender);
  }
  return all;
}

void Inputs::note_verdict(FlowId flow, const Identity& sender, PortVerdict verdict) {
  ForeignStream* stream = find(flow);
  if (stream == nullptr || !stream->sender_check || !stream->sender_check->note_verdict(sender, verdict))
    return;
  Binding legs = flows_.at(flow).binding;
  legs.resize(std::min(legs.size(), kMaxLegs));
  stream->reset(stream->flow(), legs);
}

void Inputs::pair(FlowId flow, FlowId leader, bool shielded, bool leader_too) {
  Foreign& foreign = flows_.at(flow);
  foreign.pairing = {leader, shielded, leader_too};
  foreign.stream->is_open_spare = true;
  if (!can_follow(foreign.stream->flow(), flows_.at(leader).stream->flow())) leader = flow;
  foreign.stream->wait_as_long_as(flows_.at(leader).stream->flow());
  ForeignSource& next = pairings_[leader];
  if (foreign.source != &next) {
    std::exchange(foreign.source, &next)->remove(*foreign.stream);
    next.add(*foreign.stream, flow == leader);
    cohorts_reviewed_ = {};
  }
  next.shield(*foreign.stream, shielded, leader_too);
}

std::map<FlowId, FlowId> Inputs::leaders() const {
  std::map<FlowId, FlowId> leaders;
  for (const auto& [flow, foreign] : flows_) {
    if (foreign.pairing && foreign.pairing->leader != flow) leaders[flow] = foreign.pairing->leader;
  }
  return leaders;
}

// After that stream's source has looked at its places. Only open spares are compared with each other.
void Inputs::review_cohorts(PlantTime now, const Foreign& heard) {
  if (!heard.pairing) return heard.source->name_cohorts(now);
  std::vector<Spare> spares;
  bool moved = false;
  for (auto& [id, foreign] : flows_) {
    if (!foreign.pairing) continue;
    ForeignStream& stream = *foreign.stream;
    const auto [leader, standing] = foreign.source->place_of(now, stream);
    if (!stream.active(now) && stream.flow().locked_within && !stream.plays_at_own_time()) {
      // It may be back within a frame, and with no cohort would pass for one that plays at its own time.
      stream.set_cohort(now, Cohort::in_own_source(static_cast<std::size_t>(stream.flow().format.essence)));
    } else if (stream.active(now) && standing == Standing::astray) {
      stream.set_cohort(now, Cohort::last_resort());
    } else if (!stream.active(now) || leader->plays_at_own_time()) {
      stream.set_cohort(now, {});
    } else {
      const bool shown = standing == Standing::shown;
      spares.push_back({&stream, shown || stream.flow().sync_by_arrival ? leader : &stream, shown});
      moved = moved || stream.placement().has_left_cohort();
    }
  }
  if (!moved && abs(now - cohorts_reviewed_) < kCohortsLast) return;
  cohorts_reviewed_ = now;
  sort_into_cohorts(now, std::move(spares));
}

void Inputs::open(Foreign& foreign, const Flow& flow, const Binding& binding) {
  const std::span legs = std::span(binding).first(std::min(binding.size(), kMaxLegs));
  unbind(foreign);
  probe(binding);
  foreign.stream->reset(flow, {legs.begin(), legs.end()});
  for (std::uint8_t leg = 0; const LegAddress& address : legs)
    foreign.sockets.push_back(listen(address.port, {&foreign, leg++, false, address.senders}));
  if (legs.size() == 2 && legs[0].port == legs[1].port) foreign.sockets.pop_back();
  for (const EdgeSocket socket : foreign.sockets) {
    // A sender may send a frame at once. Up to this size, the socket holds a few until the node next wakes.
    constexpr std::size_t kLargestLeftWaiting = 500'000;
    if (flow.format.max_frame_bytes() > kLargestLeftWaiting) io_.expect_big_edge(socket);
  }
  for (std::uint8_t leg = 0; LegAddress address : legs) {
    try {
      if (++address.port.port != 0) listen(address.port, {&foreign, leg, true, address.senders});
    } catch (const std::system_error&) {
      if (!flow.spare) throw;  // a controller chooses ports with no thought for RTCP
    }
    ++leg;
  }
  foreign.binding = binding;
}

void Inputs::probe(const Binding& binding) {
  for (const LegAddress& leg : binding) {
    if (!sockets_.contains(leg.port)) io_.close_edge(io_.listen_edge(leg.port));
  }
}

EdgeSocket Inputs::listen(const EdgePort& port, const Listener& listener) {
  auto open = sockets_.find(port);
  if (open == sockets_.end()) open = sockets_.emplace(port, io_.listen_edge(port)).first;
  for (auto [each, end] = listeners_.equal_range(open->second); each != end; ++each) {
    if (each->second.foreign != listener.foreign) continue;
    if (listener.rtcp == each->second.rtcp) widen(each->second.senders, listener.senders);
    return open->second;
  }
  listeners_.emplace(open->second, listener);
  return open->second;
}

void Inputs::unbind(Foreign& foreign) {
  for (Foreign* other : std::exchange(patient_, {})) leave(*other, false);  // it may be about to share
  rebound_ = true;
  foreign.binding = {};
  foreign.sockets.clear();
  foreign.followed = {};
  foreign.stand_in.reset();
  for (auto each = listeners_.begin(); each != listeners_.end();)
    each = each->second.foreign == &foreign ? listeners_.erase(each) : std::next(each);
  std::erase_if(sockets_, [&](const auto& open) {
    const bool idle = !listeners_.contains(open.second);
    if (idle) io_.close_edge(open.second);
    return idle;
  });
}

void Inputs::leave(Foreign& foreign, bool left) {
  if (std::exchange(foreign.left, left) == left) return;
  for (const EdgeSocket socket : foreign.sockets) io_.leave_edge(socket, left);
}

void Inputs::find_patient() {
  const auto unshared = [&](EdgeSocket socket) { return listeners_.count(socket) == 1; };
  for (auto& [id, foreign] : flows_) {
    const bool audio = foreign.stream->flow().format.essence == Essence::audio;
    if (audio && !foreign.sockets.empty() && std::ranges::all_of(foreign.sockets, unshared))
      patient_.push_back(&foreign);
  }
}

void Inputs::read_due(PlantTime now) {
  if (!awaited_.empty() && std::chrono::abs(now - tried_at_) >= kPortRetry) {
    tried_at_ = now;
    open_awaited();
  }
  if (std::exchange(rebound_, false)) find_patient();
  for (const Foreign* foreign : patient_) prefetch<true>(foreign->stream.get(), sizeof(ForeignStream));
  for (const Foreign* foreign : patient_) foreign->stream->buffer().prefetch_fetch();
  for (Foreign* foreign : patient_) {
    ForeignStream& stream = *foreign->stream;
    if (now < stream.read_by() && stream.read_by() <= now + kLongestUnread) continue;  // or time went back
    if (foreign->left) {
      stream.buffer().prefetch_store();
      for (const EdgeSocket socket : foreign->sockets) io_.read_edge(socket);
    }
    // The first wait varies, so that streams which start together are not all read at the same tick.
    stream.plan_read(now, foreign->left ? kLongestUnread : (1 + starts_++ % (kLongestUnread / 1ms)) * 1ms);
    leave(*foreign, stream.read_by() > now);
  }
}

// With no group to send to, a sender's "auto" is its own host and the usual port, where any node of that host
// may listen.
void Inputs::note_own_senders(const Plant& plant, ProcessId self) {
  own_ssrcs_.clear();
  const Process& node = plant.processes[self];
  own_hosts_ =
      hosts_of(std::array{interface_in(node, Plane::red).address, interface_in(node, Plane::blue).address});
  const auto is_input = [&](FlowId flow) { return plant.flows[flow].spare || plant.flows[flow].input; };
  if (std::ranges::none_of(plant.processes[self].flows, is_input)) return;
  for (const FlowId flow : present(plant.flows)) {
    if (plant.processes[plant.flows[flow].node].address == plant.processes[self].address)
      own_ssrcs_.push_back(sender_ssrc(plant, flow));
  }
  std::ranges::sort(own_ssrcs_);
}

bool Inputs::is_plants_own(Bytes packet, EdgePeer from) const {
  if (std::ranges::count(own_hosts_, host_of(from)) == 0) return false;  // a gateway may keep the SSRC
  const std::optional<wire::RtpPacket> parts = wire::parse_rtp(packet);
  return parts && std::ranges::binary_search(own_ssrcs_, parts->header.ssrc);
}

bool Inputs::Listener::hears(EdgePeer from) const {
  return (senders.empty() || std::ranges::count(senders, host_of(from)) != 0) &&
         (leg >= foreign->binding.size() ||
          std::ranges::count(foreign->binding[leg].barred, host_of(from)) == 0);
}

// A group is one stream, whatever its sender is called. So is a spare with no id, which takes whatever comes.
bool Inputs::is_its_sender(PlantTime now, EdgeSocket socket, const Listener& listener, Bytes packet,
                           EdgePeer from) {
  Foreign& foreign = *listener.foreign;
  if (foreign.sender_id == 0) return foreign.stream->flow().spare || !is_plants_own(packet, from);
  if (is_plants_own(packet, from)) return false;
  const EdgePort& port = foreign.binding[listener.leg].port;
  const std::optional<wire::RtpPacket> parts = wire::parse_rtp(packet);
  if (foreign.stream->sender_check || !parts) return true;
  const PortSender sender{port.port, parts->header.payload_type, host_of(from), parts->header.ssrc};
  const auto is_it = [&](const Followed& each) { return each.is_on_record && each.sender == sender; };
  if (std::ranges::any_of(foreign.followed, is_it) || is_multicast(port.address)) return true;
  const auto played = port_senders_.find(sender);
  const bool is_own = played == port_senders_.end() ? may_be_new_sender(socket, listener, sender)
                                                    : is_known_as_own(listener, sender, played->second);
  if (!is_own) foreign.stream->note_refused(now, InputFault::other_sender, sender.host);
  return is_own;
}

// A sender that comes back shows that the one which followed it was no restart of it. That does not hold of a
// stream that is sent twice to one port, which has two at once.
bool Inputs::is_known_as_own(const Listener& listener, const PortSender& sender, PlayedAs played) {
  Foreign& foreign = *listener.foreign;
  if (played.id != foreign.sender_id) return false;
  Followed& followed = foreign.followed[listener.leg];
  const auto later = followed.sender ? port_senders_.find(*followed.sender) : port_senders_.end();
  if (foreign.sockets.size() == foreign.binding.size() && later != port_senders_.end() &&
      later->first != sender && later->second.id == played.id && later->second.number > played.number) {
    foreign.stand_in = later->first;
    followed.is_on_record = false;
    port_senders_.erase(later);
    has_new_stranger_ = true;
  }
  return true;
}

// A source address belongs to the id that has it, and an id that was given none keeps the first that it had.
// Only the same SSRC can take it to another. A new SSRC at an address that another id has had may be that
// one's restart, even if this connection states the address.
bool Inputs::may_be_new_sender(EdgeSocket socket, const Listener& listener, const PortSender& sender) const {
  const Foreign& foreign = *listener.foreign;
  if (foreign.stand_in == sender || is_anothers_host(port_senders_, sender, foreign.sender_id)) return false;
  bool has_host = false;
  bool is_bound = listener.senders.empty();
  for (std::size_t leg = 0; leg < std::min(foreign.binding.size(), kMaxLegs); ++leg) {
    if (foreign.binding[leg].port != foreign.binding[listener.leg].port) continue;
    const Followed& own = foreign.followed[leg];
    is_bound = is_bound && own.sender && (own.is_on_record || foreign.stand_in);
    has_host =
        has_host || (own.sender && (own.sender->host == sender.host || own.sender->ssrc == sender.ssrc));
  }
  if (has_host) return true;
  const auto [first, end] = listeners_.equal_range(socket);
  return !is_bound && std::none_of(first, end, [&](const auto& each) {
    const Foreign& other = *each.second.foreign;
    return other.sender_id != 0 && other.sender_id != foreign.sender_id &&
           std::ranges::any_of(other.followed, [&](const Followed& theirs) {
             return theirs.sender && theirs.sender->port == sender.port &&
                    theirs.sender->payload_type == sender.payload_type && theirs.sender->host == sender.host;
           });
  });
}

// A sender goes on record while it is still in the input buffer. One that a leg follows for less than that,
// as a stray packet's, never airs. One that plays with no id is recorded too, or it would pass for the next
// id's, unless a spare that has an id follows it as well.
void Inputs::record_senders(PlantTime now, Foreign& foreign) {
  if (!foreign.stream->flow().spare || foreign.stream->sender_check) return;
  const auto has_an_id = [&](const PortSender& sender) {
    return std::ranges::any_of(flows_, [&](const auto& each) {
      const auto is_it = [&](const Followed& theirs) { return theirs.sender == sender; };
      return each.second.sender_id != 0 && std::ranges::any_of(each.second.followed, is_it);
    });
  };
  for (std::size_t leg = 0; leg < std::min(foreign.binding.size(), kMaxLegs); ++leg) {
    const Leg& heard = foreign.stream->leg(leg);
    const LegAddress& address = heard.address();
    if (!heard.sender()) continue;
    const PortSender sender{address.port.port, address.payload_type, host_of(heard.sender()->peer),
                            heard.sender()->ssrc};
    Followed& followed = foreign.followed[leg];
    if (followed.sender != sender) followed = {sender, now};
    if (followed.is_on_record || foreign.stand_in == sender ||
        heard.last_heard() - followed.since < foreign.stream->flow().input_buffer / 2)
      continue;
    if (!port_senders_.contains(sender) && !is_multicast(address.port.address)) {
      if (foreign.sender_id == 0 && has_an_id(sender)) continue;
      note_played(port_senders_, sender, foreign.sender_id);
      has_new_stranger_ = true;
    }
    const auto played = port_senders_.find(sender);
    followed.is_on_record = played == port_senders_.end() || played->second.id == foreign.sender_id;
  }
}

// Streams that share a socket each hear their own payload type, and any that none of them has.
void Inputs::on_packet(PlantTime arrived, EdgeSocket socket, Bytes packet, EdgePeer from) {
  const auto [first, end] = listeners_.equal_range(socket);
  const auto is_for = [&](const auto& each) {
    const std::optional<wire::RtpPacket> parts = wire::parse_rtp(packet);
    const Binding& binding = each.second.foreign->binding;
    return parts && std::ranges::count(binding, parts->header.payload_type, &LegAddress::payload_type) != 0;
  };
  const auto hears = [&](const auto& each) { return each.second.hears(from); };
  const bool heard = std::any_of(first, end, hears);
  const bool claimed = end - first > 1 && std::any_of(first, end, is_for);
  for (auto each = first; each != end; ++each) {
    const auto& [foreign, leg, rtcp, senders] = each->second;
    if (!hears(*each)) {
      if (!heard && !rtcp) foreign->stream->note_refused(arrived, InputFault::filtered, host_of(from));
    } else if (rtcp || is_rtcp(packet)) {  // some senders use one port for both (RFC 5761)
      foreign->source->on_rtcp(arrived, *foreign->stream, leg, packet);
      review_cohorts(arrived, *foreign);
    } else if ((!claimed || is_for(*each)) && is_its_sender(arrived, socket, each->second, packet, from)) {
      const bool was_active = foreign->stream->active(arrived);
      const bool is_due = foreign->source->on_rtp(arrived, *foreign->stream, leg, packet, from);
      if (auto& check = foreign->stream->sender_check; check && check->take_news()) has_new_stranger_ = true;
      record_senders(arrived, *foreign);
      const bool is_back = !was_active && foreign->stream->active(arrived);  // and has lost its cohort
      if (is_back) cohorts_reviewed_ = {};
      if (is_due || is_back) review_cohorts(arrived, *foreign);
    }
  }
}

}  // namespace fabric::edge
