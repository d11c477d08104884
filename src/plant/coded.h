// What the plant file and SDP share in describing a compressed picture.
#pragma once

#include <set>
#include <string>

#include "base/wire/codec.h"
#include "plant/edition.h"

namespace fabric {

// The files that a plant file names travel and are stored as text, so a binary one is kept in Base64.
std::string to_base64(std::string_view bytes);
std::vector<std::uint8_t> from_base64(std::string_view text);  // throws std::invalid_argument
std::set<std::string> files_in_base64(const PlantText& text);  // throws PlantError

// Of H.264's sprop-parameter-sets. Throws std::invalid_argument.
wire::ParameterSets parse_parameter_sets(std::string_view text);

// With RTP's, UDP's and IP's headers, as b=AS and an NMOS sender state it.
std::int64_t transport_kbit_rate(const Format& format);

}  // namespace fabric
