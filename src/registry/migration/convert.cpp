#include "registry/migration/convert.h"

#include "registry/migration/frozen/stored.pb.h"
#include "registry/migration/name_streams.h"
#include "registry/state/state.h"

namespace fabric::registry {
namespace {

// Both begin as the same bytes, so all that has kept its field and its meaning needs no step, and each
// timeline or record is at the same place in both.
struct Pieces {
  std::vector<frozen::pb::Piece> old;
  std::vector<pb::Piece> next;
};

// A lock is now part of its timeline, and a take that had passed it yields to it.
void move_locks(const frozen::pb::Piece& old, pb::Piece& next) {
  for (const frozen::pb::Unsent& unsent : old.unsent()) {
    if (!unsent.has_lock()) continue;
    if (std::cmp_greater_equal(unsent.timeline(), next.timelines_size())) throw FormatError();
    const int at = static_cast<int>(unsent.timeline());
    pb::Timeline& timeline = *next.mutable_timelines(at);
    timeline.mutable_lock()->ParseFromString(unsent.lock().SerializeAsString());
    for (int i = 0; i < timeline.takes_size(); ++i) {
      const auto& take = old.timelines(at).takes(i);
      timeline.mutable_takes(i)->set_yields(take.restates() || take.barred());
    }
  }
}

// A node that a recovery did not hear is adopted like any other. A restore had put its routes in the log
// itself.
void await_unheard(const frozen::pb::Piece& old, pb::Piece& next) {
  for (const frozen::pb::Unheard& unheard : old.unheard()) {
    if (unheard.routes_restored()) continue;
    pb::Unadopted& node = *next.add_unadopted();
    node.set_node(unheard.node());
    pb::Unadopted::Log& log = *node.add_logs();
    log.mutable_era()->set_lineage(unheard.era().lineage());
    log.mutable_era()->set_epoch(unheard.era().epoch());
    log.set_revision(unheard.revision());
  }
}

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
  await_unheard(pieces.old.front(), pieces.next.front());
  for (std::size_t i = 0; i < pieces.old.size(); ++i) move_locks(pieces.old[i], pieces.next[i]);
  name_streams(pieces.next);

  std::vector<std::string> converted;
  converted.reserve(pieces.next.size());
  for (const pb::Piece& piece : pieces.next) converted.push_back(piece.SerializeAsString());
  return converted;
}

}  // namespace fabric::registry
