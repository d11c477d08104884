// The ledger as pieces of the registry's snapshot, and back.
#include "registry/state/state.h"
#include "web/nmos_registry/ledger.h"

namespace fabric::nmos {
namespace {

constexpr std::size_t kPieceBytes = 64'000;

struct Writer {
  Ledger::Contents left;
  std::vector<Record> departed;
  std::vector<std::uint64_t> former_labels;
  KeptSubscriptions::ById subscriptions;
  bool begun = false;

  std::optional<std::string> operator()() {
    stored::Piece piece;
    if (!std::exchange(begun, true) && left.head.ByteSizeLong() > 0) *piece.mutable_head() = left.head;
    std::size_t bytes = 0;
    for (; left.switched.size() > 0 && bytes < kPieceBytes; left.switched.pop_front()) {
      piece.add_switched(left.switched[left.switched.first()]);
      bytes += sizeof(Stamp);
    }
    for (; left.senders.size() > 0 && bytes < kPieceBytes; left.senders.pop_front()) {
      const OwnSender& sender = left.senders[left.senders.first()];
      if (sender) bytes += (*piece.add_senders() = *sender).ByteSizeLong();
    }
    for (; left.records.size() > 0 && bytes < kPieceBytes; left.records.pop_front()) {
      const Record& record = left.records[left.records.first()];
      if (!record) continue;
      *piece.add_resources() = *record;
      bytes += record->json().size();
    }
    for (; !departed.empty() && bytes < kPieceBytes; departed.pop_back())
      bytes += (*piece.add_departed() = *departed.back()).ByteSizeLong();
    for (; !former_labels.empty() && bytes < kPieceBytes; former_labels.pop_back()) {
      piece.add_former_labels(former_labels.back());
      bytes += sizeof(std::uint64_t);
    }
    for (; !subscriptions.empty() && bytes < kPieceBytes; subscriptions.erase(subscriptions.begin()))
      bytes += (*piece.add_subscriptions() = *subscriptions.begin()->second).ByteSizeLong();
    if (bytes == 0 && !piece.has_head()) return std::nullopt;
    pb::Piece outer;
    outer.set_annex(piece.SerializeAsString());
    return outer.SerializeAsString();
  }
};

}  // namespace

Ledger::Contents Ledger::freeze() {
  return {contents_.head, contents_.records.freeze(), contents_.switched.freeze(), contents_.senders.freeze(),
          contents_.former_labels};
}

log::SnapshotPieces Ledger::snapshot() {
  return Writer{freeze(), departed(), contents_.former_labels.sorted(), subscriptions_.all()};
}

void Ledger::restore(std::span<const std::string> pieces) {
  *this = Ledger(on_change_, limits_);
  for (const std::string& bytes : pieces) {
    pb::Piece outer;
    stored::Piece piece;
    if (!outer.ParseFromString(bytes) || !piece.ParseFromString(outer.annex())) throw registry::FormatError();
    if (piece.has_head()) contents_.head = piece.head();
    for (const Stamp stamp : piece.switched()) contents_.switched.push_back(stamp);
    for (const stored::OwnSender& sender : piece.senders()) keep_sender(sender);
    for (const stored::Subscription& each : piece.subscriptions()) subscriptions_.add(each);
    for (const stored::Resource& receiver : piece.departed()) keep_departed(receiver);
    for (stored::Resource& resource : *piece.mutable_resources()) {
      if (resource.kind() >= kKinds.size()) throw registry::FormatError();
      store(std::make_shared<const stored::Resource>(std::move(resource)));
    }
    for (const std::uint64_t key : piece.former_labels()) contents_.former_labels.insert(key);
  }
  for (const auto& [id, place] : places_) {
    const Record& record = contents_.records[place.slot];
    if (kind_of(*record) == Kind::node) continue;
    const auto parent = places_.find(record->parent());
    if (parent == places_.end()) throw registry::FormatError();
    parent->second.children.insert(id);
  }
}

}  // namespace fabric::nmos
