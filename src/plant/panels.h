// What the plant file says of control panels and tally. See docs/panels.md.
#pragma once

#include "plant/plant.h"

namespace fabric {

// Panels carry numbers in 16 bits, and the last means "none" or "all".
inline constexpr std::uint32_t kMaxPanelNumbers = 65'535;

// In place of a port: the one that follows from `--base-port`.
inline constexpr std::uint16_t kPortByLayout = 0;

// Makers differ on which of a display's two lamps means programme.
enum class ProgrammeLamp : std::uint8_t { as_received, left, right };

// Which source or destination each display of a TSL screen stands for.
struct TallyDisplays {
  std::uint16_t screen = 0;
  std::uint16_t first = 0;         // the index of the first display
  std::vector<std::string> names;  // if there are none, all go in the order of their panel numbers
};

struct TallyOutput {
  std::string address;
  std::uint16_t port = 0;
  TallyDisplays displays;
  ProgrammeLamp programme = ProgrammeLamp::as_received;
};

struct PanelSpec {
  std::vector<Network> panels;  // who may connect
  std::optional<std::uint16_t> swp08_port;
  std::optional<std::uint16_t> videohub_port;

  std::vector<Network> mixers;  // who may send tally
  std::optional<std::uint16_t> tally_port;
  TallyDisplays inputs;
  std::vector<TallyOutput> outputs;
};

}  // namespace fabric
