// Jumps of a sound's timestamps that were too small for arrival to measure as they came.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "node/edge/times.h"

namespace fabric::edge {

// The content may have jumped with them, as between two clips, or it may not. Its timestamps are believed, so
// it plays by itself, but nothing shows that it is in step with a picture.
class BelievedJumps {
 public:
  // Of each of the last windows, the origin that would have made its earliest packet punctual.
  using Origins = std::array<PlantTime, 3>;

  void add(PlantTime now, Nanos size, const Origins& before) {
    earlier_ = in_doubt();
    last_ = Jump{now, size, before};
  }

  // It is borne out if packets come just as early as they steadily did. A step would have moved them all.
  void note_arrival(PlantTime now, PlantTime punctual_origin) {
    if (!last_ || abs(last_->size) < kRounding || now - last_->at > 2 * kSmallJumpsTrial) return;
    last_->origin = std::min(last_->origin, punctual_origin);
    const auto agrees = [&](PlantTime before) { return abs(last_->origin - before) < abs(last_->size) / 4; };
    last_->borne_out = now - last_->at >= kSmallJumpsTrial && std::ranges::all_of(last_->before, agrees);
  }

  // If the last was of that size, something else has shown what it was.
  void settle(Nanos size) {
    if (last_ && last_->size == size) last_.reset();
  }

  // Those that nothing has borne out, together.
  std::optional<Nanos> in_doubt() const {
    return last_ && !last_->borne_out ? earlier_.value_or(0ns) + last_->size : earlier_;
  }

  // To none, or for a hand-over, to what the old process had in doubt.
  void reset(std::optional<Nanos> in_doubt = std::nullopt) {
    earlier_ = in_doubt;
    last_.reset();
  }

 private:
  struct Jump {
    PlantTime at;
    Nanos size{0};
    Origins before;
    PlantTime origin = PlantTime::max();  // likewise, since
    bool borne_out = false;
  };

  std::optional<Nanos> earlier_;
  std::optional<Jump> last_;
};

}  // namespace fabric::edge
