// The plant as a panel sees it: numbered sources, destinations and levels, and what the nodes say they play.
#pragma once

#include "registry/evidence/status.h"

namespace fabric::panels {

using Number = std::uint32_t;  // as on the wire, from 0
inline constexpr Number kNone = registry::kUnnumbered;

// By number. Those that nearly every plant has come first, so that a panel of three levels will do.
inline constexpr std::string_view kLevels[kMaxLevels] = {
    "video",  "audio",  "data",    "audio2",  "audio3",  "audio4",  "audio5",  "audio6",  "audio7",
    "audio8", "audio9", "audio10", "audio11", "audio12", "audio13", "audio14", "audio15", "audio16"};
inline constexpr Number kEveryLevel = kNone;  // that the source and the destination share

struct Connect {
  Number destination = 0;
  Number level = 0;
  Number source = kNone;

  bool operator==(const Connect&) const = default;
};

struct MatrixChanges {
  std::vector<Connect> cuts;
  std::vector<Number> locks;  // destinations
  bool names = false;         // or the sizes
};

// A replica that has just started would show as unrouted whatever it has yet to hear of. So it waits for each
// destination's node and for the log's lamps, but no longer than makes a node silent.
bool is_ready_to_show(const StatusSnapshot& status, SteadyTime waiting_since);

class Matrix {
 public:
  using Status = std::shared_ptr<const StatusSnapshot>;  // it must have numbers

  explicit Matrix(Status status);
  MatrixChanges advance(Status status);

  const StatusSnapshot& status() const { return *status_; }
  const Plant& plant() const { return status_->plant(); }
  const registry::Numbers& sources() const { return status_->contents().numbers->sources; }
  const registry::Numbers& destinations() const { return status_->contents().numbers->destinations; }

  // Any number may be asked for. One that stands for nothing has no label, level, source or lock.
  std::string source_label(Number source) const;
  std::string destination_label(Number destination) const;
  std::vector<Number> levels_of(Number destination) const;  // the picture first, if it has one
  Number source_on(Number destination, Number level) const;
  Number main_source(Number destination) const { return source_at(destination, 0); }  // on the first of those
  const pb::Lock* lock_on(Number destination) const;

  // One route for each destination. Panels send all their levels, so those that either end lacks are left
  // out.
  std::vector<RouteRequest> routes_for(std::span<const Connect> connects) const;

 private:
  const Destination* find(Number destination) const;
  Number source_at(Number destination, std::size_t place) const;
  void compare(const Matrix& before, Number destination, MatrixChanges& changes) const;

  Status status_;
};

}  // namespace fabric::panels
