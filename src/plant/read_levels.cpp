// The levels of a source or destination: their formats and edge addresses.
#include <fmt/format.h>

#include "plant/coded.h"
#include "plant/describe.h"
#include "plant/load.h"
#include "plant/networks.h"
#include "plant/sdp.h"
#include "plant/sections.h"
#include "plant/timing.h"
#include "plant/units.h"

namespace fabric::plant_file {
namespace {

constexpr std::int64_t kMostCodedBitRate = 8'000'000'000;  // 4320p60 at 4 bits a pixel
constexpr std::size_t kMostCodedFrameBytes = 32 << 20;  // its packets fit in half of RTP's sequence numbers

Keys format_keys(Essence essence, bool from_sdp) {
  if (from_sdp && essence == Essence::video) return {"packets_per_frame", "max_bit_rate", "width", "height"};
  if (from_sdp) return {"packet_time"};
  if (essence == Essence::video)
    return {"format", "width",        "height",      "depth",   "interlaced", "packets_per_frame",
            "codec",  "max_bit_rate", "black_frame", "profile", "level",      "sublevel"};
  if (essence == Essence::audio) return {"format", "channels", "encoding", "packet_time"};
  return {};
}

void read_picture(const Fields& level, Format& format) {
  format.width = level.integer("width", 2, kMaxPictureSide);
  format.height = level.integer("height", 1, kMaxPictureSide);
  format.depth = level.choice("depth", {"8", "10"}) == 0 ? 8 : 10;
  format.interlaced = level.flag("interlaced", false);
  if (format.width % 2 != 0) level.fail("width", "4:2:2 needs an even width");
  if (format.interlaced && format.height % 2 != 0) level.fail("height", "two fields need an even height");
  Keys codecs;
  for (const CodecNames& names : kCodecNames) codecs.push_back(names.key);
  format.codec = static_cast<Codec>(level.choice("codec", codecs));
  if (format.codec == Codec::h264) format.depth = 8;  // any may follow any other
}

// An SDP of H.264 need not give the picture's size, and any may leave out the bit rate.
void read_coding(LevelSpec& level) {
  const Fields& fields = level.fields;
  Format& format = level.format;
  if (format.width == 0) {
    format.width = fields.integer("width", 2, kMaxPictureSide);
    format.height = fields.integer("height", 2, kMaxPictureSide);
  }
  for (const auto& [key, side] : {std::pair("width", format.width), {"height", format.height}}) {
    if (fields.integer(key, 1, kMaxPictureSide, side) != side)
      fields.fail(key, fmt::format("its SDP says {}", side));
  }
  for (const char* key : {"profile", "level", "sublevel"}) {
    if (!fields.has(key)) continue;
    if (format.codec != Codec::jpeg_xs) fields.fail(key, "it is for JPEG XS only");
    if (!is_sdp_token(level.colour.coding[key] = fields.text(key)))
      fields.fail(key, "write it as an SDP does, such as High444.12, 2k-1 or Sublev3bpp");
  }
  if (!format.compressed()) {
    for (const char* key : {"max_bit_rate", "black_frame"}) {
      if (fields.has(key)) fields.fail(key, "it is for compressed pictures only: state a codec");
    }
    return;
  }
  if (fields.has("packets_per_frame")) fields.fail("packets_per_frame", "it is for raw pictures only");
  if (format.codec == Codec::h264 && (format.width | format.height) % 2 != 0)
    fields.fail("height", "H.264 needs an even width and height");
  if (fields.has("max_bit_rate") || format.max_bit_rate == 0)
    format.max_bit_rate = fields.parsed("max_bit_rate", parse_bit_rate);
  // Even a plain grey picture takes a byte for each macroblock.
  const auto rate_of = [&](std::size_t bytes) {
    return scale_ceil(8 * bytes, format.rate.num, format.rate.den);
  };
  const std::int64_t least = rate_of(format.macroblocks());
  const std::int64_t most = std::min(kMostCodedBitRate, rate_of(kMostCodedFrameBytes));
  if (format.max_bit_rate < least || format.max_bit_rate > most) {
    fields.fail("max_bit_rate", fmt::format("this picture takes from {} kbit/s to {} Mbit/s",
                                            scale_ceil(least, 1, 1000), most / 1'000'000));
  }
}

std::string why_refused(const wire::FrameVerdict& verdict, const Format& format) {
  if (verdict.fault == wire::FrameFault::oversized) return "it is larger than max_bit_rate allows";
  if (verdict.fault != wire::FrameFault::other_picture)
    return fmt::format("it is not one whole {} frame that a receiver can start on",
                       names_of(format.codec).title);
  return fmt::format("its picture, of {}x{}, is not {}", verdict.width, verdict.height, describe(format));
}

// It is checked as a stream's frames are, since a receiver must cut to it as to those.
void read_black_frame(const Attachments& attached, LevelSpec& level) {
  const std::string file = level.fields.text("black_frame");
  try {
    wire::CodedFrame frame = attached.read_binary(file);
    const wire::FrameVerdict verdict = wire::admit_frame(level.format, {}, frame);
    if (verdict.fault != wire::FrameFault::none)
      throw std::invalid_argument(why_refused(verdict, level.format));
    level.black_frame = SharedList(std::move(frame));
  } catch (const std::invalid_argument& error) {
    level.fields.fail("black_frame", fmt::format("{}: {}", attached.path(file), error.what()));
  } catch (const PlantError& error) {
    level.fields.fail("black_frame", error.what());
  }
}

void read_packet_sizes(const Fields& level, std::size_t room, Format& format) {
  if (format.essence == Essence::video) {
    const auto fewest = static_cast<std::uint32_t>(packets_per_frame(format, room));
    format.packets_per_frame = fewest;
    if (format.compressed()) return;
    format.packets_per_frame =
        level.integer("packets_per_frame", 1, format.width / 2 * format.height, fewest);
    if (format.interlaced && format.packets_per_frame % 2 != 0) {
      level.fail("packets_per_frame", "two fields need an even number of packets");
    }
  } else if (format.essence == Essence::audio) {
    const Nanos time = level.duration("packet_time", 20us, 10ms, std::min<Nanos>(1ms, format.packet_time()));
    format.samples_per_packet = samples_in(time);
  }
}

EdgeAddress parse_edge_address(const std::string& text) {
  const std::vector<std::string_view> parts = split(text, ':');
  EdgeAddress edge{.port = static_cast<std::uint16_t>(parse_whole(parts.back(), 65'534))};
  if (parts.size() > 2 || edge.port == 0)
    throw std::invalid_argument(fmt::format("\"{}\" is not PORT or ADDRESS:PORT", text));
  if (parts.size() == 2) edge.address = checked_address(std::string(parts[0]));
  return edge;
}

void read_format(LevelSpec& level) {
  if (level.format.essence == Essence::video) read_picture(level.fields, level.format);
  if (level.format.essence == Essence::audio) {
    level.format.channels = level.fields.integer("channels", 1, kMaxChannels, 2);
    level.format.sample_bytes = 2 + level.fields.choice("encoding", {"L16", "L24"});
  }
}

// The other section of a DUP group, unless it is sent to a host outside the plant, if that is given.
std::optional<EdgeAddress> second_leg(std::span<const SdpMedia> sections, const SdpMedia& first,
                                      const Plant* plant) {
  for (const SdpMedia& other : sections) {
    if (&other == &first || first.duplicates.empty() || other.duplicates != first.duplicates) continue;
    if (other.address.port == 0) continue;  // it is turned off
    const std::string& address = other.address.address;
    const auto listens = [&](const Process& process) {
      return interface_in(process, Plane::blue).address == address;
    };
    if (plant == nullptr || is_multicast(address) || std::ranges::any_of(plant->processes, listens))
      return other.address;
  }
  return std::nullopt;
}

// Takes the first section of the level's essence, since a sender may describe all its streams in one file.
void read_sdp_file(const Attachments& attached, const Plant& plant, LevelSpec& level) {
  const std::string file = level.fields.text("sdp");
  try {
    const std::vector<SdpMedia> sections = parse_sdp(attached.read(file));
    const auto media = std::ranges::find(sections, level.format.essence, essence_of);
    if (media == sections.end()) throw SdpError(fmt::format("it describes no {}", level.name));
    const Format format = format_of(*media, level.format.rate);
    if (format.rate != level.format.rate) {
      throw SdpError(fmt::format("it has {} frames/s, but the source's rate is {}", describe(format.rate),
                                 describe(level.format.rate)));
    }
    level.format = format;
    level.colour = colorimetry_of(*media);
    level.edge = media->address;
    level.sent_twice = media->sent_twice;
    level.filters_by_name = std::ranges::any_of(sections, [&](const SdpMedia& each) {
      return essence_of(each) == format.essence &&
             each.senders.size() + each.barred.size() !=
                 each.address.senders.size() + each.address.barred.size();
    });
    level.second_edge = second_leg(sections, *media, level.fields.has("input") ? nullptr : &plant);
    if (level.fields.has("input")) return;
    for (const auto& leg : {level.edge, level.second_edge}) {
      if (leg) parse_edge_address(fmt::format("{}:{}", leg->address, leg->port));
    }
  } catch (const std::invalid_argument& error) {
    level.fields.fail("sdp", fmt::format("{}: {}", attached.path(file), error.what()));
  } catch (const PlantError& error) {
    level.fields.fail("sdp", error.what());
  }
}

// A source filter is for one address. `own` is what the SDP says of this leg, and `other` of the other.
EdgeAddress filter_for(const std::string& address, const std::optional<EdgeAddress>& own,
                       const std::optional<EdgeAddress>& other) {
  if (own && (own->address == address || (address == "0.0.0.0" && !is_multicast(own->address)))) return *own;
  return other && other->address == address ? *other : EdgeAddress{};
}

void read_legs(std::string_view key, LevelSpec& level) try {
  const std::vector<std::string> legs = level.fields.names(key);
  if (legs.size() > 2) level.fields.fail(key, "give one address, or two: red's and then blue's");
  const std::array in_sdp{level.edge, level.second_edge};
  const EdgeAddress first =
      level.edge.value_or(EdgeAddress{.payload_type = usual_payload_type(level.format.essence)});
  const EdgeAddress second = std::exchange(level.second_edge, {}).value_or(first);
  for (std::size_t leg = 0; leg < legs.size(); ++leg) {
    EdgeAddress& given = (leg == 0 ? level.edge : level.second_edge).emplace(parse_edge_address(legs[leg]));
    const EdgeAddress& described = leg == 0 ? first : second;
    given.payload_type = described.payload_type;
    given.epoch_timestamp = described.epoch_timestamp;
    const EdgeAddress filter = filter_for(given.address, in_sdp[leg], in_sdp[1 - leg]);
    given.senders = filter.senders;
    given.barred = filter.barred;
  }
} catch (const std::invalid_argument& error) {
  level.fields.fail(key, error.what());
}

void read_edge(std::string_view key, LevelSpec& level) {
  if (level.fields.has(key)) read_legs(key, level);
  for (std::optional<EdgeAddress>* each : {&level.edge, &level.second_edge}) {
    if (!*each) continue;
    EdgeAddress& leg = **each;
    leg.payload_type = level.fields.integer("payload_type", 96, 127, leg.payload_type);
    if (level.fields.has("burst")) leg.burst_ms = level.fields.duration("burst", 0ms, 16ms, 0ms) / 1ms;
  }
  if (level.second_edge) level.second_edge->plane = Plane::blue;
  if (!level.second_edge && level.sent_twice) level.second_edge = level.edge;
}

// The largest RTP packet that every media link carries.
std::size_t plant_packet_room(const Plant& plant) {
  std::size_t room = kMaxRtpBytes;
  for (const Link& link : plant.links) {
    if (link.media) room = std::min(room, packet_room(link));
  }
  return room;
}

void check_packet_size(const LevelSpec& level, std::size_t room) {
  const std::size_t bytes = largest_packet(level.format);
  if (bytes <= room || level.format.essence == Essence::data) return;
  level.fields.fail(level.format.essence == Essence::video ? "packets_per_frame" : "packet_time",
                    fmt::format("{} would need packets of {} bytes, and {} {}", describe(level.format), bytes,
                                room < kMaxRtpBytes ? "the smallest link mtu leaves" : "the limit is", room));
}

}  // namespace

std::vector<LevelSpec> read_levels(const Fields& entry, const Keys& extra, std::string_view edge_key,
                                   const Attachments& attached, const Plant& plant) {
  const Rate rate = entry.has("rate") ? entry.parsed("rate", parse_rate) : plant.house_rate;
  const std::size_t room = plant_packet_room(plant);
  std::vector<LevelSpec> levels;
  for (const std::string_view name : kLevelNames) {
    if (!entry.is_on(name)) continue;
    const Essence essence = name == "video"  ? Essence::video
                            : name == "data" ? Essence::data
                                             : Essence::audio;
    LevelSpec level{entry.level(name), std::string(name), {.essence = essence, .rate = rate}};
    const Fields& fields = level.fields;
    Keys keys = format_keys(essence, fields.has("sdp"));
    keys.insert(keys.end(), extra.begin(), extra.end());
    fields.allow_only(keys);
    if (fields.has("sdp")) {
      read_sdp_file(attached, plant, level);
    } else {
      read_format(level);
    }
    if (essence == Essence::video) read_coding(level);
    if (edge_key == "output" && fields.has("black_frame")) read_black_frame(attached, level);
    read_edge(edge_key, level);
    read_packet_sizes(fields, room, level.format);
    check_packet_size(level, room);
    levels.push_back(std::move(level));
  }
  if (levels.empty()) entry.fail("name", "it has no video, audio or data");
  return levels;
}

}  // namespace fabric::plant_file
