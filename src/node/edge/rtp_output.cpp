#include "node/edge/rtp_output.h"

#include <algorithm>

#include "node/edge/rtcp.h"
#include "node/edge/times.h"

namespace fabric::edge {
namespace {

// A call costs the kernel three times what one more packet in it does. AES67 lets a sender be 17 ms or 17
// packet times late, whichever is less, and ST 2110-21 lets a wide sender bunch 16 packets. The usual turn
// leaves some of that for a late wake-up.
constexpr std::int64_t kCallsEachMillisecond = 25;
constexpr std::int64_t kUsualTurn = 12;

// A wake-up costs as much as ten calls, so outputs share one until it has this many packets to send.
constexpr std::int64_t kPacketsInAWakeUp = 400;

// What a twin has queued as it wakes from a longer stall, the other has sent. A receiver that no longer
// remembers those packets would play them again.
constexpr Nanos kLatestFromATwin = 250ms;

}  // namespace

Level as_sent_by(const Destination& destination, Level level, ProcessId node) {
  if (!destination.twin || !level.second_output) return level;
  if (node == destination.twin) level.output = level.second_output;
  level.second_output.reset();
  return level;
}

RtpOutput::RtpOutput(const Destination& destination, const Level& level, std::string cname, Outbox& outbox,
                     std::uint32_t ssrc, Counts& counts)
    : packets_(level.format, output_delay(destination, level.format),
               {level.output.value_or(EdgeAddress{}).payload_type, ssrc, destination.twin.has_value()},
               second_line_of(destination.levels, &Level::format)),
      spacing_(packets_.spacing()),
      to_(level.output.value_or(EdgeAddress{})),
      second_(level.second_output),
      outbox_(outbox),
      dice_(packets_.ssrc()),
      counts_(counts),
      essence_(level.format.essence),
      is_twin_(destination.twin.has_value()),
      cname_(std::move(cname)),
      rate_(destination.rate),
      beyond_offset_(packets_.delay() - destination.link_offset),
      offset_changes_(destination.offset_changes) {}

void RtpOutput::take_turns(std::int64_t place, std::int64_t outputs) {
  const std::int64_t needed = scale_ceil(outputs, 1, kCallsEachMillisecond);
  const Nanos usual = needed == 1 ? kShortestTurn : std::min(needed, kUsualTurn) * 1ms;
  const Nanos period = to_.burst_ms ? *to_.burst_ms * 1ms : usual;
  turn_packets_ = packets_.longest_turn(period);
  if (!to_.burst_ms && essence_ != Essence::video) turn_packets_ = std::min(turn_packets_, kUsualTurn);
  const std::int64_t phases = std::min(scale_ceil(outputs, turn_packets_, kPacketsInAWakeUp), turn_packets_);
  turn_phase_ = place * phases / outputs * turn_packets_ / phases;
}

Protection RtpOutput::legs_sent() const {
  const bool first = !outbox_.unsent(to_);
  const bool second = second_ ? !outbox_.unsent(*second_) : first;
  return first && second ? Protection::both : first || second ? Protection::single : Protection::none;
}

// A turn comes when its last packet is due, so the first waits for less than the period.
PlantTime RtpOutput::next_turn() const {
  const PlantTime due = packets_.due();
  if (turn_packets_ == 1 || due == PlantTime::max()) return std::max(due, packets_.ready(1));
  const std::int64_t place = (due.time_since_epoch() / spacing_ + turn_phase_) % turn_packets_;
  const std::int64_t more = (turn_packets_ - place) % turn_packets_;
  return std::max(due + more * spacing_, packets_.ready(more + 1));
}

PlantTime RtpOutput::write(FrameNumber frame, Content content) {
  if (frame < std::exchange(last_frame_, frame)) {  // the time has gone back
    next_report_ = {};
    if (Pacer* pacer = packets_.pacer()) pacer->start_again();
  }
  for (; packets_.full(); ++counts_.unpaced) send_next();  // only while the node catches up after a stall
  if (!offset_changes_.empty()) {
    const OutputTimes times{rate_, offset_changes_.back().after, offset_changes_};
    packets_.set_delay(times.offset_of(frame) + beyond_offset_);
  }
  packets_.add(frame, std::move(content));
  return next_turn();
}

void RtpOutput::send_next() {
  const std::size_t size = packets_.pack(outbox_.next());
  outbox_.add(to_, size, second_ ? &*second_ : nullptr);
  ++packets_sent_;
  counts_.sent += second_ ? 2 : 1;
  payload_bytes_sent_ += size - wire::kRtpHeaderBytes;
}

// The instant is one that both media clocks tick on, so the report has no rounding.
void RtpOutput::send_report(PlantTime now) {
  const std::chrono::milliseconds wall =
      std::chrono::floor<std::chrono::milliseconds>(now.time_since_epoch());
  const std::int64_t rate = clock_rate(essence_);
  const std::vector<std::uint8_t> report =
      write_sender_report({packets_.ssrc(), wall, static_cast<std::uint32_t>(wall.count() * (rate / 1000)),
                           packets_sent_, payload_bytes_sent_},
                          cname_);
  const auto send_beside = [&](EdgeAddress leg) {
    ++leg.port;
    outbox_.send_alone(leg, report);
  };
  send_beside(to_);
  if (second_) send_beside(*second_);
  // RFC 3550, 6.3.1: at random, or every output of a plant would go on reporting at the same moment.
  next_report_ = now + kSenderReportPeriod / 2 +
                 kSenderReportPeriod * static_cast<std::int64_t>(dice_()) /
                     static_cast<std::int64_t>(std::minstd_rand::max());
}

PlantTime RtpOutput::poll(PlantTime now) {
  if (next_turn() > now) return next_turn();
  if (now >= next_report_) send_report(now);
  outbox_.make_room();
  const PlantTime through = now + Nanos(turn_packets_);  // the spacing is rounded down
  while (packets_.due() <= through && packets_.may_leave(now, counts_)) {
    if (is_twin_ && now - packets_.due() > kLatestFromATwin) {
      packets_.pack(outbox_.next());
    } else {
      send_next();
    }
  }
  return next_turn();
}

}  // namespace fabric::edge
