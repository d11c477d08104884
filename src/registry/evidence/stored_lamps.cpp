#include "registry/evidence/stored_lamps.h"

#include "control/codec.h"
#include "registry/evidence/lamps.h"

namespace fabric::registry {

LampSaying StoredLamps::of(const std::string& source) const {
  const auto found = sayings_.find(source);
  return found == sayings_.end() ? LampSaying{} : found->second;
}

void StoredLamps::add(const std::string& source, LampSaying saying, pb::LampsEntry& entry) {
  pb::LampsEntry::Lamp& lamp = *entry.add_lamps();
  lamp.set_source(source);
  lamp.set_colours(saying.bits);
  lamp.set_said(epoch_ns(saying.said));
}

void StoredLamps::apply(const pb::LampsEntry& entry) {
  for (const pb::LampsEntry::Lamp& lamp : entry.lamps())
    sayings_[lamp.source()] = {decode_time(lamp.said()),
                               static_cast<std::uint8_t>(lamp.colours() & Lamps::kMask)};
}

std::vector<std::string> StoredLamps::pieces() const {
  std::vector<std::string> pieces;
  for (auto next = sayings_.begin(); next != sayings_.end();) {
    pb::Piece piece;
    for (; next != sayings_.end() && piece.lamps().lamps_size() < kMostAtOnce; ++next)
      add(next->first, next->second, *piece.mutable_lamps());
    pieces.push_back(piece.SerializeAsString());
  }
  return pieces;
}

void StoredLamps::restore(std::span<const std::string> pieces) {
  sayings_.clear();
  pb::Piece piece;
  for (auto at = std::ssize(pieces) - 2; at >= 0 && piece.ParseFromString(pieces[at]) && piece.has_lamps();
       --at)
    apply(piece.lamps());
}

}  // namespace fabric::registry
