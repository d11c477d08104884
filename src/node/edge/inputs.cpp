#include "node/edge/inputs.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "node/edge/cohorts.h"
#include "node/edge/packetizer.h"
#include "node/edge/times.h"
#include "plant/describe.h"
#include "plant/networks.h"
#include "plant/units.h"

namespace fabric::edge {
namespace {

constexpr Nanos kSenderGone = 200ms;
constexpr Nanos kLongestOverlap = 20ms;  // of the old source port and the new, when a sender changes it
constexpr int kMostReordered = 64;       // packets, at such a change
constexpr int kMostLate = 2;
constexpr int kMostLost = 1024;
constexpr Nanos kLongestStray = 500ms;
constexpr std::size_t kMostAnothers = 16;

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
  if (binding.empty()) return;
  for (std::uint8_t leg = 0; const Admission& each : std::exchange(foreign.recalled, {})) {
    if (each.stream == foreign.tag && each.sender != Identity{})
      foreign.own[leg] = {.sender = each.sender, .last = {}, .is_awaited = true};
    ++leg;
  }
}

void Inputs::name_sender(FlowId flow, const std::string& id, const std::string& description) {
  Foreign& foreign = flows_.at(flow);
  foreign.description = description;
  if (std::exchange(foreign.sender_id, id) != id) foreign.forget_senders();
}

void Inputs::set_stream(FlowId flow, StreamTag stream, bool doubted) {
  flows_.at(flow).tag = stream;
  if (auto& check = flows_.at(flow).stream->sender_check) check->set_stream(stream, doubted);
}

Admissions Inputs::admissions(FlowId flow) const {
  const Foreign& foreign = flows_.at(flow);
  if (const auto& check = foreign.stream->sender_check) return check->admissions();
  Admissions by_leg = foreign.recalled;
  for (const auto& [leg, heard] : foreign.own) {
    by_leg.resize(leg);
    by_leg.push_back({heard.sender, foreign.tag});
  }
  return by_leg;
}

void Inputs::recall(FlowId flow, Admissions admissions) {
  Foreign& foreign = flows_.at(flow);
  if (auto& check = foreign.stream->sender_check) return check->recall(std::move(admissions));
  foreign.recalled = std::move(admissions);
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
    } else if (!stream.active(now) || leader->plays_at_own_time()) {
      stream.set_cohort(now, {});
    } else if (standing == Standing::astray) {
      stream.set_cohort(now, Cohort::last_resort());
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
  foreign.forget_senders();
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

Inputs::Heard* Inputs::Listener::own() const {
  const auto found = foreign->own.find(leg);
  return rtcp || found == foreign->own.end() ? nullptr : &found->second;
}

bool Inputs::Listener::is_rival_of(const Listener& other) const {
  return !rtcp && !foreign->sender_id.empty() && foreign->sender_id != other.foreign->sender_id &&
         !foreign->stream->sender_check;
}

void Inputs::Foreign::forget_senders() {
  own.clear();
  anothers.clear();
}

// A stream that is sent twice to one port has two SSRCs, and neither may displace the other.
void Inputs::Foreign::note_anothers(const Identity& sender) {
  if (sockets.size() < binding.size() || std::ranges::count(anothers, sender) != 0) return;
  if (anothers.size() == kMostAnothers) anothers.erase(anothers.begin());
  anothers.push_back(sender);
}

// Two senders may have one SSRC and like numbers, but then the old port is heard again. If `ssrc_tells`,
// neither host nor numbers are needed.
bool Inputs::Heard::may_have_moved(PlantTime now, const Flow& flow, const wire::RtpHeader& header,
                                   EdgePeer from, bool ssrc_tells) {
  if (header.ssrc != sender.ssrc || (!ssrc_tells && host_of(from) != host_of(sender.peer))) return false;
  if (abs(now - twin_last) > kSenderGone) {
    const int lead = wrapped_lead(header.sequence, sequence);
    const Nanos advance = time_of(flow, wrapped_lead(header.timestamp, timestamp));
    const bool runs_on =
        lead >= -kMostReordered && lead <= kMostLost && abs(advance - (now - last)) <= kFarJump;
    if (!runs_on && !ssrc_tells) return false;
    twin_since = now;
    beside_twin = 0;
  }
  twin_last = now;
  return last - twin_since < kLongestOverlap || beside_twin <= kMostLate;
}

// The next is all that an idle id has heard, and began on this one's host after it stopped.
bool Inputs::Heard::may_have_restarted_as(const Heard& next) const {
  return next.is_first && host_of(next.sender.peer) == host_of(sender.peer) && first < last &&
         last < next.first;
}

// Nothing in a packet names its NMOS sender. But a port that gains a second id has a second stream, so what
// was there first is the first id's. Only a spare with no id takes whatever comes.
bool Inputs::is_for_another(PlantTime now, EdgeSocket socket, const Listener& listener, Bytes packet,
                            EdgePeer from) {
  Foreign& foreign = *listener.foreign;
  if (foreign.sender_id.empty()) return !foreign.stream->flow().spare && is_plants_own(packet, from);
  if (is_plants_own(packet, from)) return true;
  const std::optional<wire::RtpPacket> parts = wire::parse_rtp(packet);
  if (foreign.stream->sender_check || !parts) return false;
  const auto is_group = [](const LegAddress& leg) { return is_multicast(leg.port.address); };
  if (listener.leg < foreign.binding.size() && is_group(foreign.binding[listener.leg]))
    return false;  // which is one stream, whatever its sender is called
  const Identity sender{parts->header.ssrc, from};
  const auto owns_it = [&](const Listener& each) {
    const auto own = each.foreign->own.find(each.leg);
    return own != each.foreign->own.end() && own->second.sender == sender;
  };
  const auto lacks_one = [&](const Listener& each) {
    const auto own = each.foreign->own.find(each.leg);
    return own == each.foreign->own.end() || abs(now - own->second.last) > kSenderGone;
  };
  const auto could_be_for = [&](const Listener& other) {
    const Binding& binding = other.foreign->binding;
    return binding == foreign.binding ||
           (!other.rtcp && other.hears(from) &&
            std::ranges::count(binding, parts->header.payload_type, &LegAddress::payload_type) != 0);
  };
  // A newcomer is for an id that names its host, and then for the latest.
  const auto goes_first = [&](const Listener& other) {
    return other.senders.empty() == listener.senders.empty() ? &other > &listener : listener.senders.empty();
  };
  const auto [first, end] = listeners_.equal_range(socket);
  const bool is_new = std::none_of(first, end, [&](const auto& each) { return owns_it(each.second); });
  if (awaits_recalled(now, socket) && is_new) return true;
  const auto claims_it = [&](const Listener& each) {
    const auto own = each.foreign->own.find(each.leg);
    if (!is_new || own == each.foreign->own.end()) return owns_it(each);
    return own->second.may_have_moved(now, each.foreign->stream->flow(), parts->header, from,
                                      ssrc_tells(socket, each, sender.ssrc));
  };
  const bool is_claimed = claims_it(listener);
  const bool may_be_renamed = !foreign.description.empty() && foreign.own.empty();
  bool is_shared = false;
  for (auto each = first; each != end && !is_claimed; ++each) {
    const Listener& other = each->second;
    if (other.foreign->sender_id.empty() || other.foreign->sender_id == foreign.sender_id ||
        other.foreign->stream->sender_check || !could_be_for(other))
      continue;
    if (!claims_it(other) && !(goes_first(other) && lacks_one(other))) continue;
    is_shared = may_be_renamed && other.foreign->description == foreign.description;
    if (is_shared) continue;
    if (!owns_it(other)) return true;
    const Heard& theirs = other.foreign->own.at(other.leg);
    const auto own = foreign.own.find(listener.leg);
    const bool may_be_own = own != foreign.own.end() && own->second.may_have_restarted_as(theirs);
    if (lacks_one(listener) && other.foreign->binding != foreign.binding) {
      if (!listener.senders.empty() && other.senders.empty() && theirs.first_host != host_of(from)) {
        other.foreign->own.erase(other.leg);  // it stood in there, and this id names its host
        continue;
      }
      if (may_be_own) continue;
    }
    // What the other has only borrowed may be this id's.
    if (theirs.is_first && !may_be_own && std::ranges::count(other.foreign->anothers, sender) == 0)
      foreign.note_anothers(sender);
    return true;
  }
  return !is_shared && !take_sender(now, listener, parts->header, from);
}

// Whether the port has other ids, and each has a sender with another SSRC.
bool Inputs::ssrc_tells(EdgeSocket socket, const Listener& listener, std::uint32_t ssrc) const {
  bool has_rival = false;
  for (auto [each, end] = listeners_.equal_range(socket); each != end; ++each) {
    if (!each->second.is_rival_of(listener)) continue;
    const Heard* theirs = each->second.own();
    if (theirs == nullptr || theirs->sender.ssrc == ssrc) return false;
    has_rival = true;
  }
  return has_rival;
}

// The senders that were recalled get a moment from the port's first packet, in which no other can take their
// ids. Whose packet comes first is chance.
bool Inputs::awaits_recalled(PlantTime now, EdgeSocket socket) {
  bool awaits = false;
  for (auto [each, end] = listeners_.equal_range(socket); each != end; ++each) {
    Heard* own = each->second.own();
    if (own == nullptr || !own->is_awaited) continue;
    if (!own->awaited_since) own->awaited_since = now;
    own->is_awaited = abs(now - *own->awaited_since) <= kSenderGone;
    awaits = awaits || own->is_awaited;
  }
  return awaits;
}

// Returns whether the stream may hear it. What was another id's may have been renamed, so it plays once that
// id has gone, but only until another sender comes.
bool Inputs::take_sender(PlantTime now, const Listener& listener, const wire::RtpHeader& header,
                         EdgePeer from) {
  Foreign& foreign = *listener.foreign;
  const Identity sender{header.ssrc, from};
  const auto is_anothers = [&](const Identity& one) {
    return std::ranges::count(foreign.anothers, one) != 0;
  };
  const auto [found, added] = foreign.own.try_emplace(listener.leg, Heard{sender, now});
  Heard& own = found->second;
  if (added) has_new_stranger_ = true;  // so that it is kept on disk
  if (own.sender != sender) {
    const bool is_borrowed = is_anothers(own.sender);
    const bool displaces =
        is_borrowed && !is_anothers(sender) &&
        std::ranges::count(foreign.binding, header.payload_type, &LegAddress::payload_type) != 0;
    const bool is_live = abs(now - own.last) <= kSenderGone;
    if (!is_borrowed && is_anothers(sender)) {
      if (is_live && own.last - own.first > kLongestStray) own.is_distinct = true;
      if (is_live || own.is_distinct) return false;
    }
    if (is_live && !displaces) return true;
    const bool has_moved = own.may_have_moved(now, foreign.stream->flow(), header, from);
    const std::uint32_t first_host = is_borrowed ? host_of(from) : own.first_host;
    own = {sender, now, is_borrowed || (own.is_first && has_moved)};
    own.first_host = first_host;
    has_new_stranger_ = true;
  }
  own.last = now;
  ++own.beside_twin;
  own.sequence = header.sequence;
  own.timestamp = header.timestamp;
  return true;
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
      if (!heard && !rtcp) foreign->stream->note_filtered(arrived, host_of(from));
    } else if (rtcp || is_rtcp(packet)) {  // some senders use one port for both (RFC 5761)
      foreign->source->on_rtcp(arrived, *foreign->stream, leg, packet);
      review_cohorts(arrived, *foreign);
    } else if ((!claimed || is_for(*each)) && !is_for_another(arrived, socket, each->second, packet, from)) {
      const bool was_active = foreign->stream->active(arrived);
      const bool is_due = foreign->source->on_rtp(arrived, *foreign->stream, leg, packet, from);
      if (auto& check = foreign->stream->sender_check; check && check->take_news()) has_new_stranger_ = true;
      const bool is_back = !was_active && foreign->stream->active(arrived);  // and has lost its cohort
      if (is_back) cohorts_reviewed_ = {};
      if (is_due || is_back) review_cohorts(arrived, *foreign);
    }
  }
}

}  // namespace fabric::edge
