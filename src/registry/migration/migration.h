// Opens what earlier releases stored. Their entries replay in a frozen copy of their state machine, and the
// live state is made from the result. So the live code has one set of rules.
#pragma once

#include "registry/state/state.h"

namespace fabric::frozen {
class State;
}

namespace fabric::registry {

std::vector<std::string> pieces_of(const log::SnapshotPieces& next);

// A log has old entries only before its first new one. Until that applies, the frozen state is the truth, and
// snapshots stay in its format: which old entries commit is for a quorum to say, and may take a while.
class Migration {
 public:
  Migration();
  ~Migration();

  static bool is_old(std::uint32_t format) { return format < kFirstLiveFormat; }

  // Of any format. Throws FormatError.
  void restore(std::span<const std::string> pieces, State& state);
  log::SnapshotPieces snapshot(State& state);

  struct Replayed {
    pb::Entry entry;  // as it applied, which is void if it was flawed
    Revision revision = 0;
    std::vector<DestinationId> changed;
  };

  // Applies an old entry. `state` is then behind until the next update(), which costs as much as a snapshot.
  Replayed replay(std::string_view bytes, const State& state);
  std::shared_ptr<const Record> record(SalvoKey key) const;  // as of the last replay
  bool update(State& state);                                 // returns whether it was behind

  // Before a new entry applies. Returns as update() does.
  bool end(State& state);

  // Applies a log's next entry, of any format, and leaves `state` to update(). For a copy of the state.
  Replayed apply(std::string_view bytes, State& state);

 private:
  std::unique_ptr<frozen::State> old_;
  bool is_behind_ = false;
};

}  // namespace fabric::registry
