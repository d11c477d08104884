// What a node leaves to its successor, and how the successor takes it up.
#include <fmt/format.h>

#include "app/roles/node_role.h"
#include "control/hand_over_state.pb.h"

namespace fabric {
namespace {

// Its file does not tell, since an edition that only changes link offsets has the same one.
std::uint64_t identity_of(const Edition& edition) { return edition.digests.back() + edition.number(); }

}  // namespace

void NodeRole::write_clock_hand_over(LocalTime now, pb::ClockHandOver& out) const {
  const clock::HandOverState handed = clock().handed(now);
  for (const clock::SlewedClock::Leg& leg : handed.legs) {
    pb::ClockHandOver::Leg& to = *out.add_legs();
    to.set_at(epoch_ns(leg.line.at));
    to.set_value(epoch_ns(leg.line.value));
    to.set_rate(leg.line.rate);
    to.set_correction(leg.correction);
    to.set_span(leg.span);
  }
  for (const clock::HandOverState::Sync& sync : handed.syncs) {
    pb::ClockHandOver::Sync& to = *out.add_syncs();
    to.set_sequence(sync.sequence);
    to.set_sent(epoch_ns(sync.sent));
  }
  out.set_pass(handed.pass);
  out.set_run(handed.run);
  out.set_tenure(handed.tenure);
  if (handed.bound) out.set_bound(handed.bound->count());
  if (!handed.course) return;
  pb::ClockHandOver::Course& course = *out.mutable_course();
  course.set_at(epoch_ns(handed.course->at));
  course.set_value(epoch_ns(handed.course->value));
  course.set_rate(handed.course->rate);
  course.set_error(handed.course->error);
  course.set_rate_error(handed.course->rate_error);
}

bool NodeRole::inherit_clock(LocalTime now, const pb::ClockHandOver& old) {
  clock::HandOverState handed{.pass = old.pass(),
                              .run = static_cast<std::uint8_t>(old.run()),
                              .tenure = static_cast<std::uint16_t>(old.tenure())};
  if (old.has_bound()) handed.bound = Nanos{old.bound()};
  if (const pb::ClockHandOver::Course& course = old.course(); old.has_course())
    handed.course = {LocalTime{Nanos{course.at()}}, clock::BaseTime{Nanos{course.value()}}, course.rate(),
                     course.error(), course.rate_error()};
  for (const pb::ClockHandOver::Leg& leg : old.legs()) {
    handed.legs.push_back({{LocalTime{Nanos{leg.at()}}, PlantTime{Nanos{leg.value()}}, leg.rate()},
                           leg.correction(),
                           leg.span()});
  }
  for (const pb::ClockHandOver::Sync& sync : old.syncs())
    handed.syncs.push_back({static_cast<std::uint16_t>(sync.sequence()), LocalTime{Nanos{sync.sent()}}});
  const bool in_step = Station::inherit_clock(now, handed);
  capture_.follow_dial(now);
  return in_step;
}

void NodeRole::write_hand_over(LocalTime now, pb::HandOverState& out, Revision settings_after) const {
  out.set_edition(identity_of(plant_->edition));
  write_clock_hand_over(now, *out.mutable_clock());
  for (PortId port = 0; port < plant_->processes[self_].ports.size(); ++port)
    out.add_trunks(trunk_state(port));
  for (const FlowId flow : plant_->processes[self_].flows) {
    pb::SenderHandOver& sender = *out.add_senders();
    sender.set_flow(flow);
    sender.set_next_packet(capture_.next_packet(flow).value);
    sender.set_present(capture_.is_present(flow));
    sender.set_capturing(capture_.capturing(flow));
  }
  agent_.write_hand_over(now, out, settings_after);
  feeds_.write_hand_over(out);
  edges_.write_hand_over(clock().plant_time(now), out);
  out.set_write_ahead_used(playout_.write_ahead().used().count());
  out.set_write_ahead_promised(playout_.write_ahead().promised().count());
}

bool NodeRole::has_edition_of(const pb::HandOverState& old) const {
  return old.edition() == identity_of(plant_->edition);
}

std::string NodeRole::shortfall(const pb::HandOverState& old) const {
  if (const auto destination = agent_.plays_worse_than(old))
    return fmt::format("\"{}\" would not play cleanly", plant_->destinations[*destination].name);
  for (const pb::SenderHandOver& sender : old.senders()) {
    if (sender.capturing() && sender.present() && !capture_.capturing(sender.flow()))
      return fmt::format("\"{}\" would not be captured", plant_->source_of(sender.flow()).name);
  }
  return {};
}

std::string NodeRole::inherit(LocalTime now, const pb::HandOverState& old) {
  now_ = now;
  for (int port = 0; port < old.trunks_size(); ++port) inherit_trunk(now, port, old.trunks(port));
  for (const pb::SenderHandOver& sender : old.senders())
    capture_.set_present(sender.flow(), sender.present());
  const std::vector<DestinationId>& destinations = plant_->processes[self_].destinations;
  for (int at = 0; at < old.outputs_size(); ++at)
    playout_.set_next_frame(destinations[at], {old.outputs(at).next_frame()});
  playout_.resume();
  playout_.write_ahead().inherit(Nanos{old.write_ahead_used()}, Nanos{old.write_ahead_promised()});
  feeds_.inherit(old);
  agent_.inherit(now, old);
  edges_.rehearse_sending(old);
  const std::optional<FlowId> misplaced = edges_.inputs().inherit(clock().plant_time(now), old);
  if (agent_.lacks_settings_of(old)) return "it has yet to take in the node's settings";
  return misplaced ? fmt::format("\"{}\" would slip", plant_->source_of(*misplaced).name) : "";
}

void NodeRole::fall_silent() {
  flush_live();
  edges_.halt_threads(true);
}

void NodeRole::rehearse() {
  joins().set_rehearsing(true);
  playout_.rehearse();
  agent_.set_on_air(false);
  edges_.halt_threads(true);
}

void NodeRole::take_over() {
  joins().set_rehearsing(false);
  playout_.reopen_rings(*plant_, self_);
  agent_.set_on_air(true);
  edges_.halt_threads(false);
}

// What it has captured so far goes nowhere, but stays in its backlog and its own feeds.
bool NodeRole::take_up_sending(LocalTime now, const pb::HandOverState& old) {
  const auto behind = [&](const pb::SenderHandOver& sender) {
    return capture_.next_packet(sender.flow()).value < sender.next_packet();
  };
  if (std::ranges::any_of(old.senders(), behind)) capture_.poll(now);
  flush_live();
  big().send();
  for (const pb::SenderHandOver& sender : old.senders())
    capture_.go_back(sender.flow(), {sender.next_packet()});
  return edges_.take_up_sending(old);
}

}  // namespace fabric
