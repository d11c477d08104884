// SDP syntax. Real files differ in line ends, spacing and case, and in what they put at session level.
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>

#include "plant/sdp.h"
#include "plant/units.h"

namespace fabric {
namespace {

constexpr std::size_t kMaxSdpBytes = 65'536;

using Words = std::vector<std::string_view>;

// The session or one of its media, with the attributes that may come more than once.
struct Section {
  SdpMedia media;
  std::vector<Words> filters;
  std::vector<Words> groups;
};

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

void read_attribute(std::string_view line, Section& section) {
  SdpMedia& media = section.media;
  const auto [written, value] = cut(line, ":");
  const std::string name = lower(written);
  if (name == "source-filter") section.filters.push_back(words(value));
  if (name == "group") section.groups.push_back(words(value));
  if (name == "ssrc-group" && value.starts_with("DUP ")) media.sent_twice = true;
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

// Such as "id=a direct=963214424 rate=48000" (RFC 7273). Any other kind of clock has no offset.
void read_media_clock(SdpMedia& media) {
  const auto clock = media.attributes.find("mediaclk");
  if (clock == media.attributes.end()) return;
  std::int64_t ticks = 0;
  for (const std::string_view word : words(clock->second)) {
    const auto [kind, offset] = cut(word, "=");
    if (kind == "direct") std::from_chars(offset.begin(), offset.end(), ticks);
  }
  media.address.epoch_timestamp = static_cast<std::uint32_t>(ticks);
}

// A filter reads: incl IN IP4 GROUP SENDER..., or excl (RFC 4570). A section's own override the session's.
// Those for its group apply. If its own are all for other addresses, as behind a NAT, the first does if it
// includes.
void read_senders(Section& section, const Section& session) {
  constexpr std::size_t kFirstSender = 4;
  SdpMedia& media = section.media;
  std::vector<Words> filters = section.filters.empty() ? session.filters : section.filters;
  std::erase_if(filters,
                [&](const Words& filter) { return filter.size() <= kFirstSender || filter[2] == "IP6"; });
  const auto is_anothers = [&](const Words& filter) {
    return filter[3] != "*" && cut(filter[3], "/").first != media.address.address;
  };
  const auto excludes = [](const Words& filter) { return boost::iequals(filter.front(), "excl"); };
  if (!section.filters.empty() && !filters.empty() && !excludes(filters.front()) &&
      std::ranges::all_of(filters, is_anothers)) {
    filters.resize(1);
  } else {
    std::erase_if(filters, is_anothers);
  }
  for (const Words& filter : filters) {
    std::vector<std::string>& hosts = excludes(filter) ? media.barred : media.senders;
    for (const std::string_view host : std::span(filter).subspan(kFirstSender)) {
      if (std::ranges::count(hosts, host) == 0) hosts.emplace_back(host);
    }
  }
  if (std::ranges::count(media.senders, kAnyHost) != 0) media.senders.clear();
  std::erase(media.barred, kAnyHost);
  media.address.senders = hosts_of(media.senders);
  media.address.barred = hosts_of(media.barred);
}

// A group reads: DUP MID MID. A session may have one for each essence, and groups of other kinds.
void read_duplicates(SdpMedia& media, const std::vector<Words>& groups) {
  const auto mid = media.attributes.find("mid");
  if (mid == media.attributes.end()) return;
  for (const Words& group : groups) {
    if (std::ranges::count(group, mid->second) != 0 && group.front() == "DUP")
      media.duplicates.assign(group.begin() + 1, group.end());
  }
}

}  // namespace

std::vector<SdpMedia> parse_sdp(std::string_view text) {
  if (text.size() > kMaxSdpBytes) throw SdpError("an SDP may be 64 KiB at most");
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  if (!trim(text).starts_with("v=0")) throw SdpError("an SDP starts with v=0, in UTF-8");
  if (text.find('\n') == std::string_view::npos && text.find('\r') != std::string_view::npos)
    throw SdpError("an SDP's lines end in CRLF or LF, and not in CR alone");
  Section session{{.address = {.address = ""}}};
  std::vector<Section> sections;
  int number = 0;
  for (const std::string_view line : split(text, '\n')) {
    ++number;
    if (line.empty()) continue;
    try {
      if (line.size() < 2 || line[1] != '=') throw SdpError("expected a letter and =");
      if (line[0] == 'm') sections.push_back({read_media(line.substr(2), session.media)});
      Section& current = sections.empty() ? session : sections.back();
      if (line[0] == 'c') read_connection(line.substr(2), current.media);
      if (line.starts_with("b=AS:")) std::from_chars(line.begin() + 5, line.end(), current.media.kbit_rate);
      if (line[0] == 'a') read_attribute(line.substr(2), current);
    } catch (const std::invalid_argument& error) {
      throw SdpError(fmt::format("SDP line {}: {}", number, error.what()));
    }
  }
  if (sections.empty()) throw SdpError("the SDP has no m= line");
  std::vector<SdpMedia> all;
  all.reserve(sections.size());
  for (Section& section : sections) {
    SdpMedia& media = section.media;
    if (media.address.address.empty()) throw SdpError(fmt::format("the SDP's {} has no c= line", media.type));
    media.attributes.insert(session.media.attributes.begin(), session.media.attributes.end());
    read_media_clock(media);
    read_senders(section, session);
    read_duplicates(media, section.groups.empty() ? session.groups : section.groups);
    all.push_back(std::move(media));
  }
  return all;
}

}  // namespace fabric
