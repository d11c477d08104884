// Moves each link offset that is "auto" to what its destination's reach needs. The leader does so by asking
// for an edition, as an operator would. So each move is checked, stored, listed and announced like any other.
#pragma once

#include "plant/offset_need.h"
#include "plant/record.h"
#include "web/editions/advance_notice.h"
#include "web/editions/proposal.h"

namespace fabric::editions {

// Decides when one offset moves. It rises soon, since frames are at stake, and falls late, since loss that
// has been seen may come back.
class OffsetGovernor {
 public:
  // `has_moved` is false while the offset is still the one that it was given before anything was measured.
  std::optional<Nanos> observe(SteadyTime now, Nanos offset, Nanos need, bool has_moved);

 private:
  enum class Fit : std::uint8_t { right, too_short, too_long };

  Fit fit_ = Fit::right;
  SteadyTime since_;
  Nanos most_needed_{0};  // since then
};

class AutoOffsets : public std::enable_shared_from_this<AutoOffsets> {
 public:
  AutoOffsets(Registry& registry, Io& io, Drafts& drafts, AdvanceNotice& notice)
      : registry_(registry), io_(io), drafts_(drafts), notice_(notice) {}

  // For each edition, the first too. A plant with no such offset costs nothing.
  void take_edition(LocalTime now, const Plant& plant);

 private:
  struct Move {
    std::shared_ptr<const Plant> next;
    SalvoRequest request;
  };

  void look_later(LocalTime now);
  void look(LocalTime now);
  std::optional<Move> review(const Situation& now);
  void submit(const SalvoRequest& request, LocalTime now);

  Registry& registry_;
  Io& io_;
  Drafts& drafts_;
  AdvanceNotice& notice_;
  bool wanted_ = false;
  bool looking_ = false;
  std::map<DestinationId, OffsetGovernor> governors_;  // used aside, by one look at a time
};

}  // namespace fabric::editions
