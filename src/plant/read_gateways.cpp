// The [[gateway]] entries.
#include <fmt/format.h>

#include <map>

#include "plant/gateways.h"
#include "plant/sections.h"
#include "plant/units.h"

namespace fabric {
namespace plant_file {
namespace {

// The text is not quoted back, for it may be a pasted URL with a passphrase in it.
SrtSpec parse_srt_address(const std::string& text) {
  const std::vector<std::string_view> parts = split(text, ':');
  if (parts.size() > 2 || text.find_first_not_of("0123456789.:") != std::string::npos ||
      parse_whole(parts.back(), 65'535) == 0)
    throw std::invalid_argument("it is not PORT or ADDRESS:PORT");
  return {.address = parts.size() == 2 ? checked_address(std::string(parts[0])) : "127.0.0.1",
          .port = static_cast<std::uint16_t>(parse_whole(parts.back()))};
}

// A backup's own keys begin with `prefix`, and it shares the rest.
SrtSpec read_srt(const Fields& entry, const std::string& prefix = "") {
  const std::string listen = prefix + "listen";
  SrtSpec srt = entry.parsed(entry.has(listen) ? listen : prefix + "call", parse_srt_address);
  srt.listens = entry.has(listen);
  if (entry.is_on("passphrase_file")) {
    srt.passphrase_file = entry.text("passphrase_file");
    if (srt.passphrase_file.empty()) entry.fail("passphrase_file", "it is empty");
  }
  if (srt.listens && !srt.address.starts_with("127.") && !entry.has("passphrase_file"))
    entry.fail(listen, "anyone could call it: give a passphrase_file, or set that to false");
  srt.stream_id = entry.text(prefix + "stream_id", "");
  srt.latency = entry.duration("latency", 20ms, 8s, 120ms);
  srt.buffer = entry.duration("buffer", 20ms, 1s, 100ms);
  srt.hevc = entry.choice("codec", {"h264", "hevc"}) == 1;
  srt.bit_rate = entry.has("bit_rate") ? entry.parsed("bit_rate", parse_bit_rate) : 8'000'000;
  if (srt.bit_rate < 100'000 || srt.bit_rate > 200'000'000)
    entry.fail("bit_rate", "it takes from 100 kbit/s to 200 Mbit/s");
  srt.callers = entry.integer("callers", 1, 32, 1);
  srt.full_chroma = entry.choice("sampling", {"4:2:0", "4:2:2"}) == 1;
  const auto depth = entry.integer("depth", 8, 10, 8);
  if (depth == 9) entry.fail("depth", "it is 8 or 10");
  srt.ten_bits = depth == 10;
  return srt;
}

// A feed keeps its destination's scan, unless it is told otherwise.
bool is_interlaced_feed(const Fields& entry, const SrtSpec& srt, const Format& picture) {
  if (!entry.has("scan")) return picture.interlaced && !srt.hevc;
  if (entry.choice("scan", {"progressive", "interlaced"}) == 0) return false;
  if (srt.hevc) entry.fail("scan", "only H.264 is sent interlaced");
  if (!picture.interlaced && (whole_frames_per_second(picture.rate) < 50 || picture.rate.num % 2 != 0))
    entry.fail("scan",
               "each field needs a picture, so the destination must be interlaced, or have 50 frames a "
               "second or more");
  return true;
}

void check_pictures(const Fields& entry, GatewaySpec& spec) {
  for (std::optional<GatewayLevels>* end : {&spec.destination, &spec.source}) {
    if (!*end || (*end)->has_video()) continue;
    const char* key = end == &spec.source ? "source" : "destination";
    if (!spec.srt) entry.fail(key, "it has no video to convert");
    if ((*end)->audio.empty()) entry.fail(key, "it has neither video nor audio");
    for (const char* of_pictures : {"codec", "bit_rate", "sampling", "depth", "scan"}) {
      if (entry.has(of_pictures)) entry.fail(of_pictures, "the destination has no video");
    }
    (*end)->video.format.rate = {50, 1};
    (*end)->data.reset();
  }
  if (!spec.srt || !spec.destination) return;
  spec.srt->interlaced = is_interlaced_feed(entry, *spec.srt, spec.destination->video.format);
  if (spec.srt->interlaced && spec.destination->video.format.height % 4 != 0)
    entry.fail("destination", "the height of an interlaced feed must be a multiple of 4");
}

void add_gateway_level(const Fields& entry, std::string_view key, const std::string& level,
                       const Format& format, const std::optional<EdgeAddress>& edge, GatewayLevels& levels) {
  const bool reached = edge && !is_multicast(edge->address);
  if (format.essence == Essence::data && reached && (entry.has("listen") || entry.has("call")))
    levels.data = GatewayLevels::Stream{level, format, *edge};
  if (format.essence == Essence::data || (!reached && level != "video" && level != "audio")) return;
  if (!reached)
    entry.fail(key, fmt::format("its {} needs a unicast {}", level, key == "source" ? "input" : "output"));
  if (format.codec == Codec::jpeg_xs || (format.interlaced && format.compressed()))
    entry.fail(key, "its picture must be raw, or progressive H.264");
  (level == "video" ? levels.video : levels.audio.emplace_back()) = {level, format, *edge};
}

GatewaySpec read_gateway(const Fields& entry, const Plant& plant) {
  Keys keys{"source", "destination", "listen", "call"};
  if (std::ranges::count_if(keys, [&](std::string_view key) { return entry.has(key); }) != 2 ||
      (entry.has("listen") && entry.has("call")))
    entry.fail("name", "a gateway joins two of: a source, a destination, and SRT (listen or call)");
  const bool srt = entry.has("listen") || entry.has("call");
  keys.insert(keys.end(), {"name", "each"});
  if (srt) keys.insert(keys.end(), {"passphrase_file", "latency"});
  if (entry.has("call")) keys.emplace_back("stream_id");
  if (!entry.has("destination"))
    keys.insert(keys.end(), {"buffer", entry.has("backup_call") ? "backup_call" : "backup_listen"});
  if (entry.has("backup_call")) keys.emplace_back("backup_stream_id");
  if (!entry.has("source")) keys.insert(keys.end(), {"codec", "bit_rate", "sampling", "depth", "scan"});
  if (!entry.has("source") && entry.has("listen")) keys.emplace_back("callers");
  entry.allow_only(keys);

  GatewaySpec spec{.name = entry.text("name")};
  if (srt) spec.srt = read_srt(entry);
  if (entry.has("backup_listen") || entry.has("backup_call")) spec.backup = read_srt(entry, "backup_");
  if (spec.backup && spec.backup->listens && spec.srt->listens && spec.backup->port == spec.srt->port &&
      spec.backup->address == spec.srt->address)
    entry.fail("backup_listen", "the main feed has that port");
  if (entry.has("destination")) {
    const Destination& destination = plant.destinations[entry.id_of(
        "destination", "destination", entry.text("destination"), plant.destination_ids)];
    spec.node = plant.processes[destination.node].name;
    GatewayLevels& levels = spec.destination.emplace(GatewayLevels{.name = destination.name});
    for (const Level& level : destination.levels) {
      if (!level.into)
        add_gateway_level(entry, "destination", level.name, level.format, level.output, levels);
    }
  }
  if (entry.has("source")) {
    const Source& source =
        plant.sources[entry.id_of("source", "source", entry.text("source"), plant.source_ids)];
    spec.node = plant.processes[source.node].name;
    GatewayLevels& levels = spec.source.emplace(GatewayLevels{.name = source.name});
    for (const FlowId id : source.flows) {
      const Flow& flow = plant.flows[id];
      add_gateway_level(entry, "source", flow.level, flow.format, flow.input, levels);
    }
  }
  check_pictures(entry, spec);
  spec.host = plant.processes[plant.process_ids.at(spec.node)].host;
  return spec;
}

}  // namespace

std::vector<GatewaySpec> read_gateways(const Fields& root, const Plant& plant) {
  std::vector<GatewaySpec> gateways;
  NameIds names;
  std::map<std::pair<std::string, std::string>, std::string> owners;
  for (const Fields& entry : root.entries("gateway", "gateway")) {
    const std::string& name = gateways.emplace_back(read_gateway(entry, plant)).name;
    add_name(entry, name, names);
    if (plant.process_ids.contains(name)) entry.fail("name", "another process has that name");
    if (name.find('/') != std::string::npos) entry.fail("name", "it names files, so it can have no slash");
    // Only one can listen at an output. At an input, one's picture could play with the other's sound.
    for (const char* end : {"source", "destination"}) {
      if (!entry.has(end)) continue;
      if (const auto [owner, first] = owners.try_emplace({end, entry.text(end)}, name); !first)
        entry.fail(end, fmt::format("it can have one gateway, and has \"{}\"", owner->second));
    }
  }
  return gateways;
}

}  // namespace plant_file

std::vector<std::size_t> GatewayLevels::channels() const {
  std::vector<std::size_t> counts(audio.size());
  std::ranges::transform(audio, counts.begin(), [](const Stream& stream) { return stream.format.channels; });
  return counts;
}

std::vector<GatewaySpec> gateways_of(const Plant& plant) {
  const toml::table table =
      toml::parse(plant.edition.text.toml, std::string_view(plant.edition.text.file_name));
  return plant_file::read_gateways(plant_file::Fields(table), plant);
}

}  // namespace fabric
