// The [panels] and [tally] tables.
#include <fmt/format.h>

#include "plant/networks.h"
#include "plant/panels.h"
#include "plant/sections.h"
#include "plant/units.h"

namespace fabric::plant_file {
namespace {

constexpr std::uint32_t kHighestPanelPort = 65'500;  // replicas that share an address take the ports after it

// A number, `true` or `false`.
std::optional<std::uint16_t> read_listening_port(const Fields& table, std::string_view key) {
  if (!table.has(key)) return kPortByLayout;
  if (!table.is_on(key)) return std::nullopt;
  return table.is_flag(key) ? kPortByLayout : table.integer(key, 1, kHighestPanelPort);
}

std::vector<Network> read_allowed(const Fields& table) {
  if (!table.has("allow"))
    table.fail("allow", R"(the protocol has no passwords, so name who may connect, as in ["10.1.0.0/24"])");
  return read_networks(table, "allow");
}

TallyDisplays read_displays(const Fields& table, const std::string& kind, const NameIds& ids) {
  const std::string key = kind + 's';
  TallyDisplays displays{
      static_cast<std::uint16_t>(table.integer("screen", 0, kMaxPanelNumbers - 1, 0)),
      static_cast<std::uint16_t>(table.integer("first_display", 0, kMaxPanelNumbers - 1, 0))};
  if (table.has(key)) displays.names = table.names(key);
  for (const std::string& name : displays.names) table.id_of(key, kind, name, ids);
  if (displays.first + displays.names.size() > kMaxPanelNumbers)
    table.fail(key, fmt::format("a screen's last display is {}", kMaxPanelNumbers - 1));
  return displays;
}

TallyOutput parse_tally_receiver(const std::string& text) {
  const std::vector<std::string_view> parts = split(text, ':');
  if (parts.size() != 2 || parse_whole(parts[1], 65'535) == 0)
    throw std::invalid_argument(fmt::format("\"{}\" is not ADDRESS:PORT", text));
  return {checked_address(std::string(parts[0])), static_cast<std::uint16_t>(parse_whole(parts[1]))};
}

void read_tally(const Fields& tally, const Plant& plant, PanelSpec& spec) {
  const Keys for_input{"allow", "port", "screen", "first_display", "sources"};
  tally.allow_only({"allow", "port", "screen", "first_display", "sources", "output"});
  if (std::ranges::any_of(for_input, [&](std::string_view key) { return tally.has(key); })) {
    spec.mixers = read_allowed(tally);
    spec.tally_port = read_listening_port(tally, "port");
    spec.inputs = read_displays(tally, "source", plant.source_ids);
  }
  for (const Fields& entry : tally.entries("output", "output")) {
    entry.allow_only({"each", "to", "screen", "first_display", "destinations", "programme"});
    TallyOutput& output = spec.outputs.emplace_back(entry.parsed("to", parse_tally_receiver));
    output.displays = read_displays(entry, "destination", plant.destination_ids);
    output.programme =
        static_cast<ProgrammeLamp>(entry.choice("programme", {"as-received", "left", "right"}));
  }
}

}  // namespace

std::vector<Network> read_networks(const Fields& table, std::string_view key) try {
  std::vector<Network> networks;
  for (const std::string& text : table.names(key)) networks.push_back(parse_network(text));
  return networks;
} catch (const std::invalid_argument& error) {
  table.fail(key, error.what());
}

void read_panels(const Fields& root, Plant& plant) {
  if (!root.has("panels") && !root.has("tally")) return;
  PanelSpec spec;
  if (root.has("panels")) {
    const Fields panels = root.table("panels");
    panels.allow_only({"allow", "swp08", "videohub"});
    spec.panels = read_allowed(panels);
    spec.swp08_port = read_listening_port(panels, "swp08");
    spec.videohub_port = read_listening_port(panels, "videohub");
  }
  read_tally(root.table("tally"), plant, spec);
  plant.panels = std::make_shared<const PanelSpec>(std::move(spec));
}

}  // namespace fabric::plant_file
