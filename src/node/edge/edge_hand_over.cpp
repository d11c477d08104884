// Plain RTP across a hand-over: inputs keep their places on the timeline, and outputs their numbering.
#include "control/hand_over_state.pb.h"
#include "node/edge/edges.h"

namespace fabric {
namespace edge {
namespace {

void encode(const Identity& sender, pb::InputHandOver::Sender& out) {
  out.set_ssrc(sender.ssrc);
  out.set_peer(sender.peer);
}

Identity decode(const pb::InputHandOver::Sender& sender) { return {sender.ssrc(), sender.peer()}; }

void encode(const Steps& steps, pb::InputHandOver::Steps& out) {
  out.set_jumped(steps.jumped.count());
  out.set_taken_off(steps.taken_off.count());
  out.set_unchecked(steps.unchecked.count());
  out.set_count(steps.count);
  out.set_small(steps.small);
  out.set_unsure(steps.unsure);
}

Steps decode(const pb::InputHandOver::Steps& steps) {
  return {
      Nanos{steps.jumped()}, Nanos{steps.taken_off()}, Nanos{steps.unchecked()}, steps.count(), steps.small(),
      steps.unsure()};
}

}  // namespace

void Legs::write_hand_over(pb::InputHandOver& out) const {
  if (!has_led_) return;
  for (std::size_t leg = 0; leg < legs_.size(); ++leg) {
    pb::InputHandOver::Leg& to = *out.add_legs();
    if (const std::optional<Identity>& sender = legs_[leg].sender()) encode(*sender, *to.mutable_sender());
    to.set_failed(epoch_ns(health_[leg].failed));
    to.set_behind(health_[leg].behind.count());
  }
  out.set_leader(leader_);
  out.set_first_replaced(first_replaced_);
  out.set_leaders_offset(offset_.ticks);
  out.set_unlike_legs(has_another_sender());
}

// By itself it may have settled on another sender, and it cannot compare a leg with one that has stopped.
bool Legs::inherit(PlantTime now, const pb::InputHandOver& old) {
  if (std::cmp_not_equal(old.legs_size(), legs_.size()) || old.leader() >= legs_.size()) return true;
  bool same = has_led_ && is_in_use(old.leader()) && offset_of(old.leader()).ticks == old.leaders_offset();
  const std::int64_t numbers = same ? offset_of(old.leader()).numbers : 0;
  for (std::size_t leg = 0; const pb::InputHandOver::Leg& from : old.legs()) {
    const std::optional<Identity> sender =
        from.has_sender() ? std::optional(decode(from.sender())) : std::nullopt;
    if (sender && sender != legs_[leg].sender()) {
      follow(now, leg, sender);
      same = same && leg != old.leader();
    }
    health_[leg].failed = PlantTime{Nanos{from.failed()}};
    health_[leg++].behind = Nanos{from.behind()};
  }
  if (std::exchange(leader_, old.leader()) != old.leader()) passed_to_.reset();
  has_led_ = true;
  led_since_ = {};
  first_replaced_ = old.first_replaced();
  offset_ = {numbers, old.leaders_offset()};
  if (old.unlike_legs() && !twins_.matched()) outlasted_ = true;
  return same;
}

void StepBridge::write_hand_over(pb::InputHandOver& out) const {
  pb::InputHandOver::Numbering& numbering = *out.mutable_numbering();
  numbering.set_first_timestamp(first_timestamp_);
  numbering.set_last_ticks(last_ticks_);
  numbering.set_phase_ticks(phase_ticks_);
  numbering.set_bridged(bridged_);
  fit_.write_hand_over(*numbering.mutable_fit());
  encode(steps_, *numbering.mutable_steps());
  numbering.set_fitted(fitted_.count());
  numbering.set_residue(residue_.count());
  numbering.set_first_error(first_error_);
  numbering.set_unproven_until(unproven_until_.count());
  numbering.set_is_noisy(is_noisy_);
  if (rounded_) {
    numbering.set_least_rounding(rounded_->least.count());
    numbering.set_most_rounding(rounded_->most.count());
  }
  numbering.set_arrival_origin(epoch_ns(arrival_origin_));
}

bool StepBridge::counts_like(const pb::InputHandOver& old) const {
  const pb::InputHandOver::Numbering& numbering = old.numbering();
  return first_timestamp_ == numbering.first_timestamp() && phase_ticks_ == numbering.phase_ticks() &&
         bridged_ == numbering.bridged() && steps_.count == numbering.steps().count();
}

void StepBridge::inherit(const pb::InputHandOver& old) {
  const pb::InputHandOver::Numbering& numbering = old.numbering();
  *this = StepBridge(*flow_);
  fit_.inherit(numbering.fit());
  steps_ = decode(numbering.steps());
  fitted_ = Nanos{numbering.fitted()};
  residue_ = Nanos{numbering.residue()};
  first_error_ = numbering.first_error();
  unproven_until_ = Nanos{numbering.unproven_until()};
  is_noisy_ = numbering.is_noisy();
  if (numbering.has_least_rounding())
    rounded_ = {Nanos{numbering.least_rounding()}, Nanos{numbering.most_rounding()}};
  first_timestamp_ = numbering.first_timestamp();
  last_ticks_ = numbering.last_ticks();
  phase_ticks_ = numbering.phase_ticks();
  bridged_ = numbering.bridged();
  arrival_origin_ = PlantTime{Nanos{numbering.arrival_origin()}};
}

// In frames or samples from the epoch.
std::int64_t ForeignStream::place_of(std::int64_t ticks) const {
  if (!framed()) return first_sample_at(placement_.start()).value + ticks;
  const PlantTime start = origin() + phase() + waits();
  return frame_at(start, flow_.format.rate).value + frame_index(flow_.format, ticks - steps_.phase_ticks());
}

void ForeignStream::write_hand_over(PlantTime now, pb::InputHandOver& out) const {
  legs_.write_hand_over(out);
  if (flow_.format.compressed()) {
    for (const auto& [key, set] : coded().parameter_sets()) out.add_parameter_sets(set.data(), set.size());
  }
  if (sender_check) {
    for (const Identity& sender : sender_check->known()) encode(sender, *out.add_admitted());
  }
  if (!active(now)) return;
  steps_.write_hand_over(out);
  out.set_timestamp(first_timestamp() + static_cast<std::uint32_t>(steps_.last_ticks()));
  out.set_place(place_of(steps_.last_ticks()));
  pb::InputHandOver::Numbering& numbering = *out.mutable_numbering();
  numbering.set_origin(epoch_ns(origin()));
  numbering.set_due_origin(epoch_ns(placement_.due_origin()));
  numbering.set_locked_origin(epoch_ns(locked_origin_));
  numbering.set_disturbed(epoch_ns(disturbed_));
  numbering.set_doubted_until(epoch_ns(doubted_until_));
  numbering.set_has_stepped(has_stepped_);
  numbering.set_is_resampled(resampler_.is_engaged());
  if (const std::optional<Nanos> doubted = jumps_in_doubt()) numbering.set_jumps_in_doubt(doubted->count());
  if (const std::optional<Nanos> reported = reported_.origin()) {
    numbering.set_reported_origin(reported->count());
    numbering.set_reported_at(epoch_ns(reported_.last_arrival()));
  }
}

// It has seen none of the earlier steps.
void ForeignStream::take_numbering(PlantTime now, const pb::InputHandOver& handed, bool same_sender) {
  const pb::InputHandOver::Numbering& old = handed.numbering();
  if (!active(now) || !same_sender || !steps_.counts_like(handed)) {
    forget_content();
    steps_.inherit(handed);
    running_ = true;
    started_ = last_arrival_ = now;
    surveyed_to_ = old.last_ticks();
    take_phase();
    placement_.put(PlantTime{Nanos{old.origin()}});
  }
  locked_origin_ = PlantTime{Nanos{old.locked_origin()}};
  disturbed_ = PlantTime{Nanos{old.disturbed()}};
  if (old.has_jumps_in_doubt()) {
    if (!jumps_in_doubt()) believed_jumps().reset(Nanos{old.jumps_in_doubt()});
  } else if (last_step().value_or(Step{}).at <= disturbed_) {  // or the old process had yet to see it
    believed_jumps().reset();
  }
  doubted_until_ = PlantTime{Nanos{old.doubted_until()}};
  has_stepped_ = old.has_stepped();
  const PlantTime reported_at = old.has_reported_at() ? PlantTime{Nanos{old.reported_at()}} : now;
  if (old.has_reported_origin() && !reported_.origin())
    reported_.add(reported_at, Nanos{old.reported_origin()});
}

bool ForeignStream::inherit(PlantTime now, const pb::InputHandOver& old) {
  if (sender_check) {
    std::vector<Identity> admitted;
    for (const pb::InputHandOver::Sender& sender : old.admitted()) admitted.push_back(decode(sender));
    sender_check->inherit(admitted);
  }
  if (flow_.format.compressed()) {
    wire::ParameterSets sets;
    for (const std::string& set : old.parameter_sets())
      wire::operations_of(flow_.format).remember(wire::CodedFrame(set.begin(), set.end()), sets);
    coded().inherit(sets);
  }
  // A stream that has stopped is left to start on any sender but one that is known to be wrong.
  const bool same_sender = (!old.has_place() && !old.unlike_legs()) || legs_.inherit(now, old);
  if (!old.has_place()) {
    if (!same_sender) forget_content();
    running_ = running_ && same_sender;
    return true;
  }
  if (old.legs_size() == std::ssize(legs_)) take_numbering(now, old, same_sender);
  if (!active(now)) return false;
  const std::int64_t by = old.place() - place_of(steps_.ticks_of(old.timestamp()));
  // Two resamplers are never at just the same sample.
  const bool is_placed = by == 0 || (old.numbering().is_resampled() && abs(time_of(by)) < kRounding);
  if (by != 0) placement_.put(origin() + (framed() ? by * frame() : time_of(by)));
  if (old.numbering().has_due_origin() && steps_.counts_like(old))
    set_due_origin(PlantTime{Nanos{old.numbering().due_origin()}});
  if (!framed() && by != 0) steer(placement_.due_origin(), steering_);
  // It did not see how packets came before a break, so the old process must judge that.
  if (is_placed)
    return !clock().is_broken() && placement_.settled(now - flow_.lag) && now - started_ > flow_.input_buffer;
  read_by_ = {};
  return false;
}

void LipSync::write_hand_over(pb::InputHandOver& out) const {
  pb::InputHandOver::LipSync& sync = *out.mutable_lip_sync();
  sync.set_basis(static_cast<unsigned>(basis_));
  sync.set_leader_phase(leader_phase_.count());
  sync.set_shared(shared_.count());
  sync.set_disputed(disputed_);
  sync.set_two_clocks(two_clocks_);
  sync.set_usual(usual_.count());
  encode(own_steps_, *sync.mutable_own_steps());
  encode(leaders_steps_, *sync.mutable_leaders_steps());
  sync.set_unsure(unsure_);
  sync.set_were_alike(were_alike_);
  if (coarse_step_) sync.set_coarse_step(epoch_ns(*coarse_step_));
  sync.set_unchecked(unchecked_.count());
  if (!jumps_) return;
  pb::InputHandOver::LipSync::Jumps& jumps = *sync.mutable_jumps();
  jumps.set_misfit(jumps_->misfit.count());
  jumps.set_bridged(jumps_->bridged.count());
  jumps.set_believed(jumps_->believed.count());
  jumps.set_counted_to(epoch_ns(jumps_->counted_to));
  jumps.set_any(jumps_->any);
}

void LipSync::inherit(PlantTime now, const pb::InputHandOver& old) {
  basis_ = static_cast<Basis>(old.lip_sync().basis());
  two_clocks_ = old.lip_sync().two_clocks();
  if (two_clocks_) usual_ = Nanos{old.lip_sync().usual()};
  leader_phase_ = Nanos{old.lip_sync().leader_phase()};
  shared_ = Nanos{old.lip_sync().shared()};
  settled_at_ = now;
  own_steps_ = decode(old.lip_sync().own_steps());
  leaders_steps_ = decode(old.lip_sync().leaders_steps());
  unsure_ = old.lip_sync().unsure();
  were_alike_ = old.lip_sync().were_alike();
  if (old.lip_sync().has_coarse_step()) coarse_step_ = PlantTime{Nanos{old.lip_sync().coarse_step()}};
  unchecked_ = Nanos{old.lip_sync().unchecked()};
  disputed_ = old.lip_sync().disputed();
  if (!old.lip_sync().has_jumps()) return;
  const pb::InputHandOver::LipSync::Jumps& jumps = old.lip_sync().jumps();
  jumps_ = {Nanos{jumps.misfit()}, Nanos{jumps.bridged()}, Nanos{jumps.believed()},
            PlantTime{Nanos{jumps.counted_to()}}, jumps.any()};
}

void ForeignSource::write_hand_over(const ForeignStream& stream, pb::InputHandOver& out) const {
  const Member& member = *std::ranges::find(members_, &stream, &Member::stream);
  member.sync.write_hand_over(out);
  out.mutable_lip_sync()->set_in_doubt(member.in_doubt);
  if (member.apart) out.mutable_lip_sync()->set_apart(member.apart->count());
}

void ForeignSource::inherit(PlantTime now, const ForeignStream& stream, const pb::InputHandOver& old) {
  Member& member = *std::ranges::find(members_, &stream, &Member::stream);
  member.sync.inherit(now, old);
  member.in_doubt = old.lip_sync().in_doubt();
  member.apart = old.lip_sync().has_apart() ? std::optional(Nanos{old.lip_sync().apart()}) : std::nullopt;
}

void Inputs::write_hand_over(PlantTime now, pb::HandOverState& out) const {
  for (const auto& [flow, foreign] : flows_) {
    pb::InputHandOver& input = *out.add_inputs();
    input.set_flow(flow);
    foreign.source->write_hand_over(*foreign.stream, input);
    input.set_cohort(foreign.stream->placement().cohort().packed());
    if (foreign.pairing) {
      pb::InputHandOver::Pairing& pairing = *input.mutable_pairing();
      pairing.set_leader(foreign.pairing->leader);
      pairing.set_shielded(foreign.pairing->shielded);
      pairing.set_leader_too(foreign.pairing->leader_too);
    }
    foreign.stream->write_hand_over(now, input);
  }
  for (const auto& [sender, played] : port_senders_) {
    pb::PortSenderHandOver& to = *out.add_port_senders();
    to.set_port(sender.port);
    to.set_payload_type(sender.payload_type);
    to.set_host(sender.host);
    to.set_ssrc(sender.ssrc);
    to.set_id(played.id);
    to.set_number(played.number);
  }
}

std::optional<FlowId> Inputs::inherit(PlantTime now, const pb::HandOverState& old) {
  PortSenders senders;
  for (const pb::PortSenderHandOver& each : old.port_senders()) {
    senders[{static_cast<std::uint16_t>(each.port()), static_cast<std::uint16_t>(each.payload_type()),
             each.host(), each.ssrc()}] = {each.id(), each.number()};
  }
  const bool differs = std::exchange(port_senders_, senders) != senders;
  has_new_stranger_ = has_new_stranger_ || differs;
  std::optional<FlowId> misplaced;
  for (const pb::InputHandOver& input : old.inputs()) {
    const auto found = flows_.find(input.flow());
    if (found == flows_.end()) continue;
    Foreign& foreign = found->second;
    if (const auto& pairing = input.pairing(); input.has_pairing() && flows_.contains(pairing.leader()))
      pair(input.flow(), pairing.leader(), pairing.shielded(), pairing.leader_too());
    foreign.source->inherit(now, *foreign.stream, input);
    if (!foreign.stream->inherit(now, input)) misplaced = input.flow();
    if (differs) foreign.followed = {};
    record_senders(now, foreign);
    if (foreign.pairing) foreign.stream->set_cohort(now, Cohort::unpack(input.cohort()));
  }
  for (auto& [id, source] : sources_) source.name_cohorts(now);
  return misplaced;
}

void Packetizer::write_hand_over(pb::StreamHandOver& out) const {
  out.set_ssrc(header_.ssrc);
  out.set_sequence(sequence_);
  out.set_due(epoch_ns(due_));
  out.set_frames(frames_.size());
  if (format_.essence == Essence::audio && next_sample_.value != 0) out.set_next_sample(next_sample_.value);
}

// Where a frame is not a whole number of packets, their boundaries depend on the frame that came first.
void Packetizer::cut_like(const pb::StreamHandOver& old) {
  if (!old.has_next_sample() || due_ == PlantTime::max()) return;
  const std::size_t samples = ring_slot(old.next_sample() - next_sample_.value, format_.samples_per_packet);
  const std::size_t bytes = samples * format_.instant_bytes();
  const std::size_t carried = std::min(bytes, carried_.size());
  carried_.erase(carried_.begin(), carried_.begin() + static_cast<std::ptrdiff_t>(carried));
  frames_.front().content = frames_.front().content.subspan(bytes - carried);
  next_sample_ = next_sample_ + static_cast<std::int64_t>(samples);
  find_next();
}

bool Packetizer::inherit(const pb::StreamHandOver& old) {
  std::array<std::uint8_t, wire::kMaxRtpBytes> already_sent;
  while (epoch_ns(due_) < old.due()) pack(already_sent.data());
  header_.ssrc = old.ssrc();
  numbered_ = old.sequence() != 0;  // or it has yet to send
  sequence_ = old.sequence();
  for (Frame& frame : frames_) frame.rehearsed = true;
  return epoch_ns(due_) == old.due() && frames_.size() == old.frames();
}

void Packetizer::copy_rehearsed() {
  for (Frame& frame : frames_) {
    if (!frame.rehearsed) continue;
    const auto copy = std::make_shared<std::vector<std::uint8_t>>(frame.content.begin(), frame.content.end());
    frame = {frame.number, *copy, copy, frame.delay};
  }
  cut_oldest();  // since its fragments point into its content
}

void RtpOutput::write_hand_over(pb::StreamHandOver& out) const {
  packets_.write_hand_over(out);
  out.set_packets_sent(packets_sent_);
  out.set_bytes_sent(payload_bytes_sent_);
}

bool RtpOutput::inherit(const pb::StreamHandOver& old) {
  packets_sent_ = old.packets_sent();
  payload_bytes_sent_ = old.bytes_sent();
  return packets_.inherit(old);
}

}  // namespace edge

// A flow's sound and data are numbered by their time, and need nothing.
void Edges::write_hand_over(PlantTime now, pb::HandOverState& out) const {
  inputs_.write_hand_over(now, out);
  for (const edge::RtpOutput& output : outputs_) output.write_hand_over(*out.add_streams());
  for (const PacedOutput& each : paced_outputs_) {
    const std::lock_guard held(*each.paced);
    each.output.write_hand_over(*out.add_streams());
  }
  for (const auto& [flow, output] : flow_outputs_) {
    const auto held = output.hold();
    if (output.pictures()) output.pictures()->write_hand_over((*out.mutable_flow_streams())[flow]);
  }
}

void Edges::rehearse_sending(const pb::HandOverState& old) {
  if (std::cmp_not_equal(old.streams_size(), outputs_.size() + paced_outputs_.size())) return;
  for (std::size_t i = 0; i < outputs_.size(); ++i) outputs_[i].cut_like(old.streams(static_cast<int>(i)));
}

bool Edges::take_up_sending(const pb::HandOverState& old) {
  if (std::cmp_not_equal(old.streams_size(), outputs_.size() + paced_outputs_.size())) return false;
  bool level = true;
  for (std::size_t i = 0; i < outputs_.size(); ++i) {
    level &= outputs_[i].inherit(old.streams(static_cast<int>(i)));
    due_[i] = {};  // so that it is asked again
  }
  auto next = old.streams().begin() + std::ssize(outputs_);
  for (PacedOutput& each : paced_outputs_) {
    const std::lock_guard held(*each.paced);
    level &= each.output.inherit(*next++);
  }
  for (auto& [flow, output] : flow_outputs_) {
    const auto held = output.hold();
    const auto stream = old.flow_streams().find(flow);
    if (stream != old.flow_streams().end() && output.pictures())
      level &= output.pictures()->inherit(stream->second);
  }
  return level;
}

void Edges::copy_rehearsed() {
  for (edge::RtpOutput& output : outputs_) output.copy_rehearsed();
  for (PacedOutput& each : paced_outputs_) {
    const std::lock_guard held(*each.paced);
    each.output.copy_rehearsed();
  }
}

}  // namespace fabric
