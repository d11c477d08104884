// The log in one SQLite file, in WAL mode: one fsync a batch. docs/recovery.md describes the folder.
#include "host/store/store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>

#include "host/store/database.h"
#include "host/store/folder.h"
#include "host/store/reach_note.h"
#include "host/store/wal.h"

namespace fabric::store {
namespace {

namespace fs = std::filesystem;
using log::StorageError;

constexpr std::uint64_t kFormat = 1;
constexpr std::string_view kMarkFormat = "PRAGMA user_version = 1";
constexpr std::string_view kFile = "log.sqlite";
constexpr std::string_view kReachNote = "log.reach";
constexpr std::string_view kCorrupt = "corrupt.sqlite";
constexpr std::string_view kSetAside = "set-aside";

// The file's `application_id`, from the first write after a corrupt log until the replica has caught up.
constexpr std::uint64_t kDamaged = 1819243380;
constexpr std::string_view kMarkDamaged = "PRAGMA application_id = 1819243380";

// No checksum covers the format's number, so no later format may be one flipped bit from this one.
bool is_later_format(std::uint64_t format) {
  return format > kFormat && format < 256 && !std::has_single_bit(format ^ kFormat);
}

// What a snapshot has replaced goes a little at a time, so that no one write is slow.
constexpr std::uint64_t kTrimPerWrite = 32;

// A checkpoint costs three syncs and a copy of what is new. SQLite starts one by the count of pages written,
// and small entries write the same few again and again. So that count is high, and bytes are counted here.
constexpr std::size_t kCheckpointBytes = 256 << 10;

// A sync that lengthens a file also commits the file system's journal. This holds the pages between
// checkpoints.
constexpr std::int64_t kWalBytes = 4'300'000;

// EXTRA is FULL in WAL mode. It also makes a commit durable if SQLite declines that mode, as it may silently.
constexpr std::string_view kSettings[] = {
    "PRAGMA locking_mode = EXCLUSIVE",  "PRAGMA synchronous = EXTRA",
    "PRAGMA journal_mode = WAL",        "PRAGMA secure_delete = OFF",
    "PRAGMA wal_autocheckpoint = 1000", "PRAGMA journal_size_limit = 8388608",
};

constexpr std::string_view kSchema[] = {
    "BEGIN",
    "CREATE TABLE head(id INTEGER PRIMARY KEY, epoch, term, generation, through, through_term, pieces, sum)",
    "CREATE TABLE pieces(generation, number, data, sum, PRIMARY KEY(generation, number))",
    "CREATE TABLE entries(id INTEGER PRIMARY KEY, term, data, sum)",
    kMarkFormat,
    "COMMIT",
};

// SQLite checks its own structure, but not what the rows hold.
std::uint64_t checksum(std::initializer_list<std::uint64_t> numbers, std::string_view data = {}) {
  boost::crc_32_type sum;
  for (const std::uint64_t number : numbers) {
    const std::uint64_t little = boost::endian::native_to_little(number);
    sum.process_bytes(&little, sizeof little);
  }
  sum.process_bytes(data.data(), data.size());
  return sum.checksum();
}

struct Head {
  log::Ballot ballot;
  std::uint64_t generation = 0;  // of the snapshot's pieces; those being staged have the next
  log::Batch::Seal snapshot;

  std::uint64_t sum() const {
    return checksum({ballot.epoch, ballot.term, generation, snapshot.index, snapshot.term, snapshot.pieces});
  }
};

class Store final : public log::Storage {
 public:
  explicit Store(const fs::path& folder) : folder_(folder), note_(folder / kReachNote) {
    try {
      const bool hidden = hides_commits((folder_ / kFile).concat("-wal"));
      connect();
      verify();
      if (hidden || reach_with(head_) < note_.reach()) keep_what_is_left();
    } catch (const Corrupt& corrupt) {
      if (database_) database_->check_reads();
      cause_ = fmt::format(" ({})", corrupt.what());
      make_way_for_corrupt_log();
      move_log(folder_ / kFile, folder_ / kCorrupt);
      connect();
    }
    note_.lower_to(reach_with(head_));
    note_.create();
    folder_.sync_names();
    database_->leave_files_at_close(false);
    database_->reserve_wal(kWalBytes);
  }

  log::Stored load() override {
    log::Stored stored;
    unmarked_damage_ = !read_head() && fs::exists(folder_ / kCorrupt);
    if (unmarked_damage_ || database_->number("PRAGMA application_id") == kDamaged) {
      stored.damage =
          fmt::format("the log was corrupt{} and is set aside as {}", cause_, (folder_ / kCorrupt).string());
    }
    stored.ballot = head_.ballot;
    stored.snapshot = {head_.snapshot.index, head_.snapshot.term, read_pieces()};
    stored.entries = read_entries();
    return stored;
  }

  void write(const log::Batch& batch) override {
    try {
      if (batch.set_aside && !copied_) copy_aside();
      if (bytes_written_ >= kCheckpointBytes) {
        bytes_written_ = 0;
        database_->run("PRAGMA wal_checkpoint");
      }
      database_->run("BEGIN");
      const Head head = write_head(batch);
      if (batch.seal || untidy_) trim(batch, head);
      write_entries(batch);
      if (unmarked_damage_) database_->run(kMarkDamaged);
      if (batch.mended) database_->run("PRAGMA application_id = 0");
      const Reach reach = reach_with(head);
      note_.lower_to(reach);
      commit();
      note_.raise_to(reach);
      if (batch.only_copy) note_.sync();
      unmarked_damage_ = copied_ = false;
      head_ = head;
    } catch (const StorageError&) {
      database_->roll_back();
      untidy_ = true;
      throw;
    }
  }

 private:
  // A commit whose sync fails is still whole in the write-ahead file, where the next start would find it.
  // The next commit goes in the same place, so one that changes nothing is written over it.
  void commit() try { database_->run("COMMIT"); } catch (const StorageError&) {
    database_->roll_back();
    database_->run(kMarkFormat);
    throw;
  }

  void connect() {
    head_ = {};
    folder_.sync();
    database_ = std::make_unique<Database>(folder_ / kFile);
    database_->leave_files_at_close(true);
    for (const std::string_view setting : kSettings) database_->run(setting);
    const std::uint64_t format = database_->number("PRAGMA user_version");
    if (is_later_format(format)) {
      throw StorageError(fmt::format("it has format {}, and this version reads up to {}", format, kFormat));
    }
    if (format > kFormat) throw Corrupt("its format's number is damaged");
    if (database_->forbids_writing()) throw Corrupt("its header is damaged");
    if (format != 0) return;
    for (const std::string_view step : kSchema) database_->run(step);
  }

  void verify() {
    if (database_->number("SELECT count(*) FROM pragma_quick_check WHERE quick_check != 'ok'") != 0)
      throw Corrupt("its pages are damaged");
    load();
  }

  Reach reach_with(const Head& head) {
    return {head.ballot.epoch, head.ballot.term,
            std::max(head.snapshot.index, database_->number("SELECT max(id) FROM entries"))};
  }

  // Of a log that has lost its end. With no other replica, that is the most that a forced recovery can have.
  void keep_what_is_left() {
    cause_ = " (its latest changes are lost)";
    make_way_for_corrupt_log();
    for (const char* suffix : {"-wal", ""}) {
      if (const fs::path from = (folder_ / kFile).concat(suffix); fs::exists(from))
        fs::copy_file(from, (folder_ / kCorrupt).concat(suffix), fs::copy_options::overwrite_existing);
    }
    connect();
    database_->run(kMarkDamaged);
    database_->run("PRAGMA wal_checkpoint(TRUNCATE)");  // or the same frames would be found at each start
    read_head();
  }

  fs::path next_aside() const {
    for (int number = 1;; ++number) {
      if (fs::path path = folder_ / kSetAside / std::to_string(number); !fs::exists(path)) return path;
    }
  }

  // A copy, and not a move, so that a power cut leaves either history in place and never an empty disk. It
  // gets a log's name only once it is whole.
  void copy_aside() try {
    const fs::path path = next_aside();
    const Folder aside(path);
    const fs::path part = aside / "unfinished";
    try {
      database_->run("VACUUM INTO CAST(? AS TEXT)", {fs::absolute(part).native()});
      aside.sync();
    } catch (const StorageError&) {
      fs::remove_all(path);  // or each try would take more of a full disk
      throw;
    }
    fs::rename(part, aside / kFile);
    aside.sync();
    copied_ = true;
    spdlog::warn("this replica's log gives way to another history, and is set aside in {}", path.string());
  } catch (const fs::filesystem_error& error) {
    throw StorageError(error.what());
  }

  static void move_log(const fs::path& from, const fs::path& to) {
    for (const char* suffix : {"-journal", "-wal", ""}) {
      if (fs::exists(from.native() + suffix)) fs::rename(from.native() + suffix, to.native() + suffix);
    }
  }

  void make_way_for_corrupt_log() {
    database_.reset();
    if (fs::exists(folder_ / kCorrupt)) {
      const Folder aside(next_aside());
      move_log(folder_ / kCorrupt, aside / kCorrupt);
      aside.sync();
    }
  }

  bool read_head() {
    Rows row =
        database_->query("SELECT epoch, term, generation, through, through_term, pieces, sum FROM head");
    if (!row.next()) return false;
    head_ = {{row.number(0), row.number(1)}, row.number(2), {row.number(3), row.number(4), row.number(5)}};
    if (row.number(6) != head_.sum()) throw Corrupt("the head fails its checksum");
    return true;
  }

  std::vector<std::string> read_pieces() {
    std::vector<std::string> pieces;
    Rows rows = database_->query("SELECT data, sum FROM pieces WHERE generation = ? ORDER BY number",
                                 {head_.generation});
    while (rows.next()) {
      if (rows.number(1) != checksum({head_.generation, pieces.size()}, rows.bytes(0))) {
        throw Corrupt("the snapshot fails its checksum");
      }
      pieces.emplace_back(rows.bytes(0));
    }
    if (pieces.size() != head_.snapshot.pieces) throw Corrupt("part of the snapshot is missing");
    return pieces;
  }

  std::vector<log::Entry> read_entries() {
    std::vector<log::Entry> entries;
    log::Index index = head_.snapshot.index;
    Rows rows = database_->query("SELECT term, data, sum FROM entries WHERE id > ? ORDER BY id", {index});
    while (rows.next()) {
      const log::Term term = rows.number(0);
      if (rows.number(2) != checksum({++index, term}, rows.bytes(1)) || term > head_.ballot.term) {
        throw Corrupt(fmt::format("entry {} fails its checksum", index));
      }
      entries.push_back({term, std::make_shared<const std::string>(rows.bytes(1))});
    }
    return entries;
  }

  Head write_head(const log::Batch& batch) {
    Head head = head_;
    const std::uint64_t staging = head.generation + 1;
    for (const auto& [number, data] : batch.staged) {
      database_->run("DELETE FROM pieces WHERE generation = ? AND number >= ?", {staging, number});
      database_->run("INSERT INTO pieces VALUES(?, ?, ?, ?)",
                     {staging, number, data, checksum({staging, number}, data)});
      bytes_written_ += data.size();
    }
    if (batch.seal) {
      head.generation = staging;
      head.snapshot = *batch.seal;
      database_->run("DELETE FROM pieces WHERE generation = ? AND number >= ?",
                     {staging, batch.seal->pieces});
    }
    head.ballot = batch.ballot.value_or(head.ballot);
    if (batch.ballot || batch.seal) {
      database_->run("REPLACE INTO head VALUES(0, ?, ?, ?, ?, ?, ?, ?)",
                     {head.ballot.epoch, head.ballot.term, head.generation, head.snapshot.index,
                      head.snapshot.term, head.snapshot.pieces, head.sum()});
    }
    return head;
  }

  void trim(const log::Batch& batch, const Head& head) {
    database_->run(
        "DELETE FROM entries WHERE id IN (SELECT id FROM entries WHERE id <= ? ORDER BY id LIMIT ?)",
        {head.snapshot.index, kTrimPerWrite + 2 * batch.entries.size()});
    const std::uint64_t entries = database_->number("SELECT changes()");
    database_->run(
        "DELETE FROM pieces WHERE rowid IN (SELECT rowid FROM pieces WHERE generation < ? LIMIT ?)",
        {head.generation, 1 + batch.staged.size()});
    untidy_ = entries + database_->number("SELECT changes()") > 0;
  }

  void write_entries(const log::Batch& batch) {
    if (batch.first == 0) return;
    database_->run("DELETE FROM entries WHERE id >= ?", {batch.first});
    log::Index index = batch.first;
    for (const auto& [term, data] : batch.entries) {
      database_->run("INSERT INTO entries VALUES(?, ?, ?, ?)",
                     {index, term, *data, checksum({index, term}, *data)});
      ++index;
      bytes_written_ += data->size();
    }
  }

  Folder folder_;
  ReachNote note_;
  std::unique_ptr<Database> database_;
  Head head_;
  bool untidy_ = true;             // something may be left to trim
  std::size_t bytes_written_ = 0;  // since the last checkpoint made here
  std::string cause_;
  bool unmarked_damage_ = false;
  bool copied_ = false;  // for a batch that then failed, and is tried again
};

}  // namespace

bool has_log(const std::filesystem::path& folder) { return exists(folder / kFile); }

bool has_used_log(const std::filesystem::path& folder) {
  return has_log(folder) && !says_nothing_is_stored(folder / kReachNote);
}

std::unique_ptr<log::Storage> open(const fs::path& folder) {
  constexpr int kTries = 3;  // a read that fails may well succeed the next time
  for (int tried = 1;; ++tried) {
    try {
      return std::make_unique<Store>(folder);
    } catch (const std::runtime_error& error) {
      if (tried < kTries) continue;
      throw StorageError(fmt::format("cannot open the data folder {}: {}", folder.string(), error.what()));
    }
  }
}

}  // namespace fabric::store
