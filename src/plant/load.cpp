#include "plant/load.h"

#include <fmt/format.h>

#include <bit>
#include <boost/url/parse.hpp>
#include <fstream>
#include <unordered_set>

#include "plant/coded.h"
#include "plant/key_depth.h"
#include "plant/link_offsets.h"
#include "plant/read_ties.h"
#include "plant/sections.h"
#include "plant/text.h"
#include "plant/timetable.h"
#include "plant/units.h"

namespace fabric {
namespace {

constexpr std::uintmax_t kMaxFileBytes = 64 << 20;
constexpr std::string_view kSections[] = {"lists",  "formats", "defaults", "registry",    "router",
                                          "node",   "link",    "source",   "destination", "audience",
                                          "panels", "tally",   "gateway",  "region"};

toml::table parse_toml(std::string_view text, std::string_view file_name) {
  plant_file::check_key_depth(text, file_name);
  try {
    return toml::parse(text, file_name);
  } catch (const toml::parse_error& error) {
    plant_file::fail_at(error.source(), error.description());
  }
}

std::uint64_t add_to_digest(std::uint64_t digest, std::string_view text) {
  for (const unsigned char byte : text) digest = mix(digest, byte);
  return mix(digest, text.size());
}

// Of what the file says, whatever its comments, spacing and line ends. It is stored, so it leaves nothing to
// the library's way of printing.
std::uint64_t add_to_digest(std::uint64_t digest, const toml::node& node) {
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table) digest = add_to_digest(add_to_digest(digest, key.str()), value);
  } else if (const toml::array* array = node.as_array()) {
    for (const toml::node& item : *array) digest = add_to_digest(digest, item);
  } else if (const auto* text = node.as_string()) {
    digest = add_to_digest(digest, text->get());
  } else {
    digest = mix(digest, node.is_boolean() ? std::uint64_t{node.value_or(false)}
                                           : std::bit_cast<std::uint64_t>(node.value_or(0.0)));
  }
  return mix(digest, 0);
}

// An editor, or a copy between systems, changes these and nothing that the file says.
std::string with_plain_lines(std::string_view text) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  std::string plain;
  for (const std::string_view line : split(text, '\n')) {
    if (!line.empty()) plain.append(line) += '\n';
  }
  return plain;
}

std::string decoded(std::string_view bytes, const std::filesystem::path& file) {
  std::optional<std::string> text = decode_text(bytes);
  if (!text) throw PlantError(fmt::format("{}: it is not text; save it as UTF-8", file.string()));
  return *std::move(text);
}

std::string read_plant_file(const std::filesystem::path& file) {
  const std::string bytes = read_text_file(file);
  if (mixes_encodings(bytes)) {
    throw PlantError(fmt::format(
        "{}: only part of it is UTF-8, so its names could be misread; save it all as UTF-8", file.string()));
  }
  return decoded(bytes, file);
}

Plant parse(PlantText text, const std::optional<std::filesystem::path>& folder, std::uint64_t seed,
            const Inheritance& inherited, std::set<std::string>* binary = nullptr) {
  using namespace plant_file;
  const toml::table table = parse_toml(text.toml, text.file_name);
  const Fields root(table);
  root.allow_only({"name",
                   "house_rate",
                   "time_zone",
                   "tick",
                   "allow_faults",
                   "pick_frames",
                   "allowed_origins",
                   "nmos_registries",
                   "dns_sd",
                   "dscp",
                   "allowed_networks",
                   "lists",
                   "formats",
                   "defaults",
                   "registry",
                   "router",
                   "node",
                   "link",
                   "source",
                   "destination",
                   "audience",
                   "panels",
                   "tally",
                   "gateway",
                   "region"});
  root.table("defaults").allow_only({"process", "link", "source", "destination"});

  const std::string stem = std::filesystem::path(text.file_name).stem();
  Plant plant{.name = root.text("name", inherited.name.empty() ? stem : inherited.name),
              .allow_faults = root.flag("allow_faults", false),
              .pick_frames = root.flag("pick_frames", false)};
  if (plant.name.empty()) root.fail("name", "it is empty");
  if (root.has("house_rate")) plant.house_rate = root.parsed("house_rate", parse_rate);
  if (root.has("time_zone"))
    plant.time_zone = root.parsed("time_zone", [](const std::string& name) { return TimeZone(name); });
  if (root.has("allowed_origins")) plant.allowed_origins = root.names("allowed_origins");
  if (root.has("nmos_registries")) plant.nmos_registries = root.names("nmos_registries");
  if (root.has("allowed_networks")) plant.allowed_networks = read_networks(root, "allowed_networks");
  const Fields dns_sd = root.table("dns_sd");
  dns_sd.allow_only({"advertise", "browse", "priority"});
  plant.dns_sd = {dns_sd.flag("advertise", false), dns_sd.flag("browse", false),
                  dns_sd.integer("priority", 0, 65'535, DnsSd{}.priority)};
  const Fields dscp = root.table("dscp");
  dscp.allow_only({"media", "clock"});
  plant.dscp = {dscp.integer("media", 0, 63, Dscp{}.media), dscp.integer("clock", 0, 63, Dscp{}.clock)};
  for (const std::string& url : plant.nmos_registries) {
    const auto parts = boost::urls::parse_uri(url);
    if (!parts || parts->host().empty() || (parts->scheme() != "http" && parts->scheme() != "https"))
      root.fail("nmos_registries",
                fmt::format(R"("{}" is not an address such as "http://10.1.0.5:8010")", url));
    if (parts->encoded_path().size() > 1 || parts->has_query() ||
        parts->has_userinfo())  // which would be left out
      plant.edition.objections.push_back(
          fmt::format(R"(nmos_registries: "{}" must be only a host and a port)", url));
  }
  plant.tick = root.has("tick") ? root.duration("tick", 100us, kLongestBeat, 0ns) : choose_tick(plant);

  std::optional<Division> division;
  if (root.has("region")) division.emplace(root);
  if (!division && !text.region.empty()) root.fail("region", "the file names none");
  if (division && std::ranges::count(division->addresses(), "*", &RegionAddress::name) != 0) {
    plant.edition.objections.emplace_back(
        R"(a region is called "*", which stands for every region in Fabric-Region)");
  }
  const std::uint16_t region = division ? division->number_of(text.region) : 0;
  const Fields own = division ? division->root_of(region) : root;
  const std::uint64_t own_seed = division ? seed_of_region(seed, region) : seed;
  const Plant blank = plant;
  const auto with_topology = [&](const TopologyIds& ids) {
    Plant with = blank;
    read_processes(own, {own_seed, ids.processes}, with);
    read_links(own, {~own_seed, ids.links}, with);
    return with;
  };
  plant = inherited.read_topology ? inherited.read_topology(with_topology) : with_topology({});
  std::map<std::string, std::string> as_saved = text.files;
  const Attachments attached{folder, text.files, as_saved, binary};
  const std::vector<std::size_t> counts = read_endpoints(own, attached, plant);
  // Before the imports, so that a region's own media keeps its timetable whatever it is tied to.
  set_slot_phases(plant, division ? borders_of(*division, region, plant) : std::vector<ProcessId>());
  if (division) read_ties(*division, region, blank, seed, attached, plant);
  read_first_routes(own, counts, own_seed, plant);
  read_panels(root, plant);
  for (const GatewaySpec& gateway : read_gateways(root, plant)) plant.gateways.push_back(gateway.place());
  start_auto_offsets(plant);

  std::uint64_t digest = add_to_digest(0, table);
  if (division) digest = add_to_digest(digest, text.region);
  std::uint64_t verbatim = digest;
  for (const auto& [name, content] : text.files) {
    digest = add_to_digest(digest, with_plain_lines(content));
    verbatim = add_to_digest(verbatim, as_saved.at(name));
  }
  plant.edition = {.text = std::move(text),
                   .seed = seed,
                   .digests = {digest},
                   .verbatim_digest = verbatim,
                   .objections = std::move(plant.edition.objections)};
  for (const auto& [key, value] : table) {
    if (std::ranges::count(kSections, key.str()) == 0)
      plant.edition.settings[std::string(key.str())] = add_to_digest(0, value);
  }
  return plant;
}

}  // namespace

const std::string& plant_file::Attachments::read(const std::string& name) const {
  if (const auto found = files.find(name); found != files.end()) return found->second;
  if (!folder) throw PlantError(fmt::format("{}: it did not come with the plant file", name));
  std::string bytes = read_text_file(*folder / name);
  std::string content = decoded(bytes, *folder / name);
  as_saved[name] = std::move(bytes);
  return files[name] = std::move(content);
}

std::vector<std::uint8_t> plant_file::Attachments::read_binary(const std::string& name) const {
  if (folder && !files.contains(name))
    files[name] = as_saved[name] = to_base64(read_text_file(*folder / name));
  if (binary != nullptr) binary->insert(name);
  return from_base64(read(name));
}

std::set<std::string> files_in_base64(const PlantText& text) {
  std::set<std::string> names;
  const toml::table table = parse_toml(text.toml, text.file_name);
  if (!table.contains("region")) {
    parse(text, std::nullopt, 0, {}, &names);
    return names;
  }
  const plant_file::Division division{plant_file::Fields(table)};
  for (const RegionAddress& region : division.addresses()) {
    try {
      parse({text.file_name, text.toml, text.files, region.name}, std::nullopt, 0, {}, &names);
    } catch (const PlantError&) {
      continue;  // a backup has only the files that its own region reads
    }
  }
  return names;
}

Plant parse_plant(std::string_view toml, std::string_view file_name, std::uint64_t seed) {
  return parse({std::string(file_name), std::string(toml)}, std::filesystem::path(file_name).parent_path(),
               seed, {});
}

Plant parse_plant(const PlantText& text, std::uint64_t seed, const Inheritance& inherited) {
  return parse(text, std::nullopt, seed, inherited);
}

Plant load_plant(const std::filesystem::path& file, std::uint64_t seed, const std::string& name,
                 const std::string& region) {
  return parse({file.string(), read_plant_file(file), {}, region}, file.parent_path(), seed, {name});
}

bool names_regions(const std::filesystem::path& file) try {
  // A pipe can be read only once.
  return is_regular_file(file) && parse_toml(read_plant_file(file), file.string()).contains("region");
} catch (const std::runtime_error&) {
  return false;
}

bool names_regions(const PlantText& text) { return parse_toml(text.toml, text.file_name).contains("region"); }

void for_each_region(const std::filesystem::path& file, std::uint64_t seed,
                     const std::function<void(Plant)>& use) {
  if (!names_regions(file)) return use(load_plant(file, seed));
  const toml::table table = parse_toml(read_plant_file(file), file.string());
  const std::vector<RegionAddress> regions = plant_file::Division(plant_file::Fields(table)).addresses();
  std::unordered_set<std::string> sources;
  std::unordered_set<std::string> destinations;
  const auto claim = [&](std::unordered_set<std::string>& taken, std::string_view kind,
                         const std::string& name) {
    if (!taken.insert(name).second)
      throw PlantError(fmt::format(R"({}: two regions have a {} called "{}")", file.string(), kind, name));
  };
  for (const RegionAddress& region : regions) {
    Plant plant = load_plant(file, seed, {}, region.name);
    for (const Source& source : plant.sources) {
      if (!plant.processes[source.node].remote) claim(sources, "source", source.name);
    }
    for (const Destination& destination : plant.destinations)
      claim(destinations, "destination", destination.name);
    use(std::move(plant));
  }
}

Outline outline_of_region(const PlantText& text, const std::string& region) {
  using namespace plant_file;
  const toml::table table = parse_toml(text.toml, text.file_name);
  const Division division{Fields(table)};
  const Fields own = division.root_of(division.number_of(region));
  Plant plant;
  read_processes(own, {}, plant);
  const auto all_of = [&](std::string_view kind) {
    std::vector<Hosted> all;
    for (const Fields& entry : own.entries(kind, kind))
      std::ranges::move(read_hosted(entry, plant), std::back_inserter(all));
    return all;
  };
  return {plant.processes, all_of("source"), all_of("destination")};
}

// It is opened once and read to its end, since another process may be putting a new file in its place.
std::string read_text_file(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  std::string text;
  for (std::array<char, 1 << 14> block; stream && text.size() <= kMaxFileBytes;) {
    stream.read(block.data(), block.size());
    text.append(block.data(), stream.gcount());
  }
  if (text.size() > kMaxFileBytes) throw PlantError(fmt::format("{}: larger than 64 MiB", file.string()));
  if (!stream.eof())
    throw PlantError(fmt::format("{}: {}", file.string(), std::generic_category().message(errno)));
  return text;
}

}  // namespace fabric
