// Changes to the flows' trees, put off until somebody reads them.
#pragma once

#include "base/io/io.h"
#include "registry/admission/prospect.h"
#include "registry/admission/worst_case.h"

namespace fabric {

// Walking trees is half of what a take costs a replica. Walks that are done together overlap their cache
// misses, and while nobody reads the trees, another thread can do them.
class Books {
 public:
  enum class Kind : std::uint8_t {
    reserve,
    release,
    turn,
    let_go,
    keep
  };  // the last two, in prospects alone
  struct Change {
    FlowId flow = 0;
    ProcessId node = 0;
    PlaneSet planes;
    Kind kind = Kind::reserve;
    Use use = Use::planned;  // for a turn, the new one
  };

  Books(const Plant& plant, const Paths& paths);
  Books(const Books&) = delete;
  ~Books() { wait(); }

  void take_edition();

  void post(Change change) {
    posted_.push_back(change);
    ++changes_;
    if (change.kind == Kind::reserve || change.kind == Kind::keep) ++reserved_;
  }

  std::uint64_t changes() const { return changes_; }  // posted so far

  // Starts on what is posted on another thread, if that is enough to be worth waking it. The plant and the
  // paths must then not change before a call of trees().
  void hand_over(Io& io);

  const FlowTrees& trees();  // with every change made

  // Likewise. They are kept from the first call until a link changes, and are left out while no link could
  // lack `needed` in any of them.
  const std::list<Prospect>& prospects(std::int64_t needed);

  // For the prospects that are overbooked: see WorstCase. No link may change until they are cleared.
  void assume_worst(std::span<const Unsettled> flows);
  void clear_assumptions();

  // No link has less spare capacity than this, each way, now or in any prospect. It is exact if it is under
  // `needed`.
  std::int64_t room(std::int64_t needed);
  std::int64_t sure_room();  // the same, worked out afresh but with no new prospects
  std::int64_t most_load(std::size_t flows) const { return heaviest_ * static_cast<std::int64_t>(flows); }

 private:
  void wait();
  void make(std::span<const Change> changes);
  static void make(std::span<const Change> changes, FlowTrees& trees);
  static void make(const Change& change, Prospect& prospect);
  std::int64_t least_room() const;  // or less, if no prospects are kept

  const Plant& plant_;
  const Paths& paths_;
  std::int64_t heaviest_ = 0;  // that one flow can add to one way
  std::vector<Change> posted_;
  std::uint64_t changes_ = 0;
  std::uint64_t reserved_ = 0;  // so far

  struct Room {
    std::int64_t least = 0;
    std::uint64_t reserved = 0;  // by then
    std::optional<std::uint64_t> paths_version;
  };
  Room room_;

  // These are the other thread's while `join_` is set.
  std::function<void()> join_;
  FlowTrees trees_;
  std::list<Prospect> prospects_;
  std::optional<std::uint64_t> prospects_version_;  // of the paths, while they are kept
  std::list<WorstCase> worst_cases_;
  std::vector<Change> handed_over_;
  Room room_after_;
};

}  // namespace fabric
