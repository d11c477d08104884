#include "node/edge/leg.h"

namespace fabric::edge {
namespace {

constexpr int kAnyGap = 64;          // packets, which loss or reordering explains at any pace
constexpr int kLongestGap = 16'384;  // beyond which 16 bits may have wrapped unseen

}  // namespace

void Leg::follow(PlantTime now, const std::optional<Identity>& sender) {
  sender_ = sender;
  first_heard_ = last_heard_ = settled_ = now;
  newest_.reset();
  move_.reset();
  recent_ = {};
  pace_ = 0;
  forgive();
}

Leg::Heard Leg::hear(const Arrival& arrival, EdgePeer from) {
  Heard heard;
  heard.own = is_own(arrival, from, heard);
  if (!heard.own) return heard;
  const wire::RtpHeader& header = arrival.packet.header;
  const Stamp stamp{header.timestamp, header.sequence, true};
  heard.repeated = std::exchange(recent_[header.sequence % recent_.size()], stamp) == stamp;
  if (heard.repeated) return heard;
  heard.renumbered = newest_ && is_renumbered(arrival);
  heard.number = newest_ ? newest_->number + lead(arrival) : header.sequence;
  if (!newest_ || heard.renumbered || heard.number > newest_->number)
    newest_ = {heard.number, header.timestamp};
  if (!unsettled_) unsettled_ = Extent{heard.number, heard.number};
  if (heard.number >= unsettled_->first) heard_.add({heard.number, heard.number + 1});
  last_heard_ = arrival.time;
  return heard;
}

// A new address is believed at once, so that nothing is lost. A second sender with the same numbers shows
// itself before its content is due, when the first sends those numbers too.
bool Leg::is_own(const Arrival& arrival, EdgePeer from, Heard& heard) {
  const PlantTime now = arrival.time;
  if (!sender_ || sender_->ssrc != arrival.packet.header.ssrc) return false;
  if (sender_->peer == from) return true;
  if (move_ && abs(now - move_->at) > kFarJump) move_.reset();
  if (runs_on(arrival) && (is_silent(now) || abs(now - contested_) > kFarJump)) {
    if (!move_) move_ = {now, sender_->peer, arrival.packet.header.timestamp};
    sender_->peer = from;
    return true;
  }
  contested_ = now;
  if (!move_ || (from != move_->from && sender_->peer != move_->from)) return false;
  sender_->peer = move_->from;
  heard.mistaken_from = move_->timestamp;
  recent_ = {};
  move_.reset();
  return from == sender_->peer;
}

int Leg::lead(const Arrival& arrival) const {
  return wrapped_lead(arrival.packet.header.sequence,
                      static_cast<std::uint16_t>(newest_.value_or(Newest{}).number));
}

// No more packets are missing than could have been sent since the last.
bool Leg::runs_on(const Arrival& arrival) const {
  if (!newest_) return false;
  const Nanos waited = arrival.time - last_heard_;
  const Nanos advance = time_of(*flow_, wrapped_lead(arrival.packet.header.timestamp, newest_->timestamp));
  if (advance < 0ns || abs(advance - waited) > kFarJump) return false;
  const double missed = packets_in(is_silent(arrival.time) ? std::max(waited, advance) : waited);
  return missed > kLongestGap || (lead(arrival) > 0 && lead(arrival) <= 3 + 2 * missed);
}

bool Leg::is_renumbered(const Arrival& arrival) const {
  const int gap = lead(arrival);
  const Nanos waited = abs(arrival.time - last_heard_);
  if (std::abs(gap) <= kAnyGap) return gap != 1 && packets_in(waited) > kLongestGap;
  if (gap < 0) {
    return -gap > packets_in(kLongestSkew) ||
           wrapped_lead(arrival.packet.header.timestamp, newest_.value_or(Newest{}).timestamp) > 0;
  }
  return packets_in(waited) > kLongestGap || gap > 2 * packets_in(waited + 2 * frame_time(*flow_));
}

std::optional<Arrival> Leg::hold_stranger(const Arrival& arrival, EdgePeer from) {
  const wire::RtpHeader& header = arrival.packet.header;
  const Identity sender{header.ssrc, from};
  const std::optional<Arrival> last = strangers_packets_[held_].before(header);
  strangers_packets_[held_ ^= 1].hold(arrival);
  const bool follows =
      std::exchange(stranger_, sender) == sender && last &&
      abs(time_of(*flow_, wrapped_lead(header.timestamp, last->packet.header.timestamp))) < kFarJump;
  return follows ? last : std::nullopt;
}

std::int64_t Leg::settle(PlantTime now) {
  const std::chrono::duration<double> took = abs(now - settled_);
  if (took <= kReorderWindow || !unsettled_ || !newest_) return 0;
  settled_ = now;
  const Extent judged = std::exchange(*unsettled_, {unsettled_->end, newest_->number + 1});
  pace_ = std::max(pace_, static_cast<double>(unsettled_->size()) / took.count());
  return judged.size() - heard_.drop_before(judged.end);
}

void Leg::forgive() {
  heard_.clear();
  unsettled_.reset();
}

}  // namespace fabric::edge
