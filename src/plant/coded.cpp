#include "plant/coded.h"

#include <absl/strings/escaping.h>

#include <stdexcept>

#include "base/wire/h264.h"
#include "base/wire/trunk.h"
#include "plant/units.h"

namespace fabric {

std::string to_base64(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

std::vector<std::uint8_t> from_base64(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes))
    throw std::invalid_argument("it is not Base64");
  return {bytes.begin(), bytes.end()};
}

wire::ParameterSets parse_parameter_sets(std::string_view text) try {
  wire::ParameterSets sets;
  for (const std::string_view each : split(text, ',')) {
    if (const std::vector<std::uint8_t> unit = from_base64(each); !unit.empty())
      wire::h264::kOperations.remember(unit, sets);
  }
  return sets;
} catch (const std::invalid_argument&) {
  throw std::invalid_argument("sprop-parameter-sets is not Base64");
}

std::int64_t transport_kbit_rate(const Format& format) {
  constexpr std::size_t kHeaders =
      wire::kIpAndUdpBytes + wire::kRtpHeaderBytes + sizeof wire::Fragment::header;
  return scale_ceil(format.max_bit_rate, wire::kFragmentBytes + kHeaders, wire::kFragmentBytes * 1000);
}

}  // namespace fabric
