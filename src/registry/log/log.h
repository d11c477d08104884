// A replicated log of opaque entries. Everything here runs on the machine's thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/io/counters.h"
#include "base/io/io.h"
#include "registry/log/storage.h"

namespace fabric::log {

using Replica = std::uint32_t;
using Roster = std::vector<Replica>;  // in rising order

// Gives the next piece of a snapshot at each call, then nothing. It is called off the machine's thread,
// so it must own what it reads. Entries are written between pieces: keep each under about 100 KB.
using SnapshotPieces = std::function<std::optional<std::string>()>;

struct Committed {
  Index index = 0;  // rises with gaps, since the log keeps entries of its own
  std::string_view data;
};

// The state machine that the log drives. It may call the log from inside any of these.
class Application {
 public:
  virtual ~Application() = default;

  // In order, once a follower knows that the entry is committed (a follower applies first).
  // Also called while catching up after a start: answer and push nothing until Log::serving().
  virtual void apply(LocalTime now, const Committed& entry) = 0;

  // Freezes the state as of the last apply, cheaply.
  virtual SnapshotPieces snapshot() = 0;

  // Replaces the whole state. No pieces means the initial state. In a new epoch `index` may go back.
  virtual void restore(LocalTime now, Index index, std::span<const std::string> pieces) = 0;

  // True once this replica leads and has applied every earlier entry; false when it stops leading.
  virtual void on_leading(LocalTime now, bool leading) = 0;

  // This replica has caught up since its start (true), or its disk failed or its epoch ended (false).
  virtual void on_serving(LocalTime /*now*/, bool /*serving*/) {}
};

enum class Fate : std::uint8_t {
  committed,  // told just after Application::apply
  discarded,  // will never be applied
  unknown,    // a snapshot or a new epoch has replaced the log, and may hold it
};

// How an epoch begins. Whoever forces one has been warned that it sets aside what the others accept.
enum class Beginning : std::uint8_t { forced, with_quorum };

using OnFate = std::function<void(LocalTime now, Fate fate)>;
using OnRead = std::function<void(LocalTime now, bool current)>;

struct Status {
  Replica self = 0;
  bool serving = false;
  bool leading = false;
  std::optional<Replica> leader;
  std::uint64_t lineage = 0;  // once it is firm
  Epoch epoch = 0;
  Term term = 0;
  Index first = 0;  // the oldest entry kept
  Index applied = 0;
  Index last = 0;
  Term last_term = 0;
  Roster voters;                   // during a change, the old ones too
  std::vector<Replica> awaited;    // while there is no leader: the replicas that are silent, or strangers
  std::vector<Replica> strangers;  // their logs are of another lineage, so they are ignored
  bool alone = false;              // after a forced recovery, until another replica has caught up
  std::string disk_error;          // why writes fail, while they do
  std::string damage;              // why the disk was emptied at this start, until the replica has caught up
  std::string epoch_error;         // why the last epoch that it began could not be written, if so
  bool voters_left_out = false;    // the roster lacks too many of its log's voters, so it does not stand
  bool epoch_waits = false;        // the one that it began is late, and the others may have carried on
};

class Log {
 public:
  virtual ~Log() = default;

  // A message from another replica's `Send`. Messages may be lost, delayed, repeated or reordered.
  virtual void on_message(LocalTime now, Replica from, std::string_view message) = 0;

  // The connection to that replica has closed, as it does when a process ends.
  virtual void on_hang_up(LocalTime now, Replica from) = 0;

  // The replicas that should vote, and the longest round trip between two of them. A leader gives each
  // newcomer its vote once it has caught up, and takes away that of any other.
  virtual void set_roster(Roster roster, Nanos round_trip) = 0;
  virtual void set_round_trip(Nanos round_trip) = 0;
  virtual std::size_t voters() const = 0;       // during a change, of the larger set
  virtual bool has_vote(Replica id) const = 0;  // until an entry that ends it is known to be committed

  // Writes and sends what has gathered, and returns when to call again at the latest.
  // Call it last in every wake-up, after any proposals and reads.
  virtual LocalTime poll(LocalTime now) = 0;

  // Returns the index that the entry will have if it commits. Nothing means that it was refused and
  // `on_fate` is not called: this replica is not leading, the entry is empty or begins with a zero, too
  // many wait, or another is starting an epoch. One over kMaxEntryBytes is stored in parts, and has the index
  // of the last.
  virtual std::optional<Index> propose(LocalTime now, std::string data, OnFate on_fate = {}) = 0;

  // On any replica: calls back with true once everything committed before this call is applied here,
  // or with false if no quorum confirms that in time. Reads share their round trips.
  virtual void read(LocalTime now, OnRead on_read) = 0;

  // The same, but it also waits until every entry that a leader has appended is applied, or never can be.
  virtual void read_thoroughly(LocalTime now, OnRead on_read) = 0;

  // False while writes fail, and on a follower whose disk hangs or that has fallen behind.
  virtual bool keeps_up() const = 0;

  // Whether it has applied every entry that it knows to be committed.
  virtual bool is_up_to_date() const = 0;

  // Whether this replica serves, and a quorum has answered something that it sent `within` this long.
  virtual bool has_quorum(LocalTime now, Nanos within) const = 0;

  // Whether it hears its quorum, and its disk answers, within the time that a leader is given.
  virtual bool is_prompt(LocalTime now) const = 0;

  // While a request waits for the leader, one that falls silent is replaced sooner.
  virtual void set_awaited(bool awaited) = 0;

  // Hands leadership over, to the most advanced follower by default. False if this replica does not lead.
  virtual bool transfer(LocalTime now, std::optional<Replica> to = {}) = 0;

  // Only a leader knows: whether a replica has caught up, answers and stores, and one that would lead clearly
  // better, because this one's host or disk keeps holding it up.
  virtual bool hears(Replica id) const = 0;
  virtual std::optional<Replica> swifter() const = 0;

  // Before `start_epoch`: asks the others to refuse proposals, which the epoch would set aside. They do until
  // this replica says otherwise or hangs up, or its time to write the epoch is over.
  virtual void hold_others(bool hold) = 0;

  // Forced recovery, with no quorum: this replica leads a new epoch, of `at_least` or more, and the others
  // set their history aside when they hear of it. It keeps its log, as for an election, or starts from
  // `state`. If that cannot be written, the replica goes back to its log as it was. If the write takes over
  // kTimeToWriteEpoch, or the replica stops first, the epoch begins only if no other has carried on. So
  // it is if it begins with a quorum, and loses that before another replica has joined it.
  virtual Epoch start_epoch(LocalTime now, Epoch at_least, std::optional<std::vector<std::string>> state = {},
                            Beginning beginning = Beginning::forced) = 0;

  // The entries held after the last one applied, committed or not.
  virtual std::vector<std::shared_ptr<const std::string>> unapplied() const = 0;

  virtual bool serving() const = 0;
  virtual bool leading() const = 0;
  virtual std::optional<Replica> leader() const = 0;
  virtual Epoch epoch() const = 0;             // (epoch, index) orders all entries ever applied
  virtual bool may_give_up_epoch() const = 0;  // which it has begun or joined, and not yet used
  virtual Index applied() const = 0;
  virtual Term applied_term() const = 0;
  virtual Index synced() const = 0;
  virtual Status status() const = 0;
  virtual void report(const CounterSink& sink) const = 0;
};

inline constexpr std::size_t kMaxEntryBytes = 8U << 20U;

// So that the operator has the answer before the command's own timeout of 10 s.
inline constexpr Nanos kTimeToWriteEpoch = 6s;

// Where the application keeps its lineage. Each gives 0 if there is none.
struct LineageReader {
  std::function<std::uint64_t(std::span<const std::string> pieces)> in_snapshot;
  std::function<std::uint64_t(std::string_view entry)> in_entry;
};

// Where the application keeps its own list of names, by a replica's number. Each gives none if there is none.
struct NamesReader {
  using Names = std::vector<std::string>;
  std::function<Names(std::span<const std::string> pieces)> in_snapshot = [](auto) { return Names(); };
  std::function<Names(std::string_view entry)> in_entry = [](auto) { return Names(); };
};

struct Options {
  Replica self = 0;
  Roster roster{0, 1, 2};  // who votes, until the log says
  Nanos round_trip = 6ms;  // the longest between two replicas, from which every timeout is derived

  // What the replicas' numbers refer to. Voters that were stored under another origin give way to
  // the roster, if it has most of them, by their names or their logs.
  std::uint64_t origin = 0;
  std::function<std::string(Replica)> name_of = [](Replica id) { return std::to_string(id); };
  NamesReader stored_names;
  std::function<bool(Replica)> is_gone = [](Replica) {
    return false;
  };                                     // nobody that it could serve hears it
  std::optional<LineageReader> lineage;  // without it, all logs are taken to be of one
  std::function<bool(std::uint64_t lineage)>
      is_on_air;  // whether the plant has moved to that one; may be unset

  // A snapshot is taken after this many entries or bytes, and at most twice as much is kept.
  std::size_t snapshot_entries = 20'000;
  std::size_t snapshot_bytes = 16U << 20U;
  Nanos snapshot_pause{0};  // or, this soon after the last, after five times as much
};

using Send = std::function<void(Replica to, std::string message)>;

// Raft. Loads `storage` at once, but calls `application` only from the first poll on.
// Uses Io::offload, Io::aside and Io::random alone. `storage` must outlive any offloaded work.
std::unique_ptr<Log> make_raft(const Options& options, Io& io, Storage& storage, Application& application,
                               Send send);

}  // namespace fabric::log
