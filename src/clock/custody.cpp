#include "clock/custody.h"

namespace fabric::clock {
namespace {

constexpr double kComparable = 2000;

}  // namespace

void Custody::survey(std::span<const Neighbour> neighbours) {
  double sharpest = kUnknown;
  for (const Neighbour& neighbour : neighbours) {
    if (neighbour.link().ready()) sharpest = std::min(sharpest, neighbour.link().blind_spot());
  }
  blind_spot_ = to_double(kUndetectableStep);
  for (const Neighbour& neighbour : neighbours) {
    const double blind_spot = neighbour.link().blind_spot();
    if (neighbour.link().ready() && blind_spot <= sharpest + kComparable)
      blind_spot_ = std::max(blind_spot_, blind_spot);
  }
}

bool Custody::extend(const LinkFilter& link, std::span<const Neighbour> neighbours) {
  if (!link.ready()) return true;
  if (link.blind_spot() > blind_spot_) survey(neighbours);
  if (link.blind_spot() > blind_spot_) return true;
  if (running_ && link.ready_since() > through_) return true;
  const bool unbroken = !running_ || !link.was_out_after(through_);
  if (!unbroken) ++run_;
  through_ = running_ ? std::max(through_, link.confirmed()) : std::max(link.ready_since(), link.confirmed());
  running_ = true;
  return unbroken;
}

bool Custody::cleared(const LinkFilter& jumped, std::span<const Neighbour> neighbours) {
  return std::ranges::any_of(neighbours, [&](const Neighbour& neighbour) {
    const LinkFilter& link = neighbour.link();
    return &link != &jumped && link.ready() && link.ready_since() < jumped.confirmed() &&
           link.confirmed() > jumped.disagreeing_since() &&
           link.blind_spot() <= jumped.blind_spot() + kComparable;
  });
}

bool Custody::continues(std::span<const Neighbour> neighbours) const {
  return std::ranges::any_of(neighbours, [this](const Neighbour& neighbour) {
    const LinkFilter& link = neighbour.link();
    return link.ready() && link.ready_since() <= through_ && link.blind_spot() <= blind_spot_;
  });
}

void Custody::end_run() {
  if (running_) ++run_;
  running_ = false;
}

}  // namespace fabric::clock
