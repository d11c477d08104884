// Tally from a vision mixer, whose displays stand for sources.
#pragma once

#include "panels/session.h"
#include "panels/tsl.h"

namespace fabric::panels {

// Adds what a packet says to `lamps`. Displays that stand for no source are passed over.
void read_tally(const Matrix& matrix, std::string_view packet, Counts& counts, SourceLamps& lamps);

// A mixer that sends by TCP.
class TallySession final : public Session {
 public:
  using OnPacket = std::function<void(std::string_view)>;

  explicit TallySession(OnPacket on_packet) : on_packet_(std::move(on_packet)) {}

  std::size_t read(Time now, std::string_view bytes) override;

 private:
  OnPacket on_packet_;
  tsl::Deframer deframer_;
};

}  // namespace fabric::panels
