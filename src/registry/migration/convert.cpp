#include "registry/migration/convert.h"

#include "registry/migration/frozen/stored.pb.h"
#include "registry/state/state.h"

namespace fabric::registry {
namespace {

// Both begin as the same bytes, so all that has kept its field and its meaning needs no step, and each
// timeline or record is at the same place in both.
struct Pieces {
  std::vector<frozen::pb::Piece> old;
  std::vector<pb::Piece> next;
};

}  // namespace

// Replicas convert at the same entry and must agree, so a step may read nothing but the pieces.
std::vector<std::string> convert(std::span<const std::string> old_pieces) {
  Pieces pieces;
  for (const std::string& bytes : old_pieces) {
    if (!pieces.old.emplace_back().ParseFromString(bytes) ||
        !pieces.next.emplace_back().ParseFromString(bytes))
      throw FormatError();
  }
  pieces.next.front().set_format(kStoredFormat);

  std::vector<std::string> converted;
  converted.reserve(pieces.next.size());
  for (const pb::Piece& piece : pieces.next) converted.push_back(piece.SerializeAsString());
  return converted;
}

}  // namespace fabric::registry
