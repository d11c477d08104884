#include "edge/rtp_output.h"

#include <algorithm>
#include <cstring>

#include "edge/rtcp.h"

namespace fabric::edge {
namespace {

constexpr Nanos kReportPeriod = 1s;

// A call costs the kernel three times what one more packet in it does. AES67 lets a sender be 17 ms or 17
// packet times late, whichever is less, and ST 2110-21 lets a wide sender bunch 16 packets. The usual turn
// leaves some of that for a late wake-up.
constexpr std::size_t kCallsEachMillisecond = 25;
constexpr std::int64_t kUsualTurn = 12;
constexpr std::int64_t kMostInATurn = 16;

// Packets closer together than this are not each worth a wake-up, even on a node with one output.
constexpr Nanos kShortestTurn = 100us;

wire::RtpHeader first_header(const EdgeAddress& to, Io& io) {
  const auto ssrc = static_cast<std::uint32_t>(io.random());
  return {.payload_type = to.payload_type,
          .sequence = static_cast<std::uint16_t>(io.random() & 0x7FFF),
          .ssrc = ssrc};
}

}  // namespace

RtpOutput::RtpOutput(const Destination& destination, const Level& level, std::string cname, EdgeSocket socket,
                     Io& io, Counts& counts, MutableBytes scratch)
    : packets_(destination, level.format, first_header(level.output.value_or(EdgeAddress{}), io)),
      to_(level.output.value_or(EdgeAddress{})),
      socket_(socket),
      io_(io),
      counts_(counts),
      scratch_(scratch),
      essence_(level.format.essence),
      cname_(std::move(cname)) {}

// Neighbours share a phase, so that the node wakes only when it has a millisecond's worth of calls to make.
void RtpOutput::take_turns(std::size_t place, std::size_t outputs) {
  const Nanos spacing = packets_.spacing();
  const std::int64_t needed = scale_ceil(static_cast<std::int64_t>(outputs), 1, kCallsEachMillisecond);
  const Nanos usual = needed == 1 ? kShortestTurn : std::min(needed, kUsualTurn) * 1ms;
  const Nanos period = to_.burst_ms ? std::min<Nanos>(*to_.burst_ms * 1ms, kMostInATurn * spacing)
                                    : std::min(usual, kUsualTurn * spacing);
  turn_period_ = period > spacing ? period : 0ns;
  turn_phase_ = std::chrono::milliseconds(place / kCallsEachMillisecond) % std::max(period, spacing);
}

PlantTime RtpOutput::next_turn() const {
  const PlantTime due = packets_.due();
  if (turn_period_ == 0ns || due == PlantTime::max()) return due;
  return due + (turn_period_ + turn_phase_ - due.time_since_epoch() % turn_period_) % turn_period_;
}

PlantTime RtpOutput::write(FrameNumber frame, Bytes content) {
  while (packets_.full()) send_due(packets_.due());  // only while the node catches up after a stall
  packets_.add(frame, content);
  return next_turn();
}

// Packets of one size leave in one call.
void RtpOutput::send_due(PlantTime now) {
  std::size_t used = 0;
  std::size_t segment = 0;
  while (packets_.due() <= now) {
    const std::size_t size = packets_.pack(&scratch_[used]);
    if (used > 0 && (size != segment || used + size > std::min(kMaxBatchBytes, kMaxBatchDatagrams * size))) {
      io_.send_edge(socket_, to_, {scratch_.first(used), segment});
      std::memmove(scratch_.data(), &scratch_[used], size);
      used = 0;
    }
    segment = size;
    used += size;
    ++packets_sent_;
    ++counts_.sent;
    payload_bytes_sent_ += size - wire::kRtpHeaderBytes;
  }
  if (used > 0) io_.send_edge(socket_, to_, {scratch_.first(used), segment});
}

// The instant is one that both media clocks tick on, so the report has no rounding.
void RtpOutput::send_report(PlantTime now) {
  const std::chrono::milliseconds wall =
      std::chrono::floor<std::chrono::milliseconds>(now.time_since_epoch());
  const std::int64_t rate = essence_ == Essence::audio ? kSampleRate : kVideoClockRate;
  const std::vector<std::uint8_t> report =
      write_sender_report({packets_.ssrc(), wall, static_cast<std::uint32_t>(wall.count() * (rate / 1000)),
                           packets_sent_, payload_bytes_sent_},
                          cname_);
  io_.send_edge(socket_, {to_.address, static_cast<std::uint16_t>(to_.port + 1)}, {report, report.size()});
  // RFC 3550, 6.3.1: at random, or every output of a plant would go on reporting at the same moment.
  next_report_ = now + kReportPeriod / 2 + Nanos(io_.random() % kReportPeriod.count());
}

PlantTime RtpOutput::poll(PlantTime now) {
  if (next_turn() > now) return next_turn();
  if (now >= next_report_) send_report(now);
  send_due(now);
  return next_turn();
}

}  // namespace fabric::edge
