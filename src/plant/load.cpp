#include "plant/load.h"

#include <fmt/format.h>

#include <fstream>

#include "plant/networks.h"
#include "plant/sections.h"
#include "plant/timing.h"
#include "plant/units.h"

namespace fabric {
namespace {

constexpr std::uintmax_t kMaxFileBytes = 64 << 20;

toml::table parse_toml(std::string_view text, std::string_view file_name) {
  try {
    return toml::parse(text, file_name);
  } catch (const toml::parse_error& error) {
    plant_file::fail_at(error.source(), error.description());
  }
}

std::vector<Network> read_networks(const plant_file::Fields& root, std::string_view key) try {
  std::vector<Network> networks;
  for (const std::string& text : root.names(key)) networks.push_back(parse_network(text));
  return networks;
} catch (const std::invalid_argument& error) {
  root.fail(key, error.what());
}

}  // namespace

Plant parse_plant(std::string_view toml, std::string_view file_name, std::uint64_t seed) {
  using namespace plant_file;
  const toml::table table = parse_toml(toml, file_name);
  const Fields root(table);
  root.allow_only({"name", "house_rate", "tick", "allow_faults", "allowed_origins", "nmos_registries",
                   "dns_sd", "allowed_networks", "lists", "formats", "defaults", "registry", "router", "node",
                   "link", "source", "destination", "audience"});
  root.table("defaults").allow_only({"process", "link", "source", "destination"});

  const std::filesystem::path file(file_name);
  Plant plant{.name = root.text("name", file.stem().string()),
              .allow_faults = root.flag("allow_faults", false)};
  if (plant.name.empty()) root.fail("name", "it is empty");
  if (root.has("house_rate")) plant.house_rate = root.parsed("house_rate", parse_rate);
  if (root.has("allowed_origins")) plant.allowed_origins = root.names("allowed_origins");
  if (root.has("nmos_registries")) plant.nmos_registries = root.names("nmos_registries");
  if (root.has("allowed_networks")) plant.allowed_networks = read_networks(root, "allowed_networks");
  const Fields dns_sd = root.table("dns_sd");
  dns_sd.allow_only({"advertise", "browse", "priority"});
  plant.dns_sd = {dns_sd.flag("advertise", false), dns_sd.flag("browse", false),
                  dns_sd.integer("priority", 0, 65'535, DnsSd{}.priority)};
  for (const std::string& url : plant.nmos_registries) {
    if (!url.starts_with("http://") && !url.starts_with("https://"))
      root.fail("nmos_registries",
                fmt::format(R"("{}" is not an address such as "http://10.1.0.5:8010")", url));
  }
  read_processes(root, seed, plant);
  read_links(root, seed, plant);
  read_endpoints(root, file.parent_path(), plant);
  read_first_routes(root, seed, plant);
  plant.tick = root.has("tick") ? root.duration("tick", 100us, 4ms, 0s) : choose_tick(plant);
  return plant;
}

Plant load_plant(const std::filesystem::path& file, std::uint64_t seed) {
  return parse_plant(read_text_file(file), file.string(), seed);
}

std::string read_text_file(const std::filesystem::path& file) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(file, error);
  if (error) throw PlantError(fmt::format("{}: {}", file.string(), error.message()));
  if (size > kMaxFileBytes) throw PlantError(fmt::format("{}: larger than 64 MiB", file.string()));
  std::string text(size, '\0');
  if (!std::ifstream(file, std::ios::binary).read(text.data(), std::ssize(text))) {
    throw PlantError(fmt::format("{}: {}", file.string(), std::generic_category().message(errno)));
  }
  return text;
}

}  // namespace fabric
