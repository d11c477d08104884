#include "registry/evidence/sittings.h"

#include "control/codec.h"

namespace fabric::registry {
namespace {

// A node whose routes have not changed for this many outages of the registry is no longer checked.
constexpr std::size_t kMostSittings = 4096;

}  // namespace

bool Sittings::apply(const pb::Entry& entry, Revision revision) {
  if (!entry.has_catalog()) last_active_ = decode_time(entry.made());
  if (!entry.has_catalog()) reached_.note(last_active_, revision, decode_time(entry.period()), entry.leapt());
  if (!entry.opens_sitting()) return false;
  const SittingId least = std::max<SittingId>(known_.back().id + 1, entry.least_sitting());
  known_.push_back({revision, std::max<SittingId>(least, epoch_ns(last_active_))});
  if (known_.size() > kMostSittings) known_.pop_front();
  return true;
}

SittingId Sittings::of(Revision revision) const {
  const auto later = std::ranges::upper_bound(known_, revision, {}, &Sitting::first);
  return later == known_.begin() ? 0 : std::prev(later)->id;
}

bool Sittings::has_lost(Revision revision, SittingId sitting) const {
  if (revision < known_.front().first) return false;
  // In the last sitting that is known here, a greater id may be one that this replica has yet to learn.
  return revision >= known_.back().first ? sitting < known_.back().id : sitting != of(revision);
}

bool Sittings::has_opened_between(SittingId after, PlantTime until) const {
  const auto next = std::ranges::upper_bound(known_, after, {}, &Sitting::id);
  return next != known_.end() && std::cmp_less_equal(next->id, epoch_ns(until));
}

std::string Sittings::piece() const {
  pb::Piece piece;
  for (const Sitting& sitting : known_) {
    pb::Piece::Sitting& out = *piece.add_sittings();
    out.set_first(sitting.first);
    out.set_id(sitting.id);
  }
  piece.set_time_reached(epoch_ns(reached_.latest));
  piece.mutable_jump_back()->set_from(epoch_ns(reached_.jump.from));
  piece.mutable_jump_back()->set_after(reached_.jump.after);
  for (const Period& period : reached_.periods) {
    pb::Piece::Period& out = *piece.add_periods();
    out.set_founded(epoch_ns(period.founded));
    out.set_first(period.first);
    out.set_latest(epoch_ns(period.latest));
  }
  return piece.SerializeAsString();
}

// Theirs is the last piece, if the snapshot has one.
void Sittings::restore(std::span<const std::string> pieces) {
  *this = {};
  pb::Piece piece;
  if (pieces.empty() || !piece.ParseFromString(pieces.back()) || piece.sittings().empty()) return;
  reached_ = {decode_time(piece.time_reached()),
              {decode_time(piece.jump_back().from()), piece.jump_back().after()}};
  if (!piece.periods().empty()) reached_.periods.clear();
  for (const pb::Piece::Period& each : piece.periods())
    reached_.periods.push_back({decode_time(each.founded()), each.first(), decode_time(each.latest())});
  known_.clear();
  for (const pb::Piece::Sitting& sitting : piece.sittings())
    known_.push_back({sitting.first(), sitting.id()});
}

}  // namespace fabric::registry
