#include "node/edge/rtcp.h"

#include <algorithm>

#include "base/time/rate.h"
#include "base/wire/endian.h"

namespace fabric::edge {
namespace {

using namespace wire;

constexpr std::uint8_t kSenderReport = 200;
constexpr std::uint8_t kSourceDescription = 202;
// All that RFC 5761 keeps for RTCP. One that is unknown must not spoil the report that it comes with.
constexpr std::uint8_t kFirstType = 192;
constexpr std::uint8_t kLastType = 223;
constexpr std::size_t kReportBytes = 28;
constexpr std::uint32_t kNtpSecondsIn1970 = 2'208'988'800;
constexpr std::int64_t kNtpFraction = std::int64_t{1} << 32;

std::size_t length_of(Bytes packet) { return 4 * (get16(&packet[2]) + std::size_t{1}); }

}  // namespace

bool is_rtcp(Bytes packet) {
  do {
    if (packet.size() < 4 || packet[0] >> 6 != 2 || length_of(packet) > packet.size()) return false;
    if (packet[1] < kFirstType || packet[1] > kLastType) return false;
    packet = packet.subspan(length_of(packet));
  } while (!packet.empty());
  return true;
}

std::optional<SenderReport> parse_sender_report(Bytes packet) {
  if (!is_rtcp(packet)) return std::nullopt;
  while (!packet.empty() && packet[1] != kSenderReport) packet = packet.subspan(length_of(packet));
  if (packet.empty() || length_of(packet) < kReportBytes) return std::nullopt;
  if (get32(&packet[8]) == 0 && get32(&packet[12]) == 0) return std::nullopt;  // the sender has no clock
  const std::chrono::seconds seconds{get32(&packet[8]) - kNtpSecondsIn1970};   // wraps, so good until 2106
  return SenderReport{.ssrc = get32(&packet[4]),
                      .wall = seconds + Nanos{scale_floor(get32(&packet[12]), kNanosPerSecond, kNtpFraction)},
                      .timestamp = get32(&packet[16]),
                      .packets = get32(&packet[20]),
                      .payload_bytes = get32(&packet[24])};
}

std::vector<std::uint8_t> write_sender_report(const SenderReport& report, std::string_view cname) {
  cname = cname.substr(0, 255);
  const std::size_t description_bytes = (10 + cname.size()) / 4 * 4 + 4;  // ends with a zero
  std::vector<std::uint8_t> packet(kReportBytes + description_bytes);
  packet[0] = 0x80;
  packet[1] = kSenderReport;
  put16(&packet[2], kReportBytes / 4 - 1);
  put32(&packet[4], report.ssrc);
  put32(&packet[8], report.wall / 1s + kNtpSecondsIn1970);
  put32(&packet[12], scale_ceil((report.wall % 1s).count(), kNtpFraction, kNanosPerSecond));
  put32(&packet[16], report.timestamp);
  put32(&packet[20], report.packets);
  put32(&packet[24], report.payload_bytes);

  std::uint8_t* description = &packet[kReportBytes];
  description[0] = 0x81;
  description[1] = kSourceDescription;
  put16(description + 2, description_bytes / 4 - 1);
  put32(description + 4, report.ssrc);
  description[8] = 1;  // CNAME
  description[9] = cname.size();
  std::ranges::copy(cname, description + 10);
  return packet;
}

}  // namespace fabric::edge
