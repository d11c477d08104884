#include "registry/migration/migration.h"

#include "control/codec.h"
#include "registry/migration/convert.h"
#include "registry/migration/frozen/codec.h"
#include "registry/migration/frozen/soundness.h"
#include "registry/state/soundness.h"

namespace fabric::registry {
namespace {

template <class To, class From>
To reread(const From& message) {
  To to;
  if (!to.ParseFromString(message.SerializeAsString())) throw FormatError();
  return to;
}

}  // namespace

std::vector<std::string> pieces_of(const log::SnapshotPieces& next) {
  std::vector<std::string> pieces;
  while (auto piece = next()) pieces.push_back(std::move(*piece));
  return pieces;
}

Migration::Migration() = default;
Migration::~Migration() = default;

void Migration::restore(std::span<const std::string> pieces, State& state) {
  pb::Piece head;
  if (!pieces.empty() && !head.ParseFromString(pieces.front())) throw FormatError();
  if (pieces.empty() || !is_old(head.format())) {
    state.restore(pieces);
    old_.reset();
    is_behind_ = false;
    return;
  }
  auto old = std::make_unique<frozen::State>();
  old->restore(pieces);
  old_ = std::move(old);
  is_behind_ = true;
  update(state);
}

log::SnapshotPieces Migration::snapshot(State& state) { return old_ ? old_->snapshot() : state.snapshot(); }

Migration::Replayed Migration::replay(std::string_view bytes, const State& state) {
  if (!old_ && state.revision() > 0) throw FormatError();  // it comes after a new one
  if (!old_) old_ = std::make_unique<frozen::State>();
  frozen::pb::Entry entry;
  if (!entry.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) throw FormatError();
  frozen::void_if_flawed(entry, *old_);
  std::vector<DestinationId> changed = old_->apply(entry);
  is_behind_ = is_behind_ || !entry.has_annex();
  return {reread<pb::Entry>(entry), old_->revision(), std::move(changed)};
}

std::shared_ptr<const Record> Migration::record(SalvoKey key) const {
  const auto old = old_->history().record(key);
  if (!old) return nullptr;
  frozen::pb::Result result;
  frozen::encode(old->result, result);
  return std::make_shared<const Record>(
      Record{key, old->content, old->entry, decode(reread<pb::Result>(result))});
}

bool Migration::update(State& state) {
  if (!std::exchange(is_behind_, false)) return false;
  state.restore(convert(pieces_of(old_->snapshot())));
  return true;
}

bool Migration::end(State& state) {
  const bool was_behind = update(state);
  old_.reset();
  return was_behind;
}

Migration::Replayed Migration::apply(std::string_view bytes, State& state) {
  pb::Entry entry;
  if (!entry.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) throw FormatError();
  if (is_old(entry.format())) return replay(bytes, state);
  end(state);
  void_if_flawed(entry, state);
  std::vector<DestinationId> changed = state.apply(entry);
  return {std::move(entry), state.revision(), std::move(changed)};
}

}  // namespace fabric::registry
