// What a media section means under ST 2110-20, -22, -30 and -40, in both directions.
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/crc.hpp>
#include <cmath>

#include "base/wire/h264.h"
#include "plant/coded.h"
#include "plant/record.h"
#include "plant/sdp.h"
#include "plant/units.h"

namespace fabric {
namespace {

bool is(const SdpMedia& media, std::string_view encoding) {
  return boost::iequals(media.encoding, encoding, std::locale::classic());
}

void require(bool supported, std::string_view what, std::string_view instead) {
  if (!supported) throw SdpError(fmt::format("{} is not supported (only {})", what, instead));
}

const std::string& parameter(const SdpMedia& media, const std::string& name) {
  const auto found = media.parameters.find(name);
  if (found == media.parameters.end()) throw SdpError(fmt::format("the video's fmtp has no {}", name));
  return found->second;
}

void read_picture(const SdpMedia& media, Format& format) {
  const std::string& sampling = parameter(media, "sampling");
  require(sampling == "YCbCr-4:2:2", "sampling " + sampling, "YCbCr-4:2:2");
  const std::string& depth = parameter(media, "depth");
  require(depth == "8" || depth == "10", "depth " + depth, "8 and 10");
  format.depth = parse_whole(depth);
  format.width = parse_whole(parameter(media, "width"));
  format.height = parse_whole(parameter(media, "height"));
  format.interlaced = media.parameters.contains("interlace");
  const bool even = format.width % 2 == 0 && (!format.interlaced || format.height % 2 == 0);
  require(even && std::min(format.width, format.height) > 0 &&
              std::max(format.width, format.height) <= kMaxPictureSide,
          fmt::format("the size {}x{}", format.width, format.height),
          fmt::format("even widths, equal fields and sides up to {}", kMaxPictureSide));
}

void read_h264(const SdpMedia& media, Format& format) {
  if (const auto mode = media.parameters.find("packetization-mode"); mode != media.parameters.end())
    require(mode->second == "0" || mode->second == "1", "packetization-mode " + mode->second, "0 and 1");
  wire::h264::PictureSize size;
  if (media.parameters.contains("sprop-parameter-sets")) {
    for (const auto& [key, unit] : parse_parameter_sets(parameter(media, "sprop-parameter-sets")))
      size = wire::h264::picture_size(unit).value_or(size);
  }
  if (media.parameters.contains("width"))
    size = {parse_whole(parameter(media, "width")), parse_whole(parameter(media, "height"))};
  require((size.width == 0) == (size.height == 0) && std::max(size.width, size.height) <= kMaxPictureSide,
          fmt::format("the size {}x{}", size.width, size.height),
          fmt::format("sides up to {}", kMaxPictureSide));
  format.width = size.width;
  format.height = size.height;
  format.interlaced = media.parameters.contains("interlace");
}

void read_sound(const SdpMedia& media, Format& format) {
  require(media.channels > 0 && media.channels <= kMaxChannels,
          fmt::format("{}-channel audio", media.channels), fmt::format("1 to {} channels", kMaxChannels));
  format.channels = media.channels;
  format.sample_bytes = is(media, "L24") ? 3 : 2;
  if (const auto time = media.attributes.find("ptime"); time != media.attributes.end()) {
    format.samples_per_packet =
        std::lround(std::clamp(parse_number(time->second) * kSampleRate / 1000, 1.0, 48'000.0));
  }
}

Format read_format(const SdpMedia& media, Rate rate) {
  Format format{.essence = essence_of(media), .rate = rate};
  const bool audio = format.essence == Essence::audio;
  const std::string name = media.encoding.empty()
                               ? fmt::format("payload type {} with no rtpmap", media.address.payload_type)
                               : "the encoding " + media.encoding;
  const auto* codec =
      std::ranges::find_if(kCodecNames, [&](const CodecNames& each) { return is(media, each.encoding); });
  require(
      audio ? is(media, "L16") || is(media, "L24") : codec != std::end(kCodecNames) || is(media, "smpte291"),
      name, "raw, jxsv, H264, L16, L24 and smpte291");
  require(media.clock_rate == clock_rate(format.essence),
          fmt::format("{} at {} Hz", media.encoding, media.clock_rate),
          fmt::format("{} Hz", clock_rate(format.essence)));
  if (media.parameters.contains("exactframerate"))
    format.rate = parse_rate(parameter(media, "exactframerate"));
  if (format.essence == Essence::video) {
    format.codec = static_cast<Codec>(codec - kCodecNames);
    format.codec == Codec::h264 ? read_h264(media, format) : read_picture(media, format);
    if (format.compressed()) format.max_bit_rate = std::int64_t{1000} * media.kbit_rate;
  }
  if (audio) read_sound(media, format);
  return format;
}

std::string connection_lines(const SdpStream& stream, const std::string& origin) {
  const std::string& address = stream.address.address;
  const std::string bandwidth =
      stream.format.compressed() ? fmt::format("b=AS:{}\r\n", transport_kbit_rate(stream.format)) : "";
  if (!is_multicast(address)) return fmt::format("c=IN IP4 {}\r\n{}", address, bandwidth);
  return fmt::format("c=IN IP4 {0}/{1}\r\n{3}a=source-filter: incl IN IP4 {0} {2}\r\n", address,
                     kMulticastHops, origin, bandwidth);
}

std::string colour_parameters(const Colorimetry& colour) {
  const Colorimetry usual;
  std::string text = fmt::format("colorimetry={}; ", colour.colorimetry);
  if (colour.transfer != usual.transfer) text += fmt::format("TCS={}; ", colour.transfer);
  if (colour.range != usual.range) text += fmt::format("RANGE={}; ", colour.range);
  return text;
}

// H.264 states its profile, sampling and colour in each frame, and they may change at a cut.
std::string codec_parameters(const SdpStream& stream) {
  if (stream.format.codec == Codec::h264) return "packetization-mode=1; ";
  const Colorimetry& colour = stream.colour;
  std::string text = "packetmode=0; ";
  for (const auto& [name, value] : colour.coding) text += fmt::format("{}={}; ", name, value);
  return text + fmt::format("sampling=YCbCr-4:2:2; depth={}; colorimetry={}; TCS={}; RANGE={}; ",
                            stream.format.depth, colour.colorimetry, colour.transfer, colour.range);
}

std::string encoding_lines(const SdpStream& stream) {
  const Format& format = stream.format;
  const int type = stream.address.payload_type;
  const std::string timing = fmt::format("TSMODE=SAMP; TSDELAY={}", stream.delay / 1us);
  if (format.essence == Essence::audio) {
    const std::string order = format.channels > 2    ? fmt::format("U{:02}", format.channels)
                              : format.channels == 2 ? "ST"
                                                     : "M";
    return fmt::format(
        "a=rtpmap:{0} L{1}/48000/{2}\r\na=fmtp:{0} channel-order=SMPTE2110.({3}); {4}\r\na=ptime:{5:.3g}\r\n",
        type, 8 * format.sample_bytes, format.channels, order, timing,
        format.samples_per_packet * 1000.0 / kSampleRate);
  }
  const std::string rate = format.rate.den == 1 ? fmt::to_string(format.rate.num)
                                                : fmt::format("{}/{}", format.rate.num, format.rate.den);
  if (format.essence == Essence::data) {
    return fmt::format(
        "a=rtpmap:{0} smpte291/90000\r\na=fmtp:{0} exactframerate={1}; SSN=ST2110-40:2018; {2}\r\n", type,
        rate, timing);
  }
  const std::string_view scan = !format.interlaced        ? ""
                                : stream.colour.segmented ? "interlace; segmented; "
                                                          : "interlace; ";
  if (format.compressed()) {
    return fmt::format(
        "a=rtpmap:{0} {1}/90000\r\na=fmtp:{0} {2}width={3}; height={4}; exactframerate={5}; {6}"
        "SSN=ST2110-22:2019; TP=2110TPW; {7}\r\n",
        type, names_of(format.codec).encoding, codec_parameters(stream), format.width, format.height, rate,
        scan, timing);
  }
  return fmt::format(
      "a=rtpmap:{0} raw/90000\r\na=fmtp:{0} sampling=YCbCr-4:2:2; width={1}; height={2}; exactframerate={3}; "
      "depth={4}; {5}{8}PM=2110GPM; SSN=ST2110-20:2017; TP=2110TPW; TROFF={7}; {6}\r\n",
      type, format.width, format.height, rate, format.depth, scan, timing, stream.read_offset / 1us,
      colour_parameters(stream.colour));
}

}  // namespace

Essence essence_of(const SdpMedia& media) {
  if (media.type == "audio") return Essence::audio;
  return is(media, "smpte291") ? Essence::data : Essence::video;
}

Format format_of(const SdpMedia& media, Rate rate) {
  try {
    return read_format(media, rate);
  } catch (const std::invalid_argument& error) {
    throw SdpError(error.what());
  }
}

Format format_offered(const SdpMedia& media, const Format& level) {
  Format format = format_of(media, level.rate);
  if (format.codec == Codec::h264 && !media.parameters.contains("width"))
    format.interlaced = level.interlaced;
  if (format.compressed() && format.width == 0)
    std::tie(format.width, format.height) = std::pair(level.width, level.height);
  format.max_bit_rate -= format.max_bit_rate / 10;  // the most that senders allow for headers
  return format;
}

bool is_sdp_token(std::string_view text) {
  const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '.'; };
  return !text.empty() && std::ranges::all_of(text, is_plain);
}

Colorimetry colorimetry_of(const SdpMedia& media) {
  Colorimetry colour;
  const auto read = [&](const std::string& name, std::string& value) {
    const auto found = media.parameters.find(name);
    const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-'; };
    if (found != media.parameters.end() && !found->second.empty() &&
        std::ranges::all_of(found->second, is_plain))
      value = boost::to_upper_copy(found->second);
  };
  read("colorimetry", colour.colorimetry);
  read("tcs", colour.transfer);
  read("range", colour.range);
  colour.segmented = media.parameters.contains("interlace") && media.parameters.contains("segmented");
  if (colour.colorimetry == "BT709-2" || colour.colorimetry == "BT601-5")  // as RFC 4175 spells them
    colour.colorimetry.erase(colour.colorimetry.find('-'));
  for (const auto& [name, value] : media.parameters) {
    const bool of_profile = name == "profile" || name == "level" || name == "sublevel";
    if (is(media, "jxsv") ? of_profile && is_sdp_token(value)
                          : is(media, "H264") && name == "sprop-parameter-sets")
      colour.coding[name] = value;
  }
  return colour;
}

// ST 2110-20 has no word for a range that is not known, so a mixed one is left out.
Colorimetry common_colour(const Plant& plant, const Format& level, const SpareColours& spares) {
  std::optional<Colorimetry> common;
  for (FlowId id = 0; id < plant.flows.size(); ++id) {
    const Flow& flow = plant.flows[id];
    if (flow.removed || !can_feed(flow.format, level)) continue;
    const Colorimetry& colour = spares.contains(id) ? spares.at(id) : flow.colour;
    if (!common) common = colour;
    if (common->colorimetry != colour.colorimetry) common->colorimetry = "UNSPECIFIED";
    if (common->transfer != colour.transfer) common->transfer = "UNSPECIFIED";
    if (common->range != colour.range) common->range = Colorimetry().range;
    if (common->coding != colour.coding) common->coding.clear();
  }
  if (common) common->segmented = false;  // an output gives each field its own timestamp
  return common.value_or(Colorimetry());
}

// Streams that name one grandmaster share a clock. Any process may come to lead, and the time runs on when it
// does, so the identity is the plant's, made from what no change to a running plant can alter.
std::string grandmaster_id(const Plant& plant) {
  const std::string identity = fmt::format("{} {}", plant.name, fingerprint(plant));
  boost::crc_32_type crc;
  crc.process_bytes(identity.data(), identity.size());
  const std::uint32_t sum = crc.checksum();
  return fmt::format("02-fa-{:02x}-ff-fe-{:02x}-{:02x}-{:02x}", sum >> 24, sum >> 16 & 0xFF, sum >> 8 & 0xFF,
                     sum & 0xFF);
}

std::string reference_clock(const Plant& plant) {
  return fmt::format("ptp={}:{}:{}", kPtpVersion, boost::to_upper_copy(grandmaster_id(plant)), kPtpDomain);
}

std::string write_sdp(const SdpSession& session, std::span<const SdpStream> streams) {
  std::string name = session.name;
  std::ranges::replace_if(
      name, [](unsigned char c) { return c < ' '; }, ' ');
  std::string text = fmt::format("v=0\r\no=- {} {} IN IP4 {}\r\ns={}\r\n", session.id, session.version,
                                 session.origin, name);
  if (!session.information.empty()) text += fmt::format("i={}\r\n", session.information);
  text += "t=0 0\r\n";
  for (const SdpStream& stream : streams) {
    if (!stream.duplicates.empty())
      text += fmt::format("a=group:DUP {} {}\r\n", stream.duplicates, stream.mid);
  }
  for (const SdpStream& stream : streams) {
    text += fmt::format("m={} {} RTP/AVP {}\r\n{}{}a=ts-refclk:{}\r\na=mediaclk:direct=0\r\na=mid:{}\r\n",
                        stream.format.essence == Essence::audio ? "audio" : "video", stream.address.port,
                        stream.address.payload_type,
                        connection_lines(stream, stream.sender.empty() ? session.origin : stream.sender),
                        encoding_lines(stream), session.reference_clock, stream.mid);
  }
  return text;
}

}  // namespace fabric
