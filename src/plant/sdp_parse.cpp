// SDP syntax. Real files differ in line ends, spacing and case, and in what they put at session level.
#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>

#include "plant/sdp.h"
#include "plant/units.h"

namespace fabric {
namespace {

constexpr std::size_t kMaxSdpBytes = 65'536;

using Words = std::vector<std::string_view>;

std::string lower(std::string_view text) {
  return boost::to_lower_copy(std::string(text), std::locale::classic());
}

Words words(std::string_view text) {
  Words all = split(text, ' ');
  std::erase(all, "");
  return all;
}

// The text before and after the first of these characters.
std::pair<std::string_view, std::string_view> cut(std::string_view text, std::string_view separators) {
  const std::size_t at = text.find_first_of(separators);
  return {trim(text.substr(0, at)), at == std::string_view::npos ? "" : trim(text.substr(at + 1))};
}

SdpMedia read_media(std::string_view value, const SdpMedia& session) {
  const Words parts = words(value);
  if (parts.size() < 4) throw SdpError("m= needs a type, a port, a protocol and a payload type");
  if (!parts[2].starts_with("RTP/AVP"))
    throw SdpError(fmt::format("the protocol {} is not supported", parts[2]));
  SdpMedia media{.type = lower(parts[0]), .address = session.address};
  media.address.port = parse_whole(cut(parts[1], "/").first, 65'535);
  media.address.payload_type = parse_whole(parts[3], 127);
  return media;
}

void read_connection(std::string_view value, SdpMedia& media) {
  const Words parts = words(value);
  if (parts.size() != 3) throw SdpError("c= needs a network type, an address type and an address");
  media.address.address = cut(parts[2], "/").first;
}

void read_rtpmap(std::string_view value, SdpMedia& media) {
  const Words parts = split(value, '/');
  if (parts.size() < 2) throw SdpError("rtpmap needs an encoding and a clock rate");
  media.encoding = parts[0];
  media.clock_rate = parse_whole(parts[1]);
  if (parts.size() > 2) media.channels = parse_whole(parts[2]);
}

void read_attribute(std::string_view line, SdpMedia& media) {
  const auto [written, value] = cut(line, ":");
  const std::string name = lower(written);
  if (name != "rtpmap" && name != "fmtp") {
    media.attributes.emplace(name, value);
    return;
  }
  const auto [payload_type, rest] = cut(value, " \t");
  if (parse_whole(payload_type, 127) != media.address.payload_type) return;
  if (name == "rtpmap") return read_rtpmap(rest, media);
  for (const std::string_view parameter : split(rest, ';')) {
    const auto [key, setting] = cut(parameter, "=");
    if (!key.empty()) media.parameters.emplace(lower(key), setting);
  }
}

// Such as "direct=963214424 rate=48000" (RFC 7273). Any other kind of clock has no offset.
void read_media_clock(SdpMedia& media) {
  const auto clock = media.attributes.find("mediaclk");
  if (clock == media.attributes.end()) return;
  const auto [kind, offset] = cut(cut(clock->second, " ").first, "=");
  std::int64_t ticks = 0;
  if (kind == "direct") std::from_chars(offset.begin(), offset.end(), ticks);
  media.address.epoch_timestamp = static_cast<std::uint32_t>(ticks);
}

}  // namespace

std::vector<SdpMedia> parse_sdp(std::string_view text) {
  if (text.size() > kMaxSdpBytes) throw SdpError("an SDP may be 64 KiB at most");
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  if (!trim(text).starts_with("v=0")) throw SdpError("an SDP starts with v=0, in UTF-8");
  SdpMedia session{.address = {.address = ""}};
  std::vector<SdpMedia> sections;
  int number = 0;
  for (const std::string_view line : split(text, '\n')) {
    ++number;
    if (line.empty()) continue;
    try {
      if (line.size() < 2 || line[1] != '=') throw SdpError("expected a letter and =");
      if (line[0] == 'm') sections.push_back(read_media(line.substr(2), session));
      SdpMedia& current = sections.empty() ? session : sections.back();
      if (line[0] == 'c') read_connection(line.substr(2), current);
      if (line[0] == 'a') read_attribute(line.substr(2), current);
    } catch (const std::invalid_argument& error) {
      throw SdpError(fmt::format("SDP line {}: {}", number, error.what()));
    }
  }
  if (sections.empty()) throw SdpError("the SDP has no m= line");
  for (SdpMedia& media : sections) {
    if (media.address.address.empty()) throw SdpError(fmt::format("the SDP's {} has no c= line", media.type));
    media.attributes.insert(session.attributes.begin(), session.attributes.end());
    read_media_clock(media);
  }
  return sections;
}

}  // namespace fabric
