// RTCP sender reports (RFC 3550, 6.4.1), which tie a stream's timestamps to its sender's wall clock.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/io/bytes.h"
#include "base/time/instant.h"

namespace fabric::edge {

struct SenderReport {
  std::uint32_t ssrc = 0;
  Nanos wall{0};  // since 1970, on the sender's clock
  std::uint32_t timestamp = 0;
  std::uint32_t packets = 0;
  std::uint32_t payload_bytes = 0;
};

// Whether this is a compound RTCP packet whose lengths add up.
bool is_rtcp(Bytes packet);

// The report that a compound packet starts with, if it does and the report gives a time.
std::optional<SenderReport> parse_sender_report(Bytes packet);

// The report and the sender's CNAME, by which receivers know what belongs together.
std::vector<std::uint8_t> write_sender_report(const SenderReport& report, std::string_view cname);

}  // namespace fabric::edge
