#include "panels/tally_screen.h"

#include "control/timing.h"
#include "panels/tsl.h"

namespace fabric::panels {
namespace {

// Red goes to the programme's side, and green to the other.
Lamps arranged(Lamps lamps, ProgrammeLamp programme) {
  constexpr unsigned kText = 0x0C;
  if (programme == ProgrammeLamp::as_received) return lamps;
  const unsigned red = static_cast<unsigned>(lamps.together()) & 1U;
  const unsigned green = static_cast<unsigned>(lamps.together()) & 2U;
  const unsigned sides = programme == ProgrammeLamp::left ? red << 4U | green : green << 4U | red;
  return {static_cast<std::uint8_t>(sides | (lamps.bits & kText)), lamps.remembered};
}

}  // namespace

TallyScreen::TallyScreen(const Matrix& matrix, TallyOutput output, Time now)
    : matrix_(matrix), output_(std::move(output)), repeated_through_(now) {
  for (const std::string& name : output_.displays.names)
    displays_.push_back({matrix.destinations().number_of(matrix.plant().destination_ids.at(name))});
  if (!displays_.empty()) return;
  const Number count = std::min(matrix.destinations().size(), kMaxPanelNumbers - output_.displays.first);
  for (Number destination = 0; destination < count; ++destination) displays_.push_back({destination});
}

// Only the leader sends, or a replica that is cut off would fight it for the display. With no leader the
// routes play on and the mixer still cuts, so each replica sends for the nodes that it hears.
std::optional<TallyScreen::Shown> TallyScreen::to_show(Number destination) const {
  const StatusSnapshot::Contents& status = matrix_.status().contents();
  const DestinationId id = matrix_.destinations().id_of(destination);
  const bool heard =
      id != kNone && matrix_.status().age(matrix_.status().speaker(id)) <= timing::kEvidenceAge;
  if (status.leader ? *status.leader != status.self : !heard) return std::nullopt;
  if (!heard) return Shown{};
  const Number source = matrix_.main_source(destination);
  return Shown{source, arranged(lamps_of(*status.lamps, matrix_.sources().id_of(source)), output_.programme)};
}

std::vector<std::string> TallyScreen::advance(Time now) {
  if (displays_.empty()) return {};
  const Nanos step = std::max<Nanos>(kTallyRepeat / std::ssize(displays_), kBetweenRepeats);
  for (repeated_through_ = std::max(repeated_through_, now - kTallyRepeat); repeated_through_ + step <= now;
       repeated_through_ += step)
    displays_[next_repeat_++ % displays_.size()].sent.reset();

  std::vector<std::string> packets;
  for (std::size_t place = 0; place < displays_.size(); ++place) {
    const std::optional<Shown> shown = to_show(displays_[place].destination);
    if (std::exchange(displays_[place].sent, shown) == shown || !shown) continue;
    const auto index = static_cast<std::uint16_t>(output_.displays.first + place);
    packets.push_back(
        tsl::write({output_.displays.screen, index, shown->lamps}, matrix_.source_label(shown->source)));
  }
  return packets;
}

}  // namespace fabric::panels
