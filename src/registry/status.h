// What one replica knew at one moment. Immutable, so any thread may read it.
#pragma once

#include <span>
#include <string_view>

#include "media/mark.h"
#include "plant/plant.h"

namespace fabric {

enum class Liveness : std::uint8_t { live, pending, marked, stale, idle, unverified };

struct DestinationStatus {
  // One flow or kNoFlow a level. The views last as long as the snapshot.
  std::span<const FlowId> wanted;  // by the log; a scheduled take counts from its frame
  std::span<const FlowId> active;  // as its node last reported
  Liveness status = Liveness::stale;
  Alignment alignment = Alignment::none;
  Protection protection = Protection::none;
  std::string_view reason;  // unless live or idle
  std::string_view alarm;   // why its last take failed, until another is taken
};

enum class Presence : std::uint8_t { present, absent, unknown };

struct ProcessStatus {
  bool alive = false;
  bool leader = false;
};

class StatusSnapshot {
 public:
  DestinationStatus destination(DestinationId destination) const;
  Presence flow(FlowId flow) const;
  Presence source(SourceId source) const;  // absent if any of its flows is
  ProcessStatus process(ProcessId process) const;

  // Whether a quorum confirmed that the log was current for this read. If not, nothing is live.
  bool confirmed() const;
  std::uint64_t revision() const;  // the last entry applied
  PlantTime time() const;
};

}  // namespace fabric
