// Session descriptions (RFC 8866) of RFC 4175, JPEG XS and H.264 video, L16 and L24 audio, and RFC 8331 data.
#pragma once

#include <map>
#include <span>
#include <stdexcept>

#include "plant/plant.h"

namespace fabric {

struct SdpError : std::invalid_argument {
  using std::invalid_argument::invalid_argument;
};

// As a stream's sender or receiver, it names no host in particular.
inline constexpr std::string_view kAnyHost = "0.0.0.0";

// One media section as written, with what it inherits from the session. Names are in lower case.
struct SdpMedia {
  std::string type;  // "video", "audio"
  EdgeAddress address;
  std::string encoding;  // "raw", "L24", as spelt
  std::uint32_t clock_rate = 0;
  std::uint32_t channels = 1;
  std::map<std::string, std::string> parameters;  // of fmtp; a bare flag has an empty value
  std::map<std::string, std::string> attributes;  // the first of each name, such as "mid" or "ts-refclk"
  std::vector<std::string> senders;               // that its source filter includes (RFC 4570)
  std::vector<std::string> barred;                // or excludes
  std::vector<std::string> duplicates;            // the mids of its DUP group (RFC 7104), its own among them
  bool sent_twice = false;                        // to this one address, under two SSRCs (RFC 7104)
  std::uint32_t kbit_rate = 0;                    // of b=AS
};

// Takes any encoding, and throws SdpError with the line only for broken syntax.
std::vector<SdpMedia> parse_sdp(std::string_view text);

Essence essence_of(const SdpMedia& media);

// Throws SdpError naming what is not supported. `rate` is used where the section states none.
// A compressed picture's size and bit rate are 0 where it states none.
Format format_of(const SdpMedia& media, Rate rate);

// The same, to compare with a level's. What it leaves open is taken to suit.
Format format_offered(const SdpMedia& media, const Format& level);

// Whether it can stand as the value of a parameter, and be passed on as one.
bool is_sdp_token(std::string_view text);

Colorimetry colorimetry_of(const SdpMedia& media);

using SpareColours = std::map<FlowId, Colorimetry>;  // of the streams that spare inputs have now

// What is true of every source that could feed such a level. The rest is UNSPECIFIED.
Colorimetry common_colour(const Plant& plant, const Format& level, const SpareColours& spares);

struct SdpStream {
  Format format;
  EdgeAddress address;
  std::string mid;
  Nanos delay{0};          // from a timestamp's instant to its first packet
  Nanos read_offset{0};    // of a picture: TROFF
  std::string sender;      // its address, in place of the session's origin
  std::string duplicates;  // the mid of the stream whose second leg this is (ST 2022-7)
  Colorimetry colour = {};
};

struct SdpSession {
  std::string name;
  std::uint64_t id = 0;
  std::string origin;           // the sender's address
  std::string reference_clock;  // as ts-refclk has it
  std::uint64_t version = 1;
  std::string information;
};

inline constexpr std::string_view kPtpVersion = "IEEE1588-2008";
inline constexpr int kPtpDomain = 127;  // of the plant's links

// The plant's one clock, as IS-04 and as ts-refclk name it.
std::string grandmaster_id(const Plant& plant);
std::string reference_clock(const Plant& plant);

std::string write_sdp(const SdpSession& session, std::span<const SdpStream> streams);

}  // namespace fabric
